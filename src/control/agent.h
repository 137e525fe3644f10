// A node's part in the control plane. It answers the catalog's methods, keeps commit records, and runs the
// controller when it is elected.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/files.h"
#include "base/runtime.h"
#include "catalog/kv.h"
#include "catalog/record.h"
#include "control/context.h"
#include "control/kv/schema.h"
#include "control/names/purge_log.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::control {

struct AgentOptions {
  NodeId id = 0;
  std::string address;
  std::optional<std::uint32_t> rack;  // By default it keeps the one that it is known to have.
  std::string cluster_id;
  Path dir;                     // Where the roster is remembered, besides the disks. May be empty.
  catalog::Roster known;        // The nodes in this node's configuration.
  Json local = Json::object();  // Merged into this node's status.
  Runtime* runtime = nullptr;   // The real clock and threads if null.
  bool has_catalog = false;     // The folder held a member of the catalog when the node started.
  // Tells apart the runs of this node's catalog member, and gives 0 while it has none. It must not block.
  std::function<std::uint64_t()> catalog_run = [] { return 0; };
  // Whether the node may block on its own folder, and so must not be the controller. It must not block.
  std::function<bool()> stalled = [] { return false; };
  // The addresses of the nodes whose catalog members vote, the nearest first. It must not block.
  std::function<std::vector<std::string>()> voters = [] { return std::vector<std::string>(); };
  std::string pass_key{};     // See ScanRecord::add_pass.
  Settings first_settings{};  // What a cluster that this node founds starts with.
  // The number of the catalog's voters and learners, since a learner may just have come to vote. It must not
  // block.
  std::function<std::size_t()> catalog_members = [] { return 0; };
  ExtentId part_extents = kPartExtents;  // A simulation lowers it, so that its small scans have parts.
  std::uint64_t spread_bytes = 0;        // The step of catalog::width_for.
  // Why the node cannot write its log, or nothing. It must not block.
  std::function<std::string()> log_error = [] { return ""; };
  // The prefix of every known token. It must not block.
  std::function<std::set<std::string>()> token_prefixes = [] { return std::set<std::string>(); };
  // Some of the versions that viewers have read since its last call. It must not block.
  std::function<std::vector<VersionId>()> take_viewed = [] { return std::vector<VersionId>(); };
  // When this node last learned that an empty catalog had replaced the one that it knew. It must not block.
  std::function<Time()> catalog_replaced_at = [] { return Time(); };
};

class Agent {
 public:
  // Registers the handlers. Every argument must outlive the agent, and the server must stop before it goes.
  static Result<std::unique_ptr<Agent>> install(wire::Router& router, store::Store& store, catalog::Kv& kv,
                                                wire::Rpc& rpc, AgentOptions options);
  virtual ~Agent() = default;  // Waits for its background work.

  // Starts the background work. Call it once the server listens.
  virtual void start() = 0;
  // For a planned stop: if this node is the controller, another takes over at once. It blocks for a moment.
  virtual void leave() = 0;
  // See check_readable. Never blocks.
  [[nodiscard]] virtual Result<> check_formats() const = 0;
  // FormatLevels::written, as last heard. Never blocks.
  [[nodiscard]] virtual std::uint32_t format_level() const = 0;
  // The nodes as last heard. Never blocks.
  [[nodiscard]] virtual catalog::Roster roster() const = 0;
  // Forgotten ones too. From the start it has those that the node's folder or disks remember. Never blocks.
  [[nodiscard]] virtual std::vector<Member> members() const = 0;
  // Whether it has word of the cluster, and so of its members. Never blocks.
  [[nodiscard]] virtual bool founded() const = 0;
  // Takes an operator's word that the cluster is new, so that an empty catalog may open. It syncs the disks.
  virtual Result<> found() = 0;
  [[nodiscard]] virtual bool is_controller() const = 0;  // Never blocks.
  // The runs that the catalog records, as last heard from the controller. Never blocks.
  [[nodiscard]] virtual Runs recorded_runs() const = 0;
  // Settings::grace_s, as last heard. Never blocks.
  [[nodiscard]] virtual Duration grace() const = 0;
  // See AgreedClock. Never blocks.
  [[nodiscard]] virtual std::int64_t unix_ms() const = 0;
  // See purge_log.h.
  virtual Result<Row<Purge>> last_purge() = 0;
  virtual Result<> replace_outdated() = 0;
  // See VersionRecords::name_of.
  virtual std::optional<std::string> name_of(VersionId id, Time since) = 0;
  virtual std::set<std::string> review(const std::set<std::pair<std::string, VersionId>>& claims) = 0;
  // Whether this node has a record of the version that it can read.
  virtual bool has_record(VersionId id) = 0;
  // Whether the catalog has the version as the scan that is read by that name.
  virtual Result<bool> has_name(const std::string& name, VersionId id) = 0;
};

}  // namespace microtome::control
