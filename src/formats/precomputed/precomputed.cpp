// Neuroglancer's precomputed volumes. The file `info` lists their scales, of which the finest is read.
#include "formats/chunks/axes.h"
#include "formats/label_tables.h"
#include "formats/paths.h"
#include "formats/precomputed/scale.h"
#include "formats/space.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kMostScales = 64;

Result<LabelTable> read_segment_properties(const Opening& opening, const Json& key) try {
  const Path folder = Path(key.get<std::string>()).lexically_normal();
  if (folder.is_absolute() || folder.native().starts_with("..") || folder.native().contains(':'))
    return fail(Code::invalid, "they are outside the volume's folder");
  const Path file = opening.path / folder / "info";
  if (!chunks::may_exist(file)) return fail(Code::invalid, "their file is missing");
  opening.watch.add(file);
  return parse_segment_properties(MT_TRY(chunks::read_metadata(file)));
} catch (const Json::exception&) {
  return fail(Code::invalid, "they are not in Neuroglancer's inline form");
}

// The voxels are worth more than their names, so unusable names give only a doubt.
Result<> name_segments(const Opening& opening, const Json& key, Volume& volume) {
  Result<LabelTable> table = read_segment_properties(opening, key);
  if (!table && table.error().code != Code::invalid) return std::unexpected(table.error());
  if (!table)
    volume.doubts.emplace_back("the segment properties cannot be read, so the labels have no names");
  keep_label_table(volume, std::move(table).value_or(LabelTable()));
  return {};
}

}  // namespace

bool is_precomputed(const Path& path) {
  const std::string info = first_bytes(path / "info", 64 * kKiB);
  return info.contains("\"scales\"") && info.contains("\"chunk_sizes\"");
}

Result<Reader> open_precomputed(const Opening& opening) try {
  const Path file = opening.path / "info";
  opening.watch.add(file);
  const Json info = MT_TRY(chunks::read_metadata(file));
  auto scales = info.at("scales").get<Json::array_t>();
  if (scales.empty() || scales.size() > kMostScales) return refuse(file, "lists {} scales", scales.size());
  std::ranges::sort(scales, {}, [](const Json& scale) { return scale.at("resolution").get<Vec3>(); });
  chunks::View view{MT_TRY(naming(file, precomputed::read_scale(opening.path, info, scales[0])))};
  if (!is_url(view.array.folder) && !chunks::may_exist(view.array.folder))
    return refuse(view.array.folder, "is missing, and is the finest scale: the copy may be incomplete");
  opening.watch.add_tree(view.array.folder);

  Reader reader{{.source = "Neuroglancer precomputed"}, view.array.sample};
  Volume& volume = reader.volume;
  volume.labels = info.value("type", "") == "segmentation";
  if (volume.labels && info.contains("segment_properties"))
    MT_TRY(name_segments(opening, info["segment_properties"], volume));
  const chunks::Axes axes(opening, "xyzc", view.array.shape);
  MT_TRY(axes.set_space(opening.path, view, volume));
  if (!axes.moved()) {
    constexpr double kNanometreMm = 1e-6;
    const Vec3 spacing = scales[0]["resolution"].get<Vec3>() * kNanometreMm;
    Lattice lattice = Lattice{}.scaled(spacing);
    for (std::size_t i = 0; i < 3; ++i)
      lattice.origin[i] = scales[0].value("voxel_offset", Vec3())[i] * spacing[i];
    set_unoriented(volume, lattice);
  }
  // A scale in another encoding says nothing of absent chunks.
  std::vector<Result<chunks::Array>> coarser;
  if (scales.size() > 1) coarser.push_back(precomputed::read_scale(opening.path, info, scales[1]));
  std::erase_if(coarser, [](const Result<chunks::Array>& scale) { return !scale; });
  return axes.read(opening, std::move(view), std::move(reader), std::move(coarser));
} catch (const Json::exception& error) {
  return refuse(opening.path / "info", "does not describe a precomputed volume: {}", error.what());
}

}  // namespace microtome::formats
