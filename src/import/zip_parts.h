// DICOM series whose images are spread over several zip files, as downloads of limited size are.
#pragma once

#include <mutex>

#include "formats/archive.h"
#include "import/archive.h"

namespace microtome::import {

// What one zip file holds of an item.
struct ZipPart {
  File zip;
  const formats::Unpacked* unpacked = nullptr;
  Item item;

  // The item's, as the user knows it.
  [[nodiscard]] std::string path() const {
    return zip.path + item.path.substr(unpacked->folder().native().size());
  }
};

// An image that is alone in its series becomes that series' item, since other zip files may have the rest.
Contents with_lone_images_as_series(Contents contents);

// One item with the files of all, which must be of one series.
Item joined(const std::vector<ZipPart>& parts);

// Remembers which images of each series the zip files had. Thread-safe.
class ZipParts {
 public:
  struct Turn {
    std::unique_lock<std::mutex> lock;  // So that of two parts, the later sees what the earlier has stored.
    std::vector<File> others;
  };

  // Notes the part, and names the other zip files that have further images of its series. One that has all of
  // the part's images is a rival and no part.
  Turn take_turn(const std::string& key, const ZipPart& part);

 private:
  struct Known {
    File zip;
    std::vector<std::uint64_t> images;  // In rising order.
  };
  struct Series {
    std::mutex turn;  // Guards `zips`.
    std::map<std::string, Known> zips;
  };

  std::mutex mutex_;
  std::map<std::string, Series> series_;
};

}  // namespace microtome::import
