// Opening a user's file, folder or URL as a volume to ingest.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/limits.h"
#include "base/types.h"
#include "microtome/stream.h"

namespace microtome::formats {

// What the user says is the depth, whatever the input calls it.
enum class DepthAxis : std::uint8_t {
  time,     // Its time points or frames.
  channel,  // Its channels.
  files,    // The numbered files of a folder, though their names suggest something else.
  none,     // Nothing: its time points or channels really are single slices.
};
inline constexpr std::array<std::string_view, 4> kDepthNames{"time", "channel", "files", "none"};
Result<DepthAxis> parse_depth(std::string_view name);

// What the user says puts numbered slices, or DICOM's time points, in order.
enum class Order : std::uint8_t {
  rising,   // The numbers in the files' names, where a dash is no minus. For DICOM, Instance Numbers.
  falling,  // The same, from the highest.
  minus,    // The numbers in the files' names, rising, where a dash is a minus.
  trigger,  // DICOM's Trigger Times, however close they are.
  clock,    // DICOM's Acquisition Times.
};
inline constexpr std::array<std::string_view, 5> kOrderNames{"rising", "falling", "signed", "trigger",
                                                             "clock"};
Result<Order> parse_order(std::string_view name);

// Each field is the command-line option of the same name, and messages call it that. Where a guess could
// store the wrong voxels, order, size or side, a reader refuses, and names the cause and the option that
// settles it. What an option states overrules the file.
struct OpenOptions {
  std::optional<Dims> dims;              // --dims, for raw files
  std::optional<VoxelType> type;         // --type, for raw files
  std::optional<Vec3> spacing_mm;        // --spacing: in place of what the file states
  std::string series;                    // --series: an id from the listing, or a Series Instance UID
  std::optional<std::uint32_t> time;     // --time: which time point, from 0
  std::optional<std::uint32_t> channel;  // --channel: which channel or component, from 0
  bool resample = false;                 // --resample: put unevenly spaced slices on an even grid
  bool round = false;                    // --round: store as float32 what no voxel type holds exactly
  bool labels = false;                   // --labels: the values are labels
  bool keep_patient = false;             // --keep-patient: put the patient's name and id among the attributes
  std::optional<DepthAxis> depth{};      // --depth
  std::optional<Order> order{};          // --order
  bool absent_is_blank = false;  // --absent-is-blank: chunks or slices that are not there hold nothing
  // If the path is a folder of DICOM files or slices: the files to read, of one kind, in place of all that it
  // holds.
  std::vector<Path> files{};
  // With `files`, any other file beside DICOM slices is examined, in case it is one that is still being
  // written. If this is set, it lists those of a folder's files that the caller has not already found whole.
  std::function<Result<std::vector<Path>>(const Path& folder)> unjudged{};
  // What the reader may hold itself, besides the buffers that the caller passes to Source::read.
  std::size_t memory_bytes = 384 * kMiB;
  std::size_t threads = usable_cores();
  std::stop_token stop{};  // It ends any wait for a server, now or in the source's reads.
  // Set by the functions below: the plane before which the source's reads will end, as far as is known.
  std::shared_ptr<std::atomic<std::uint32_t>> end_plane{};
};

// One of the volumes in a DICOM folder, or in another container of several.
struct Series {
  std::string id;           // The value for --series. Whatever else arrives, it names no other volume.
  std::string description;  // Such as "CT, 512 x 512 x 28". Holds no free text from inside the files.
  std::string uid;          // DICOM's Series Instance UID, or empty.
  bool chosen = false;
  // What sets it apart within its DICOM series, such as its echo. Unlike `id` it lasts as the series grows.
  std::string variant{};
  bool has_odd_slice = false;  // An image of another size, spacing or tilt lies where its next slice would.
};

// What `ingest --dry-run` prints.
struct Survey {
  std::vector<Series> series;  // Empty for formats that hold one volume.
  Result<Volume> volume;       // What would be stored, or why it would be refused.
  Attributes attributes{};
};

// Bad input fails as `invalid`, here or later in Source::read or finish, with one line that names the file.
// Wide types cost an extra pass over the voxels here, to find a type that holds them exactly.
Result<std::unique_ptr<Source>> open_source(const Path& path, const OpenOptions& options = {});

// While the result lives, the paths within a URL can be looked at. It is null for a local path. The functions
// here do this themselves.
namespace remote {
class Mount;
}
Result<std::shared_ptr<remote::Mount>> mount_if_url(const Path& input, const OpenOptions& options);

// Like `open_source`, with what a caller needs to take each volume of a container, and to know it again.
struct Opened {
  std::vector<Series> series;
  Result<std::unique_ptr<Source>> source;
  std::vector<Path> files{};  // What the volume rests on. For DICOM, the file of each slice in turn.
  std::uint64_t stamp = 0;    // It changes if one of them does.
};
Opened open_volume(const Path& path, const OpenOptions& options);

Survey survey(const Path& path, const OpenOptions& options = {});

// Whether a refusal or a doubt says that files are missing or half written, so that waiting may settle it.
bool says_incomplete(std::string_view message);

// Lines of "label  value" for people: size, type, spacing, orientation, scaling, source and doubts.
std::string describe(const Volume& volume);
// The same, with a line for each attribute.
std::string describe(const Volume& volume, const Attributes& attributes);

}  // namespace microtome::formats
