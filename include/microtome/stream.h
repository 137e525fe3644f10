#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "microtome/scan.h"

namespace microtome {

// Voxels cross these interfaces as a dense box: x fastest, little-endian, rgb8 interleaved.

enum class Access : std::uint8_t {
  any_box,          // Any box, in any order, from several threads at once.
  planes_in_order,  // Whole z planes, each once, in rising order, from one thread at a time.
};

// A volume to ingest.
class Source {
 public:
  virtual ~Source() = default;
  [[nodiscard]] virtual const Volume& volume() const = 0;
  [[nodiscard]] virtual Attributes attributes() const { return {}; }
  [[nodiscard]] virtual Access access() const = 0;
  virtual Result<> read(const Box& box, std::span<std::byte> voxels) = 0;
  // Called after the last read. If it fails, as when a file has changed meanwhile, nothing is stored.
  // It may add to the volume's doubts.
  virtual Result<> finish() { return {}; }
  // Stands for the voxels: two sources with one fingerprint, in any process on any machine, must have the
  // same. Without one, an ingest can be neither resumed nor shared. With one, `planes_in_order` must also be
  // able to skip planes, and to start again at an earlier one.
  [[nodiscard]] virtual std::string fingerprint() const { return {}; }
  // The doubts that the reads which have returned so far raised. They are saved with an ingest's progress,
  // since a resumed ingest does not repeat those reads. It is called on any thread, even during a read.
  [[nodiscard]] virtual std::vector<std::string> doubts_from_reads() const { return {}; }
  // Later reads are of this frame. It is called only if the volume has several, and never during a read.
  // Without a fingerprint, `planes_in_order` gets each frame once, in the order of their numbers.
  virtual Result<> select_frame(FrameIndex /*frame*/) {
    return std::unexpected(Error{Code::invalid, "the source cannot select a time point or a channel"});
  }
};

// Where an export goes. Destroying it before `finish` succeeds leaves no output.
class Sink {
 public:
  virtual ~Sink() = default;
  [[nodiscard]] virtual Access access() const = 0;
  // With `any_box`, every box starts on a multiple of this, and ends on one or at the volume's edge.
  [[nodiscard]] virtual Dims alignment() const { return {1, 1, 1}; }
  // The axes on which those multiples are counted from the far edge, for a sink that mirrors the volume.
  [[nodiscard]] virtual std::array<bool, 3> backwards() const { return {}; }
  // How many resolution levels it wants. They are written one after another, from level 0.
  [[nodiscard]] virtual std::uint32_t levels() const { return 1; }
  virtual Result<> write(std::uint32_t level, const Box& box, std::span<const std::byte> voxels) = 0;
  virtual Result<> finish() = 0;
  // The export has failed or been stopped, and ends as soon as every `write` has returned. So a write that is
  // waiting should give up, as should later ones. It is called on any thread, and must not block.
  virtual void interrupt() {}
  // Whether it owns all that its methods and its destructor use. An export that fails as `unavailable` then
  // does not wait for a write that hangs. The sink is destroyed on that write's thread, once it returns.
  // It is off because a sink that borrows from its caller would outlive the loan. See
  // journal/bugs/53-a-blocked-export.md.
  [[nodiscard]] virtual bool self_contained() const { return false; }
  // The frames come in the order of their numbers, unless this is true.
  [[nodiscard]] virtual bool time_runs_fastest() const { return false; }
  // Later writes are of this frame, and begin again at level 0. It is called before each frame of an export
  // that has several, and never during a write.
  virtual Result<> select_frame(FrameIndex /*frame*/) {
    return std::unexpected(
        Error{Code::invalid, "this output holds one time point of one channel, and the scan has several"});
  }
};

}  // namespace microtome
