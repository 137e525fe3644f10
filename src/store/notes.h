// Small named records, each a file on two disks. Thread-safe. Every method may block.
#pragma once

#include <map>
#include <mutex>

#include "store/disk.h"

namespace microtome::store {

class Notes {
 public:
  Notes(Context& context, Disks& disks) : context_(context), disks_(disks), shelves_(disks.size()) {}

  // As in Store.
  Result<> put(const std::string& key, const std::string& value);
  Result<> remove(const std::string& key);
  std::vector<std::pair<std::string, std::string>> under(std::string_view prefix);
  // Reads the files that have changed, as `under` does first.
  void refresh();
  // Whether the last `refresh` could list and read the disk's notes.
  bool all_read(const Disk& disk);

  // What was last read from one file. A file is read again only when it has changed.
  struct Copy {
    std::uint64_t stamp = 0;
    std::optional<Note> note;  // None if it is damaged.
  };
  Copy last_read(const Disk& disk, const std::string& name);
  // Reads the file afresh. If it is bad, it is written again as it was `known`, unless it has changed since,
  // or from another disk's copy, or else is a loss. Fails as `unavailable` if the read hung.
  Result<> scrub(Disk& disk, const std::string& name, const Copy& known);

 private:
  struct Shelf {
    std::uint64_t stamp = 0;
    std::map<std::string, Copy> copies;  // By file name.
  };

  std::mutex& mutex_of(const std::string& name) {
    return key_mutexes_.at(std::hash<std::string>()(name) % key_mutexes_.size());
  }
  Result<> reread(Disk& disk, Shelf& shelf);
  // Takes the note off those of the disks that have it.
  Result<> remove_from(std::vector<Disk*> disks, const std::string& name);
  Result<> remove_from(Disk& disk, const std::string& name);

  Context& context_;
  Disks& disks_;
  std::array<std::mutex, 16> key_mutexes_;  // Orders the changes to one key.
  std::mutex mutex_;                        // Guards the shelves.
  std::vector<Shelf> shelves_;
};

}  // namespace microtome::store
