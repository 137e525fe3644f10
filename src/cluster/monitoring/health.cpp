#include "cluster/monitoring/health.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "cluster/monitoring/problems.h"
#include "wire/tls.h"

namespace microtome::cluster {
namespace {

constexpr Duration kPatience = 2s;  // Prometheus waits for 10 s by default.
constexpr Duration kCallTimeout = 30s;
constexpr Duration kLifetime =
    (2 + Sampler::kRestFactor) * kCallTimeout;  // The slowest readings leave no gap.

std::string describe_node(const NodeConfig& config) {
  metrics::Page page;
  page.add("node_info", "Always 1. The labels say which node this is.", 1,
           {{"node", std::to_string(config.id)},
            {"address", config.address},
            {"rack", std::to_string(config.rack.value_or(0))}});
  wire::note_expiry("node", config.identity.cert_pem);
  wire::note_expiry("authority", config.ca_pem);
  return page.text();
}

std::string describe_disks(store::Store& store) {
  metrics::Page page;
  for (std::size_t index = 0; const store::DiskStatus& disk : store.status()) {
    metrics::Labels labels{{"disk", std::to_string(index++)}, {"path", disk.path.string()}};
    const auto add = [&](const char* name, const char* help, auto value) {
      page.add(name, help, static_cast<double>(value), labels);
    };
    add("disk_free_bytes", "Space left for scans.", disk.free_bytes);
    add("disk_used_bytes", "Space taken by scans.", disk.used_bytes);
    add("disk_reads_total", "Reads started.", disk.reads);
    add("disk_read_bytes_total", "Bytes read.", disk.read_bytes);
    add("disk_busy_seconds_total", "Time with work in progress.", disk.busy_s);
    add("disk_service_seconds", "The recent time of one read.", disk.service_ms / 1000);
    add("disk_queue", "Reads and writes that wait.", disk.queued);
    labels["state"] = disk.state;
    add("disk_state", "1 for the disk's state: ok, slow, full, read-only, failed or foreign.", 1);
  }
  return page.text();
}

std::string describe_catalog(const CatalogHealth& health) {
  metrics::Page page;
  page.add("catalog_voters", "The catalog's running voters, as this voter sees them.",
           static_cast<double>(health.voters));
  page.add("catalog_wanted_voters", "The voters that the catalog should have.",
           static_cast<double>(health.wanted_voters));
  page.add("catalog_alarms", "Alarms that etcd has raised. With one, the catalog takes no changes.",
           static_cast<double>(health.alarms.size()));
  return page.text();
}

// The arguments are those of find_problems. Only counts are shown, since a problem's text can name scans.
std::string describe_cluster(const Json& status, const Result<Json>& catalog) {
  metrics::Page page;
  const std::vector<Problem> problems = find_problems(status, catalog);
  for (std::uint8_t kind = 0; const std::string_view name : kProblemKinds) {
    page.add("problems", "The reasons of this kind for which `microtome status --check` fails.",
             static_cast<double>(std::ranges::count(problems, Problem::Kind{kind++}, &Problem::kind)),
             {{"kind", std::string(name)}});
  }
  const auto add = [&](const char* name, const Json& value, const char* help) {
    page.add(name, help, value.is_array() ? static_cast<double>(value.size()) : value.get<double>());
  };
  for (const Json& node : status.at("nodes")) {
    page.add("cluster_node_state", "1 for the node's state: up, starting, down, lost, draining or drained.",
             1,
             {{"node", dump(node.at("id"))}, {"address", node.at("address")}, {"state", node.at("state")}});
  }
  add("scans", status.at("scans"), "Scans in the catalog.");
  add("extents", status.at("extents"), "Extents of those scans.");
  add("extents_one_copy", status.at("one_copy"), "Extents of which one holder has a good copy.");
  add("extents_unreachable", status.at("unreachable"),
      "Extents that no client can read now, and that may come back.");
  add("extents_lost", status.at("lost"), "Extents of which no node has a good copy.");
  add("scans_damaged", status.value("damaged_count", status.at("damaged_scans")),
      "Scans with an extent that is lost, or that only a lost node may have.");
  add("scans_moving", status.at("moving_scans"), "Scans that are changing their layout.");
  add("ingests_pending", status.at("pending_ingests"), "Ingests in progress.");
  add("versions_to_free", status.at("garbage_versions"), "Old versions that some node has yet to free.");
  add("racks_with_both_copies", status.at("racks_with_both_copies"), "Racks whose loss would lose data.");
  if (const Json& repair = status.at("repair"); !repair.is_null()) {
    add("repair_jobs", repair.at("jobs"), "Repair jobs left.");
    add("repair_jobs_failing", repair.at("failing"), "Repair jobs that fail or can go no further.");
    add("repair_copied_extents_total", repair.at("copied_extents"),
        "Extents copied since this controller's election.");
  }
  return page.text();
}

// A node that cannot use the catalog replies with an excuse, which lacks the fields that are read.
std::function<std::string()> empty_on_failure(std::function<Result<std::string>()> read) {
  return [read = std::move(read)]() -> std::string {
    try {
      return read().value_or("");
    } catch (const Json::exception& error) {
      spdlog::debug("some metrics are left out: {}", error.what());
      return "";
    }
  };
}

}  // namespace

Health::Health(const NodeConfig& config, store::Store& store, wire::Rpc& rpc, Roles roles)
    : rpc_(rpc),
      self_{config.id, config.address},
      roles_(std::move(roles)),
      fixed_(describe_node(config)),
      disks_([&store] { return describe_disks(store); }, kLifetime),
      catalog_(empty_on_failure([this]() -> Result<std::string> {
                 return describe_catalog(MT_TRY(ask("catalog.health")));
               }),
               kLifetime),
      cluster_(empty_on_failure([this]() -> Result<std::string> {
                 auto catalog = std::async(std::launch::async | std::launch::deferred,
                                           [this] { return ask("catalog.health"); });
                 const Json status = MT_TRY(ask("cluster.status", {{"names", Json::object()}}));
                 return describe_cluster(status, catalog.get());
               }),
               kLifetime) {}

Result<Json> Health::ask(const std::string& method, const Json& fields) const {
  return MT_TRY(rpc_.call(self_, method, {fields}, kCallTimeout)).fields;
}

std::string Health::page() {
  const Time deadline = Clock::now() + kPatience;
  std::vector<Sampler*> parts{&disks_};
  if (roles_.is_voter()) parts.push_back(&catalog_);
  if (roles_.is_controller()) parts.push_back(&cluster_);
  for (Sampler* part : parts) part->refresh();
  std::string text = metrics::render() + fixed_;
  for (Sampler* part : parts) text += part->get(deadline);
  return text;
}

}  // namespace microtome::cluster
