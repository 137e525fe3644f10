#include "node/summaries.h"

#include "base/metrics.h"

namespace microtome::node {
namespace {

metrics::Number& kept_bytes() {
  static metrics::Number& bytes =
      metrics::number("render_kept_bytes", "Memory in the bounds and peaks that 3-D views have found.");
  return bytes;
}

std::size_t bytes_in(const Summary& summary) {
  constexpr std::size_t kEntryBytes = 512;
  std::size_t bytes = kEntryBytes + std::span(summary.bounds).size_bytes();
  for (const auto& peaks : summary.peaks) {
    bytes += sizeof *peaks;
    for (const render::Peaks::Part& part : peaks->parts) bytes += sizeof part + part.blob.capacity();
  }
  return bytes;
}

}  // namespace

render::Cells Summary::cells_of_peaks() const {
  render::Cells cells;
  for (const auto& each : peaks) cells |= each->cells;
  return cells;
}

Summaries::Key Summaries::Key::of(VersionId version, const render::Scene& scene, const Box& cube) {
  const geometry::Grid& grid = scene.grid();
  const bool darkest = scene.needs_peaks() && scene.request().scale < 0;
  return {version,    grid.id(cube.start), scene.type(), grid.dims,
          grid.first, cube.size,           darkest,      scene.peak_halvings()};
}

Summaries::Summaries(std::size_t max_bytes) : max_bytes_(max_bytes) { kept_bytes(); }

Summaries::Found Summaries::find(const Key& key) {
  const std::scoped_lock lock(mutex_);
  Found found{.epoch = epoch_};
  const auto entry = entries_.lower_bound(key);
  if (entry != entries_.begin()) {
    auto [before, summary] = std::pair(std::prev(entry)->first, &std::prev(entry)->second.summary);
    const bool finer =
        std::ranges::equal(std::exchange(before.halvings, key.halvings), key.halvings, std::less_equal());
    if (finer && before == key) found.finer.peaks = summary->peaks;
  }
  if (entry == entries_.end() || entry->first != key) return found;
  uses_.splice(uses_.end(), uses_, entry->second.use);
  found.summary = entry->second.summary;
  return found;
}

void Summaries::add(const Key& key, const Found& found) {
  const std::scoped_lock lock(mutex_);
  if (found.epoch != epoch_) return;
  const auto [entry, added] = entries_.try_emplace(key);
  if (added) entry->second.use = uses_.insert(uses_.end(), key);
  Summary& kept = entry->second.summary;
  const Summary& news = found.summary;
  kept.bounds.resize(std::max(kept.bounds.size(), news.bounds.size()));
  for (std::size_t cell = 0; cell < news.bounds.size(); ++cell) {
    if (news.bounds[cell]) kept.bounds[cell] = news.bounds[cell];
  }
  for (const auto& peaks : news.peaks) {
    if ((peaks->cells - kept.cells_of_peaks()).empty()) continue;
    std::erase_if(kept.peaks, [&](const auto& older) { return (older->cells - peaks->cells).empty(); });
    kept.peaks.push_back(peaks);
  }
  resize(entry->second, bytes_in(kept));
  while (bytes_ > max_bytes_) erase(entries_.find(uses_.front()));
}

void Summaries::forget(std::optional<VersionId> version) {
  const std::scoped_lock lock(mutex_);
  ++epoch_;
  auto entry = entries_.lower_bound({.version = version.value_or(0)});
  while (entry != entries_.end() && (!version || entry->first.version == *version)) entry = erase(entry);
}

std::size_t Summaries::bytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

Summaries::Entries::iterator Summaries::erase(Entries::iterator entry) {
  resize(entry->second, 0);
  uses_.erase(entry->second.use);
  return entries_.erase(entry);
}

void Summaries::resize(Entry& entry, std::size_t bytes) {
  bytes_ = bytes_ + bytes - std::exchange(entry.bytes, bytes);
  kept_bytes() = static_cast<std::int64_t>(bytes_);
}

}  // namespace microtome::node
