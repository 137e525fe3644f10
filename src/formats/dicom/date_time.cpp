#include "formats/dicom/date_time.h"

#include <chrono>
#include <cmath>

#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::size_t kDateDigits = 8;

std::optional<int> day_of(std::string_view date) {
  using namespace std::chrono;
  const std::optional<unsigned> digits = parse_number<unsigned>(date);
  if (!digits || date.size() != kDateDigits) return std::nullopt;
  const year_month_day civil{year(static_cast<int>(*digits / 10000)), month(*digits / 100 % 100),
                             day(*digits % 100)};
  if (!civil.ok()) return std::nullopt;
  return static_cast<int>(sys_days(civil).time_since_epoch().count());
}

std::optional<int> zone_of(std::string_view time) {
  const std::size_t sign = time.find_first_of("+-");
  const auto seconds = sign == std::string_view::npos ? std::nullopt : seconds_of_day(time.substr(sign + 1));
  if (!seconds) return std::nullopt;
  return static_cast<int>(time[sign] == '-' ? -*seconds : *seconds);
}

}  // namespace

std::optional<double> seconds_of_day(std::string_view time) {
  std::string digits(time.substr(0, time.find_first_of("+-")));
  std::erase(digits, ':');
  if (digits.empty()) return std::nullopt;
  digits.resize(std::max<std::size_t>(digits.size(), 6), '0');
  const double number = parse_number(digits).value_or(-1);
  if (!(number >= 0 && number < 1e6)) return std::nullopt;
  return number - (40 * std::floor(number / 100)) - (2400 * std::floor(number / 10000));
}

std::optional<DateTime> DateTime::of(std::string_view date, std::string_view time) {
  const std::optional<double> seconds = seconds_of_day(time);
  if (!seconds || *seconds > kDaySeconds) return std::nullopt;
  return DateTime{*seconds, day_of(date), zone_of(time)};
}

std::optional<DateTime> DateTime::of(std::string_view date_and_time) {
  if (date_and_time.size() <= kDateDigits) return std::nullopt;
  return of(date_and_time.substr(0, kDateDigits), date_and_time.substr(kDateDigits));
}

double DateTime::since(const DateTime& other) const {
  const int days = day && other.day ? *day - *other.day : 0;
  const int zones = zone_seconds && other.zone_seconds ? *zone_seconds - *other.zone_seconds : 0;
  return (days * kDaySeconds) + seconds - other.seconds - zones;
}

}  // namespace microtome::formats::dicom
