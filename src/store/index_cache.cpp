#include "store/index_cache.h"

namespace microtome::store {
namespace {

constexpr std::size_t kSlotBytes = 24;  // For each window of a large version, loaded or not.

std::size_t bytes_of(const Index& index) {
  return sizeof(Index) + (index.entries.capacity() * sizeof(Index::Entry)) +
         (index.sources.capacity() * sizeof(Index::Source));
}

std::size_t bytes_of(const PagedIndex& pages) {
  return pages.memory_bytes() + (pages.windows() * kSlotBytes);
}

}  // namespace

IndexCache::Version* IndexCache::touch(VersionId id) {
  if (last_.second != nullptr && last_.first == id) return last_.second;
  const auto found = versions_.find(id);
  if (found == versions_.end()) return nullptr;
  Version& version = found->second;
  if (version.pages) recent_pages_.splice(recent_pages_.begin(), recent_pages_, version.place);
  last_ = {id, &version};
  return &version;
}

const std::shared_ptr<const Index>& IndexCache::window(VersionId version, ExtentId extent) {
  static const std::shared_ptr<const Index> kNone;
  Version* const cached = touch(version);
  if (cached == nullptr) return kNone;
  const Window& window = cached->windows[cached->number_of(extent)];
  if (window.index) recent_windows_.splice(recent_windows_.begin(), recent_windows_, window.place);
  return window.index;
}

std::shared_ptr<const PagedIndex> IndexCache::pages(VersionId version) {
  const Version* const cached = touch(version);
  return cached == nullptr ? nullptr : cached->pages;
}

void IndexCache::add(VersionId version, const std::shared_ptr<const PagedIndex>& pages,
                     std::span<const std::pair<ExtentId, std::shared_ptr<const Index>>> windows,
                     Garbage& garbage) {
  const int bits = pages ? pages->window_bits() : kWholeBits;
  const std::size_t count = pages ? pages->windows() : 1;
  if (const Version* old = touch(version);
      old != nullptr && (old->bits != bits || old->windows.size() > count))
    evict(version, garbage);
  Version& cached = versions_[version];
  cached.bits = bits;
  cached.windows.resize(count);
  if (cached.pages != pages) {
    if (cached.pages) {
      page_bytes_ -= bytes_of(*cached.pages);
    } else {
      cached.place = recent_pages_.insert(recent_pages_.begin(), version);
    }
    page_bytes_ += bytes_of(*pages);
    garbage.push_back(std::exchange(cached.pages, pages));
  }
  for (const auto& [extent, index] : windows) {
    const std::size_t number = cached.number_of(extent);
    clear(cached.windows[number], garbage);
    recent_windows_.emplace_front(version, number);
    cached.windows[number] = {index, recent_windows_.begin()};
    window_bytes_ += bytes_of(*index);
    for (const Index::Source& source : index->sources) ++file_users_[source.file.get()];
  }
}

// The newest of each kind stays, however large it is.
void IndexCache::shrink(Garbage& garbage) {
  static auto& cached_bytes = metrics::number("index_cache_bytes", "Memory taken by loaded indexes.");
  while (recent_pages_.size() > 1 && page_bytes_ > max_bytes_) evict(recent_pages_.back(), garbage);
  while (recent_windows_.size() > 1 && (window_bytes_ > max_bytes_ || file_users_.size() > max_files_))
    evict(recent_windows_.back(), garbage);
  cached_bytes = static_cast<std::int64_t>(window_bytes_ + page_bytes_);
}

void IndexCache::drop_retired(const Inventory& inventory, Garbage& garbage) {
  for (auto next = recent_windows_.begin(); next != recent_windows_.end();) {
    const Key key = *next++;
    const Index& index = *versions_.at(key.first).windows[key.second].index;
    if (std::ranges::any_of(index.sources, &Index::Source::outdated)) evict(key, garbage);
  }
  for (auto next = recent_pages_.begin(); next != recent_pages_.end();) {
    if (const VersionId version = *next++; inventory.revision(version) == 0) evict(version, garbage);
  }
}

void IndexCache::clear(Window& window, Garbage& garbage) {
  if (!window.index) return;
  window_bytes_ -= bytes_of(*window.index);
  for (const Index::Source& source : window.index->sources) {
    if (--file_users_.at(source.file.get()) == 0) file_users_.erase(source.file.get());
  }
  recent_windows_.erase(window.place);
  garbage.push_back(std::exchange(window, {}).index);
}

void IndexCache::evict(Key key, Garbage& garbage) {
  Version& version = versions_.at(key.first);
  clear(version.windows[key.second], garbage);
  if (!version.pages) evict(key.first, garbage);
}

void IndexCache::evict(VersionId id, Garbage& garbage) {
  Version& version = versions_.at(id);
  for (Window& window : version.windows) clear(window, garbage);
  if (version.pages) {
    page_bytes_ -= bytes_of(*version.pages);
    recent_pages_.erase(version.place);
    garbage.push_back(std::move(version.pages));
  }
  versions_.erase(id);
  last_ = {};
}

}  // namespace microtome::store
