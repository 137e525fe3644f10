#include "client/statistics.h"

#include <cmath>
#include <unordered_set>

#include "base/label_table.h"
#include "client/box_reader.h"
#include "client/labels.h"
#include "client/pairing.h"
#include "client/region.h"
#include "flow/pipeline.h"
#include "ops/summary.h"

namespace microtome {
namespace client {
namespace {

using geometry::Crop;
using geometry::kExtentStep;
using Regions = std::unordered_map<std::int64_t, Region>;  // By stored value. Those of uint64 wrap round.
using Blobs = std::unordered_map<ExtentId, Bytes>;

constexpr std::uint64_t kBlockVoxels = std::uint64_t{256} * kExtentStep * kExtentStep * kExtentStep;
constexpr std::size_t kFetchedTogether = 32;  // Extents, so that a thread holds under 18 MB of blobs.
constexpr std::size_t kLabelBytes = 4096;     // These two include the result and its JSON.
constexpr std::size_t kBinBytes = 64;
constexpr std::size_t kTermBytes = 96;  // Floats have a term for each exponent, in each table.
constexpr std::size_t kFreeTerms = 20;  // Those that kLabelBytes covers.

struct Inputs {
  ops::Version scan;
  ops::Version labels;  // May be null.
};

// Labels with one time point apply to every time point, and likewise for channels.
FrameIndex frame_in(const Volume& volume, FrameIndex wanted) {
  return {volume.time_points > 1 ? wanted.time : 0, volume.channels > 1 ? wanted.channel : 0};
}

// A scan that is measured, or its labels.
struct Watched {
  Watched(const StatisticsHost& host, const ops::Version& version, const StatisticsOptions& options,
          const Blocks& blocks, Time asked_at)
      : watch(host.reads, version, asked_at),
        last_pass(watch.plan(
            version->record.info.volume.number_of(frame_in(version->record.info.volume, options.frame)),
            options.level, blocks)) {}

  ReadWatch watch;
  ReadWatch::Pass& last_pass;  // A block is wanted until this has read it.
};

// The first of two passes finds a histogram's range, and reads no labels.
enum class Pass : std::uint8_t { range, last };

Result<> check_labels(const ScanInfo& scan, const ScanInfo& labels, std::uint32_t level) {
  const VoxelType type = labels.volume.type;
  if (type == VoxelType::float32 || type == VoxelType::rgb8)
    return fail(Code::invalid, "labels must be whole numbers, but {} is {}", dump(labels.name),
                type_name(type));
  if (!share_grid(scan.volume, labels.volume))
    return fail(Code::invalid, "{} and {} are not on the same grid", dump(scan.name), dump(labels.name));
  if (level > 0 && (!labels.volume.labels || labels.levels == 1)) {
    return fail(Code::invalid,
                "{} was not ingested as labels, so only level 0 has them: measure that level, or ingest it "
                "again with --labels",
                dump(labels.name));
  }
  if (level >= labels.levels || level_factors(labels, level) != level_factors(scan, level))
    return fail(Code::invalid, "{} and {} are not on the same grid at level {}", dump(scan.name),
                dump(labels.name), level);
  return {};
}

// An origin of zero is stored as none, and none may also mean that the input stated none, as an array cannot.
std::optional<std::string> origin_doubt(Volume a, Volume b) {
  for (Volume* volume : {&a, &b}) {
    if (!volume->affine && !volume->origin_mm && volume->source != "Python array") volume->origin_mm = Vec3{};
  }
  if (share_grid(a, b)) return std::nullopt;
  return "one of the two scans has an origin, and the other starts at zero or states none";
}

// The memory for one pass's labels, which is taken before a label is used. Thread-safe.
class LabelRoom {
 public:
  LabelRoom(const StatisticsHost& host, std::size_t memory_bytes, std::uint32_t bins)
      : host_(host), bins_(bins), memory_bytes_(memory_bytes) {}

  // How many threads may each have a table of all labels, beside the total.
  [[nodiscard]] std::size_t threads() const {
    return std::min(host_.threads, (label_bytes() / (sizeof(Region) + (sizeof(std::uint64_t) * bins_))) - 1);
  }

  // The label's entry in one thread's table.
  Result<Region*> region_of(std::int64_t label, Regions& regions) {
    if (const auto found = regions.find(label); found != regions.end()) return &found->second;
    const std::scoped_lock lock(mutex_);
    if (labels_.insert(label).second) MT_TRY(cover_all());
    return &regions[label];
  }

  // Runs `add`, which adds values to the region, and takes the memory for the terms that this has made.
  template <class Add>
  Result<> grow(const Region& region, const Add& add) {
    const std::size_t before = region.values.terms.size();
    add();
    if (region.values.terms.size() == before) return {};
    const std::scoped_lock lock(mutex_);
    terms_ += region.values.terms.size() - before;
    return cover_all();
  }

  void clear(Regions& regions) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [label, region] : regions) terms_ -= region.values.terms.size();
    regions.clear();
  }

 private:
  Result<> cover_all() {
    const std::size_t labels = labels_.size();
    const std::size_t bytes =
        (labels * label_bytes()) + (kTermBytes * (terms_ - std::min(terms_, labels * kFreeTerms)));
    if (labels > 1 && bytes > memory_bytes_)
      return fail(Code::invalid, "there is memory for only {} labels; use a smaller box or fewer bins",
                  labels - 1);
    return host_.grow ? host_.grow(bytes) : Result<>();
  }

  [[nodiscard]] std::size_t label_bytes() const { return kLabelBytes + (kBinBytes * bins_); }

  const StatisticsHost& host_;
  const std::uint32_t bins_;
  const std::size_t memory_bytes_;
  std::mutex mutex_;
  std::unordered_set<std::int64_t> labels_;
  std::size_t terms_ = 0;  // In all tables.
};

// Adds each voxel of an extent's piece to its label's region.
class LabelSorter {
 public:
  LabelSorter(VoxelType type, const Level& level, const ops::Binning& binning, LabelRoom& room,
              Regions& regions)
      : type_(type), level_(level), binning_(binning), room_(room), regions_(regions) {}

  template <class Label>
  Result<> add(const Box& piece, std::span<const Label> labels, ByteView voxels) {
    const std::size_t width = voxel_bytes(type_);
    std::unordered_map<Label, Pile> piles;
    Pile* pile = nullptr;
    std::size_t at = 0;
    for (std::uint32_t row = 0; row < piece.size[1] * piece.size[2]; ++row) {
      Dims point{piece.start[0], piece.start[1] + (row % piece.size[1]),
                 piece.start[2] + (row / piece.size[1])};
      for (const std::size_t row_end = at + piece.size[0]; at < row_end;) {
        const Label label = labels[at];
        std::uint32_t run = 1;
        while (at + run < row_end && labels[at + run] == label) ++run;
        if (pile == nullptr || labels[at - 1] != label) pile = &piles[label];
        if (pile->region == nullptr) pile->region = MT_TRY(room_.region_of(label, regions_));
        pile->region->cover({point, {run, 1, 1}}, level_);
        pile->voxels.append(voxels.subspan(at * width, run * width));
        point[0] += run;
        at += run;
      }
    }
    for (const auto& [label, each] : piles)
      MT_TRY(room_.grow(*each.region,
                        [&] { each.region->values.add_voxels(type_, each.voxels.view(), binning_); }));
    return {};
  }

 private:
  struct Pile {
    Region* region = nullptr;
    Bytes voxels;
  };

  VoxelType type_;
  const Level& level_;
  const ops::Binning& binning_;
  LabelRoom& room_;
  Regions& regions_;
};

// One pass over a box.
class Measurement {
 public:
  // `scans` has the scan, and then its labels if there are any.
  Measurement(const StatisticsHost& host, const StatisticsOptions& options, std::deque<Watched>& scans,
              Pass pass, const ops::Binning& binning)
      : options_(options),
        scans_(scans),
        pass_(pass),
        binning_(binning),
        level_(scans[0].watch.version()->record.info.volume, options.level),
        room_(host, options.memory_bytes, binning.bins),
        group_(options.stop) {}

  Result<Regions> run(const Box& box) {
    const VoxelType type = scans_[0].watch.shape().type;
    const Blocks& blocks = scans_[0].last_pass.blocks;
    std::atomic<std::uint64_t> done_bytes = 0;
    const auto leaf = [&](std::size_t number, Regions& regions) -> Result<> {
      MT_TRY(add_block(blocks[number], regions));
      for (const Watched& scan : scans_) scan.last_pass.fetched[number] = pass_ == Pass::last;
      done_bytes += box_bytes(type, blocks[number]);
      return {};
    };
    flow::start<Regions>(group_, {.count = blocks.size(), .window = room_.threads(), .leaf = leaf});
    MT_TRY(group_.wait([&] {
      for (Watched& scan : scans_) {
        if (const Result<> whole = scan.watch.look_ahead(); !whole) group_.abort(whole.error());
      }
      if (options_.progress) options_.progress(done_bytes, box_bytes(type, box));
    }));
    return std::move(total_);
  }

 private:
  // A block counts only once it is whole, so it can start again on a new layout.
  Result<> add_block(const Box& block, Regions& regions) {
    const bool by_label = pass_ == Pass::last && scans_.size() > 1;
    for (;;) {
      const Inputs used{scans_[0].watch.version(), by_label ? scans_[1].watch.version() : nullptr};
      room_.clear(regions);
      Result<> read = read_block(used, block, regions);
      if (read) break;
      if (!client::ReadWatch::may_recover(read.error())) return read;
      MT_TRY(recover(used, block, read.error()));
    }
    const std::scoped_lock lock(mutex_);
    for (const auto& [label, region] : regions) {
      Region& total = total_[label];
      MT_TRY(room_.grow(total, [&] { total.add(region); }));
    }
    return {};
  }

  // It is enough that one of the two scans has moved.
  Result<> recover(const Inputs& used, const Box& block, const Error& unavailable) {
    const auto recover_one = [&](Watched& scan, const ops::Version& version) {
      return scan.watch.recover(version, scan.watch.extents_of(scan.last_pass.frame, options_.level, block),
                                unavailable);
    };
    Result<> moved = recover_one(scans_[0], used.scan);
    if (moved || !client::ReadWatch::may_recover(moved.error()) || !used.labels) return moved;
    return recover_one(scans_[1], used.labels);
  }

  [[nodiscard]] Result<Crop> crop_of(const ops::Version& version, const Box& block) const {
    const ScanInfo& scan = version->record.info;
    return Crop::make(
        geometry::shape_of(scan),
        {options_.level, block.start, block.size, {1, 1, 1}, frame_in(scan.volume, options_.frame)});
  }

  Result<> read_block(const Inputs& inputs, const Box& block, Regions& regions) {
    const Crop crop = MT_TRY(crop_of(inputs.scan, block));
    std::unordered_map<ExtentId, std::int64_t> label_of;  // Without labels, every extent has label 0.
    std::vector<ExtentId> uniform = crop.plan();
    if (inputs.labels) {
      const Crop label_crop = MT_TRY(crop_of(inputs.labels, block));
      const ExtentId shift = label_crop.first_extent() - crop.first_extent();  // It may wrap round.
      std::vector<ExtentId> all = std::exchange(uniform, {});
      for (ExtentId& extent : all) extent += shift;
      if (all != label_crop.plan())
        return fail(Code::invalid, "the two scans' levels are not on the same grid");
      std::vector<ExtentId> mixed;
      const auto classify = [&](ExtentId extent, std::optional<std::int64_t> only) {
        (only ? uniform : mixed).push_back(extent - shift);
        if (only) label_of[extent - shift] = *only;
      };
      MT_TRY(label_crop.type() == VoxelType::uint64
                 ? classify_by_blobs(inputs.labels, label_crop, all, classify)
                 : classify_by_sums(inputs.labels, label_crop, std::move(all), classify));
      std::ranges::sort(mixed);
      std::ranges::sort(uniform);
      MT_TRY(sort_voxels(inputs, crop, label_crop, mixed, regions));
    }
    if (uniform.empty()) return {};
    const auto add = [&](ExtentId extent, ByteView code) -> Result<> {
      Region& region = *MT_TRY(room_.region_of(label_of[extent], regions));
      region.cover(crop.piece_box(extent), level_);
      Result<> added;
      MT_TRY(room_.grow(region, [&] { added = region.values.add_encoded(code, binning_.bins); }));
      return added;
    };
    return await<ops::SummaryJob>(crop, binning_, inputs.scan, std::move(uniform), add);
  }

  // These two give each extent to `classify`, with its label if it has only one.
  using Classify = std::function<void(ExtentId, std::optional<std::int64_t>)>;

  Result<> classify_by_sums(const ops::Version& labels, const Crop& crop, std::vector<ExtentId> extents,
                            const Classify& classify) {
    const auto on_sums = [&](ExtentId extent, ByteView code) -> Result<> {
      ops::ValueSums sums;
      MT_TRY(sums.add_encoded(code, 0));
      classify(extent, sums.min == sums.max ? std::optional(std::llround(sums.min)) : std::nullopt);
      return {};
    };
    return await<ops::SummaryJob>(crop, ops::Binning{}, labels, std::move(extents), on_sums);
  }

  // The least and the greatest of a node's sums are doubles, which cannot tell 64-bit ids apart.
  Result<> classify_by_blobs(const ops::Version& labels, const Crop& crop, std::span<const ExtentId> extents,
                             const Classify& classify) {
    Bytes voxels;
    for (std::size_t done = 0; done < extents.size(); done += kFetchedTogether) {
      const auto batch = extents.subspan(done, std::min(extents.size() - done, kFetchedTogether));
      for (const auto& [extent, blob] : MT_TRY(fetch(labels, batch))) {
        MT_TRY(crop.cut_blob(extent, blob.view(), voxels));
        const auto ids = ops::values_of<std::int64_t>(voxels.view());
        const bool alike = std::ranges::count(ids, ids[0]) == std::ssize(ids);
        classify(extent, alike ? std::optional(ids[0]) : std::nullopt);
      }
    }
    return {};
  }

  Result<> sort_voxels(const Inputs& inputs, const Crop& crop, const Crop& label_crop,
                       std::span<const ExtentId> extents, Regions& regions) {
    LabelSorter sorter(crop.type(), level_, binning_, room_, regions);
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
        Result<> sorted;
        const auto sort = [&](auto ids) { sorted = sorter.add(crop.piece_box(extent), ids, voxels.view()); };
        if (label_crop.type() == VoxelType::uint64) {
          sort(ops::values_of<std::int64_t>(labels.view()));
        } else {
          ops::visit_whole_numbers(label_crop.type(), labels.view(), sort);
        }
        MT_TRY(sorted);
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

  template <class Job, class... Arguments>
  Result<> await(Arguments&&... arguments) {
    return scans_[0].watch.await<Job>(group_.stop(), std::forward<Arguments>(arguments)...);
  }

  const StatisticsOptions& options_;
  std::deque<Watched>& scans_;
  const Pass pass_;
  const ops::Binning binning_;
  const Level level_;
  LabelRoom room_;
  std::mutex mutex_;  // For the total.
  Regions total_;
  flow::Group group_;
};

RegionStatistics describe_all(const Regions& regions, const Volume& volume) {
  Region all;
  for (const auto& [label, region] : regions) all.add(region);
  return all.describe(volume);
}

std::optional<LabelId> label_of(const Volume& labels, std::int64_t stored) {
  if (labels.type == VoxelType::uint64) return static_cast<std::uint64_t>(stored);
  return label_near((static_cast<double>(stored) * labels.slope) + labels.intercept);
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
  if (scan.volume.type == VoxelType::uint64 && options.bins > 0)
    return fail(Code::invalid, "{} holds ids, which have no histogram: measure it by its own labels",
                dump(name));
  if (options.level >= scan.levels)
    return fail(Code::invalid, "{} has levels 0 to {}", dump(name), scan.levels - 1);
  const Volume& volume = scan.volume;
  const Box box = options.box.value_or(Box{{}, level_volume(scan, options.level).dims});
  (void)MT_TRY(
      Crop::make(geometry::shape_of(scan), {options.level, box.start, box.size, {1, 1, 1}, options.frame}));

  Statistics result;
  result.name = name;
  result.version = scan.version;
  result.frame = options.frame;
  if (options.labels) {
    result.labels_name = *options.labels;
    MT_TRY(check_scan_name(result.labels_name));
    inputs.labels = result.labels_name == name ? inputs.scan : MT_TRY(host.open(result.labels_name));
    MT_TRY(check_labels(scan, inputs.labels->record.info, options.level));
    const Volume& ids = inputs.labels->record.info.volume;
    if ((ids.time_points > 1 && ids.time_points != volume.time_points) ||
        (ids.channels > 1 && ids.channels != volume.channels))
      return fail(Code::invalid,
                  "the labels must have one time point or as many as the scan, and likewise channels");
    result.labels_version = inputs.labels->record.info.version;
    result.doubt = pairing_doubt(scan, inputs.labels->record.info);
    if (!result.doubt) result.doubt = origin_doubt(volume, inputs.labels->record.info.volume);
  }
  const Blocks blocks(box, {}, {kExtentStep, kExtentStep, kExtentStep}, kBlockVoxels);
  std::deque<Watched> scans;
  for (const ops::Version& version : {inputs.scan, inputs.labels}) {
    if (version) scans.emplace_back(host, version, options, blocks, asked_at);
  }
  binning.slope = volume.slope;
  binning.intercept = volume.intercept;
  if (options.bins > 0 && !options.range) {
    Measurement first(host, options, scans, Pass::range, {});
    const RegionStatistics all = describe_all(MT_TRY(first.run(box)), volume);
    binning.low = all.min.value_or(0);
    binning.high = all.max.value_or(0);
    if (binning.low == binning.high) binning.high += std::max(1.0, std::abs(binning.low));
    MT_TRY(binning.check());
  }
  if (options.bins > 0) result.range = {binning.low, binning.high};
  const Regions regions = MT_TRY(Measurement(host, options, scans, Pass::last, binning).run(box));
  static_cast<RegionStatistics&>(result) = describe_all(regions, volume);
  if (inputs.labels) {
    const ScanInfo& labels = inputs.labels->record.info;
    result.label_table = labels.volume.label_table;
    for (const auto& [stored, region] : regions) {
      const std::optional<LabelId> label = label_of(labels.volume, stored);
      if (!label || !result.labels.emplace(*label, region.describe(volume)).second)
        return fail(Code::invalid, "labels must be whole numbers, but the scaling of {} gives others",
                    dump(labels.name));
    }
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
  if (statistics.doubt) out["doubt"] = *statistics.doubt;
  Json& labels = out["labels"];
  for (const auto& [id, region] : statistics.labels)
    labels[fmt::format("{}", id)] = client::region_json(region);
  for (const Json table = statistics.label_table; const auto& [id, label] : table.items()) {
    if (labels.contains(id)) labels[id].update(label);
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
  constexpr std::size_t kThreads = 16;  // They mostly wait for nodes.
  const client::ReadHost reads{*parts_->engine, *parts_->rpc, client::followed_by(*parts_)};
  Statistics result = MT_TRY(client::measure({reads, kThreads, open}, name, timed));
  for (const ScanInfo& scan : opened) MT_TRY(parts_->check_floor(scan));
  return result;
}

}  // namespace microtome
