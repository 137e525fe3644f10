#include "control/names/witnesses.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/names/commit_store.h"
#include "control/names/names.h"
#include "control/recovery/continuity.h"

namespace microtome::control {
namespace {

constexpr Duration kAskTime = 1s;          // For metadata replicas to tell their ranks.
constexpr Duration kStragglerTime = 30ms;  // For the last metadata replica, once the others have answered.
constexpr Duration kVouchAfter = 250ms;  // Of the metadata replicas' silence, before assurance is sought too.
constexpr Duration kVouchTime = 500ms;
constexpr Duration kHeartbeatLife = 2500ms;

// Fills in the inquiry's metadata replicas to the name's first `depth`, and returns them with any that stand
// in just now.
NodeSet nodes_to_ask(const ClusterView& view, const NodeSet& down, std::size_t depth, Inquiry& inquiry) {
  const auto order = view.witnesses(inquiry.name, depth);
  NodeSet nodes;
  if (!down.empty()) {
    for (const NodeId node : view.replicas(inquiry.name, kMetadataReplicas, down)) nodes.insert(node);
  }
  std::erase_if(inquiry.replicas, [&](NodeId node) {
    const auto member = view.members.find(node);
    return member != view.members.end() && !member->second.witnesses();
  });
  inquiry.replicas.insert(order.begin(), order.end());
  nodes.insert(inquiry.replicas.begin(), inquiry.replicas.end());
  return nodes;
}

void take(const std::map<std::string, Rank>& ranks, Inquiry& inquiry) {
  if (const auto found = ranks.find(inquiry.name); found != ranks.end())
    inquiry.newest = std::max(inquiry.newest, found->second);
}

// What the controller would say of one name, without it.
std::optional<Assurance> assure_alone(const Context& context, const std::string& name) {
  const auto runs = read_row<Runs>(context.kv, key::kRuns);
  if (!runs || !runs->exists()) return std::nullopt;
  const auto row = read_row<ScanEntry>(context.kv, key::scan(name));
  if (!row || !etcd_ran_continuously(context, runs->value, kRunsTime)) return std::nullopt;
  return Assurance{context.kv.epoch(), {{name, row->value.commit.rank()}}};
}

// Seeks assurance about the names that are still in doubt. Returns whether it got it.
bool assure(const Context& context, std::span<Inquiry> inquiries) {
  std::vector<std::string> in_doubt;
  for (const Inquiry& inquiry : inquiries) {
    if (!inquiry.conclusive()) in_doubt.push_back(inquiry.name);
  }
  auto assurance = in_doubt.size() == 1 ? assure_alone(context, in_doubt.front()) : std::nullopt;
  if (!assurance && !in_doubt.empty()) assurance = seek_assurance(context, in_doubt);
  if (!assurance) return false;
  for (Inquiry& inquiry : inquiries) {
    take(assurance->ranks, inquiry);
    inquiry.vouched = true;
  }
  return true;
}

// A hint never uses the controller, and so never the catalog.
enum class Purpose : std::uint8_t { hint, proof };

void ask_replicas(const Context& context, std::span<Inquiry> inquiries, Purpose purpose, std::size_t depth) {
  const auto view = context.view.get();
  const NodeSet down = context.view.last_heartbeat().down;
  // Of only the first few nodes, all but one must answer.
  const auto judge = [&](Inquiry& inquiry) {
    const NodeSet silent = inquiry.silent();
    inquiry.heard_enough =
        depth < kNearWitnesses ? Tolerance().tolerates(silent) : context.view.get()->tolerates(silent);
  };
  std::map<NodeId, std::vector<Inquiry*>> asked;
  for (Inquiry& inquiry : inquiries) {
    inquiry.asked = nodes_to_ask(*view, down, depth, inquiry);
    judge(inquiry);
    for (const NodeId node : inquiry.asked) asked[node].push_back(&inquiry);
  }
  auto calls = context.calls();
  NodeSet expected;
  for (const auto& [node, about] : asked) {
    std::vector<std::string> names;
    for (const Inquiry* inquiry : about) names.push_back(inquiry->name);
    calls.start(view->peer(node), "marker.ranks", with_known(*view, {{"names", names}}), 2 * kAskTime);
    if (!down.contains(node) || down.size() * 2 > view->members.size()) expected.insert(node);
  }
  Time until = context.runtime.now() + kAskTime;
  Time vouch_at = purpose == Purpose::proof ? context.runtime.now() + kVouchAfter : Time::max();
  while (true) {
    const auto answer = calls.next(std::min(until, vouch_at));
    if (!answer) {
      if (std::exchange(vouch_at, Time::max()) >= until || assure(context, inquiries)) break;
      continue;
    }
    expected.erase(answer->peer.id);
    if (const auto page = Context::reply_as<RankPage>(*answer)) {
      learn_news(context.view, *answer->fields);
      for (Inquiry* inquiry : asked[answer->peer.id]) {
        take(page->ranks, *inquiry);
        inquiry->answered.insert(answer->peer.id);
        if (answer->fields->contains("newcomer")) inquiry->newcomers.insert(answer->peer.id);
        judge(*inquiry);
      }
    }
    const bool enough = std::ranges::all_of(inquiries, &Inquiry::conclusive);
    if (enough && expected.empty()) break;
    if (enough || expected.empty()) until = std::min(until, context.runtime.now() + kStragglerTime);
  }
  if (context.view.get() != view) std::ranges::for_each(inquiries, judge);  // The quorums may be others.
}

// Asks the near witnesses and the catalog's members. Returns whether that was enough. It spares the nodes of
// a large cluster most of their connections to one another.
bool ask_near(const Context& context, std::span<Inquiry> inquiries) {
  const Runs runs = context.view.last_heartbeat().runs;
  if (runs.empty() || context.view.get()->members.size() <= kAllWitnesses) return false;
  auto pings = ask_runs(context, runs, kAskTime);
  ask_replicas(context, inquiries, Purpose::proof, kNearWitnesses);
  return std::ranges::all_of(inquiries, &Inquiry::vouched) ||
         etcd_ran_continuously(context, std::move(pings), runs);
}

void ask_all(const Context& context, std::span<Inquiry> inquiries) {
  for (std::size_t depth = kAllWitnesses;;) {
    const std::size_t known = context.view.get()->members.size();
    ask_replicas(context, inquiries, Purpose::proof, depth);
    std::size_t newcomers = 0;
    for (const Inquiry& inquiry : inquiries) newcomers = std::max(newcomers, inquiry.newcomers.size());
    // The nodes that it has just learnt of may be metadata replicas, and newcomers push metadata replicas
    // down the order.
    const bool complete =
        context.view.get()->members.size() == known && depth >= std::min(known, kAllWitnesses + newcomers);
    if (complete || std::ranges::all_of(inquiries, &Inquiry::vouched)) break;
    depth = kAllWitnesses + (2 * newcomers);
  }
}

}  // namespace

NodeSet Inquiry::silent() const {
  NodeSet nodes;
  std::ranges::set_difference(replicas, answered, std::inserter(nodes, nodes.end()));
  return nodes;
}

std::optional<Assurance> seek_assurance(const Context& context, const std::vector<std::string>& names) {
  const NodeId controller = context.view.last_heartbeat().controller;
  if (controller == kAnyNode) return std::nullopt;
  auto replies = context.ask<Assurance>({controller}, "controller.vouch", {{"names", names}}, kVouchTime);
  return replies.empty() ? std::nullopt : std::optional(std::move(replies.begin()->second));
}

bool is_assured(const Context& context) { return assure_alone(context, "") || seek_assurance(context, {}); }

void inquire(const Context& context, std::span<Inquiry> inquiries) {
  if (!ask_near(context, inquiries)) ask_all(context, inquiries);
  assure(context, inquiries);
}

// Changes go to other nodes while the metadata replicas are out of reach. A node that hears the controller
// knows which. Any other may be on the small side of a split, and so asks as widely as an open does.
std::vector<catalog::ScanHint> ask_hints(const Context& context, const std::vector<std::string>& names) {
  std::vector<Inquiry> inquiries;
  inquiries.reserve(names.size());
  for (const auto& name : names) inquiries.push_back({name});
  const auto heard = context.view.last_heard();
  const NodeSet down = context.view.last_heartbeat().down;
  const bool informed = heard && context.runtime.now() - *heard < kHeartbeatLife &&
                        down.size() * 2 < context.view.get()->members.size();
  ask_replicas(context, inquiries, Purpose::hint, informed ? kMetadataReplicas : kAllWitnesses);
  std::vector<catalog::ScanHint> hints;
  for (const Inquiry& inquiry : inquiries) {
    const auto accounted_for = [&](NodeId node) {
      return inquiry.answered.contains(node) || down.contains(node);
    };
    const bool sure = inquiry.conclusive() || (informed && std::ranges::all_of(inquiry.asked, accounted_for));
    const Rank& rank = inquiry.newest;
    hints.push_back({rank.version, rank.layout_epoch, rank.removed && rank.version > 0, !sure});
  }
  return hints;
}

std::unexpected<Error> unwitnessed(const ClusterView& view, const std::string& what, const NodeSet& silent) {
  if (view.settings.stamp_ms == 0) return unfounded();
  return fail(Code::unavailable,
              "nodes {} are silent or lack disks, and may know more of {} than the catalog does; bring them "
              "back, or give them up "
              "with `microtome drain NODE --forget` or `microtome rebuild --force`",
              fmt::join(silent, ", "), what);
}

}  // namespace microtome::control
