// A file system in memory that can lose power, fill up, fail and hang.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "store/file_system.h"

namespace microtome::store {

// Calls that change something are steps. It must outlive its files.
class MemoryFiles final : public FileSystem {
 public:
  // That many steps succeed. Every later one fails, until `restore_power`.
  void lose_power_after(std::int64_t steps) {
    const std::lock_guard lock(mutex_);
    steps_left_ = steps;
  }
  bool lost_power() {
    const std::lock_guard lock(mutex_);
    return steps_left_ < 0;
  }
  // Unsynced bytes are dropped. Each unsynced change to a folder survives with the given chance.
  void restore_power(double chance, std::mt19937_64& random) {
    const std::lock_guard lock(mutex_);
    std::bernoulli_distribution survives(chance);
    std::erase_if(durable_,
                  [&](const auto& entry) { return !live_.contains(entry.first) && survives(random); });
    for (const auto& [path, content] : live_) {
      if (survives(random)) durable_[path] = content;
    }
    live_ = durable_;
    for (const auto& [path, content] : live_) content->bytes = content->synced;
    steps_left_ = kForever;
    ++stamp_;
  }
  // Reads, writes and syncs of this disk's files fail with `error_number`, or work again if it is 0.
  void fail_io(const Path& disk, int error_number) {
    const std::lock_guard lock(mutex_);
    errors_[disk] = error_number;
  }
  void fail_reads(const Path& disk) {
    const std::lock_guard lock(mutex_);
    unreadable_ = disk;
  }
  void fail_writes(const Path& disk) {
    const std::lock_guard lock(mutex_);
    unwritable_ = disk;
  }
  // Making a file on this disk fails with `error_number`, or works again if it is 0.
  void fail_creation(const Path& disk, int error_number) {
    const std::lock_guard lock(mutex_);
    create_errors_[disk] = error_number;
  }
  // Looking at the disk's files and folders fails with `error_number`, or works again if it is 0.
  void fail_looks(const Path& disk, int error_number) {
    const std::lock_guard lock(mutex_);
    stat_errors_[disk] = error_number;
  }
  // The disk's folder lies on the root file system, with the files that it has.
  void unmount(const Path& disk) {
    const std::lock_guard lock(mutex_);
    unmounted_ = disk;
  }
  // Leaves the disk not one byte, as another program might.
  void fill(const Path& disk) {
    const std::lock_guard lock(mutex_);
    capacities_[disk] -= space_of(disk).free_bytes;
  }
  // All but its bytes.
  void report_space(const Path& disk, const Space& space) {
    const std::lock_guard lock(mutex_);
    spaces_[disk] = space;
  }
  void set_capacity(const Path& disk, std::uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    capacities_[disk] = bytes;
  }
  // Syncs of the disk's folders fail, and so does every removal of a file, as on a journal that has given up.
  void fail_journal(const Path& disk) {
    const std::lock_guard lock(mutex_);
    failed_journal_ = disk;
  }
  // Reads of the disk's files give at most one block.
  void cut_reads(const Path& disk) {
    const std::lock_guard lock(mutex_);
    cut_short_ = disk;
  }
  // Reads of the file's block at that offset fail.
  void spoil(const Path& path, std::uint64_t offset) {
    const std::lock_guard lock(mutex_);
    live_.at(path)->bad_blocks.insert(block_floor(offset));
  }
  void mend_blocks() {
    const std::lock_guard lock(mutex_);
    for (const auto& [path, content] : live_) content->bad_blocks.clear();
  }
  // Changes a file in place, with no sign of it but its bytes.
  void edit(const Path& path, const std::function<void(std::string&)>& change) {
    const std::lock_guard lock(mutex_);
    Content& content = *live_.at(path);
    change(content.bytes);
    content.synced = content.bytes;
  }
  void flip(const Path& path, std::uint64_t offset, int bit = 0) {
    edit(path,
         [&](std::string& bytes) { bytes.at(offset) = static_cast<char>(bytes.at(offset) ^ (1 << bit)); });
  }
  // The files that a power cut would leave in the folder, with zeros for their bad blocks.
  std::map<Path, std::string> durable(const Path& folder) {
    const std::lock_guard lock(mutex_);
    std::map<Path, std::string> files;
    for (const auto& [path, content] : durable_) {
      if (path.parent_path() != folder) continue;
      std::string& bytes = files[path] = content->synced;
      for (const std::uint64_t block : content->bad_blocks)
        bytes.replace(block, kBlockBytes, kBlockBytes, '\0');
    }
    return files;
  }
  // Each disk's files are found in the other's place.
  void swap_disks(const Path& one, const Path& other) {
    const std::lock_guard lock(mutex_);
    for (auto* files : {&live_, &durable_}) {
      for (auto& [path, content] : std::exchange(*files, {})) {
        const Path disk = *path.begin();
        const Path place = disk == one ? other : disk == other ? one : disk;
        content->stamp = ++stamp_;
        (*files)[place / path.lexically_relative(disk)] = content;
      }
    }
  }
  enum class Hang : std::uint8_t { never, reads_and_writes, syncs, folders, closes, bad_blocks, space };
  // These calls to the disk wait until it is called again. `threaded` makes reads and writes asynchronous.
  void hang(const Path& disk, Hang calls) {
    const std::lock_guard lock(mutex_);
    hangs_[disk] = calls;
    released_.notify_all();
  }
  std::atomic<bool> threaded = false;
  std::atomic<bool> greedy = false;  // Another program takes all free space whenever a folder is synced.
  std::atomic<bool> has_holes = true;
  std::atomic<std::uint64_t> written_bytes = 0;  // To new files.
  std::atomic<int> listings = 0;
  std::atomic<bool> clock_stands = false;  // So no change moves a folder's coarse stamp.
  std::atomic<int> bad_reads = 0;
  std::atomic<int> space_calls = 0;  // That have not returned.
  void run_out_of_descriptors(bool out) { out_of_descriptors_ = out; }

  Result<std::shared_ptr<File>> open(const Path& path) override {
    const auto lock = enter(path, Hang::folders);
    if (out_of_descriptors_) return file_error(EMFILE, path);
    if (!live_.contains(path)) return file_error(ENOENT, path);
    return std::make_shared<Handle>(*this, path, live_[path]);
  }
  Result<std::shared_ptr<File>> create(const Path& path) override {
    const auto lock = enter(path, Hang::folders);
    MT_TRY(step(path));
    if (const int error = create_errors_[*path.begin()]) return file_error(error, path);
    return std::make_shared<Handle>(*this, path, live_[path] = std::make_shared<Content>());
  }
  Result<std::shared_ptr<File>> open_reserved(const Path& path) override { return open(path); }
  Result<> append(const Path& path, std::uint64_t offset, ByteView bytes) override {
    const std::lock_guard lock(mutex_);
    const Path disk = *path.begin();
    MT_TRY(step(path));
    if (!live_.contains(path)) return file_error(ENOENT, path);
    if (disk == unwritable_ || errors_[disk] != 0) return file_error(EIO, path);
    if (space_of(disk).free_bytes < bytes.size()) return file_error(ENOSPC, path);
    Content& content = *live_.at(path);
    content.bytes.resize(offset);
    content.bytes += text_of(bytes);
    MT_TRY(step(path));
    content.synced = content.bytes;
    return {};
  }
  Result<> punch_holes(const Path& path, std::span<const ByteRange> holes) override {
    const std::lock_guard lock(mutex_);
    if (!has_holes || !live_.contains(path)) return file_error(EOPNOTSUPP, path);
    Content& content = *live_.at(path);
    for (const auto [begin, end] : holes) {
      if (begin >= content.bytes.size()) continue;
      MT_TRY(step(path));
      for (std::uint64_t block = begin; block < end; block += kBlockBytes) content.holes.insert(block);
      for (std::string* text : {&content.bytes, &content.synced})
        text->replace(begin, end - begin, end - begin, '\0');
    }
    return {};
  }
  Result<> rename(const Path& from, const Path& to) override {
    const std::lock_guard lock(mutex_);
    MT_TRY(step(from));
    auto entry = live_.extract(from);
    if (!entry) return file_error(ENOENT, from);
    live_[to] = entry.mapped();
    return {};
  }
  Result<> exchange(const Path& one, const Path& other) override {
    const std::lock_guard lock(mutex_);
    MT_TRY(step(one));
    if (!live_.contains(one) || !live_.contains(other)) return file_error(ENOENT, one);
    std::swap(live_[one], live_[other]);
    return {};
  }
  Result<> unlink(const Path& path) override {
    const std::lock_guard lock(mutex_);
    MT_TRY(step(path));
    if (*path.begin() == failed_journal_) return file_error(EROFS, path);
    live_.erase(path);
    return {};
  }
  Result<> make_folder(const Path& /*folder*/) override { return {}; }
  Result<> reserve(const Path& path, std::uint64_t bytes) override {
    const std::lock_guard lock(mutex_);
    const auto content = live_.contains(path) ? live_[path] : std::make_shared<Content>();
    const std::uint64_t held = std::max(content->bytes.size(), content->reserved);
    if (held >= bytes) return {};
    MT_TRY(step(path));
    if (space_of(*path.begin()).free_bytes < bytes - held) return file_error(ENOSPC, path);
    content->reserved = bytes;
    live_[path] = content;
    return {};
  }
  Result<FolderLockPtr> lock(const Path& /*folder*/, const FolderLockPtr& held) override {
    return held ? held : std::make_shared<FolderLock>();
  }
  Result<Mount> mount_of(const Path& folder) override {
    const std::lock_guard lock(mutex_);
    return unmounted_ == folder ? Mount{"/", "/" / folder} : Mount{"/" / folder, "/"};
  }
  Result<> sync_folder(const Path& folder) override {
    const std::lock_guard lock(mutex_);
    if (greedy) capacities_[*folder.begin()] -= space_of(*folder.begin()).free_bytes;
    MT_TRY(step(folder));
    if (*folder.begin() == failed_journal_) return file_error(EIO, folder);
    std::erase_if(durable_, [&](const auto& entry) { return entry.first.parent_path() == folder; });
    for (const auto& entry : live_) {
      if (entry.first.parent_path() == folder) durable_.insert(entry);
    }
    return {};
  }
  Result<std::vector<std::string>> list(const Path& folder) override {
    const std::lock_guard lock(mutex_);
    ++listings;
    std::vector<std::string> names;
    for (const auto& [path, content] : live_) {
      if (path.parent_path() == folder) names.push_back(path.filename());
    }
    return names;
  }
  Result<std::uint64_t> change_stamp(const Path& path) override {
    const auto lock = enter(path, Hang::folders);
    if (const int error = stat_errors_[*path.begin()]) return file_error(error, path);
    if (const auto file = live_.find(path); file != live_.end()) return file->second->stamp;
    if (path.has_extension() || path.filename() == "label") return file_error(ENOENT, path);
    return stamp_;
  }
  // Unlike `change_stamp`, it moves only with the folder's own files.
  Result<std::uint64_t> coarse_stamp(const Path& folder) override {
    if (auto looked = change_stamp(folder); !looked) return looked;
    const std::lock_guard lock(mutex_);
    std::uint64_t stamp = 1;
    for (const auto& [path, content] : live_) {
      if (!clock_stands && path.parent_path() == folder) stamp += mix64(hash_value(path) + content->stamp);
    }
    return stamp;
  }
  Result<Space> space(const Path& folder) override {
    ++space_calls;
    const auto lock = enter(folder, Hang::space);
    --space_calls;
    return space_of(folder);
  }

 private:
  static constexpr std::int64_t kForever = std::numeric_limits<std::int64_t>::max();

  struct Content {
    std::string bytes;
    std::string synced;
    std::uint64_t stamp = 1;
    std::uint64_t reserved = 0;
    std::set<std::uint64_t> holes{};
    std::set<std::uint64_t> bad_blocks{};
  };

  class Handle final : public File {
   public:
    Handle(MemoryFiles& files, const Path& path, std::shared_ptr<Content> content)
        : files_(files),
          disk_(*path.begin()),
          content_(std::move(content)),
          size_(content_->bytes.size()),
          stamp_(content_->stamp) {
      while (content_->holes.contains(released_)) released_ += kBlockBytes;
    }

    ~Handle() override { std::ignore = files_.enter(disk_, Hang::closes); }
    Handle(const Handle&) = delete;
    Handle& operator=(const Handle&) = delete;

    std::int64_t read(std::uint64_t offset, std::span<std::byte> into) override {
      auto lock = files_.enter(disk_, Hang::reads_and_writes);
      MT_CHECK(offset % kBlockBytes == 0 && into.size() % kBlockBytes == 0);
      if (files_.errors_[disk_] != 0) return -files_.errors_[disk_];
      if (disk_ == files_.unreadable_) return -EIO;
      const auto bad = content_->bad_blocks.lower_bound(offset);
      if (bad != content_->bad_blocks.end() && *bad < offset + into.size()) {
        ++files_.bad_reads;
        files_.released_.wait(lock, [&] { return files_.hangs_[disk_] != Hang::bad_blocks; });
        return -EIO;
      }
      if (disk_ == files_.cut_short_) into = into.first(kBlockBytes);
      if (offset > content_->bytes.size()) return 0;
      return content_->bytes.copy(reinterpret_cast<char*>(into.data()), into.size(), offset);
    }
    std::int64_t write(std::uint64_t offset, ByteView bytes) override {
      const auto lock = files_.enter(disk_, Hang::reads_and_writes);
      MT_CHECK(offset % kBlockBytes == 0 && bytes.size() % kBlockBytes == 0);
      if (!files_.step(disk_) || disk_ == files_.unwritable_) return -EIO;
      if (files_.errors_[disk_] != 0) return -files_.errors_[disk_];
      const std::uint64_t held = std::max(content_->bytes.size(), content_->reserved);
      if (offset + bytes.size() > held && files_.space_of(disk_).free_bytes < bytes.size()) return -ENOSPC;
      content_->bytes.resize(std::max(content_->bytes.size(), offset + bytes.size()));
      content_->bytes.replace(offset, bytes.size(), text_of(bytes));
      content_->stamp = files_.stamp_;
      files_.written_bytes += bytes.size();
      return std::ssize(bytes);
    }
    Result<> sync() override {
      const auto lock = files_.enter(disk_, Hang::syncs);
      MT_TRY(files_.step(disk_));
      if (files_.errors_[disk_] != 0) return file_error(files_.errors_[disk_], disk_);
      content_->synced = content_->bytes;
      return {};
    }
    [[nodiscard]] std::uint64_t size_when_opened() const override { return size_; }
    [[nodiscard]] std::uint64_t stamp_when_opened() const override { return stamp_; }
    [[nodiscard]] std::uint64_t released_bytes() const override { return released_; }
    [[nodiscard]] int descriptor() const override { return files_.threaded ? 0 : -1; }

   private:
    MemoryFiles& files_;
    Path disk_;
    std::shared_ptr<Content> content_;
    std::uint64_t size_;
    std::uint64_t stamp_;
    std::uint64_t released_ = 0;
  };

  std::unique_lock<std::mutex> enter(const Path& path, Hang call) {
    std::unique_lock lock(mutex_);
    released_.wait(lock, [&] { return hangs_[*path.begin()] != call; });
    return lock;
  }

  Result<> step(const Path& path) {
    if (--steps_left_ < 0) return file_error(EIO, path);
    ++stamp_;
    return {};
  }

  Space space_of(const Path& disk) {
    const std::uint64_t total = capacities_.emplace(disk, std::uint64_t{1} << 40).first->second;
    std::uint64_t used = 0;
    for (const auto& [path, content] : live_)
      used += *path.begin() == disk
                  ? std::max(content->bytes.size(), content->reserved) - (content->holes.size() * kBlockBytes)
                  : 0;
    Space space = spaces_[disk];
    space.total_bytes = total;
    space.free_bytes = total - std::min(total, used);
    return space;
  }

  std::mutex mutex_;
  std::map<Path, std::shared_ptr<Content>> live_;  // A path's first part names its disk.
  std::map<Path, std::shared_ptr<Content>> durable_;
  std::map<Path, int> errors_;
  std::map<Path, Hang> hangs_;
  std::condition_variable released_;
  Path unwritable_;
  Path unreadable_;
  Path unmounted_;
  Path failed_journal_;
  Path cut_short_;
  std::map<Path, Space> spaces_;
  std::map<Path, int> create_errors_;
  std::map<Path, int> stat_errors_;
  std::map<Path, std::uint64_t> capacities_;
  std::int64_t steps_left_ = kForever;
  std::uint64_t stamp_ = 1;
  std::atomic<bool> out_of_descriptors_ = false;
};

}  // namespace microtome::store
