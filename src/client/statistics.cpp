#include "client/statistics.h"

#include <cmath>
#include <future>

#include "base/label_table.h"
#include "client/box_reader.h"
#include "client/region.h"
#include "flow/pipeline.h"
#include "ops/mask.h"
#include "ops/summary.h"

namespace microtome {
namespace client {
namespace {

using geometry::Crop;
using geometry::kExtentStep;
using Regions = std::unordered_map<std::int64_t, Region>;
using Blobs = std::unordered_map<ExtentId, Bytes>;

constexpr std::uint64_t kBlockVoxels = std::uint64_t{256} * kExtentStep * kExtentStep * kExtentStep;
constexpr std::size_t kFetchedTogether = 32;  // Extents, so that a thread holds under 9 MB of blobs.
constexpr std::size_t kLabelBytes = 4096;     // These two include the result and its JSON.
constexpr std::size_t kBinBytes = 64;

struct Inputs {
  ops::Version scan;
  ops::Version labels;  // May be null.
};

// True unless both scans say where they lie, and a corner differs by over a tenth of a voxel.
bool lie_together(const Volume& a, const Volume& b) {
  if (!a.affine || !b.affine) return true;
  const Affine& first = *a.affine;
  const Affine& second = *b.affine;
  const auto spacing = [&](int axis) { return std::hypot(first[0][axis], first[1][axis], first[2][axis]); };
  for (std::size_t row = 0; row < 3; ++row) {
    double apart = std::abs(first[row][3] - second[row][3]);
    for (std::size_t axis = 0; axis < 3; ++axis)
      apart += std::abs(first[row][axis] - second[row][axis]) * (a.dims[axis] - 1);
    if (apart > std::min({spacing(0), spacing(1), spacing(2)}) / 10) return false;
  }
  return true;
}

Result<> check_labels(const ScanInfo& scan, const ScanInfo& labels, std::uint32_t level) {
  const VoxelType type = labels.volume.type;
  if (type == VoxelType::float32 || type == VoxelType::rgb8)
    return fail(Code::invalid, "labels must be whole numbers, but {} is {}", dump(labels.name),
                type_name(type));
  if (labels.volume.dims != scan.volume.dims || !lie_together(scan.volume, labels.volume) ||
      level >= labels.levels || level_factors(labels, level) != level_factors(scan, level))
    return fail(Code::invalid, "{} and {} are not on the same grid", dump(scan.name), dump(labels.name));
  return {};
}

// Adds each voxel of an extent's piece to its label's region.
class LabelSorter {
 public:
  LabelSorter(VoxelType type, const ops::Binning& binning, Regions& regions)
      : type_(type), binning_(binning), regions_(regions) {}

  template <class Label>
  void add(const Box& piece, std::span<const Label> labels, ByteView voxels) {
    const std::size_t width = voxel_bytes(type_);
    std::unordered_map<Label, Pile> piles;
    Pile* pile = nullptr;
    std::size_t at = 0;
    for_each_point({piece.start, {1, piece.size[1], piece.size[2]}}, [&](Dims point) {
      for (const std::size_t row_end = at + piece.size[0]; at < row_end;) {
        const Label label = labels[at];
        std::uint32_t run = 1;
        while (at + run < row_end && labels[at + run] == label) ++run;
        if (pile == nullptr || labels[at - 1] != label) pile = &piles[label];
        if (pile->region == nullptr) pile->region = &regions_[label];
        pile->region->cover({point, {run, 1, 1}});
        pile->voxels.append(voxels.subspan(at * width, run * width));
        point[0] += run;
        at += run;
      }
    });
    for (const auto& [label, each] : piles)
      each.region->values.add_voxels(type_, each.voxels.view(), binning_);
  }

 private:
  struct Pile {
    Region* region = nullptr;
    Bytes voxels;
  };

  VoxelType type_;
  const ops::Binning& binning_;
  Regions& regions_;
};

// Counts the piece's voxels in the regions of the mask's labels, which it returns.
std::vector<Region*> cover(const ops::Mask& mask, const Box& piece, Regions& regions) {
  std::vector<Region*> found(mask.labels.size());
  std::ranges::transform(mask.labels, found.begin(), [&](std::int64_t label) { return &regions[label]; });
  if (mask.runs.empty()) found[0]->cover(piece);
  std::uint32_t x = 0;
  for (std::uint32_t row = 0; const ops::Mask::Run& run : mask.runs) {
    const auto [left, top, front] = piece.start;
    found[run.label]->cover(
        {{left + x, top + (row % piece.size[1]), front + (row / piece.size[1])}, {run.end - x, 1, 1}});
    x = run.end == piece.size[0] ? 0 : run.end;
    row += x == 0 ? 1 : 0;
  }
  return found;
}

// One pass over a box.
class Measurement {
 public:
  Measurement(const StatisticsHost& host, const StatisticsOptions& options, Inputs inputs,
              const ops::Binning& binning, Time asked_at)
      : host_(host),
        options_(options),
        binning_(binning),
        deadline_{asked_at},
        inputs_(std::move(inputs)),
        group_(options.stop) {}

  Result<Regions> run(const Box& box) {
    const VoxelType type = inputs_.scan->record.info.volume.type;
    const Blocks blocks(box, {}, {kExtentStep, kExtentStep, kExtentStep}, kBlockVoxels);
    std::atomic<std::uint64_t> done_bytes = 0;
    const auto leaf = [&](std::size_t number, Regions& regions) -> Result<> {
      MT_TRY(add_block(blocks[number], regions));
      done_bytes += box_bytes(type, blocks[number]);
      return {};
    };
    flow::start<Regions>(group_, {.count = blocks.size(), .window = host_.threads, .leaf = leaf});
    MT_TRY(group_.wait([&] {
      if (options_.progress) options_.progress(done_bytes, box_bytes(type, box));
    }));
    return std::move(total_);
  }

 private:
  // A block counts only once it is whole, so it can start again on a new layout.
  Result<> add_block(const Box& block, Regions& regions) {
    std::unique_lock lock(mutex_);
    for (;;) {
      const Inputs used = inputs_;
      lock.unlock();
      regions.clear();
      const Result<> read = read_block(used, block, regions);
      if (read) break;
      if (read.error().code != Code::unavailable) return std::unexpected(read.error());
      const Inputs now{MT_TRY(follow(used.scan)), MT_TRY(follow(used.labels))};
      if (now.scan == used.scan && now.labels == used.labels) return std::unexpected(read.error());
      lock.lock();
      inputs_ = now;
    }
    lock.lock();
    const std::size_t before = total_.size();
    for (const auto& [label, region] : regions) total_[label].add(region);
    MT_TRY(check_room(total_));
    return host_.grow && total_.size() > before ? host_.grow((total_.size() - before) * label_bytes())
                                                : Result<>();
  }

  [[nodiscard]] std::size_t label_bytes() const { return kLabelBytes + (kBinBytes * binning_.bins); }

  [[nodiscard]] Result<> check_room(const Regions& regions) const {
    const std::size_t most = std::max<std::size_t>(1, options_.memory_bytes / label_bytes());
    if (regions.size() <= most) return {};
    return fail(Code::invalid, "there is memory for only {} labels; use a smaller box or fewer bins", most);
  }

  // The version's newest layout.
  [[nodiscard]] Result<ops::Version> follow(const ops::Version& used) const {
    if (!used) return used;
    const std::string& name = used->record.info.name;
    const ops::Version now = MT_TRY(host_.newest(name));
    if (now->record.id() != used->record.id())
      return fail(Code::conflict, "{} was replaced while it was being read", dump(name));
    return now->record.layout_epoch > used->record.layout_epoch ? now : used;
  }

  [[nodiscard]] Result<Crop> crop_of(const ops::Version& version, const Box& block) const {
    const geometry::Shape shape = geometry::shape_of(version->record.info);
    const FrameIndex frame{shape.time_points > 1 ? options_.frame.time : 0,
                           shape.channels > 1 ? options_.frame.channel : 0};
    return Crop::make(shape, {options_.level, block.start, block.size, {1, 1, 1}, frame});
  }

  Result<> read_block(const Inputs& inputs, const Box& block, Regions& regions) {
    const Crop crop = MT_TRY(crop_of(inputs.scan, block));
    const std::vector<ExtentId> all = crop.plan();
    if (!inputs.labels) {
      return await<ops::SummaryJob>(crop, binning_, inputs.scan, all, [&](ExtentId extent, ByteView code) {
        regions[0].cover(crop.piece_box(extent));
        return regions[0].values.add_encoded(code, binning_.bins);
      });
    }
    const Crop label_crop = MT_TRY(crop_of(inputs.labels, block));
    const ExtentId shift = label_crop.first_extent() - crop.first_extent();  // It may wrap round.
    if (!std::ranges::equal(all, label_crop.plan(), {}, std::bind_front(std::plus(), shift)))
      return fail(Code::invalid, "the two scans' levels are not on the same grid");
    // It fails on nodes before release 0.7. Any other failure comes again below.
    const auto intricate = sum_by_masks(inputs, crop, label_crop, regions);
    if (!intricate) regions.clear();
    return sort_voxels(inputs, crop, label_crop, intricate.value_or(all), regions);
  }

  // Returns the extents that it has left out.
  Result<std::vector<ExtentId>> sum_by_masks(const Inputs& inputs, const Crop& crop, const Crop& label_crop,
                                             Regions& regions) {
    const std::vector<ExtentId> all = crop.plan();
    ops::Masks codes;
    const auto keep = [&, shift = crop.first_extent() - label_crop.first_extent()](ExtentId extent,
                                                                                   ByteView code) {
      codes[extent + shift].append(code);
      return Result<>();
    };
    MT_TRY(await<ops::MaskJob>(label_crop, inputs.labels, label_crop.plan(), keep));
    std::unordered_map<ExtentId, std::vector<Region*>> regions_of;
    std::vector<ExtentId> intricate;
    std::vector<std::vector<ExtentId>> batches;
    for (std::size_t room = 0; const ExtentId extent : all) {
      const Box piece = crop.piece_box(extent);
      const auto mask = ops::Mask::decode(codes.at(extent).view(), piece.size);
      if (!mask || !mask->can_be_summed(crop.type(), binning_)) {
        intricate.push_back(extent);
        continue;
      }
      regions_of[extent] = cover(*mask, piece, regions);
      const std::size_t bytes = codes.at(extent).size() + sizeof(wire::Answer);
      if (bytes > room) {
        batches.emplace_back();
        room = ops::MaskedSumsJob::kMostMaskBytes;
      }
      batches.back().push_back(extent);
      room -= bytes;
    }
    MT_TRY(check_room(regions));
    const auto add = [&](ExtentId extent, ByteView answer) -> Result<> {
      ByteReader in(answer);
      for (Region* region : regions_of.at(extent))
        MT_TRY(region->values.add_encoded(in.take(in.get<std::uint16_t>()), binning_.bins));
      return {};
    };
    for (const std::vector<ExtentId>& batch : batches)
      MT_TRY(await<ops::MaskedSumsJob>(crop, binning_, codes, inputs.scan, batch, add));
    return intricate;
  }

  Result<> sort_voxels(const Inputs& inputs, const Crop& crop, const Crop& label_crop,
                       std::span<const ExtentId> extents, Regions& regions) {
    LabelSorter sorter(crop.type(), binning_, regions);
    Bytes labels;
    Bytes voxels;
    while (!extents.empty()) {
      const auto batch = extents.first(std::min(extents.size(), kFetchedTogether));
      extents = extents.subspan(batch.size());
      const ExtentId shift = label_crop.first_extent() - crop.first_extent();
      std::vector<ExtentId> of_labels(batch.begin(), batch.end());
      for (ExtentId& extent : of_labels) extent += shift;
      const Blobs label_blobs = MT_TRY(fetch(inputs.labels, of_labels));
      const Blobs blobs = MT_TRY(fetch(inputs.scan, batch));
      for (const ExtentId extent : batch) {
        MT_TRY(label_crop.cut_blob(extent + shift, label_blobs.at(extent + shift).view(), labels));
        MT_TRY(crop.cut_blob(extent, blobs.at(extent).view(), voxels));
        ops::visit_whole_numbers(label_crop.type(), labels.view(),
                                 [&](auto ids) { sorter.add(crop.piece_box(extent), ids, voxels.view()); });
        MT_TRY(check_room(regions));
      }
    }
    return {};
  }

  Result<Blobs> fetch(const ops::Version& version, std::span<const ExtentId> extents) {
    Blobs blobs;
    const auto keep = [&](ExtentId extent, ByteView blob) {
      Bytes& kept = blobs[extent];
      kept.spare(blob.size() + 64);  // The decoder may read past a blob's end.
      kept.append(blob);
      return Result<>();
    };
    MT_TRY(await<ops::FetchJob>(version, std::vector(extents.begin(), extents.end()), keep));
    return blobs;
  }

  // Runs a job to its end.
  template <class Job, class... Arguments>
  Result<> await(Arguments&&... arguments) {
    std::promise<Result<>> promise;
    auto outcome = promise.get_future();
    auto job = std::make_unique<Job>(
        std::forward<Arguments>(arguments)...,
        [promise = std::move(promise)](Result<> result) mutable { promise.set_value(std::move(result)); });
    job->deadline = deadline_;
    return host_.engine.await(std::move(job), std::move(outcome), group_.stop(), host_.prepare);
  }

  const StatisticsHost& host_;
  const StatisticsOptions& options_;
  const ops::Binning binning_;
  const flow::Deadline deadline_;
  std::mutex mutex_;  // For the next two.
  Inputs inputs_;
  Regions total_;
  flow::Group group_;
};

RegionStatistics describe_all(const Regions& regions, const Volume& volume) {
  Region all;
  for (const auto& [label, region] : regions) all.add(region);
  return all.describe(volume);
}

Json region_json(const RegionStatistics& region) {
  Json out{{"voxels", region.voxels},
           {"not_finite", region.not_finite},
           {"volume_mm3", region.volume_mm3},
           {"min", region.min},
           {"max", region.max},
           {"mean", region.mean},
           {"deviation", region.deviation},
           {"start", region.box.start},
           {"size", region.box.size},
           {"centre", region.centre}};
  if (!region.histogram.empty()) out["histogram"] = region.histogram;
  return out;
}

}  // namespace

Result<Statistics> measure(const StatisticsHost& host, const std::string& name,
                           const StatisticsOptions& options) {
  const Time asked_at = options.asked_at.value_or(Clock::now());
  const auto [low, high] = options.range.value_or(std::array{0.0, 1.0});
  ops::Binning binning{options.bins, low, high};
  MT_TRY(binning.check());
  if (options.range && options.bins == 0) return fail(Code::invalid, "a range needs a number of bins");
  MT_TRY(check_scan_name(name));
  Inputs inputs{.scan = MT_TRY(host.open(name))};
  const ScanInfo& scan = inputs.scan->record.info;
  MT_TRY(check_version(scan, options.expected_version));
  if (scan.volume.type == VoxelType::rgb8)
    return fail(Code::invalid, "{} holds colours, which have no statistics", dump(name));
  if (options.level >= scan.levels)
    return fail(Code::invalid, "{} has levels 0 to {}", dump(name), scan.levels - 1);
  const Volume volume = level_volume(scan, options.level);
  const Box box = options.box.value_or(Box{{}, volume.dims});
  (void)MT_TRY(
      Crop::make(geometry::shape_of(scan), {options.level, box.start, box.size, {1, 1, 1}, options.frame}));

  Statistics result;
  result.name = name;
  result.version = scan.version;
  result.frame = options.frame;
  if (options.labels) {
    result.labels_name = *options.labels;
    MT_TRY(check_scan_name(result.labels_name));
    inputs.labels = MT_TRY(host.open(result.labels_name));
    MT_TRY(check_labels(scan, inputs.labels->record.info, options.level));
    const Volume& ids = inputs.labels->record.info.volume;
    if ((ids.time_points > 1 && ids.time_points != volume.time_points) ||
        (ids.channels > 1 && ids.channels != volume.channels))
      return fail(Code::invalid,
                  "the labels must have one time point or as many as the scan, and likewise channels");
    result.label_table = inputs.labels->record.info.volume.label_table;
    result.labels_version = inputs.labels->record.info.version;
  }
  binning.slope = volume.slope;
  binning.intercept = volume.intercept;
  if (options.bins > 0 && !options.range) {
    Measurement first(host, options, {.scan = inputs.scan}, {}, asked_at);
    const RegionStatistics all = describe_all(MT_TRY(first.run(box)), volume);
    binning.low = all.min.value_or(0);
    binning.high = all.max.value_or(0);
    if (binning.low == binning.high) binning.high += std::max(1.0, std::abs(binning.low));
    MT_TRY(binning.check());
  }
  if (options.bins > 0) result.range = {binning.low, binning.high};
  const Regions regions = MT_TRY(Measurement(host, options, inputs, binning, asked_at).run(box));
  static_cast<RegionStatistics&>(result) = describe_all(regions, volume);
  if (inputs.labels) {
    for (const auto& [label, region] : regions) result.labels.emplace(label, region.describe(volume));
  }
  return result;
}

}  // namespace client

Json statistics_json(const Statistics& statistics) {
  Json out = client::region_json(statistics);
  out["name"] = statistics.name;
  out["version"] = statistics.version;
  out["time"] = statistics.frame.time;
  out["channel"] = statistics.frame.channel;
  if (statistics.range) out["range"] = *statistics.range;
  if (statistics.labels_name.empty()) return out;
  out["labels_name"] = statistics.labels_name;
  out["labels_version"] = statistics.labels_version;
  Json& labels = out["labels"];
  for (const auto& [id, region] : statistics.labels) labels[std::to_string(id)] = client::region_json(region);
  for (const auto& [id, label] : statistics.label_table) {
    if (statistics.labels.contains(id)) labels[std::to_string(id)].update(label);
  }
  return out;
}

Result<Statistics> Client::statistics(const std::string& name, const StatisticsOptions& options) {
  StatisticsOptions timed = options;
  timed.asked_at = options.asked_at.value_or(Clock::now());
  std::deque<client::Hold> holds;
  std::vector<ScanInfo> opened;
  const auto open = [&, asked_at = *timed.asked_at](const std::string& scan) -> Result<ops::Version> {
    holds.emplace_back(*parts_, scan);
    const catalog::ScanRecord record = MT_TRY(parts_->open(scan, {options.stop, asked_at}));
    opened.push_back(record.info);
    return std::make_shared<const ops::OpenVersion>(record);
  };
  const auto newest = [&](const std::string& scan) -> Result<ops::Version> {
    if (auto now = parts_->engine->loop().run([&] { return parts_->viewer->newest(scan); })) return now;
    return fail(Code::not_found, "{} was removed while it was being read", dump(scan));
  };
  constexpr std::size_t kThreads = 16;  // They mostly wait for nodes.
  Statistics result = MT_TRY(client::measure({*parts_->engine, kThreads, open, newest}, name, timed));
  for (const ScanInfo& scan : opened) MT_TRY(parts_->check_floor(scan));
  return result;
}

}  // namespace microtome
