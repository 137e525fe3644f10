// A Python array as the source of an ingest.
#pragma once

#include <pybind11/stl.h>

#include <cstring>
#include <mutex>
#include <set>

#include "base/checksum.h"
#include "flow/group.h"
#include "microtome/stream.h"
#include "waiting.h"

namespace microtome::python {

// Calls read(start, size, time, channel) from the ingest's threads. It returns the box's bytes and the doubts
// so far, or None if it failed. Python never sees the ingest's own memory, so no traceback can keep a view of
// it.
class CallbackSource final : public Source {
 public:
  CallbackSource(Volume volume, Access access, std::string fingerprint, py::function read)
      : volume_(std::move(volume)),
        access_(access),
        fingerprint_(std::move(fingerprint)),
        read_(std::move(read)) {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return access_; }
  [[nodiscard]] std::string fingerprint() const override { return fingerprint_; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    MT_TRY(fetch(frame_, box, voxels));
    if (!rereads_) return {};
    const std::uint32_t crc = crc32(voxels);
    bool first = false;
    {
      const std::scoped_lock lock(mutex_);
      first = pieces_.empty();
      pieces_.emplace_back(frame_, box, crc);
    }
    // A stream shows itself at once, and so is refused before it is used up.
    return first && access_ != Access::any_box ? check(frame_, box, crc) : Result<>();
  }

  Result<> select_frame(FrameIndex frame) override {
    frame_ = frame;
    return {};
  }

  [[nodiscard]] std::vector<std::string> doubts_from_reads() const override {
    const std::scoped_lock lock(mutex_);
    return {doubts_.begin(), doubts_.end()};
  }

  // Makes `finish` read everything a second time, since an array has no stamp that would show a change.
  void reread_until(std::stop_token stop) {
    rereads_ = true;
    stop_ = std::move(stop);
  }

  Result<> finish() override {
    for (const auto& [frame, box, crc] : pieces_) MT_TRY(check(frame, box, crc));
    return {};
  }

 private:
  Result<> fetch(FrameIndex frame, const Box& box, std::span<std::byte> voxels) {
    const WithGil locked;
    const py::object answer = call(read_, box.start, box.size, frame.time, frame.channel);
    if (answer.is_none()) return fail(Code::invalid, "the array could not be read");
    const auto [bytes, doubts] = answer.cast<std::pair<py::buffer, std::vector<std::string>>>();
    const py::buffer_info buffer = bytes.request();
    MT_CHECK(buffer.ndim == 1 && buffer.itemsize == 1 && buffer.size == std::ssize(voxels));
    const WithoutGil unlocked;
    std::memcpy(voxels.data(), buffer.ptr, voxels.size());
    const std::scoped_lock lock(mutex_);
    doubts_.insert(doubts.begin(), doubts.end());
    return {};
  }

  Result<> check(FrameIndex frame, const Box& box, std::uint32_t crc) {
    room_.resize(box.voxels() * voxel_bytes(volume_.type));
    Result<> read = stop_.stop_requested() ? flow::cancelled() : fetch(frame, box, room_.span());
    if (!read) read.error().os_error = EIO;  // It may be unchanged, so its draft is kept.
    MT_TRY(read);
    if (crc32(room_.view()) == crc) return {};
    return fail(
        Code::invalid,
        "the array changed while it was being read; try again when nothing is writing to it. If it is "
        "a stream, or a computation that does not repeat its values, give read_once=True");
  }

  Volume volume_;
  Access access_;
  std::string fingerprint_;
  py::function read_;
  FrameIndex frame_;
  bool rereads_ = false;
  std::stop_token stop_;
  Bytes room_;
  mutable std::mutex mutex_;  // Guards the next two while reads run.
  std::set<std::string> doubts_;
  std::vector<std::tuple<FrameIndex, Box, std::uint32_t>> pieces_;  // With their checksums.
};

}  // namespace microtome::python
