#include "cluster/admin.h"

#include <cstdlib>
#include <ctime>

#include "base/metrics.h"
#include "cluster/config.h"
#include "wire/audit.h"

namespace microtome::cluster {
namespace {

// getrusage's figure would include the peak of the process that started this one.
double peak_rss_mb() {
  constexpr std::string_view kField = "VmHWM:";
  const std::string status = read_file("/proc/self/status").value_or("");
  const auto at = status.find(kField);
  return at == std::string::npos ? 0 : std::strtod(&status[at + kField.size()], nullptr) / kKiB;
}

Json usage(store::Store& store) {
  timespec cpu{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  Json disks = Json::array();
  for (const store::DiskStatus& disk : store.status()) {
    disks.push_back({{"reads", disk.reads}, {"read_bytes", disk.read_bytes}, {"busy_s", disk.busy_s}});
  }
  return {{"cpu_s", static_cast<double>(cpu.tv_sec) + static_cast<double>(cpu.tv_nsec) / 1e9},
          {"peak_rss_mb", peak_rss_mb()},
          {"disks", disks}};
}

}  // namespace

void install_admin_methods(wire::Router& router, store::Store& store) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  router.on("disk.throttle", Role::admin, Lane::control,
            [&store](const Principal& who, const Message& request) -> Result<Message> {
              auto throttle = request.fields.get<store::Throttle>();
              throttle.unreadable = request.fields.value("unreadable", false);
              throttle.full = request.fields.value("full", false);
              MT_TRY(check_throttle(throttle));
              MT_TRY(store.set_throttle(request.fields.at("disk"), throttle));
              wire::audit_change(who,
                                 wire::managed(fmt::format("set the throttle {}", dump(request.fields))));
              return Message{};
            });
  router.on("node.metrics", Role::admin, Lane::control,
            [](const Principal&, const Message&) { return Message{{{"text", metrics::render()}}}; });
  router.on("node.usage", Role::admin, Lane::control,
            [&store](const Principal&, const Message&) { return Message{usage(store)}; });
}

}  // namespace microtome::cluster
