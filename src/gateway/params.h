// The named parameters of a request, from a URL's query or from a WebSocket message.
#pragma once

#include <charconv>
#include <cmath>
#include <initializer_list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"

namespace microtome::gateway {

// Each getter consumes its parameter. The first fault is kept for `finish` to report, so that callers
// read all parameters in a row.
class Params {
 public:
  Params() = default;
  // Lists become comma-separated text, as in a URL.
  static Params from_json(const Json& object);

  void add(const std::string& name, std::string value);
  void reject(std::string reason);

  [[nodiscard]] bool has(const std::string& name) const { return values_.contains(name); }
  std::optional<std::string> text(const std::string& name);
  // For a parameter that may be repeated.
  std::vector<std::string> texts(const std::string& name);

  // Exactly N numbers, separated by commas.
  template <class T, std::size_t N>
  std::optional<std::array<T, N>> numbers(const std::string& name, bool finite = true) {
    const auto value = text(name);
    if (!value) return std::nullopt;
    std::array<T, N> out{};
    if (parse<T>(*value, out, finite)) return out;
    reject_numbers(name, N, std::is_integral_v<T>);
    return std::nullopt;
  }
  // Any count of finite numbers, or none if it is absent.
  std::vector<double> list(const std::string& name);

  template <class T>
  std::optional<T> number(const std::string& name, bool finite = true) {
    const auto one = numbers<T, 1>(name, finite);
    return one ? std::optional<T>(one->front()) : std::nullopt;
  }

  // `words` are the spellings of an enumeration, in order.
  template <class Enum>
  std::optional<Enum> choice(const std::string& name, std::initializer_list<std::string_view> words) {
    const auto index = index_of(name, words);
    return index ? std::optional<Enum>(static_cast<Enum>(*index)) : std::nullopt;
  }

  // Removes `word` from the end of the parameter, and the parameter if that was all of it.
  bool strip(const std::string& name, std::string_view word);

  // Fails as `invalid` on the first fault, or if a parameter is left: a misspelt one must not be ignored.
  [[nodiscard]] Result<> finish() const;

 private:
  template <class T>
  static bool parse(const std::string& text, std::span<T> out, bool finite) {
    const char* at = text.data();
    const char* const end = at + text.size();
    for (T& number : out) {
      const auto [next, error] = std::from_chars(at, end, number);
      const bool closed = &number == &out.back() ? next == end : next != end && *next == ',';
      if (error != std::errc() || !closed || (finite && !std::isfinite(static_cast<double>(number))))
        return false;
      at = next + 1;
    }
    return true;
  }
  std::optional<std::size_t> index_of(const std::string& name, std::initializer_list<std::string_view> words);
  void reject_numbers(const std::string& name, std::size_t count, bool whole);

  std::multimap<std::string, std::string> values_;
  std::string fault_;
};

}  // namespace microtome::gateway
