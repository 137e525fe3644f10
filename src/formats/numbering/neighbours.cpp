#include "formats/numbering/neighbours.h"

#include <map>
#include <set>

#include "formats/text.h"
#include "formats/tiff/description.h"

namespace microtome::formats::numbering {
namespace {

constexpr std::size_t kFewPreviews = 3;  // One along each axis.

std::optional<SliceSize> size_of(const Path& file) {
  const Result<SliceSize> size = named_as_tiff(file) ? tiff_size(file) : picture_size(file);
  return size ? std::optional(*size) : std::nullopt;
}

std::string without_dashes(std::string_view text) {
  std::string plain = lower(text);
  std::erase(plain, '-');
  return plain;
}

// 0 if the stray's name puts it just before the first slice, and 1 if just after the last.
std::optional<std::size_t> end_of(const Name& stray, const Table& slices, const std::array<Number, 2>& ends) {
  std::multiset<Number> numbers;
  const Table alone({stray});
  for (const Field& field : alone.fields) numbers.insert(field.values[0]);
  for (const std::string_view number : stray.numbers) {
    if (number.contains('.')) numbers.insert(parse_number(number.substr(number.find('.') + 1)).value_or(0));
  }
  for (const Field& field : slices.fields) {
    if (!field.varies()) numbers.extract(field.values[0]);
  }
  if (numbers.empty() && lower(stray.text) == lower(without_last_number(slices.names[0].text)))
    numbers.insert(0);
  for (std::size_t end = 0; end < ends.size(); ++end) {
    if (ends[end] < 0 && (numbers.size() > 1 || !stray.text.contains("-/"))) continue;
    const auto matches = [&](Number number) { return std::abs(number - std::abs(ends[end])) < 1e-9L; };
    if (std::ranges::any_of(numbers, matches)) return end;
  }
  return std::nullopt;
}

// Copying tools write s3.tif as s3.tif.part or .s3.tif.Xq81zA, and then rename it. Nothing if it is no slice.
std::optional<Path> final_name(const Path& file) {
  for (Path name = file.filename(); name.has_extension(); name = name.stem()) {
    if (!named_as_slice(name)) continue;
    return name == file.filename() ? file : Path(file).replace_filename(trim(name.native(), "."));
  }
  return std::nullopt;
}

// Whether the slice's name is that of the other file, and a number.
bool is_named_after(const Path& slice, const Path& file) {
  const std::string whole = slice.stem();
  const std::string start = file.stem();
  return whole.starts_with(start) && trim(whole.substr(start.size()), "_0123456789").empty();
}

}  // namespace

bool named_as_slice(const Path& file) { return named_as_tiff(file) || named_as_picture(file); }

bool are_previews(const Group& others, const Group& slices) {
  if (others.size() <= kFewPreviews && slices.size() >= 3 * others.size()) return true;
  const auto reconstructed = [](const Group& names) { return lower(names[0].text).contains("rec"); };
  if (others.size() != slices.size() || reconstructed(others) != reconstructed(slices)) return false;
  const std::optional<SliceSize> small = size_of(others[0].path);
  const std::optional<SliceSize> large = size_of(slices[0].path);
  if (!small || !large || (*small)[0] > (*large)[0]) return false;
  if (small == large) return lower(others[0].text) == lower(slices[0].text);
  return std::abs((1.0 * (*large)[1] * (*small)[0] / (*large)[0]) - (*small)[1]) <= 1;
}

Result<> check_not_hexadecimal(const Path& folder, const std::vector<Path>& files, const Group& slices) {
  constexpr std::string_view kDigits = "0123456789";
  // What all the slices' names have before and after their count.
  const std::string first = slices[0].path.filename();
  std::string_view start = first;
  std::string_view end = first;
  for (const Name& slice : slices) {
    const std::string name = slice.path.filename();
    while (!name.starts_with(start)) start.remove_suffix(1);
    while (!name.ends_with(end)) end.remove_prefix(1);
  }
  start = start.substr(0, start.find_last_not_of(kDigits) + 1);
  end.remove_prefix(std::min(end.find_first_not_of(kDigits), end.size()));
  std::set<std::uint64_t> counts;
  std::string lettered;
  for (const Path& file : files) {
    const std::string name = file.filename();
    if (name.size() <= start.size() + end.size() || !name.starts_with(start) || !name.ends_with(end))
      continue;
    const std::string_view digits =
        std::string_view(name).substr(start.size(), name.size() - start.size() - end.size());
    std::uint64_t count = 0;
    if (std::from_chars(digits.begin(), digits.end(), count, 16).ptr != digits.end()) continue;
    counts.insert(count);
    if (lettered.empty() && !trim(digits, kDigits).empty()) lettered = name;
  }
  // A decimal count, read as hexadecimal, skips six in every sixteen.
  if (lettered.empty() || counts.size() <= slices.size() ||
      *counts.rbegin() - *counts.begin() > counts.size() + (counts.size() / 10))
    return {};
  return refuse(folder,
                "names such as {} count in hexadecimal, which is not read: number the slices in decimal",
                lettered);
}

Result<> check_subfolders(const Path& folder, const Group& slices) {
  std::map<Path, std::vector<Path>> below;
  for (Path& file : MT_TRY(list_files(folder, Depth::with_subfolders))) {
    Path parent = file.parent_path();
    if (parent != slices[0].path.parent_path() && named_as_slice(file))
      below[std::move(parent)].push_back(std::move(file));
  }
  for (const auto& [subfolder, files] : below) {
    if (subfolder.filename().native().starts_with('.')) continue;
    for (const Group& others : group_names(files)) {
      // Masks and filtered copies have a file of the same size for each slice.
      const bool derived =
          others.size() == slices.size() && size_of(others[0].path) == size_of(slices[0].path);
      if (others.size() == 1 || derived || are_previews(others, slices)) continue;
      return refuse(
          folder,
          "its {} files may be previews or projections, since {} holds {} numbered slices: name that "
          "folder, or to store these, give --series {}",
          slices.size(), subfolder.string(), others.size(), slices[0].path.filename().string());
    }
  }
  return {};
}

// SkyScan writes NAME.log, Nikon NAME.xtekct and GE NAME.pca beside projections that start with NAME.
Result<> check_not_projections(const Path& folder, const std::vector<Path>& listed, const Group& slices) {
  for (const Path& file : listed) {
    const bool log = has_extension(file, ".log");
    if (!log && !has_extension(file, ".xtekct") && !has_extension(file, ".pca")) continue;
    if (!is_named_after(slices[0].path, file)) continue;
    const std::string text = first_bytes(file, 64 * kKiB);
    if (log && (!text.contains("Rotation Step") || text.contains("[Reconstruction]"))) continue;
    return refuse(
        folder,
        "{} says that files such as {} are X-ray projections: name the folder of the reconstruction; "
        "if they are slices, give --depth files",
        file.filename().string(), slices[0].path.filename().string());
  }
  return {};
}

Result<> check_complete(const Path& folder, const std::vector<Path>& listed, const Table& slices,
                        const Stack& stack) {
  const auto incomplete = [&](const Path& file, std::string_view clue) {
    return refuse(folder, "is incomplete: {} {}; to store the {} that are there, give --resample",
                  file.filename().string(), clue, stack.files.size());
  };
  for (const Path& file : listed) {
    if (named_as_slice(file)) continue;
    if (has_extension(file, ".log") && is_named_after(slices.names[0].path, file)) {
      const std::string log = first_bytes(file, 64 * kKiB);
      const auto count = parse_number<std::size_t>(tiff::between(log, "Sections Count=", "\r\n"));
      // The log of a cropped copy repeats that of its reconstruction.
      if (count > stack.planes.size() && lower(trim(file.stem().native(), "_")).ends_with("rec"))
        return incomplete(file, fmt::format("counts {} slices", count.value_or(0)));
    }
    const std::optional<Path> name =
        file.has_extension() ? final_name(file) : Path(file) += slices.names[0].path.extension();
    if (!name || !stack.neighbours || std::ranges::binary_search(listed, *name)) continue;
    const Name absent = parse_name(*name);
    if (lower(absent.text) == lower(slices.names[0].text) && end_of(absent, slices, *stack.neighbours) &&
        !first_bytes(file, 1).empty())
      return incomplete(file, "is named after one more slice");
  }
  return {};
}

Result<std::size_t> settle_strays(const Opening& opening, const Group& strays, const Table& slices,
                                  Stack& stack) {
  const OpenOptions& options = opening.options;
  const Name& first = slices.names[0];
  const bool stacked = options.depth == DepthAxis::files;
  // If there are several series, --series is needed anyway, and says nothing about a stray.
  if (!stack.neighbours || (!stacked && !options.series.empty() && opening.series.size() == 1)) return 0;
  std::array<bool, 2> taken{};
  for (const Name& stray : strays) {
    const std::optional<std::size_t> end = end_of(stray, slices, *stack.neighbours);
    if (!end || size_of(stray.path) != size_of(first.path)) continue;
    if (options.order && without_dashes(stray.text) == without_dashes(first.text)) continue;
    const bool fits =
        named_as_tiff(stray.path) == named_as_tiff(first.path) && !std::exchange(taken[*end], true);
    if (!stacked || !fits) {
      return refuse(
          opening.path,
          "{} has the size and the number of the {} slice, but is named unlike {}; {}to leave it out, {}",
          stray.path.filename().string(), *end == 0 ? "first" : "last", first.path.filename().string(),
          fits ? "if it is that slice, give --depth files and " : "",
          opening.series.size() == 1 ? "give --series " + opening.series[0].id : "move it away");
    }
    opening.watch.add_unlisted(stray.path);
    stack.files.insert(*end == 0 ? stack.files.begin() : stack.files.end(), stray.path);
    for (std::optional<std::size_t>& plane : stack.planes) {
      if (plane && *end == 0) ++*plane;
    }
    stack.planes.emplace(*end == 0 ? stack.planes.begin() : stack.planes.end(),
                         *end * (stack.files.size() - 1));
  }
  return std::ranges::count(taken, true);
}

Stamp stamp_of_newcomers(const std::vector<Path>& known, const Path& slice, const std::vector<Path>& now) {
  std::set<Path> names(known.begin(), known.end());
  std::multimap<Path, Path> newcomers;  // By the name that each will have.
  for (const Path& file : now) {
    if (const std::optional<Path> name = final_name(file);
        name && !names.contains(file) && !names.contains(*name))
      newcomers.emplace(*name, file);
  }
  if (newcomers.empty()) return 0;
  for (const auto& [name, file] : newcomers) names.insert(name);
  Stamp sum = 0;
  for (const Group& group : group_names({names.begin(), names.end()})) {
    if (std::ranges::find(group, slice, &Name::path) == group.end()) continue;
    for (const Name& name : group) {
      // A file that has just been renamed has no stamp, and counts all the same.
      for (auto [at, end] = newcomers.equal_range(name.path); at != end; ++at)
        sum += stamp_of(at->second).value_or(0) + 1;
    }
  }
  return sum;
}

}  // namespace microtome::formats::numbering
