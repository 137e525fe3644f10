#include "import/zip_parts.h"

#include <algorithm>
#include <utility>

namespace microtome::import {

Contents with_lone_images_as_series(Contents contents) {
  for (auto& [key, item] : std::exchange(contents.items, {})) {
    const auto is_image = [](const auto& file) { return file->series != 0 && !file->no_image; };
    const bool lone = item.series == 0 && std::ranges::count_if(item.files, is_image) == 1;
    if (lone) item.series = (*std::ranges::find_if(item.files, is_image))->series;
    const std::string place = lone ? key_of_series(item.series) : key;
    contents.items.emplace(place, std::move(item));
  }
  return contents;
}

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
