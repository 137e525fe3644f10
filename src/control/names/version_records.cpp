#include "control/names/version_records.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "geometry/grid.h"

#include "control/names/witnesses.h"

namespace microtome::control {

// A node lists tens of thousands, so the form is short.
void to_json(Json& out, const HeldVersion& held) {
  out = Json::array({held.id, held.has_extents});
  if (held.record) out.insert(out.end(), {held.record->name_hash, held.record->rank});
}

void from_json(const Json& in, HeldVersion& held) {
  held = {in.at(0), in.at(1)};
  if (in.size() > 2) held.record = RecordTag{in.at(2), in.at(3)};
}

namespace {

constexpr std::size_t kPageVersions = 16384;
constexpr std::size_t kListsAtOnce = 16;
constexpr std::size_t kMostToldAtOnce = 16;  // More would cost a commit a handshake with every node.
constexpr Duration kTellTime = 1s;
constexpr Duration kListTime = 10s;
constexpr Duration kFollowTime = 5s;  // For viewers to move on from a version that is replaced.

struct HeldPage {
  std::vector<HeldVersion> held;
  bool more = false;
  std::set<VersionId> unfreeable{};  // Of `held`.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeldPage, held, more, unfreeable)

store::Records::Name file_of(VersionId id, const RecordTag& tag) {
  const Rank& rank = tag.rank;
  return {id, fmt::format("{:016x}-{:x}-{:x}-{:d}-{:x}{}", tag.name_hash, rank.stamp_ms, rank.version,
                          rank.removed, rank.layout_epoch,
                          rank.serial == 0 ? "" : fmt::format("-{:x}", rank.serial))};
}

std::optional<RecordTag> parse_tag(std::string text) {
  std::ranges::replace(text, '-', ' ');
  std::istringstream fields(text);
  RecordTag tag;
  Rank& rank = tag.rank;
  fields >> std::hex >> tag.name_hash >> rank.stamp_ms >> rank.version >> rank.removed >> rank.layout_epoch;
  if (!fields.eof()) fields >> rank.serial;
  return fields && fields.eof() ? std::optional(tag) : std::nullopt;
}

// The first few holders that are up.
std::vector<NodeId> holders_to_tell(const Context& context, const catalog::ScanRecord& record) {
  const NodeSet down = context.view.last_heartbeat().down;
  const NodeSet holders = holders_of(record);
  const auto eligible = [&](const Member& node) {
    return holders.contains(node.id) && !down.contains(node.id);
  };
  return context.view.get()->first_for(record.info.name, kMostToldAtOnce, eligible);
}

// The record is filed under the name's hash, so a node has one for each name, whichever extents it holds.
void send_tombstone(const ClusterView& view, const CommitRecord& commit, const NodeSet& nodes,
                    wire::Calls& calls) {
  const Json request{{"id", name_hash(commit.name)}, {"marker", commit}, {"keeper", true}};
  for (const NodeId node : nodes) calls.start(view.peer(node), "records.put", request, kTellTime);
}

}  // namespace

VersionRecords::VersionRecords(wire::Router& router, store::Store& store) : store_(store) {
  reload();
  const auto add = [&](const char* name, std::function<Result<Json>(const Json&)> method) {
    serve(router, name, wire::Role::node, wire::Lane::bulk,
          [method = std::move(method)](const auto&, const Json& in) { return method(in); });
  };
  add("records.put", [this](const Json& in) -> Result<Json> {
    MT_TRY(put(in.at("id"), in.at("marker"), in.value("keeper", false)));
    return Json::object();
  });
  add("records.get", [this](const Json& in) -> Result<Json> {
    if (const auto commit = read(in.at("id"))) return *commit;
    return fail(Code::not_found, "there is no such record");
  });
  add("records.committed", [this](const Json& in) {
    // A record is on two disks.
    const auto unread = std::ranges::count(store_.status(), false, &store::DiskStatus::readable);
    if (store_.loss_stamp() != loss_stamp_) reload();
    const auto tag = tag_of(in.at("id"));
    return Json{{"committed", tag && !tag->rank.removed}, {"sure", unread <= 1}};
  });
  add("records.list", [this](const Json& in) { return list(in.at("first")); });
  add("records.ranks", [this](const Json& in) -> Result<Json> {
    std::map<std::string, Rank> ranks;
    for (const VersionId id : in.at("ids").get<std::vector<VersionId>>()) {
      if (const auto commit = read(id)) ranks[commit->name] = std::max(ranks[commit->name], commit->rank());
    }
    return ranks;
  });
}

void VersionRecords::reload() {
  std::vector<std::unique_lock<std::mutex>> writers(version_mutexes_.begin(), version_mutexes_.end());
  const std::uint64_t stamp = store_.loss_stamp();
  std::map<VersionId, std::map<Rank, RecordTag, std::greater<>>> listed;
  for (const auto& file : store_.records().list()) {
    if (const auto tag = parse_tag(file.tag)) listed[file.version].emplace(tag->rank, *tag);
  }
  std::map<VersionId, RecordTag> tags;
  // A crash or an absent disk can leave an older record beside a newer. It goes once the newer has been read.
  for (const auto& [id, records] : listed) {
    for (const auto& [rank, tag] : records) {
      if (tags.contains(id)) {
        std::ignore = store_.records().remove(file_of(id, tag));
      } else if (records.size() == 1 || store_.records().read(file_of(id, tag))) {
        tags[id] = tag;
      }
    }
  }
  std::set<std::pair<std::uint64_t, VersionId>> by_name;
  for (const auto& [id, tag] : tags) by_name.emplace(tag.name_hash, id);
  const std::scoped_lock lock(mutex_);
  tags_.swap(tags);
  by_name_.swap(by_name);
  loss_stamp_ = stamp;
}

Result<> VersionRecords::put(VersionId id, const CommitRecord& commit, bool as_replica) {
  const std::scoped_lock writing(mutex_of(id));
  const auto old = tag_of(id);
  const RecordTag tag{name_hash(commit.name), commit.rank()};
  if (old && old->rank >= tag.rank) return {};
  // The sender has missed this version's removal, and the OrphanScan learns of it from the tombstone.
  if (old && old->rank.removed && commit.record && commit.version == old->rank.version) return {};
  const auto written = as_replica ? store_.records().put_anywhere(file_of(id, tag), dump(commit))
                                  : store_.records().put(file_of(id, tag), dump(commit));
  if (!written) return written.error().code == Code::not_found ? Result<>() : written;
  const auto before = voucher_of(id);
  index(id, tag);
  vouch(id, next_voucher(id, commit, before));
  if (old) std::ignore = store_.records().remove(file_of(id, *old));  // Or the next reload does it.
  return {};
}

void VersionRecords::release(VersionId id) {
  const std::scoped_lock writing(mutex_of(id));
  const auto tag = tag_of(id);
  if (tag && !tag->rank.removed && store_.records().remove(file_of(id, *tag))) index(id, std::nullopt);
}

// A record that cannot be read leaves the index. Other holders are then asked, and it is written again.
std::optional<CommitRecord> VersionRecords::read(VersionId id) {
  const std::scoped_lock reading(mutex_of(id));
  const auto tag = tag_of(id);
  if (!tag) return std::nullopt;
  auto commit = [&]() -> Result<CommitRecord> {
    return decode<CommitRecord>(MT_TRY(parse_json(MT_TRY(store_.records().read(file_of(id, *tag))))));
  }();
  if (commit) return *std::move(commit);
  spdlog::warn("{}", commit.error().message);
  index(id, std::nullopt);
  return std::nullopt;
}

Json VersionRecords::list(VersionId first) {
  if (store_.loss_stamp() != loss_stamp_) reload();  // The asker may have seen the new stamp first.
  std::map<VersionId, HeldVersion> held;
  for (const VersionId id : store_.freeable_versions()) {
    if (id >= first) held[id] = {id, true};
  }
  for (const VersionId id : store_.versions()) {
    if (id >= first) held.try_emplace(id, id, false, std::nullopt, true);
  }
  std::unique_lock lock(mutex_);
  for (auto next = tags_.lower_bound(first); next != tags_.end(); ++next)
    held.try_emplace(next->first, next->first).first->second.record = next->second;
  lock.unlock();
  HeldPage page{.more = held.size() > kPageVersions};
  for (auto next = held.begin(); page.held.size() < std::min(held.size(), kPageVersions); ++next) {
    page.held.push_back(next->second);
    if (next->second.unfreeable) page.unfreeable.insert(next->first);
  }
  return page;
}

std::optional<RecordTag> VersionRecords::tag_of(VersionId id) {
  const std::scoped_lock lock(mutex_);
  const auto found = tags_.find(id);
  return found == tags_.end() ? std::nullopt : std::optional(found->second);
}

void VersionRecords::index(VersionId id, const std::optional<RecordTag>& tag) {
  const std::scoped_lock lock(mutex_);
  if (const auto old = tags_.extract(id)) by_name_.erase({old.mapped().name_hash, id});
  if (!tag) {
    vouchers_.erase(id);
    return;
  }
  tags_[id] = *tag;
  by_name_.emplace(tag->name_hash, id);
}

std::optional<std::pair<Rank, VersionId>> VersionRecords::find_newest(const std::string& name) {
  const std::uint64_t hash = name_hash(name);
  std::optional<std::pair<Rank, VersionId>> newest;
  const std::scoped_lock lock(mutex_);
  for (auto next = by_name_.lower_bound({hash, 0}); next != by_name_.end() && next->first == hash; ++next)
    newest = std::max(newest, std::optional(std::pair(tags_.at(next->second).rank, next->second)));
  return newest;
}

VersionRecords::Voucher VersionRecords::next_voucher(VersionId id, const CommitRecord& commit,
                                                     const std::optional<Voucher>& before) {
  Voucher next{commit.rank(), commit.name, Time::min()};
  if (commit.is_current(id)) {
    next.until = Time::max();
  } else if (commit.record && before && before->name == commit.name) {
    next.until = std::min(before->until, Clock::now() + kFollowTime);
  }
  return next;
}

void VersionRecords::vouch(VersionId id, Voucher voucher) {
  const std::scoped_lock lock(mutex_);
  if (!tags_.contains(id)) return;
  Voucher& kept = vouchers_.try_emplace(id, voucher).first->second;
  if (kept.rank == voucher.rank) kept.until = std::min(kept.until, voucher.until);
  if (kept.rank < voucher.rank) kept = std::move(voucher);
}

std::optional<VersionRecords::Voucher> VersionRecords::voucher_of(VersionId id) {
  const std::scoped_lock lock(mutex_);
  const auto tag = tags_.find(id);
  const auto voucher = vouchers_.find(id);
  if (tag == tags_.end() || voucher == vouchers_.end() || tag->second.rank > voucher->second.rank)
    return std::nullopt;
  return voucher->second;
}

std::optional<std::string> VersionRecords::name_of(VersionId id, Time since) {
  auto voucher = voucher_of(id);
  if (!voucher || since >= voucher->until) return std::nullopt;
  return std::move(voucher->name);
}

// The name's metadata replicas tell cheaply whether it has changed. Only a holder's record shows that the
// change took effect, and where the version went.
std::set<std::string> VersionRecords::review(const Context& context,
                                             const std::set<std::pair<std::string, VersionId>>& claims) {
  std::map<VersionId, Voucher> known;
  std::map<std::string, catalog::ScanHint> hints;
  for (const auto& [name, id] : claims) {
    if (!check_scan_name(name)) continue;
    auto voucher = voucher_of(id);
    if (const auto own = voucher ? std::nullopt : read(id)) voucher = next_voucher(id, *own, std::nullopt);
    hints.try_emplace(voucher ? voucher->name : name);
    if (voucher) known[id] = *std::move(voucher);
  }
  const auto keys = std::views::keys(hints);
  std::ranges::copy(ask_hints(context, {keys.begin(), keys.end()}), std::views::values(hints).begin());
  std::map<VersionId, wire::Calls> calls;
  for (const auto& [id, voucher] : known) {
    const catalog::ScanHint& hint = hints.at(voucher.name);
    const bool changed =
        std::pair(hint.version, hint.removed) > std::pair(voucher.rank.version, voucher.rank.removed);
    if (!changed) {
      vouch(id, voucher);
      continue;
    }
    wire::Calls& asked = calls.try_emplace(id, context.rpc, context.runtime).first->second;
    const auto own = read(id);
    if (!own || own->stored(id) == nullptr) continue;
    for (const NodeId node : holders_to_tell(context, *own->stored(id)))
      asked.start(context.view.get()->peer(node), "records.get", {{"id", id}}, kTellTime);
  }
  for (auto& [id, asked] : calls) {
    const auto before = voucher_of(id);
    // If no holder can tell, only the connections that are open by now go on.
    Voucher best = known.at(id);
    best.until = before ? std::min(before->until, Clock::now() + kFollowTime) : Time::min();
    for (const auto& [node, commit] : Context::gather<CommitRecord>(asked)) {
      if (commit.rank() > best.rank) best = next_voucher(id, commit, before);
    }
    vouch(id, std::move(best));
  }
  std::set<std::string> vacant;
  for (const auto& [name, hint] : hints) {
    if (hint.removed) vacant.insert(name);
  }
  return vacant;
}

std::vector<VersionId> VersionRecords::ids_below(const std::string& name, const Rank& rank) {
  const std::uint64_t hash = name_hash(name);
  std::vector<VersionId> ids;
  const std::scoped_lock lock(mutex_);
  for (auto next = by_name_.lower_bound({hash, 0}); next != by_name_.end() && next->first == hash; ++next) {
    if (tags_.at(next->second).rank < rank) ids.push_back(next->second);
  }
  return ids;
}

std::optional<Rank> VersionRecords::rank_of(const std::string& name) {
  return find_newest(name).transform([](const auto& found) { return found.first; });
}

std::optional<CommitRecord> VersionRecords::newest(const std::string& name) {
  const auto found = find_newest(name);
  return found ? read(found->second) : std::nullopt;
}

std::optional<CommitRecord> VersionRecords::latest() {
  std::unique_lock lock(mutex_);
  if (tags_.empty()) return std::nullopt;
  const VersionId id =
      std::ranges::max_element(tags_, {}, [](const auto& one) { return one.second.rank; })->first;
  lock.unlock();
  return read(id);
}

NodeSet holders_of(const catalog::ScanRecord& record) {
  const auto placement = record.placement();
  const ExtentId extents = geometry::extent_count(record.shape());
  NodeSet nodes;
  for (ExtentId extent = 0; extent < extents && nodes.size() < placement->nodes().size(); ++extent) {
    for (const NodeId node : placement->holders(extent)) nodes.insert(node);
  }
  return nodes;
}

NodeSet send_record(const Context& context, VersionId id, const CommitRecord& commit, const NodeSet& nodes,
                    Duration timeout) {
  NodeSet failed = nodes;
  for (const auto& [node, reply] :
       context.ask(nodes, "records.put", {{"id", id}, {"marker", commit}}, timeout))
    failed.erase(node);
  return failed;
}

void tell_holders(const Context& context, const std::optional<catalog::ScanRecord>& ended,
                  const ScanEntry& entry) {
  const CommitRecord& commit = entry.commit;
  const auto view = context.view.get();
  auto calls = context.calls();
  for (const auto* record : {&ended, &commit.record}) {
    if (!*record || (record == &ended && commit.is_current((*record)->id()))) continue;
    const Json request{{"id", (*record)->id()}, {"marker", commit}};
    // The records of a version that has gone to another name are that name's.
    if (commit.has_departed((*record)->id())) continue;
    for (const NodeId node : holders_to_tell(context, **record))
      calls.start(view->peer(node), "records.put", request, kTellTime);
  }
  if (!commit.record) send_tombstone(*view, commit, entry.replicas, calls);
  Context::gather<Json>(calls);
}

void tell_departure(const Context& context, const catalog::ScanRecord& departed, const ScanEntry& entry) {
  if (entry.commit.record) return tell_holders(context, std::nullopt, entry);
  NodeSet nodes = entry.replicas;
  for (const NodeId node : holders_to_tell(context, departed)) nodes.insert(node);
  auto calls = context.calls();
  send_tombstone(*context.view.get(), entry.commit, nodes, calls);
  Context::gather<Json>(calls);
}

NodeSet list_held(const Context& context, const NodeSet& nodes,
                  const std::function<void(NodeId, const std::vector<HeldVersion>&)>& visit) {
  const auto view = context.view.get();
  auto calls = context.calls();
  const auto ask = [&](NodeId node, VersionId first) {
    calls.start(view->peer(node), "records.list", {{"first", first}}, kListTime);
  };
  NodeSet finished;
  for (auto unasked = nodes.begin();;) {
    while (unasked != nodes.end() && calls.in_flight() < kListsAtOnce) ask(*unasked++, 0);
    const auto answer = calls.next();
    if (!answer) return finished;
    auto page = Context::reply_as<HeldPage>(*answer);
    if (!page) continue;
    for (HeldVersion& held : page->held) held.unfreeable = page->unfreeable.contains(held.id);
    visit(answer->peer.id, page->held);
    if (page->more && !page->held.empty()) {
      ask(answer->peer.id, page->held.back().id + 1);
    } else {
      finished.insert(answer->peer.id);
    }
  }
}

}  // namespace microtome::control
