#include "control/names/commit_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "control/context.h"

namespace microtome::control {
namespace {

constexpr std::string_view kNotePrefix = "marker-";
constexpr const char* kFenceKey = "fence";
constexpr const char* kSparedKey = "spared-disks";
constexpr std::ptrdiff_t kMostDiscarded = 4096;
constexpr std::size_t kPageCommitRecords = 4096;

void extend(Fence& fence, const Fence& more) {
  for (const auto list : {&Fence::swept, &Fence::discarded}) {
    std::vector<VersionId>& ids = fence.*list;
    std::set<VersionId> known(ids.begin(), ids.end());
    std::ranges::copy_if(more.*list, std::back_inserter(ids),
                         [&](VersionId id) { return known.insert(id).second; });
    ids.erase(ids.begin(), ids.end() - std::min(kMostDiscarded, std::ssize(ids)));
  }
}

std::string note_key(const std::string& name) {
  return fmt::format("{}{:016x}", kNotePrefix, name_hash(name));
}

std::multiset<std::string> unread_among(const std::vector<store::DiskStatus>& disks) {
  std::multiset<std::string> paths;
  for (const auto& disk : disks) {
    if (!disk.readable()) paths.insert(disk.path.string());
  }
  return paths;
}

// See `with_known`.
Json with_news(Json reply, const ClusterView& view, const Json& request) {
  if (request.value("nodes", view.members.size()) < view.members.size())
    reply["members"] = describe(view)["members"];
  const Quorums& quorums = view.settings.quorums;
  if (request.value("quorums_ms", quorums.stamp_ms) < quorums.stamp_ms) reply["quorums"] = quorums;
  return reply;
}

}  // namespace

Json with_known(const ClusterView& view, Json request) {
  request["nodes"] = view.members.size();
  request["quorums_ms"] = view.settings.quorums.stamp_ms;
  return request;
}

void learn_news(SharedView& view, const Json& reply) {
  if (reply.contains("quorums")) view.adopt(decode<Quorums>(reply.at("quorums")).value_or(Quorums()));
  if (!reply.contains("members")) return;
  if (auto members = decode<std::vector<Member>>(reply.at("members"))) view.merge_unknown(*members);
}

CommitStore::CommitStore(wire::Router& router, store::Store& store, VersionRecords& records,
                         const SharedView& view)
    : store_(store), records_(records), view_(view) {
  mend();
  using wire::Lane;
  const auto role = wire::Role::node;
  serve(router, "marker.put", role, Lane::bulk, [this](const auto&, const Json& in) -> Result<Json> {
    if (standing_ == Standing::stranger)
      return fail(Code::unavailable, "the other nodes have not heard of this one");
    Json reply = MT_TRY(offer(in.at("marker"), in.value("first", false)));
    return with_news(std::move(reply), *view_.get(), in);
  });
  serve(router, "marker.fence", role, Lane::bulk, [this](const auto&, const Json& in) -> Result<Json> {
    MT_TRY(fence_off({in.at("ids"), in.value("discarded", std::vector<VersionId>())}));
    const bool whole = store_.all_disks_listed();
    records_.reload();  // A disk may have returned within the last second.
    mend();
    return Json{{"every_disk", whole}};
  });
  serve(router, "marker.fences", role, Lane::bulk, [this](const auto&, const Json&) {
    const std::scoped_lock lock(mutex_);
    return Json(fence_);
  });
  serve(router, "marker.fenced", role, Lane::quick, [this](const auto&, const Json& in) {
    const std::scoped_lock lock(mutex_);
    return Json{{"discarded", std::ranges::count(fence_.swept, in.at("id").get<VersionId>()) > 0}};
  });
  serve(router, "marker.ranks", role, Lane::quick, [this](const auto&, const Json& in) -> Result<Json> {
    MT_TRY(check_sight());
    Json reply = with_news(ranks(in.at("names")), *view_.get(), in);
    if (standing_ != Standing::settled) reply["newcomer"] = true;
    return reply;
  });
  serve(router, "marker.list", role, Lane::bulk, [this](const auto&, const Json& in) -> Result<Json> {
    MT_TRY(check_sight());
    // A catalog that has gone back lacks the latest change. So a survey finds that out even if all of the
    // name's metadata replicas have lost their disks.
    if (const auto latest = records_.latest()) std::ignore = offer(*latest, false);
    return with_news(list(in), *view_.get(), in);
  });
  serve(router, "marker.get", role, Lane::bulk,
        [this](const auto&, const Json& in) { return get(in.at("names")); });
}

CommitStore::Sight CommitStore::sight_of(const std::vector<store::DiskStatus>& disks) const {
  const Paths unread = unread_among(disks);
  if (unread.size() == disks.size()) return Sight::none;
  return unread.size() <= 1 || std::ranges::includes(spared_.disks, unread) ? Sight::all : Sight::some;
}

Result<> CommitStore::check_sight() const {
  if (view_.in_doubt()) return fail(Code::unavailable, "this node's folder may be older than the cluster");
  if (sight_ >= (unread_given_up_ ? Sight::some : Sight::all)) return {};
  return fail(Code::unavailable, "this node has not read the disks that keep its commit records");
}

CommitStore::Paths CommitStore::load() {
  const auto disks = store_.status();
  Spared spared;
  for (auto& [key, text] : store_.notes()) {
    if (key == kSparedKey) {
      const Spared copy = parse_row<Spared>({key, text}).value_or(Row<Spared>()).value;
      if (copy.serial > spared.serial) spared = copy;
      if (copy.serial == spared.serial && copy.disks != spared.disks) spared.disks.clear();
    }
    if (key == kFenceKey) {
      auto fence = parse_row<Fence>({key, text});
      const std::scoped_lock lock(mutex_);
      if (fence) extend(fence_, fence->value);
    }
    if (!key.starts_with(kNotePrefix)) continue;
    const auto commit = parse_row<CommitRecord>({key, text});
    if (!commit || commit->value.format != kFormat) {
      spdlog::warn("ignoring the unreadable note {}", key);
      continue;
    }
    Kept found{commit->value.rank(), std::move(text)};
    const std::scoped_lock lock(mutex_);
    const auto [kept, first] = kept_.try_emplace(commit->value.name, found);
    if (kept->second.rank < found.rank) kept->second = std::move(found);
  }
  spared_ = {std::max(spared_.serial, spared.serial), spared.disks};
  if (sight_ != Sight::all)
    sight_ = std::max(sight_.load(), std::min(sight_of(disks), sight_of(store_.status())));
  return unread_among(disks);
}

void CommitStore::note_spared(const Paths& unread) {
  if (unread != spared_.disks && check_sight())
    std::ignore = store_.put_note(kSparedKey, dump(Spared{++spared_.serial, unread}));
}

Result<> CommitStore::fence_off(const Fence& more) {
  const std::scoped_lock writing(writing_);
  Fence next = fence_;
  extend(next, more);
  MT_TRY(store_.put_note(kFenceKey, dump(next)));
  const std::scoped_lock lock(mutex_);
  fence_ = std::move(next);
  return {};
}

Result<Json> CommitStore::offer(const CommitRecord& commit, bool first) {
  const std::scoped_lock writing(writing_);
  Kept next{commit.rank(), dump(commit)};
  const auto found = kept_.find(commit.name);
  if (found != kept_.end() && found->second.rank >= next.rank) {
    const Kept& kept = found->second;
    const bool differs = kept.rank == next.rank && kept.text != next.text &&
                         Json(Json::parse(kept.text).get<CommitRecord>().record) != Json(commit.record);
    return Json{{"rank", kept.rank}, {"differs", differs}};
  }
  if (first && commit.record && std::ranges::count(fence_.swept, commit.record->id()) > 0)
    return Json{{"discarded", true}};
  MT_TRY(store_.put_note(note_key(commit.name), next.text));
  const std::scoped_lock lock(mutex_);
  kept_[commit.name] = std::move(next);
  return Json{{"rank", commit.rank()}};
}

bool CommitStore::keeps_below(const std::string& name, const Rank& rank) {
  const std::scoped_lock lock(mutex_);
  const auto found = kept_.find(name);
  return found != kept_.end() && found->second.rank < rank;
}

void CommitStore::mend() {
  const std::scoped_lock writing(writing_);
  const Paths unread = load();
  const auto notes = store_.notes();
  const std::multiset<std::pair<std::string, std::string>> on_disk(notes.begin(), notes.end());
  const std::size_t wanted =
      std::ranges::count_if(store_.status(), &store::DiskStatus::changeable) > 1 ? 2 : 1;
  if (const std::string fence = dump(fence_);
      !fence_.swept.empty() && on_disk.count({kFenceKey, fence}) < wanted)
    std::ignore = store_.put_note(kFenceKey, fence);
  on_one_disk_.clear();
  for (const auto& [name, kept] : kept_) {
    const std::string key = note_key(name);
    const std::size_t copies = on_disk.count({key, kept.text});
    if (copies == 0 && !store_.put_note(key, kept.text)) return;
    if (copies > 0 && copies < wanted) on_one_disk_.push_back(name);
  }
  note_spared(unread);
}

void CommitStore::spread_some() {
  constexpr int kNotesAtOnce = 32;
  for (int written = 0; written < kNotesAtOnce; ++written) {
    const std::unique_lock writing(writing_, std::try_to_lock);  // Its holder may be waiting for a hung disk.
    if (!writing || on_one_disk_.empty()) return;
    const std::string& name = on_one_disk_.back();
    if (!store_.put_note(note_key(name), kept_.at(name).text)) return;
    on_one_disk_.pop_back();
  }
}

std::uint64_t CommitStore::discards() {
  const std::scoped_lock lock(mutex_);
  return std::reduce(fence_.discarded.begin(), fence_.discarded.end(), std::uint64_t{0});
}

RankPage CommitStore::ranks(const std::vector<std::string>& names) {
  RankPage page;
  const std::scoped_lock lock(mutex_);
  for (const auto& name : names) {
    auto rank = records_.rank_of(name);
    if (const auto found = kept_.find(name); found != kept_.end())
      rank = std::max(rank, std::optional(found->second.rank));
    if (rank) page.ranks[name] = *rank;
  }
  return page;
}

RankPage CommitStore::list(const NameRange& names) {
  RankPage page;
  const std::scoped_lock lock(mutex_);
  auto next = names.after < names.prefix ? kept_.lower_bound(names.prefix) : kept_.upper_bound(names.after);
  const auto in_range = [&] {
    return next != kept_.end() && next->first.starts_with(names.prefix) &&
           (names.last.empty() || next->first <= names.last);
  };
  for (; in_range() && page.ranks.size() < kPageCommitRecords; ++next)
    page.ranks[next->first] = next->second.rank;
  page.more = in_range();
  return page;
}

Json CommitStore::get(const std::vector<std::string>& names) {
  Json commits = Json::array();
  const std::scoped_lock writing(writing_);
  for (const auto& name : names) {
    const auto found = kept_.find(name);
    if (found != kept_.end() && found->second.rank >= records_.rank_of(name)) {
      commits.push_back(Json::parse(found->second.text));
    } else if (const auto recorded = records_.newest(name)) {
      commits.push_back(*recorded);
    }
  }
  return {{"markers", std::move(commits)}};
}

}  // namespace microtome::control
