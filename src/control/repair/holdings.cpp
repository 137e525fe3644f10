#include "control/repair/holdings.h"

#include <algorithm>
#include <future>
#include <unordered_set>

#include "control/members/fitness.h"

namespace microtome::control {
namespace {

constexpr ExtentId kExtentsAtOnce = 1U << 22;  // A huge version takes no more memory than this many.
constexpr Duration kCallerPatience = 4s;       // The caller of an audit may have given up after this long.
constexpr Duration kCountPoll = 20ms;

void drop_from(Holding& holding, ExtentId end) {
  for (std::vector<ExtentId>* ids : {&holding.lacks.ids, &holding.spares.ids, &holding.at_risk.ids})
    ids->erase(std::ranges::lower_bound(*ids, end), ids->end());
}

// Those of the extents that the disks give back with the right checksum.
std::vector<ExtentId> read_back(store::Store& store, VersionId version,
                                const std::vector<ExtentId>& extents) {
  if (extents.empty()) return {};
  std::vector<ExtentId> sound;
  std::size_t left = extents.size();
  const auto finished = std::make_shared<std::promise<void>>();
  const auto done = [&, finished](std::span<const store::Found> found) {
    for (const store::Found& each : found) {
      if (each.outcome == store::Outcome::ok) sound.push_back(each.extent);
    }
    left -= found.size();
    if (left == 0) finished->set_value();
  };
  store.read({.version = version, .extents = extents, .priority = store::Priority::bulk, .done = done});
  finished->get_future().wait();
  std::ranges::sort(sound);
  return sound;
}

// Versions of which the node has no share and no file. In a large cluster that is nearly all of them, and one
// list of its versions then costs less than a look at the disks for each.
std::unordered_set<VersionId> find_foreign(store::Store& store, const AuditRequest& request) {
  constexpr std::size_t kWorthAList = 32;
  std::unordered_set<VersionId> ids;
  for (const auto& version : request.versions) {
    if (version.layout == AuditRequest::kNoShare) ids.insert(version.id);
  }
  if (ids.size() < kWorthAList) return {};
  for (const VersionId id : store.versions()) ids.erase(id);
  return ids;
}

}  // namespace

std::uint64_t hash_shortfall(const catalog::ExtentList& unconfirmed) {
  std::uint64_t hash = 0;
  for (const ExtentId extent : unconfirmed.ids) hash = mix64(hash + extent + 1);
  return hash;
}

std::map<NodeId, Holding> locate(const Context& context, LocateRequest request,
                                 const std::map<NodeId, Duration>& waits) {
  const auto view = context.view.get();
  auto calls = context.calls();
  for (const auto& [node, wait] : waits) calls.start(view->peer(node), "holdings.locate", request, wait);
  std::map<NodeId, Holding> found;
  while (const auto answer = calls.next()) {
    const NodeId node = answer->peer.id;
    auto reply = Context::reply_as<LocateReply>(*answer);
    if (!reply) {
      found.erase(node);
      continue;
    }
    drop_from(reply->holding, request.end);
    std::ranges::copy(reply->holding.lacks.ids, std::back_inserter(found[node].lacks.ids));
    std::ranges::copy(reply->holding.spares.ids, std::back_inserter(found[node].spares.ids));
    std::ranges::copy(reply->holding.at_risk.ids, std::back_inserter(found[node].at_risk.ids));
    request.from = reply->end;
    if (request.from < std::min(request.end, request.version.extents()))
      calls.start(answer->peer, "holdings.locate", request, waits.at(node));
  }
  return found;
}

Holdings::Holdings(wire::Router& router, const Context& context, store::Store& store, VersionRecords& records,
                   AuditMemo& memo)
    : context_(context), store_(store), records_(records), memo_(memo) {
  const auto add = [&](const char* name, wire::Lane lane, std::function<Result<Json>(const Json&)> method) {
    serve(router, name, wire::Role::node, lane,
          [method = std::move(method)](const auto&, const Json& in) { return method(in); });
  };
  add("holdings.audit", wire::Lane::bulk,
      [this](const Json& in) -> Result<Json> { return MT_TRY(audit(in)); });
  // An admin's `status` asks too, if its client reaches nodes that the others do not.
  serve(router, "holdings.locate", wire::Role::admin, wire::Lane::bulk,
        [this](const auto&, const Json& in) -> Result<Json> {
          LocateReply reply = compare(in);
          if (!reply.holding.lacks.ids.empty() || !reply.holding.spares.ids.empty() || reply.duplicates > 0) {
            const std::scoped_lock lock(mutex_);
            complete_.erase(in.at("version").at("id").get<VersionId>());
          }
          return reply;
        });
  using wire::Lane;
  wire::serve<AskRoom>(router, wire::Role::node, Lane::bulk, [this](const auto&, const AskRoom& in) {
    Room room;
    for (std::uint64_t first = 0; first == 0 || first < in.extents; first += kExtentsAtOnce) {
      store::ExtentRange range{first};
      if (first + kExtentsAtOnce < in.extents) range.end = first + kExtentsAtOnce;
      const store::Held held = store_.held(in.id, range);
      room.held_bytes += held.bytes;
      room.held_extents += held.extents.size() + held.at_risk.size();
      room.at_risk_extents += held.at_risk.size();
    }
    const Vitals vitals = vitals_of(store_.status());
    room.room_bytes = vitals.room_bytes;
    room.read_only = vitals.read_only;
    room.hidden_room = vitals.hidden_room;
    return room;
  });
  wire::serve<ClaimVersion>(
      router, wire::Role::node, Lane::quick,
      [this](const auto&, const ClaimVersion& in) -> Result<Claim> { return Claim(MT_TRY(claim(in.id))); });
  wire::serve<TellShortfall>(router, wire::Role::node, Lane::quick,
                             [this](const auto&, const TellShortfall& in) {
                               stop_outdated_trim(in.id, in.shortfall);
                               return Result<>();
                             });
  add("holdings.trim", wire::Lane::bulk, [this](const Json& in) -> Result<Json> {
    MT_TRY(trim(in));
    return Json::object();
  });
  add("holdings.discard", wire::Lane::bulk, [this](const Json& in) -> Result<Json> {
    const auto removed = store_.remove(in.at("id"));
    forget(in.at("id"));
    MT_TRY(removed);
    records_.release(in.at("id"));
    return Json::object();
  });
}

// Versions that matched their layouts are remembered, so a new controller's audit costs the disks nothing.
Result<AuditReply> Holdings::audit(const AuditRequest& request) {
  const Time began = context_.runtime.now();
  AuditReply reply{store_.loss_stamp()};
  std::vector<std::uint64_t> hashes(request.layouts.size());
  std::ranges::transform(request.layouts, hashes.begin(), &catalog::Layout::hash);
  const std::unordered_set<VersionId> foreign = find_foreign(store_, request);
  for (const auto& version : request.versions) {
    const bool shares = version.layout != AuditRequest::kNoShare;
    if (shares && version.layout >= hashes.size())
      return fail(Code::invalid, "an audit names a layout that it lacks");
    const std::uint64_t layout_hash = shares ? hashes[version.layout] : 0;
    std::uint32_t& missing = reply.missing.emplace_back();
    std::uint32_t& spares = reply.spares.emplace_back();
    if (!shares && foreign.contains(version.id)) continue;
    std::unique_lock lock(mutex_);
    if (std::exchange(stamp_, reply.loss_stamp) != reply.loss_stamp) complete_.clear();
    if (const auto known = complete_.find(version.id);
        known != complete_.end() && known->second == layout_hash) {
      continue;
    }
    const std::uint64_t frees = frees_;
    lock.unlock();
    const std::uint64_t state = memo_.state_of(version.id, layout_hash + context_.self);
    if (!memo_.was_complete(version.id, state)) {
      const catalog::Placed placed{version.id, version.shape,
                                   shares ? request.layouts[version.layout] : catalog::Layout()};
      const std::uint64_t inputs = mix64(mix64(mix64(layout_hash) + reply.loss_stamp) + frees) + state;
      const Counts counts = MT_TRY(count_once(placed, inputs));
      missing = counts.missing;
      spares = counts.spares;
    }
    lock.lock();
    if (missing == 0 && spares == 0 && stamp_ == reply.loss_stamp && frees_ == frees) {
      complete_[version.id] = layout_hash;
      memo_.note_complete(version.id, state);
    }
  }
  if (context_.runtime.now() - began >= kCallerPatience) return reply;
  const std::scoped_lock lock(mutex_);
  std::erase_if(long_counts_, [&](const auto& kept) {
    return kept.second.result &&
           std::ranges::count(request.versions, kept.first, &AuditRequest::Version::id) > 0;
  });
  return reply;
}

Holdings::Counts Holdings::count(const catalog::Placed& version) {
  Counts counts;
  for (LocateRequest page{version}; page.from < version.extents();) {
    const LocateReply found = compare(page);
    counts.missing += found.holding.lacks.ids.size();
    counts.spares += found.holding.spares.ids.size() + found.duplicates;
    page.from = found.end;
  }
  return counts;
}

// A loss or a trim changes `inputs`, so a result that was kept never claims a copy that has gone.
Result<Holdings::Counts> Holdings::count_once(const catalog::Placed& version, std::uint64_t inputs) {
  if (version.extents() <= kExtentsAtOnce) return count(version);
  std::unique_lock lock(mutex_);
  while (long_counts_.contains(version.id)) {
    const LongCount other = long_counts_.at(version.id);
    if (other.result && other.inputs == inputs) return *other.result;
    if (other.result) break;
    if (context_.runtime.now() - other.began >= kCallerPatience)
      return fail(Code::overloaded, "node {} is still counting its extents", context_.self);
    lock.unlock();
    context_.runtime.sleep(kCountPoll);
    lock.lock();
  }
  long_counts_[version.id] = {inputs, context_.runtime.now()};
  lock.unlock();
  try {
    const Counts counts = count(version);
    lock.lock();
    long_counts_.at(version.id).result = counts;
    return counts;
  } catch (...) {
    if (!lock) lock.lock();
    long_counts_.erase(version.id);  // Or every later audit would wait for this count.
    throw;
  }
}

LocateReply Holdings::compare(const LocateRequest& request) {
  constexpr std::size_t kLongestList = catalog::ExtentList::kMaxSent / 3;
  const catalog::Placed& version = request.version;
  const bool member =
      std::ranges::binary_search(version.layout.members, context_.self, {}, &catalog::Layout::Member::node);
  const auto placement = member ? version.placement() : nullptr;
  LocateReply reply{.end = std::min(request.end, version.extents())};
  auto& [lacks, spares, at_risk] = reply.holding;
  for (ExtentId first = request.from; first < reply.end; first += kExtentsAtOnce) {
    const ExtentId end = std::min(request.end, first + kExtentsAtOnce);
    store::Held held = store_.held(version.id, {first, end});
    if (request.read) held.extents = read_back(store_, version.id, held.extents);
    const auto share = member ? placement->share({&context_.self, 1}, first, end) : std::vector<ExtentId>();
    reply.duplicates += held.duplicates;
    std::vector<ExtentId> readable;
    std::ranges::merge(held.extents, held.at_risk, std::back_inserter(readable));
    std::ranges::set_difference(share, held.extents, std::back_inserter(lacks.ids));
    std::ranges::set_difference(readable, share, std::back_inserter(spares.ids));
    std::ranges::copy(held.at_risk, std::back_inserter(at_risk.ids));
    for (const std::vector<ExtentId>* ids : {&lacks.ids, &spares.ids, &at_risk.ids}) {
      if (ids->size() > kLongestList) reply.end = std::min(reply.end, (*ids)[kLongestList]);
    }
  }
  drop_from(reply.holding, reply.end);
  return reply;
}

Result<std::uint64_t> Holdings::claim(VersionId id) {
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_.at(id % slots_.size());
  if (slot.trimming) return fail(Code::overloaded, "node {} is still trimming", context_.self);
  slot.told.reset();
  return slot.ticket = context_.runtime.random() | 1;
}

void Holdings::stop_outdated_trim(VersionId id, std::uint64_t shortfall) {
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_.at(id % slots_.size());
  slot.told = {id, shortfall};
  if (slot.trimming == id && slot.shortfall != shortfall) slot.stop.request_stop();
}

Result<> Holdings::trim(const TrimRequest& request) {
  const VersionId id = request.version.id;
  const std::uint64_t ticket = request.ticket;
  Slot& slot = slots_.at(id % slots_.size());
  const std::stop_source stop;
  const std::uint64_t shortfall = hash_shortfall(request.unconfirmed);
  {
    const std::scoped_lock lock(mutex_);
    if (ticket == 0 || slot.ticket != ticket)
      return fail(Code::conflict, "a later claim has voided this trim");
    if (slot.told && slot.told->first == id && slot.told->second != shortfall)
      return fail(Code::superseded, "copies have been lost since this trim was decided");
    slot = {0, id, stop, shortfall};
  }
  const auto placement = request.version.placement();
  const auto unconfirmed = [&](ExtentId extent) { return request.unconfirmed.contains(extent); };
  const auto keep = [&](ExtentId extent) {
    return placement->holders(extent).contains(context_.self) || unconfirmed(extent);
  };
  const bool keeps_none =
      request.unconfirmed.ids.empty() && !std::ranges::binary_search(placement->nodes(), context_.self);
  auto result = keeps_none ? store_.remove(id) : store_.trim(id, keep, unconfirmed, stop.get_token());
  if (result && std::ranges::count(store_.versions(), id) == 0) records_.release(id);
  forget(id);
  const std::scoped_lock lock(mutex_);
  slot.trimming.reset();
  return result;
}

void Holdings::forget(VersionId id) {
  const std::scoped_lock lock(mutex_);
  complete_.erase(id);
  ++frees_;
}

}  // namespace microtome::control
