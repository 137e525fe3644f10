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

void mark_by_place(Item& item, const std::string& zip, const formats::Unpacked& unpacked) {
  for (auto& file : item.files) {
    File marked = *file;
    marked.image = digest_of(zip + file->path.substr(unpacked.folder().native().size()));
    file = std::make_shared<const File>(std::move(marked));
  }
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

std::unique_lock<std::mutex> ZipParts::take_turn(const std::string& key) {
  std::unique_lock lock(mutex_);
  std::mutex& turn = turns_[key];
  lock.unlock();
  return std::unique_lock(turn);
}

bool ZipParts::puts_off(const std::string& key, const ZipPart& part) {
  std::vector<std::uint64_t> images;
  for (const auto& file : part.item.files) {
    if (file->series != 0 && !file->no_image) images.push_back(file->image);
  }
  std::ranges::sort(images);
  images.erase(std::ranges::unique(images).begin(), images.end());

  const std::scoped_lock lock(mutex_);
  Zips& zips = series_[key];
  zips.erase(part.zip.path);
  const bool is_part = std::ranges::any_of(zips, [&](const auto& other) {
    return !std::ranges::includes(other.second.images, images) &&
           !std::ranges::includes(images, other.second.images);
  });
  zips[part.zip.path] = {part.zip.stamp, std::move(images), is_part};
  return is_part;
}

void ZipParts::put_off(const std::string& key, const std::string& zip) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = series_[key].find(zip); known != series_[key].end()) known->second.put_off = true;
}

// The first that waits, and the zip files that add images to it. Those that wait too are preferred, so that a
// second copy of all parts takes one more set, and not one for each.
std::set<std::string> ZipParts::complete(const Zips& zips, const std::set<std::string>& waiting) {
  const std::vector<std::uint64_t>& own = zips.at(*waiting.begin()).images;
  std::set<std::string> paths{*waiting.begin()};
  std::set<std::uint64_t> all(own.begin(), own.end());
  for (const bool waits : {true, false}) {
    for (const auto& [path, other] : zips) {
      if (waiting.contains(path) != waits || std::ranges::includes(other.images, own) ||
          std::ranges::all_of(other.images, [&](std::uint64_t image) { return all.contains(image); }))
        continue;
      all.insert(other.images.begin(), other.images.end());
      paths.insert(path);
    }
  }
  return paths;
}

std::vector<ZipSet> ZipParts::sets() {
  const std::scoped_lock lock(mutex_);
  std::map<std::set<std::string>, ZipSet> found;
  for (auto& [key, zips] : series_) {
    if (std::ranges::none_of(zips, [](const auto& one) { return one.second.put_off; })) continue;
    std::erase_if(zips, [](const auto& one) { return glance_at(one.first).stamp != one.second.stamp; });
    std::set<std::string> waiting;
    for (const auto& [path, known] : zips) {
      if (known.put_off) waiting.insert(path);
    }
    while (!waiting.empty()) {
      const std::set<std::string> paths = complete(zips, waiting);
      ZipSet& set = found[paths];
      set.paths.assign(paths.begin(), paths.end());
      for (const std::string& path : paths) {
        set.stamp += zips.at(path).stamp;
        if (waiting.erase(path) > 0) set.series[key].insert(path);
      }
    }
  }
  std::vector<ZipSet> sets;
  sets.reserve(found.size());
  for (auto& [paths, set] : found) sets.push_back(std::move(set));
  return sets;
}

}  // namespace microtome::import
