#include "gateway/params.h"

#include <fmt/format.h>

#include <algorithm>

namespace microtome::gateway {
namespace {

// Most values are whole numbers, and `dump` would make several allocations for each.
std::string printed(const Json& value) {
  return value.is_number_unsigned() ? std::to_string(value.get<std::uint64_t>()) : dump(value);
}

std::string as_in_url(const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_array()) return printed(value);
  std::string list;
  for (const Json& each : value) list.append(list.empty() ? "" : ",").append(printed(each));
  return list;
}

}  // namespace

Params Params::from_json(const Json& object) {
  Params params;
  for (const auto& [name, value] : object.items()) params.add(name, as_in_url(value));
  return params;
}

void Params::add(const std::string& name, std::string value) {
  constexpr std::size_t kMaxParams = 256;  // Each takes far more memory here than it does in a form.
  if (values_.size() == kMaxParams) return reject(fmt::format("give at most {} parameters", kMaxParams));
  values_.emplace(name, std::move(value));
}

void Params::reject(std::string reason) {
  if (fault_.empty()) fault_ = std::move(reason);
}

void Params::reject_numbers(const std::string& name, std::size_t count, bool whole) {
  const char* kind = whole ? "whole, unsigned" : "finite";
  reject(count == 1 ? fmt::format("{} must be a {} number", name, kind)
                    : fmt::format("{} must be {} {} numbers, separated by commas", name, count, kind));
}

std::optional<std::string> Params::text(const std::string& name) {
  std::vector<std::string> values = texts(name);
  if (values.size() > 1) reject(fmt::format("{:.40} is given twice", name));
  return values.empty() ? std::nullopt : std::optional(std::move(values.front()));
}

std::vector<std::string> Params::texts(const std::string& name) {
  std::vector<std::string> values;
  while (auto node = values_.extract(name)) values.push_back(std::move(node.mapped()));
  return values;
}

std::vector<double> Params::list(const std::string& name) {
  const auto value = text(name);
  if (!value) return {};
  std::vector<double> out(std::ranges::count(*value, ',') + 1);
  if (parse<double>(*value, out, true)) return out;
  reject(fmt::format("{} must be finite numbers, separated by commas", name));
  return {};
}

std::optional<std::size_t> Params::index_of(const std::string& name,
                                            std::initializer_list<std::string_view> words) {
  const auto value = text(name);
  if (!value) return std::nullopt;
  if (const auto* found = std::ranges::find(words, *value); found != words.end())
    return found - words.begin();
  reject(fmt::format("{} must be one of: {}", name, fmt::join(words, ", ")));
  return std::nullopt;
}

bool Params::strip(const std::string& name, std::string_view word) {
  const auto found = values_.find(name);
  if (found == values_.end() || !found->second.ends_with(word)) return false;
  found->second.resize(found->second.size() - word.size());
  if (found->second.empty()) values_.erase(found);
  return true;
}

Result<> Params::finish() const {
  if (!fault_.empty()) return fail(Code::invalid, "{}", fault_);
  if (!values_.empty()) return fail(Code::invalid, "{:.40} is not a parameter here", values_.begin()->first);
  return {};
}

}  // namespace microtome::gateway
