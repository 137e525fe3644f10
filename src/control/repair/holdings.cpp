#include "control/repair/holdings.h"

#include <algorithm>

namespace microtome::control {

std::uint64_t hash_shortfall(const catalog::ExtentList& unconfirmed) {
  std::uint64_t hash = 0;
  for (const ExtentId extent : unconfirmed.ids) hash = mix64(hash + extent + 1);
  return hash;
}

std::map<NodeId, Holding> locate(const Context& context, LocateRequest request,
                                 const std::map<NodeId, Duration>& waits) {
  const auto view = context.view.get();
  auto calls = context.calls();
  const Json first = request;
  for (const auto& [node, wait] : waits) calls.start(view->peer(node), "holdings.locate", first, wait);
  std::map<NodeId, Holding> found;
  while (const auto answer = calls.next()) {
    const NodeId node = answer->peer.id;
    const auto reply = Context::reply_as<LocateReply>(*answer);
    if (!reply) {
      found.erase(node);
      continue;
    }
    std::ranges::copy(reply->holding.lacks.ids, std::back_inserter(found[node].lacks.ids));
    std::ranges::copy(reply->holding.spares.ids, std::back_inserter(found[node].spares.ids));
    std::ranges::copy(reply->holding.at_risk.ids, std::back_inserter(found[node].at_risk.ids));
    request.from = reply->end;
    if (request.from < request.version.extents())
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
  add("holdings.locate", wire::Lane::bulk, [this](const Json& in) -> Result<Json> {
    LocateReply reply = compare(in);
    if (!reply.holding.lacks.ids.empty() || !reply.holding.spares.ids.empty() || reply.duplicates > 0) {
      const std::scoped_lock lock(mutex_);
      complete_.erase(in.at("version").at("id").get<VersionId>());
    }
    return reply;
  });
  using wire::Lane;
  wire::serve<AskRoom>(router, wire::Role::node, Lane::bulk, [this](const auto&, const AskRoom& in) {
    const store::Held held = store_.held(in.id);
    Room room{0, held.bytes, held.extents.size() + held.at_risk.size()};
    for (const store::DiskStatus& disk : store_.status()) room.room_bytes += disk.room_bytes;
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
  AuditReply reply{store_.loss_stamp()};
  std::vector<std::uint64_t> hashes(request.layouts.size());
  std::ranges::transform(request.layouts, hashes.begin(), &catalog::Layout::hash);
  for (const auto& version : request.versions) {
    const bool shares = version.layout != AuditRequest::kNoShare;
    if (shares && version.layout >= hashes.size())
      return fail(Code::invalid, "an audit names a layout that it lacks");
    const std::uint64_t layout_hash = shares ? hashes[version.layout] : 0;
    std::uint32_t& missing = reply.missing.emplace_back();
    std::uint32_t& spares = reply.spares.emplace_back();
    std::unique_lock lock(mutex_);
    if (std::exchange(stamp_, reply.loss_stamp) != reply.loss_stamp) complete_.clear();
    if (const auto known = complete_.find(version.id);
        known != complete_.end() && known->second == layout_hash) {
      continue;
    }
    const std::uint64_t frees = frees_;
    lock.unlock();
    const std::uint64_t state = memo_.state_of(version.id, layout_hash + context_.self);
    const bool unchanged = memo_.was_complete(version.id, state);
    for (LocateRequest page{
             {version.id, version.shape, shares ? request.layouts[version.layout] : catalog::Layout()}};
         !unchanged && page.from < page.version.extents();) {
      const LocateReply found = compare(page);
      missing += found.holding.lacks.ids.size();
      spares += found.holding.spares.ids.size() + found.duplicates;
      page.from = found.end;
    }
    lock.lock();
    if (missing == 0 && spares == 0 && stamp_ == reply.loss_stamp && frees_ == frees) {
      complete_[version.id] = layout_hash;
      memo_.note_complete(version.id, state);
    }
  }
  return reply;
}

LocateReply Holdings::compare(const LocateRequest& request) {
  constexpr std::size_t kLongestList = catalog::ExtentList::kMaxSent / 3;
  constexpr ExtentId kExtentsAtOnce = 1U
                                      << 22;  // So that a huge version takes no more memory than this many.
  const catalog::Placed& version = request.version;
  const bool member =
      std::ranges::binary_search(version.layout.members, context_.self, {}, &catalog::Layout::Member::node);
  const auto placement = member ? version.placement() : nullptr;
  LocateReply reply{.end = version.extents()};
  auto& [lacks, spares, at_risk] = reply.holding;
  for (ExtentId first = request.from; first < reply.end; first += kExtentsAtOnce) {
    const ExtentId end = first + kExtentsAtOnce;
    const store::Held held = store_.held(version.id, {first, end});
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
  for (std::vector<ExtentId>* ids : {&lacks.ids, &spares.ids, &at_risk.ids})
    ids->erase(std::ranges::lower_bound(*ids, reply.end), ids->end());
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
