#include "control/members/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "wire/request.h"

namespace microtome::control {
namespace {

constexpr Duration kPulse = 1s;
constexpr Duration kUnheardTime = 2500ms;  // Without a heartbeat, before a node looks at the pulse.
constexpr Duration kStillTime = 3s;        // Without a pulse, before the first node takes over.
constexpr Duration kTurn = 100ms;          // Between one node's attempt and the next node's.
constexpr int kMaxTurns = 20;
constexpr Duration kRegistrationInterval = 5s;
constexpr Duration kHoldOff = 10s;  // After resigning for being isolated.
constexpr Duration kInviteTime = 250ms;
constexpr std::size_t kMostInvited = 4;

struct Succeed {
  NodeId predecessor;
  MT_REQUEST(Succeed, "controller.succeed", wire::Done, predecessor)
};

}  // namespace

std::shared_ptr<Controller> Election::controller() const {
  const std::scoped_lock lock(mutex_);
  return controller_;
}

void Election::serve(wire::Router& router, std::function<void()> hurry) {
  wire::serve<Succeed>(
      router, wire::Role::node, wire::Lane::quick,
      [this, hurry = std::move(hurry)](const wire::Principal&, const Succeed& request) -> Result<> {
        if (leaving_ || !registered_) return fail(Code::unavailable, "this node is starting or stopping");
        {
          const std::scoped_lock lock(mutex_);
          predecessor_ = request.predecessor;
          invited_until_ = context_.runtime.now() + kStillTime;
        }
        hurry();
        return {};
      });
}

std::optional<NodeId> Election::predecessor() const {
  const std::scoped_lock lock(mutex_);
  return context_.runtime.now() < invited_until_ ? std::optional(predecessor_) : std::nullopt;
}

// The rest of this rack may be stopping too. Low ids come first, since a restart in turn has passed them.
void Election::leave() {
  leaving_ = true;
  const Heartbeat heartbeat = context_.view.last_heartbeat();
  if (!controller() && heartbeat.controller != self_.id) return;
  const auto view = context_.view.get();
  std::vector<NodeId> successors;
  std::ranges::set_difference(view->present(), heartbeat.down, std::back_inserter(successors));
  std::erase(successors, self_.id);
  std::ranges::sort(successors, {}, [&](NodeId node) {
    return std::pair(view->members.at(node).rack == view->members.at(self_.id).rack, node);
  });
  successors.resize(std::min(successors.size(), kMostInvited));
  for (const NodeId node : successors) {
    if (!context_.ask({node}, Succeed::kMethod, Succeed(self_.id), kInviteTime).empty()) return;
  }
}

Duration Election::step(bool stalled, bool has_disk) {
  if (stalled || leaving_) {
    resign();
    return kPulse;
  }
  const Time now = context_.runtime.now();
  const auto heard = context_.view.last_heard();
  const bool unheard = !heard || now - *heard > kUnheardTime;
  const Member known = context_.view.get()->members.at(self_.id);
  const bool doubtful = unheard || known.duty == Duty::unregistered || known.address != self_.address ||
                        known.rack != rack_.value_or(known.rack);
  if (!registered_ || (doubtful && now >= next_registration_)) {
    if (!register_self(has_disk) && !registered_)
      return std::clamp<Duration>(context_.uptime() / 10, kTurn, kPulse);
  }
  if (known.duty == Duty::forgotten) {  // Nobody tells it of changes, and clients may still ask it.
    resign();
    std::ignore = context_.read_members();
    return kPulse;
  }
  if (controller()) {
    const Result<> beaten = beat();
    if (beaten) return kTurn;
    spdlog::warn("no longer the controller: {}", beaten.error().message);
    resign();
    return kTurn;
  }
  const bool invited = predecessor().has_value();
  const bool resigned = context_.view.last_heartbeat().controller == self_.id;
  const bool vacant = unheard || invited || resigned;
  if (!vacant) pulse_seen_.reset();
  if (!vacant || now < next_campaign_) return kPulse;
  (void)campaign();  // Without a quorum, or against a rival, it tries again.
  if (invited) return kTurn;
  return pulse_.exists() ? kPulse : std::clamp(turn(), kTurn, kPulse);
}

// A catalog that has forgotten this node is told what the node remembers of its duty and of being lost.
Result<> Election::register_self(bool has_disk) {
  next_registration_ = context_.runtime.now() + kRegistrationInterval;
  // Every node asks at a start, and members that are swamped by their handshakes may never become ready.
  auto row = MT_TRY(read_row<Member>(relayed_, key::member(self_.id)));
  if (context_.view.get()->members.at(self_.id).duty == Duty::unregistered) MT_TRY(relayed_.read_members());
  Member member = self_;
  Member last = row.exists() ? row.value : context_.view.get()->members.at(self_.id);
  if (!row.exists() && !has_disk && !last.lost) last = as_others_recall(last);
  member.rack = rack_.value_or(last.rack);
  member.duty = std::max(Duty::active, last.duty);
  member.duty_stamp_ms = last.duty_stamp_ms;
  member.duty_provenance = last.duty_provenance;
  // An earlier release's drain is stamped at once. The controller does that for nodes that do not run.
  if (row.value.duty > Duty::active && member.duty_stamp_ms == 0) member.duty_stamp_ms = kAdopted;
  member.lost = last.lost;
  member.awaited = last.awaited;
  member.returns = last.returns;
  if (std::exchange(row.value, member) != member) MT_TRY(relayed_.put_member(row));
  const bool is_news = context_.view.get()->members.at(self_.id) != member;
  context_.view.merge({member});
  // Its disks must tell its rack once it is shown as up. The upkeep reports a failure, and tries again.
  if (is_news) std::ignore = context_.view.save();
  registered_ = true;
  return {};
}

// It may have been off when it was lost. A node that has a disk need not ask, since it is about to be taken
// back.
Member Election::as_others_recall(const Member& own) const {
  NodeSet others = context_.view.get()->nodes();
  others.erase(own.id);
  const Json request{{"members", Json::array()}, {"settings", nullptr}};
  Member recalled = own;
  for (const auto& [node, reply] : context_.ask(others, "node.learn", request, kPulse)) {
    for (const Member& account :
         decode<std::vector<Member>>(reply.value("members", Json())).value_or(std::vector<Member>())) {
      if (account.id != own.id || account.duty == Duty::unregistered) continue;
      if (account.witnesses() || account.returns != own.returns) return own;
      recalled.lost = account.lost;
    }
  }
  return recalled;
}

Duration Election::turn() const {
  const auto view = context_.view.get();
  const auto& members = view->members;
  return kTurn * std::min<std::ptrdiff_t>(std::distance(members.begin(), members.find(self_.id)), kMaxTurns);
}

Result<> Election::campaign() {
  const auto entries = MT_TRY(relayed_.glance(key::kPulse));
  Row<NodeId> pulse{key::kPulse, kAnyNode};
  if (!entries.empty()) {
    pulse.modified = entries.front().modified;
    pulse.value = parse_row<Pulse>(entries.front()).value_or(Row<Pulse>()).value.node;
  }
  const Time now = context_.runtime.now();
  // An earlier release's pulse is no sign of life, since that controller may be unable to call any node.
  if (!pulse_seen_ || (pulse.modified != pulse_.modified && pulse.value != kAnyNode)) pulse_seen_ = now;
  pulse_ = pulse;
  const Duration patience = (pulse.exists() ? kStillTime : 0s) + turn();
  if (pulse.value != self_.id && pulse.value != predecessor() && now - *pulse_seen_ < patience) return {};
  const auto revision = MT_TRY(
      context_.kv.commit({{{pulse.key, pulse.modified}},
                          {{key::kPulse, dump(Pulse{self_.id})}, {key::kController, dump(self_.id)}}}));
  term_ = {key::kController, self_.id, revision};
  pulse_ = {key::kPulse, self_.id, revision};
  epoch_ = context_.kv.epoch();
  spdlog::info("elected controller at revision {}", revision);
  auto controller = std::make_shared<Controller>(context_, term_);
  const std::scoped_lock lock(mutex_);
  controller_ = std::move(controller);
  return {};
}

// Any failure ends the term, since the catalog may have been replaced. The next term loads it afresh.
Result<> Election::beat() {
  if (controller()->isolated()) {
    next_campaign_ = context_.runtime.now() + kHoldOff;
    return fail(Code::unavailable, "no other node answers");
  }
  // It also beats soon after the mirror has changed, so that a catalog which falls back past that change
  // fails the next beat's guard.
  const catalog::Revision followed = controller()->followed();
  if (followed == last_followed_ && context_.runtime.now() < next_beat_) return {};
  last_followed_ = followed;
  next_beat_ = context_.runtime.now() + kPulse;
  const catalog::Revision last_pulse = pulse_.modified;
  pulse_.modified = MT_TRY(context_.kv.commit(
      {{term_guard(term_), {pulse_.key, pulse_.modified}}, {{key::kPulse, dump(Pulse{self_.id})}}}));
  controller()->note_pulse(pulse_.modified);
  // A copy from after the last pulse passes the guard, and may still lack what the mirror has taken in since.
  const std::uint64_t epoch = context_.kv.epoch();
  const bool doubtful = std::exchange(epoch_, epoch) != epoch && controller()->followed() > last_pulse;
  if (doubtful) return fail(Code::conflict, "the catalog held an election amid changes");
  if (pulse_.modified <= followed || controller()->outdated())
    return fail(Code::conflict, "the catalog has fallen back");
  return {};
}

void Election::resign() {
  std::shared_ptr<Controller> ended;  // Destroyed outside the lock.
  pulse_seen_.reset();
  const std::scoped_lock lock(mutex_);
  ended.swap(controller_);
}

}  // namespace microtome::control
