#include <algorithm>

#include "base/suv.h"
#include "catalog/directory.h"
#include "catalog/layout_changes.h"
#include "catalog/name_taken.h"
#include "control/kv/read_ahead.h"
#include "control/members/vitals.h"
#include "control/names/lineage.h"
#include "control/names/names.h"
#include "control/names/ownership.h"
#include "control/names/pseudonyms.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/repair/groups.h"
#include "control/services/draft_service.h"
#include "control/services/scan_service.h"
#include "geometry/grid.h"

namespace microtome::control {
namespace {

constexpr Duration kStartTime = 4s;  // How long after this node's start the others may still be starting.
constexpr std::size_t kMostHandshakes = 32;
constexpr int kSurveysPerSecond = 2;
constexpr Duration kSurveyLife = 3s;

// The stripe groups in the order to try them: the version's home, and then the largest.
std::vector<NodeSet> groups_to_try(const ClusterView& view, VersionId version) {
  std::map<NodeId, NodeSet> by_number;
  for (const auto& [id, member] : view.members) {
    if (member.duty <= Duty::active) by_number[group_of(id)].insert(id);
  }
  std::vector<NodeSet> groups;
  for (auto& [number, nodes] : by_number) groups.push_back(std::move(nodes));
  const NodeId home = home_group(view, version);
  std::ranges::sort(groups, std::greater(), [&](const NodeSet& nodes) {
    return std::pair(group_of(*nodes.begin()) == home, nodes.size());
  });
  return groups;
}

using Writable = std::map<NodeId, Vitals>;

// Asks the nodes themselves, since the controller's word may be a second old or not yet given.
Writable find_writable(const Context& context, const NodeSet& nodes) {
  Writable writable = context.probe<Vitals>(nodes, "node.ping");
  std::erase_if(writable, [](const auto& node) { return !node.second.writable; });
  return writable;
}

// The handshakes with a wide group can outlast the wait for its answers. The controller needs none.
Writable writable_in(const Context& context, const ClusterView& view, const NodeSet& group) {
  const NodeId controller = context.view.last_heartbeat().controller;
  if (group.size() > kMostHandshakes && controller != context.self && view.members.contains(controller)) {
    auto calls = context.calls();
    calls.start(view.peer(controller), "nodes.writable", {{"nodes", group}}, kSilence + 500ms);
    Writable found = Context::gather<Writable>(calls)[controller];
    if (found.size() > group.size() / 2) return found;  // With fewer, the controller may be cut off.
  }
  return find_writable(context, group);
}

// Reading the members and asking the nodes costs as much as the cluster is large. So on a large cluster only
// the first few ingests of each second do so, and the others use their findings. An uploader does without a
// node that has failed since.
class Surveys {
 public:
  // Its duties are at least as new as that revision of the key `membership`.
  Result<std::shared_ptr<const ClusterView>> view(const Context& context, catalog::Revision membership) {
    std::unique_lock lock(mutex_);
    // The controller spreads every other change of a member by itself.
    if (members_.is_due(context, 0) || membership != membership_) {
      lock.unlock();
      MT_TRY(context.read_members());
      lock.lock();
      membership_ = membership;
      members_.made = context.runtime.now();
    }
    return context.view.get();
  }

  Writable writable(const Context& context, const NodeSet& group, const std::function<Writable()>& ask) {
    std::unique_lock lock(mutex_);
    Group& last = groups_[group_of(*group.begin())];
    if (!last.limit.is_due(context, kSurveysPerSecond) && last.nodes == group &&
        last.writable.size() > group.size() / 2)
      return last.writable;
    lock.unlock();
    Writable found = ask();
    lock.lock();
    last.nodes = group;
    last.writable = found;
    last.limit.made = context.runtime.now();
    return found;
  }

 private:
  struct RateLimit {
    bool is_due(const Context& context, int per_second) {
      const Time now = context.runtime.now();
      if (now - second_began >= 1s) std::tie(second_began, asks) = std::pair(now, 0);
      return ++asks <= per_second || now - made > kSurveyLife || context.uptime() < kStartTime ||
             context.view.get()->members.size() <= kMostHandshakes;
    }

    Time made;  // When the last survey ended.
    Time second_began;
    int asks = 0;
  };
  struct Group {
    NodeSet nodes;
    Writable writable;
    RateLimit limit;
  };

  std::mutex mutex_;
  catalog::Revision membership_ = -1;
  RateLimit members_;
  std::map<NodeId, Group> groups_;
};

// A node that is only down or full is a founder too, so that all versions come to the same layout.
catalog::Layout live_nodes(const ClusterView& view, const NodeSet& group, const Writable& writable) {
  catalog::Layout layout;
  for (const NodeId node : group) {
    const Member& member = view.members.at(node);
    if (member.duty != Duty::active) continue;
    if (writable.contains(node)) layout.members.push_back({node, member.rack});
    if (writable.contains(node) || !member.lost) layout.initial_nodes.push_back(node);
  }
  return layout.outgrown() ? catalog::founded_on(layout.members) : layout;
}

Result<catalog::Layout> choose_layout(const Context& context, Surveys& surveys, catalog::Revision membership,
                                      VersionId id) {
  const std::size_t copies = context.view.get()->settings.copies;
  while (true) {
    const auto current = MT_TRY(surveys.view(context, membership));
    const ClusterView& view = *current;
    const bool early = context.uptime() < kStartTime;
    const bool starting = early && !context.view.verified_at();
    for (const NodeSet& group : groups_to_try(view, id)) {
      const Writable writable =
          surveys.writable(context, group, [&] { return writable_in(context, view, group); });
      catalog::Layout layout = live_nodes(view, group, writable);
      const auto unregistered = [&](NodeId node) { return view.members.at(node).duty == Duty::unregistered; };
      const bool joining = early && std::ranges::any_of(group, unregistered);
      if ((starting || joining) && layout.members.size() < group.size()) break;
      if (layout.members.size() < copies) continue;
      catalog::set_copies(layout, copies, {});
      return layout;
    }
    if (!early) {
      return fail(Code::unavailable, "an ingest needs {} live nodes with free space in one stripe group",
                  copies == 3 ? "three" : "two");
    }
    context.runtime.sleep(100ms);
  }
}

using catalog::name_taken;

// Gives nothing if a row has changed meanwhile. `pending` has all that the request decides.
// The nonce is drawn here, so that a repeated request cannot revive an ingest that has ended.
Result<std::optional<catalog::PendingIngest>> try_begin(const Context& context, Surveys& surveys,
                                                        const Settings& settings, Pending pending,
                                                        const catalog::IngestPlan& plan, bool whole,
                                                        std::uint64_t spread_bytes) {
  const std::string name = pending.name;
  // This node may not have heard of the change yet.
  if (settings.copies != context.view.get()->settings.copies) context.view.heed_catalog(settings, false);
  pending.version_floor = settings.version_floor;
  // A draft ends in the change that commits it, so reading in this order cannot miss that commit.
  FoundDraft found = plan.key.empty() ? FoundDraft() : MT_TRY(find_draft(context, name, plan.key));
  const CommitRecord commit = MT_TRY(read_name_after_meta(context, name)).value.commit;
  const std::uint64_t found_nonce = found.draft.value.nonce;
  if (plan.shares > 1 && is_receipt(found, commit) && plan.spent_receipt != found_nonce)
    return catalog::PendingIngest{
        .name = name, .nonce = found_nonce, .layout = commit.record->layout, .committed = true};
  if (!pending.mends && commit.version == 0) MT_TRY(check_new_name(name));
  if (!pending.mends) MT_TRY(check_unprotected(commit));
  if (found.pending.exists()) return join_draft(context, std::move(found), commit);
  if (commit.record && !pending.replace) return name_taken(name);
  if (plan.must_join) return abandoned(name);
  pending.base = commit.state();
  if (plan.base.value_or(pending.base) != pending.base) return base_changed(name);

  // A drain either sees this ingest or is seen by it.
  const auto membership = MT_TRY(read_row<NodeId>(context.kv, key::kMembership));
  const std::uint64_t nonce = context.runtime.random();
  catalog::PendingIngest ingest{.name = name,
                                .nonce = nonce,
                                .layout = MT_TRY(choose_layout(context, surveys, membership.modified,
                                                               catalog::version_id(name, nonce))),
                                .base = pending.base,
                                .is_draft = plan.shares > 1 && !plan.key.empty()};
  // A client of release 0.7 may have the name's last version open, and must be able to follow it.
  ingest.layout.whole = whole && (commit.record ? commit.record->layout.whole : commit.version == 0);
  if (ingest.layout.whole) ingest.layout.width = catalog::width_for(plan.bytes, spread_bytes);
  pending.nonce = ingest.nonce;
  pending.nodes = nodes_of(ingest.layout);
  pending.renewed_ms = context.view.clock().unix_ms(context.runtime);
  pending.bound = ingest.is_draft || plan.base;
  Change change = Change().require(membership);
  if (ingest.is_draft) {  // Of shares that begin together, one wins this row and the others join it.
    found.draft.value = {.nonce = ingest.nonce,
                         .shares = plan.shares,
                         .layout = ingest.layout,
                         .expired_shares = found.draft.value.expired_shares};
    pending.draft = found.draft.key;
    change.put(found.draft);
  }
  change.put(Row<Pending>{key::pending(catalog::version_id(name, ingest.nonce)), pending});
  return MT_TRY(change.attempt(context.kv)) ? std::optional(ingest) : std::nullopt;
}

Result<Json> begin(const std::shared_ptr<Surveys>& surveys, std::uint64_t spread_bytes,
                   const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const auto plan = in.value("plan", catalog::IngestPlan());
  if (plan.shares == 0 || plan.shares > catalog::kMostShares)
    return fail(Code::invalid, "an ingest has 1 to {} shares", catalog::kMostShares);
  // The commit checks this too. Here it spares the upload, and keeps the caller out of another's draft.
  if (!who.has_role(wire::Role::ingest, name))
    MT_TRY(check_may_change(who, MT_TRY(read_name(context, name)).value.commit));
  const Pending pending{.name = name,
                        .replace = in.at("replace"),
                        .mends = plan.mends && who.has_role(wire::Role::admin, name),
                        .bytes = plan.bytes};
  std::vector<std::string> keys{key::kMeta, key::scan(name), key::kMembership};
  if (!plan.key.empty()) keys.insert(keys.begin() + 1, MT_TRY(draft_key(name, plan.key)));
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    ReadAhead ahead(context);
    MT_TRY(ahead.fetch(keys));
    const Settings settings = MT_TRY(read_sound_meta(ahead.context())).value.settings;
    // A client of release 0.7 knows only striped cubes.
    const bool whole = settings.formats.written >= 2 && in.value("format_level", 1) >= 2;
    if (auto ingest =
            MT_TRY(try_begin(ahead.context(), *surveys, settings, pending, plan, whole, spread_bytes))) {
      ingest->format_level = settings.formats.written;
      return Json{{"ingest", *ingest}};
    }
  }
  return contended(name);
}

Result<Row<Pending>> read_pending(const Context& context, const wire::Principal& who, const Json& in) {
  const Json& ingest = in.at("ingest");
  const std::string name = MT_TRY(permitted_name(who, ingest.at("name")));
  return read_row<Pending>(context.kv, key::pending(catalog::version_id(name, ingest.at("nonce"))));
}

// The controller watches the row's revision. Every node of an ingest asks this too, only to learn whether it
// is still pending, so a node's call writes nothing.
Result<Json> renew(RelayedKv& relay, const Context& context, const wire::Principal& who, const Json& in) {
  if (who.is_node()) {
    const std::string name = in.at("ingest").at("name");
    if (!MT_TRY(relay.is_pending(catalog::version_id(name, in.at("ingest").at("nonce")))))
      return abandoned(name);
    return Json::object();
  }
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto pending = MT_TRY(read_pending(context, who, in));
    if (!pending.exists()) return abandoned(in.at("ingest").at("name"));
    if (!note_renewal(context, pending.value) || MT_TRY(Change().put(pending).attempt(context.kv))) break;
  }
  return Json::object();
}

Result<Json> give_up(const Context& context, const wire::Principal& who, const Json& in) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto pending = MT_TRY(read_pending(context, who, in));
    if (!pending.exists() || MT_TRY(abandon(context, pending, {}))) return Json::object();
  }
  return contended(in.at("ingest").at("name"));
}

Result<catalog::ScanRecord> proposed_record(const Context& context, const Json& in) {
  const catalog::PendingIngest ingest = in.at("ingest");
  catalog::ScanRecord record{in.at("info"), ingest.nonce, ingest.layout};
  record.info.name = ingest.name;
  record.info.version = 0;
  record.info.deleted_unix_ms.reset();
  MT_TRY(check_description(record.info));
  record.info.attributes = MT_TRY(with_pseudonym(context, std::move(record.info.attributes)));
  return record;
}

// An ingest can take hours, so what it does not state is taken from the version that it replaces only now.
Result<catalog::ScanRecord> as_successor(catalog::ScanRecord record, const CommitRecord& commit,
                                         const catalog::PendingIngest& ingest, bool mends) {
  if (!commit.record) return record;
  const ScanInfo& current = commit.record->info;
  record.info.is_protected |= current.is_protected;
  if (!ingest.stated) return record;
  if (mends) record.info.is_protected = current.is_protected;
  // A client of release 0.7.2 takes the SUV's attributes for tags, and would pass them to other voxels.
  const bool same_voxels = same_real_values(current, record.info);
  record.info.attributes = inherit(same_voxels ? current.attributes : without_suv(current.attributes),
                                   std::move(record.info.attributes), *ingest.stated);
  MT_TRY(check_description(record.info));
  return record;
}

// Swaps the pending record for the name's next version, and gives false if a rival gets there first.
Result<bool> try_commit(const Context& context, const wire::Principal& who, const Row<Meta>& meta,
                        const Row<Pending>& pending, ScanRow row, catalog::ScanRecord record, bool surplus) {
  const NodeSet used = nodes_of(record.layout);
  if (!std::ranges::includes(pending.value.nodes, used)) {
    return fail(Code::invalid, "the layout names nodes that the ingest was not given");
  }
  const auto view = context.view.get();
  if (const auto gone = std::ranges::find_if(used, [&](NodeId node) { return view->forgotten(node); });
      gone != used.end())
    return fail(Code::conflict, "node {} was forgotten during the ingest of {}; start it again", *gone,
                dump(record.info.name));
  if (record.layout.copies() < meta.value.settings.copies)
    return fail(Code::conflict, "the cluster began to keep three copies during the ingest of {}; repeat it",
                dump(record.info.name));
  if (needs_level_2(record.info.volume) && meta.value.settings.formats.written < 2)
    return catalog::needs_upgrade(record.info.volume);
  ScanEntry& entry = row.value;
  Change change = Change().require(meta);
  MT_TRY(close_draft(context, pending.value, IngestEnd::committed, change));
  record.info.created_unix_ms = context.view.clock().unix_ms(context.runtime);
  stamp_change(context, entry);
  entry.commit.admit();
  if (entry.commit.record && meta.value.settings.formats.written >= 2)
    inherit_lineage(*entry.commit.record, record, context.pass_key);
  succeed(context, meta.value.settings, entry, std::move(record), change);
  MT_TRY(check_undo_room(entry.commit));
  std::ranges::set_difference(pending.value.nodes, used, std::inserter(entry.strays, entry.strays.end()));
  if (surplus) entry.strays = pending.value.nodes;
  // First, since a write that times out, or that this node does not outlive, may still take effect.
  MT_TRY(audit(who, "ingested", entry.commit.name, entry.commit.version));
  const bool swapped = MT_TRY(change.erase(pending).put(row).attempt(context.kv));
  if (!swapped) std::ignore = audit(who, "lost a race for", entry.commit.name, entry.commit.version);
  return swapped;
}

// The same scan may take a protected one's place, which is how a backup mends it.
Result<> check_replaceable(const wire::Principal& who, const CommitRecord& commit, ScanInfo next,
                           bool mends) {
  MT_TRY(check_may_change(who, commit));
  if (!commit.record || !mends) return check_unprotected(commit);
  if (commit.record->info.voxels_hash.empty()) next.voxels_hash.clear();
  return scan_digest(next) == scan_digest(commit.record->info) ? Result<>() : check_unprotected(commit);
}

// Whether an operator discarded its data while another catalog stood in this one's place.
bool was_discarded(const Context& context, const catalog::ScanRecord& record) {
  const auto view = context.view.get();
  auto calls = context.calls();
  for (const NodeId node :
       view->replicas(record.info.name, kMetadataReplicas, context.view.last_heartbeat().down))
    calls.start(view->peer(node), "marker.fenced", {{"id", record.id()}}, kSilence);
  for (int answers = 0; const auto answer = answers < 2 ? calls.next() : std::nullopt;) {
    if (answer->fields && answer->fields->value("discarded", false)) return true;
    answers += answer->fields ? 1 : 0;
  }
  return false;
}

// See CommitRecord::number_of. An order under another name has the number that a rename gave the version.
Result<std::uint64_t> ended_as(const Context& context, const CommitRecord& commit, VersionId id) {
  const auto order = MT_TRY(read_row<Garbage>(context.kv, key::garbage(id)));
  if (order.value.name == commit.name && order.value.version != 0) return order.value.version;
  if (const auto number = commit.number_of(id)) return *number;
  return fail(Code::unavailable, "the ingest has ended, and too much has happened to the name since");
}

// It answers only from what it reads back, so a repeat, or a write that timed out, is settled by the nonce.
Result<Json> commit(const Context& direct, const wire::Principal& who, const Json& in) {
  ReadAhead ahead(direct);
  const Context& context = ahead.context();
  catalog::ScanRecord record = MT_TRY(proposed_record(context, in));
  const std::string name = MT_TRY(permitted_name(who, record.info.name));
  const catalog::PendingIngest ingest = in.at("ingest");
  const auto replaces = ingest.replaces;
  std::optional<catalog::ScanRecord> replaced;
  bool swapped = false;
  for (int attempt = 0; attempt < 4 * kSwapAttempts; ++attempt) {
    // After its own swap only the name is read, unless that does not show the commit.
    if (std::exchange(swapped, false)) {
      const ScanEntry entry = MT_TRY(read_name(context, name)).value;
      if (entry.commit.is_current(record.id()) &&
          std::ranges::count(entry.commit.renumbered, record.id(), &Numbered::id) == 0) {
        tell_holders(context, replaced, entry);
        return Json{{"record", entry.commit.record}};
      }
    }
    MT_TRY(ahead.fetch({key::pending(record.id()), key::kMeta, key::scan(name)}));
    const auto pending = MT_TRY(read_pending(context, who, in));
    const auto meta = pending.exists() ? MT_TRY(read_sound_meta(context)) : Row<Meta>();
    const ScanRow row =
        MT_TRY(pending.exists() ? read_name_after_meta(context, name) : read_name(context, name));
    const bool lapsed = has_lapsed(context, pending.value);
    // An import has checked that its volume was never removed, which holds only while the name stays as it
    // was.
    const bool bound = pending.value.bound || lapsed ||
                       (import_hash(record) != 0 && !pending.value.mends && !pending.value.replace);
    const auto& current = row.value.commit.record;
    const auto& renumbered = row.value.commit.renumbered;
    if (const auto first = std::ranges::find(renumbered, record.id(), &Numbered::id);
        first != renumbered.end()) {
      record.info.version = first->version;
    } else if (const auto* stored = row.value.commit.stored(record.id())) {
      record = *stored;
      tell_holders(context, replaced, row.value);
    } else if (!pending.exists() || row.value.commit.number_of(record.id()).value_or(0) != 0) {
      // It may have been committed, and already have expired or been renamed.
      record.info.version = MT_TRY(ended_as(context, row.value.commit, record.id()));
      if (record.info.version == 0) return abandoned(name);
    } else if (current && !pending.value.replace) {
      if (MT_TRY(abandon(context, pending, Change().require(row)))) return name_taken(name);
      continue;
    } else if (bound && pending.value.base != row.value.commit.state()) {
      if (MT_TRY(abandon(context, pending, Change().require(row)))) return base_changed(name);
      continue;
    } else if (lapsed && !pending.value.draft.empty()) {
      // Nodes may have lost copies since the client confirmed them. It joins the draft anew, and asks again.
      return fail(Code::conflict, "the ingest of {} was silent for too long before its commit; repeat it",
                  dump(name));
    } else if (current && ingest.format_level < 2 &&
               (needs_level_2(current->info.volume) || (current->layout.whole && replaces == 0U))) {
      // An earlier client, which does not repeat the level, cannot have seen what it would replace. If it was
      // told that there is nothing, it would take a conflict for a race, and go on trying.
      if (MT_TRY(abandon(context, pending, Change().require(row))))
        return std::unexpected(check_readable_before(*current, Code::invalid).error());
      continue;
    } else if (replaces && *replaces != (current ? current->info.version : 0)) {
      if (*replaces == 0) return name_taken(name);
      return fail(Code::conflict, "{} is no longer at version {}", dump(name), *replaces);
    } else if (const auto allowed =
                   check_replaceable(who, row.value.commit, record.info, pending.value.mends);
               !allowed) {
      if (MT_TRY(abandon(context, pending, Change().require(row)))) return std::unexpected(allowed.error());
      continue;
    } else if (was_discarded(context, record)) {
      std::ignore = MT_TRY(abandon(context, pending, {}));
      continue;
    } else {
      replaced = current;
      auto next = MT_TRY(as_successor(record, row.value.commit, ingest, pending.value.mends));
      MT_TRY(note_adder(who, current && !pending.value.mends, next.info));
      swapped = MT_TRY(try_commit(context, who, meta, pending, row, std::move(next), ingest.surplus));
      continue;
    }
    return Json{{"record", record}};
  }
  return contended(name);
}

}  // namespace

Result<bool> abandon(const Context& context, const Row<Pending>& pending, Change change, IngestEnd end) {
  const Pending& ingest = pending.value;
  const auto meta = MT_TRY(read_sound_meta(context));
  change.require(meta).erase(pending);
  MT_TRY(close_draft(context, ingest, end, change));
  // Its data then stays as unaccounted, and gets its name back if a record of it turns up.
  if (ingest.version_floor < meta.value.settings.version_floor) return change.attempt(context.kv);
  ScanRow row = MT_TRY(read_name(context, ingest.name));
  const VersionId id = catalog::version_id(ingest.name, ingest.nonce);
  // A catalog that fell back and was rebuilt can hold an ingest as both pending and committed.
  if (row.value.commit.stored(id) != nullptr || row.value.commit.has_departed(id))
    return change.attempt(context.kv);
  // The name gets a new stamp, to outrank any stray commit record of this ingest before its data is freed.
  row.value.commit.end(id, 0);
  stamp_change(context, row.value);
  return change.put(row).put(key::garbage(id), Garbage{id, ingest.name, 0, ingest.nodes}).attempt(context.kv);
}

void serve_ingests(wire::Router& router, const Context& context, RelayedKv& relay,
                   std::uint64_t spread_bytes) {
  const auto add = [&](const char* name, auto method) {
    serve(router, name, wire::Role::ingest, wire::Lane::control,
          std::bind_front(std::move(method), std::cref(context)));
  };
  serve_drafts(router, context);
  const auto surveys = std::make_shared<Surveys>();
  add("ingest.begin", std::bind_front(begin, surveys, spread_bytes));
  add("ingest.renew", std::bind_front(renew, std::ref(relay)));
  add("ingest.commit", commit);
  add("ingest.abandon", give_up);
  serve(router, "nodes.writable", wire::Role::node, wire::Lane::control,
        [&context, surveys](const wire::Principal&, const Json& in) -> Result<Json> {
          const NodeSet group = in.at("nodes");
          if (group.empty()) return Writable();
          return surveys->writable(context, group, [&] { return find_writable(context, group); });
        });
}

}  // namespace microtome::control
