#include "store/notes.h"

#include <openssl/sha.h>

#include <future>

namespace microtome::store {
namespace {

constexpr std::size_t kCopies = 2;
constexpr std::size_t kReadBatch = 32;

// A key may be any text, so its file is named by a hash.
struct KeyHash {
  explicit KeyHash(const std::string& key) {
    SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(),
           reinterpret_cast<unsigned char*>(words.data()));
  }
  [[nodiscard]] std::string file_name() const {
    return fmt::format("{:016x}{:016x}.note", words[0], words[1]);
  }

  std::array<std::uint64_t, SHA256_DIGEST_LENGTH / 8> words{};
};

}  // namespace

Result<> Notes::put(const std::string& key, const std::string& value) {
  const KeyHash hash(key);
  const std::lock_guard lock(mutex_of(hash.file_name()));
  std::size_t copies = 0;
  std::size_t healthy = 0;
  std::vector<Disk*> others;
  Error error{Code::unavailable, "no disk of the node can be written"};
  for (std::size_t i = 0; i < disks_.size(); ++i) {
    Disk& disk = disks_[(hash.words[3] % disks_.size() + i) % disks_.size()];
    if (!disk.changeable()) continue;
    if (copies == kCopies) {
      others.push_back(&disk);
      continue;
    }
    const bool was_healthy = disk.state() == Disk::State::ok;
    const auto written =
        disk.write_note(disk.notes_folder() / hash.file_name(), {context_.cluster_id, key, value});
    if (written) {
      ++copies;
    } else {
      error = written.error();
      disk.observe(error);
    }
    // A disk that this write found hung is not owed a copy.
    if (written || (was_healthy && error.code != Code::unavailable)) ++healthy;
  }
  // A copy from when another disk was out of use.
  std::ignore = remove_from(std::move(others), hash.file_name());
  if (copies < std::clamp<std::size_t>(healthy, 1, kCopies)) return std::unexpected(error);
  return {};
}

Result<> Notes::remove(const std::string& key) {
  const KeyHash hash(key);
  const std::lock_guard lock(mutex_of(hash.file_name()));
  std::vector<Disk*> disks;
  for (Disk& disk : disks_) {
    if (disk.changeable()) disks.push_back(&disk);
  }
  return remove_from(std::move(disks), hash.file_name());
}

Result<> Notes::remove_from(std::vector<Disk*> disks, const std::string& name) {
  if (disks.empty()) return {};
  const auto holders = try_at_once(context_.file_calls, [&files = *context_.files, disks, name]() mutable {
    std::erase_if(disks, [&](const Disk* disk) {
      const auto found = files.change_stamp(disk->notes_folder() / name);
      return !found && found.error().code == Code::not_found;
    });
    return disks;
  });
  Result<> outcome;
  for (Disk* disk : holders.value_or(disks)) {
    if (auto removed = remove_from(*disk, name); !removed) outcome = std::move(removed);
  }
  return outcome;
}

Result<> Notes::remove_from(Disk& disk, const std::string& name) {
  const Path path = disk.notes_folder() / name;
  if (const auto found = disk.files().change_stamp(path); !found && found.error().code == Code::not_found) {
    return {};
  }
  MT_TRY(disk.files().unlink(path));
  return disk.files().sync_folder(disk.notes_folder());
}

void Notes::refresh() {
  const std::lock_guard lock(mutex_);
  std::vector<std::future<Result<>>> rereads;
  for (Disk& disk : disks_) {
    Shelf& shelf = shelves_[disk.number()];
    const auto stamp =
        disk.mounted() ? disk.files().change_stamp(disk.notes_folder()) : Result<std::uint64_t>(0);
    if (!disk.mounted() || !stamp) {
      shelf = {};
    } else if (*stamp != shelf.stamp) {
      shelf.stamp = 0;
      rereads.push_back(std::async(std::launch::async | std::launch::deferred,
                                   [this, &disk, &shelf] { return reread(disk, shelf); }));
    }
  }
  // A shelf that could not be read stays as it was, and is tried again next time.
  for (const auto& each : rereads) each.wait();
}

std::vector<std::pair<std::string, std::string>> Notes::under(std::string_view prefix) {
  refresh();
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<std::string, std::string>> notes;
  for (const Shelf& shelf : shelves_) {
    for (const auto& [name, copy] : shelf.copies) {
      if (copy.note && copy.note->key.starts_with(prefix))
        notes.emplace_back(copy.note->key, copy.note->value);
    }
  }
  return notes;
}

bool Notes::all_read(const Disk& disk) {
  const std::lock_guard lock(mutex_);
  return shelves_[disk.number()].stamp != 0;
}

Notes::Copy Notes::last_read(const Disk& disk, const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto& copies = shelves_[disk.number()].copies;
  const auto found = copies.find(name);
  return found == copies.end() ? Copy() : found->second;
}

// Another disk's copy may be the older, so it replaces only one whose bytes are known to be wrong.
Result<> Notes::scrub(Disk& disk, const std::string& name, const Copy& known) {
  if (!name.ends_with(".note")) return {};
  const Path path = disk.notes_folder() / name;
  const std::lock_guard writing(mutex_of(name));
  const auto stamp = disk.files().change_stamp(path);
  const auto note = disk.read_note(path);
  if (note) {
    const std::lock_guard lock(mutex_);
    if (stamp && note->cluster_id == context_.cluster_id)
      shelves_[disk.number()].copies[name] = {*stamp, *note};
    return {};
  }
  if (note.error().code != Code::damaged && note.error().code != Code::internal)
    return std::unexpected(note.error());
  if (known.note && stamp == known.stamp && disk.changeable() && disk.write_note(path, *known.note))
    return {};
  for (Disk& other : disks_) {
    if (note.error().code != Code::damaged || !disk.changeable() || !other.mounted()) continue;
    const auto copy = other.read_note(other.notes_folder() / name);
    if (copy && disk.write_note(path, *copy)) break;
  }
  const std::lock_guard lock(mutex_);
  Shelf& shelf = shelves_[disk.number()];
  const auto forgotten = shelf.copies.extract(name);
  shelf.stamp = 0;
  if (forgotten && forgotten.mapped().note) context_.inventory.note_loss();
  return {};
}

Result<> Notes::reread(Disk& disk, Shelf& shelf) {
  Shelf fresh{.stamp = MT_TRY(disk.files().change_stamp(disk.notes_folder()))};
  const Path folder = disk.notes_folder();
  std::vector<std::string> names = MT_TRY(disk.files().list(folder));
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".note"); });
  std::ranges::sort(names);
  const auto stamps = disk.files().change_stamps(folder, names);
  std::vector<Path> changed;
  for (std::size_t i = 0; i < names.size(); ++i) {
    auto known = shelf.copies.find(names[i]);
    if (known != shelf.copies.end() && known->second.stamp == stamps[i]) {
      fresh.copies.insert(fresh.copies.end(), shelf.copies.extract(known));
    } else {
      fresh.copies.try_emplace(fresh.copies.end(), names[i], stamps[i]);
      changed.push_back(folder / names[i]);
    }
  }
  for (std::size_t first = 0; first < changed.size(); first += kReadBatch) {
    const auto paths = std::span(changed).subspan(first, std::min(kReadBatch, changed.size() - first));
    auto notes = disk.read_notes(paths);
    for (std::size_t i = 0; i < paths.size(); ++i) {
      Copy& copy = fresh.copies[paths[i].filename()];
      if (notes[i]) {
        if (notes[i]->cluster_id == context_.cluster_id) copy.note = *std::move(notes[i]);
      } else if (notes[i].error().code != Code::damaged && notes[i].error().code != Code::invalid) {
        // The read failed, so what was last read stands, and the next call tries again.
        copy = {.note = shelf.copies[paths[i].filename()].note};
        fresh.stamp = 0;
      }
    }
  }
  shelf = std::move(fresh);
  return {};
}

}  // namespace microtome::store
