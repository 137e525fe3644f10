#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "cli/admin.h"
#include "cluster/etcd/voters.h"
#include "store/store.h"

namespace microtome::cli {
namespace {

constexpr Duration kHandOverTime = 30s;

struct Options {
  NodeId node = 0;
  bool no_wait = false;
  bool forget = false;
  bool undo = false;
};

bool is_diskless(const Json& node) {
  return std::ranges::none_of(node.at("disk_status"), [](const Json& disk) {
    return store::DiskStatus{.state = disk.at("state")}.readable();
  });
}

// A scan does not leave a node while another of its holders is down, until that is back or lost.
std::string awaited_holders(const Json& nodes) {
  std::vector<std::string> down;
  for (const Json& node : nodes) {
    if (node.at("state") != "down") continue;
    down.push_back(dump(node.at("id")) + (node.contains("maintenance_s") ? " (in maintenance)" : ""));
  }
  if (down.empty()) return "";
  return fmt::format(
      "the scans that it shares with these nodes wait until they are back, or count as lost: {}",
      fmt::join(down, ", "));
}

Result<> wait_until_drained(Admin& admin, NodeId id) {
  for (std::string said;; std::this_thread::sleep_for(1s)) {
    const Json status = MT_TRY(admin.status()).report;
    for (const Json& node : status.at("nodes")) {
      if (node.at("id") != id) continue;
      if (node.at("state") == "drained") return {};
      if (node.at("duty") != "draining") return fail(Code::conflict, "node {} is no longer draining", id);
      if (node.at("state") == "down" || node.at("state") == "lost") {
        return fail(Code::unavailable,
                    "node {} is down; its data is copied from the other nodes, as `status` shows", id);
      }
      if (node.at("needed_by") != 0 && is_diskless(node)) {
        return fail(
            Code::unavailable,
            "node {} cannot read its disks, which may hold the only copies of some extents; mount them, "
            "or give them up with --forget",
            id);
      }
    }
    std::string obstacle;
    if (status.at("catalog") != "ok") {
      obstacle = "waiting for the catalog, whose state is: " + status.at("catalog").get<std::string>();
    } else if (const Json& repair = status.at("repair"); !repair.is_null() && !repair.at("error").is_null()) {
      obstacle = "still trying: " + repair.at("error").get<std::string>();
    } else if (status.at("pending_ingests") != 0 && status.at("moving_scans") == 0) {
      obstacle = "waiting for any ingest in progress that writes to the node";
    }
    if (obstacle.empty()) obstacle = awaited_holders(status.at("nodes"));
    if (!obstacle.empty() && std::exchange(said, obstacle) != obstacle) remark("{}\n", obstacle);
  }
}

// Forgotten nodes may be stopped at once, so it waits until the catalog has a quorum without them. Returns
// false if it has none. No voter moves while one is silent, so that is not waited out.
Result<bool> wait_for_votes(Admin& admin) {
  for (const Time end = Clock::now() + kHandOverTime;; std::this_thread::sleep_for(250ms)) {
    const auto health = MT_TRY(decode<cluster::CatalogHealth>(MT_TRY(admin.call("catalog.health"))));
    std::size_t staying = 0;
    for (const auto& node : MT_TRY(admin.directory().roster())) staying += health.running.count(node.address);
    if (staying >= health.quorum || staying == health.running.size()) return true;
    if (health.voters < health.wanted_voters || Clock::now() >= end) return false;
  }
}

Result<> drain(const Options& options, const Globals& globals) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const char* leaving = options.forget ? "forgotten" : "draining";
  std::string state = options.undo ? "active" : leaving;
  const Json reply = MT_TRY(admin.change("cluster.drain", {{"node", options.node}, {"duty", state}}));
  if (state == "draining" && !options.no_wait) {
    MT_TRY(wait_until_drained(admin, options.node));
    state = "drained";
  }
  std::string text = fmt::format("node {} is {}", options.node, state);
  const std::uint64_t needed_by = reply.at("needed_by");
  if (needed_by > 0) {
    text += fmt::format(
        "\nWarning: it may hold the only copies of some extents of {} scans; `microtome ls --damaged` names "
        "them, unless they are deleted.\n"
        "Keep its disks. To get the extents back, put the disks in any node, or start it and run `microtome "
        "drain {} --undo`.",
        needed_by, options.node);
  }
  const bool votes_needed = options.forget && !wait_for_votes(admin).value_or(false);
  if (votes_needed) {
    text +=
        "\nWarning: the catalog may still need the votes of forgotten nodes. Keep those that run until "
        "`microtome status --check` passes.";
  }
  Json answer{{"node", options.node}, {"state", state}, {"needed_by", needed_by}};
  if (options.forget) answer["votes_needed"] = votes_needed;
  globals.print(answer, text);
  return {};
}

const Command kDrain(
    "drain", "Move a node's data to the others, so that it can be removed", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      app.add_option("node", options->node, "The node's id")->required();
      app.add_flag("--no-wait", options->no_wait, "Return at once, and leave the data moving");
      auto* forget =
          app.add_flag("--forget", options->forget, "Remove a drained or dead node from the cluster");
      app.add_flag("--undo", options->undo, "Let a drained or forgotten node hold data again")
          ->excludes(forget);
      return [options](const Globals& globals) { return drain(*options, globals); };
    });

}  // namespace
}  // namespace microtome::cli
