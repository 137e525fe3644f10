// DICOM series whose images are spread over several zip files, as downloads of limited size are. Some of
// those may have been unpacked.
#pragma once

#include <mutex>

#include "formats/archive.h"
#include "import/archive.h"

namespace microtome::import {

// What one zip file holds of an item. For the part that is in no zip file, `zip` is its folder, and
// `unpacked` is null.
struct ZipPart {
  File zip;
  const formats::Unpacked* unpacked = nullptr;
  Item item;

  // The item's, as the user knows it.
  [[nodiscard]] std::string path() const {
    return unpacked == nullptr ? item.path : zip.path + item.path.substr(unpacked->folder().native().size());
  }
};

// An image that is alone in its series becomes that series' item, since other zip files may have the rest.
Contents with_lone_images_as_series(Contents contents);

// By key, an item for each of the item's images that is alone in its series.
std::map<std::string, Item> lone_images(const Item& item);

// By key, whatever may be a part of a DICOM series.
std::map<std::string, Item> series_in(Contents contents);

// A picture is known by its path, and must not be known by the one to which it was unpacked.
void mark_by_place(Item& item, const std::string& zip, const formats::Unpacked& unpacked);

// One item with the files of all, which must be of one series.
Item joined(const std::vector<ZipPart>& parts);

// Zip files that are to be opened together.
struct ZipSet {
  std::vector<std::string> paths;  // In order.
  formats::Stamp stamp = 0;        // It changes if one of them does.
  // By key in Contents::items, each series that they make up, with the zip files whose parts of it were put
  // off.
  std::map<std::string, std::set<std::string>> series{};
  std::map<std::string, Item> unzipped{};  // By key, the parts of those that are in no zip file.
};

// Remembers which images of each series the zip files had. Thread-safe.
class ZipParts {
 public:
  // Hold it while storing the series, so that of two parts, the later sees what the earlier has stored.
  std::unique_lock<std::mutex> take_turn(const std::string& key);

  // Notes the part. If another zip file has further images of its series, the part is put off until `sets`,
  // and this returns true. One that has all of the part's images is a rival and no part.
  bool puts_off(const std::string& key, const ZipPart& part);
  // For a part that has been noted.
  void put_off(const std::string& key, const std::string& zip);

  // Call it for each survey, before any of its items is stored.
  void note_unzipped(const Contents& contents);
  // Whether the survey had zip files, and that series outside them.
  bool has_unzipped(const std::string& key);
  // Whether that part is left to `sets`, since a zip file has been noted with further images.
  bool joins_unzipped(const std::string& key);

  // Those that hold all parts which were put off, in the zip files that have not changed since.
  std::vector<ZipSet> sets();

 private:
  struct Known {
    formats::Stamp stamp = 0;
    std::vector<std::uint64_t> images;  // In rising order.
    bool put_off = false;
  };
  using Zips = std::map<std::string, Known>;  // By path.

  struct Unzipped {
    Item item;
    std::vector<std::uint64_t> images;  // In rising order.
  };

  [[nodiscard]] bool adds_to_unzipped(const std::string& key, const Known& zip) const;
  static std::set<std::string> complete(const Zips& zips, const std::set<std::string>& waiting);

  std::mutex mutex_;
  std::map<std::string, Zips> series_;  // These three are by key.
  std::map<std::string, Unzipped> unzipped_;
  std::map<std::string, std::mutex> turns_;
};

}  // namespace microtome::import
