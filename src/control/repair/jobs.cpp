#include "control/repair/jobs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "control/recovery/orphan_scan.h"
#include "control/services/scan_service.h"

namespace microtome::control {
namespace {

constexpr Duration kClaimTime = 3s;
constexpr Duration kDiskTime = 120s;  // A call to a frozen node fails much sooner.
constexpr Duration kConfirmTime = 10s;
constexpr Duration kStallTime = 5min;
constexpr Duration kTrimCheck = 500ms;
constexpr Duration kRoomWait = 5s;
constexpr Duration kNoRoomTime = 30s;  // Nothing tells the planner when a disk gains room.

// The members of the layout that have a share of the version.
NodeSet sharers(const catalog::ScanRecord& record, const catalog::Layout& layout) {
  const auto placement = record.placement(layout);
  return {placement->nodes().begin(), placement->nodes().end()};
}

bool spans_racks(const catalog::Layout& layout) {
  return std::ranges::adjacent_find(layout.members, std::ranges::not_equal_to(),
                                    &catalog::Layout::Member::rack) != layout.members.end();
}

std::unexpected<Error> overtaken() { return fail(Code::superseded, "the scan or the cluster has changed"); }

}  // namespace

Result<> Jobs::run(const ControllerJob& job) {
  switch (job.kind) {
    case ControllerJob::Kind::place:
      return place(job);
    case ControllerJob::Kind::replicate:
      return replicate_again(job.subject);
    case ControllerJob::Kind::trim:
      return trim(job);
    case ControllerJob::Kind::reclaim:
      return reclaim(job.subject);
    case ControllerJob::Kind::expire:
      return end_deleted(job);
    case ControllerJob::Kind::make_room: {
      Needs none;
      for (const NodeId node : context_.view.get()->nodes()) none[node] = 0;
      return make_room(none);
    }
    case ControllerJob::Kind::abandon:
      return abandon_silent(job);
    case ControllerJob::Kind::enrol:
      return enrol(job);
  }
  std::unreachable();
}

catalog::Layout Jobs::wanted(const catalog::ScanRecord& record, const NodeSet& unfit) {
  const auto view = context_.view.get();
  return audit_.with([&](Mirror& mirror) {
    const ScanState& scan = mirror.scan(record);
    const bool afresh = scan.id == record.id() && scan.rebalance;
    return Planner(mirror, *view, context_.runtime.now()).wanted(record.layout, afresh, unfit);
  });
}

NodeSet Jobs::live(NodeSet nodes) {
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(nodes, [&](NodeId node) { return !mirror.node(node).up; });
  });
  return nodes;
}

// A move that cannot finish does not keep the present layout from being refilled.
Result<> Jobs::place(const ControllerJob& job) {
  ScanRow row = MT_TRY(read_name(context_, name_in(job.subject)));
  if (!row.value.stored(job.id) || row.value.commit.is_current(job.id) == job.subject.contains('/'))
    return {};
  const catalog::ScanRecord record = *row.value.stored(job.id).record;
  catalog::Layout target;
  NodeSet unfit;
  std::optional<Stall> stall;
  Filler filler(context_, audit_, record, copied_extents_, [&] {
    const auto id = audit_.with([&](Mirror& mirror) { return mirror.scan(job.subject).id; });
    return !stopping_ && id == record.id() && (stall || wanted(record, unfit) == target);
  });
  // A repair copies what it can, even if that fills a disk.
  const bool repairs = live(nodes_of(record.layout)) != nodes_of(record.layout) ||
                       audit_.with([&](Mirror& mirror) { return mirror.scan(job.subject).may_be_mended(); });
  if (repairs) stop_outdated_trims(record, *row.value.stored(job.id).strays, filler);
  make_room_for(record, filler);
  std::optional<Booking> booking;
  if (target = wanted(record, unfit); !repairs && target != record.layout) {
    NodeSet involved = nodes_of(target);
    involved.merge(nodes_of(record.layout));
    booking.emplace(context_, audit_, record.id(), live(involved));
    stall = find_room(record, filler, *booking, unfit);
  }
  target = stall ? record.layout : choose_target(record, filler, unfit);
  if (!repairs && !unfit.empty() && spans_racks(record.layout) && !spans_racks(target)) {
    stall = {.until = context_.runtime.now() + kNoRoomTime, .reason = "only one rack has room for its share"};
    target = record.layout;
  }
  if (stall && !stall->reason.empty() && row.value.wants_rebalance() && row.value.commit.is_current(job.id))
    MT_TRY(drop_hopeless_rebalance(row));
  Result<Obstacle> moved;
  if (target != record.layout) {
    moved = move(row, record, target, filler);
    if (moved && !*moved) return {};
    if (!moved && moved.error().code != Code::unavailable) return std::unexpected(moved.error());
  }
  // A move that can go no further is called off, since nothing of a version is freed while it is announced.
  if (moved && live(nodes_of(record.layout)) == nodes_of(record.layout))
    MT_TRY(announce(row, job.id, std::nullopt));
  const auto missing = audit_.with([&](Mirror& mirror) { return mirror.scan(job.subject).missing; });
  const auto refilled = refill(record, filler);
  audit_.with([&](Mirror& mirror) {
    if (stall) return;
    // The audit may be far behind. Until it came, this job would be planned again and crowd out others.
    ScanState& scan = mirror.scan(job.subject);
    if (refilled && !*refilled && scan.missing == missing) scan.missing.clear();
    mirror.reaudit(job.subject);
  });
  const Obstacle against_move = MT_TRY(moved);
  const Obstacle against_refill = MT_TRY(refilled);
  if (const Obstacle& reason = against_move ? against_move : against_refill; reason && !stall)
    stall = {.until = context_.runtime.now() + kStallTime, .reason = *reason};
  if (!stall) return {};
  if (!stall->reason.empty()) spdlog::warn("cannot do more for {}: {}", dump(job.subject), stall->reason);
  stall->circumstances = job.circumstances;
  audit_.with([&](Mirror& mirror) { mirror.scan(job.subject).stall = stall; });
  return {};
}

// A trim that began after the loss goes on, since a full node may need it to make room for this repair.
void Jobs::stop_outdated_trims(const catalog::ScanRecord& record, const NodeSet& strays, Filler& filler) {
  const NodeSet nodes = live(strays);
  if (nodes.empty()) return;
  const Json news{{"id", record.id()}, {"shortfall", hash_shortfall(filler.survey({}).unconfirmed())}};
  std::ignore = context_.ask(nodes, "holdings.shortfall", news, kClaimTime);
}

std::optional<Stall> Jobs::find_room(const catalog::ScanRecord& record, Filler& filler, Booking& booking,
                                     NodeSet& unfit) {
  const Copies copies = filler.survey({});
  for (catalog::Layout target; (target = wanted(record, unfit)) != record.layout;) {
    NodeSet cramped = booking.book(copies.pulls(target, nodes_of(target)));
    if (cramped.empty()) return std::nullopt;
    if (booking.worth_waiting_for(cramped)) return Stall{.until = context_.runtime.now() + kRoomWait};
    if (std::ranges::includes(unfit, cramped)) break;
    unfit.merge(cramped);
  }
  // A new node that cannot take its share of a version is only left out of it.
  const bool asked = audit_.with([&](Mirror& mirror) { return mirror.scan(record).rebalance; });
  const auto blocker =
      std::ranges::find_if(unfit, [&](NodeId node) { return asked || names_node(record.layout, node); });
  if (blocker == unfit.end()) return Stall{.until = context_.runtime.now() + kStallTime};
  return Stall{.until = context_.runtime.now() + kNoRoomTime,
               .reason = fmt::format("node {} has no room for its share", *blocker)};
}

// `microtome rebalance` asks again for as long as it runs, so the request ends only if that has been stopped.
Result<> Jobs::drop_hopeless_rebalance(ScanRow& row) {
  const bool again = audit_.with([&](Mirror& mirror) {
    return std::exchange(mirror.scans.at(row.value.commit.name).rebalance_refused, true);
  });
  if (!again) return {};
  row.value.rebalance = 0;
  return fenced().save(context_.kv, row);
}

// A node that cannot write keeps its place while it has all that the layout asks of it.
catalog::Layout Jobs::choose_target(const catalog::ScanRecord& record, Filler& filler, NodeSet& unfit) {
  catalog::Layout target = wanted(record, unfit);
  for (std::optional<Copies> copies;;) {
    NodeSet closed = live(sharers(record, target));
    for (const NodeId node : filler.takers(closed)) closed.erase(node);
    if (closed.empty()) return target;
    if (!copies) copies = filler.survey(closed);
    const Pulls needs = copies->pulls(target, closed);
    NodeSet more = unfit;
    std::ranges::copy_if(closed, std::inserter(more, more.end()), [&](NodeId node) {
      return needs.contains(node) || !copies->answered().contains(node);
    });
    if (more == unfit) return target;
    unfit = std::move(more);
    target = wanted(record, unfit);
    if (target != record.layout) continue;
    unfit.clear();  // Too few nodes would remain.
    return wanted(record, unfit);
  }
}

// Announce, claim, fill, switch.
Result<Jobs::Obstacle> Jobs::move(ScanRow& row, const catalog::ScanRecord& record,
                                  const catalog::Layout& target, Filler& filler) {
  MT_TRY(announce(row, record.id(), target));
  const NodeSet nodes = sharers(record, target);
  const NodeSet up = live(nodes);
  NodeSet claimed;
  for (const auto& [node, ticket] : context_.ask(up, "holdings.claim", {{"id", record.id()}}, kClaimTime))
    claimed.insert(node);
  NodeSet involved = sharers(record, record.layout);
  involved.insert(nodes.begin(), nodes.end());
  const Copies copies = MT_TRY(filler.fill(target, claimed, involved));
  NodeSet gone;
  for (const auto& [id, member] : context_.view.get()->members) {
    if (member.lost || member.duty == Duty::forgotten) gone.insert(id);
  }
  if (claimed == nodes && copies.weakened_by(target, gone) == 0) {
    if (const std::size_t hidden = copies.hidden_by_a_move([&] { return may_be_cut_off(gone); });
        hidden > 0) {
      return fmt::format(
          "{} extents are only on silent nodes, which clients may still reach; start those nodes or "
          "forget them",
          hidden);
    }
    MT_TRY(switch_to(record, target, copies));
    return std::nullopt;
  }
  Obstacle found = claimed == up ? MT_TRY(obstacle(record, target, copies, filler)) : std::nullopt;
  if (!found) return fail(Code::unavailable, "a node is not ready to take its share");
  return found;
}

// A machine that refuses the connection runs no node. Silence may be only a split that clients do not share.
NodeSet Jobs::may_be_cut_off(NodeSet nodes) {
  const auto view = context_.view.get();
  std::erase_if(nodes, [&](NodeId node) { return view->forgotten(node); });
  auto calls = context_.calls();
  for (const NodeId node : nodes) calls.start(view->peer(node), "node.ping", Json::object(), kSilence);
  const std::string refused = std::generic_category().message(ECONNREFUSED);
  while (const auto answer = calls.next()) {
    // One that answers has no disk that works, or has only just returned.
    const auto vitals = Context::reply_as<Vitals>(*answer);
    if (answer->fields ? vitals && !vitals->readable : answer->fields.error().message.contains(refused))
      nodes.erase(answer->peer.id);
  }
  return nodes;
}

Result<Jobs::Obstacle> Jobs::refill(const catalog::ScanRecord& record, Filler& filler) {
  const NodeSet nodes = sharers(record, record.layout);
  Copies copies = MT_TRY(filler.fill(record.layout, nodes, {}));
  // An audit misses a copy that lands after it, so every node is asked before an extent is given up.
  if (copies.condition().lost > 0)
    copies = MT_TRY(filler.fill(record.layout, nodes, context_.view.get()->nodes()));
  Obstacle found = MT_TRY(obstacle(record, record.layout, copies, filler));
  const std::uint64_t lost = copies.condition().lost;
  audit_.with([&](Mirror& mirror) { mirror.scan(record).lost_extents = found ? 0 : lost; });
  if (found || lost == 0) return found;
  return fmt::format("{} extents have no good copy on a node that is up", lost);
}

// Fails if trying again may help.
Result<Jobs::Obstacle> Jobs::obstacle(const catalog::ScanRecord& record, const catalog::Layout& layout,
                                      const Copies& copies, Filler& filler) {
  for (const NodeId node : live(context_.view.get()->nodes())) {
    if (!copies.answered().contains(node))
      return fail(Code::unavailable, "node {} did not say what it holds", node);
  }
  const NodeSet nodes = sharers(record, layout);
  const NodeSet takers = filler.takers(nodes);
  const Pulls left = copies.pulls(layout, nodes);
  for (const auto& [node, sources] : left) {
    if (takers.contains(node))
      return fail(Code::unavailable, "node {} could not copy all that it lacks", node);
  }
  if (!left.empty()) return fmt::format("node {} cannot store its share", left.begin()->first);
  for (const NodeId node : nodes) {
    if (!copies.answered().contains(node)) return fmt::format("node {} is down", node);
  }
  return std::nullopt;
}

// The guard on the membership means that a node which is reported as drained cannot be given data afterwards.
Result<> Jobs::announce(ScanRow& row, VersionId id, const std::optional<catalog::Layout>& target) {
  const StoredVersion version = row.value.stored(id);
  if (*version.target == target) return {};
  Change change = fenced();
  NodeSet added = target ? nodes_of(*target) : NodeSet();
  std::erase_if(added, [&](NodeId node) { return names_node(version.record->layout, node); });
  if (!added.empty()) {
    change.require(MT_TRY(read_row<NodeId>(context_.kv, key::kMembership)));
    std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
    const bool leaving = audit_.with([&](const Mirror& mirror) {
      return std::ranges::any_of(mirror.members, [&](const auto& member) {
        return member.second.value.duty > Duty::active && added.contains(member.first);
      });
    });
    if (leaving) return overtaken();
  }
  if (const auto last = std::exchange(*version.target, target)) version.strays->merge(nodes_of(*last));
  return change.save(context_.kv, row);
}

Result<> Jobs::switch_to(const catalog::ScanRecord& record, const catalog::Layout& target,
                         const Copies& copies) {
  ScanRow row = MT_TRY(read_name(context_, record.info.name));
  ScanEntry& entry = row.value;
  const StoredVersion version = entry.stored(record.id());
  if (!version || *version.target != target) return overtaken();
  MT_TRY(check_replicable(context_, record.info.name));
  version.strays->merge(copies.strays_of(target));
  if (target.fresh() && entry.commit.is_current(record.id())) entry.rebalance = 0;
  version.record->layout = target;
  ++version.record->layout_epoch;
  version.target->reset();
  stamp_change(context_, entry);
  for (Deleted& old : entry.commit.deleted) {
    if (&old.record == version.record) old.stamp_ms = entry.commit.stamp_ms;
  }
  MT_TRY(fenced().save(context_.kv, row));
  std::ignore = MT_TRY(replicate(context_, row));
  return {};
}

Result<> Jobs::replicate_again(const std::string& name) {
  const bool lost =
      audit_.with([&](Mirror& mirror) { return std::exchange(mirror.scans.at(name).commit_lost, false); });
  auto row = read_name(context_, name);
  const auto replicated = !row            ? std::unexpected(row.error())
                          : row->exists() ? replicate(context_, *row)
                                          : true;
  if (replicated && *replicated) return {};
  audit_.with([&](Mirror& mirror) {
    mirror.scans.at(name).commit_lost |= lost;
    mirror.attention.insert(name);
  });
  return replicated ? overtaken() : std::unexpected(replicated.error());
}

// See Holdings for why the claims come before the catalog is confirmed.
Result<> Jobs::trim(const ControllerJob& job) {
  ScanRow row = MT_TRY(read_name(context_, name_in(job.subject)));
  const StoredVersion stored = row.value.stored(job.id);
  if (!stored || row.value.commit.rank() != job.rank || *stored.target) return overtaken();
  const catalog::ScanRecord& record = *stored.record;
  NodeSet& strays = *stored.strays;
  audit_.with([&](Mirror& mirror) {
    for (const auto& [node, spares] : mirror.scan(job.subject).spares) {
      if (mirror.node(node).up) strays.insert(node);
    }
  });
  const NodeSet nodes = live(strays);
  auto calls = context_.calls();
  for (const NodeId node : nodes)
    calls.start(context_.view.get()->peer(node), "holdings.claim", {{"id", record.id()}}, kClaimTime);
  std::map<NodeId, Json> tickets;
  std::size_t busy = 0;  // With an earlier trim.
  while (const auto answer = calls.next()) {
    if (answer->fields) tickets[answer->peer.id] = *answer->fields;
    busy += !answer->fields && answer->fields.error().code == Code::overloaded ? 1 : 0;
  }
  MT_TRY(fenced().save(context_.kv, row));
  const NodeSet holders = sharers(record, record.layout);
  std::map<NodeId, Duration> waits;
  for (const NodeSet* some : {&nodes, &holders}) {
    for (const NodeId node : *some) waits[node] = kConfirmTime;
  }
  const auto version = catalog::Placed::of(record);
  const Copies copies(version, locate(context_, {version}, waits));
  const catalog::ExtentList unconfirmed = copies.unconfirmed();
  const bool confirmed = std::ranges::includes(copies.answered(), holders) &&
                         unconfirmed.ids.size() <= catalog::ExtentList::kMaxSent;
  const auto view = context_.view.get();
  // Full nodes could wait for one another for ever, so they free third copies. Those that need room come
  // last.
  NodeSet full = nodes;
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(full, [&](NodeId node) { return mirror.node(node).vitals.writable; });
  });
  const auto rack_of = [&](NodeId node) {
    return view->members.contains(node) ? view->members.at(node).rack : 0;
  };
  // A repair may have had room in only one rack. The copies in the others then stay, unless their nodes
  // leave.
  NodeSet last_outside = spans_racks(record.layout) ? NodeSet() : copies.strays_of(record.layout);
  std::erase_if(last_outside, [&](NodeId node) {
    return !view->members.contains(node) || view->members.at(node).duty != Duty::active ||
           std::ranges::any_of(holders, [&](NodeId holder) { return rack_of(holder) == rack_of(node); });
  });
  std::vector<NodeId> order;
  for (const auto& [node, claim] : tickets) {
    if (confirmed && copies.answered().contains(node) && !last_outside.contains(node)) order.push_back(node);
  }
  std::ranges::sort(
      order, {}, [&](NodeId node) { return std::tuple(full.contains(node), copies.lacks_some(node), node); });
  for (std::size_t k = 0; k < order.size(); ++k) {
    const NodeId node = order[k];
    const TrimRequest request{
        version,
        full.contains(node) ? copies.still_needed(std::span(order).first(k + 1), rack_of) : unconfirmed,
        tickets.at(node).value("ticket", std::uint64_t{0})};
    calls.start(view->peer(node), "holdings.trim", request, kDiskTime);
  }
  NodeSet trimmed = MT_TRY(await_trims(calls, record, !unconfirmed.ids.empty()));
  for (const NodeId node : copies.with_spares_of(unconfirmed)) trimmed.erase(node);
  audit_.with([&](Mirror& mirror) {
    mirror.scan(job.subject).trimmed = job.circumstances;
    mirror.reaudit(job.subject);
  });
  std::erase_if(strays, [&](NodeId node) { return trimmed.contains(node) || view->forgotten(node); });
  MT_TRY(fenced().put(row).commit(context_.kv));
  if (!last_outside.empty())
    return fail(Code::unavailable, "node {} keeps spare copies until its rack has room for a share",
                *last_outside.begin());
  if (trimmed.size() + busy < nodes.size())
    return fail(Code::unavailable, "a node could not free all of its spare copies");
  if (busy > 0) return fail(Code::overloaded, "a node is still freeing spare copies");
  return {};
}

// A trim can take many minutes, and no other job of its version runs meanwhile.
Result<NodeSet> Jobs::await_trims(wire::Calls& calls, const catalog::ScanRecord& record,
                                  bool short_of_copies) {
  const auto missing = audit_.with([&](Mirror& mirror) { return mirror.scan(record).missing; });
  const auto needs_repair = [&] {
    const auto view = context_.view.get();
    return audit_.with([&](Mirror& mirror) {
      const auto gone = [&](const catalog::Layout::Member& placed) {
        const auto member = view->members.find(placed.node);
        return !mirror.node(placed.node).up && member != view->members.end() && !member->second.serves();
      };
      const ScanState& scan = mirror.scan(record);
      return std::ranges::any_of(record.layout.members, gone) ||
             (scan.may_be_mended() && (!short_of_copies || scan.missing != missing));
    });
  };
  NodeSet trimmed;
  while (calls.in_flight() > 0) {
    if (const auto answer = calls.next(context_.runtime.now() + kTrimCheck)) {
      if (answer->fields) trimmed.insert(answer->peer.id);
    } else if (needs_repair()) {
      return overtaken();
    }
  }
  return trimmed;
}

Result<> Jobs::reclaim(const std::string& key) {
  auto row = MT_TRY(read_row<Garbage>(context_.kv, key));
  if (!row.exists()) return {};
  Garbage& garbage = row.value;
  // This marks the change that made it garbage, so no rebuild can bring the version back.
  const CommitRecord commit =
      garbage.name.empty() ? CommitRecord() : MT_TRY(read_name(context_, garbage.name)).value.commit;
  const auto& current = commit.record;
  const auto has_it = [&](const auto& scan) { return scan.second.layout && scan.second.id == garbage.id; };
  const bool named =
      audit_.with([&](const Mirror& mirror) { return std::ranges::any_of(mirror.scans, has_it); });
  // A rebuild may have found it committed, and it may have got another name since. See rivals.h.
  if (named || commit.stored(garbage.id) != nullptr || commit.has_departed(garbage.id)) garbage.nodes.clear();
  // The order must still stand after that, or the catalog has fallen back in between.
  MT_TRY(fenced().require(MT_TRY(read_sound_meta(context_))).save(context_.kv, row));
  NodeSet nodes = live(garbage.nodes);
  std::size_t asked = nodes.size();
  // Unless the order or the commit record shows that it was replaced or removed, it may have committed
  // unseen.
  const bool ended = std::ranges::count(commit.ended, garbage.id) > 0 && commit.number_of(garbage.id) != 0;
  const bool abandoned = !garbage.name.empty() && garbage.version == 0 && !ended;
  if (abandoned) {
    // A record is written only after a commit, which the catalog has then forgotten.
    const auto replies = context_.ask(nodes, "records.committed", {{"id", garbage.id}}, kConfirmTime);
    nodes.clear();
    for (const auto& [node, reply] : replies) {
      if (reply.value("committed", false)) return undo_abandonment(row);
      if (reply.value("sure", false)) {
        nodes.insert(node);
      } else {  // It keeps its share, and the OrphanScan orders that freed again.
        garbage.nodes.erase(node);
        --asked;
      }
    }
  }
  // The holders keep a tombstone when they free the extents. One of an abandoned ingest would hide such a
  // record.
  if (!abandoned && !current && commit.version > 0)
    send_record(context_, garbage.id, commit, nodes, kClaimTime);
  const auto freed = context_.ask(nodes, "holdings.discard", {{"id", garbage.id}}, kDiskTime);
  const auto view = context_.view.get();
  std::erase_if(garbage.nodes, [&](NodeId node) { return freed.contains(node) || view->forgotten(node); });
  MT_TRY((garbage.nodes.empty() ? fenced().erase(row) : fenced().put(row)).commit(context_.kv));
  if (freed.size() < asked) return fail(Code::unavailable, "a node could not free its share");
  return {};
}

// The version is then unaccounted for, and gets a name as any rival does.
Result<> Jobs::undo_abandonment(const Row<Garbage>& order) {
  Change change = fenced().require(MT_TRY(read_sound_meta(context_))).erase(order);
  ScanRow row = MT_TRY(read_name(context_, order.value.name));
  // Its place is kept, since a full list tells that older versions may have been dropped from it.
  std::ranges::replace(row.value.commit.ended, order.value.id, VersionId{0});
  stamp_change(context_, row.value);
  MT_TRY(change.put(row).commit(context_.kv));
  spdlog::warn("an abandoned ingest of {} had committed, so it is kept", dump(order.value.name));
  std::ignore = find_unaccounted(context_, false);  // Or else the OrphanScan names it.
  return {};
}

Result<> Jobs::abandon_silent(const ControllerJob& job) {
  const auto pending = MT_TRY(read_row<Pending>(context_.kv, job.subject));
  if (pending.modified != job.revision || !MT_TRY(abandon(context_, pending, fenced()))) return overtaken();
  spdlog::info("abandoned a silent ingest of {}", dump(pending.value.name));
  return {};
}

Result<> Jobs::enrol(const ControllerJob& job) {
  MT_TRY(fenced().put(Row<Member>{job.subject, job.member, job.revision}).commit(context_.kv));
  spdlog::info("node {} is {}", job.member.id, job.member.lost ? "lost" : "a member again");
  return {};
}

}  // namespace microtome::control
