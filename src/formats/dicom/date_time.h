// DICOM's dates and times (PS3.5, section 6.2).
#pragma once

#include <optional>
#include <string_view>

namespace microtome::formats::dicom {

inline constexpr double kDaySeconds = 86400;

// A time is HHMMSS.FFFFFF, and may stop after any part. Old files put colons between them.
std::optional<double> seconds_of_day(std::string_view time);

// A time of day, with as much of the rest as the file gives.
struct DateTime {
  double seconds = 0;                 // From the start of its day. It may lie outside that day.
  std::optional<int> day{};           // From 1970.
  std::optional<int> zone_seconds{};  // Ahead of UTC.

  static std::optional<DateTime> of(std::string_view date, std::string_view time);
  static std::optional<DateTime> of(std::string_view date_and_time);

  [[nodiscard]] DateTime plus(double more) const { return {seconds + more, day, zone_seconds}; }
  // In seconds. Days and zones count only if both have them.
  [[nodiscard]] double since(const DateTime& other) const;
};

}  // namespace microtome::formats::dicom
