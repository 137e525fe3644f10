#include "formats/numbering/volumes.h"

#include <algorithm>
#include <map>

#include "formats/numbering/order.h"

namespace microtome::formats::numbering {
namespace {

// An unnamed number with so few values counts channels sooner than slices, wherever it stands in the name.
constexpr std::size_t kFewChannels = 4;

using Rows = std::vector<std::size_t>;

// The rows with each combination of the fields' values, in rising order.
std::vector<Rows> rows_by(const Table& table, const std::vector<const Field*>& fields) {
  std::map<std::vector<Number>, Rows> sets;
  for (std::size_t row = 0; row < table.names.size(); ++row) {
    std::vector<Number> key;
    for (const Field* field : fields) key.push_back(field->values[row]);
    sets[key].push_back(row);
  }
  std::vector<Rows> list;
  for (auto& [key, rows] : sets) list.push_back(std::move(rows));
  return list;
}

// The rows of each channel, or of each time point. A time that only stands beside a count is no time point.
std::vector<Rows> rows_along(const Table& table, Role role) {
  const Field* count = counting_field(table);
  std::vector<const Field*> fields;
  for (const Field& field : table.fields) {
    if (field.role != role || (field.of_one_channel && !field.repeats())) continue;
    if (role == Role::channel || field.repeats() || count == nullptr || count == &field ||
        (field.levels.by_ones() && count->role != Role::depth))
      fields.push_back(&field);
  }
  return rows_by(table, fields);
}

// Whether a number that repeats sorts the files into sets, though `count` runs on through them all.
bool makes_sets(const Table& table, const Field& field, const Field& count) {
  const std::vector<Rows> sets = rows_by(table, {&field});
  const auto [fewest, most] = std::ranges::minmax(sets, {}, &Rows::size);
  const bool equal = most.size() <= fewest.size() + 1;
  const bool by_chance = 3 * sets.size() > 2 * table.names.size();
  if (field.role == Role::carrier) return false;
  if (field.role == Role::stamp)
    return !by_chance && field.resolution <= 60 &&
           (field.levels.step() > 60 || (sets.size() == 2 && !field.levels.consecutive()));
  if (field.role == Role::setting) return equal && field.levels.highest() >= 1.25L * field.levels.lowest();
  if (field.role != Role::unnamed) return true;
  // A reading that wavers, such as a temperature, makes neither blocks nor turns.
  const Rows order = sorted_rows(count);
  std::size_t runs = 1;
  for (std::size_t i = 1; i < order.size(); ++i)
    runs += field.values[order[i]] != field.values[order[i - 1]] ? 1 : 0;
  if (by_chance || equal || runs <= 2 * sets.size()) return !by_chance;
  // Nor does it keep to a few whole numbers from 0 or 1, as channels do.
  if (field.decimals == 0 && field.levels.lowest() <= 1 && field.levels.highest() <= kFewChannels)
    return true;
  bool turns = false;
  const auto value = [&](std::size_t row) { return field.values[row]; };
  for (std::size_t period = 2; !turns && 2 * period <= order.size(); ++period)
    turns = std::ranges::equal(std::span(order).subspan(period),
                               std::span(order).first(order.size() - period), {}, value, value);
  return turns;
}

// The numbers that tell volumes apart, the surest first. If none counts the files, the slices' own is among
// them.
std::vector<const Field*> dividers(const Table& table) {
  const Field* count = counting_field(table);
  const bool runs_on = count != nullptr && count->role != Role::stamp && count->levels.regular();
  std::vector<const Field*> found;
  for (const Field& field : table.fields) {
    if (field.varies() && field.repeats() && (!runs_on || makes_sets(table, field, *count)))
      found.push_back(&field);
  }
  std::ranges::sort(found, {}, [](const Field* field) {
    return std::tuple(field->role == Role::depth, field->role == Role::stamp, field->role == Role::unnamed,
                      field->levels.size() > kFewChannels, field);
  });
  return found;
}

// The index of the field by which to split the names, if it is clear which one that is.
std::optional<std::size_t> splitting_field(const Table& table, bool stacked) {
  Table one = table.rows(rows_along(table, Role::time)[0]);
  one = one.rows(rows_along(one, Role::channel)[0]);
  const std::vector<const Field*> found = dividers(one);
  if (found.empty() || found[0]->role == Role::depth) return std::nullopt;
  const bool counted = counting_field(one) != nullptr;
  if (stacked && (counted || found[0]->role != Role::view)) return std::nullopt;
  // A lone number with more values than files for each may be the slices' own.
  const std::size_t sets = found[0]->levels.size();
  if (found.size() == 1 && (!counted || (found[0]->role == Role::unnamed && sets > kFewChannels &&
                                         sets * sets > one.names.size())))
    return std::nullopt;
  return found[0] - one.fields.data();
}

struct Axis {
  Role role;
  DepthAxis as_depth;
  std::optional<std::uint32_t> OpenOptions::* choice;
  std::uint32_t Volume::* count;
  std::string_view noun;
  std::string_view option;
};

constexpr std::array kAxes{
    Axis{Role::time, DepthAxis::time, &OpenOptions::time, &Volume::time_points, "time point", "--time"},
    Axis{Role::channel, DepthAxis::channel, &OpenOptions::channel, &Volume::channels, "channel",
         "--channel"}};

}  // namespace

std::vector<Table> split_volumes(Table table, bool stacked) {
  const std::optional<std::size_t> field = splitting_field(table, stacked);
  std::vector<Table> volumes;
  if (!field) {
    volumes.push_back(std::move(table));
    return volumes;
  }
  for (const Rows& rows : rows_by(table, {&table.fields[*field]}))
    std::ranges::move(split_volumes(table.rows(rows), stacked), std::back_inserter(volumes));
  return volumes;
}

Result<Table> keep_one_volume(const Opening& opening, const Table& all, OpenOptions& options,
                              Volume& volume) {
  const std::string example = all.names[0].path.filename();
  const bool stacked = options.depth == DepthAxis::files;
  Rows kept = rows_by(all, {})[0];
  std::size_t volumes = 1;
  for (const auto& [role, as_depth, member, count, noun, option] : kAxes) {
    const std::vector<Rows> sets = rows_along(all, role);
    std::optional<std::uint32_t>& choice = options.*member;
    const bool is_depth = options.depth == as_depth || (stacked && counting_field(all) != nullptr);
    if (sets.size() == 1 || (is_depth && !choice)) continue;
    const std::uint32_t taken = choice.value_or(0);
    if (taken >= sets.size()) {
      return refuse(opening.path, "names such as {} tell {} {}s apart: choose one with {} 0 to {}", example,
                    sets.size(), noun, option, sets.size() - 1);
    }
    std::erase_if(kept, [&](std::size_t row) { return !std::ranges::binary_search(sets[taken], row); });
    if (choice) {
      volume.source += fmt::format(", {} {} of 0 to {}", noun, taken, sets.size() - 1);
    } else {
      volume.*count = sets.size();
    }
    volumes *= sets.size();
    choice.reset();
  }
  if (kept.empty()) return refuse(opening.path, "has no slice of that channel at that time point");
  if (kept.size() * volumes < all.names.size()) {
    if (!options.resample) {
      return refuse(opening.path,
                    "is incomplete: other channels or time points have more than these {} slices; to store "
                    "what is there, give --resample",
                    kept.size());
    }
    volume.doubts.emplace_back("other channels or time points have more slices, so some may be missing");
  }
  Table table = volumes > 1 ? all.rows(kept) : all;
  if (!stacked && !dividers(table).empty()) {
    return refuse(opening.path,
                  "a number in names such as {} repeats, so they do not count the slices of one volume: keep "
                  "each channel or time point in its own folder; if they are slices, give --depth files",
                  example);
  }
  return table;
}

}  // namespace microtome::formats::numbering
