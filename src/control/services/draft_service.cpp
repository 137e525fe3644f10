#include "control/services/draft_service.h"

#include <algorithm>

#include "catalog/layout_changes.h"
#include "control/services/scan_service.h"
#include "control/services/widening.h"

namespace microtome::control {
namespace {

constexpr std::size_t kLongestKey = 64;
constexpr std::size_t kMostRowBytes = 400 * kKiB;  // A transaction holds it twice.
constexpr std::size_t kMostListed = 1000;
constexpr std::int64_t kShortestRenewalMs = 500;
// An ingest renews each second. These bound `abandon_after_s`, where it only tells a pause from a delay.
constexpr std::uint32_t kShortestLapseS = 5;
constexpr std::uint32_t kLongestLapseS = 30;

std::string drafts_of(const std::string& name) { return fmt::format("draft/{:016x}/", name_hash(name)); }

Result<Row<Pending>> pending_of(const Context& context, const std::string& name, std::uint64_t nonce) {
  return read_row<Pending>(context.kv, key::pending(catalog::version_id(name, nonce)));
}

DraftInfo describe_draft(const Context& context, const Pending& pending, const DraftRow& draft) {
  DraftInfo info{pending.name, pending.bytes, draft.progress.saved_bytes, draft.shares};
  for (std::uint32_t share = 0; share < draft.shares; ++share) {
    if (!draft.progress.ended_shares.contains(share)) info.missing_shares.push_back(share);
  }
  info.active_unix_ms = pending.renewed_ms;
  info.kept_until_unix_ms = pending.renewed_ms + (1000LL * context.view.get()->settings.keep_drafts_s);
  return info;
}

// The row that the ingest's first save creates. A twin that was started at the same time may have the key.
Result<Row<DraftRow>> first_row(const Context& context, const catalog::SaveDraft& request) {
  auto [row, twin] = MT_TRY(find_draft(context, request.ingest.name, request.key));
  if (twin.exists()) row = {fmt::format("{}-{:016x}", row.key, request.ingest.nonce)};
  row.value = {.nonce = request.ingest.nonce, .layout = request.ingest.layout};
  return row;
}

Result<Json> save(const Context& context, const wire::Principal& who, const catalog::SaveDraft& request) {
  const std::string name = MT_TRY(permitted_name(who, request.ingest.name));
  if (dump(request.progress).size() > kMostRowBytes)
    return fail(Code::invalid, "a draft's progress is limited to {} KiB", kMostRowBytes / kKiB);
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto pending = MT_TRY(pending_of(context, name, request.ingest.nonce));
    const bool first = pending.value.draft.empty();
    if (!pending.exists() || (first && !request.progress)) return abandoned(name);
    auto row =
        MT_TRY(first ? first_row(context, request) : read_row<DraftRow>(context.kv, pending.value.draft));
    DraftRow& draft = row.value;
    if (draft.nonce != request.ingest.nonce || !draft.layout) return abandoned(name);
    if (!std::ranges::includes(pending.value.nodes, nodes_of(*draft.layout)))
      return fail(Code::invalid, "the layout is not the one that the ingest was given");
    const bool saves = request.progress && (first || request.serial == draft.serial);
    if (saves) {
      draft.progress = *request.progress;
      draft.serial = catalog::version_id(dump(draft.progress), draft.serial);
      // Later saves need no guard on the pending row, which every renewal rewrites: its end changes this one.
      Change change;
      pending.value.draft = row.key;
      if (first) change.put(pending);
      if (!MT_TRY(change.put(row).attempt(context.kv))) continue;
    }
    return catalog::DraftState(saves, draft.serial, draft.progress,
                               describe_draft(context, pending.value, draft), draft.expired_shares);
  }
  return contended(name);
}

Result<Json> list(const Context& context, const wire::Principal& who, const catalog::ListDrafts& request) {
  auto ingests = MT_TRY(read_rows<Pending>(context.kv, key::kPending));
  std::ranges::sort(ingests, {}, [](const Row<Pending>& row) { return row.value.name; });
  std::vector<DraftInfo> drafts;
  for (const Row<Pending>& ingest : ingests) {
    const Pending& pending = ingest.value;
    if (pending.draft.empty() || !pending.name.starts_with(request.prefix) || !who.may_touch(pending.name))
      continue;
    const auto row = MT_TRY(read_row<DraftRow>(context.kv, pending.draft));
    if (row.value.layout) drafts.push_back(describe_draft(context, pending, row.value));
    if (drafts.size() == kMostListed) break;
  }
  return catalog::DraftList(std::move(drafts));
}

Result<Json> discard(const Context& context, const wire::Principal& who,
                     const catalog::RemoveDrafts& request) {
  const std::string name = MT_TRY(permitted_name(who, request.name));
  if (MT_TRY(remove_drafts(context, who, name, request.nonces)) == 0)
    return fail(Code::not_found, "{} has no draft", dump(name));
  return Json::object();
}

}  // namespace

Result<std::string> draft_key(const std::string& name, const std::string& key) {
  if (key.empty() || key.size() > kLongestKey ||
      key.find_first_not_of("0123456789abcdef") != std::string::npos)
    return fail(Code::invalid, "a draft's key must have 1 to {} hexadecimal digits", kLongestKey);
  return drafts_of(name) + key;
}

Result<FoundDraft> find_draft(const Context& context, const std::string& name, const std::string& key) {
  const std::string place = MT_TRY(draft_key(name, key));
  FoundDraft found{MT_TRY(read_row<DraftRow>(context.kv, place)), {}};
  if (found.draft.exists()) found.pending = MT_TRY(pending_of(context, name, found.draft.value.nonce));
  return found;
}

bool is_receipt(const FoundDraft& found, const CommitRecord& commit) {
  const VersionId id = catalog::version_id(commit.name, found.draft.value.nonce);
  return found.draft.exists() && commit.is_current(id) &&
         std::ranges::count(commit.renumbered, id, &Numbered::id) == 0;
}

Result<std::optional<catalog::PendingIngest>> join_draft(const Context& context, FoundDraft found,
                                                         const CommitRecord& commit) {
  Pending& pending = found.pending.value;
  if (pending.base != commit.state()) {
    if (!MT_TRY(abandon(context, found.pending, {}))) return std::nullopt;
    return base_changed(pending.name);
  }
  catalog::PendingIngest ingest{.name = pending.name,
                                .nonce = pending.nonce,
                                .layout = found.draft.value.layout.value_or(catalog::Layout()),
                                .base = pending.base,
                                .is_draft = true};
  // A drain does not wait for an idle draft, so it either sees this renewal or is seen here.
  const auto membership = MT_TRY(read_row<NodeId>(context.kv, key::kMembership));
  const ClusterView view = MT_TRY(context.current_view());
  std::vector<NodeId> lost;
  for (const NodeId node : ingest.layout.nodes()) {
    const auto member = view.members.find(node);
    const bool left = member == view.members.end() || member->second.duty > Duty::active;
    if (!left && member->second.lost) lost.push_back(node);
    if (left || member->second.lost) ingest.unfit.push_back(node);
  }
  // Two nodes can carry a draft to its end, where ingest.widen finds it a third.
  const std::size_t fit = ingest.layout.members.size() - ingest.unfit.size();
  if (fit + lost.size() < 2) {
    if (!MT_TRY(abandon(context, found.pending, {})) || found.draft.value.progress.ended_shares.empty())
      return std::nullopt;
    return fail(Code::conflict,
                "the nodes that held the draft of {} have left the cluster, so it was discarded; run all of "
                "its shares again",
                dump(pending.name));
  }
  if (fit < 2) {
    return fail(
        Code::unavailable,
        "the draft of {} needs node {}, which is lost; bring it back, or start afresh after rm --drafts",
        dump(pending.name), lost.front());
  }
  // A third copy moves neither of the first two, so the nodes copy it when the client confirms the draft.
  if (view.settings.copies > ingest.layout.copies() && fit >= view.settings.copies)
    catalog::set_copies(ingest.layout, view.settings.copies, {});
  const bool was_bound = std::exchange(pending.bound, true);
  if (!note_renewal(context, pending) && was_bound) return ingest;
  if (!MT_TRY(Change().require(membership).put(found.pending).attempt(context.kv))) return std::nullopt;
  return ingest;
}

Result<> close_draft(const Context& context, const Pending& pending, IngestEnd end, Change& change) {
  if (pending.draft.empty()) return {};
  const bool commits = end == IngestEnd::committed;
  for (Row<DraftRow>& row : MT_TRY(read_rows<DraftRow>(context.kv, drafts_of(pending.name).c_str()))) {
    const bool own = row.value.nonce == pending.nonce;
    const bool earlier_receipt = !row.value.layout && row.value.expired_shares.empty();
    Ranges ended = row.value.progress.ended_shares;
    ended.add(row.value.expired_shares);
    if (own && commits && row.value.shares > 1) {
      row.value = {.nonce = pending.nonce};
      change.put(row);
    } else if (own && end == IngestEnd::expired && !ended.empty()) {
      row.value = {.nonce = pending.nonce, .expired_shares = ended};
      change.put(row);
    } else if (own || (commits && earlier_receipt)) {
      change.erase(row);
    }
  }
  return {};
}

Result<std::set<std::uint64_t>> draft_nonces(const Context& context, const std::string& name) {
  std::set<std::uint64_t> nonces;
  for (const auto& row : MT_TRY(read_rows<DraftRow>(context.kv, drafts_of(name).c_str())))
    nonces.insert(row.value.nonce);
  return nonces;
}

Result<std::size_t> remove_drafts(const Context& context, const wire::Principal& who, const std::string& name,
                                  const std::optional<std::set<std::uint64_t>>& nonces) {
  std::size_t removed = 0;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    bool all = true;
    for (const auto& row : MT_TRY(read_rows<DraftRow>(context.kv, drafts_of(name).c_str()))) {
      if (nonces && !nonces->contains(row.value.nonce)) continue;
      const auto pending = MT_TRY(pending_of(context, name, row.value.nonce));
      if (pending.exists()) MT_TRY(audit(who, "removed the drafts of", name, 0));
      const bool gone =
          MT_TRY(pending.exists() ? abandon(context, pending, {}) : Change().erase(row).attempt(context.kv));
      removed += gone && pending.exists() ? 1 : 0;
      all &= gone;
    }
    if (all) return removed;
  }
  return contended(name);
}

bool has_lapsed(const Context& context, const Pending& pending) {
  const std::uint32_t limit_s =
      std::clamp(context.view.get()->settings.abandon_after_s, kShortestLapseS, kLongestLapseS);
  // An ingest that an earlier release began has neither a time nor a base.
  return pending.base != 0 &&
         context.view.clock().unix_ms(context.runtime) - pending.renewed_ms > 1000LL * limit_s;
}

bool note_renewal(const Context& context, Pending& pending) {
  const std::int64_t now_ms = context.view.clock().unix_ms(context.runtime);
  if (!pending.draft.empty() && std::abs(now_ms - pending.renewed_ms) < kShortestRenewalMs) return false;
  pending.bound |= has_lapsed(context, pending);
  pending.renewed_ms = now_ms;
  return true;
}

std::unexpected<Error> abandoned(const std::string& name) {
  return fail(Code::conflict, "the ingest of {} was abandoned; start it again", dump(name));
}

std::unexpected<Error> base_changed(const std::string& name) {
  return fail(Code::conflict,
              "{} was replaced or removed after this ingest began, so its draft was discarded; to store the "
              "scan all the same, start again",
              dump(name));
}

void serve_drafts(wire::Router& router, const Context& context) {
  const auto add = [&]<class R>(wire::Role role,
                                Result<Json> (*method)(const Context&, const wire::Principal&, const R&)) {
    serve(router, R::kMethod, role, wire::Lane::control,
          [&context, method](const wire::Principal& who, const Json& in) {
            return method(context, who, R::from_fields(in));
          });
  };
  add(wire::Role::ingest, save);
  add(wire::Role::read, list);
  add(wire::Role::ingest, discard);
  serve_widening(router, context);
}

}  // namespace microtome::control
