#include "node/reloader.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/sleep.h"

namespace microtome::node {
namespace {

constexpr std::size_t kReadsAtOnce =
    256;  // Enough to keep every disk busy, and few of the cache's read-aheads.
constexpr double kEmptyLagPercent = 30;  // For which clients leave a node about a sixtieth of its work.
constexpr Duration kLongestUnfit = 10s;  // On slow disks, the other holders must not carry the load for long.
constexpr int kStopCheckMs = 20;

// Reads ahead, on the thread that makes it.
class ReadAhead final : public ExtentCache::Reader {
 public:
  explicit ReadAhead(std::unique_ptr<store::ReadPort> port) : port_(std::move(port)) {}

  [[nodiscard]] std::size_t reading() const { return reading_; }
  [[nodiscard]] std::size_t found() const { return found_; }
  void take_answers() {
    pollfd readable{.fd = port_->descriptor(), .events = POLLIN, .revents = 0};
    if (::poll(&readable, 1, kStopCheckMs) > 0) port_->complete();
  }

 private:
  void read(const Demand& /*demand*/, store::Reads reads) override {
    reading_ += reads.extents.size();
    reads.done = [this, done = std::move(reads.done)](std::span<const store::Found> found) {
      done(found);
      reading_ -= found.size();
      found_ += std::ranges::count(found, store::Outcome::ok, &store::Found::outcome);
    };
    port_->read(std::move(reads));
  }
  // It awaits no extent, so the cache calls none of these.
  void hurry(VersionId /*version*/, std::span<const ExtentId> /*extents*/) override {}
  void withdraw(VersionId /*version*/, std::span<const ExtentId> /*extents*/) override {}
  void deliver(const Demand& /*demand*/, std::span<const Arrival> /*arrivals*/) override {}

  std::size_t reading_ = 0;
  std::size_t found_ = 0;
  std::unique_ptr<store::ReadPort> port_;
};

std::uint8_t lag_percent(double part_read, Duration passed) {
  const double done = std::clamp(to_ms(passed) / to_ms(kLongestUnfit), part_read, 1.0);
  return static_cast<std::uint8_t>(kEmptyLagPercent * (1 - done));
}

metrics::Number& reloaded() {
  static auto& count = metrics::number("cache_reloads_total",
                                       "Extents read at the start because viewers had been using them.");
  return count;
}

// A crash during a save leaves one, which no purge would find.
void remove_drafts(const Path& file) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(file.parent_path(), error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().stem() == file.filename() && entry->path().has_extension())
      std::filesystem::remove(*entry, error);
  }
}

Result<HotList> read_list(const Path& file) {
  std::error_code absent;
  if (const auto size = std::filesystem::file_size(file, absent); !absent && size > HotList::kMostBytes)
    return fail(Code::damaged, "it is too long");
  return HotList::parse(bytes_of(MT_TRY(read_file(file))));
}

}  // namespace

Reloader::Reloader(Path file, ExtentCache& cache, store::Store& store, flow::MeanLag& lag,
                   Duration save_period)
    : file_(std::getenv("NO_HOT_LIST") ? Path() : std::move(file)), cache_(cache), store_(store), lag_(lag), save_period_(save_period) {
  reloaded();
  if (file_.empty()) return;
  remove_drafts(file_);
  if (auto list = read_list(file_); list) {
    note_saved(*list);
    list_ = *std::move(list);
    list_.fit(cache.bytes());
  } else if (list.error().code != Code::not_found) {
    spdlog::warn("cannot use {}: {}", file_.string(), list.error().message);
    remove_file();
  }
  if (!list_.batches.empty()) lag_.set_floor(lag_percent(0, 0s));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

// A node that stops while it reloads keeps its list, since the cache would give a shorter one.
void Reloader::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "mt-reload");
  if (!list_.batches.empty() && !reload(stop)) return;
  for (bool running = true; running; save()) running = sleep_for(save_period_, stop);
}

// The store answers at once for a version or an extent that the node no longer has.
bool Reloader::reload(const std::stop_token& stop) {
  const std::scoped_lock lock(reloading_);
  const std::vector<HotList::Batch> batches = std::exchange(list_.batches, {});
  if (auto port = store_.open_port(); port) {
    ReadAhead reader(*std::move(port));
    for (std::size_t next = 0; (next < batches.size() || reader.reading() > 0) && !cleared_;) {
      if (stop.stop_requested()) return false;
      lag_.set_floor(lag_percent(static_cast<double>(next) / static_cast<double>(batches.size()),
                                 Clock::now() - started_at_));
      if (next == batches.size() || reader.reading() >= kReadsAtOnce) {
        reader.take_answers();
        continue;
      }
      const auto& [version, type, extents] = batches[next++];
      Demand demand;
      demand.version = version;
      demand.type = type;
      cache_.prefetch(reader, demand, extents);
    }
    reloaded() += static_cast<std::int64_t>(reader.found());
    spdlog::info("reloaded {} extents into the cache, {:.1f} s after the start", reader.found(),
                 to_ms(Clock::now() - started_at_) / 1000);
  }
  lag_.set_floor(0);
  return true;
}

void Reloader::save() {
  const std::scoped_lock lock(mutex_);
  const HotList list = HotList::of(cache_.recently_used());
  if (list.batches.empty()) return remove_file();
  // Nothing is lost without it, and a full or failing folder is reported elsewhere.
  write_file_durably(file_, list.text()) ? note_saved(list) : remove_file();
}

void Reloader::note_saved(const HotList& list) {
  versions_.clear();
  for (const HotList::Batch& batch : list.batches) versions_.insert(batch.version);
}

void Reloader::remove_file() {
  std::error_code error;
  if (!file_.empty()) std::filesystem::remove(file_, error);
  if (!error) versions_.clear();
}

void Reloader::forget(VersionId version) {
  const std::scoped_lock lock(mutex_);
  if (versions_.contains(version)) remove_file();
}

void Reloader::clear() {
  cleared_ = true;
  const std::scoped_lock lock(reloading_, mutex_);
  cache_.clear();
  remove_file();
}

}  // namespace microtome::node
