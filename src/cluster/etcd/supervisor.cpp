#include "cluster/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/json_file.h"
#include "catalog/etcd.h"
#include "cluster/call_all.h"
#include "control/names/names.h"
#include "wire/audit.h"

namespace microtome::cluster {
namespace {

constexpr Duration kInviteTimeout = 5s;
constexpr std::size_t kSampleNodes = 8;
constexpr Duration kSampleLife = 20s;

std::set<std::string> joined(std::set<std::string> some, const auto& others) {
  some.insert(others.begin(), others.end());
  return some;
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(const Path& dir, const NodeConfig& config, const Path& etcd, wire::Rpc& rpc,
                               catalog::EtcdHttp& http)
    : dir_(dir),
      view_file_(dir / fmt::format("members-{}.json", config.cluster_id)),
      config_(config),
      rpc_(rpc),
      http_(http),
      view_(load_json<Membership>(view_file_).value_or(Membership())),
      member_(dir, config, etcd),
      etcd_(http, member_.endpoint()),
      reconciler_(etcd_, std::chrono::seconds(config.replace_after_s),
                  {.hosts = [this] { return known_hosts(); },
                   .find_host =
                       [this](const std::vector<std::string>& ranked) {
                         return choose_host(ranked, exchange_with_best(ranked));
                       },
                   .invite = [this](const Membership& view, const Seat& seat) { return invite(view, seat); },
                   .publish = [this](const Membership& view) { learn(view); }}),
      turn_(config.id) {
  const auto& seat = member_.seat();
  if (seat && seat->mark.generation > view_.generation) view_ = {seat->mark.generation, 0, seat->first_peers};
}

void EtcdSupervisor::install(wire::Router& router) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  // On the bulk lane, so that they are answered while the control lane waits for the catalog.
  router.on("catalog.meet", Role::node, Lane::bulk,
            [this](const Principal&, const Message& request) -> Result<Message> {
              return Message{receive(request.fields.get<MemberStatus>())};
            });
  router.on("catalog.card", Role::admin, Lane::bulk,
            [this](const Principal&, const Message&) { return Message{own_status()}; });
  router.on("catalog.health", Role::admin, Lane::control,
            [this](const Principal&, const Message&) { return Message{health()}; });
  router.on("catalog.invite", Role::node, Lane::bulk,
            [this](const Principal&, const Message& request) -> Result<Message> {
              MT_TRY(accept(request.fields.at("view"), request.fields.at("seat")));
              return Message{};
            });
  router.on("catalog.found", Role::node, Lane::control,
            [this](const Principal& who, const Message& request) -> Result<Message> {
              return Message{MT_TRY(found(who, request.fields.get<FoundingOrder>()))};
            });
  router.on("catalog.reset", Role::admin, Lane::control,
            [this](const Principal& who, const Message&) -> Result<Message> {
              return Message{MT_TRY(found(who, {.force = true})).created};
            });
}

void EtcdSupervisor::start() {
  ticker_.start([this] { return step(); },
                [this] {
                  const std::scoped_lock lock(member_mutex_);
                  member_.stop();
                });
}

void EtcdSupervisor::leave() {
  stopping_ = true;
  if (const auto handed = member_.run() != 0 ? hand_over_lead() : Result<>(); !handed)
    spdlog::warn("catalog: cannot hand over the lead: {}", handed.error().message);
}

Result<> EtcdSupervisor::hand_over_lead() {
  const catalog::EtcdStatus status = MT_TRY(etcd_.status());
  if (status.leader != status.self) return {};
  const auto successor = next_leader(view(), known_hosts(), exchange_status(hubs()), config_.address);
  for (const catalog::EtcdMember& member : MT_TRY(etcd_.members())) {
    if (MT_TRY(Address::of_peer_url(member.peer_url)).text() == successor) return etcd_.hand_over(member.id);
  }
  return {};
}

void EtcdSupervisor::stop() { ticker_.stop(); }

Result<> EtcdSupervisor::check_catalog() {
  {
    const std::scoped_lock lock(view_mutex_);
    if (view_ != lost_view_) return {};
  }
  const control::Agent* agent = agent_;
  if (agent == nullptr || !agent->founded()) return control::unfounded();
  return fail(Code::unavailable,
              "this node finds no catalog; if it is lost, run `microtome catalog found --dir NODE_DIR` on "
              "any node's machine");
}

// No member will answer again at an address that its node has left. The roster has a node's former address if
// it moved without a quorum, and otherwise only its present one.
void EtcdSupervisor::mark_moved_voters(Hosts& hosts) {
  const std::scoped_lock lock(view_mutex_);
  for (const std::string& voter : view_.voters) {
    const bool listed = hosts.contains(voter) && hosts.at(voter).registered;
    if (!listed && !ids_.contains(voter)) continue;
    const NodeId id = listed ? hosts.at(voter).id : ids_.at(voter);
    const auto is_new_address = [&](const std::string& address) {
      return address != voter && (!ids_.contains(address) || ids_.at(address) == id);
    };
    const auto lists_it = [&](const auto& entry) {
      return entry.second.registered && entry.second.id == id && is_new_address(entry.first);
    };
    if ((met_.contains(id) && is_new_address(met_.at(id))) ||
        (!listed && std::ranges::any_of(hosts, lists_it)))
      hosts[voter].forgotten = true;
  }
}

Situation EtcdSupervisor::survey(const std::set<std::string>& others) {
  const Membership before = view();
  MemberStatuses statuses = exchange_status(joined(hubs(), others));
  if (view() != before) statuses = exchange_status(joined(hubs(), others));
  return {config_.address, std::move(statuses), known_hosts()};
}

CatalogHealth EtcdSupervisor::health() {
  // Without a catalog the hubs may all be blank, while other nodes remember the cluster.
  const Situation now = survey(check_catalog() ? std::set<std::string>() : some_nodes());
  return catalog_health(now.own().view, now.hosts, now.statuses);
}

// Members with logs that Raft cannot join answer, and commit nothing.
bool EtcdSupervisor::commits(const Situation& now) {
  const Membership& known = now.own().view;
  const auto runs = [&](const std::string& voter) {
    return now.statuses.contains(voter) && now.statuses.at(voter).ready && !now.statuses.at(voter).failing;
  };
  return std::cmp_greater_equal(std::ranges::count_if(known.voters, runs), known.quorum()) &&
         std::ranges::any_of(endpoints(), [&](const std::string& endpoint) {
           return catalog::pass_barrier(http_, endpoint).has_value();
         });
}

Result<Founding> EtcdSupervisor::found(const wire::Principal& who, const FoundingOrder& order) {
  const std::scoped_lock founding(founding_mutex_);
  std::set<std::string> nodes = joined(joined({}, config_.seeds), config_.founders);
  for (const auto& [address, host] : known_hosts()) {
    if (!host.forgotten) nodes.insert(address);
  }
  {
    const std::scoped_lock lock(view_mutex_);
    nodes = joined(nodes, met_ | std::views::values);
  }
  // A local cluster's nodes all know one another from the start, so none has to be listened for.
  const Duration uptime = config_.local ? Duration::max() : Clock::now() - born_;
  const Situation now = survey(nodes);
  // A node that is alone, or among blank ones, would not know that the token is revoked.
  if (!who.is_node() && (who.doubted() || now.statuses.size() < 2 ||
                         std::ranges::none_of(now.statuses | std::views::values, &MemberStatus::remembers))) {
    return fail(
        Code::unavailable,
        "too few nodes that remember the cluster answer, to learn which tokens are revoked; run `microtome "
        "catalog reset --dir NODE_DIR` on a node's machine");
  }
  Founding plan = MT_TRY(plan_founding(order, now, commits(now), uptime, Runtime::real().unix_ms()));
  if (plan.declares_new) {
    wire::audit_change(who, "declared the cluster new");
    MT_TRY(agent_.load()->found());
  }
  if (!plan.created) return plan;
  if (view() != now.own().view) return fail(Code::unavailable, "the catalog's members have just changed");
  const Membership& next = *plan.created;
  wire::audit_change(who, "asked for an empty catalog");
  spdlog::warn("catalog: founding an empty catalog on {}", dump(next.voters));
  Result<> outcome;
  for (const std::string& host : next.voters) {
    auto invited = invite(next, {.address = host, .mark = {next.generation}, .first_peers = next.voters});
    if (!invited) outcome = std::move(invited);
  }
  MT_TRY(outcome);
  learn(next);
  exchange_status(nodes);  // Resting nodes would hear of it only after seconds.
  return plan;
}

MemberStatuses EtcdSupervisor::exchange_status(std::set<std::string> addresses) {
  addresses.erase(config_.address);
  MemberStatuses statuses;
  for (const auto& [address, answer] :
       call_all(rpc_, addresses, "catalog.meet", own_status(), kExchangeTimeout)) {
    auto theirs = decode<MemberStatus>(answer);
    if (!theirs || theirs->address != address) continue;
    receive(*theirs);
    statuses[address] = *std::move(theirs);
  }
  statuses[config_.address] = own_status();
  return statuses;
}

MemberStatus EtcdSupervisor::receive(const MemberStatus& member_status) {
  learn(member_status.view);
  {
    const std::scoped_lock lock(view_mutex_);
    met_[member_status.id] = member_status.address;
    ids_[member_status.address] = member_status.id;
  }
  if (member_status.seat) {
    const std::scoped_lock lock(member_mutex_);
    member_.witness(*member_status.seat);
    if (!member_status.running) std::ignore = member_.save();  // Otherwise the next beat saves it.
  }
  return this->own_status();
}

void EtcdSupervisor::learn(const Membership& view) {
  const std::scoped_lock saving(member_mutex_);
  if (!view.newer_than(this->view()) || view.voters.empty()) return;
  if (const auto saved = save_json(view_file_, view); !saved) spdlog::error("{}", saved.error().message);
  spdlog::info("catalog: the voters are {} and the learners {}", dump(view.voters), dump(view.learners));
  const std::scoped_lock lock(view_mutex_);
  if (view_.generation != 0 && view.generation > view_.generation) replaced_at_ = Clock::now();
  view_ = view;
  ticker_.hurry();
}

Result<> EtcdSupervisor::invite(const Membership& view, Seat seat) {
  seat.cluster_id = config_.cluster_id;
  if (seat.address == config_.address) return accept(view, seat);
  MT_TRY(rpc_.call({.address = seat.address}, "catalog.invite", {{{"view", view}, {"seat", seat}}},
                   kInviteTimeout));
  return {};
}

Result<> EtcdSupervisor::accept(const Membership& view, const Seat& seat) {
  {
    const std::scoped_lock lock(member_mutex_);
    if (!accepts({.address = config_.address, .view = this->view(), .seat = member_.seat()}, seat)) {
      return fail(Code::conflict, "the invitation to the catalog is out of date");
    }
    MT_TRY(member_.take_seat(seat));
  }
  learn(view);
  ticker_.hurry();
  return {};
}

bool EtcdSupervisor::run_is_recorded() const {
  const control::Agent* agent = agent_;
  const control::Runs runs = agent != nullptr ? agent->recorded_runs() : control::Runs();
  return runs.contains(config_.id) && runs.at(config_.id) == run();
}

MemberStatus EtcdSupervisor::own_status() {
  const bool recorded = run_is_recorded();
  const control::Agent* agent = agent_;
  const bool remembers = agent != nullptr && agent->founded();
  const std::scoped_lock lock(member_mutex_);
  MemberStatus own{config_.address,  config_.id,       config_.rack.value_or(0),
                   view(),           member_.seat(),   member_.running(),
                   member_.ready(),  member_.unborn(), member_.failing(),
                   member_.alarms(), recorded,         remembers};
  const std::scoped_lock viewing(view_mutex_);
  own.rewound = rewound_view_ == own.view;
  own.gone = gone_;
  own.stopping = stopping_;
  return own;
}

Membership EtcdSupervisor::view() {
  const std::scoped_lock lock(view_mutex_);
  return view_;
}

std::set<std::string> EtcdSupervisor::hubs() { return hubs_of(view(), joined({}, config_.founders)); }

std::ptrdiff_t EtcdSupervisor::place() {
  const std::set<std::string> members = hubs();
  return std::distance(members.begin(), members.lower_bound(config_.address));
}

// This node comes first if it is one of them.
std::vector<std::string> EtcdSupervisor::voters() {
  const Membership known = view();
  const std::set<std::string> all = known.generation == 0 ? hubs() : known.voters;
  std::vector<std::string> order(all.begin(), all.end());
  const auto own = all.find(config_.address);
  const auto first = own == all.end() ? config_.id : std::distance(all.begin(), own);
  if (!order.empty()) std::ranges::rotate(order, order.begin() + first % std::ssize(order));
  return order;
}

std::vector<std::string> EtcdSupervisor::endpoints() {
  std::vector<std::string> endpoints;
  for (const std::string& voter : voters()) {
    if (const auto address = Address::parse(voter)) endpoints.push_back(address->text(Service::catalog));
  }
  return endpoints;
}

bool EtcdSupervisor::may_answer(const std::string& endpoint, Duration timeout) {
  for (const std::string& voter : voters()) {
    const auto address = Address::parse(voter);
    if (!address || address->text(Service::catalog) != endpoint) continue;
    if (voter == config_.address) return run() != 0;
    const auto vitals = rpc_.call({.address = voter}, "node.ping", {Json::object()}, timeout);
    return vitals && vitals->fields.value("catalog_run", std::uint64_t{0}) != 0;
  }
  return false;
}

// A crowded node that called new ones at each try would add handshakes faster than it could end them.
std::set<std::string> EtcdSupervisor::some_nodes() {
  const std::scoped_lock lock(sample_mutex_);
  if (sample_.size() < kSampleNodes || Clock::now() - sampled_at_ > kSampleLife) {
    sample_ = draw_nodes();
    sampled_at_ = Clock::now();
  }
  return sample_;
}

std::set<std::string> EtcdSupervisor::draw_nodes() {
  std::vector<std::string> nodes;
  for (const auto& [address, host] : known_hosts()) {
    if (!host.forgotten) nodes.push_back(address);
  }
  std::set<std::string> drawn = joined({}, config_.seeds);
  const std::scoped_lock lock(view_mutex_);
  std::ranges::sample(nodes, std::inserter(drawn, drawn.end()), kSampleNodes, random_);
  return drawn;
}

// The best few may all be down, so some others are asked too.
MemberStatuses EtcdSupervisor::exchange_with_best(const std::vector<std::string>& ranked) {
  std::set<std::string> asked = joined({}, ranked | std::views::take(kSampleNodes));
  std::unique_lock lock(view_mutex_);
  std::ranges::sample(ranked, std::inserter(asked, asked.end()), kSampleNodes, random_);
  lock.unlock();
  return exchange_status(asked);
}

// It has every seed's address. One at which no node is known counts as a forgotten node's, and so does an
// address that a voter's node has left.
Hosts EtcdSupervisor::known_hosts() {
  using control::Duty;
  std::vector<control::Member> members;
  for (const catalog::NodeAddress& node : config_.known) members.push_back({node.id, node.address});
  if (const control::Agent* agent = agent_) members = agent->members();
  Hosts hosts;
  for (const control::Member& member : members) {
    const bool forgotten = member.duty == Duty::forgotten;
    add_host(hosts, member.address,
             {.id = member.id,
              .rack = member.rack,
              .present = member.duty != Duty::unregistered && !forgotten && !member.lost,
              .leaving = member.duty >= Duty::draining,
              .forgotten = forgotten,
              .registered = member.duty != Duty::unregistered});
  }
  for (const std::string& seed : config_.founders)
    hosts.try_emplace(seed, Host{.forgotten = true}).first->second.seed = true;
  mark_moved_voters(hosts);
  return hosts;
}

}  // namespace microtome::cluster
