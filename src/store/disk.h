// One disk's folder: its label, its health, and the durable steps that change what it holds. Thread-safe.
// Methods may block unless they say otherwise.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "store/ability.h"
#include "store/inventory.h"
#include "store/io_thread.h"
#include "store/reserve.h"
#include "store/watched_files.h"

namespace microtome::store {

inline constexpr const char* kFlawsFile = "microtome-flaws";

// What a store's parts share. It outlives them.
struct Context {
  std::string cluster_id;
  NodeId node;
  DiskList disks;                     // Empty if the labels keep no list.
  std::shared_ptr<FileSystem> files;  // Use it through `Disk::files` or `try_at_once`.
  KnownMounts mounts;
  Inventory inventory;
  PortOptions port_options;
  DiskQueue queue;
  IoThread io;
  Pool file_calls{1024};
  std::shared_mutex on_full_mutex{};  // Shared during a call of the next.
  std::function<void()> on_full{};    // See Store::on_full.
};

// A file being written. It is removed on destruction, or at the next start, unless it was published.
class Draft {
 public:
  // The file that a `spare` replaces takes its place, so that no other program can take the space.
  Draft(FileSystem& files, Path path, std::shared_ptr<File> file, bool spare = false)
      : files_(files), path_(std::move(path)), file_(std::move(file)), spare_(spare) {}
  Draft(const Draft&) = delete;
  ~Draft();

  [[nodiscard]] const std::shared_ptr<File>& file() const { return file_; }
  Result<> move_to(const Path& target);

 private:
  FileSystem& files_;
  Path path_;
  std::shared_ptr<File> file_;
  const bool spare_;
  bool published_ = false;
};

class Disk {
 public:
  enum class State : std::uint8_t { ok, full, read_only, failed, foreign };

  Disk(Context& context, std::uint32_t number, Path root, const StoreOptions& options)
      : context_(context),
        number_(number),
        root_(std::move(root)),
        files_(*context.files, context.file_calls, context.queue.threads_of(number), options.hung_after),
        reserve_(files_, root_),
        use_(options.retry_failed_after),
        writing_(options.retry_failed_after),
        label_interval_(options.label_interval),
        listing_interval_(options.listing_interval),
        needs_label_(std::ranges::count(options.need_labels, root_) > 0) {}

  // A glance neither reads the label again nor saves the flaws when they are due.
  enum class Look : std::uint8_t { glance, thorough };

  // Takes the disk into use, or notices that it was emptied, replaced or has failed, and brings the
  // inventory up to date. Does nothing if the disk is held up in a change.
  void refresh(Look look = Look::thorough);
  // Whether `refresh` has nothing to do. It notes the free space too. For `try_at_once`: it waits out a hang.
  bool unchanged(Look look);
  void check_space() { note_space(files_.space(root_)); }
  // The next `refresh` reads the label again.
  void recheck() { recheck_ = true; }
  // The next `refresh` lists the segments, though their folder looks unchanged.
  void doubt_segments() { segments_stamp_ = 0; }
  // The folder's stamp hides another program's change that comes in the same moment as one of this node's.
  // So the folder is also listed at a set pace. The first is true once for each such listing, and never
  // blocks.
  bool take_listing_turn();
  void relist();
  // None unless it has this node's label. It changes nothing.
  std::optional<LabelledDisk> identify();
  // Counts an operation's outcome towards the disk's health. Never blocks.
  void observe(const Operation& operation);
  void observe(const Error& error);  // Of a call that would have changed the disk.

  Result<std::unique_ptr<Draft>> draft();
  // Makes the draft a sealed segment.
  Result<> publish(Draft& draft, const SegmentName& name);
  Result<> remove(std::span<const SegmentPtr> segments);  // Of these, the ones that it has and can remove.
  Result<> remove(const SegmentPtr& segment) { return remove({&segment, 1}); }
  // Durably lists the ranges of records as freed, and then gives their whole blocks back to the file system.
  // It also finishes an earlier call that was cut short.
  Result<> free_records(const SegmentPtr& segment, std::vector<ByteRange> ranges);
  // Tells the inventory which of the segment's records are freed. Call it whenever its file has been opened.
  // If it fails, any record may be.
  Result<FreedRanges> read_freed_lists(const SegmentPtr& segment, const std::shared_ptr<File>& file);
  // Replaces a small file atomically and durably. On a full disk it draws on the reserve.
  Result<> write_note(const Path& path, const Note& note);
  // Whether the reserve can do without that much, and still has half of its space for notes.
  bool can_spare(std::uint64_t bytes) { return reserve_.can_spare(bytes); }
  // Not durably. Its space goes to the reserve, if that is short.
  Result<> remove_note(const Path& path) { return reserve_.take_in(path) ? Result<>() : files_.unlink(path); }
  // Fails for a file whose folder could not be synced when it was written.
  std::vector<Result<Note>> read_notes(std::span<const Path> paths);
  Result<Note> read_note(const Path& path) { return std::move(read_notes({&path, 1}).front()); }

  // These never block.
  [[nodiscard]] State state() const;
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] bool mounted() const { return mounted_; }
  [[nodiscard]] bool hung() const { return files_.hung() || context_.queue.activity(number_).hung; }
  // Whether files may be removed and notes written, though there may be no room for segments.
  [[nodiscard]] bool changeable() const { return state() == State::ok || state() == State::full; }
  // Whether its copies count. Those on a disk that has failed a write are only read, until repair has made
  // others, since what such a disk shows may not be what it has stored.
  [[nodiscard]] bool dependable() const { return dependable_ && !loses_repairs(); }
  // Whether it is in use, and its segments were last listed without error.
  [[nodiscard]] bool listed() const { return listed_ && state() != State::failed && mounted_; }
  // Whether the file may be there though its writer was told that the write failed.
  [[nodiscard]] bool unconfirmed(const Path& path) const;
  [[nodiscard]] bool locked_by_another() const;
  [[nodiscard]] std::uint64_t id() const { return id_; }
  // That of the first disk here whose label, as it was found, had the node's present list of disks. Or 0.
  [[nodiscard]] std::uint64_t joined_id() const { return joined_id_; }
  // Rises when its drafts are lost, since it has left use, or been replaced or emptied.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  // The space that is left before it is full. A lack of descriptors or memory stops writes and takes no
  // space.
  [[nodiscard]] std::uint64_t room_bytes() const;
  [[nodiscard]] WatchedFiles& files() { return files_; }
  [[nodiscard]] std::uint32_t number() const { return number_; }
  [[nodiscard]] std::uint64_t free_bytes() const { return free_bytes_; }
  [[nodiscard]] const Path& root() const { return root_; }
  [[nodiscard]] Path notes_folder() const { return root_ / "notes"; }
  [[nodiscard]] Path records_folder() const { return root_ / "records"; }
  [[nodiscard]] Path path_of(const SegmentName& name) const { return root_ / "segments" / name.text(); }

 private:
  [[nodiscard]] bool label_due(Look look) const {
    return look == Look::thorough && Clock::now() - label_read_.load() >= label_interval_;
  }
  [[nodiscard]] bool loses_repairs() const { return context_.inventory.loses_repairs(number_); }
  // Its state if the segments' flaws are left aside.
  [[nodiscard]] State state_by_calls() const;
  void note_space(const Result<Space>& space);
  void note_dependability();
  Result<> mount();
  Result<std::optional<Label>> read_label();
  Result<> write_label(bool even_if_full);
  Result<> prepare(bool labelled, bool current);
  // Unless it is `forced`, it does nothing if only this node has changed the folder.
  Result<> list_segments(bool forced = false);
  void set_segments_aside();
  void unmount(const Error& why);

  // These are in disk_files.cpp, with the public methods that read and change files.
  // Makes a change to the folder of segments that calls for no listing. Needs the mutex.
  Result<> change_segments(const std::function<Result<>()>& change);
  Result<> place(Draft& draft, const Path& target);
  Result<> fill_and_place(Draft& draft, ByteView bytes, const Path& target);
  Result<> replace_file(const Path& path, ByteView bytes);
  Result<> replace_even_if_full(const Path& path, ByteView bytes);
  std::vector<Result<Bytes>> read_files(std::span<const Path> paths);
  [[nodiscard]] bool flaws_unsaved() const;
  void save_flaws();
  Flaws load_flaws();

  Context& context_;
  const std::uint32_t number_;
  const Path root_;
  WatchedFiles files_;
  Reserve reserve_;
  std::atomic<std::uint64_t> id_ = 0;  // From its label, or for it.
  std::atomic<std::uint64_t> joined_id_ = 0;
  std::atomic<std::uint64_t> generation_ = 0;
  std::atomic<bool> mounted_ = false;
  std::atomic<bool> foreign_ = false;
  std::atomic<bool> full_ = false;
  std::atomic<bool> listed_ = false;
  std::atomic<bool> synced_ = false;  // The folder of segments, since a listing last found a new one.
  std::atomic<bool> dependable_ = false;
  std::atomic<bool> timed_out_ = false;  // Since it was last taken out of use.
  std::atomic<bool> recheck_ = false;    // Something has happened that calls for reading the label again.
  std::atomic<int> strikes_ = 0;         // For failed reads.
  Ability use_;
  Ability writing_;
  const Duration label_interval_;
  const Duration listing_interval_;
  std::atomic<Time> label_read_{};
  std::atomic<Time> listing_due_ = Time::max();
  std::atomic<std::uint64_t> free_bytes_ = 0;
  std::atomic<std::uint64_t> room_bytes_ = 0;
  std::atomic<std::uint64_t> saved_flaws_ = 0;  // Their revision.

  mutable std::mutex
      trust_mutex_;  // Never held across a call to the disk. Orders changes of `dependable_` too.
  std::set<Path> unconfirmed_;

  std::timed_mutex mutex_;  // Keeps the folder and the inventory in step, and guards the rest.
  std::atomic<std::uint64_t> label_stamp_ = 0;  // `unchanged` reads these three without the mutex.
  std::atomic<std::uint64_t> segments_stamp_ = 0;  // The coarse one that the inventory is true for, or 0.
  std::atomic<bool> changing_ = false;  // During `change_segments`.
  bool needs_label_;                      // Until its mount is known.
  bool claimed_ = false;                  // This node has labelled the disk, and has not seen it leave since.
  std::optional<std::uint64_t> known_label_;  // The stamp of the label that `id_` was last read from.
  FolderLockPtr lock_;                        // Held while the disk is mounted.
  Flaws flaws_aside_;                         // While it is out of use.
};

using Disks = std::deque<Disk>;

}  // namespace microtome::store
