#include "bench/viewers.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/parallel.h"

namespace microtome::bench {
namespace {

constexpr Duration kPatience = 30s;
constexpr std::size_t kConnectsAtOnce = 16;
constexpr std::size_t kQueuedChecksums = 32;  // Past this, a client's own thread does the work.

const SliceRequest kFirstFace{.u = {2, 0, 0}, .v = {0, 2, 0}, .width = 1024, .height = 1024};
const SliceRequest kOutside{.origin = {-2, -2, -2}, .width = 1, .height = 1};  // It only opens a scan.

std::size_t checksum_threads() { return (std::thread::hardware_concurrency() / 4) + 1; }

}  // namespace

Viewers::Viewers(const Scenario& scenario, const Share& share)
    : scenario_(scenario), checksums_(checksum_threads(), kQueuedChecksums) {
  for (std::size_t line = 0; line < scenario.trace.size(); ++line) {
    const std::uint32_t viewer = scenario.trace[line].viewer;
    if (!share.owns(viewer)) continue;
    viewers_[viewer].records.push_back(records_.size());
    records_.push_back({.line = line});
  }
}

Result<> Viewers::dial(std::uint32_t id) {
  Viewer& viewer = viewers_.at(id);
  if (viewer.relay || viewer.client) return {};
  auto relay = viewer.gateway ? MT_TRY(RelayClient::connect(*viewer.gateway, config_.token)) : nullptr;
  auto client = relay ? nullptr : MT_TRY(Client::connect(config_, options_));
  const std::scoped_lock lock(mutex_);
  viewer.relay = std::move(relay);
  viewer.client = std::move(client);
  apply_limit(id);
  return {};
}

Result<> Viewers::connect(const ClientConfig& config, const ClientOptions& options,
                          std::span<const GatewayAddress> gateways) {
  config_ = config;
  options_ = options;
  const auto connect_one = [&](std::size_t index) -> Result<> {
    auto& [id, viewer] = *std::next(viewers_.begin(), static_cast<std::ptrdiff_t>(index));
    if (!gateways.empty()) viewer.gateway = gateways[index % gateways.size()];
    if (scenario_.connect_late_from && id >= *scenario_.connect_late_from) return {};
    MT_TRY(dial(id));
    std::set<std::string> wanted;
    for (const std::size_t record : viewer.records)
      wanted.insert(scenario_.trace[records_[record].line].scan);
    std::erase_if(wanted, [&](const std::string& name) {
      return scenario_.open_late || std::ranges::count(scenario_.scans, name, &Phantom::name) == 0;
    });
    if (viewer.relay) {
      for (const std::string& name : wanted) MT_TRY(viewer.relay->slice(name, kOutside));
      if (!wanted.empty()) (void)viewer.relay->slice(*wanted.begin(), kFirstFace);
      return {};
    }
    for (const std::string& name : wanted) MT_TRY(viewer.client->open(name));
    // Opening only starts the handshakes. A slice from outside the trace waits for them.
    if (!wanted.empty()) (void)viewer.client->slice(*wanted.begin(), kFirstFace);
    return {};
  };
  std::vector<Result<>> results(viewers_.size());
  parallel_each(viewers_.size(), kConnectsAtOnce, [&](std::size_t i) { results[i] = connect_one(i); });
  for (const Result<>& result : results) MT_TRY(result);
  return {};
}

std::vector<SliceRecord> Viewers::replay(const Timeline& timeline) {
  {
    std::vector<std::jthread> senders;
    senders.reserve(viewers_.size());
    for (const auto& [id, viewer] : viewers_) senders.emplace_back([&] { send_requests(id, timeline); });
  }
  drain(timeline);
  closing_ = true;
  for (auto& [id, viewer] : viewers_) {
    viewer.client.reset();
    viewer.relay.reset();
  }
  while (unfinished_ > 0) std::this_thread::sleep_for(1ms);  // The last checksums.
  return std::move(records_);
}

void Viewers::send_requests(std::uint32_t id, const Timeline& timeline) {
  const Viewer& viewer = viewers_.at(id);
  const WhenBusy when_busy = scenario_.coarsens ? WhenBusy::coarsen : WhenBusy::wait;
  for (const std::size_t index : viewer.records) {
    SliceRecord& record = records_[index];
    const Request& request = scenario_.trace[record.line];
    if (!timeline.sleep_until(request.t_ms)) return;
    ++unfinished_;
    record.start_ms = timeline.now_ms();
    const auto done = [this, &record, &timeline](Result<Slice> slice) {
      record.end_ms = timeline.now_ms();
      receive(record, std::move(slice));
    };
    if (const Result<> connected = dial(id); !connected) {
      done(std::unexpected(connected.error()));
    } else if (viewer.relay) {
      viewer.relay->slice_async(request.scan, request.plane, when_busy, done);
    } else {
      viewer.client->slice_async(request.scan, request.plane, {.supersede = true, .view = request.view, .when_busy = when_busy},
                                 done);
    }
  }
}

void Viewers::receive(SliceRecord& record, Result<Slice> slice) {
  if (!slice) {
    record.set_error(closing_ ? Error{Code::internal, "the slice never ended"} : slice.error());
    --unfinished_;
  } else if (!checksums_.submit([this, &record, whole = *slice] { checksum(record, whole); })) {
    checksum(record, *slice);
  }
}

void Viewers::checksum(SliceRecord& record, const Slice& slice) {
  const double before_s = cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  record.crc32 = crc32(slice.pixels);
  if (scenario_.trace[record.line].t_ms >= scenario_.warmup_ms) {
    crc_cpu_s_ += cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - before_s;
  }
  record.status = "ok";
  record.version = slice.scan->version;
  record.level = slice.level;
  record.coarsening = slice.coarsening;
  record.stats = slice.stats;
  --unfinished_;
}

void Viewers::drain(const Timeline& timeline) {
  const auto wait_for_slices = [&] {
    const Time deadline = Clock::now() + kPatience;
    while (unfinished_ > 0 && Clock::now() < deadline && timeline.sleep_until(timeline.now_ms() + 5)) {
    }
  };
  wait_for_slices();
  {
    const std::scoped_lock lock(mutex_);
    released_ = true;
    for (auto& [id, viewer] : viewers_) viewer.limit_reading(kNoLimit);
  }
  changed_.notify_all();
  wait_for_slices();
}

void Viewers::throttle(std::uint32_t viewer, double mb_per_s) {
  const std::scoped_lock lock(mutex_);
  if (!viewers_.contains(viewer)) return;
  viewers_.at(viewer).mb_per_s = mb_per_s;
  apply_limit(viewer);
}

void Viewers::stall(std::uint32_t viewer, Duration duration) {
  std::unique_lock lock(mutex_);
  if (!viewers_.contains(viewer)) return;
  ++viewers_.at(viewer).stalls;
  apply_limit(viewer);
  changed_.wait_for(lock, duration, [&] { return released_; });
  --viewers_.at(viewer).stalls;
  apply_limit(viewer);
}

void Viewers::apply_limit(std::uint32_t viewer) {
  const Viewer& limited = viewers_.at(viewer);
  if (!released_) limited.limit_reading(limited.stalls > 0 ? 0 : limited.mb_per_s * 1e6);
}

}  // namespace microtome::bench
