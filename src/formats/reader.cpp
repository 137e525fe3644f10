#include "formats/reader.h"

#include "base/label_table.h"
#include "base/parallel.h"
#include "base/printable.h"
#include "formats/frames.h"

namespace microtome::formats {
namespace {
constexpr std::int64_t kMaxSide = 1 << 20;
constexpr std::int64_t kMaxVoxels = std::int64_t{1} << 44;
constexpr std::int64_t kMaxChoices = 1 << 18;
constexpr std::uint64_t kMaxValues = std::uint64_t{1} << 60;  // So that their bytes can be counted.
constexpr std::size_t kMaxSeriesInMessage = 12;

// Returns how many are taken.
Result<std::uint32_t> pick(const Path& path, std::string_view noun, std::string_view option,
                           std::optional<std::uint32_t> wanted, std::int64_t count, Volume& volume) {
  if (!wanted || (count == 1 && *wanted == 0)) return count;
  if (count == 1) return refuse(path, "has only one {}, so leave out {}", noun, option);
  if (*wanted >= count)
    return refuse(path, "has {} {}s: choose one with {} 0 to {}", count, noun, option, count - 1);
  volume.source += fmt::format(", {} {} of 0 to {}", noun, *wanted, count - 1);
  return 1;
}

// Decodes at least one plane for each thread, however few are asked for, and keeps the rest for later.
struct PlaneBatches {
  PlaneDecoder decode;
  std::size_t plane_bytes = 0;
  std::uint32_t depth = 0;
  std::uint32_t threads = 1;
  Bytes ahead;
  std::uint32_t ahead_from = 0;
  Pool pool{threads};
  std::uint32_t first = 0;  // Of the selected time point.

  Result<> read(std::uint32_t z, std::span<std::byte> out) {
    if (z >= ahead_from && (z - ahead_from) * plane_bytes < ahead.size()) {
      const ByteView ready = ahead.view().subspan((z - ahead_from) * plane_bytes);
      const std::size_t bytes = std::min(ready.size(), out.size());
      std::copy_n(ready.data(), bytes, out.data());
      out = out.subspan(bytes);
      z += bytes / plane_bytes;
    }
    if (out.empty()) return {};
    const std::uint32_t wanted = out.size() / plane_bytes;
    const std::uint32_t count = std::clamp(threads, wanted, depth - z);
    ahead_from = z + wanted;
    ahead.clear();
    std::byte* spare = ahead.spare(count > wanted ? (threads - 1) * plane_bytes : 0);
    MT_TRY(parallel_for(pool, count, threads, [&](std::size_t i) {
      std::byte* plane = i < wanted ? &out[i * plane_bytes] : spare + (i - wanted) * plane_bytes;
      return decode(z + i, {plane, plane_bytes});
    }));
    ahead.resize((count - wanted) * plane_bytes);
    return {};
  }
};

}  // namespace

Result<> read_by_planes(const Opening& opening, Reader& reader, std::size_t scratch_bytes,
                        PlaneDecoder decode, std::uint32_t time_points) {
  const auto [x, y, z] = reader.volume.dims;
  const std::size_t plane_bytes = std::size_t{x} * y * sample_bytes(reader.sample);
  const std::size_t budget = opening.options.memory_bytes;
  if (std::max(plane_bytes, scratch_bytes) > budget) {
    return refuse(opening.path,
                  "decoding one {} x {} slice takes {} MiB, more than the reader's {} MiB of the "
                  "memory budget; raise --memory-mb",
                  x, y, std::max(plane_bytes, scratch_bytes) / kMiB, budget / kMiB);
  }
  const auto batches = std::make_shared<PlaneBatches>(
      std::move(decode), plane_bytes, z * time_points,
      std::min(opening.options.threads, threads_within(budget, plane_bytes + scratch_bytes)));
  reader.access = Access::planes_in_order;
  reader.read = [batches](const Box& box, std::span<std::byte> voxels) {
    return batches->read(batches->first + box.start[2], voxels);
  };
  if (time_points > 1) reader.select = [batches, z](FrameIndex frame) { batches->first = frame.time * z; };
  return {};
}

Dims grown(Dims grain, const Dims& dims, std::uint64_t most_voxels) {
  for (std::size_t i = 0; i < 3; ++i) {
    const std::uint64_t times = std::max<std::uint64_t>(most_voxels / Box{{}, grain}.voxels(), 1);
    grain[i] = std::min<std::uint64_t>(grain[i] * times, dims[i]);
    if (grain[i] < dims[i]) break;
  }
  return grain;
}

void restore_values(const Volume& exported, Reader& reader) {
  constexpr std::size_t kLongestUnit = 64;
  Volume& volume = reader.volume;
  if (exported.window && exported.window->width > 0) volume.window = exported.window;
  volume.slope = exported.slope;
  volume.intercept = exported.intercept;
  volume.inverted = exported.inverted;
  reader.keeps_type = true;
  keep_label_table(volume, exported.label_table);
  if (!exported.unit) return;
  if (exported.unit->size() <= kLongestUnit && printable(*exported.unit) == *exported.unit) {
    volume.unit = exported.unit;
  } else {
    volume.doubts.emplace_back("the export's unit is too long or cannot be printed, and was dropped");
  }
}

Result<Dims> check_dims(const Path& path, std::int64_t x, std::int64_t y, std::int64_t z) {
  if (std::min({x, y, z}) < 1 || std::max({x, y, z}) > kMaxSide || x * y * z > kMaxVoxels) {
    return refuse(path, "the size {} x {} x {} is out of range: 1 to {} voxels a side, and 2^44 in all", x, y,
                  z, kMaxSide);
  }
  return Dims{static_cast<std::uint32_t>(x), static_cast<std::uint32_t>(y), static_cast<std::uint32_t>(z)};
}

Result<FrameIndex> choose(const Opening& opening, std::int64_t times, std::int64_t channels, Volume& volume) {
  const auto& [path, options, series, watch] = opening;
  if (std::min(times, channels) < 1 || times > kMaxChoices / channels ||
      Box{{}, volume.dims}.voxels() > kMaxValues / (times * channels)) {
    return refuse(path, "claims {} time points and {} channels, which is out of range", times, channels);
  }
  volume.time_points = MT_TRY(pick(path, "time point", "--time", options.time, times, volume));
  volume.channels = MT_TRY(pick(path, "channel", "--channel", options.channel, channels, volume));
  MT_TRY(check_frames_fit(path, volume));
  return FramePick{options.time, options.channel}.in_scan();
}

Result<std::size_t> choose_series(const Opening& opening) {
  const auto& [path, options, series, watch] = opening;
  const bool only = options.series.empty() && series.size() == 1;
  const auto found = only ? series.begin() : std::ranges::find(series, options.series, &Series::id);
  if (found == series.end()) {
    return refuse_series(opening, options.series.empty() ? fmt::format("holds {} volumes", series.size())
                                                         : "has no such series");
  }
  found->chosen = true;
  return found - series.begin();
}

std::unexpected<Error> refuse_series(const Opening& opening, std::string_view cause) {
  const std::vector<Series>& series = opening.series;
  std::string list;
  for (std::size_t i = 0; i < std::min(series.size(), kMaxSeriesInMessage); ++i) {
    list += fmt::format("{} --series {} ({})", i == 0 ? "" : ",", series[i].id, series[i].description);
  }
  if (series.size() > kMaxSeriesInMessage) list += ", and more that --dry-run lists";
  return refuse(opening.path, "{}; choose one with{}", cause, list);
}

}  // namespace microtome::formats
