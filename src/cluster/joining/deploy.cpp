#include "cluster/joining/deploy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/json_file.h"
#include "base/runtime.h"
#include "client/known_nodes.h"
#include "cluster/call_all.h"
#include "cluster/joining/enrolment.h"
#include "cluster/process.h"
#include "control/members/newcomer.h"
#include "store/mounts.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kEnrolTimeout = 15s;
constexpr Duration kProbeTimeout = 2s;

Result<Address> parse_node_address(const std::string& text) {
  Address address = MT_TRY(Address::parse(text));
  if (address.is_wildcard()) {
    return fail(Code::invalid, "{} is not an address at which others can reach a node", text);
  }
  return address;
}

Result<std::vector<std::string>> parse_seeds(const std::vector<std::string>& seeds) {
  std::vector<std::string> addresses;
  for (const std::string& seed : seeds) {
    std::string address = MT_TRY(parse_node_address(seed)).text();
    if (std::ranges::count(addresses, address) != 0) return fail(Code::invalid, "{} is named twice", address);
    addresses.push_back(std::move(address));
  }
  return addresses;
}

Result<std::string> ip_or(const std::string& given, const std::string& otherwise) {
  if (given.empty()) return otherwise;
  if (!Address{given}.is_ip()) return fail(Code::invalid, "{:?} is not an IP address", given);
  return given;
}

// Everything but the id.
Result<NodeConfig> describe_node(const Charter& charter, const JoinOptions& options,
                                 const NodeConfig& before) {
  const Address address = MT_TRY(parse_node_address(options.address));
  MT_TRY(check_throttle(options.throttle));
  NodeConfig config = NodeConfig::under(charter);
  config.address = address.text();
  // An IP of the node's former address would be wrong at its new one.
  const bool stays = Address::parse(before.address).value_or(Address()).host == address.host;
  const auto kept_or = [&](const std::string& ip, const std::string& otherwise) {
    return !ip.empty() && (stays || Address{ip}.is_wildcard()) ? ip : otherwise;
  };
  config.listen_ip =
      MT_TRY(ip_or(options.listen_ip, kept_or(before.listen_ip, address.is_ip() ? address.host : "::")));
  config.metrics_ip = MT_TRY(ip_or(
      options.metrics_ip, kept_or(before.metrics_ip, address.is_loopback() ? address.host : "127.0.0.1")));
  config.seeds = MT_TRY(parse_seeds(options.seeds));
  config.rack = options.rack ? options.rack : before.rack;
  if (options.cache_mb != 0U) config.cache_mb = options.cache_mb ? options.cache_mb : before.cache_mb;
  config.threads = options.threads.value_or(before.threads);
  config.throttle = options.throttle;
  config.replace_after_s = options.replace_after_s.value_or(before.replace_after_s);
  config.identity = MT_TRY(access::issue_certificate(charter.authority, address));
  for (NodeId id = 0; id < charter.founders.size(); ++id) config.known.push_back({id, charter.founders[id]});
  std::set<Path> seen;
  for (const std::string& disk : options.disks) {
    const Path path = fs::absolute(disk).lexically_normal();
    if (!seen.insert(fs::weakly_canonical(path / "x")).second) {
      return fail(Code::invalid, "the disk {} is named twice", disk);
    }
    config.disks.push_back(path);
  }
  return config;
}

// The node that most of the disks were last used by.
std::optional<NodeId> owner_of_disks(const NodeConfig& config) {
  std::map<NodeId, int> votes;
  for (const std::string& disk : config.disks) {
    if (const auto owner = store::owner_of(disk, config.cluster_id)) ++votes[*owner];
  }
  if (votes.empty()) return std::nullopt;
  return std::ranges::max_element(votes, {}, [](const auto& entry) { return entry.second; })->first;
}

// The time, or past the `last` stamp and the disks' own if the clock is behind those.
std::int64_t stamp_disks(const NodeConfig& config, std::int64_t last) {
  for (const std::string& disk : config.disks)
    last = std::max(last, store::disks_stamp_of(disk, config.cluster_id));
  return std::max(last + 1, Runtime::real().unix_ms());
}

// A running node decides the id. While none runs, a machine that can tell its id by itself takes that one.
// All joiners ask in the same order, so that one node hands out the ids without rivals.
Result<> enrol(NodeConfig& config, const Application& application, const Waiting& waiting) {
  const auto rpc = MT_TRY(wire::Rpc::start(config.credentials()));
  std::vector<std::string> asked = config.seeds;
  for (const catalog::NodeAddress& node : config.known) asked.push_back(node.address);
  std::ranges::copy(client::recall_nodes(config.ca_pem), std::back_inserter(asked));
  std::optional<NodeId> own = application.former_id;
  if (const auto seed = std::ranges::find(config.founders, config.address);
      !own && seed != config.founders.end())
    own = seed - config.founders.begin();
  Json answer;
  const Result<> enrolled = waiting.retry([&]() -> Result<> {
    const auto probes =
        try_all(*rpc, {asked.begin(), asked.end()}, "node.process", Json::object(), kProbeTimeout);
    const auto running =
        std::ranges::find_if(asked, [&](const std::string& node) { return probes.at(node).has_value(); });
    if (running == asked.end() && own) {
      answer = {{"id", *own}, {"nodes", config.known}};
      return {};
    }
    if (running == asked.end()) {
      const Error& error = probes.at(asked.front()).error();
      return fail(error.code,
                  "{}; a new cluster needs its first nodes started, and then `microtome catalog found --dir "
                  "NODE_DIR` on one of their machines",
                  error.message);
    }
    auto reply = rpc->call({.address = *running}, "node.enrol", {application}, kEnrolTimeout);
    if (!reply && reply.error().code == Code::unavailable) std::rotate(running, running + 1, asked.end());
    answer = MT_TRY(std::move(reply)).fields;
    return {};
  });
  if (!enrolled) {
    const Error& error = enrolled.error();
    return fail(
        error.code, "no node gave this one an id: {}{}", error.message,
        error.code == Code::unavailable
            ? "; if the catalog's quorum is lost for good, run `microtome catalog reset --dir NODE_DIR` first"
            : "");
  }
  config.id = MT_TRY(decode<NodeId>(answer["id"]));
  if (const std::uint32_t rack = answer.value("rack", 0U); rack != 0 && !config.rack) config.rack = rack;
  config.known = MT_TRY(decode<catalog::Roster>(answer["nodes"]));
  std::erase_if(config.known, [&](const catalog::NodeAddress& node) {
    return node.id == config.id || node.address == config.address;
  });
  config.known.push_back({config.id, config.address});
  return {};
}

// Two nodes at one address would each be taken for the other.
Result<> check_folder(const NodeConfig& before, const NodeConfig& config, const std::string& dir) {
  if (before.cluster_id != config.cluster_id)
    return fail(Code::conflict, "{} belongs to the node at {} in the cluster {}", dir, before.address,
                before.cluster_id);
  const auto other = std::ranges::find(before.known, config.address, &catalog::NodeAddress::address);
  if (before.address == config.address || other == before.known.end()) return {};
  return fail(
      Code::conflict,
      "{} belongs to node {} at {}, and {} was the address of node {}; if the machines have changed places, "
      "remove that folder and join again with the same disks",
      dir, before.id, before.address, config.address, other->id);
}

}  // namespace

Result<Charter> init_cluster(const Path& dir, const std::vector<std::string>& seeds, bool computed_disks) {
  if (seeds.empty() || seeds.size() > kMostSeeds) {
    return fail(Code::invalid, "name the first one to {} nodes with --seed", kMostSeeds);
  }
  Charter charter = MT_TRY(Charter::make(MT_TRY(parse_seeds(seeds)), computed_disks));
  for (const char* file : {"join.json", "admin.json", "viewer.json"}) {
    if (std::error_code error; fs::exists(dir / file, error))
      return fail(Code::conflict, "{} already holds a cluster's credentials, in {}", dir.string(), file);
  }
  MT_TRY(make_private_folder(dir));
  MT_TRY(save_client_file(dir / "admin.json", charter.client(charter.admin)));
  MT_TRY(save_client_file(dir / "viewer.json", charter.client(charter.viewer)));
  MT_TRY(save_client_file(dir / "gateway.json",
                          {.seeds = charter.founders, .ca_pem = charter.authority.cert_pem}));
  MT_TRY(save_json(dir / "join.json", charter));
  return charter;
}

Result<NodeConfig> join_cluster(const JoinOptions& options, const Waiting& waiting) {
  const Charter charter = MT_TRY(Charter::load(options.join_file));
  const Path dir = options.dir;
  const auto before = NodeConfig::load(dir);
  NodeConfig config = MT_TRY(describe_node(charter, options, before.value_or(NodeConfig())));
  if (before) {
    MT_TRY(check_folder(*before, config, options.dir));
    config.known = before->known;
  }
  const bool has_id = before && before->join_nonce.empty();
  MT_TRY(enrol(config,
               {config.address, has_id ? before->id : owner_of_disks(config), has_id, access::random_hex(8)},
               waiting));
  const bool enrols = !before && config.id >= config.founders.size();
  for (const std::string& disk : config.disks) MT_TRY(make_private_folder(disk));
  MT_TRY(make_private_folder(dir));
  if (enrols) MT_TRY(control::flag_newcomer(dir));
  config.disks_stamp_ms = stamp_disks(config, before ? before->disks_stamp_ms : 0);
  store::remember_mounts(dir / store::kMountsFile, config.disks);
  MT_TRY(config.save(dir));
  return config;
}

Result<> confirm_id(NodeConfig& config) {
  if (config.join_nonce.empty()) return {};
  const Waiting waiting{
      24h, [](const std::string& reason) { spdlog::warn("waiting to confirm this node's id: {}", reason); }};
  return enrol(config, {config.address, owner_of_disks(config), false, std::exchange(config.join_nonce, "")},
               waiting);
}

}  // namespace microtome::cluster
