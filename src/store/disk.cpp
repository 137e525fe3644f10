#include "store/disk.h"

#include <spdlog/spdlog.h>

#include <random>

namespace microtome::store {
namespace {

// At this many strikes the label is read again, and the disk fails if that cannot be read either. So bad
// blocks do not fail it, however many reads meet them. A good read forgives one.
constexpr int kMaxStrikes = 64;
constexpr int kReadStrikes = 4;
constexpr Duration kRefreshPatience = 250ms;
// Listing a segment takes under a microsecond, so the paced listings of eight disks take a thousandth of a core.
constexpr Duration kRestForEachListed = 5ms;
constexpr std::array kFolders{"drafts", "segments", "notes"};

bool is_draft_name(std::string_view name) {
  return name.size() == 16 && name.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::uint64_t random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

// The process or the machine lacks something, which says nothing of the disk.
bool is_shortage(const Error& error) {
  return error.code == Code::overloaded && error.os_error != ENOSPC && error.os_error != EDQUOT;
}

}  // namespace

Disk::State Disk::state() const {
  const State state = state_by_calls();
  return loses_repairs() ? std::max(state, State::read_only) : state;
}

Disk::State Disk::state_by_calls() const {
  if (foreign_) return State::foreign;
  if (!mounted_ || timed_out_ || files_.hung()) return State::failed;
  if (const auto fault = writing_.fault())
    return fault->code == Code::overloaded ? State::full : State::read_only;
  return full_ ? State::full : State::ok;
}

std::string Disk::problem() const {
  if (const auto fault = (mounted_ ? writing_ : use_).fault()) return fault->message;
  return loses_repairs() ? "it does not give back the copies that repair writes to it. Replace it" : "";
}

std::uint64_t Disk::room_bytes() const {
  const auto fault = writing_.fault();
  return changeable() && !full_ && (!fault || is_shortage(*fault)) ? room_bytes_.load() : 0;
}

bool Disk::locked_by_another() const { return use_.fault().value_or(Error{}).code == Code::conflict; }

std::optional<LabelledDisk> Disk::identify() {
  const auto label = read_label().value_or(std::nullopt);
  if (!label || label->node != context_.node) return std::nullopt;
  return LabelledDisk{root_, label->disk_id, label->disks};
}

bool Disk::unchanged(Look look) {
  if (!mounted_ || state() == State::failed || hung()) return false;
  FileSystem& files = *context_.files;
  note_space(files.space(root_));
  if (recheck_ || label_due(look) || writing_.trial_due(Clock::now())) return false;
  if (look == Look::thorough && flaws_unsaved()) return false;
  if (files.change_stamp(root_ / "label") != label_stamp_.load()) return false;
  const auto stamp = files.coarse_stamp(root_ / "segments");
  return stamp && segments_stamp_ != 0 && (changing_ || stamp == segments_stamp_.load());
}

bool Disk::take_listing_turn() {
  const Time now = Clock::now();
  Time due = listing_due_;
  return mounted_ && now >= due && listing_due_.compare_exchange_strong(due, now + listing_interval_);
}

// What is wrong with a disk that cannot be listed is for `refresh` to find.
void Disk::relist() {
  const std::lock_guard lock(mutex_);
  if (!mounted_ || files_.change_stamp(root_ / "label") != label_stamp_.load()) return;
  if (!list_segments(true)) doubt_segments();
}

void Disk::refresh(Look look) {
  // By the system clock, because ThreadSanitizer does not know the call that waits by the steady one.
  const std::unique_lock lock(mutex_, std::chrono::system_clock::now() + kRefreshPatience);
  if (!lock) return;
  if (timed_out_.exchange(false) || hung()) {
    unmount({Code::unavailable, "it does not answer"});
    return;
  }
  // A new disk, which has no label, must not pass for the old one, whose label could not be looked at.
  const auto stamp = files_.change_stamp(root_ / "label");
  const std::uint64_t label_stamp = stamp ? *stamp : static_cast<std::uint64_t>(stamp.error().code);
  const bool relabelled = label_stamp_ != label_stamp;
  const bool waiting = use_.fault() && !use_.trial_due(Clock::now()) && !locked_by_another();
  if (waiting && !relabelled) return;
  if (relabelled) doubt_segments();  // So `unchanged` stays false until the disk has been listed again.
  label_stamp_ = label_stamp;

  if (mounted_) check_space();
  const bool doubt = recheck_.exchange(false) || label_due(look) || writing_.trial_due(Clock::now());
  const bool same = mounted_ && !relabelled && stamp.has_value();
  Result<> outcome = same && !doubt ? list_segments() : mount();
  if (!outcome && outcome.error().code == Code::not_found) outcome = mount();
  listed_ = outcome.has_value();
  if (!outcome && outcome.error().code == Code::overloaded && mounted_) {
    observe(outcome.error());  // A lack of descriptors or memory leaves what is open readable.
  } else if (!outcome) {
    unmount(outcome.error());
  } else if (look == Look::thorough && flaws_unsaved()) {
    save_flaws();
  }
  note_dependability();
}

// Takes the disk into use for reading and, if it passes a trial, for writing.
Result<> Disk::mount() {
  foreign_ = false;
  strikes_ = 0;
  label_read_ = Clock::now();
  auto read = read_label();
  // The label's own sector may be what has gone bad. One that has changed since it was read may be another's.
  if (!read && read.error().code == Code::internal && known_label_ == label_stamp_ && write_label(true))
    read = read_label();
  foreign_ = !read && read.error().code == Code::invalid;
  const std::optional<Label> label = MT_TRY(std::move(read));
  if (!label && needs_label_) {
    return fail(
        Code::not_found,
        "it has no label, and the node's folder does not list it. Mount it, or repeat `join` for a new one");
  }
  const std::uint64_t labelled_id = label ? label->disk_id : 0;
  const bool mine = labelled_id != 0 && label && label->node == context_.node;
  if (labelled_id != id_) claimed_ = false;
  // A network file system may keep locks apart by machine. The node that took the disk last then keeps it.
  if (claimed_ && !mine) return fail(Code::conflict, "another node has taken the folder");
  const DiskList listed_disks = mine ? label->disks : DiskList();
  const bool later = !context_.disks.paths.empty() && listed_disks.stamp_ms > context_.disks.stamp_ms;
  if (later && listed_disks.paths != context_.disks.paths) {
    return fail(Code::invalid,
                "it lists other disks for this node than the node's folder does. Restart the node");
  }
  auto locked = files_.lock(root_, lock_);
  if (!locked && locked.error().code == Code::not_found)
    return fail(Code::not_found,
                "its folder is missing. Mount the disk, or make an empty folder for a new one");
  if (!locked) return std::unexpected(locked.error());
  const bool another_folder = *locked != lock_;
  if (another_folder) {
    set_segments_aside();  // Their open files are those of the folder that was here before.
    files_.unlock(std::exchange(lock_, *std::move(locked)));
  }
  if (another_folder || (!label && !files_.change_stamp(root_ / "drafts"))) ++generation_;
  if (labelled_id != 0 ? labelled_id != id_ : another_folder) {
    id_ = labelled_id != 0 ? labelled_id : random_id();
    if (mine && joined_id_ == 0 && listed_disks == context_.disks) joined_id_ = labelled_id;
    const std::lock_guard lock(trust_mutex_);
    if (labelled_id != 0) unconfirmed_.clear();
  }
  known_label_ = label ? std::optional(label_stamp_.load()) : std::nullopt;
  if (another_folder || !label || writing_.fault()) reserve_.forget();
  check_space();

  Result<> prepared;
  if (!writing_.fault() || writing_.trial_due(Clock::now()) || another_folder || !label) {
    prepared =
        prepare(label.has_value(), later || (mine && !label->outdated && listed_disks == context_.disks));
    if (prepared && !label && (mounted_ || use_.fault()))
      spdlog::warn("disk {} had no label, and is taken into use as a new disk", root_.string());
    if (prepared) {
      writing_.regain(Clock::now());
      claimed_ = true;
    }
  }
  if (!prepared && prepared.error().code == Code::unavailable) return prepared;
  if (!prepared) observe(prepared.error());
  if (auto listed = list_segments(); !listed) return prepared ? listed : prepared;
  if (another_folder) {
    context_.inventory.recall(number_, std::exchange(flaws_aside_, {}));
    context_.inventory.recall(number_, load_flaws());
  }
  if (!mounted_.exchange(true)) context_.inventory.note_loss();
  note_dependability();
  use_.regain(Clock::now());
  return {};
}

// None if the label is absent or damaged. Fails as `invalid` if the folder is somebody else's.
Result<std::optional<Label>> Disk::read_label() {
  const Path path = root_ / "label";
  const auto label = [&]() -> Result<Label> {
    return parse_label(MT_TRY(std::move(read_files({&path, 1}).front())).view());
  }();
  if (label && label->cluster_id == context_.cluster_id) return *label;
  if (label || label.error().code == Code::invalid)
    return fail(Code::invalid, "it is labelled for another cluster or a later format");
  const bool damaged = label.error().code == Code::damaged;
  if (!damaged && label.error().code != Code::not_found) return std::unexpected(label.error());
  // The folders are made before any file, so without them a label or a draft cannot be this program's.
  const auto present = [&](const char* folder) { return files_.change_stamp(root_ / folder).has_value(); };
  if (std::ranges::all_of(kFolders, present)) return std::nullopt;
  const auto drafts = files_.list(root_ / "drafts");
  if (!drafts && drafts.error().code != Code::not_found) return std::unexpected(drafts.error());
  const bool has_drafts = drafts && !drafts->empty();
  if (damaged || has_drafts)
    return fail(Code::invalid, "it holds a {} that Microtome did not write",
                damaged ? "label" : "folder of drafts");
  return std::nullopt;
}

Result<> Disk::write_label(bool even_if_full) {
  const Bytes label = encode_label(context_.cluster_id, context_.node, id_, context_.disks);
  return even_if_full ? replace_even_if_full(root_ / "label", label.view())
                      : replace_file(root_ / "label", label.view());
}

// Everything that taking a disk into use writes. A `current` label says all that this node would.
Result<> Disk::prepare(bool labelled, bool current) {
  MT_TRY(context_.mounts.admit(root_, MT_TRY(files_.mount_of(root_)), labelled, id_));
  needs_label_ = false;
  for (const char* folder : kFolders) MT_TRY(files_.make_folder(root_ / folder));
  if (!mounted_) {
    for (const auto& name : MT_TRY(files_.list(root_ / "drafts"))) {
      if (is_draft_name(name)) MT_TRY(files_.unlink(root_ / "drafts" / name));
    }
    // The last process may have left a note or a record that is visible but not durable.
    for (const Path& folder : {notes_folder(), records_folder()}) {
      if (labelled && files_.change_stamp(folder)) MT_TRY(files_.sync_folder(folder));
    }
  }
  if (labelled) reserve_.renew();  // On a full disk the label needs it.
  // A disk that has failed must show that it can write before an ingest depends on it.
  if (!current || writing_.fault() || use_.fault()) MT_TRY(write_label(!current));
  reserve_.renew();
  if (!synced_) doubt_segments();
  return {};
}

Result<> Disk::list_segments(bool forced) {
  const std::uint64_t stamp = MT_TRY(files_.coarse_stamp(root_ / "segments"));
  if (!forced && mounted_ && stamp == segments_stamp_) return {};
  const bool settled = MT_TRY(files_.change_stamp(root_ / "segments")) == stamp;
  const bool may_write = writing_.fault().value_or(Error{Code::overloaded}).code == Code::overloaded;
  std::vector<SegmentName> names;
  for (const std::string& text : MT_TRY(files_.list(root_ / "segments"))) {
    const auto name = SegmentName::parse(text);
    if (!name) continue;
    if (!unconfirmed(path_of(*name))) {
      names.push_back(*name);
    } else if (may_write) {
      std::ignore = files_.unlink(path_of(*name));  // Nothing has ever counted on it.
    }
  }
  const bool as_known = context_.inventory.matches(number_, names);
  listing_due_ = Clock::now() + listing_interval_ + (kRestForEachListed * std::ssize(names));
  // Another program, or a process that was killed, may have left an entry that is visible but not durable.
  bool synced = names.empty() || (synced_ && (as_known || context_.inventory.has_all(number_, names)));
  if (!synced && may_write) {
    const auto outcome = files_.sync_folder(root_ / "segments");
    if (!outcome && outcome.error().code == Code::unavailable) return outcome;
    if (!outcome) observe(outcome.error());
    synced = outcome.has_value();
  }
  synced_ = synced;
  note_dependability();
  if (!as_known) context_.inventory.reconcile(number_, std::move(names));
  // A backup may have been unpacked over a damaged file.
  for (const SegmentPtr& segment : context_.inventory.flawed(number_))
    context_.inventory.note_file_stamp(*segment, files_.change_stamp(path_of(segment->name)).value_or(0));
  segments_stamp_ = as_known || settled ? stamp : 0;  // Another program may still be at work.
  return {};
}

// A flaw that is recalled for a good copy costs only a read, so they may be offered to any later disk.
void Disk::set_segments_aside() {
  flaws_aside_.merge(context_.inventory.flaws(number_));
  context_.inventory.reconcile(number_, {});
  doubt_segments();
}

void Disk::unmount(const Error& why) {
  if (use_.fault().value_or(Error{}).message != why.message)
    spdlog::error("disk {} is out of use: {}", root_.string(), why.message);
  use_.lose(why, Clock::now());
  ++generation_;
  if (mounted_.exchange(false)) context_.inventory.note_loss();
  note_dependability();
  if (why.code == Code::not_found) claimed_ = false;
  set_segments_aside();
  files_.unlock(std::exchange(lock_, nullptr));
}

void Disk::note_dependability() {
  const std::lock_guard lock(trust_mutex_);
  const bool now = synced_ && state_by_calls() <= State::full;
  if (dependable_.exchange(now) != now) context_.inventory.note_loss();
}

void Disk::note_space(const Result<Space>& space) {
  if (!space && space.error().code == Code::overloaded) observe(space.error());
  if (!space) return;
  if (space->read_only && !writing_.fault()) observe(file_error(EROFS, root_).error());
  free_bytes_ = context_.queue.throttle(number_).full ? 0 : space->free_bytes;
  // What is left lets open segments be sealed, notes be written, and trims copy what must stay.
  const auto margin = std::min<std::uint64_t>(space->total_bytes / 8, 256 * kMiB);
  room_bytes_ = std::max(free_bytes_.load(), margin) - margin;
  const bool full =
      room_bytes_ == 0 || space->free_files < std::min<std::uint64_t>(space->total_files / 8, 1024);
  if (full_.exchange(full) && !full && state() == State::full) writing_.retry_now();
  const bool has_inodes = space->total_files == 0 || space->free_files > 0;
  if (mounted_ && reserve_.spent() && free_bytes_ >= Reserve::kFileBytes && has_inodes && !writing_.fault())
    recheck_ = true;
}

void Disk::observe(const Operation& operation) {
  if (operation.late) return;
  if (operation.result == -ETIMEDOUT || (operation.is_write && !operation.complete())) {
    observe(file_error(operation.error_number(), root_).error());
  } else if (operation.result < 0) {
    if ((strikes_ += kReadStrikes) >= kMaxStrikes) recheck_ = true;
  } else if (strikes_ > 0) {
    --strikes_;
  }
}

void Disk::observe(const Error& error) {
  if (error.code == Code::unavailable) {
    if (mounted_) timed_out_ = true;
  } else if (const auto fault = writing_.fault(); fault && is_shortage(error)) {
    writing_.lose(*fault, Clock::now());  // The trial has shown nothing, so the earlier fault stands.
  } else if (error.code != Code::invalid && writing_.lose(error, Clock::now())) {
    spdlog::error("disk {} cannot be written: {}", root_.string(), error.message);
    recheck_ = true;  // If the label cannot be read either, the whole disk has failed.
  }
  note_dependability();
}

}  // namespace microtome::store
