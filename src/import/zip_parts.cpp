#include "import/zip_parts.h"

#include <algorithm>

namespace microtome::import {

Item joined(const std::vector<ZipPart>& parts) {
  Item all = parts.front().item;
  for (const ZipPart& part : std::span(parts).subspan(1)) {
    all.files.insert(all.files.end(), part.item.files.begin(), part.item.files.end());
    all.indexes.insert(part.item.indexes.begin(), part.item.indexes.end());
    all.zip_stamp += part.item.zip_stamp;
  }
  std::ranges::sort(all.files, {}, &File::path);
  return all;
}

ZipParts::Turn ZipParts::take_turn(const std::string& key, const ZipPart& part) {
  std::vector<std::uint64_t> images;
  for (const auto& file : part.item.files) {
    if (file->series != 0 && !file->no_image) images.push_back(file->image);
  }
  std::ranges::sort(images);
  images.erase(std::ranges::unique(images).begin(), images.end());

  std::unique_lock lock(mutex_);
  Series& series = series_[key];
  lock.unlock();
  Turn turn{std::unique_lock(series.turn), {}};
  std::erase_if(series.zips,
                [](const auto& one) { return glance_at(one.first).stamp != one.second.zip.stamp; });
  series.zips[part.zip.path] = {part.zip, images};
  std::set<std::uint64_t> all(images.begin(), images.end());
  for (const auto& [path, other] : series.zips) {
    if (std::ranges::includes(other.images, images) || std::ranges::includes(all, other.images)) continue;
    all.insert(other.images.begin(), other.images.end());
    turn.others.push_back(other.zip);
  }
  return turn;
}

}  // namespace microtome::import
