#include "geometry/painter.h"

#include <algorithm>
#include <memory>
#include <optional>

#include "geometry/sample.h"
#include "geometry/trial.h"

namespace microtome::geometry {
void overlay(const Spans& spans, const std::uint16_t* values, std::uint16_t* words, std::ptrdiff_t pitch, int how);
namespace {

class TilePainter final : public Painter {
 public:
  bool accept(const Plane& plane) override {
    plane_ = &plane;
    depths_.emplace(plane);
    return true;
  }
  [[nodiscard]] std::size_t across() const override { return plane_->up == 0 ? 1 : 0; }

  void begin(std::span<const Source> sources, std::span<const std::size_t> counts) override {
    if (!(variant & 0x100)) for (const Source& source : sources) touch_ends(plane_->type, source.voxels);
    sources_.clear();
    for (const Source& source : sources) sources_.push_back({source, depths_->reach(*plane_, source.cell)});
    // A patch's tiles take their turns by depth, so that each is about the size of the next.
    for (auto first = sources_.begin(); const std::size_t count : counts) {
      const auto last = first + static_cast<std::ptrdiff_t>(count);
      if (variant & 2) break;
      std::ranges::sort(std::exchange(first, last), last, {},
                        [](const Turn& turn) { return turn.reach.low; });
    }
    next_ = 0;
    look_at(0).issue_all();
  }

  void paint(const Patch& patch, std::size_t count) override {
    // An odd number of lines spreads a tile's rows over the sets of the CPU's cache.
    const std::size_t pitch = ((patch.columns.size() + 31) / 32 | 1) * 32;
    const std::size_t words = pitch * (patch.rows.size() + 1);
    words_.reserve(plane_->type, words + 64);
    picture_ = {{words_[0], words_[1], words_[2], words_[3]},
                static_cast<std::ptrdiff_t>(pitch),
                patch.columns.begin,
                patch.rows.begin - 1};
    for (const std::size_t end = next_ + count; next_ < end; ++next_) {
      const Footprint& footprint = footprints_[next_ % 2];
      // A busy CPU drops some prefetches, so they are repeated.
      Prefetches{sources_[next_].voxels, footprint.lines()}.issue_all();
      Prefetches ahead = look_at(next_ + 1);
      paint_tile(sources_[next_], footprint, words, ahead);
      ahead.issue_all();
    }
  }

  Picture picture(const Patch& /*patch*/, std::span<const Patch::Block> /*blocks*/) override {
    return picture_;
  }

 private:
  struct Turn : Source {
    BrickDepths::Reach reach;
  };

  Prefetches look_at(std::size_t index) {
    if (index >= sources_.size()) return {};
    if (index + 2 < sources_.size()) prefetch_ends(plane_->type, sources_[index + 2].voxels);
    const Turn& turn = sources_[index];
    footprints_[index % 2].find(plane_->type, *depths_, turn.reach, turn.voxels);
    return {turn.voxels, footprints_[index % 2].lines()};
  }

  void paint_tile(const Source& source, const Footprint& footprint, std::size_t words, Prefetches& ahead) {
    const Region region = plane_->owned_region(source.cell);
    const Range rows = plane_->rows_in(region, 0);
    const auto height = static_cast<std::int32_t>(words / picture_.pitch);
    spans_.find(*plane_, region, 0,
                {std::max(rows.begin, picture_.top + 1), std::min(rows.end, picture_.top + height)});
    if (spans_.pixels == 0) return;
    const auto fetch = [&] {
      for (std::int32_t r = 0; r < spans_.rows; ++r) {
        __builtin_prefetch(picture_.at(0, spans_.begin[r], spans_.top + r), 1, 3);
        __builtin_prefetch(picture_.at(0, spans_.end[r], spans_.top + r) - 1, 1, 3);
      }
    };
    if (variant & 1) fetch();
    sampler_.open(*plane_, source.cell, source.voxels, &footprint, ahead);
    if (variant & 4) fetch();
    const Channels& values = sampler_.sample(0, spans_, Order::raster, ahead);
    if (variant & 8) fetch();
    if (variant & 16) ahead.issue_all();
    if (variant & 0x60) {
      spans_.move(-picture_.left, -picture_.top);
      return overlay(spans_, values[0], words_[0], picture_.pitch, variant & 0x60);
    }
    spans_.move(-picture_.left, -picture_.top);
    for (std::size_t channel = 0; channel < channel_count(plane_->type); ++channel) {
      const Image image{std::as_writable_bytes(std::span(words_[channel], words)), sizeof(std::uint16_t),
                        picture_.pitch * sizeof(std::uint16_t)};
      image.paste(spans_, Order::raster, values[channel]);
    }
  }

  const Plane* plane_ = nullptr;
  std::optional<BrickDepths> depths_;
  std::vector<Turn> sources_;
  std::size_t next_ = 0;
  std::array<Footprint, 2> footprints_;
  Spans spans_;
  Sampler sampler_;
  Channels words_;
  Picture picture_;
};

}  // namespace

Painter& tile_painter() {
  thread_local const auto painter = std::make_unique<TilePainter>();
  return *painter;
}

}  // namespace microtome::geometry
