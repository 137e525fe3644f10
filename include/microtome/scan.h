#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "microtome/attributes.h"
#include "microtome/error.h"

namespace microtome {

using Vec3 = std::array<double, 3>;
using Dims = std::array<std::uint32_t, 3>;            // x, y, z; x runs fastest.
using Affine = std::array<std::array<double, 4>, 4>;  // Rows. Voxel index to LPS millimetres.

// uint64 holds only the ids of labels, which are never scaled, blended or summed.
enum class VoxelType : std::uint8_t { uint8, int16, uint16, float32, rgb8, uint32, uint64 };

constexpr std::size_t voxel_bytes(VoxelType type) {
  constexpr std::array<std::size_t, 7> kBytes{1, 2, 2, 4, 3, 4, 8};
  return kBytes.at(static_cast<std::size_t>(type));
}
std::string_view type_name(VoxelType type);
Result<VoxelType> parse_type(std::string_view name);

// The voxels from `start` up to, and not including, `start + size`.
struct Box {
  Dims start{};
  Dims size{};

  [[nodiscard]] std::uint64_t voxels() const { return std::uint64_t{size[0]} * size[1] * size[2]; }
};

// A range of real values to show from black to white.
struct DisplayWindow {
  double centre = 0;
  double width = 1;
  // If not empty, straight lines through these points take the place of the range, and go on level at both
  // ends. Each is a real value and a brightness from 0 to 1. The real values never fall.
  std::vector<std::array<double, 2>> curve{};
};

inline constexpr std::size_t kMostCurvePoints = 256;

// The values of Volume::space. NIfTI's codes for them count from 2.
inline constexpr std::array<std::string_view, 4> kSpaces{"aligned", "talairach", "mni", "template"};

// A frame is the 3-D array of one time point and one channel. Both count from 0.
struct FrameIndex {
  std::uint32_t time = 0;
  std::uint32_t channel = 0;

  bool operator==(const FrameIndex&) const = default;
};

// Some of a scan's frames: every time point unless one is named, and likewise every channel.
struct FramePick {
  std::optional<std::uint32_t> time{};
  std::optional<std::uint32_t> channel{};

  // The scan's own index of one of the picked frames.
  [[nodiscard]] FrameIndex in_scan(FrameIndex picked = {}) const {
    return {time.value_or(picked.time), channel.value_or(picked.channel)};
  }
};

struct ChannelInfo {
  std::string name{};    // Empty if unknown, as is the next.
  std::string colour{};  // As "#00ff00".
  std::optional<DisplayWindow> window{};
};

// A label's real value. It is wide enough for both negative ones and those of uint64.
using LabelId = __int128_t;

struct Label {
  std::string name{};    // Empty if unknown, as is the next.
  std::string colour{};  // As "#00ff00".

  bool operator==(const Label&) const = default;
};

struct LabelTable : std::map<LabelId, Label> {
  using map::map;
};

inline constexpr std::uint32_t kMaxFrames = 1U << 14;  // Time points times channels.
inline constexpr std::uint32_t kMaxChannels = 256;
inline constexpr std::uint32_t kMaxListedTimes = 2048;
inline constexpr std::size_t kMaxChannelNameBytes = 64;

// Everything about a volume except its voxels. It holds no patient identifiers.
struct Volume {
  Dims dims{};
  VoxelType type = VoxelType::uint16;
  double slope = 1;  // real value = stored * slope + intercept
  double intercept = 0;
  std::optional<Affine> affine;         // Absent unless both spacing and orientation are known.
  std::optional<Vec3> spacing_mm;       // Absent if unknown. May be known without the orientation.
  std::optional<DisplayWindow> window;  // From the file, or else from the voxels at ingest.
  bool inverted = false;                // Show low values as white.
  bool labels = false;                  // Values are labels, so levels must not average them.
  std::string source;                   // Where it came from, such as "DICOM CT, 28 files".
  std::vector<std::string> doubts;      // Conflicts in the input, and changes made on request.
  std::optional<std::string> unit;      // Of real values, such as "HU". Absent unless the file names it.
  // Where the first voxel is along the volume's own axes, if that is known and the orientation is not.
  std::optional<Vec3> origin_mm;
  // What the affine leads to, if not the scanner: NIfTI's "aligned", "talairach", "mni" or "template".
  std::optional<std::string> space;
  // The axes that resolution levels 1, 2 and so on halve, such as "xy". A level that is not listed halves all
  // three. Ingest chooses them, and ignores those of its source.
  std::vector<std::string> halved_axes{};
  // All frames share everything above. `window` is that of the first channel.
  std::uint32_t time_points = 1;
  std::uint32_t channels = 1;   // The colours of rgb8 are one channel.
  std::vector<double> times{};  // Of each time point. Empty if unknown, or if there are too many to list.
  std::optional<double> time_step{};       // Only if the time points are evenly spaced.
  std::optional<std::string> time_unit{};  // "s", or "%" of a heartbeat or a breath.
  // Of each channel, if there are several. A source may leave it empty, and ingest adds absent windows.
  std::vector<ChannelInfo> channel_info{};
  LabelTable label_table{};  // Only with `labels`. At most 64 KiB as JSON.

  [[nodiscard]] std::uint32_t frames() const { return time_points * channels; }
  // Frames are numbered with the channel running fastest.
  [[nodiscard]] FrameIndex frame_at(std::uint32_t number) const {
    return {number / channels, number % channels};
  }
  [[nodiscard]] std::uint32_t number_of(FrameIndex frame) const {
    return (frame.time * channels) + frame.channel;
  }
};

// How many full-resolution voxels one voxel of a level spans on each axis.
Vec3 level_factors(const Volume& volume, std::uint32_t level);
// The volume that a resolution level is: its own dims, spacing and place, with the same scaling.
Volume level_volume(const Volume& volume, std::uint32_t level);
// The volume that some frames are. Fails as `invalid` if there is no such time point or channel.
Result<Volume> picked_volume(const Volume& volume, const FramePick& pick);

// One committed version of a scan.
struct ScanInfo {
  std::string name;
  std::uint64_t version = 0;  // 1 for a name's first. Never falls, even after a delete.
  Volume volume;
  std::uint32_t levels = 1;        // Resolution levels, counting the full one.
  std::uint32_t voxels_crc32 = 0;  // zlib's CRC-32 of the voxels in raw order, frame after frame.
  std::int64_t created_unix_ms = 0;
  Attributes attributes{};
  bool is_protected = false;  // It cannot be removed, replaced, renamed or corrected.
  std::string voxels_hash{};  // 128 bits in hex, taken at ingest. Empty if stored before release 0.5.
  // In a listing of deleted versions: when it was removed or replaced, and when it will expire.
  std::optional<std::int64_t> deleted_unix_ms{};
  std::optional<std::int64_t> kept_until_unix_ms{};
  // Of two descriptions of one version, the later has the higher. Tags, protection and moves raise it.
  std::uint64_t layout_epoch = 0;
};

// Stands for the voxels, shape, type, scaling, geometry and labels flag together. It does not depend on the
// name, the version, the tags, the file format or the cluster.
std::string scan_digest(const ScanInfo& scan);

// Fails as `conflict` unless the scan has the `expected` version. Any will do for 0.
Result<> check_version(const ScanInfo& scan, std::uint64_t expected);

// What to correct in a scan's description. What is absent stays.
struct ScanChanges {
  std::optional<Affine> affine{};
  std::optional<std::string> space{};  // With `affine`, which otherwise leads to the scanner. See Volume.
  std::optional<Vec3> spacing_mm{};    // Scales the affine's axes if there is one. Not with `affine`.
  std::optional<bool> labels{};
  Attributes tags{};                        // An empty value removes one.
  std::optional<LabelTable> label_table{};  // Takes the place of the whole table.
};

inline Vec3 level_factors(const ScanInfo& scan, std::uint32_t level) {
  return level_factors(scan.volume, level);
}
inline Volume level_volume(const ScanInfo& scan, std::uint32_t level) {
  return level_volume(scan.volume, level);
}

// A name is 1 to 200 bytes of UTF-8 with no slashes or control characters, and is not "." or "..".
Result<> check_scan_name(std::string_view name);
// For a name that is about to be given. It also refuses Unicode's own controls, line breaks and changes of
// direction, which the name of a scan that an earlier release stored may have.
Result<> check_new_name(std::string_view name);

}  // namespace microtome
