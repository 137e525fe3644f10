#include "store/disk.h"

#include <spdlog/spdlog.h>

namespace microtome::store {
namespace {

// A disk fails at this many strikes. A good read forgives one, so scattered bad blocks do not fail it.
constexpr int kMaxStrikes = 64;
constexpr int kReadStrikes = 4;
constexpr Duration kLongestRetry = 1h;
constexpr Duration kRefreshPatience = 250ms;
constexpr std::size_t kMaxPutOffRemovals = 65536;
constexpr std::uint64_t kMaxNoteBytes = 4 * kMiB;

}  // namespace

Draft::~Draft() {
  if (!published_) std::ignore = files_.unlink(path_);
}

Result<> Draft::publish(const Path& target) {
  MT_TRY(files_.rename(path_, target));
  published_ = true;
  return files_.sync_folder(target.parent_path());
}

Disk::State Disk::state() const {
  if (foreign_) return State::foreign;
  if (!mounted_ || strikes_ >= kMaxStrikes || timed_out_ || files_.hung()) return State::failed;
  return full_ ? State::full : State::ok;
}

bool Disk::unchanged(Look look) {
  if (!mounted_ || state() == State::failed || hung()) return false;
  FileSystem& files = *context_.files;
  note_space(files.space(root_));
  if (files.change_stamp(root_ / "label") != label_stamp_.load()) return false;
  const auto stamp = files.change_stamp(root_ / "segments");
  return stamp == segments_stamp_.load() || (stamp && own_change_ && look == Look::glance);
}

void Disk::refresh() {
  // By the system clock, because ThreadSanitizer does not know the call that waits by the steady one.
  const std::unique_lock lock(mutex_, std::chrono::system_clock::now() + kRefreshPatience);
  if (!lock) return;
  if (timed_out_.exchange(false) || hung()) {
    unmount({Code::unavailable, "it does not answer"});
    return;
  }
  const std::uint64_t label_stamp = files_.change_stamp(root_ / "label").value_or(0);
  const bool relabelled = label_stamp_ != label_stamp;
  if (!mounted_ && !relabelled && Clock::now() < retry_at_) return;
  if (relabelled) {  // So `unchanged` stays false until the disk has been listed again.
    segments_stamp_ = 0;
    own_change_ = false;
  }
  label_stamp_ = label_stamp;
  if (mounted_ && strikes_ >= kMaxStrikes) {
    unmount({Code::internal, "too many I/O errors"});
    return;
  }

  Result<> outcome = mounted_ && !relabelled && label_stamp != 0 ? list_segments() : mount();
  if (!outcome && outcome.error().code == Code::not_found) outcome = mount();
  // A lack of descriptors or memory is no fault of the disk.
  if (!outcome && (outcome.error().code != Code::overloaded || !mounted_)) unmount(outcome.error());
  if (mounted_) check_space();
}

Result<> Disk::mount() {
  const Path label_path = root_ / "label";
  const auto label = std::move(read_notes({&label_path, 1}).front());
  foreign_ = label ? label->cluster_id != context_.cluster_id : label.error().code == Code::invalid;
  if (foreign_) return fail(Code::invalid, "it is labelled for another cluster or a later format");
  const bool blank = !label && (label.error().code == Code::not_found || label.error().code == Code::damaged);
  if (!label && !blank) return std::unexpected(label.error());

  for (const char* folder : {"drafts", "segments", "notes"}) MT_TRY(files_.make_folder(root_ / folder));
  if (!mounted_) {
    for (const auto& name : MT_TRY(files_.list(root_ / "drafts")))
      MT_TRY(files_.unlink(root_ / "drafts" / name));
  }
  if (blank && mounted_)
    spdlog::warn("disk {} has lost its label, and is taken into use again", root_.string());
  // A disk that has failed must show that it can write before an ingest depends on it.
  if (blank || (!mounted_ && retry_at_ != Time{})) {
    MT_TRY(write_note(label_path, {context_.cluster_id, "label", ""}));
  }
  MT_TRY(list_segments());
  if (!mounted_.exchange(true)) strikes_ = 0;
  return {};
}

Result<> Disk::list_segments() {
  const std::uint64_t stamp = MT_TRY(files_.change_stamp(root_ / "segments"));
  if (mounted_ && stamp == segments_stamp_) return {};
  std::vector<SegmentName> names;
  for (const std::string& text : MT_TRY(files_.list(root_ / "segments"))) {
    const auto name = SegmentName::parse(text);
    if (name && removed_meanwhile_.contains(name->version)) {
      MT_TRY(files_.unlink(path_of(*name)));
    } else if (name) {
      names.push_back(*name);
    }
  }
  // A process that was killed may have left an entry that is visible but not yet durable.
  if (!mounted_ && !(names.empty() && removed_meanwhile_.empty()))
    MT_TRY(files_.sync_folder(root_ / "segments"));
  removed_meanwhile_.clear();
  context_.inventory.reconcile(number_, std::move(names));
  segments_stamp_ = stamp;
  own_change_ = false;
  return {};
}

void Disk::unmount(const Error& why) {
  if (mounted_ || retry_at_ == Time{})
    spdlog::error("disk {} is out of use: {}", root_.string(), why.message);
  const bool was_mounted = mounted_.exchange(false);
  if (was_mounted) context_.inventory.note_loss();
  context_.inventory.reconcile(number_, {});
  retry_at_ = Clock::now() + (why.code == Code::internal ? retry_after_ : 1s);
  if (was_mounted && why.code == Code::internal) retry_after_ = std::min(2 * retry_after_, kLongestRetry);
}

void Disk::note_space(const Result<Space>& space) {
  if (!space) return;
  free_bytes_ = space->free_bytes;
  // The reserve lets open segments be sealed, and notes be written.
  full_ = space->free_bytes <= std::min<std::uint64_t>(space->total_bytes / 8, 256 * kMiB);
}

void Disk::observe(const Operation& operation) {
  if (operation.late) return;
  if (operation.result == -ETIMEDOUT || (operation.result < 0 && operation.is_write)) {
    observe(file_error(static_cast<int>(-operation.result), root_).error());
  } else if (operation.result < 0) {
    strikes_ += kReadStrikes;
  } else if (strikes_ > 0 && strikes_ < kMaxStrikes) {
    --strikes_;
  }
}

void Disk::observe(const Error& error) {
  if (error.code == Code::internal) strikes_ += kMaxStrikes;
  if (error.code == Code::unavailable && mounted_) timed_out_ = true;
  if (error.code == Code::overloaded) full_ = true;  // Until the next `check_space`.
}

Result<std::unique_ptr<Draft>> Disk::draft() {
  Path path = root_ / "drafts" / fmt::format("{:016x}", context_.inventory.next_serial());
  auto file = MT_TRY(files_.create(path));
  return std::make_unique<Draft>(files_, std::move(path), std::move(file));
}

Result<> Disk::publish(Draft& draft, const SegmentName& name) {
  MT_TRY(files_.sync(draft.file(), root_));
  const std::lock_guard lock(mutex_);
  if (!mounted_) return fail(Code::unavailable, "disk {} has failed", root_.string());
  if (auto published = draft.publish(path_of(name)); !published) {
    std::ignore = files_.unlink(path_of(name));  // Or a later listing would take it as durable.
    return published;
  }
  context_.inventory.add(name, number_);
  own_change_ = true;
  return {};
}

Result<> Disk::remove(std::span<const SegmentPtr> segments) {
  const std::lock_guard lock(mutex_);
  return remove_locked(segments);
}

Result<> Disk::remove(VersionId version) {
  const std::lock_guard lock(mutex_);
  if (!mounted_ && !foreign_ && removed_meanwhile_.size() < kMaxPutOffRemovals)
    removed_meanwhile_.insert(version);
  return remove_locked(context_.inventory.version(version).segments);
}

Result<> Disk::remove_locked(std::span<const SegmentPtr> segments) {
  bool changed = false;
  for (const SegmentPtr& segment : segments) {
    if (segment->disk != number_) continue;
    context_.inventory.retire(segment);
    segments_stamp_ = 0;  // If the file stays, the next listing finds it again.
    MT_TRY(files_.unlink(path_of(segment->name)));
    own_change_ = changed = true;
  }
  return changed ? files_.sync_folder(root_ / "segments") : Result<>{};
}

Result<> Disk::write_note(const Path& path, const Note& note) {
  const Bytes bytes = encode_note(note);
  if (bytes.size() > kMaxNoteBytes)
    return fail(Code::invalid, "a note may have {} bytes at most", kMaxNoteBytes);
  const auto file = MT_TRY(draft());
  Operation write{.file = file->file(), .is_write = true, .buffer = Blocks(block_ceil(bytes.size()))};
  write.disk = number_;
  write.priority = Priority::slice;  // It is small, and a commit waits for it.
  write.bytes = block_ceil(bytes.size());
  std::ranges::fill(write.data(), std::byte{});
  std::ranges::copy(bytes.view(), write.data().begin());
  context_.io.run({&write, 1});
  if (!write.complete()) return file_error(write.result < 0 ? static_cast<int>(-write.result) : ENOSPC, path);
  MT_TRY(files_.sync(file->file(), path));
  return file->publish(path);
}

std::vector<Result<Note>> Disk::read_notes(std::span<const Path> paths) {
  std::vector<Result<Note>> notes(paths.size());
  std::vector<Operation> reads(paths.size());
  for (std::size_t i = 0; i < paths.size(); ++i) {
    auto file = files_.open(paths[i]);
    if (!file) {
      notes[i] = std::unexpected(file.error());
      continue;
    }
    reads[i].disk = number_;
    reads[i].bytes = block_ceil(std::clamp<std::uint64_t>((*file)->size_when_opened(), 1, kMaxNoteBytes));
    reads[i].file = *std::move(file);
  }
  context_.io.run(reads);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!notes[i]) continue;
    if (reads[i].late || reads[i].result < 0) {
      notes[i] = file_error(reads[i].late ? ECANCELED : static_cast<int>(-reads[i].result), paths[i]);
    } else {
      notes[i] = parse_note(reads[i].data().first(reads[i].result));
    }
  }
  return notes;
}

}  // namespace microtome::store
