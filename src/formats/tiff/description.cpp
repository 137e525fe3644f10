#include "formats/tiff/description.h"

#include "base/json.h"
#include "formats/frames.h"
#include "formats/space.h"
#include "formats/text.h"
#include "formats/units.h"

namespace microtome::formats::tiff {
namespace {

Result<Arrangement> pages_as_depth(const Contents& contents) {
  Arrangement pages = MT_TRY(arrange(contents.path, {{'Z', std::ssize(contents.pages)}}));
  pages.counted = false;
  return pages;
}

std::string_view value_of(const Contents& contents, std::string_view key) {
  return trim(between(contents.description, fmt::format("\n{}=", key), "\n"));
}

double number_of(const Contents& contents, std::string_view key) {
  return parse_number(value_of(contents, key)).value_or(NAN);
}

// ImageJ writes a calibration only for unsigned pixels. Tools that convert them keep its description.
Result<> read_imagej_calibration(const Contents& contents, Volume& volume) {
  const std::string_view function = value_of(contents, "cf");
  if (function.empty()) return {};
  const Sample sample = contents.format.sample;
  if (sample == Sample::float32) {
    volume.doubts.emplace_back("the calibration was not applied, as ImageJ applies none to 32-bit pixels");
    return {};
  }
  const double intercept = number_of(contents, "c0");
  const double slope = number_of(contents, "c1");
  const double lowest = intercept + std::min(0.0, slope * (std::exp2(contents.format.bits) - 1));
  const bool clipped = value_of(contents, "zeroclip") == "true" && lowest < 0;
  if (function != "0" || !std::isfinite(intercept) || !std::isnormal(slope) || clipped) {
    volume.slope = NAN;  // So it is calibrated like no other slice of a stack.
    return refuse(
        contents.path,
        "its calibration curve is not a straight line: in ImageJ, convert it to 32-bit, which applies "
        "the curve");
  }
  volume.unit = value_unit(value_of(contents, "vunit"));
  if (sample == Sample::int16) {
    // With this line ImageJ gives a sign to pixels that have none.
    if (intercept == INT16_MIN && slope == 1) return {};
    volume.doubts.emplace_back(
        "the calibration was applied to signed pixels; ImageJ first adds 32768 to them");
  }
  volume.intercept = intercept;
  volume.slope = slope;
  return {};
}

// SCIFIO lists its axes, fastest first. It adds ImageJ's keys, but keeps neither ImageJ's order nor its unit.
Result<Arrangement> read_scifio(const Contents& contents, Volume& volume) {
  const std::vector<std::string_view> axes = split(value_of(contents, "axes"), ",");
  const auto lengths = parse_numbers<std::int64_t>(value_of(contents, "lengths"), ",");
  const std::vector<double> scales = parse_numbers(value_of(contents, "scales"), ",");
  const std::vector<std::string_view> units = split(value_of(contents, "units"), ",");
  if (lengths.size() != axes.size())
    return refuse(contents.path, "its description lacks a length for each axis");
  const auto position = [&](std::string_view name) { return std::ranges::find(axes, name); };
  if (position("Y") == axes.end() || position("X") > position("Y") || position("Z") < position("Y") ||
      position("Time") < position("Y"))
    return refuse(contents.path, "its pages are not planes of Y and X: save it with those axes first");
  Sizes sizes;
  Vec3 spacing{};
  bool has_depth = position("Z") != axes.end();
  bool in_pixels = contents.format.samples > 1;
  for (std::size_t i = 0; i < axes.size(); ++i) {
    const std::string_view name = axes[i];
    if ((name == "X" || name == "Y" || name == "Z") && scales.size() == axes.size() &&
        units.size() == axes.size())
      spacing[name[0] - 'X'] = std::abs(scales[i]) * millimetres_in(units[i]).value_or(0);
    if (name == "X" || name == "Y" || lengths[i] == 1) continue;
    if (name == "Channel" && lengths[i] == contents.format.samples && std::exchange(in_pixels, false))
      continue;
    const bool unnamed = name == "Unknown" && !std::exchange(has_depth, true);
    if (unnamed) volume.doubts.emplace_back("an axis has no name, and was taken for depth");
    sizes.emplace_back(name == "Z" || unnamed ? 'Z' : name == "Time" ? 'T' : 'C', lengths[i]);
  }
  volume.source = "SCIFIO TIFF";
  set_known_spacing(spacing, volume);
  return arrange(contents.path, sizes);
}

Result<Arrangement> read_imagej(const Contents& contents, Volume& volume) {
  const Path& path = contents.path;
  const auto text = [&](std::string_view key) { return value_of(contents, key); };
  const auto mm = [&](std::string_view key) {
    return millimetres_in(text(key).empty() ? text("unit") : text(key)).value_or(NAN);
  };
  volume.source = "ImageJ TIFF";
  MT_TRY(read_imagej_calibration(contents, volume));

  const std::int64_t images = count_in(text("images"), std::ssize(contents.pages));
  const std::string order = text("order").empty() ? "czt" : lower(text("order"));
  if (!std::ranges::is_permutation(order, std::string_view("czt")))
    return refuse(path, "its order of channels, slices and frames is not c, z and t");
  Sizes sizes;
  for (const char letter : order) {
    const std::string_view key = letter == 'c' ? "channels" : letter == 'z' ? "slices" : "frames";
    sizes.emplace_back(letter - 'a' + 'A', count_in(text(key), 1));
  }
  Arrangement pages = MT_TRY(arrange(path, sizes));
  if (pages.pages == 1) pages = MT_TRY(arrange(path, {{'Z', images}}));
  if (pages.pages != images)
    return refuse(path, "its channels, slices and frames do not make {} images", images);
  // ImageJ leaves out a stack's spacing when it is one unit.
  const double spacing =
      text("spacing").empty() && pages.z.size > 1 ? 1 : std::abs(number_of(contents, "spacing"));
  if (contents.unit_mm && std::isfinite(mm("unit")) && mm("unit") != *contents.unit_mm) {
    volume.doubts.emplace_back(
        "the description and the resolution name different units, so the spacing was left unknown");
  } else {
    set_known_spacing({mm("unit") / contents.pixels_per_unit[0], mm("yunit") / contents.pixels_per_unit[1],
                       mm("zunit") * spacing},
                      volume);
  }
  pages.time_step_s =
      number_of(contents, "finterval") * seconds_in(text("tunit").empty() ? "s" : text("tunit"));
  pages.counted = !text("images").empty();
  pages.contiguous = true;
  return pages;
}

// tifffile's {"shape": [...], "axes": "..."}. The last axes, as many as fill a page, are the page's own.
Result<Arrangement> read_shape(const Contents& contents, const Json& description, Volume& volume) {
  const Path& path = contents.path;
  const auto shape = MT_TRY(naming(path, decode<std::vector<std::uint32_t>>(description["shape"])));
  std::string letters = decode<std::string>(description.value("axes", Json())).value_or("");
  if (letters.empty()) letters.assign(shape.size(), 'Q');
  const PageFormat& page = contents.format;
  bool hints_at_more = false;
  // tifffile does not check the names, and puts an axis before them when pages are appended.
  if (letters.size() != shape.size()) {
    if (contents.pages.size() > 1 || shape.size() > 2) {
      volume.doubts.push_back(
          fmt::format("the description names {} axes, but its shape has {}, so channels or time points may "
                      "have been taken for depth",
                      letters.size(), shape.size()));
    }
    const bool grown = letters.size() < shape.size() && letters.ends_with("YX") && page.samples == 1 &&
                       shape.back() == page.width;
    hints_at_more = !grown && contents.pages.size() > 1 && letters.find_first_of("TC") != std::string::npos;
    if (!grown) letters.clear();
    letters.insert(0, shape.size() - letters.size(), 'Q');
  }
  Sizes sizes;
  Sizes all;
  bool planes = true;
  double values = 1;
  bool has_depth = letters.contains('Z');
  for (std::size_t i = shape.size(); i-- > 0;) {
    values *= shape[i];
    if (shape[i] == 1) continue;
    char letter = letters[i];
    const bool in_page = values <= 1.0 * page.width * page.height * page.samples;
    planes &=
        !(in_page ? letter == 'Z' || letter == 'T' ||
                        (letter == 'X' && (shape[i] != page.width ||
                                           (page.height > 1 && letters.find('Y', i) != std::string::npos)))
                  : letter == 'X' || letter == 'Y');
    all.emplace_back(std::string_view("XYZT").contains(letter) ? letter : 'C', shape[i]);
    if (in_page) continue;
    // Q and I stand for an unknown axis. The other letters are wavelengths, angles, lifetimes and the like.
    if (letter == 'Q' || letter == 'I') {
      if (has_depth) volume.doubts.emplace_back("the axes have no names, and were taken as time, z, y and x");
      letter = std::exchange(has_depth, true) ? 'T' : 'Z';
    }
    sizes.emplace_back(letter == 'Z' || letter == 'T' ? letter : 'C', shape[i]);
  }
  if (!planes) return Arrangement{.pages = std::ssize(contents.pages), .array = all};
  // Pages that were appended, one by one or in blocks, describe only their own block.
  if (sizes.empty()) return pages_as_depth(contents);
  Arrangement pages = MT_TRY(arrange(path, sizes));
  if (pages.z.size == pages.pages && pages.pages < std::ssize(contents.pages)) {
    volume.doubts.push_back(fmt::format(
        "the pages after the first {} were appended, and were taken for further slices", pages.pages));
    return pages_as_depth(contents);
  }
  pages.contiguous = description.value("truncated", Json()) == true;
  pages.hints_at_more = hints_at_more;
  return pages;
}

// The number at the start of `value`, or else how many items the list there has.
std::int64_t count_or_length(std::string_view value) {
  if (!value.starts_with('[')) return count_in(value.substr(0, value.find_first_not_of("0123456789")), 1);
  std::int64_t items = 1;
  int depth = 0;
  bool quoted = false;
  for (const char letter : value) {
    quoted ^= letter == '"';
    if (quoted) continue;
    if (letter == '[' || letter == '{') ++depth;
    if (letter == ']' || letter == '}') --depth;
    if (letter == ',' && depth == 1) ++items;
    if (depth == 0) break;
  }
  return items;
}

// Whether a description of no known kind counts or lists several channels or time points.
bool counts_more_than_depth(const Contents& contents) {
  constexpr std::size_t kLongestValue = 4096;
  std::string squeezed = lower(contents.description);
  std::erase_if(squeezed, [](char letter) { return std::string_view("_' \t").contains(letter); });
  const std::string_view text = squeezed;
  // After these words, a key tells how each page was taken.
  const auto settings = split("average averaged averaging avg skip skipped pixel voxel");
  for (const std::string_view key : split("channels channelcount timepoints frames framecount sizec sizet")) {
    const bool of_channels = key.starts_with("channel") || key == "sizec";
    for (std::size_t at = text.find(key); at != std::string::npos; at = text.find(key, at + 1)) {
      if (std::ranges::any_of(settings,
                              [&](std::string_view word) { return text.substr(0, at).ends_with(word); }))
        continue;
      const std::int64_t count =
          count_or_length(trim(text.substr(at + key.size(), kLongestValue), "=:>\"\r\n"));
      // Each page may hold all the channels, and a number beyond the pages' is a wavelength.
      const bool harmless =
          of_channels && (count == contents.format.samples || count > std::ssize(contents.pages));
      if (count > 1 && !harmless) return true;
    }
  }
  return false;
}

// GDAL has an item for each band: <Item name="SCALE" sample="0" role="scale">4</Item>.
Result<> read_gdal_scaling(const Contents& contents, Volume& volume) {
  const std::string_view xml = contents.gdal_metadata;
  for (const auto& [role, number] :
       {std::pair(R"(role="scale")", &volume.slope), {R"(role="offset")", &volume.intercept}}) {
    std::vector<double> stated;
    for (std::size_t at = xml.find(role); at != std::string_view::npos; at = xml.find(role, at + 1))
      stated.push_back(parse_number(trim(between(xml.substr(at, 256), ">", "<"))).value_or(NAN));
    if (stated.empty()) continue;
    if (stated.size() < contents.format.samples) stated.push_back(*number);
    *number = stated[0];
    if (std::ranges::count(stated, *number) != std::ssize(stated) || !std::isfinite(*number) ||
        volume.slope == 0)
      return refuse(
          contents.path,
          "its GDAL tags give no one scale and offset for all bands: apply them with gdal_translate "
          "-unscale");
  }
  return {};
}

}  // namespace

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

Result<Arrangement> read_description(const Opening* opening, const Contents& contents, Volume& volume) {
  const std::string& text = contents.description;
  volume.source = "TIFF";
  MT_TRY(read_gdal_scaling(contents, volume));
  // Some writers keep room after a description, but XML and JSON show where they end.
  if (contents.description_cut && !trim(text).ends_with("OME>") && !parse_json(text)) {
    if (contents.pages.size() > 1)
      return refuse(contents.path, "is damaged or was copied in part: its description ends in zeros");
    volume.doubts.emplace_back("the description ends in zeros, so the file may have been copied in part");
  }
  // Micro-Manager's notes on each page count only where no description places the pages.
  if (!text.starts_with("ImageJ=") && !text.starts_with("SCIFIO=") && !text.contains(kOmeSchema)) {
    if (std::optional<Arrangement> pages = MT_TRY(read_micro_manager(opening, contents, volume)))
      return *std::move(pages);
  }
  if (text.starts_with("SCIFIO=") && !value_of(contents, "axes").empty())
    return read_scifio(contents, volume);
  if (text.starts_with("ImageJ=") || text.starts_with("SCIFIO=")) return read_imagej(contents, volume);
  if (text.contains(kOmeSchema)) return read_ome(opening, contents, volume);
  if (std::optional<Arrangement> pages = MT_TRY(read_microscope(contents, volume))) return *std::move(pages);
  for (const std::string* each : {&text, &contents.second_description}) {
    if (const Result<Json> json = parse_json(*each); json && json->is_object() && json->contains("shape"))
      return read_shape(contents, *json, volume);
  }
  if (text.starts_with("shape=(")) {  // As tifffile once wrote it.
    return read_shape(contents, {{"shape", parse_numbers<std::uint32_t>(between(text, "(", ")"), ", L")}},
                      volume);
  }
  if (text.starts_with(R"({"shape")")) return refuse(contents.path, "its description of its axes is damaged");
  Arrangement pages = MT_TRY(pages_as_depth(contents));
  if (contents.pages.size() > 1 &&
      (text.starts_with('<') || text.starts_with('{') || contents.description_blank))
    volume.doubts.emplace_back("the description is of no known kind, and the pages were taken for slices");
  pages.hints_at_more = contents.pages.size() > 1 && counts_more_than_depth(contents);
  return pages;
}

}  // namespace microtome::formats::tiff
