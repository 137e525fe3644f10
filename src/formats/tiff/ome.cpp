// The XML of OME-TIFF: its images, and which page of which file holds each plane.
#include <set>

#include "formats/frames.h"
#include "formats/paths.h"
#include "formats/space.h"
#include "formats/text.h"
#include "formats/tiff/description.h"

namespace microtome::formats::tiff {
namespace {

constexpr std::size_t kMaxCompanionBytes = 256 * kMiB;

// The value of one of an XML element's attributes.
std::string_view attribute(std::string_view element, std::string_view key) {
  const std::string_view attributes = element.substr(0, element.find('>'));
  for (const std::string_view blank : {" ", "\n", "\t"}) {
    for (const std::string_view quote : {"\"", "'"}) {
      const std::string opening = fmt::format("{}{}={}", blank, key, quote);
      if (attributes.contains(opening)) return between(attributes, opening, quote);
    }
  }
  return {};
}

// The text from each start tag with this name, in any namespace, up to the next.
std::vector<std::string_view> elements(std::string_view xml, std::string_view name) {
  std::vector<std::string_view> found;
  for (std::size_t at = xml.find('<'); at != std::string_view::npos; at = xml.find('<', at + 1)) {
    std::string_view tag = xml.substr(at + 1, 64);
    tag = tag.substr(0, tag.find_first_of(" \t\r\n/>"));
    if (tag.substr(tag.find(':') + 1) != name) continue;
    if (!found.empty()) found.back().remove_suffix(xml.size() - at);
    found.push_back(xml.substr(at));
  }
  return found;
}

std::string_view text_in(std::string_view element) { return trim(between(element, ">", "<")); }

// A unit of length, by default the micrometre.
std::optional<double> unit_mm(std::string_view name) {
  return millimetres_in(name.empty() || name == "&#181;m" || lower(name) == "&#xb5;m" ? "um" : name);
}

std::string file_name(std::string_view link) {
  std::string name(attribute(link, "FileName"));
  for (const auto& [escape, letter] : {std::pair<std::string_view, char>("&lt;", '<'),
                                       {"&gt;", '>'},
                                       {"&quot;", '"'},
                                       {"&apos;", '\''},
                                       {"&amp;", '&'}}) {
    for (std::size_t at = 0; (at = name.find(escape, at)) != std::string::npos; ++at)
      name.replace(at, escape.size(), 1, letter);
  }
  return name;
}

// The UUID element of a TiffData element, which names the file that it points to.
std::string_view link_of(std::string_view data) {
  const std::vector<std::string_view> ids = elements(data, "UUID");
  return ids.empty() ? std::string_view() : ids[0];
}

bool links_to(std::string_view xml, std::string_view uuid) {
  return !uuid.empty() && std::ranges::count(elements(xml, "UUID"), uuid, text_in) > 0;
}

struct Document {
  const Path& path;
  std::string_view uuid;  // Empty unless the file is listed under it. Then its name does not matter.
  bool one_file = false;  // Then any name that it gives is its own, from before it was renamed.

  [[nodiscard]] bool holds(std::string_view data) const {
    const std::string_view link = link_of(data);
    if (one_file || link.empty()) return true;
    const std::string name = file_name(link);
    if (!uuid.empty() && !text_in(link).empty()) return text_in(link) == uuid;
    return name.empty() || name == path.filename().native();
  }
};

// TiffData elements say which page holds which plane, and they overrule the DimensionOrder.
Result<> follow_tiff_data(const Document& document, std::string_view pixels, std::int64_t own_pages,
                          Arrangement& pages) {
  const auto damaged = [&] {
    return refuse(document.path, "its OME description does not give one page to each plane");
  };
  std::map<std::int64_t, Arrangement::Page> by_place;
  std::set<Arrangement::Page> used;
  bool in_range = true;
  for (const std::string_view data : elements(pixels, "TiffData")) {
    const auto number = [&](std::string_view key, std::int64_t otherwise) {
      return std::clamp<std::int64_t>(count_in(attribute(data, key), otherwise), 0, kMaxPages);
    };
    std::int64_t place = 0;
    std::int64_t stride = 1;
    for (const char letter : attribute(pixels, "DimensionOrder")) {
      if (letter == 'X' || letter == 'Y') continue;
      const std::int64_t first = number(fmt::format("First{}", letter), 0);
      const std::int64_t size = (letter == 'T' ? pages.time : letter == 'C' ? pages.channel : pages.z).size;
      in_range &= first < size;
      place += first * stride;
      stride *= size;
    }
    const std::int64_t all = std::min(pages.pages, own_pages);
    const std::int64_t count =
        number("PlaneCount", number("NumPlanes", attribute(data, "IFD").empty() ? all : 1));
    if (std::ssize(used) + count > pages.pages) return damaged();
    Arrangement::Page page{"", number("IFD", 0)};
    if (!document.holds(data)) {
      page.file = file_name(link_of(data));
      if (page.file.empty()) return damaged();
      pages.uuids[page.file] = text_in(link_of(data));
    }
    if (page.file.contains('/') || page.file.size() > NAME_MAX)
      return refuse(document.path, "its OME description names files in another folder");
    for (std::int64_t i = 0; i < count; ++i, ++page.number) {
      if (!used.insert(page).second || !by_place.emplace(place + i, page).second) return damaged();
    }
  }
  if (used.empty()) return {};
  // A run that was stopped early keeps its plan, and may have whole volumes.
  constexpr std::int64_t kLongestPlan = 1 << 19;
  if (in_range && by_place.contains(0) && by_place.rbegin()->first < pages.pages &&
      pages.z.size < pages.pages && pages.pages <= kLongestPlan) {
    pages.listed.resize(pages.pages, {"", Arrangement::kAbsent});
    for (auto& [place, page] : by_place) pages.listed[place] = std::move(page);
    return {};
  }
  if (std::ssize(used) != pages.pages) {
    return refuse(document.path, "its OME description claims {} images, and has pages for {}", pages.pages,
                  used.size());
  }
  // By rank, because some writers count planes from 1.
  for (auto& [place, page] : by_place) pages.listed.push_back(std::move(page));
  return {};
}

// The description of a set of files may also have images that lie wholly in others. Thumbnails before
// `first_page` are no choice.
Result<std::string_view> choose_image(const Opening* opening, const Document& document,
                                      const std::vector<std::string_view>& images, std::int64_t first_page) {
  std::vector<std::size_t> here;
  for (std::size_t i = 0; i < images.size(); ++i) {
    const auto is_here = [&](std::string_view data) {
      return document.holds(data) &&
             (images.size() == 1 ||
              std::max<std::int64_t>(count_in(attribute(data, "IFD"), 0), 0) >= first_page);
    };
    if (std::ranges::any_of(elements(images[i], "TiffData"), is_here)) here.push_back(i);
  }
  if (here.empty() && opening != nullptr && !document.one_file) {
    return refuse(document.path,
                  "is not among the files that its OME description names: give it back its first name");
  }
  if (here.size() <= 1 || opening == nullptr) return images[here.empty() ? 0 : here[0]];
  if (!opening->series.empty())
    return refuse(document.path, "holds several images: name the file, not its folder");
  for (const std::size_t i : here) {
    const auto size = [&](std::string_view key) { return count_in(attribute(images[i], key), 1); };
    opening->series.push_back({std::to_string(i), fmt::format("OME-TIFF image, {} x {} x {}", size("SizeX"),
                                                              size("SizeY"), size("SizeZ"))});
  }
  return images[here[MT_TRY(choose_series(*opening))]];
}

// Of an image's first page in this file. The file's other images may have other formats.
const PageFormat& first_format(const Contents& contents, const Document& document, std::string_view pixels) {
  for (const std::string_view data : elements(pixels, "TiffData")) {
    const Place* page = find_page(contents.pages, count_in(attribute(data, "IFD"), 0), true);
    if (document.holds(data) && page != nullptr) return page->format;
  }
  return contents.format;
}

// Whether the stage's readings for the first volume contradict an even step. They are coarse, may lag by a
// plane, and stand still if another drive moves the focus. So only a gross departure counts.
bool has_uneven_planes(std::string_view pixels, std::int64_t slices, double step_mm) {
  std::map<std::int64_t, double> positions;
  for (const std::string_view plane : elements(pixels, "Plane")) {
    const std::optional<double> position = parse_number(attribute(plane, "PositionZ"));
    if (!position || count_in(attribute(plane, "TheC"), 0) != 0 || count_in(attribute(plane, "TheT"), 0) != 0)
      continue;
    // Their default unit is no length, but writers mean the micrometre.
    positions[count_in(attribute(plane, "TheZ"), 0)] =
        *position * unit_mm(attribute(plane, "PositionZUnit")).value_or(1e-3);
  }
  if (std::ssize(positions) != slices || slices < 3) return false;
  std::vector<double> gaps;
  for (auto next = std::next(positions.begin()); next != positions.end(); ++next)
    gaps.push_back(next->second - std::prev(next)->second);
  std::ranges::sort(gaps);
  const double usual = gaps[gaps.size() / 2];
  double resolution_mm = 1e-3;  // Of the readings: their least move, unless that is over a micrometre.
  for (const double gap : gaps) {
    if (gap != 0) resolution_mm = std::min(resolution_mm, std::abs(gap));
  }
  return std::max(usual - gaps.front(), gaps.back() - usual) >
         1.25 * std::max({std::abs(usual), step_mm, resolution_mm});
}

// A set of files may keep its description in a file of XML, or in one of its TIFFs.
Result<std::string> read_companion(const Opening* opening, const Path& path, std::string_view pointer) {
  const std::string_view name = attribute(pointer, "MetadataFile");
  const Path companion = MT_TRY(named_by(path, name));
  if (name.contains('/') || !InputFile::open(companion))
    return refuse(path, "its OME description is kept in {:.200}, which is not in the same folder", name);
  if (opening != nullptr) opening->watch.add(companion);
  if (has_extension(companion, ".ome") || has_extension(companion, ".xml"))
    return first_bytes(companion, kMaxCompanionBytes);
  return MT_TRY(read_contents(companion)).description;
}

double seconds_at(std::string_view element, std::string_view key) {
  const std::string_view unit = attribute(element, fmt::format("{}Unit", key));
  return parse_number(attribute(element, key)).value_or(NAN) * seconds_in(unit.empty() ? "s" : unit);
}

std::string unescaped(std::string_view text) {
  std::string plain(text);
  for (const auto& [entity, character] : {std::pair<std::string_view, const char*>("&lt;", "<"),
                                          {"&gt;", ">"},
                                          {"&quot;", "\""},
                                          {"&apos;", "'"},
                                          {"&amp;", "&"}}) {
    for (std::size_t at = plain.find(entity); at != std::string::npos; at = plain.find(entity, at + 1))
      plain.replace(at, entity.size(), character);
  }
  return plain;
}

void describe_frames(std::string_view pixels, Arrangement& pages) {
  for (const std::string_view channel : elements(pixels, "Channel")) {
    const auto rgba = parse_number<std::int64_t>(attribute(channel, "Color"));
    pages.channel_info.push_back(
        {unescaped(attribute(channel, "Name")),
         rgba ? fmt::format("#{:06x}", static_cast<std::uint32_t>(*rgba) >> 8) : ""});
  }
  pages.time_step_s = seconds_at(pixels, "TimeIncrement");
  std::map<std::int64_t, double> starts;
  for (const std::string_view plane : elements(pixels, "Plane")) {
    double& start = starts.emplace(count_in(attribute(plane, "TheT"), 0), NAN).first->second;
    start = std::fmin(start, seconds_at(plane, "DeltaT"));
  }
  for (const auto& [time_point, start] : starts) pages.times_s.push_back(start);
}

}  // namespace

std::vector<Path> files_of_companion(const Path& companion) {
  const Path folder = companion.has_parent_path() ? companion.parent_path() : ".";
  const std::string xml = first_bytes(companion, kMaxCompanionBytes);
  std::set<Path> files;
  for (const std::string_view link : elements(xml, "UUID")) {
    const std::string name = file_name(link);
    if (!name.empty() && !name.contains('/')) files.insert(folder / name);
  }
  return {files.begin(), files.end()};
}

// A file that does not say which it is must at least belong to the same set.
bool answers_to(const Contents& contents, std::string_view uuid) {
  const std::string_view xml = contents.description;
  const std::vector<std::string_view> roots = elements(xml, "OME");
  if (uuid.empty() || roots.empty()) return true;
  const std::string_view own = attribute(roots[0], "UUID");
  if (own == uuid) return true;
  if (elements(xml, "UUID").empty()) return own.empty();
  return !links_to(xml, own) && links_to(xml, uuid);
}

Result<Arrangement> read_ome(const Opening* opening, const Contents& contents, Volume& volume) {
  const Path& path = contents.path;
  const std::vector<std::string_view> roots = elements(contents.description, "OME");
  const std::vector<std::string_view> pointers = elements(contents.description, "BinaryOnly");
  const std::string elsewhere = pointers.empty() ? "" : MT_TRY(read_companion(opening, path, pointers[0]));
  const std::string_view xml = pointers.empty() ? contents.description : elsewhere;
  const auto damaged = [&] { return refuse(path, "its OME description is damaged"); };
  const std::vector<std::string_view> images = elements(xml, "Pixels");
  if (roots.empty() || images.empty() || !xml.contains("OME>")) return damaged();
  if (!elements(xml, "ModuloAlongZ").empty())
    return refuse(path, "its Z axis also counts angles, phases or tiles");
  std::set<std::string_view> names;
  for (const std::string_view id : elements(xml, "UUID")) names.insert(attribute(id, "FileName"));
  const std::string_view uuid = attribute(roots[0], "UUID");
  const Document document{path, links_to(xml, uuid) ? uuid : "", names.size() <= 1};
  const std::string_view pixels = MT_TRY(choose_image(opening, document, images, contents.pages[0].number));

  const auto text = [&](std::string_view key) { return attribute(pixels, key); };
  const auto mm = [&](char axis) {
    return parse_number(text(fmt::format("PhysicalSize{}", axis))).value_or(NAN) *
           unit_mm(text(fmt::format("PhysicalSize{}Unit", axis))).value_or(NAN);
  };
  volume.source = "OME-TIFF";
  const PageFormat& format = first_format(contents, document, pixels);
  // Tools that resize the pages keep the description, whose pixels are then not these.
  if (count_in(text("SizeX"), format.width) == format.width &&
      count_in(text("SizeY"), format.height) == format.height) {
    set_known_spacing({mm('X'), mm('Y'), mm('Z')}, volume);
  } else {
    volume.doubts.emplace_back(
        "the pages have another size than the description says, so the spacing was left unknown");
  }
  if (volume.spacing_mm && has_uneven_planes(pixels, count_in(text("SizeZ"), 1), mm('Z'))) {
    volume.spacing_mm.reset();
    volume.doubts.emplace_back(
        "the planes' positions are uneven or out of order, so the spacing was left unknown");
  }
  const std::uint16_t samples = format.samples;
  Sizes sizes;
  for (const char letter : text("DimensionOrder")) {
    if (letter == 'X' || letter == 'Y') continue;
    const std::int64_t size = count_in(text(fmt::format("Size{}", letter)), 1);
    sizes.emplace_back(letter, letter == 'C' ? std::max<std::int64_t>(size / samples, 1) : size);
  }
  if (sizes.size() != 3 || !std::ranges::is_permutation(text("DimensionOrder"), std::string_view("XYZCT")))
    return damaged();
  Arrangement pages = MT_TRY(arrange(path, sizes));
  const auto is_here = std::bind_front(&Document::holds, &document);
  pages.images_elsewhere = std::ranges::any_of(images, [&](std::string_view image) {
    const std::vector<std::string_view> data = elements(image, "TiffData");
    return !data.empty() && std::ranges::none_of(data, is_here);
  });
  const std::vector<std::string_view> data = elements(pixels, "TiffData");
  if (const auto own = std::ranges::find_if(data, is_here); own != data.end() && !document.one_file)
    pages.own_z = count_in(attribute(*own, "FirstZ"), 0);
  if (opening != nullptr) describe_frames(pixels, pages);
  // A slice that was cut from a stack often keeps the stack's description, which then says nothing of files.
  // A run that was stopped early lists just the pages that it has.
  const bool stale = document.one_file && images.size() == 1 && pages.pages != std::ssize(contents.pages) &&
                     (contents.pages.size() == 1 || data.size() != contents.pages.size());
  if (opening != nullptr && !stale)
    MT_TRY(follow_tiff_data(document, pixels, std::ssize(contents.pages), pages));
  return pages;
}

}  // namespace microtome::formats::tiff
