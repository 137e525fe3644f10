// Dates in searches, as people and DICOM write them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace microtome {

class DateRange {
 public:
  // Takes a date, FIRST..LAST, or DICOM's 20240101-20251231. Either end may be left out. A date starts with
  // its year, as in 2024, 2024-3, 2024/03/01 or 20240301, since any other order can be read in two ways.
  static std::optional<DateRange> parse(std::string_view text);

  [[nodiscard]] bool is_backwards() const { return first_.substr(0, last_.size()) > last_; }
  // False for text that is no date.
  [[nodiscard]] bool holds(std::string_view text) const;

 private:
  std::string first_;  // Both are the start of a date in ISO 8601, and may be empty.
  std::string last_;
};

}  // namespace microtome
