// Finding dates and times of day among the numbers in names.
#include <algorithm>
#include <chrono>
#include <span>

#include "formats/numbering/column.h"
#include "formats/text.h"

namespace microtome::formats::numbering {
namespace {

constexpr Number kDaySeconds = 86400;
using Columns = std::span<const Column>;

// A date or a time that starts a run of columns.
struct Part {
  std::size_t columns = 0;  // None if there is no such thing.
  Number resolution = 1;
  std::vector<Number> seconds{};
};

// From the digits YYYYMMDD.
std::optional<Number> date_seconds(Number digits) {
  if (digits < 1990'00'00 || digits > 2100'00'00) return std::nullopt;
  const auto whole = static_cast<int>(digits);
  const auto date = std::chrono::year(whole / 10000) / (whole / 100 % 100) / (whole % 100);
  if (!date.ok()) return std::nullopt;
  return kDaySeconds * std::chrono::sys_days(date).time_since_epoch().count();
}

// From the digits HHMMSS, which may have a fraction.
std::optional<Number> clock_seconds(Number digits) {
  if (digits < 0 || digits >= 24'00'00) return std::nullopt;
  const auto whole = static_cast<int>(digits);
  if (whole % 100 >= 60 || whole / 100 % 100 >= 60) return std::nullopt;
  const int minutes = (whole / 10000 * 60) + (whole / 100 % 100);
  return (60 * minutes) + std::fmod(digits, 100);
}

// The same without the error that a fraction such as 10.58 brings.
std::optional<Number> minute_seconds(Number digits) { return clock_seconds(std::round(digits)); }

// Each name's digits are the sum of the first columns, each times its weight.
Part read_part(Columns columns, std::initializer_list<Number> weights, Number resolution,
               std::optional<Number> (*to_seconds)(Number)) {
  Part part{weights.size(), resolution};
  for (std::size_t row = 0; row < columns[0].values.size(); ++row) {
    Number digits = 0;
    for (std::size_t i = 0; const Number weight : weights) digits += weight * columns[i++].values[row];
    const std::optional<Number> seconds = to_seconds(digits);
    if (!seconds) return {};
    part.seconds.push_back(*seconds);
  }
  return part;
}

// Whether the first columns have so many digits, with one mark between each and the next.
bool has_shape(Columns columns, std::initializer_list<std::size_t> digits) {
  if (columns.size() < digits.size()) return false;
  const auto joined = [](const Column& column) {
    return column.before.size() == 1 && std::string_view("-_.:hm").contains(column.before);
  };
  return std::ranges::equal(columns.first(digits.size()), digits, {}, &Column::digits) &&
         std::ranges::all_of(columns.subspan(1, digits.size() - 1), joined);
}

Part read_date(Columns columns) {
  if (has_shape(columns, {8})) return read_part(columns, {1}, kDaySeconds, date_seconds);
  if (has_shape(columns, {4, 2, 2})) return read_part(columns, {10000, 100, 1}, kDaySeconds, date_seconds);
  return {};
}

// Counts of slices and tiles look like small times. But they leave no value out, and a clock whose minute or
// hour changes does, unless it has all sixty.
Part read_clock(Columns columns, bool dated) {
  if (columns.empty()) return {};
  const Column& first = columns[0];
  const std::string before = lower(first.before);
  if (dated && !trim(before, " _-t").empty()) return {};
  const auto counts = [](const Column& column) {
    return column.levels.by_ones() && column.levels.highest() < 59;
  };
  if (dated && (first.digits == 6 || first.digits == 4)) {
    if (first.levels.consecutive() || (first.levels.by_ones() && first.levels.lowest() < 100)) return {};
    return first.digits == 6 ? read_part(columns, {1}, 1, clock_seconds)
                             : read_part(columns, {100}, 60, clock_seconds);
  }
  if (dated && first.digits == 2 && first.decimals == 2)
    return read_part(columns, {10000}, 60, minute_seconds);
  const bool after_word = !first.word.empty() && before.ends_with(first.word);
  if (!first.repeats() || (after_word && first.word != "t" && first.word != "time")) return {};
  if (has_shape(columns, {2, 2, 2}) &&
      (!counts(columns[2]) || (columns[2].repeats() && (dated || first.levels.lowest() > 3)) ||
       (columns[1].varies() && !counts(columns[1]))))
    return read_part(columns, {10000, 100, 1}, 1, clock_seconds);
  if (has_shape(columns, {2, 2}) && ((dated && first.levels.lowest() > 1) || !counts(columns[1])))
    return read_part(columns, {10000, 100}, 60, clock_seconds);
  return {};
}

// Seconds or milliseconds since 1970, or a date and a time with nothing between them.
Part read_long_stamp(Columns columns) {
  const Column& first = columns[0];
  if ((first.digits == 10 || first.digits == 13) && first.numbers[0].starts_with('1'))
    return {1, 1, first.values};
  const auto both = [](Number digits) -> std::optional<Number> {
    const std::optional<Number> date = date_seconds(digits / 1e6L);
    const std::optional<Number> clock = clock_seconds(std::fmod(digits, 1e6L));
    return date && clock ? std::optional(*date + *clock) : std::nullopt;
  };
  if (first.digits == 12) return read_part(columns, {100}, 60, both);
  return first.digits == 14 ? read_part(columns, {1}, 1, both) : Part{};
}

Part read_stamp(Columns columns, bool dated) {
  if (Part whole = read_long_stamp(columns); whole.columns > 0) return whole;
  Part date = read_date(columns);
  Part clock = read_clock(columns.subspan(date.columns), dated || date.columns > 0);
  if (clock.columns == 0) return date;
  for (std::size_t row = 0; row < date.seconds.size(); ++row) clock.seconds[row] += date.seconds[row];
  clock.columns += date.columns;
  return clock;
}

// HHMMSS or HH.MM. A count by ones has such digits too, so it must also be even when it is read as a clock.
bool may_be_clock(const Column& column) {
  const bool minutes = column.decimals == 2;
  if (column.position || (!minutes && column.levels.lowest() < 1'00'00)) return false;
  const Part part = read_part({&column, 1}, {minutes ? 10000.0L : 1}, 1, minute_seconds);
  return part.columns > 0 && (column.levels.step() != 1 || Levels(part.seconds, 1).consecutive());
}

}  // namespace

void join_stamps(std::vector<Column>& columns) {
  for (auto column = columns.begin(); column != columns.end(); ++column) {
    // A date with a year of two digits is known only by the T that follows it.
    const bool dated =
        column != columns.begin() && column->before == "T" && column[-1].numbers[0].size() >= 6;
    Part stamp = read_stamp({column, columns.end()}, dated);
    if (stamp.columns == 0) {
      column->may_be_clock = may_be_clock(*column);
      continue;
    }
    static_cast<Field&>(*column) = {{.resolution = stamp.resolution, .role = Role::stamp},
                                    stamp.seconds,
                                    {stamp.seconds, stamp.resolution}};
    columns.erase(column + 1, column + static_cast<std::ptrdiff_t>(stamp.columns));
  }
}

}  // namespace microtome::formats::numbering
