#include "base/attributes.h"

#include <algorithm>
#include <ranges>

#include "base/fold_case.h"
#include "base/json.h"
#include "base/types.h"

namespace microtome {
namespace {

constexpr std::size_t kMaxKeyBytes = 64;
constexpr std::size_t kMaxValueBytes = kKiB;
constexpr std::size_t kMaxAttributes = 64;
constexpr std::size_t kMaxBytes = 8 * kKiB;
constexpr std::size_t kMaxConditions = 16;
constexpr std::size_t kTellingBytes = 12;  // Shorter text is found in UIDs and digests by chance.
constexpr auto kNowhere = std::string_view::npos;

// A search folds every name, and most are ASCII.
std::string lowered(std::string_view text) {
  if (std::ranges::any_of(text, [](unsigned char c) { return c > 0x7F; })) return fold_case_and_accents(text);
  std::string out(text);
  for (char& c : out) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return out;
}

Result<> check_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxKeyBytes &&
      key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-.") == kNowhere) {
    return {};
  }
  return fail(Code::invalid, "invalid attribute key {}: use 1 to {} lower-case letters, digits, _, - or .",
              dump(key.substr(0, kMaxKeyBytes)), kMaxKeyBytes);
}

Result<std::pair<std::string, std::string_view>> split_pair(std::string_view text, std::string_view noun) {
  const std::size_t equals = text.find('=');
  if (equals == kNowhere) return fail(Code::invalid, "write a {} as KEY=VALUE, such as modality=CT", noun);
  return std::pair(fold_case(text.substr(0, equals)), text.substr(equals + 1));
}

// A star stands for any text. Taking each piece at its first place needs no backtracking.
bool matches(std::string_view text, std::string_view pattern) {
  std::size_t star = pattern.find('*');
  if (star == kNowhere) return text == pattern;
  if (!text.starts_with(pattern.substr(0, star))) return false;
  for (text.remove_prefix(star);;) {
    pattern.remove_prefix(star + 1);
    star = pattern.find('*');
    if (star == kNowhere) return text.ends_with(pattern);
    const std::size_t at = text.find(pattern.substr(0, star));
    if (at == kNowhere) return false;
    text.remove_prefix(at + star);
  }
}

std::string_view longest_literal(std::string_view pattern) {
  const std::size_t star = pattern.find('*');
  if (star == kNowhere) return pattern;
  const std::string_view later = longest_literal(pattern.substr(star + 1));
  return star > later.size() ? pattern.substr(0, star) : later;
}

bool is_date_key(std::string_view key) { return key.ends_with("date"); }

// Absent if the value is to be matched as text.
Result<std::optional<DateRange>> dates_of(std::string_view key, std::string_view value) {
  if (!is_date_key(key)) return std::nullopt;
  auto dates = DateRange::parse(value);
  if (dates && dates->is_backwards())
    return fail(Code::invalid, "the range of {} ends before it starts", key);
  // Any other key is a user's tag, which may hold a date in any form.
  const bool from_dicom = key == "study_date" || key == "series_date";
  if (!dates && (value.contains("..") ||
                 (from_dicom && !value.contains('*') && value.find_first_of("0123456789") != kNowhere)))
    return fail(Code::invalid, "write {} with the year first, such as 2024-03-01, 20240301 or 2024-03..2025",
                key);
  return dates;
}

}  // namespace

Result<> check_attributes(const Attributes& attributes) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : attributes) {
    MT_TRY(check_key(key));
    if (value.empty() || value.size() > kMaxValueBytes || !is_plain_text(value)) {
      return fail(Code::invalid, "the value of {} must be 1 to {} bytes of UTF-8 with no control characters",
                  key, kMaxValueBytes);
    }
    bytes += key.size() + value.size();
  }
  if (attributes.size() <= kMaxAttributes && bytes <= kMaxBytes) return {};
  return fail(Code::invalid, "a scan may have at most {} attributes, of {} bytes in all", kMaxAttributes,
              kMaxBytes);
}

Result<Attributes> with_tags(Attributes attributes, const Attributes& tags) {
  for (const auto& [key, value] : tags) {
    MT_TRY(check_key(key));
    attributes[key] = value;
    if (value.empty()) attributes.erase(key);
  }
  MT_TRY(check_attributes(attributes));
  return attributes;
}

Attributes without_patient(Attributes attributes) {
  std::erase_if(attributes, [](const auto& attribute) { return attribute.first.starts_with("patient"); });
  return attributes;
}

Result<Attributes> parse_tags(std::span<const std::string> texts) {
  Attributes tags;
  for (const std::string& text : texts) {
    const auto [key, value] = MT_TRY(split_pair(text, "tag"));
    MT_TRY(check_key(key));
    if (!tags.emplace(key, value).second) return fail(Code::invalid, "the tag {} is given twice", key);
  }
  MT_TRY(with_tags({}, tags));
  return tags;
}

std::string Filter::fold(std::string_view text) { return lowered(text); }

Result<Filter> Filter::parse(std::string_view contains, std::span<const std::string> where) {
  if (where.size() > kMaxConditions) return fail(Code::invalid, "give at most {} filters", kMaxConditions);
  Filter filter;
  filter.contains_ = lowered(contains);
  for (const std::string& text : where) {
    const auto [key, value] = MT_TRY(split_pair(text, "filter"));
    if (key != "*") MT_TRY(check_key(key));
    if (value.size() > kMaxValueBytes)
      return fail(Code::invalid, "a filter's value may have at most {} bytes", kMaxValueBytes);
    const auto dates = MT_TRY(dates_of(key, lowered(value)));
    const bool respelt = dates || is_date_key(key) || (key.ends_with("_uid") && value.contains(','));
    filter.conditions_.push_back({.key = key == "*" ? "" : key,
                                  .pattern = lowered(value),
                                  .literal = respelt ? "" : lowered(longest_literal(value)),
                                  .dates = dates});
  }
  return filter;
}

bool Filter::Condition::fits(std::string_view value) const {
  if (value.empty()) return pattern.empty();
  if (dates) return dates->holds(value);
  if (matches(value, pattern)) return true;
  if (key.ends_with("_uid")) {
    return std::ranges::any_of(std::views::split(pattern, ','),
                               [&](const auto& one) { return std::string_view(one) == value; });
  }
  if (!is_date_key(key) || !pattern.contains('*')) return false;
  std::string packed(value);  // As DICOM writes it.
  std::erase(packed, '-');
  return matches(packed, pattern);
}

bool Filter::Condition::looks_at(std::string_view attribute) const {
  return literal.size() >= kTellingBytes ||
         !(attribute == "study_uid" || attribute == "series_uid" || attribute == "frame_of_reference_uid" ||
           attribute.starts_with("import_"));
}

bool Filter::Condition::holds(std::string_view name, const Attributes& attributes) const {
  if (!key.empty()) return fits(attributes.contains(key) ? lowered(attributes.at(key)) : "");
  return fits(lowered(name)) || std::ranges::any_of(attributes, [&](const auto& attribute) {
           return looks_at(attribute.first) && fits(lowered(attribute.second));
         });
}

bool Filter::takes_name(std::string_view name) const {
  return contains_.empty() || lowered(name).contains(contains_);
}

bool Filter::takes(std::string_view name, const Attributes& attributes) const {
  return takes_name(name) && std::ranges::all_of(conditions_, [&](const Condition& condition) {
           return condition.holds(name, attributes);
         });
}

}  // namespace microtome
