#include "store/reserve.h"

#include <algorithm>
#include <cerrno>
#include <map>

namespace microtome::store {
namespace {

constexpr int kFiles = 32;
constexpr const char* kEarlierReserve = "microtome-reserve";  // Of release 0.3.

}  // namespace

void Reserve::renew() {
  const std::lock_guard lock(mutex_);
  if (!spent_) return;
  const Path folder = root_ / kReserveFolder;
  if (files_.change_stamp(root_ / kEarlierReserve)) std::ignore = files_.unlink(root_ / kEarlierReserve);
  const auto make_all = [&]() -> Result<> {
    MT_TRY(files_.make_folder(folder));
    const auto names = MT_TRY(files_.list(folder));
    for (int k = 0; k < kFiles; ++k) {
      const std::string name = std::to_string(k);
      auto made = files_.reserve(folder / name, kFileBytes);
      if (!made && std::ranges::count(names, name) == 0) std::ignore = files_.unlink(folder / name);
      if (!made) return made;
    }
    return {};
  };
  const auto made = make_all();
  spent_ = !made && made.error().code == Code::overloaded;
}

Result<> Reserve::spend(std::uint64_t bytes, const std::function<Result<>(const Path&)>& write) {
  const std::lock_guard lock(mutex_);
  const Path folder = root_ / kReserveFolder;
  // By the space that each is sure to hold. One that is not empty was a note.
  std::multimap<std::uint64_t, Path> spares;
  std::uint64_t total = 0;
  for (const std::string& name : files_.list(folder).value_or(std::vector<std::string>())) {
    const auto file = files_.open(folder / name);
    if (!file) continue;
    const std::uint64_t size = (*file)->size_when_opened();
    total += spares.emplace(size == 0 ? kFileBytes : size, folder / name)->first;
  }
  if (total < bytes) return file_error(ENOSPC, root_);
  spent_ = true;
  if (const auto fits = spares.lower_bound(bytes); fits != spares.end()) return write(fits->second);
  const auto& [held, largest] = *spares.rbegin();
  std::uint64_t freed = 0;
  for (auto other = spares.begin(); held + freed < bytes; freed += other++->first)
    MT_TRY(files_.unlink(other->second));
  std::ignore = files_.sync_folder(folder);  // A journal may keep freed space until it is committed.
  return write(largest);
}

bool Reserve::can_spare(std::uint64_t bytes) {
  const auto names = files_.list(root_ / kReserveFolder);
  return names && names->size() > (kFiles / 2) + (bytes / kFileBytes);
}

bool Reserve::take_in(const Path& file) {
  const std::lock_guard lock(mutex_);
  if (!spent_) return false;
  const Path folder = root_ / kReserveFolder;
  const auto names = files_.list(folder);
  for (int k = 0; names && k < kFiles; ++k) {
    const std::string name = std::to_string(k);
    if (std::ranges::count(*names, name) == 0) return files_.rename(file, folder / name).has_value();
  }
  return false;
}

}  // namespace microtome::store
