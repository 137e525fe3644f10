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

// Calls read(start, size) from the ingest's threads. It returns the box's bytes and the doubts so far, or
// None if it failed.
// Python never sees the ingest's own memory, so no traceback can keep a view of it.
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
    MT_TRY(fetch(box, voxels));
    if (!rereads_) return {};
    const std::uint32_t crc = crc32(voxels);
    const std::scoped_lock lock(mutex_);
    pieces_.emplace_back(box, crc);
    return {};
  }

  [[nodiscard]] std::vector<std::string> doubts_from_reads() const override {
    const std::scoped_lock lock(mutex_);
    return {doubts_.begin(), doubts_.end()};
  }

  // Makes `finish` read everything a second time, since an array has no stamp that would show a change. One
  // that is `computed` need not give the same values twice, or any.
  void reread_until(std::stop_token stop, bool computed) {
    rereads_ = true;
    computed_ = computed;
    stop_ = std::move(stop);
  }

  Result<> finish() override {
    for (const auto& [box, crc] : pieces_) {
      const Result<std::uint32_t> second = checksum(box);
      if (second == crc) continue;
      Result<bool> changed = true;
      if (!second) changed = std::unexpected(second.error());
      if (second && computed_) changed = has_changed(box, crc, *second);
      if (!changed && (!computed_ || stop_.stop_requested())) return std::unexpected(changed.error());
      if (changed.value_or(false)) {
        return fail(Code::invalid,
                    "the array changed while it was being read; try again when nothing is writing to it{}",
                    computed_ ? ", or give a fingerprint if its computation does not repeat exactly" : "");
      }
      volume_.doubts.emplace_back(
          "the array does not give the same values twice, so a change would not show");
      rereads_ = false;
      pieces_.clear();
      break;
    }
    return {};
  }

 private:
  Result<> fetch(const Box& box, std::span<std::byte> voxels) {
    const WithGil locked;
    const py::object answer = call(read_, box.start, box.size);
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

  // An array that has been rewritten gives its new values again, and never returns to earlier ones. One with
  // noise in it does otherwise, though perhaps only now and then.
  Result<bool> has_changed(const Box& box, std::uint32_t first, std::uint32_t second) {
    constexpr int kFurtherReads = 8;
    std::uint32_t last = MT_TRY(checksum(box));
    if (last != second) return false;
    std::set seen{first, second};
    for (int i = 0; i < kFurtherReads; ++i) {
      const std::uint32_t next = MT_TRY(checksum(box));
      if (std::exchange(last, next) != next && !seen.insert(next).second) return false;
    }
    return true;
  }

  Result<std::uint32_t> checksum(const Box& box) {
    room_.resize(box.voxels() * voxel_bytes(volume_.type));
    Result<> read = stop_.stop_requested() ? flow::cancelled() : fetch(box, room_.span());
    if (!read) read.error().os_error = EIO;  // It may be unchanged, so its draft is kept.
    MT_TRY(read);
    return crc32(room_.view());
  }

  Volume volume_;
  Access access_;
  std::string fingerprint_;
  py::function read_;
  bool rereads_ = false;
  bool computed_ = false;
  std::stop_token stop_;
  Bytes room_;
  mutable std::mutex mutex_;  // Guards the next two while reads run.
  std::set<std::string> doubts_;
  std::vector<std::pair<Box, std::uint32_t>> pieces_;  // With their checksums.
};

}  // namespace microtome::python
