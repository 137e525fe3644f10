#include "formats/frames.h"

#include <algorithm>
#include <mutex>

#include "formats/input.h"

namespace microtome::formats {
namespace {

std::optional<std::string_view> first_difference(const Volume& a, const Volume& b) {
  if (a.dims != b.dims) return "size";
  if (a.type != b.type || a.labels != b.labels) return "voxel type";
  if (a.slope != b.slope || a.intercept != b.intercept || a.unit != b.unit) return "scaling";
  if (a.affine != b.affine || a.spacing_mm != b.spacing_mm || a.origin_mm != b.origin_mm) return "geometry";
  return std::nullopt;
}

// Only the selected frame is open, so it has the reader's whole memory budget.
class FramesSource final : public Source {
 public:
  FramesSource(Path path, OpenOptions options, const Source& first, FrameCounts counts)
      : path_(std::move(path)),
        options_(std::move(options)),
        attributes_(first.attributes()),
        volume_(first.volume()) {
    volume_.time_points = counts.time_points;
    volume_.channels = counts.channels;
  }

  // Frames may lie in different files, so the fingerprint needs each of them. It leaves frame 0 selected.
  Result<> survey() {
    fingerprints_.resize(volume_.frames());
    for (std::uint32_t number = volume_.frames(); number-- > 0;) {
      selected_.reset();
      selected_ = MT_TRY(open(volume_.frame_at(number)));
      fingerprints_[number] = selected_->fingerprint();
      keep_doubts(selected_->volume().doubts);
    }
    volume_.doubts = doubts_;
    return {};
  }

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Attributes attributes() const override { return attributes_; }
  [[nodiscard]] Access access() const override { return selected_->access(); }
  Result<> read(const Box& box, std::span<std::byte> voxels) override { return selected_->read(box, voxels); }

  Result<> select_frame(FrameIndex frame) override {
    const std::uint32_t number = (frame.time * volume_.channels) + frame.channel;
    if (number == number_) return {};
    MT_TRY(finish_selected());
    std::unique_ptr<Source> next = MT_TRY(open(frame));
    if (next->fingerprint() != fingerprints_.at(number))
      return refuse(path_, "changed while it was being read");
    const std::scoped_lock lock(mutex_);
    selected_ = std::move(next);
    number_ = number;
    return {};
  }

  Result<> finish() override {
    MT_TRY(finish_selected());
    volume_.doubts = doubts_;
    return {};
  }

  [[nodiscard]] std::string fingerprint() const override {
    std::string all;
    for (const std::string& one : fingerprints_) {
      if (one.empty()) return {};
      all += one + '\n';
    }
    return all;
  }

  [[nodiscard]] std::vector<std::string> doubts_from_reads() const override {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> doubts = selected_->doubts_from_reads();
    doubts.insert(doubts.end(), doubts_.begin(), doubts_.end());
    return doubts;
  }

 private:
  [[nodiscard]] Result<std::unique_ptr<Source>> open(FrameIndex frame) const {
    OpenOptions options = options_;
    if (volume_.time_points > 1) options.time = frame.time;
    if (volume_.channels > 1) options.channel = frame.channel;
    std::unique_ptr<Source> source = MT_TRY(open_source(path_, options));
    if (const auto difference = first_difference(volume_, source->volume())) {
      return refuse(
          path_,
          "time point {}, channel {} differs from the first in its {}: choose one with --time or --channel",
          frame.time, frame.channel, *difference);
    }
    return source;
  }

  Result<> finish_selected() {
    MT_TRY(selected_->finish());
    keep_doubts(selected_->volume().doubts);
    return {};
  }

  void keep_doubts(const std::vector<std::string>& more) {
    const std::scoped_lock lock(mutex_);
    for (const std::string& doubt : more) {
      if (std::ranges::count(doubts_, doubt) == 0) doubts_.push_back(doubt);
    }
  }

  const Path path_;
  const OpenOptions options_;
  const Attributes attributes_;
  Volume volume_;
  std::vector<std::string> fingerprints_;  // By frame.
  std::uint32_t number_ = 0;               // Of the selected frame.
  mutable std::mutex mutex_;               // Held to change the next two, and by `doubts_from_reads`.
  std::unique_ptr<Source> selected_;
  std::vector<std::string> doubts_;
};

}  // namespace

Result<std::unique_ptr<Source>> open_frames(const Path& path, const OpenOptions& options) {
  FrameCounts counts;
  OpenOptions counting = options;
  counting.unpicked = &counts;
  std::unique_ptr<Source> first = MT_TRY(open_source(path, counting));
  if (counts.time_points == 1 && counts.channels == 1) return first;
  if (std::uint64_t{counts.time_points} * counts.channels > kMaxFrames) {
    return refuse(path, "has {} time points of {} channels, and a scan holds at most {} frames",
                  counts.time_points, counts.channels, kMaxFrames);
  }
  auto all = std::make_unique<FramesSource>(path, options, *first, counts);
  first.reset();
  MT_TRY(all->survey());
  return all;
}

}  // namespace microtome::formats
