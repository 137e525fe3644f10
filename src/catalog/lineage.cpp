#include "catalog/lineage.h"

#include <algorithm>

namespace microtome::catalog {
namespace {

// A patch is taken over once those above it have this many times its extents. More would write less, and give
// a slice more asks. See journal/edits.md.
constexpr std::uint64_t kMergeRatio = 3;

Ranges united(const Ranges& a, const Ranges& b) {
  std::vector<Ranges::Run> runs;
  std::ranges::merge(a.runs(), b.runs(), std::back_inserter(runs));
  Ranges both;
  for (const auto& [first, end] : runs) both.add(first, end);
  return both;
}

}  // namespace

ScanRecord without_description(ScanRecord record) {
  Volume& volume = record.info.volume;
  volume.affine.reset();
  volume.spacing_mm.reset();
  volume.origin_mm.reset();
  volume.window.reset();
  volume.source.clear();
  volume.doubts.clear();
  volume.label_table.clear();
  record.info.attributes.clear();
  record.info.voxels_hash.clear();
  return record;
}

void Lineage::index() const {
  std::vector<std::pair<Ranges::Run, std::uint8_t>> shown;
  Ranges hidden;
  for (std::size_t generation = 0; generation < ancestors_.size(); ++generation) {
    const Ranges& stored = generation == 0 ? *own_ : *ancestors_[generation - 1].patch.value().extents;
    for (const Ranges::Run& run : stored.without(hidden).runs()) shown.emplace_back(run, generation);
    hidden = united(hidden, stored);
  }
  std::ranges::sort(shown);
  const auto base = static_cast<std::uint8_t>(ancestors_.size());
  ExtentId end = 0;
  for (const auto& [run, generation] : shown) {
    if (run[0] > end) runs_.push_back({run[0], base});
    runs_.push_back({end = run[1], generation});
  }
  runs_.push_back({~ExtentId{0}, base});
  while ((end >> block_bits_) > runs_.size()) ++block_bits_;
  for (std::uint32_t block = 0, run = 0; block <= end >> block_bits_; ++block) {
    while (runs_[run].end <= block << block_bits_) ++run;
    first_runs_.push_back(run);
  }
}

std::uint8_t Lineage::generation_of(ExtentId extent) const {
  std::call_once(indexed_, [this] { index(); });
  std::size_t run = first_runs_[std::min<std::size_t>(extent >> block_bits_, first_runs_.size() - 1)];
  while (runs_[run].end <= extent && run + 1 < runs_.size()) ++run;
  return runs_[run].generation;
}

std::vector<const ScanRecord*> generations(const ScanRecord& record) {
  std::vector<const ScanRecord*> all{&record};
  if (!record.lineage) return all;
  for (const ScanRecord& ancestor : record.lineage->ancestors()) all.push_back(&ancestor);
  return all;
}

std::optional<Patch> plan_patch(const ScanRecord& current, Ranges changed) {
  const std::vector<const ScanRecord*> chain = generations(current);
  const Ranges all(0, geometry::extent_count(current.shape()));
  const auto stored = [&](std::size_t k) -> const Ranges& {
    const std::optional<Patch>& patch = chain[k]->patch;
    return patch ? *patch->extents : all;
  };
  std::size_t merged = chain.size() - std::min(chain.size(), kMostAncestors);
  std::uint64_t above = changed.count();
  std::size_t runs = changed.runs().size();
  for (std::size_t k = 0; k + 1 < chain.size(); ++k) {
    if (above >= kMergeRatio * stored(k).count()) merged = std::max(merged, k + 1);
    above += stored(k).count();
    runs += stored(k).runs().size();
  }
  if (runs > kMostPatchRuns) merged = chain.size() - 1;
  for (std::size_t k = 0; k < merged; ++k) changed = united(changed, stored(k));
  if (runs > kMostPatchRuns) changed = changed.coarsened(kMostPatchRuns / 2);
  if (changed == all) return std::nullopt;
  return Patch{chain[merged]->id(), current.family(), std::make_shared<const Ranges>(std::move(changed))};
}

}  // namespace microtome::catalog
