#include "bench/meter.h"

#include "base/processors.h"
#include <algorithm>
#include <fstream>
#include <future>
#include <numeric>

namespace microtome::bench {
namespace {

constexpr double kPeriodMs = 500;
constexpr Duration kCallTimeout = 1s;

}  // namespace

void Meter::Counter::see(double value) {
  if (last) sum += value >= *last ? value - *last : value;
  last = value;
}

Meter::Meter(const Testbed& testbed, const Timeline& timeline, double from_ms, const Share& share,
             std::function<void(NodeId)> on_restart)
    : testbed_(testbed), timeline_(timeline), share_(share), on_restart_(std::move(on_restart)) {
  thread_ = std::jthread([this, from_ms](const std::stop_token& stop) {
    const Timeline own{timeline_.zero, stop};
    for (double t_ms = from_ms; own.sleep_until(t_ms); t_ms = own.now_ms() + kPeriodMs) sample();
  });
}

void Meter::sample_machine() {
  const auto ticks = ProcessorTicks::read();
  if (!ticks) return;
  // A Counter would take a step back for a restart.
  machine_ticks_.see(std::max(machine_ticks_.last.value_or(0), static_cast<double>(ticks->all)));
  stolen_ticks_.see(std::max(stolen_ticks_.last.value_or(0), static_cast<double>(ticks->stolen)));
}

void Meter::sample() {
  seconds_.see(std::max(0.0, timeline_.now_ms() / 1000));
  own_cpu_s_.see(cpu_seconds(CLOCK_PROCESS_CPUTIME_ID));
  sample_machine();
  if (!share_.leads()) return;
  std::map<NodeId, std::future<Result<wire::Message>>> replies;
  for (const auto& [id, address] : testbed_.roster) {
    std::promise<Result<wire::Message>> reply;
    replies[id] = reply.get_future();
    testbed_.rpc->call_async({id, address}, "node.usage", {}, kCallTimeout,
                             [reply = std::move(reply)](Result<wire::Message> message) mutable {
                               reply.set_value(std::move(message));
                             });
  }
  for (auto& [id, reply] : replies) {
    if (const Result<wire::Message> message = reply.get()) see(id, message->fields);
    const std::optional<pid_t> etcd = testbed_.local ? testbed_.local->etcd_pid(id) : std::nullopt;
    if (clockid_t clock{}; etcd && ::clock_getcpuclockid(*etcd, &clock) == 0) {
      nodes_[id].catalog_cpu_s.see(cpu_seconds(clock));
    }
  }
}

void Meter::see(NodeId id, const Json& usage) {
  Node& node = nodes_[id];
  const double cpu_s = usage.value("cpu_s", 0.0);
  if (cpu_s < node.cpu_s.last) on_restart_(id);
  node.cpu_s.see(cpu_s);
  peak_memory_mb_ = std::max(peak_memory_mb_, usage.value("peak_rss_mb", 0.0));
  std::size_t index = 0;
  for (const Json& counters : usage.value("disks", Json::array())) {
    Disk& disk = node.disks[index++];
    disk.reads.see(counters.value("reads", 0.0));
    disk.read_bytes.see(counters.value("read_bytes", 0.0));
    disk.busy_s.see(counters.value("busy_s", 0.0));
  }
}

Usage Meter::finish() {
  thread_ = {};
  sample();
  Usage usage{.seconds = seconds_.sum,
              .client_cpu_s = own_cpu_s_.sum,
              .node_peak_memory_mb = peak_memory_mb_,
              .client_cores = std::thread::hardware_concurrency()};
  if (share_.has_viewers()) {
    usage.client_machines.push_back({share_.name(), stolen_ticks_.sum / std::max(1.0, machine_ticks_.sum)});
  }
  double disks = 0;
  for (const auto& [id, node] : nodes_) {
    usage.node_cpu_s += node.cpu_s.sum;
    usage.catalog_cpu_s += node.catalog_cpu_s.sum;
    for (const auto& [index, disk] : node.disks) {
      const double busy_share = usage.seconds > 0 ? disk.busy_s.sum / usage.seconds : 0;
      usage.disk_reads += disk.reads.sum;
      usage.disk_read_bytes += disk.read_bytes.sum;
      usage.disk_busy_share += (busy_share - usage.disk_busy_share) / ++disks;
      usage.busiest_disk_share = std::max(usage.busiest_disk_share, busy_share);
    }
  }
  return usage;
}

}  // namespace microtome::bench
