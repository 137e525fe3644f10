#include "store/store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>
#include <set>

#include "store/computed_files.h"
#include "store/covered_folders.h"
#include "store/disk_records.h"
#include "store/neighbours.h"
#include "store/notes.h"
#include "store/planting.h"
#include "store/reader.h"
#include "store/scrubber.h"
#include "store/trim.h"
#include "store/writer.h"

namespace microtome::store {
namespace {

constexpr Duration kFreeingTime = 5s;
constexpr Duration kFreeingPoll = 20ms;

Result<> check(const Throttle& throttle) {
  const bool rate_ok = throttle.mb_per_s == 0 || (throttle.mb_per_s >= 0.001 && throttle.mb_per_s <= 1e9);
  if (rate_ok && throttle.latency_ms >= 0 && throttle.latency_ms <= 60'000) return {};
  return fail(Code::invalid, "a throttle needs 0 or at least 0.001 MB/s, and a latency from 0 to 60000 ms");
}

std::string state_name(Disk::State state, bool slow) {
  constexpr std::array kNames{"ok", "full", "read-only", "failed", "foreign"};
  return state == Disk::State::ok && slow ? "slow" : kNames.at(static_cast<std::size_t>(state));
}

constexpr std::size_t kRetriesAtOnce = 256;
constexpr Duration kLockPatience = 1s;
constexpr Duration kNeighbourPatience = 5s;

std::shared_ptr<FileSystem> files_of(const StoreOptions& options) {
  auto files = options.files ? options.files : FileSystem::real();
  return has_computed_disks(options.cluster_id) ? with_computed_segments(std::move(files)) : files;
}

DiskList list_of(const StoreOptions& options) {
  if (!options.disks_stamp_ms) return {};
  return {*options.disks_stamp_ms, {options.disks.begin(), options.disks.end()}};
}

StoreOptions with_list(const StoreOptions& options, const DiskList& list) {
  StoreOptions next = options;
  next.disks = {list.paths.begin(), list.paths.end()};
  next.disks_stamp_ms = list.stamp_ms;
  std::ranges::copy_if(next.disks, std::back_inserter(next.need_labels),
                       [&](const Path& disk) { return std::ranges::count(options.disks, disk) == 0; });
  return next;
}

// A killed process may drop the lock on its node's folder a little before those on its disks.
void first_look(Disk& disk) {
  const Time deadline = Clock::now() + kLockPatience;
  for (disk.refresh(); disk.locked_by_another() && Clock::now() < deadline; disk.refresh())
    std::this_thread::sleep_for(20ms);
}

// Keeps a trim from bringing back a version that is being removed. A trim may take minutes, so versions share
// no lock.
class VersionLocks {
 public:
  template <class Change>
  Result<> with(VersionId version, Change change) {
    std::unique_lock lock(mutex_);
    released_.wait(lock, [&] { return taken_.insert(version).second; });
    lock.unlock();
    Result<> outcome = change();
    lock.lock();
    taken_.erase(version);
    released_.notify_all();
    return outcome;
  }

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::set<VersionId> taken_;
};

class LoopPort final : public ReadPort {
 public:
  LoopPort(Context& context, Reader& reader, Fd timer)
      : queue_(context.queue),
        reader_(reader),
        port_(context.queue, std::move(timer), context.port_options),
        descriptor_(port_.mailbox().alarm.descriptor()) {}
  ~LoopPort() override {
    queue_.close(port_.mailbox());
    reader_.abandon(port_.mailbox());
    port_.drain();
  }

  [[nodiscard]] int descriptor() const override { return descriptor_; }
  void add(Reads reads) override { reader_.plan(std::move(reads), port_.mailbox(), port_.unsubmitted()); }
  void submit() override { port_.submit(); }
  void hurry(VersionId version, std::span<const ExtentId> extents) override {
    port_.submit();
    reader_.hurry(version, extents);
  }
  void withdraw(VersionId version, std::span<const ExtentId> extents) override {
    reader_.withdraw(version, extents);
  }
  void complete() override { port_.complete(); }

 private:
  DiskQueue& queue_;
  Reader& reader_;
  Port port_;
  const int descriptor_;
};

class DiskStore final : public Store {
 public:
  DiskStore(const StoreOptions& options, Fd timer)
      : context_{options.cluster_id,
                 options.node,
                 {},
                 files_of(options),
                 KnownMounts(options.mounts_file),
                 Inventory(options.disks.size()),
                 {options.io_method, options.hung_after},
                 DiskQueue(options.disks.size(), options.throttle),
                 IoThread(context_.queue, std::move(timer), context_.port_options)},
        disks_(make_disks(context_, options)),
        reader_(context_, disks_, options.index_cache_bytes),
        notes_(context_, disks_) {}
  // Call it before `start`.
  std::vector<LabelledDisk> identify_disks() {
    std::vector<std::future<std::optional<LabelledDisk>>> reads;
    for (Disk& disk : disks_) reads.push_back(std::async(std::launch::async, &Disk::identify, &disk));
    std::vector<LabelledDisk> found;
    for (auto& read : reads) {
      if (auto disk = read.get()) found.push_back(*std::move(disk));
    }
    return found;
  }
  std::vector<LabelledDisk> identify_neighbours(const StoreOptions& options) {
    std::vector<Path> places = options.disks;
    places.insert(places.end(), options.rumoured_disks.begin(), options.rumoured_disks.end());
    neighbours_.emplace(places, options.cluster_id, options.node);
    Neighbours::Survey survey = neighbours_->survey(context_.file_calls, kNeighbourPatience);
    for (const Error& error : survey.unread)
      spdlog::warn("cannot tell whether this is a disk of the node: {}", error.message);
    if (survey.unread.empty()) neighbours_.reset();
    return std::move(survey.disks);
  }
  // Destroys it in the background, since that waits for any disk that hangs.
  void retire(std::unique_ptr<DiskStore> other) {
    retiring_.push_back(
        std::async(std::launch::async, [other = std::move(other)]() mutable { other.reset(); }));
  }
  Result<> start(const StoreOptions& options, const DiskList& list) {
    MT_TRY(check_distinct());
    context_.disks = list;
    std::vector<std::future<void>> mounts;
    for (Disk& disk : disks_) mounts.push_back(std::async(std::launch::async, first_look, std::ref(disk)));
    mounts.clear();  // Waits.
    if (options.scrub_mb_per_s > 0) scrubber_.emplace(context_, disks_, notes_, records_, options);
    return {};
  }
  ~DiskStore() override {
    scrubber_.reset();
    listers_.stop();
    reader_.stop();
    context_.io.stop();
    context_.file_calls.stop();
  }

  Result<std::unique_ptr<ReadPort>> open_port() override {
    return std::make_unique<LoopPort>(context_, reader_, MT_TRY(Alarm::make_timer()));
  }
  void read(Reads reads) override { reader_.post(std::move(reads), context_.io.mailbox()); }
  void hurry(VersionId version, std::span<const ExtentId> extents) override {
    reader_.hurry(version, extents);
  }

  Result<std::unique_ptr<Writer>> write(VersionId version, const Arrangement& arrangement) override {
    refresh(Disk::Look::glance);
    return make_writer(context_, disks_, version, arrangement);
  }

  Result<> plant(VersionId version, const Arrangement& arrangement,
                 std::span<const ComputedBlob> blobs) override {
    refresh(Disk::Look::glance);
    return plant_segments(context_, disks_, version, arrangement, blobs);
  }

  std::vector<VersionId> versions() override {
    refresh();
    return context_.inventory.versions();
  }

  std::vector<VersionId> freeable_versions() override {
    const auto freeable = [&](const SegmentPtr& segment) { return disks_[segment->disk].changeable(); };
    std::vector<VersionId> ids = versions();
    std::erase_if(ids, [&](VersionId id) {
      return std::ranges::none_of(context_.inventory.version(id).segments, freeable);
    });
    return ids;
  }

  Held held(VersionId version, ExtentRange range) override {
    refresh(Disk::Look::glance);
    Held held;
    reader_.for_each_piece(version, range, [&](const Index& index, std::span<const Index::Entry> rest) {
      const auto dependable = [&](const Index::Entry& entry) { return index.dependable(entry, disks_); };
      const auto sound = [&](const Index::Entry& entry) {
        return index.condition(entry) == Condition::sound;
      };
      const auto duplicate = [&](const Index::Entry& entry) { return is_duplicate(index, entry, disks_); };
      while (!rest.empty()) {
        const ExtentId extent = rest.front().extent;
        const auto end =
            std::ranges::find_if(rest, [&](const auto& entry) { return entry.extent != extent; });
        const std::span copies(rest.begin(), end);
        rest = rest.subspan(copies.size());
        if (std::ranges::none_of(copies, sound)) continue;
        (std::ranges::any_of(copies, dependable) ? held.extents : held.at_risk).push_back(extent);
        if (copies.size() > 1) held.duplicates += std::ranges::count_if(copies, duplicate);
        held.bytes += kChecksumBytes + copies.front().blob_bytes + sizeof(IndexEntry);
      }
    });
    return held;
  }

  Result<> trim(VersionId version, const ExtentTest& keep, const ExtentTest& scarce,
                const std::stop_token& stop) override {
    return changes_.with(version, [&] {
      refresh(Disk::Look::glance);
      return trim_version(context_, disks_, reader_, version, keep, scarce, stop);
    });
  }

  std::uint64_t fingerprint(VersionId version) override {
    const auto digest = [this, segments = context_.inventory.version(version).segments] {
      std::uint64_t sum = 0;
      for (const SegmentPtr& segment : segments) {
        const Disk& disk = disks_[segment->disk];
        if (!disk.dependable() || disk.hung() || segment->flawed()) return std::uint64_t{0};
        const auto stamp = context_.files->change_stamp(disk.path_of(segment->name));
        if (!stamp) return std::uint64_t{0};
        sum += mix64(mix64(*stamp) + segment->name.serial);
      }
      return sum;
    };
    return context_.inventory.revision(version) == 0 ? 0
                                                     : try_at_once(context_.file_calls, digest).value_or(0);
  }

  Result<> remove(VersionId version) override {
    return changes_.with(version, [&] {
      const auto segments = context_.inventory.version(version).segments;
      Result<> outcome;
      for (Disk& disk : disks_) {
        if (auto removed = disk.remove(segments); !removed) outcome = std::move(removed);
      }
      reader_.drop_retired();
      if (!segments.empty()) space_due_ = Clock::now() + kFreeingTime;
      const std::scoped_lock lock(listener_mutex_);
      if (on_removed_) on_removed_(version);
      return outcome;
    });
  }

  void on_removed(std::function<void(VersionId)> listener) override {
    const std::scoped_lock lock(listener_mutex_);
    on_removed_ = std::move(listener);
  }

  void on_full(std::function<void()> listener) override {
    const std::scoped_lock lock(context_.on_full_mutex);
    context_.on_full = [this, listener = std::move(listener)] {
      if (listener) listener();
      await_freed_space();
    };
  }

  bool all_disks_listed() override {
    refresh();
    notes_.refresh();
    return !may_have_overlooked_disks() && std::ranges::all_of(own_disks(), [&](Disk& disk) {
      return notes_.all_read(disk) && disk.listed() && !context_.mounts.covered(disk.root()) &&
             DiskRecords::files_of(disk).has_value();
    });
  }

  std::uint64_t loss_stamp() override {
    refresh();
    return context_.inventory.loss_stamp();
  }

  Result<> put_note(const std::string& key, const std::string& value) override {
    refresh(Disk::Look::glance);
    return notes_.put(key, value);
  }
  Result<> remove_note(const std::string& key) override { return notes_.remove(key); }
  std::vector<std::pair<std::string, std::string>> notes_under(std::string_view prefix) override {
    refresh();
    return notes_.under(prefix);
  }

  Records& records() override { return records_; }

  std::vector<DiskStatus> status() override {
    refresh();
    std::vector<DiskStatus> all;
    for (const Disk& disk : own_disks()) {
      const DiskActivity activity = context_.queue.activity(disk.number());
      all.push_back({disk.root(), state_name(disk.state(), activity.stays_slow),
                     context_.inventory.used_bytes(disk.number()), disk.changeable() ? disk.free_bytes() : 0,
                     activity.reads, activity.read_bytes, activity.busy_s, activity.service_ms,
                     activity.queued, disk.problem().empty() ? covered_.problem(disk) : disk.problem(),
                     disk.room_bytes(), context_.mounts.came_blank(disk.root(), disk.id())});
    }
    return all;
  }

  void set_scrub_period(Duration period) override {
    if (scrubber_) scrubber_->set_period(period);
  }

  Result<> set_throttle(std::size_t disk, const Throttle& throttle) override {
    const auto disks = own_disks();
    if (disk >= disks.size()) return fail(Code::invalid, "the node has no disk {}", disk);
    MT_TRY(check(throttle));
    context_.queue.set_throttle(disks[disk].get().number(), throttle);
    return {};
  }

 private:
  static Disks make_disks(Context& context, const StoreOptions& options) {
    Disks disks;
    for (const Path& root : options.disks) {
      disks.emplace_back(context, disks.size(), root, options);
    }
    return disks;
  }

  // Whether a folder beside the disks still cannot be read, or has turned out to have a later list of them.
  bool may_have_overlooked_disks() {
    if (!neighbours_) return false;
    const Neighbours::Survey survey = neighbours_->survey(context_.file_calls, kLockPatience);
    return !survey.unread.empty() || latest_list(context_.disks, survey.disks).paths != context_.disks.paths;
  }

  // A late disk of a restored node is awaited at each path where it may be. Once the node has found all the
  // disks that its `join` listed, the paths at which there has been none are not its own.
  std::vector<std::reference_wrapper<Disk>> own_disks() {
    std::set<std::uint64_t> found;
    for (const Disk& disk : disks_) found.insert(disk.joined_id());
    found.erase(0);
    std::vector<std::reference_wrapper<Disk>> own(disks_.begin(), disks_.end());
    if (const std::size_t listed = context_.disks.paths.size(); listed > 0 && found.size() >= listed)
      std::erase_if(own, [](const Disk& disk) { return disk.id() == 0; });
    return own;
  }

  // A disk that does not answer is passed over. Its lock still keeps it from being used twice.
  Result<> check_distinct() {
    std::set<Path> seen;
    for (const Disk& disk : disks_) {
      const auto real = try_at_once(context_.file_calls, [label = disk.root() / "label"] {
        std::error_code error;
        return std::filesystem::weakly_canonical(label, error);
      });
      if (real && !real->empty() && !seen.insert(*real).second)
        return fail(Code::invalid, "disk {} is given twice", disk.root().string());
    }
    return {};
  }

  // The disks are looked at when somebody asks about them, not on a timer, so that an idle node is idle.
  void refresh(Disk::Look look = Disk::Look::thorough) {
    const auto unchanged = try_at_once(context_.file_calls, [this, look] {
      std::vector<bool> answers;
      for (Disk& disk : disks_) answers.push_back(disk.unchanged(look));
      return answers;
    });
    for (Disk& disk : disks_) {
      if (!unchanged || !(*unchanged)[disk.number()]) disk.refresh(look);
      if (look == Disk::Look::glance) continue;
      covered_.uncover(disk);
      if (disk.take_listing_turn()) listers_.submit([&disk] { disk.relist(); });
    }
    const std::uint64_t stamp = context_.inventory.loss_stamp();
    if (seen_loss_stamp_.exchange(stamp) != stamp) reader_.drop_retired();
    retry_failed_reads();
  }

  // A removed segment's space comes later, once its file is closed and the file system has freed its blocks.
  void await_freed_space() {
    for (; Clock::now() < space_due_.load(); std::this_thread::sleep_for(kFreeingPoll)) {
      for (Disk& disk : disks_) {
        if (disk.state() == Disk::State::full) disk.check_space();
        if (disk.state() == Disk::State::ok) return;
      }
    }
  }

  // A copy that no client asks for would otherwise count as lost until the next scrub.
  void retry_failed_reads() {
    for (const auto& [version, extent] : context_.inventory.take_retries(kRetriesAtOnce))
      read({version, {extent}, Priority::bulk, false, 0, [](std::span<const Found>) {}});
  }

  std::vector<std::future<void>> retiring_;
  Context context_;
  Disks disks_;
  Reader reader_;
  Notes notes_;
  DiskRecords records_{context_, disks_};
  std::optional<Neighbours> neighbours_;  // Kept if one of them could not be read at the start.
  std::optional<Scrubber> scrubber_;
  CoveredFolders covered_{context_};
  Pool listers_{1};
  VersionLocks changes_;
  std::mutex listener_mutex_;
  std::function<void(VersionId)> on_removed_;
  std::atomic<std::uint64_t> seen_loss_stamp_ = 0;
  std::atomic<Time> space_due_ = Time::min();  // That of the last version to be removed.
};

// The labels keep `joined`, if it is given, in place of the list in `options`.
Result<std::unique_ptr<DiskStore>> open_store(const StoreOptions& options, const DiskList* joined = nullptr) {
  if (options.disks.empty()) return fail(Code::invalid, "a node needs at least one disk");
  MT_TRY(check(options.throttle));
  for (const Path& root : options.disks) {
    std::error_code error;
    if (options.mounts_file.empty() && !options.files) std::filesystem::create_directories(root, error);
  }
  auto store = std::make_unique<DiskStore>(options, MT_TRY(Alarm::make_timer()));
  // The labels are read first, since a disk that a later list has dropped must not be written.
  auto labelled = options.disks_stamp_ms ? store->identify_disks() : std::vector<LabelledDisk>();
  const DiskList given = list_of(options);
  DiskList later = latest_list(given, labelled);
  if (options.disks_stamp_ms && !options.files)
    later = latest_list(later, store->identify_neighbours(options));
  if (later.paths == given.paths) {
    MT_TRY(store->start(options, joined != nullptr && later == given ? *joined : later));
    return store;
  }
  StoreOptions added = with_list(options, later);
  std::erase_if(added.disks, [&](const Path& disk) { return std::ranges::count(options.disks, disk) > 0; });
  std::unique_ptr<DiskStore> others;
  if (!added.disks.empty()) {
    others = std::make_unique<DiskStore>(added, MT_TRY(Alarm::make_timer()));
    std::ranges::move(others->identify_disks(), std::back_inserter(labelled));
  }
  const DiskList merged = merge_lists(given, later, labelled);
  spdlog::warn("the node's folder is older than its disks, so it uses those that they list: {}",
               fmt::join(merged.paths, ", "));
  // Only the list of a `join` tells how many disks there are, so it stays in the labels until all are found.
  auto reopened =
      MT_TRY(open_store(with_list(options, merged), later.stamp_ms == kUnknownStampMs ? nullptr : &later));
  reopened->retire(std::move(store));
  reopened->retire(std::move(others));
  if (options.keep_list &&
      std::ranges::count_if(reopened->status(), &DiskStatus::readable) == std::ssize(merged.paths))
    options.keep_list(merged);
  return reopened;
}

}  // namespace

Result<std::unique_ptr<Store>> Store::open(const StoreOptions& options) { return open_store(options); }

}  // namespace microtome::store
