#include "base/date_range.h"

#include <algorithm>

namespace microtome {
namespace {

constexpr std::size_t kYearDigits = 4;
constexpr std::size_t kDicomDigits = 8;

std::size_t leading_digits(std::string_view text) {
  return std::min(text.find_first_not_of("0123456789"), text.size());
}

// As 2024, 2024-03 or 2024-03-01. A time of day that follows is kept as it is written.
std::optional<std::string> in_iso_form(std::string_view text) {
  const bool packed = leading_digits(text) >= kDicomDigits;
  if (!packed && leading_digits(text) != kYearDigits) return std::nullopt;
  std::string date(text.substr(0, kYearDigits));
  text.remove_prefix(kYearDigits);
  for (const std::string_view most : {"12", "31"}) {
    if (text.empty()) return date;
    if (!packed && text.find_first_of("-/.") != 0) return std::nullopt;
    if (!packed) text.remove_prefix(1);
    const std::size_t digits = packed ? 2 : leading_digits(text);
    if (digits > 2) return std::nullopt;
    const std::string number = std::string(2 - digits, '0').append(text.substr(0, digits));
    if (number == "00" || number > most) return std::nullopt;
    date += '-' + number;
    text.remove_prefix(digits);
  }
  if (text.empty()) return date;
  const bool parted = text.find_first_of("tT ") == 0;
  if (!parted && !packed) return std::nullopt;
  return date.append("t").append(text.substr(parted ? 1 : 0));
}

}  // namespace

std::optional<DateRange> DateRange::parse(std::string_view text) {
  std::string_view from = text;
  std::string_view to = text;
  if (const std::size_t dots = text.find(".."); dots != std::string_view::npos) {
    from = text.substr(0, dots);
    to = text.substr(dots + 2);
  } else if (const std::size_t dash = text.find('-');
             text.size() > kDicomDigits && (dash == 0 || dash == kDicomDigits)) {
    from = text.substr(0, dash);
    to = text.substr(dash + 1);
  }
  const auto first = from.empty() ? "" : in_iso_form(from);
  const auto last = to.empty() ? "" : in_iso_form(to);
  if (text.empty() || !first || !last) return std::nullopt;
  DateRange range;
  range.first_ = *first;
  range.last_ = *last;
  return range;
}

bool DateRange::holds(std::string_view text) const {
  auto date = in_iso_form(text);
  // A tag such as 2024-Q1 or 2024-03-01_1200 is compared as it is written.
  if (!date && leading_digits(text) >= kYearDigits) date = std::string(text);
  return date && *date >= first_ && date->substr(0, last_.size()) <= last_;
}

}  // namespace microtome
