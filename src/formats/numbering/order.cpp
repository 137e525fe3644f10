#include "formats/numbering/order.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace microtome::formats::numbering {
namespace {

// Filling gaps may make a stack this many times deeper. More suggests that the numbers are no positions.
constexpr std::size_t kMostPlanesPerFile = 16;

using Rows = std::vector<std::size_t>;

// One way to read the dashes that every name has.
struct Signs {
  std::optional<Order> stated;
  bool unclear_is_minus = false;

  [[nodiscard]] bool negates(const Field& field) const {
    if (stated) return field.dash && stated == Order::minus;
    return field.dash == Dash::minus || (field.dash == Dash::unclear && unclear_is_minus);
  }
};

// A count by ones outranks a position, then one that a word marks as depth outranks one without.
auto rank(const Field& field, const Signs& signs) {
  const bool negative = signs.negates(field) || field.levels.lowest() < 0 || (field.dash && field.measured);
  const bool may_count = field.role != Role::stamp && field.levels.regular();
  return std::tuple(may_count, may_count && field.levels.step() == 1 && !negative, field.role == Role::depth,
                    field.role != Role::stamp, !field.measured, field.levels.gaps(field.measured).empty());
}

const Field* best_field(const Table& table, const Signs& signs) {
  const Field* best = nullptr;
  for (const Field& field : table.fields) {
    if (field.varies() && !field.repeats() && (best == nullptr || rank(field, signs) >= rank(*best, signs)))
      best = &field;
  }
  return best;
}

// 1 if the field rises through the rows, -1 if it falls, and else 0.
int direction(const Field& field, const Rows& rows) {
  const auto value = [&](std::size_t row) { return field.values[row]; };
  if (std::ranges::is_sorted(rows, {}, value)) return 1;
  return std::ranges::is_sorted(rows, std::greater(), value) ? -1 : 0;
}

bool is_even(const Field& field) {
  return !field.repeats() && field.role != Role::stamp && field.levels.gaps(field.measured).empty();
}

struct Reading {
  Reading(const Table& table, const Signs& signs)
      : field(best_field(table, signs)), rows(sorted_rows(*field)) {
    // Slices that were taken out of order are placed by their positions.
    for (const Field& other : table.fields) {
      if ((other.position || other.role == Role::depth) && field->role != Role::depth && is_even(other) &&
          direction(other, rows) == 0)
        rows = sorted_rows(*(field = &other));
    }
    if (signs.negates(*field)) std::ranges::reverse(rows);
    for (const Field& other : table.fields) {
      if (field->role == Role::depth || field->position || other.repeats() || !other.levels.regular())
        continue;
      const int way = direction(other, rows) * (signs.negates(other) ? -1 : 1);
      rivalled |= way == 0 ? is_even(other) : way < 0 && rank(other, signs) == rank(*field, signs);
    }
  }

  const Field* field;
  Rows rows;
  bool rivalled = false;  // Another number has as good a claim, and gives another order.
};

std::string name_at(const Table& table, std::size_t row) { return table.names[row].path.filename(); }

// The order must be the same however an unclear dash is read, and must not rest on one file.
Result<Reading> settle_order(const Opening& opening, const Table& table) {
  const std::optional<Order> stated = opening.options.order;
  Reading reading(table, {stated});
  if (stated == Order::falling) std::ranges::reverse(reading.rows);
  if (stated) return reading;
  const Rows& rows = reading.rows;
  const std::string first = name_at(table, rows.front());
  const std::string last = name_at(table, rows.back());
  if (reading.rivalled) {
    return refuse(opening.path,
                  "two numbers in the names count the files in opposite directions or different orders; to "
                  "start at {}, give --order rising and to start at {}, give --order falling",
                  first, last);
  }
  if (const Reading negative(table, {.unclear_is_minus = true}); negative.rows != rows) {
    return refuse(
        opening.path,
        "the dashes in the names may be minus signs or hyphens, which run in opposite directions; to "
        "start at {}, give --order signed and to start at {}, give --order rising",
        name_at(table, negative.rows.front()), first);
  }
  const Number highest = reading.field->values[rows.back()];
  const Number second = reading.field->values[rows[rows.size() - 2]];
  if (std::signbit(second) && (highest == 0 || second == 0)) {
    return refuse(opening.path,
                  "only {} suggests that the dashes in names such as {} are minus signs; if it is the last "
                  "slice, give --order signed and to leave it out, give --order rising",
                  last, first);
  }
  return reading;
}

// The number that shows slices to be missing: the one that orders them, or else one that keeps step with it
// in all but a few places. Null if there is none.
const Field* field_with_gaps(const Table& table, const Reading& reading) {
  if (!reading.field->levels.gaps(reading.field->measured).empty()) return reading.field;
  for (const Field& field : table.fields) {
    const bool may_place = field.role == Role::depth || (field.role == Role::unnamed && !field.may_be_clock);
    if (!may_place || field.repeats() || direction(field, reading.rows) == 0 || !field.levels.on_grid())
      continue;
    const std::size_t gaps = field.levels.gaps(field.measured).size();
    if (gaps > 0 && 4 * gaps <= table.names.size() + 1) return &field;
  }
  return nullptr;
}

// Puts the files on an even grid of the field's values. A plane with no file is blank, or repeats the
// nearest.
Result<> fill_gaps(const Opening& opening, const Table& table, const Rows& rows, const Field& field,
                   Stack& stack, Volume& volume) {
  const Levels& levels = field.levels;
  const OpenOptions& options = opening.options;
  std::vector<Number> places{0};
  for (std::size_t i = 1; i < rows.size(); ++i) {
    const Number steps = std::abs(field.values[rows[i]] - field.values[rows[i - 1]]) / levels.step();
    places.push_back(places.back() + (levels.on_grid() ? std::round(steps) : steps));
  }
  const bool fits = places.back() < kMostPlanesPerFile * rows.size();
  if (!fits || !(options.absent_is_blank || options.resample)) {
    const std::size_t gap = levels.gaps(field.measured)[0];
    const Rows rising = sorted_rows(field);
    return refuse(
        opening.path, "is incomplete: slice {:.{}f} is missing, in the gap between {} and {}{}",
        levels.values()[gap] + levels.step(), field.decimals, name_at(table, rising[gap]),
        name_at(table, rising[gap + 1]),
        fits ? "; to leave it blank, give --absent-is-blank or to repeat the nearest, give --resample" : "");
  }
  stack.planes.resize(std::llround(places.back()) + 1);
  for (std::size_t z = 0, nearest = 0; z < stack.planes.size(); ++z) {
    while (nearest + 1 < places.size() && places[nearest] + places[nearest + 1] < 2 * z) ++nearest;
    const bool blank = options.absent_is_blank && std::abs(places[nearest] - z) > 0.5L;
    stack.planes[z] = blank ? std::nullopt : std::optional(nearest);
  }
  volume.doubts.push_back(fmt::format("{} of {} slices have no file, and {}",
                                      stack.planes.size() - rows.size(), stack.planes.size(),
                                      options.absent_is_blank ? "were left blank" : "repeat the nearest"));
  return {};
}

void add_doubts(const Table& table, const Field& field, Volume& volume) {
  if (field.levels.step() != 1)
    volume.doubts.push_back(fmt::format("the files are numbered in steps of {:g}", field.levels.step()));
  if (field.role == Role::channel || field.role == Role::time)
    volume.doubts.emplace_back(
        "the files' names seem to count time points or channels, and were taken for depth");
  if (std::ranges::count_if(table.fields, &Field::varies) > 1)
    volume.doubts.emplace_back(
        "several numbers in the files' names vary; the one that counts them was followed");
  if (std::ranges::any_of(table.names, &Name::unnumbered))
    volume.doubts.emplace_back("the file with no number was taken to come before the others");
}

Stack stack_of(const Table& table, const Rows& rows) {
  Stack stack;
  for (const std::size_t row : rows) {
    stack.planes.emplace_back(stack.files.size());
    stack.files.push_back(table.names[row].path);
  }
  return stack;
}

// For --depth files where no one number counts the files, as with sections that are counted anew on each
// slide.
Result<Stack> by_all_numbers(const Opening& opening, const Table& table) {
  std::vector<std::vector<Number>> keys(table.names.size());
  for (const Field& field : table.fields) {
    if (field.varies() && field.dash == Dash::unclear && !opening.options.order) {
      return refuse(opening.path,
                    "the dashes in names such as {} may be minus signs; if they are, give --order signed and "
                    "if not, give --order rising",
                    name_at(table, 0));
    }
    const Number sign = Signs{opening.options.order}.negates(field) ? -1 : 1;
    for (std::size_t row = 0; row < keys.size(); ++row) keys[row].push_back(sign * field.values[row]);
  }
  Rows rows(keys.size());
  std::iota(rows.begin(), rows.end(), 0);
  const auto key = [&](std::size_t row) -> const std::vector<Number>& { return keys[row]; };
  std::ranges::sort(rows, {}, key);
  if (const auto same = std::ranges::adjacent_find(rows, {}, key); same != rows.end()) {
    return refuse(opening.path, "{} and {} have the same number: keep each number once",
                  name_at(table, same[0]), name_at(table, same[1]));
  }
  if (opening.options.order == Order::falling) std::ranges::reverse(rows);
  return stack_of(table, rows);
}

}  // namespace

const Field* counting_field(const Table& table) { return best_field(table, {}); }

std::vector<std::size_t> sorted_rows(const Field& field) {
  Rows rows(field.values.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::sort(rows, {}, [&](std::size_t row) { return field.values[row]; });
  return rows;
}

Result<Stack> put_in_order(const Opening& opening, const Table& table, Volume& volume) {
  if (counting_field(table) == nullptr) return by_all_numbers(opening, table);
  const OpenOptions& options = opening.options;
  const Reading reading = MT_TRY(settle_order(opening, table));
  const auto& [field, rows, rivalled] = reading;
  if ((field->role == Role::view || field->role == Role::setting) && !field->position &&
      options.depth != DepthAxis::files) {
    return refuse(
        opening.path,
        "names such as {} seem to count projections, tiles or other views; if they are slices, give "
        "--depth files",
        name_at(table, 0));
  }
  Stack stack = stack_of(table, rows);
  const Field* uneven = field_with_gaps(table, reading);
  if (uneven != nullptr && uneven->role != Role::stamp) {
    MT_TRY(fill_gaps(opening, table, rows, *uneven, stack, volume));
  } else if (uneven != nullptr && options.depth != DepthAxis::files) {
    return refuse(opening.path,
                  "only uneven times tell names such as {} apart, so slices may be missing; if they are all "
                  "there, give --depth files",
                  name_at(table, 0));
  }
  add_doubts(table, *field, volume);
  if (!options.order && field->dash == Dash::minus)
    volume.doubts.emplace_back("the dashes in the files' names were taken for minus signs");
  // Positions that end at -1 have the same names as a count from 1.
  if (!options.order && field->dash == Dash::hyphen && field->levels.lowest() > 0) {
    volume.doubts.emplace_back(
        "the dashes in the files' names were taken for hyphens; if they are minus signs, give --order "
        "signed");
  }
  const auto beyond = [&](std::size_t end, std::size_t inner) {
    return (2 * reading.field->values[reading.rows[end]]) - reading.field->values[reading.rows[inner]];
  };
  stack.neighbours = {beyond(0, 1), beyond(rows.size() - 1, rows.size() - 2)};
  return stack;
}

}  // namespace microtome::formats::numbering
