#include "formats/chunks/ahead.h"

#include "base/parallel.h"
#include "formats/paths.h"
#include "formats/remote/mount.h"

namespace microtome::formats::chunks {
namespace {

constexpr std::uint64_t kMostChunks = 1U << 30;
constexpr std::uint64_t kLocatedAtOnce = 1U << 14;
constexpr std::uint64_t kLargePrime = 1'000'003;
constexpr std::uint64_t kLeastAhead = 8;
constexpr std::uint64_t kMostAhead = 1024;
constexpr std::uint64_t kBoxDepth = 32;
constexpr std::size_t kFinders = 8;  // They wait only if a shard's index has left the spool.

// Numbers a view's chunks in the order in which ingest needs them: colour fastest, then x, y and z.
class Numbering {
 public:
  Numbering(View view, const Dims& dims) : view_(std::move(view)) {
    Shape last;
    std::tie(first_, last) = view_.chunks_of({{}, dims});
    for (const std::size_t i : {3, 0, 1, 2}) {
      const std::optional<std::size_t> axis = view_.axes[i];
      if (i == 2) layer_ = count_;
      if (axis) axes_.emplace_back(*axis, std::exchange(count_, count_ * (last[*axis] + 1)));
    }
    std::ranges::reverse(axes_);
  }

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] std::uint64_t layer() const { return layer_; }

  [[nodiscard]] Shape position(std::uint64_t number) const {
    Shape position = first_;
    for (const auto& [axis, stride] : axes_) position[axis] = std::exchange(number, number % stride) / stride;
    return position;
  }
  [[nodiscard]] std::uint64_t number(const Shape& position) const {
    std::uint64_t number = 0;
    for (const auto& [axis, stride] : axes_) number += position[axis] * stride;
    return number;
  }

 private:
  View view_;
  Shape first_;
  std::vector<std::pair<std::size_t, std::uint64_t>> axes_;  // With their strides, the slowest first.
  std::uint64_t count_ = 1;
  std::uint64_t layer_ = 1;
};

class Fetcher {
 public:
  Fetcher(const std::shared_ptr<remote::Mount>& mount, View view, const Dims& dims,
          const OpenOptions& options)
      : chunks_(std::move(view), dims),
        depth_(chunks_.view().chunk_dims(dims)[2]),
        end_plane_(options.end_plane),
        ahead_(
            std::clamp(options.memory_bytes / chunks_.view().array.chunk_bytes(), kLeastAhead, kMostAhead)),
        // A box may straddle two layers, and the next layer of boxes starts in the second.
        reach_((((kBoxDepth - 1) / depth_) + 2) * chunks_.layer()),
        kept_(remote::Mount::keep(mount, static_cast<std::int64_t>(reach_ + (2 * ahead_)))) {}

  void advance(const Box& box) {
    const auto [low, high] = chunks_.view().chunks_of(box);
    const std::uint64_t first = chunks_.number(low);
    const std::uint64_t layers = ((end_plane_ ? end_plane_->load() : UINT32_MAX) + depth_ - 1) / depth_;
    const std::uint64_t end =
        std::min({chunks_.number(high) + 1 + ahead_, layers * chunks_.layer(), chunks_.count()});
    const std::scoped_lock lock(mutex_);
    // A new pass has begun. Boxes come from several threads, so its first may be in any row.
    if (first > next_ || first + (2 * (reach_ + ahead_)) < next_) next_ = first - (first % chunks_.layer());
    for (; next_ < end; ++next_) {
      std::ignore = pool_.try_submit([this, number = next_] {
        std::ignore = chunks_.view().array.fetch_chunk(chunks_.position(number));
      });
    }
  }

 private:
  const Numbering chunks_;
  const std::uint64_t depth_;  // Of a chunk.
  const std::shared_ptr<const std::atomic<std::uint32_t>> end_plane_;
  const std::uint64_t ahead_;
  const std::uint64_t reach_;
  const std::shared_ptr<void> kept_;
  std::mutex mutex_;
  std::uint64_t next_ = 0;
  Pool pool_{kFinders};
};

}  // namespace

Result<> locate_chunks(const View& view, const Dims& dims) {
  if (!is_url(view.array.folder)) return {};
  const Numbering chunks(view, dims);
  if (chunks.count() > kMostChunks) return refuse(view.array.folder, "has over 2^30 chunks");
  Pool pool(remote::kRequestsAtOnce);
  for (std::uint64_t first = 0; first < chunks.count(); first += kLocatedAtOnce) {
    const std::uint64_t count = std::min(kLocatedAtOnce, chunks.count() - first);
    // Neighbours wait for the index of one shard, so they are taken far apart.
    MT_TRY(parallel_for(pool, count, remote::kRequestsAtOnce, [&](std::size_t i) -> Result<> {
      std::ignore = MT_TRY(view.array.has_chunk(chunks.position(first + (i * kLargePrime % count))));
      return {};
    }));
  }
  return {};
}

Result<ReadBox> fetching_ahead(View view, const Dims& dims, const OpenOptions& options, ReadBox read) {
  if (!is_url(view.array.folder) || !view.array.fetch_chunk) return read;
  const auto mount = MT_TRY(remote::Mount::of(view.array.folder));
  return [fetcher = std::make_shared<Fetcher>(mount, std::move(view), dims, options), read = std::move(read)](
             const Box& box, std::span<std::byte> voxels) {
    fetcher->advance(box);
    return read(box, voxels);
  };
}

}  // namespace microtome::formats::chunks
