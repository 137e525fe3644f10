#include "node/tile_service.h"

#include <thread>

#include "base/metrics.h"
#include "base/processors.h"
#include "base/sleep.h"
#include "flow/lag.h"
#include "flow/strain.h"
#include "node/extent_reader.h"
#include "node/load.h"
#include "node/reloader.h"
#include "node/renderer.h"
#include "node/tile_session.h"
#include "ops/lacks.h"
#include "wire/connection.h"
#include "wire/last_node.h"

namespace microtome::node {
namespace {

struct ThreadMeters {
  metrics::Number& count = metrics::number("tile_threads", "Threads that have served tiles.");
  metrics::Number& busy_s =
      metrics::number("tile_threads_busy_seconds_total", "The time for which those threads had work.");
  std::atomic<std::int64_t> busy_us = 0;
};

ThreadMeters& thread_meters() {
  static ThreadMeters all;
  return all;
}

// Called on the loop's thread.
void count_busy_time(const wire::Loop& loop) {
  thread_local std::int64_t counted_us = (++thread_meters().count, loop.busy_time() / 1us);
  const std::int64_t busy_us = loop.busy_time() / 1us;
  if (busy_us - counted_us < 1000) return;
  const std::int64_t more_us = busy_us - std::exchange(counted_us, busy_us);
  const std::int64_t before_us = thread_meters().busy_us.fetch_add(more_us);
  thread_meters().busy_s += ((before_us + more_us) * 1us / 1s) - (before_us * 1us / 1s);
}

Load read_load(store::Store& store) {
  const std::vector<store::DiskStatus> disks = store.status();
  double disk_busy_s = 0;
  for (const store::DiskStatus& disk : disks) disk_busy_s += disk.busy_s / static_cast<double>(disks.size());
  const auto threads = static_cast<double>(std::max<std::int64_t>(thread_meters().count, 1));
  return Load(to_ms(Clock::now().time_since_epoch()) / 1000,
              static_cast<double>(thread_meters().busy_us) / 1e6 / threads, disk_busy_s, user_loads(),
              wire::last_counts());
}

// What all clients have told this node.
struct Reports {
  flow::MeanLag lag;
  flow::MeanStrain strain;
};

// A session on a real connection.
class SocketSession : public wire::Session, SessionHost {
 public:
  SocketSession(wire::Connection& connection, const wire::Principal& principal, const RayHost& rays,
                Reports& reports, const std::string& pass_key, TileService::NameCheck check_name)
      : check_name_(std::move(check_name)),
        principal_(principal),
        connection_(connection),
        rays_(rays),
        reports_(reports),
        turn_(connection.loop(),
              [this] {
                session_->take_turn();
                count_busy_time(connection_.loop());
              }),
        session_(std::make_shared<TileSession>(static_cast<SessionHost&>(*this), principal, rays.extents,
                                               ops::all_operations(), pass_key)) {}

  Result<> on_frame(wire::Kind kind, ByteView body) override {
    session_->follow(principal_.rights);
    return session_->on_frame(kind, body);
  }
  void on_drained() override { schedule_turn(0s); }
  [[nodiscard]] bool idle() const override { return session_->idle(); }

 private:
  Result<> check_name(std::string_view name, VersionId id) override {
    return check_name_ ? check_name_(principal_, connected_at_, name, id) : Result<>();
  }
  void send(ByteView frames) override { connection_.send(frames); }
  [[nodiscard]] std::size_t backlog() const override { return connection_.backlog(); }
  void yield_link(bool yields) override {
    if (std::exchange(yields_, yields) != yields) connection_.yield_link(yields);
  }
  void schedule_turn(Duration delay) override {
    delay > 0s ? turn_.after(delay) : turn_.enqueue(session_->in_background());
  }
  [[nodiscard]] Time now() const override { return Clock::now(); }
  [[nodiscard]] double load() const override { return connection_.loop().load(); }
  [[nodiscard]] Duration unread_for() const override { return connection_.unread_for(); }
  [[nodiscard]] const RayHost* ray_host() const override { return &rays_; }
  void on_lag(std::uint8_t percent) override { reports_.lag.add(percent, now()); }
  [[nodiscard]] std::uint8_t mean_lag_percent() const override { return reports_.lag.percent(now()); }
  [[nodiscard]] std::uint8_t stolen_percent() const override { return microtome::stolen_percent(now()); }
  [[nodiscard]] flow::Poll poll() const override { return reports_.strain.get(now()); }

  const TileService::NameCheck check_name_;
  const wire::Principal& principal_;  // The server keeps it up to date, and for longer than the session.
  const Time connected_at_ = Clock::now();
  wire::Connection& connection_;
  const RayHost& rays_;
  Reports& reports_;
  bool yields_ = false;
  wire::Event turn_;
  std::shared_ptr<TileSession> session_;
};

// In a virtual machine, the first touch of a page can take longer than reading an extent into it. So the
// cache's memory is touched ahead of use, but only as far as the node has data to fill it.
class BackedCache : public TileService {
 public:
  BackedCache(std::unique_ptr<ExtentCache> cache, store::Store& store, Neighbours neighbours,
              unsigned threads, Path hot_list)
      : cache_(std::move(cache)),
        store_(store),
        borrower_(*cache_, std::move(neighbours)),
        renderer_(cache_->bytes(), threads),
        reloader_(std::move(hot_list), *cache_, store, reports_.lag),
        thread_([this](const std::stop_token& stop) { follow(stop); }) {
    store_.on_removed([this](VersionId version) {
      cache_->forget(version);
      reloader_.forget(version);
      renderer_.summaries.forget(version);
    });
  }
  ~BackedCache() override { store_.on_removed({}); }

  [[nodiscard]] Reports& reports() { return reports_; }
  void clear() {
    back();
    reloader_.clear();
    renderer_.summaries.forget(std::nullopt);
  }

  // Called on the loop's thread.
  Result<const RayHost*> access_for(wire::Loop& loop) {
    const std::scoped_lock lock(readers_mutex_);
    std::unique_ptr<ExtentReader>& reader = readers_[&loop];
    if (!reader) reader = MT_TRY(ExtentReader::open(loop, {*cache_, store_, borrower_, popularity_}));
    return &renderer_.host_for(loop, *reader);
  }

  // True once all of it is backed.
  bool back(const std::stop_token& stop = {}) {
    constexpr std::uint64_t kDecodedPerStoredByte = 3;
    std::uint64_t stored = 0;
    for (const auto& disk : store_.status()) stored += disk.used_bytes;
    const std::size_t wanted = std::min(stored * kDecodedPerStoredByte / kMiB * kMiB, cache_->bytes());
    const std::scoped_lock lock(mutex_);
    while (backed_ < wanted && !stop.stop_requested()) backed_ = cache_->back_from(backed_);
    return backed_ == cache_->bytes();
  }

 private:
  void follow(const std::stop_token& stop) {
    while (!stop.stop_requested() && !back(stop)) sleep_for(500ms, stop);
  }

  std::unique_ptr<ExtentCache> cache_;
  store::Store& store_;
  Borrower borrower_;
  Popularity popularity_;
  Reports reports_;
  std::mutex mutex_;
  std::size_t backed_ = 0;
  std::mutex readers_mutex_;
  std::map<wire::Loop*, std::unique_ptr<ExtentReader>> readers_;
  Renderer renderer_;
  Reloader reloader_;  // The readers may await its reads.
  std::jthread thread_;
};

Result<ops::Lacked> find_lacks(store::Store& store, const std::string& pass_key,
                               const wire::Principal& caller, const ops::AskLacks& request) {
  MT_TRY(caller.may_touch(catalog::claimed_name(request.scan)));
  const VersionId id = MT_TRY(catalog::identify(request.scan, request.nonce, pass_key));
  const std::vector<ExtentId>& asked = request.extents;
  if (asked.empty() || !std::ranges::is_sorted(asked) ||
      asked.back() - asked.front() > ops::AskLacks::kMostSpan)
    return fail(Code::invalid, "the extents must rise, and lie close together");
  const store::Held held = store.held(id, {asked.front(), std::uint64_t{asked.back()} + 1});
  ops::Lacked lacked{asked};
  std::erase_if(lacked.extents, [&](ExtentId extent) {
    return std::ranges::binary_search(held.extents, extent) ||
           std::ranges::binary_search(held.at_risk, extent);
  });
  return lacked;
}

}  // namespace

std::int64_t tile_threads() { return thread_meters().count; }

Result<std::unique_ptr<TileService>> TileService::install(wire::Server& server, store::Store& store,
                                                          std::size_t cache_bytes,
                                                          const std::string& pass_key, Neighbours neighbours,
                                                          NameCheck check_name, Path hot_list) {
  auto service = std::make_unique<BackedCache>(MT_TRY(ExtentCache::make(cache_bytes)), store,
                                               std::move(neighbours), server.threads(), std::move(hot_list));
  server.on_stream([&backed = *service, pass_key, check_name = std::move(check_name)](
                       wire::Connection& connection,
                       const wire::Principal& principal) -> Result<std::unique_ptr<wire::Session>> {
    return std::make_unique<SocketSession>(connection, principal,
                                           *MT_TRY(backed.access_for(connection.loop())), backed.reports(),
                                           pass_key, check_name);
  });
  server.on_ping([&mean_lag = service->reports().lag] { return mean_lag.percent(Clock::now()); });
  server.on_vote([&strain = service->reports().strain, &store](flow::Strain vote) {
    strain.add(vote, store.busy_s(), Clock::now());
  });
  server.on("cache.drop", wire::Role::admin, wire::Lane::control,
            [&backed = *service](const wire::Principal&, const wire::Message&) {
              backed.clear();
              return wire::Message{};
            });
  server.on(
      "tiles.count", wire::Role::read, wire::Lane::quick,
      [](const wire::Principal&, const wire::Message&) { return wire::Message{{{"tiles", tiles_cut()}}}; });
  wire::serve<ops::AskLacks>(server, wire::Role::read, wire::Lane::bulk,
                             [&store, pass_key](const wire::Principal& caller, const ops::AskLacks& request) {
                               return find_lacks(store, pass_key, caller, request);
                             });
  wire::serve<ReadLoad>(
      server, wire::Role::admin, wire::Lane::control,
      [&store](const wire::Principal&, const ReadLoad&) -> Result<Load> { return read_load(store); });
  // The metrics are on the page before any client has come.
  std::ignore = std::tuple(thread_meters().count.load(), tiles_cut(), wire::last_counts());
  return service;
}

}  // namespace microtome::node
