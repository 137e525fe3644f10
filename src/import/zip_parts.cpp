#include "import/zip_parts.h"

#include <algorithm>
#include <utility>

namespace microtome::import {
namespace {

bool is_image(const File& file) { return file.series != 0 && !file.no_image; }

std::vector<std::uint64_t> images_of(const Item& item) {
  std::vector<std::uint64_t> images;
  for (const auto& file : item.files) {
    if (is_image(*file)) images.push_back(file->image);
  }
  std::ranges::sort(images);
  images.erase(std::ranges::unique(images).begin(), images.end());
  return images;
}

bool are_parts(const std::vector<std::uint64_t>& one, const std::vector<std::uint64_t>& other) {
  return !std::ranges::includes(one, other) && !std::ranges::includes(other, one);
}

}  // namespace

std::map<std::string, Item> lone_images(const Item& item) {
  std::map<std::string, Item> lone;
  if (item.series != 0 || item.kind != formats::FileKind::dicom) return lone;
  Item empty = item;
  empty.files.clear();
  for (const auto& file : item.files) {
    if (!is_image(*file)) continue;
    Item& own = lone.emplace(key_of_series(file->series), empty).first->second;
    own.files.push_back(file);
    own.series = file->series;
  }
  return lone;
}

Contents with_lone_images_as_series(Contents contents) {
  for (auto& [key, item] : std::exchange(contents.items, {})) {
    const std::map<std::string, Item> lone = lone_images(item);
    if (lone.size() == 1) item.series = lone.begin()->second.series;
    contents.items.emplace(lone.size() == 1 ? lone.begin()->first : key, std::move(item));
  }
  return contents;
}

std::map<std::string, Item> series_in(Contents contents) {
  std::map<std::string, Item> series;
  contents = with_lone_images_as_series(std::move(contents));
  for (auto& [key, item] : contents.items) {
    series.merge(lone_images(item));
    if (item.series != 0) series.emplace(key, std::move(item));
  }
  return series;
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
  Known known{part.zip.stamp, images_of(part.item)};
  const std::scoped_lock lock(mutex_);
  Zips& zips = series_[key];
  zips.erase(part.zip.path);
  known.put_off = std::ranges::any_of(
      zips, [&](const auto& other) { return are_parts(other.second.images, known.images); });
  zips[part.zip.path] = known;
  return known.put_off || adds_to_unzipped(key, known);
}

void ZipParts::note_unzipped(const Contents& contents) {
  const auto is_zip = [](const auto& one) {
    return one.second.files.empty() && formats::enclosing_zip(one.second.path).has_value();
  };
  std::map<std::string, Unzipped> unzipped;
  if (std::ranges::any_of(contents.items, is_zip)) {
    for (const auto& [key, item] : series_in(contents)) unzipped[key] = {item, images_of(item)};
  }
  const std::scoped_lock lock(mutex_);
  unzipped_ = std::move(unzipped);
}

bool ZipParts::has_unzipped(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  return unzipped_.contains(key);
}

bool ZipParts::joins_unzipped(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  const auto zips = series_.find(key);
  return zips != series_.end() && std::ranges::any_of(zips->second, [&](const auto& one) {
           return adds_to_unzipped(key, one.second);
         });
}

bool ZipParts::adds_to_unzipped(const std::string& key, const Known& zip) const {
  const auto found = unzipped_.find(key);
  return found != unzipped_.end() && are_parts(found->second.images, zip.images);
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
    const auto waits = [this, &key = key](const auto& one) {
      return one.second.put_off || adds_to_unzipped(key, one.second);
    };
    if (std::ranges::none_of(zips, waits)) continue;
    std::erase_if(zips, [](const auto& one) { return glance_at(one.first).stamp != one.second.stamp; });
    std::set<std::string> waiting;
    for (const auto& one : zips) {
      if (waits(one)) waiting.insert(one.first);
    }
    while (!waiting.empty()) {
      const std::set<std::string> paths = complete(zips, waiting);
      ZipSet& set = found[paths];
      set.paths.assign(paths.begin(), paths.end());
      for (const std::string& path : paths) {
        set.stamp += zips.at(path).stamp;
        if (waiting.erase(path) > 0) set.series[key].insert(path);
        if (adds_to_unzipped(key, zips.at(path)) && set.unzipped.emplace(key, unzipped_.at(key).item).second)
          set.stamp += unzipped_.at(key).item.stamp;
      }
    }
  }
  std::vector<ZipSet> sets;
  sets.reserve(found.size());
  for (auto& [paths, set] : found) sets.push_back(std::move(set));
  return sets;
}

}  // namespace microtome::import
