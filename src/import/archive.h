// Sorting the files below a folder into the things that can be opened as scans.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <stop_token>

#include "formats/identify.h"
#include "formats/watch.h"

namespace microtome::import {

// Of a text, and the same in every release.
std::uint64_t digest_of(std::string_view text, std::uint64_t seed = 0);

// One state of a file. An archive may have millions, so it keeps digests in place of UIDs.
struct File {
  std::string path;
  formats::Stamp stamp = 0;
  std::uint64_t bytes = 0;
  std::uint64_t series = 0;  // Of the study's and the series' UIDs, or 0.
  std::uint64_t image = 0;   // Of those and the instance's UID, or else of the path.
  formats::FileKind kind = formats::FileKind::other;
  bool several_frames = false;
  bool no_image = false;
  bool whole = false;  // As in formats::Identity.
  bool readable = true;
};

// Only the path, the stamp and the size, from one `stat`. Unlike formats::stamp_of it never waits for a disk.
File glance_at(std::string path);

using Files = std::vector<std::shared_ptr<const File>>;  // In order of path.

// Null if it is not among them.
const File* find_file(const Files& files, const Path& path);

class Places;
class Unjudged;

// What is opened as one: a DICOM series, a folder's slices, a Zarr, or a file. It may hold several volumes.
struct Item {
  std::string path;  // The file, or the folder of the first file.
  formats::FileKind kind = formats::FileKind::volume;
  Files files;               // Empty for a `volume`.
  formats::Stamp stamp = 0;  // It changes if a file comes, goes or changes.
  std::uint64_t bytes = 0;
  std::shared_ptr<Unjudged> unjudged;  // These two are shared by the items of one survey.
  std::shared_ptr<Places> places;
  std::shared_ptr<Places> outer_places;  // Those of the imported folder, also for an item of a zip file.
  std::set<std::string> indexes;         // The DICOMDIRs above a series' files.
  formats::Stamp zip_stamp = 0;          // Of the zip file that it was unpacked from, if any.
  std::uint64_t series = 0;              // As in File, if it is one DICOM series.

  [[nodiscard]] const File* find(const Path& file) const { return find_file(files, file); }
};

// Its key in Contents::items.
std::string key_of_series(std::uint64_t series);

struct Contents {
  std::map<std::string, Item> items;        // By a key that lasts as an item grows.
  std::vector<std::string> strays;          // Files that belong to no item.
  std::map<std::string, Error> unreadable;  // Folders and files.
};

// Names that start with a dot are passed over, since copying programs give those to unfinished files.
class Archive {
 public:
  // With `joins_stacks`, which is --depth files, a folder's TIFF stacks are opened together, as its slices
  // are.
  Archive(Path root, bool joins_stacks) : root_(std::move(root)), joins_stacks_(joins_stacks) {}

  // Reads the headers only of the files that are new or have changed since the last call.
  Result<Contents> survey(const std::stop_token& stop);

 private:
  const Path root_;
  const bool joins_stacks_;
  std::shared_ptr<const Files> known_ = std::make_shared<Files>();
};

}  // namespace microtome::import
