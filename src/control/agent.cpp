#include "control/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/kv/relay.h"
#include "control/members/fitness.h"
#include "control/members/newcomer.h"
#include "control/names/commit_store.h"
#include "control/names/names.h"
#include "control/names/pseudonyms.h"
#include "control/recovery/rivals.h"
#include "control/services/admin_service.h"
#include "control/services/former_imports.h"
#include "control/services/maintenance_service.h"
#include "control/services/mark_service.h"
#include "control/services/scan_service.h"

namespace microtome::control {
namespace {

constexpr Duration kUpkeepInterval = 1s;
constexpr Duration kAuditSaveInterval = 5min;
constexpr Duration kRegistrationPoll = 20ms;

constexpr NodeId kSeeds = 3;
constexpr Duration kUnheardTime = 2 * kSilence;
constexpr Duration kLongestStart = 30s;  // A large catalog takes longer to be proven, and serves meanwhile.

// `up` rewrites every node's configuration when a port changes. Elsewhere a node knows only its own address.
catalog::Roster sure_addresses(const AgentOptions& options) {
  catalog::Roster sure = options.local.empty() ? catalog::Roster() : options.known;
  sure.push_back({options.id, options.address});
  return sure;
}

CatalogHosts hosts_for(const AgentOptions& options) {
  return [voters = options.voters, self = options.address] {
    auto hosts = voters();
    if (std::ranges::count(hosts, self) > 0) hosts.clear();
    return hosts;
  };
}

Json describe_disk(const store::DiskStatus& disk) {
  return {{"path", disk.path.string()},    {"state", disk.state},           {"used_bytes", disk.used_bytes},
          {"free_bytes", disk.free_bytes}, {"reads", disk.reads},           {"read_bytes", disk.read_bytes},
          {"busy_s", disk.busy_s},         {"service_ms", disk.service_ms}, {"queued", disk.queued},
          {"problem", disk.problem},       {"room_bytes", disk.room_bytes}};
}

class NodeAgent final : public Agent {
 public:
  NodeAgent(wire::Router& router, store::Store& store, catalog::Kv& kv, wire::Rpc& rpc, AgentOptions options)
      : store_(store),
        local_(options.local),
        log_error_(options.log_error),
        first_settings_(options.first_settings),
        catalog_run_(std::move(options.catalog_run)),
        catalog_members_(std::move(options.catalog_members)),
        catalog_replaced_at_(std::move(options.catalog_replaced_at)),
        stalled_(std::move(options.stalled)),
        take_viewed_(std::move(options.take_viewed)),
        voters_(options.voters),
        hosts_(hosts_for(options)),
        mended_stamp_(store.loss_stamp()),
        view_(options.dir, options.known, sure_addresses(options), &store, options.has_catalog),
        context_{options.id,
                 options.runtime != nullptr ? *options.runtime : Runtime::real(),
                 kv,
                 rpc,
                 view_,
                 {},
                 options.part_extents},
        relayed_kv_(router, context_, hosts_),
        relayed_{options.id, context_.runtime, relayed_kv_, rpc, view_, options.pass_key},
        records_(router, store),
        commits_(router, store, records_, view_),
        newcomer_(context_, options.dir, commits_),
        audited_(options.dir, store),
        holdings_(router, context_, store, records_, audited_),
        election_(context_, relayed_kv_, options.address, options.rack) {
    examine_disks();
    serve_scans(router, relayed_);
    serve_ingests(router, relayed_, relayed_kv_, options.spread_bytes);
    serve_edits(router, relayed_);
    serve_marks(router, relayed_);
    serve_former_imports(router, relayed_, options.token_prefixes);
    serve_pseudonym_key(router, context_);
    serve_admin(router, context_, election_);
    serve_maintenance(router, context_);
    serve_rollout(router, view_);
    election_.serve(router, [this] {
      if (Loop* loop = election_loop_) loop->wake();
    });
    using wire::Lane;
    using wire::Role;
    serve(router, "cluster.hello", Role::read, Lane::quick,
          [this](const auto&, const auto&) { return hello(); });
    serve(router, "cluster.identity", Role::read, Lane::quick,
          [id = options.cluster_id](const auto&, const auto&) { return Json{{"cluster_id", id}}; });
    serve(router, "cluster.roster", Role::read, Lane::quick, [this](const auto&, const Json& in) {
      return in.contains("brief") ? Json::object() : roster_with(in.value("needs", NodeSet()));
    });
    serve(router, "node.ping", Role::node, Lane::quick,
          [this](const auto&, const Json& in) { return ping(in); });
    serve(router, "node.learn", Role::node, Lane::control,
          [this](const auto&, const Json& in) { return learn(in); });
    serve(router, "node.announce", Role::node, Lane::quick, [this](const auto&, const Json& in) {
      view_.merge_unknown({in.get<Member>()});
      return Json::object();
    });
    serve(router, "node.status", Role::admin, Lane::control,
          [this](const auto&, const auto&) { return status(); });
    store_.on_full([this] { await_room(); });
  }
  ~NodeAgent() override { store_.on_full({}); }

  void start() override {
    election_loop_ = &loops_.emplace_back(context_.runtime,
                                          [this] { return election_.step(stalled_(), vitals().readable); });
    loops_.emplace_back(context_.runtime, [this] { return upkeep(); });
    loops_.emplace_back(context_.runtime, [this] { return save_audits(); });
    if (commits_.standing() == Standing::settled) return;
    loops_.emplace_back(context_.runtime,
                        [this] { return election_.registered() ? newcomer_.step() : kRegistrationPoll; });
  }

  void leave() override {
    election_.leave();
    save_audits();
  }
  [[nodiscard]] Result<> check_formats() const override {
    return check_readable(view_.get()->settings.formats);
  }
  [[nodiscard]] std::uint32_t format_level() const override { return view_.get()->settings.formats.written; }
  [[nodiscard]] catalog::Roster roster() const override { return view_.get()->roster(); }
  [[nodiscard]] std::vector<Member> members() const override {
    const auto view = view_.get();
    std::vector<Member> all;
    for (const auto& [id, member] : view->members) all.push_back(member);
    return all;
  }
  [[nodiscard]] bool founded() const override { return view_.get()->settings.stamp_ms != 0; }
  Result<> found() override {
    Settings settings = first_settings_;
    settings.stamp_ms = kFounded;
    settings.formats = {readable_format_level(), readable_format_level()};
    view_.merge({}, settings);
    return view_.save();
  }
  [[nodiscard]] bool is_controller() const override {
    return view_.last_heartbeat().controller == context_.self && !controller_silent();
  }
  [[nodiscard]] Runs recorded_runs() const override { return view_.last_heartbeat().runs; }
  [[nodiscard]] Duration grace() const override { return 1s * view_.get()->settings.grace_s; }
  [[nodiscard]] std::int64_t unix_ms() const override {
    return context_.view.clock().unix_ms(context_.runtime);
  }
  Result<Row<Purge>> last_purge() override { return control::last_purge(relayed_); }
  Result<> replace_outdated() override { return control::replace_outdated(relayed_, commits_, records_); }
  std::optional<std::string> name_of(VersionId id, Time since) override {
    return records_.name_of(id, since);
  }
  std::set<std::string> review(const std::set<std::pair<std::string, VersionId>>& claims) override {
    return records_.review(relayed_, claims);
  }
  bool has_record(VersionId id) override { return records_.read(id).has_value(); }

  Result<bool> has_name(const std::string& name, VersionId id) override {
    if (!check_scan_name(name)) return false;
    // An ingest reads back what it has stored. That is looked for first, since it may commit meanwhile.
    if (MT_TRY(read_row<Pending>(relayed_.kv, key::pending(id))).value.name == name) return true;
    // A rival is read by the name under which it was ingested.
    return MT_TRY(read_name(relayed_, name)).value.commit.is_current(id) ||
           MT_TRY(read_name(relayed_, rival_name(name, id))).value.commit.is_current(id);
  }

 private:
  [[nodiscard]] Json hello() const {
    Json out{{"voters", voters_()}};
    if (controller_silent()) out["controller_silent"] = true;
    // A node starts again with a new catalog, whose quorum will only refuse until it has been rebuilt.
    const Time began = std::max(context_.started, catalog_replaced_at_());
    const bool starting = view_.verified_at() < began && context_.runtime.now() - began < kLongestStart;
    // Clients wait past their 2 s for a quorum that is seen, so it must be one that is expected to serve
    // them.
    const bool has_served =
        !starting && view_.last_heard() && view_.last_heartbeat().catalog != CatalogState::behind;
    const Duration age = context_.runtime.now() - context_.kv.quorum_seen_at();
    if (has_served && age < kUnheardTime) out["quorum_seen_ms_ago"] = std::max(age, Duration()) / 1ms;
    // A node that has never found the catalog promises none, however long it has run.
    if (starting || (!election_.registered() && age >= kUnheardTime)) out["starting"] = true;
    return out;
  }

  [[nodiscard]] Result<Json> roster_with(const NodeSet& needs) const {
    const auto view = view_.get();
    for (const NodeId node : needs) {
      if (!view->members.contains(node))
        return fail(Code::unavailable, "node {} is too new to be known", node);
    }
    return Json{{"nodes", view->roster()}};
  }

  Json ping(const Json& in) {
    if (in.contains("heartbeat")) view_.hear(in.at("heartbeat"), context_.runtime.now());
    const Heartbeat heartbeat = view_.last_heartbeat();
    if (in.contains("heartbeat"))
      view_.clock().hear(context_.runtime, context_.self, heartbeat.round, heartbeat.clocks);
    if (heartbeat.catalog == CatalogState::proven && commits_.give_up_unread()) mend_due_ = true;
    Vitals own = vitals();
    // A node asks the catalog before it takes an ingest's data, so one that has never reached it would only
    // keep the ingest waiting.
    if (!in.contains("heartbeat") && !election_.registered()) own.writable = false;
    if (in.contains("heartbeat")) own.viewed = take_viewed_();
    if (heartbeat.down.empty()) own.viewed.clear();
    return own;
  }

  // Answers with what the controller lacks: members, and later settings.
  Result<Json> learn(const Json& in) {
    const std::vector<Member> told = in.at("members");
    const auto settings = in.at("settings").get<std::optional<Settings>>();
    view_.merge(told, settings);
    if (!view_.get()->members.at(context_.self).witnesses() && commits_.give_up_unread()) mend_due_ = true;
    if (in.value("save", false)) MT_TRY(view_.save());
    ClusterView extra = *view_.get();
    for (const Member& member : told) {
      if (extra.members[member.id] == member) extra.members.erase(member.id);
    }
    Json reply = describe(extra);
    if (!settings.value_or(Settings()).catch_up(extra.settings)) reply["settings"] = nullptr;
    return reply;
  }

  Json status() {
    Json disks = Json::array();
    for (const auto& disk : examine_disks()) disks.push_back(describe_disk(disk));
    Settings settings = view_.get()->settings;
    settings.pseudonym_key = {};
    settings.quorums = {};  // These grow with the cluster, and every node is asked.
    settings.maintenance = {};
    return {{"disks", disks},
            {"vitals", vitals()},
            {"registered", election_.registered()},
            {"local", local_},
            {"log_error", log_error_()},
            {"settings", settings},
            {"clock_ahead_s", view_.clock().ahead_ms() / 1000}};
  }

  // Heartbeats are answered from this copy, since the store may block.
  std::vector<store::DiskStatus> examine_disks() {
    auto disks = store_.status();
    Vitals vitals = vitals_of(disks);
    vitals.loss_stamp = store_.loss_stamp();
    const std::scoped_lock lock(mutex_);
    vitals_ = vitals;
    return disks;
  }

  Vitals vitals() {
    const std::scoped_lock lock(mutex_);
    vitals_.view_digest = view_.get()->digest;
    vitals_.catalog_run = catalog_run_();
    vitals_.catalog_members = catalog_members_();
    vitals_.format_level = readable_format_level();
    vitals_.newcomer = commits_.standing() != Standing::settled;
    vitals_.unix_ms = context_.runtime.unix_ms();
    vitals_.discards = commits_.discards();
    return vitals_;
  }

  // The controller frees deleted versions as the node fills, but a writer can be faster than its heartbeats.
  void await_room() {
    const NodeId controller = view_.last_heartbeat().controller;
    if (controller == kAnyNode) return;
    const Json request{{"needs", Needs{{context_.self, 1}}}};
    std::ignore = context_.ask({controller}, "controller.make_room", request, kMakeRoomTime);
  }

  Duration upkeep() {
    examine_disks();
    if (const auto stamp = vitals().loss_stamp; std::exchange(mended_stamp_, stamp) != stamp)
      mend_due_ = true;
    if (mend_due_.exchange(false)) {
      records_.reload();
      commits_.mend();
    }
    commits_.spread_some();
    if (const auto saved = view_.save(); !saved)
      spdlog::warn("cannot remember the roster: {}", saved.error().message);
    announce();
    store_.set_scrub_period(1s * view_.get()->settings.scrub_period_s);
    return kUpkeepInterval;
  }

  Duration save_audits() {
    if (!stalled_()) std::ignore = audited_.save();  // Otherwise the next run audits more.
    return kAuditSaveInterval;
  }

  // It has heard no controller lately.
  [[nodiscard]] bool controller_silent() const {
    const auto heard = view_.last_heard();
    return !heard || context_.runtime.now() - *heard >= kUnheardTime;
  }

  // Seeds that were replaced, disks and all, learn of the cluster only from its other nodes.
  void announce() {
    const auto view = view_.get();
    const Member& self = view->members.at(context_.self);
    if (self.duty == Duty::unregistered || !controller_silent()) return;
    auto calls = context_.calls();
    for (const NodeId seed : view->nodes()) {
      if (seed < kSeeds && seed != self.id)
        calls.start(view->peer(seed), "node.announce", self, kUpkeepInterval);
    }
  }

  store::Store& store_;
  const Json local_;
  const std::function<std::string()> log_error_;
  const Settings first_settings_;
  const std::function<std::uint64_t()> catalog_run_;
  const std::function<std::size_t()> catalog_members_;
  const std::function<Time()> catalog_replaced_at_;
  const std::function<bool()> stalled_;
  const std::function<std::vector<VersionId>()> take_viewed_;
  const std::function<std::vector<std::string>()> voters_;
  const CatalogHosts hosts_;
  std::uint64_t mended_stamp_;  // From before the shelves read the disks.
  std::atomic<bool> mend_due_ = false;
  SharedView view_;
  const Context context_;
  RelayedKv relayed_kv_;
  const Context relayed_;  // For what clients ask in crowds.
  VersionRecords records_;
  CommitStore commits_;
  Newcomer newcomer_;
  AuditMemo audited_;
  Holdings holdings_;
  Election election_;
  std::mutex mutex_;
  Vitals vitals_;
  std::atomic<Loop*> election_loop_ = nullptr;
  std::list<Loop> loops_;  // Last, so that they end first.
};

}  // namespace

Result<std::unique_ptr<Agent>> Agent::install(wire::Router& router, store::Store& store, catalog::Kv& kv,
                                              wire::Rpc& rpc, AgentOptions options) {
  return std::make_unique<NodeAgent>(router, store, kv, rpc, std::move(options));
}

}  // namespace microtome::control
