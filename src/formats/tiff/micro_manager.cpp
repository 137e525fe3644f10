// Micro-Manager's TIFFs whose pages come in any order, and each have their own place along named axes.
// NDTiff lists those places in an index beside its files. Earlier kinds have them only in each page's notes.
#include <set>

#include "base/json.h"
#include "base/printable.h"
#include "formats/text.h"
#include "formats/tiff/description.h"

namespace microtome::formats::tiff {
namespace {

constexpr std::uint32_t kNdTiffMark = 483729;
constexpr std::uint32_t kSummaryMark = 2355492;
constexpr std::uint16_t kPageNotes = 51123;
constexpr std::size_t kHeadBytes = 40;
constexpr std::size_t kLongestText = 16 * kMiB;

using Head = std::array<std::uint32_t, kHeadBytes / 4>;

struct Plane {
  Json axes;
  Arrangement::Page page;
};

Head head_of(const Path& path) {
  std::string bytes = first_bytes(path, kHeadBytes);
  bytes.resize(kHeadBytes);
  return load<Head>(bytes_of(bytes).data(), 0);
}

// An empty object if it is anything else.
Result<Json> read_object(const InputFile& file, std::uint64_t offset, std::uint64_t bytes) {
  if (bytes > kLongestText) return Json::object();
  const Bytes text = MT_TRY(file.read(offset, bytes));
  const Json json = parse_json(trim(text_of(text.view()))).value_or(Json());
  return json.is_object() ? json : Json::object();
}

// The settings of the whole run. Each version has its mark in another place.
Result<Json> read_summary(const InputFile& file) {
  const Head head = head_of(file.path());
  const std::size_t at = std::ranges::find(head, kSummaryMark) - head.begin();
  return at + 2 > head.size() ? Json::object() : read_object(file, 4 * (at + 2), head[at + 1]);
}

// An entry has its axes, its file's name, and eight numbers, of which the first says where its pixels start.
Result<std::vector<Plane>> read_index(const Opening& opening, const Contents& contents, const Path& path) {
  opening.watch.add(path);
  const InputFile file = MT_TRY(InputFile::open(path));
  if (file.size() > opening.options.memory_bytes)
    return refuse(path, "is larger than the reader's part of the memory budget; raise --memory-mb");
  const Bytes bytes = MT_TRY(file.read(0, file.size()));
  std::vector<Plane> planes;
  std::map<std::string, std::map<std::uint64_t, std::int64_t>> unclaimed;  // Each file's pages, by offset.
  const auto note_pages = [&](const Contents& of) {
    auto& pages = unclaimed[of.path.filename()];
    for (const Place& page : of.pages) pages[page.flat_offset.value_or(0)] = page.number;
  };
  note_pages(contents);
  for (ByteReader in(bytes.view()); !in.done();) {
    const ByteView axes = in.take(in.get<std::uint32_t>());
    if (in.ok() && axes.empty()) break;  // The writer keeps zeros after the last entry.
    const std::string name(text_of(in.take(in.get<std::uint32_t>())));
    const auto numbers = in.get<std::array<std::uint32_t, 8>>();
    Plane plane{parse_json(text_of(axes)).value_or(Json())};
    if (!in.ok() || !plane.axes.is_object() || name.contains('/') || printable(name) != name)
      return refuse(path, "is truncated or damaged, after {} images", planes.size());
    if (!unclaimed.contains(name)) {
      opening.watch.add(path.parent_path() / name);
      note_pages(MT_TRY(read_contents(path.parent_path() / name)));
    }
    const auto page = unclaimed[name].extract(numbers[0]);
    if (!page) return refuse(path, "lists an image that {} lacks, so the copy may be incomplete", name);
    plane.page = {name == contents.path.filename() ? "" : name, page.mapped()};
    planes.push_back(std::move(plane));
  }
  for (const auto& [name, pages] : unclaimed) {
    if (!pages.empty()) return refuse(path, "is incomplete: it lacks {} pages of {}", pages.size(), name);
  }
  return planes;
}

Result<std::vector<Plane>> read_notes(const InputFile& file, const Contents& contents) {
  const bool big_tiff = first_bytes(file.path(), 3) == "II+";
  std::vector<Plane> planes;
  for (const Place& page : contents.pages) {
    Directory directory = MT_TRY(read_directory(file, page.directory, big_tiff, false));
    const Entry entry = directory.entries[kPageNotes];
    const Json notes = MT_TRY(read_object(file, entry.offset, entry.bytes));
    Json axes = notes.contains("Axes") && notes["Axes"].is_object() ? notes["Axes"] : Json::object();
    for (const auto& [key, axis] : {std::pair("SliceIndex", "z"),
                                    {"FrameIndex", "time"},
                                    {"ChannelIndex", "channel"},
                                    {"PositionIndex", "position"}}) {
      if (notes.contains(key) && !axes.contains(axis)) axes[axis] = notes[key];
    }
    planes.push_back({std::move(axes), {"", page.number}});
  }
  return planes;
}

// Positions, tiles and the user's own axes each make a volume of their own.
Result<> keep_one_series(const Opening& opening, std::vector<Plane>& planes) {
  const auto others = [](const Plane& plane) {
    Json axes = plane.axes;
    for (const char* name : {"z", "time", "channel"}) axes.erase(name);
    return axes;
  };
  std::set<Json> all;
  for (const Plane& plane : planes) all.insert(others(plane));
  if (all.size() == 1) return {};
  if (opening.series.size() > 1)
    return refuse(opening.path, "holds several positions: name one of its files, and give --series");
  opening.series.clear();
  for (const Json& axes : all) {
    opening.series.push_back(
        {std::to_string(opening.series.size()), fmt::format("{:.100}", printable(dump(axes)))});
  }
  const Json& chosen = *std::next(all.begin(), static_cast<std::ptrdiff_t>(MT_TRY(choose_series(opening))));
  std::erase_if(planes, [&](const Plane& plane) { return others(plane) != chosen; });
  return {};
}

// The values along an axis: numbers in order, and names as they first come.
struct Axis {
  std::string name;
  std::map<Json, std::int64_t> places{};

  Axis(std::string named, const std::vector<Plane>& planes) : name(std::move(named)) {
    for (const Plane& plane : planes) places.emplace(value_of(plane), places.size());
    if (!numbered()) return;
    for (std::int64_t next = 0; auto& [value, place] : places) place = next++;
  }
  [[nodiscard]] Json value_of(const Plane& plane) const { return plane.axes.value(name, Json(0)); }
  [[nodiscard]] std::int64_t place_of(const Plane& plane) const { return places.at(value_of(plane)); }
  [[nodiscard]] bool numbered() const {
    return std::ranges::all_of(places, [](const auto& entry) { return entry.first.is_number(); });
  }
  // Zero if the values are not evenly spaced numbers.
  [[nodiscard]] double step() const {
    if (!numbered() || places.size() < 2) return places.size() < 2 ? 1 : 0;
    const double first = places.begin()->first;
    const double step = std::next(places.begin())->first.get<double>() - first;
    const bool even = std::ranges::all_of(places, [&](const auto& entry) {
      return std::abs(((entry.first.template get<double>() - first) / step) - entry.second) < 0.01;
    });
    return even ? step : 0;
  }
};

Result<Arrangement> arrange_planes(const Path& path, const std::vector<Plane>& planes, const Json& summary,
                                   Volume& volume) {
  const Axis z("z", planes);
  const Axis channel("channel", planes);
  const Axis time("time", planes);
  if (z.step() == 0) return refuse(path, "slices are missing: its z indices are not evenly spaced numbers");
  Arrangement pages = MT_TRY(arrange(
      path,
      {{'Z', std::ssize(z.places)}, {'C', std::ssize(channel.places)}, {'T', std::ssize(time.places)}}));
  pages.listed.resize(pages.pages, {"", Arrangement::kAbsent});
  for (const Plane& plane : planes) {
    Arrangement::Page& page =
        pages.listed[z.place_of(plane) + (channel.place_of(plane) * pages.channel.stride) +
                     (time.place_of(plane) * pages.time.stride)];
    if (page.number != Arrangement::kAbsent)
      return refuse(path, "two of its pages have the same slice, channel and time point");
    page = plane.page;
    pages.uuids[page.file];
  }
  pages.channel_info.resize(channel.places.size());
  for (const auto& [value, place] : channel.places) {
    if (value.is_string()) pages.channel_info[place].name = value;
  }
  const auto mm = [&](const char* key) {
    return std::abs(decode<double>(summary.value(key, Json())).value_or(0)) / 1000;
  };
  // Only whole indices count the run's own steps.
  const double steps = z.places.begin()->first.is_number_integer() ? z.step() : 0;
  set_known_spacing({mm("PixelSize_um"), mm("PixelSize_um"), mm("z-step_um") * steps}, volume);
  return pages;
}

}  // namespace

bool is_ndtiff(const Path& path) { return head_of(path)[2] == kNdTiffMark; }

Result<std::optional<Arrangement>> read_micro_manager(const Opening* opening, const Contents& contents,
                                                      Volume& volume) {
  const Path& path = contents.path;
  const bool indexed = is_ndtiff(path);
  const bool noted = contents.pages.size() > 1 && contents.first.entries.contains(kPageNotes);
  if (opening == nullptr || contents.big_endian || !(indexed || noted) ||
      opening->options.depth == DepthAxis::files)
    return std::nullopt;
  const InputFile file = MT_TRY(InputFile::open(path));
  const Path index = path.parent_path() / "NDTiff.index";
  if (indexed && !InputFile::open(index)) {
    return refuse(path,
                  "is NDTiff, and may be incomplete: the NDTiff.index that places its pages cannot be read "
                  "beside it; if all the pages are slices, give --depth files");
  }
  std::vector<Plane> planes =
      MT_TRY(indexed ? read_index(*opening, contents, index) : read_notes(file, contents));
  if (!indexed && std::ranges::all_of(planes, &Json::empty, &Plane::axes)) return std::nullopt;
  MT_TRY(keep_one_series(*opening, planes));
  volume.source = indexed ? "NDTiff" : "Micro-Manager TIFF";
  return arrange_planes(path, planes, MT_TRY(read_summary(file)), volume);
}

}  // namespace microtome::formats::tiff
