#include "cluster/monitoring/reported_fitness.h"

namespace microtome::cluster {
namespace {

control::Vitals vitals_in(const Json& node) {
  std::vector<store::DiskStatus> disks;
  for (const Json& disk : node.at("disk_status")) {
    store::DiskStatus& status = disks.emplace_back();
    status.state = disk.at("state");
    status.used_bytes = disk.at("used_bytes");
    status.room_bytes = disk.value("room_bytes", disk.at("free_bytes").get<std::uint64_t>());
    if (status.writable() && status.room_bytes == 0) status.state = "full";
  }
  return control::vitals_of(disks);
}

}  // namespace

std::uint32_t copies_in(const Json& status) {
  return status.value("settings", Json::object()).value("copies", control::Settings().copies);
}

control::Fitness reported_fitness(const Json& status, const control::NodeSet& stopped) {
  control::ClusterView view;
  view.settings.copies = copies_in(status);
  view.settings.quorums = status.value("quorums", control::Quorums());
  std::map<NodeId, control::Vitals> running;
  for (const Json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const std::string state = node.at("state");
    const control::Vitals vitals = vitals_in(node);
    const bool runs = state != "down" && state != "lost" && state != "starting";
    // The reply calls a node `up` whenever it answers, even if it has been lost for want of a disk.
    view.members[id] = {.id = id,
                        .address = node.value("address", ""),
                        .rack = node.value("rack", 0U),
                        .duty = node.value("duty", control::Duty::active),
                        .lost = state == "lost" || (runs && !vitals.readable),
                        .awaited = node.value("awaited", false)};
    if (runs && !stopped.contains(id)) running[id] = vitals;
  }
  return control::fitness_of(view, running);
}

}  // namespace microtome::cluster
