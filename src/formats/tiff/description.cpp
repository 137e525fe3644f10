#include "formats/tiff/description.h"

#include "base/json.h"
#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats::tiff {
namespace {

constexpr std::int64_t kMaxPages = std::int64_t{1} << 32;
// ImageJ shows at most this many channels together.
constexpr std::int64_t kMostCredibleChannels = 7;

using Sizes = std::vector<std::pair<char, std::int64_t>>;  // Z, T or C with its size, fastest first.

Result<Arrangement> arrange(const Path& path, const Sizes& sizes) {
  Arrangement pages;
  for (const auto& [letter, size] : sizes) {
    if (size == 1) continue;
    PageAxis& axis = letter == 'T' ? pages.time : letter == 'C' ? pages.channel : pages.z;
    if (size < 1 || size > kMaxPages / pages.pages)
      return refuse(path, "the number of images it claims is out of range");
    if (axis.size > 1) return refuse(path, "has more axes than space, time and channel");
    axis = {size, pages.pages};
    pages.pages *= size;
  }
  return pages;
}

// The text between `opening` and the next of `closing`.
std::string_view between(std::string_view text, std::string_view opening, std::string_view closing) {
  const std::size_t start = text.find(opening);
  if (start == std::string_view::npos) return {};
  text.remove_prefix(start + opening.size());
  return text.substr(0, text.find_first_of(closing));
}

std::int64_t count_in(std::string_view text, std::int64_t otherwise) {
  return text.empty() ? otherwise : parse_number<std::int64_t>(text).value_or(0);
}

void set_known_spacing(const Vec3& spacing_mm, Volume& volume) {
  if (spacing_mm[0] > 0 && spacing_mm[1] > 0 && spacing_mm[2] > 0) {
    set_spacing(volume, spacing_mm);
  } else if (spacing_mm[0] > 0 && spacing_mm[1] > 0) {
    volume.doubts.push_back(
        fmt::format("pixels are {:.6g} x {:.6g} mm, but the distance between slices is not stated",
                    spacing_mm[0], spacing_mm[1]));
  }
}

Result<Arrangement> read_imagej(const Path& path, const Contents& contents, Volume& volume) {
  const auto text = [&](std::string_view key) {
    return trim(between(contents.description, fmt::format("\n{}=", key), "\n"));
  };
  const auto number = [&](std::string_view key) { return parse_number(text(key)).value_or(NAN); };
  const auto mm = [&](std::string_view key) {
    return millimetres_in(text(key).empty() ? text("unit") : text(key)).value_or(NAN);
  };
  volume.source = "ImageJ TIFF";
  set_known_spacing({mm("unit") / contents.pixels_per_unit[0], mm("yunit") / contents.pixels_per_unit[1],
                     mm("zunit") * std::abs(number("spacing"))},
                    volume);
  // Calibration function 0 is a straight line. ImageJ keeps signed 16-bit images this way.
  if (text("cf") == "0" && std::isfinite(number("c0")) && std::isnormal(number("c1"))) {
    volume.intercept = number("c0");
    volume.slope = number("c1");
  } else if (!text("cf").empty()) {
    volume.doubts.emplace_back("ImageJ's calibration curve is not a straight line, and was not applied");
  }

  const std::int64_t images = count_in(text("images"), std::ssize(contents.pages));
  Arrangement pages = MT_TRY(arrange(path, {{'C', count_in(text("channels"), 1)},
                                            {'Z', count_in(text("slices"), 1)},
                                            {'T', count_in(text("frames"), 1)}}));
  if (pages.pages == 1) return arrange(path, {{'Z', images}});
  if (pages.pages != images)
    return refuse(path, "its channels, slices and frames do not make {} images", images);
  if (pages.channel.size == images && images > kMostCredibleChannels) {
    volume.doubts.emplace_back("the file calls its pages channels; so many were taken for slices");
    std::swap(pages.z, pages.channel);
  }
  return pages;
}

// The value of one of an XML element's attributes.
std::string_view attribute(std::string_view attributes, std::string_view key) {
  for (const std::string_view blank : {" ", "\n", "\t", ""}) {
    for (const std::string_view quote : {"\"", "'"}) {
      const std::string opening = fmt::format("{}{}={}", blank, key, quote);
      if (blank.empty() ? attributes.starts_with(opening) : attributes.contains(opening))
        return between(attributes, opening, quote);
    }
  }
  return {};
}

// OME's TiffData elements say which page holds which plane, and they overrule the DimensionOrder.
Result<> follow_tiff_data(const Path& path, std::string_view xml, std::string_view order,
                          Arrangement& pages) {
  std::vector<std::pair<std::int64_t, std::int64_t>> runs;  // A place, and its page.
  xml = xml.substr(0, xml.find("Pixels>"));
  const auto damaged = [&] {
    return refuse(path, "its OME description does not give one page to each plane");
  };
  for (std::size_t at = xml.find("TiffData"); at != std::string_view::npos;
       at = xml.find("TiffData", at + 1)) {
    if (xml[xml.find_last_of('<', at) + 1] == '/') continue;
    const std::string_view element = between(xml.substr(at), "TiffData", ">");
    const auto number = [&](std::string_view key, std::int64_t otherwise) {
      return std::clamp<std::int64_t>(count_in(attribute(element, key), otherwise), 0, pages.pages);
    };
    std::int64_t place = 0;
    std::int64_t stride = 1;
    for (const char letter : order) {
      if (letter == 'X' || letter == 'Y') continue;
      place += number(fmt::format("First{}", letter), 0) * stride;
      stride *= (letter == 'T' ? pages.time : letter == 'C' ? pages.channel : pages.z).size;
    }
    const std::int64_t count =
        number("PlaneCount", number("NumPlanes", attribute(element, "IFD").empty() ? pages.pages : 1));
    if (std::ssize(runs) + count > pages.pages) return damaged();
    for (std::int64_t i = 0, page = number("IFD", 0); i < count; ++i) runs.emplace_back(place + i, page + i);
  }
  if (runs.empty()) return {};
  // By rank, because some writers count planes from 1.
  std::ranges::sort(runs);
  std::vector<bool> used(pages.pages);
  for (const auto& [place, page] : runs) {
    if (page >= pages.pages || used[page]) return damaged();
    used[page] = true;
    pages.moved.push_back(page);
  }
  return std::ssize(runs) == pages.pages ? Result<>() : damaged();
}

Result<Arrangement> read_ome(const Path& path, const Contents& contents, Volume& volume) {
  const std::string_view pixels = between(contents.description, "Pixels ", ">");
  const auto text = [&](std::string_view key) { return attribute(pixels, key); };
  const auto mm = [&](char axis) {
    std::string_view unit_name = text(fmt::format("PhysicalSize{}Unit", axis));
    if (unit_name.empty() || unit_name == "&#181;m" || unit_name == "&#xB5;m")
      unit_name = "um";  // The default.
    return parse_number(text(fmt::format("PhysicalSize{}", axis))).value_or(NAN) *
           millimetres_in(unit_name).value_or(NAN);
  };
  volume.source = "OME-TIFF";
  set_known_spacing({mm('X'), mm('Y'), mm('Z')}, volume);
  Sizes sizes;
  for (const char letter : text("DimensionOrder")) {
    if (letter == 'X' || letter == 'Y') continue;
    const std::int64_t size = count_in(text(fmt::format("Size{}", letter)), 1);
    sizes.emplace_back(letter,
                       letter == 'C' ? std::max<std::int64_t>(size / contents.format.samples, 1) : size);
  }
  if (sizes.size() != 3) return refuse(path, "its OME description is damaged, or is kept in another file");
  Arrangement pages = MT_TRY(arrange(path, sizes));
  if (pages.pages > 1 && pages.pages == std::ssize(contents.pages))
    MT_TRY(follow_tiff_data(path, contents.description, text("DimensionOrder"), pages));
  return pages;
}

// tifffile's {"shape": [...], "axes": "..."}. The last axes, as many as fill a page, are the page's own.
Result<Arrangement> read_shape(const Path& path, const Contents& contents, const Json& description) {
  const auto shape = MT_TRY(naming(path, decode<std::vector<std::uint32_t>>(description["shape"])));
  const std::string letters = decode<std::string>(description.value("axes", Json())).value_or("");
  const PageFormat& page = contents.format;
  Sizes sizes;
  double values = 1;
  bool has_depth = letters.contains('Z');
  for (std::size_t i = shape.size(); i-- > 0;) {
    values *= shape[i];
    if (values <= 1.0 * page.width * page.height * page.samples || shape[i] == 1) continue;
    char letter = letters.size() == shape.size() ? letters[i] : '?';
    if (!std::string_view("ZTC").contains(letter)) letter = std::exchange(has_depth, true) ? 'T' : 'Z';
    sizes.emplace_back(letter, shape[i]);
  }
  // Pages appended one by one each describe only themselves.
  return arrange(path, sizes.empty() ? Sizes{{'Z', std::ssize(contents.pages)}} : sizes);
}

}  // namespace

Result<Arrangement> read_description(const Path& path, const Contents& contents, Volume& volume) {
  const std::string& text = contents.description;
  volume.source = "TIFF";
  if (text.starts_with("ImageJ=") || text.starts_with("SCIFIO=")) return read_imagej(path, contents, volume);
  if (text.contains("openmicroscopy.org/Schemas/OME")) return read_ome(path, contents, volume);
  if (const Result<Json> json = parse_json(text); json && json->is_object() && json->contains("shape")) {
    return read_shape(path, contents, *json);
  }
  return arrange(path, {{'Z', std::ssize(contents.pages)}});
}

}  // namespace microtome::formats::tiff
