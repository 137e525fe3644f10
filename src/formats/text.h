// Picking apart the text in headers.
#pragma once

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace microtome::formats {

inline constexpr std::string_view kBlanks{" \t\r\n\0", 5};

inline std::string_view trim(std::string_view text, std::string_view blanks = kBlanks) {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

inline std::string lower(std::string_view text) {
  std::string out(text);
  for (char& c : out) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return out;
}

// The pieces between any of the separators, without the empty ones.
inline std::vector<std::string_view> split(std::string_view text, std::string_view separators = kBlanks) {
  std::vector<std::string_view> pieces;
  while (!(text = trim(text, separators)).empty()) {
    pieces.push_back(text.substr(0, text.find_first_of(separators)));
    text.remove_prefix(pieces.back().size());
  }
  return pieces;
}

// Nothing unless all of the text is the number.
template <class T = double>
std::optional<T> parse_number(std::string_view text) {
  text = trim(text);
  if (text.starts_with('+')) text.remove_prefix(1);
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// Empty unless every piece is a number.
template <class T = double>
std::vector<T> parse_numbers(std::string_view text, std::string_view separators = kBlanks) {
  std::vector<T> numbers;
  for (const std::string_view piece : split(text, separators)) {
    const std::optional<T> number = parse_number<T>(piece);
    if (!number) return {};
    numbers.push_back(*number);
  }
  return numbers;
}

// The place of the last decimal in any of a list of numbers, such as 0.01. Zero if all are whole.
inline double last_digit(std::string_view numbers) {
  int decimals = 0;
  for (const std::string_view number : split(numbers, "\\(), ")) {
    const std::size_t e = std::min(number.find_first_of("eE"), number.size());
    const auto digits = static_cast<int>(e - std::min(number.find('.'), e - 1) - 1);
    const int exponent = parse_number<std::int8_t>(number.substr(std::min(e + 1, number.size()))).value_or(0);
    decimals = std::max(decimals, digits - exponent);
  }
  return decimals == 0 ? 0 : std::pow(10.0, -decimals);
}

}  // namespace microtome::formats
