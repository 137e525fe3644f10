#include <fmt/ranges.h>

#include "base/json.h"
#include "formats/label_tables.h"
#include "formats/nrrd/header.h"
#include "formats/space.h"
#include "formats/units.h"
#include "formats/writer.h"

namespace microtome::formats {

Bytes nrrd_header(const Volume& volume, const Lattice& lattice, Sample sample) {
  const bool colour = sample == Sample::rgb8;
  const std::string_view type = colour                      ? "uint8"
                                : sample == Sample::float32 ? "float"
                                : sample == Sample::float64 ? "double"
                                                            : sample_name(sample);
  int dimension = colour ? 4 : 3;
  std::string sizes;  // These three are of the axes that follow z.
  std::string kinds;
  std::string directions;
  // ITK takes an axis of the kind "time" for one of space, and then refuses the file.
  for (const auto& [count, kind] : {std::pair(volume.channels, "vector"), {volume.time_points, "list"}}) {
    if (count == 1) continue;
    ++dimension;
    sizes += fmt::format(" {}", count);
    kinds += fmt::format(" {}", kind);
    directions += " none";
  }
  std::string text = fmt::format(
      "NRRD0005\ntype: {}\ndimension: {}\nsizes: {}{}{}\nkinds: {}domain domain domain{}\nendian: little\n"
      "encoding: raw\n",
      type, dimension, colour ? "3 " : "", fmt::join(volume.dims, " "), sizes, colour ? "RGB-color " : "",
      kinds);
  const bool in_mm = volume.affine || volume.spacing_mm;
  if (in_mm || volume.origin_mm) {
    const auto vector = [](const Vec3& a) { return fmt::format("({})", fmt::join(a + Vec3{}, ",")); };
    const auto& [x, y, z] = lattice.steps;
    text += fmt::format("{}\nspace directions: {}{} {} {}{}\nspace origin: {}\n",
                        volume.affine ? "space: left-posterior-superior" : "space dimension: 3",
                        colour ? "none " : "", vector(x), vector(y), vector(z), directions,
                        vector(lattice.origin));
  }
  if (in_mm) text += "space units: \"mm\" \"mm\" \"mm\"\n";
  if (volume.frames() > 1) {
    const Volume frames{.time_points = volume.time_points,
                        .channels = volume.channels,
                        .times = volume.times,
                        .time_step = volume.time_step,
                        .time_unit = volume.time_unit,
                        .channel_info = volume.channel_info};
    text += fmt::format("{}{}\n", nrrd::kFramesKey, Json(frames).dump(-1, ' ', /*ensure_ascii=*/true));
  }
  // A unit that a user set could hold anything, even a line's end.
  if (const auto unit = value_unit(volume.unit.value_or("")))
    text += fmt::format("sample units: \"{}\"\n", *unit);
  if (volume.labels) text += fmt::format("{}\n{}", nrrd::kLabelsLine, segment_lines(volume));
  return Bytes(bytes_of(text + '\n'));
}

}  // namespace microtome::formats
