#include "control/repair/filler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include <cstring>
static bool off(const char* n){const char* e=getenv("OFF");return e&&strstr(e,n);}
namespace microtome::control {
namespace {

constexpr Duration kTurn = 60s;
constexpr Duration kSurveyTime = 10s;
constexpr Duration kFillTime = 120s;  // A call to a frozen node fails much sooner.
constexpr Duration kCheckInterval = 500ms;
constexpr std::size_t kOrderExtents = 32768;  // More than a node copies in one call.

// A node is passed over once it has failed every call for this long, or has been copying for this long at a
// fraction of the others' pace.
constexpr Duration kPatience = 10s;
constexpr double kStragglerPace = 0.1;
constexpr std::size_t kUnseenExtents = 128;  // About so many may be copied and not yet reported.
// A round also gives its place to a waiting job if its nodes together copy fewer in this time, since they
// wait for slow sources. It is long enough to find a straggler first.
constexpr Duration kCrawlingTurn = kPatience + 2s;
constexpr Duration kLastCalls = 4s;  // A turn waits for them, or the next would copy their extents again.

double per_second(std::size_t extents, Duration time) {
  return static_cast<double>(extents) / std::chrono::duration<double>(std::max<Duration>(time, 1ms)).count();
}

}  // namespace

// One node's part of a round.
struct Filler::Transfer {
  // The next extents to ask for.
  [[nodiscard]] std::vector<catalog::Pull> next() const {
    std::vector<catalog::Pull> pulls;
    std::size_t skip = tried;
    std::size_t room = kOrderExtents;
    for (const auto& [source, extents] : *sources) {
      const auto rest = std::span(extents.ids).subspan(std::min(skip, extents.ids.size()));
      const auto part = rest.first(std::min(room, rest.size()));
      skip -= extents.ids.size() - rest.size();
      room -= part.size();
      if (!part.empty()) pulls.push_back({source, {{part.begin(), part.end()}}});
    }
    return pulls;
  }

  [[nodiscard]] ExtentId first_untried() const {
    std::size_t skip = tried;
    for (const auto& [source, extents] : *sources) {
      if (skip < extents.ids.size()) return extents.ids[skip];
      skip -= extents.ids.size();
    }
    std::unreachable();
  }

  // At least so many. `tried` comes to include those that were copied ahead.
  [[nodiscard]] std::size_t done() const { return std::max(tried, ahead); }

  const Pulls::mapped_type* sources = nullptr;
  std::size_t total = 0;
  std::size_t tried = 0;
  std::size_t ahead = 0;     // Copied ahead of those, in all replies.
  NodeId source = kAnyNode;  // Of the first extent of its last fill, if that has only one.
  Duration time{};           // That the node had had its fills for, at its last reply.
  std::optional<Time> ended;
};

Filler::Filler(const Context& context, ReplicaAudit& audit, const catalog::ScanRecord& record,
               std::atomic<std::uint64_t>& copied, SlowLinks& slow_links, TakerQueues& queues,
               const std::atomic<bool>& stopping, std::function<bool()> current,
               std::function<Waiting()> others_wait, bool viewed)
    : context_(context),
      audit_(audit),
      record_(record),
      copied_(copied),
      slow_links_(slow_links),
      queues_(queues),
      stopping_(stopping),
      current_(std::move(current)),
      others_wait_(std::move(others_wait)),
      viewed_(viewed) {}

Census Filler::begin_turn(NodeSet afresh) {
  std::uint64_t circumstances = mix64(record_.id()) + record_.layout.hash();
  NodeSet up;
  audit_.with([&](Mirror& mirror) {
    notes_ = std::move(mirror.scan(record_).notes);
    for (const auto& [id, node] : mirror.nodes) {
      if (!node.up) continue;
      up.insert(id);
      circumstances = mix64(mix64(circumstances + id) + node.vitals.loss_stamp);
    }
  });
  if (!notes_) notes_ = std::make_shared<CensusNotes>();
  if (std::exchange(notes_->circumstances, circumstances) != circumstances) notes_->parts.clear();
  std::erase_if(notes_->parts, [&](const auto& part) { return part.second.overview.answered != up; });
  afresh_ = std::move(afresh);
  return census(afresh_, notes_);
}

void Filler::leave_notes() {
  audit_.with([&](Mirror& mirror) { mirror.scan(record_).notes = notes_; });
}

Census Filler::census(NodeSet afresh, std::shared_ptr<CensusNotes> notes) {
  return {geometry::extent_count(record_.shape()), context_.part_extents,
          [this, afresh = std::move(afresh)](const Ranges::Run& extents) -> Result<Copies> {
            if (stopping_) return fail(Code::superseded, "the controller is stopping");
            return survey(afresh, extents);
          },
          std::move(notes)};
}

Copies Filler::survey(const NodeSet& afresh, const Ranges::Run& extents) {
  const auto version = catalog::Placed::of(record_);
  std::map<NodeId, Duration> waits;
  std::map<NodeId, Holding> found;
  audit_.with([&](Mirror& mirror) {
    const ScanState& scan = mirror.scan(record_);
    const bool current = scan.id == version.id && *scan.layout == version.layout;
    for (const auto& [id, node] : mirror.nodes) {
      if (!node.up) continue;
      const bool audited =
          current && node.audited >= scan.serial && node.audit_stamp == node.vitals.loss_stamp;
      if (audited && !afresh.contains(id) && !scan.missing.contains(id) && !scan.spares.contains(id)) {
        found.try_emplace(id);
      } else {
        waits[id] = node.failing_since.contains(Call::survey) ? kSilence : kSurveyTime;
      }
    }
  });
  const Time start = context_.runtime.now();
  found.merge(locate(context_, {version, extents[0], extents[1]}, waits));
  spent_.surveying += context_.runtime.now() - start;
  for (const auto& [node, wait] : waits) note_answer(node, Call::survey, found.contains(node));
  return {version, found, extents[0], extents[1]};
}

NodeSet Filler::takers(NodeSet nodes) {
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(nodes, [&](NodeId node) { return !mirror.node(node).takes(context_.runtime.now()); });
  });
  return nodes;
}

// Parts may be hours apart, so all of them are surveyed again at the end.
Result<Census> Filler::fill(const catalog::Layout& target, NodeSet nodes, Distrust distrust, Census* known) {
  const Census version = census({}, notes_);
  if (version.parts() == 1) {
    auto copies = known != nullptr ? std::optional(*MT_TRY(known->copies(0))) : std::nullopt;
    notes_->parts.clear();
    return Census(MT_TRY(fill_part(target, version.extents_of(0), nodes, distrust, std::move(copies))));
  }
  distrust.always.insert(afresh_.begin(), afresh_.end());
  if (known != nullptr) {
    if (const Copies::Demand demand = MT_TRY(known->demand(target)); demand.urgent != demand.extents)
      MT_TRY(fill_parts(target, nodes, distrust, known, Scope::urgent));
  }
  MT_TRY(fill_parts(target, nodes, distrust, known, Scope::all));
  distrust.always.merge(distrust.after_a_failure);
  return census(std::move(distrust.always), std::make_shared<CensusNotes>());
}

Result<> Filler::fill_parts(const catalog::Layout& target, NodeSet& nodes, Distrust& distrust, Census* known,
                            Scope scope) {
  const Census version = census({}, notes_);
  for (std::size_t left = version.parts(); left > 0; --left) {
    const std::size_t part = notes_->next_part++ % version.parts();
    if (known != nullptr) {
      const Copies::Demand demand = MT_TRY(known->demand(target, part));
      const ExtentCounts& lacked = scope == Scope::urgent ? demand.urgent : demand.extents;
      if (std::ranges::none_of(takers(nodes), [&](NodeId node) { return lacked.contains(node); })) continue;
    }
    notes_->parts.erase(part);
    std::ignore = MT_TRY(fill_part(target, version.extents_of(part), nodes, distrust, std::nullopt, scope));
  }
  return {};
}

// Each round starts from what the nodes say that they have, since reading a copy can show that it is bad.
Result<Copies> Filler::fill_part(const catalog::Layout& target, const Ranges::Run& extents, NodeSet& nodes,
                                 Distrust& distrust, std::optional<Copies> known, Scope scope) {
  NodeSet& afresh = distrust.always;
  bool relayed = false;
  for (std::vector<Pulls> tried;; known.reset()) {
    if (has_failed_) afresh.merge(distrust.after_a_failure);
    Copies copies = known ? std::move(*known) : survey(afresh, extents);
    Pulls pulls = copies.pulls(target, takers(nodes), tried);
    if (scope == Scope::urgent) pulls = copies.most_urgent(pulls);
    if (pulls.empty() && known && !afresh.empty()) continue;
    if (pulls.empty() && !tried.empty() && !std::exchange(relayed, true))
      pulls = relay(copies, target, takers(nodes));
    for (const auto& [node, sources] : pulls) afresh.insert(node);
    if (pulls.empty() && scope == Scope::urgent) return copies;
    if (pulls.empty()) {
      // One bad source can fail any node. One that fails with several sources is probably cut off itself.
      for (const auto& [node, left] : tried.empty() ? Pulls() : copies.pulls(target, takers(nodes))) {
        if (copies.sources_of(left).size() > 1 && !blames_another(node))
          note_answer(node, Call::fetch, false);
      }
      return copies;
    }
    // There may not be room for all.
    Pulls urgent = copies.most_urgent(pulls);
    const auto urgency = urgent.empty() ? TakerQueues::Urgency::others : TakerQueues::Urgency::last_copies;
    if (!urgent.empty()) pulls = std::move(urgent);
    for (const NodeId node : MT_TRY(pull(copies, pulls, target.members.size(), urgency))) nodes.erase(node);
    tried.push_back(std::move(pulls));
  }
}

// The link between a taker and the only source may be what has failed. A third node then takes a spare, which
// is the taker's next source. It is chosen afresh in each job, since its own link may be no better.
Pulls Filler::relay(const Copies& copies, const catalog::Layout& target, const NodeSet& nodes) {
  Pulls relayed;
  for (const auto& [taker, failed] : copies.most_urgent(copies.pulls(target, nodes))) {
    NodeSet others = takers(nodes_of(target));  // A small scan may be shared by those two alone.
    for (const NodeId source : copies.sources_of(failed)) others.erase(source);
    std::erase_if(others, [&](NodeId node) {
      return node == taker || relayed.contains(node) || !copies.answered().contains(node);
    });
    if (others.empty()) continue;
    const auto choice = static_cast<std::ptrdiff_t>(context_.runtime.random() % others.size());
    relayed[*std::next(others.begin(), choice)] = failed;
  }
  return relayed;
}

Result<NodeSet> Filler::pull(const Copies& copies, Pulls pulls, std::size_t nodes,
                             TakerQueues::Urgency urgency) {
  const auto view = context_.view.get();
  const Time start = context_.runtime.now();
  end_ = std::min(end_, start + kTurn);
  TakerQueues::Round round(queues_, urgency, count_by_taker(pulls), viewed_);
  const auto others_wait = [&] { return std::max(others_wait_(), round.others_wait()); };
  const Result<> whole =
      others_wait() == Waiting::for_a_first_turn ? slow_links_.put_off(copies, pulls, start) : Result<>();
  wire::Calls calls(round, context_.runtime);
  std::map<NodeId, Transfer> transfers;
  const auto ask = [&](NodeId node) {
    Transfer& transfer = transfers.at(node);
    const auto givers = copies.sound_copies(transfer.first_untried());
    transfer.source = givers.size() == 1 ? givers.front() : kAnyNode;
    round.expect(node, transfer.source);
    calls.start(view->peer(node), "version.fill", catalog::FillOrder{record_, nodes, transfer.next()},
                kFillTime);
  };
  for (const auto& [node, sources] : pulls) {
    Transfer& transfer = transfers[node] = {&sources};
    for (const auto& [source, extents] : sources) transfer.total += extents.ids.size();
    ask(node);
  }
  NodeSet gave_up;
  const auto give_up = [&](NodeId node) {
    gave_up.insert(node);
    round.withdraw(node);
    transfers.erase(node);
  };
  const auto busy = [](const auto& transfer) { return !transfer.second.ended; };
  Time brisk_at = start;
  std::size_t since_brisk = 0;  // Extents.
  for (Time check = start + kCheckInterval; std::ranges::any_of(transfers, busy);) {
    const auto answer = calls.next(check);
    const Time now = context_.runtime.now();
    if (answer && transfers.contains(answer->peer.id)) {
      Transfer& transfer = transfers.at(answer->peer.id);
      const std::size_t before = transfer.tried + transfer.ahead;
      const bool goes_on = take_reply(*answer, transfer);
      const std::size_t brought = transfer.tried + transfer.ahead - before;
      const Duration time = round.time_on(answer->peer.id);
      slow_links_.note_pace(transfer.source, answer->peer.id,
                            per_second(brought, time - std::exchange(transfer.time, time)), now);
      since_brisk += brought;
      if (since_brisk >= kUnseenExtents) {
        since_brisk = 0;
        brisk_at = now;
      }
      if (!goes_on) {
        give_up(answer->peer.id);
      } else if (transfer.tried < transfer.total && now < end_) {
        ask(answer->peer.id);
      } else {
        transfer.ended = now;
      }
    }
    if (now < check) continue;
    check = now + kCheckInterval;
    if (!current_()) return fail(Code::superseded, "the scan or the cluster has changed");
    const auto copying = [&](const auto& each) { return busy(each) && !round.waits_for(each.first); };
    if (std::ranges::none_of(transfers, copying)) brisk_at = now;
    if (now - brisk_at >= kCrawlingTurn) {
      for (const auto& [node, transfer] : transfers | std::views::filter(copying))
        slow_links_.note(copies, node, transfer.first_untried(), now);
      if (others_wait() != Waiting::none) end_ = std::min(end_, now);
    }
    if (urgency == TakerQueues::Urgency::last_copies && now < end_) end_ = end_of_repair_turn(round, now);
    if (now >= end_ + kLastCalls) break;
    for (auto& [node, transfer] : transfers) {
      if (transfer.ended || !round.waits_for(node)) continue;
      const bool gives_way =
          now >= end_ || (slow_links_.hold_up(copies, node, transfer.first_untried(), now) &&
                          others_wait() == Waiting::for_a_first_turn);
      if (gives_way && round.withdraw(node)) transfer.ended = now;
    }
    if (const auto node = straggler(transfers, round))
      pass_over(*node, "it copies far more slowly than the others", true);
    // Another job may have found the fault.
    audit_.with([&](const Mirror& mirror) {
      for (const auto& [node, sources] : pulls) {
        if (now < mirror.node(node).passed_over_until) give_up(node);
      }
    });
  }
  note_round(transfers, start);
  if (std::ranges::any_of(transfers, [](const auto& each) { return each.second.tried < each.second.total; }))
    return fail(Code::overloaded, "other scans have their turn");
  MT_TRY(whole);
  return gave_up;
}

// New copies serve no reads until their move has ended, so the oldest and the viewed wait for their last
// nodes. They are safe at once, though, so a younger move gives its place to one that has work for the other
// nodes.
Time Filler::end_of_repair_turn(const TakerQueues::Round& round, Time now) const {
  if (off("senior") && off("give")) return end_;
 if (round.is_senior()) return std::max(end_, now + kPatience);
  return !off("give") && round.leaves_most_idle() && others_wait_() != Waiting::none ? now : end_;
}

void Filler::note_round(const std::map<NodeId, Transfer>& transfers, Time start) {
  const Time now = context_.runtime.now();
  spent_.copying += now - start;
  ++spent_.rounds;
  std::vector<std::pair<Time, std::size_t>> ends;  // With each taker's extents.
  ends.reserve(transfers.size());
  for (const auto& [node, transfer] : transfers)
    ends.emplace_back(transfer.ended.value_or(now), transfer.total);
  if (ends.empty()) return;
  std::ranges::sort(ends);
  spent_.most_extents += std::ranges::max(ends | std::views::values);
  spent_.last_takers_extents += ends.back().second;
  spent_.until_half_ended += ends[ends.size() / 2].first - start;
}

bool Filler::take_reply(const wire::Calls::Answer& answer, Transfer& transfer) {
  const auto reply = Context::reply_as<catalog::FillReply>(answer);
  note_answer(answer.peer.id, Call::fill, reply.has_value());
  has_failed_ = has_failed_ || !reply || reply->copied < reply->tried || reply->unwritable;
  if (!reply) return false;
  has_copied_ = has_copied_ || reply->copied > 0;
  if (reply->unwritable) pass_over(answer.peer.id, *reply->unwritable, false);
  if (reply->copied > 0) note_answer(answer.peer.id, Call::fetch, true);
  copied_ += reply->copied;
  transfer.tried += reply->tried;
  transfer.ahead += reply->ahead;
  return !reply->unwritable;
}

// A slow or failing source makes its takers look the same, so only one node at a time is blamed on suspicion.
bool Filler::blames_another(NodeId node) const {
  const Time now = context_.runtime.now();
  return audit_.with([&](const Mirror& mirror) {
    return std::ranges::any_of(mirror.nodes, [&](const auto& other) {
      return other.first != node && other.second.suspected && now < other.second.passed_over_until;
    });
  });
}

// A node that works on many fills gives this one only a part of its time. It is not to blame if its source
// gives nobody much more.
std::optional<NodeId> Filler::straggler(const std::map<NodeId, Transfer>& transfers,
                                        const TakerQueues::Round& round) const {
  if (transfers.size() < 2) return std::nullopt;
  std::vector<double> paces;
  paces.reserve(transfers.size());
  for (const auto& [node, transfer] : transfers)
    paces.push_back(per_second(transfer.done(), round.time_on(node)));
  std::ranges::sort(paces);
  for (const auto& [node, transfer] : transfers) {
    const Duration time = round.time_on(node);
    if (transfer.ended || time < kPatience) continue;
    const std::size_t at_most = std::min(transfer.total, transfer.done() + kUnseenExtents);
    const double at_best = per_second(at_most * std::max<std::size_t>(round.fills_on(node), 1), time);
    const double usual = std::min(
        paces[paces.size() / 2], off("pace") ? 1e99 : slow_links_.best_pace_beside(transfer.source, node, context_.runtime.now()));
    if (at_best < kStragglerPace * usual && !blames_another(node)) return node;
  }
  return std::nullopt;
}

void Filler::note_answer(NodeId node, Call call, bool answered) {
  const Time now = context_.runtime.now();
  const bool lasting = audit_.with([&](Mirror& mirror) {
    NodeState& state = mirror.nodes[node];
    if (answered || !state.up) {
      state.failing_since.erase(call);
      return false;
    }
    // A node that has been down since its first failure starts afresh.
    return now - std::max(state.failing_since.try_emplace(call, now).first->second,
                          state.since.value_or(now)) >=
           kPatience;
  });
  if (lasting)
    pass_over(node, call == Call::fetch ? "it cannot read from other nodes" : "it answers only heartbeats",
              call == Call::fetch);
}

void Filler::pass_over(NodeId node, const std::string& why, bool on_suspicion) {
  const bool news = audit_.with([&](Mirror& mirror) {
    mirror.nodes[node].suspected = on_suspicion;
    return mirror.nodes[node].pass_over(context_.runtime.now());
  });
  if (news) spdlog::warn("node {} is given no data for a while: {}", node, why);
}

}  // namespace microtome::control
