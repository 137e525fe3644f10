#include "store/disk_records.h"

#include <algorithm>
#include <charconv>

namespace microtome::store {
namespace {

constexpr int kCopies = 2;
constexpr std::size_t kIdDigits = 16;

std::string file_name(const Records::Name& name) { return fmt::format("{:016x}-{}", name.version, name.tag); }

std::optional<Records::Name> parse_name(const std::string& text) {
  if (text.size() <= kIdDigits || text[kIdDigits] != '-') return std::nullopt;
  Records::Name name{.tag = text.substr(kIdDigits + 1)};
  const char* end = text.data() + kIdDigits;
  return std::from_chars(text.data(), end, name.version, 16).ptr == end ? std::optional(name) : std::nullopt;
}

}  // namespace

bool DiskRecords::note_copy(const Disk& disk, const std::string& file, bool good) {
  const std::lock_guard lock(mutex_);
  return good ? bad_.erase({disk.id(), file}) > 0 : bad_.emplace(disk.id(), file).second;
}

Result<> DiskRecords::write(Disk& disk, const Note& note) {
  if (!disk.changeable()) return fail(Code::unavailable, "disk {} cannot be written", disk.root().string());
  auto written = disk.files().make_folder(disk.records_folder());
  if (written) written = disk.write_note(disk.records_folder() / note.key, note);
  if (written) {
    note_copy(disk, note.key, true);
  } else {
    disk.observe(written.error());
  }
  return written;
}

Result<Note> DiskRecords::read_from(Disk& disk, const std::string& file) {
  auto note = disk.read_note(disk.records_folder() / file);
  if (note && (note->cluster_id != context_.cluster_id || note->key != file))
    note = fail(Code::damaged, "it is another record");
  const bool bad = !note && (note.error().code == Code::damaged || note.error().code == Code::internal);
  if ((note || bad) && note_copy(disk, file, !bad)) context_.inventory.note_loss();
  return note;
}

Result<> DiskRecords::scrub(Disk& disk, const std::string& file) {
  if (!parse_name(file)) return {};
  const auto note = read_from(disk, file);
  if (note || note.error().code == Code::not_found) return {};
  for (Disk& other : disks_) {
    if (&other == &disk || !other.mounted()) continue;
    if (const auto copy = read_from(other, file); copy && write(disk, *copy)) return {};
  }
  return std::unexpected(note.error());
}

Result<> DiskRecords::put(const Name& name, const std::string& text, bool anywhere) {
  const auto segments = context_.inventory.version(name.version).segments;
  Error error{Code::not_found, "the node holds nothing of that version"};
  int copies = 0;
  for (std::size_t k = 0; k < disks_.size() && copies < kCopies; ++k) {
    Disk& disk = disks_[(name.version % disks_.size() + k) % disks_.size()];
    const auto is_here = [&](const SegmentPtr& segment) { return segment->disk == disk.number(); };
    // A full disk has a margin left. If that has gone too, half of its reserve is kept for notes.
    const bool stands_in = anywhere && segments.empty() && disk.changeable() &&
                           (disk.free_bytes() > 2 * text.size() || disk.can_spare(2 * text.size()));
    if (!stands_in && std::ranges::none_of(segments, is_here)) continue;
    if (auto written = write(disk, {context_.cluster_id, file_name(name), text})) {
      ++copies;
    } else {
      error = std::move(written).error();
    }
  }
  if (copies == 0) return std::unexpected(error);
  return {};
}

Result<std::string> DiskRecords::read(const Name& name) {
  for (Disk& disk : disks_) {
    if (!disk.mounted()) continue;
    if (auto note = read_from(disk, file_name(name))) return std::move(note->value);
  }
  return fail(Code::damaged, "no copy of the record {} can be read", file_name(name));
}

// The folder is not synced. A record that a power cut brings back is outranked by whatever replaced it.
Result<> DiskRecords::remove(const Name& name) {
  Result<> outcome;
  for (Disk& disk : disks_) {
    if (!disk.changeable()) continue;
    if (auto removed = disk.remove_note(disk.records_folder() / file_name(name)); !removed)
      outcome = std::move(removed);
  }
  return outcome;
}

Result<std::vector<std::string>> DiskRecords::files_of(Disk& disk) {
  if (!disk.mounted()) return fail(Code::unavailable, "disk {} has failed", disk.root().string());
  auto files = disk.files().list(disk.records_folder());
  return !files && files.error().code == Code::not_found ? std::vector<std::string>() : files;
}

std::vector<Records::Name> DiskRecords::list() {
  std::vector<Name> names;
  for (Disk& disk : disks_) {
    const auto files = files_of(disk).value_or(std::vector<std::string>());
    const std::lock_guard lock(mutex_);
    for (const std::string& file : files) {
      if (bad_.contains({disk.id(), file}) || disk.unconfirmed(disk.records_folder() / file)) continue;
      if (auto name = parse_name(file)) names.push_back(*std::move(name));
    }
  }
  return names;
}

}  // namespace microtome::store
