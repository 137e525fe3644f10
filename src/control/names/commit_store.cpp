#include "control/names/commit_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <unordered_set>

#include "base/parallel.h"
#include "control/context.h"

namespace microtome::control {
namespace {

constexpr std::string_view kNotePrefix = "marker-";
constexpr const char* kFenceKey = "fence";
constexpr const char* kSparedKey = "spared-disks";
constexpr std::ptrdiff_t kMostDiscarded = 4096;
constexpr std::size_t kPageCommitRecords = 4096;
constexpr std::size_t kParsedAtOnce = 1024;
constexpr std::size_t kParsers = 8;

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

void CommitStore::load_spared() {
  Spared spared;
  for (const auto& [key, text] : store_.notes_under(kSparedKey)) {
    const Spared copy = parse_row<Spared>({key, text}).value_or(Row<Spared>()).value;
    if (copy.serial > spared.serial) spared = copy;
    if (copy.serial == spared.serial && copy.disks != spared.disks) spared.disks.clear();
  }
  spared_ = {std::max(spared_.serial, spared.serial), spared.disks};
}

std::size_t CommitStore::load_fence() {
  const auto notes = store_.notes_under(kFenceKey);
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, text] : notes) {
    if (const auto fence = parse_row<Fence>({key, text})) extend(fence_, fence->value);
  }
  return std::ranges::count(notes | std::views::values, dump(fence_));
}

// Parsing takes most of the time, so each text is parsed once, and not at all if it is known.
void CommitStore::load_commits(const Copies& copies) {
  std::unordered_set<std::string_view> known;
  for (const auto& [name, kept] : kept_) known.insert(kept.text);
  std::vector<const Copies::value_type*> news;
  for (const auto& copy : copies) {
    if (!known.contains(copy.first)) news.push_back(&copy);
  }
  const std::size_t batches = (news.size() + kParsedAtOnce - 1) / kParsedAtOnce;
  parallel_each(batches, batches > 1 ? std::min(kParsers, std::size_t{usable_cores()}) : 0,
                [&](std::size_t batch) {
                  for (const auto* copy :
                       news | std::views::drop(batch * kParsedAtOnce) | std::views::take(kParsedAtOnce)) {
                    const auto& [text, found] = *copy;
                    const auto commit = parse_row<CommitRecord>({std::string(found.key), std::string(text)});
                    if (!commit || commit->value.format != kFormat) {
                      spdlog::warn("ignoring the unreadable note {}", found.key);
                      continue;
                    }
                    Kept next{commit->value.rank(), std::string(text)};
                    const std::scoped_lock lock(mutex_);
                    const auto [kept, first] = kept_.try_emplace(commit->value.name);
                    if (first || kept->second.rank < next.rank) kept->second = std::move(next);
                  }
                });
}

void CommitStore::note_spared(const Paths& unread) {
  if (unread != spared_.disks && check_sight())
    std::ignore = store_.put_note(kSparedKey, dump(Spared{++spared_.serial, unread}));
}

Result<> CommitStore::fence_off(const Fence& more) {
  const auto alone = stop_writers();
  Fence next = fence_;
  extend(next, more);
  MT_TRY(store_.put_note(kFenceKey, dump(next)));
  const std::scoped_lock lock(mutex_);
  fence_ = std::move(next);
  return {};
}

std::optional<CommitStore::Kept> CommitStore::kept(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto found = kept_.find(name);
  return found == kept_.end() ? std::nullopt : std::optional(found->second);
}

Result<Json> CommitStore::offer(const CommitRecord& commit, bool first) {
  const std::scoped_lock turn(writing(commit.name));
  Kept next{commit.rank(), dump(commit)};
  if (const auto old = kept(commit.name); old && old->rank >= next.rank) {
    const bool differs = old->rank == next.rank && old->text != next.text &&
                         Json(Json::parse(old->text).get<CommitRecord>().record) != Json(commit.record);
    return Json{{"rank", old->rank}, {"differs", differs}};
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
  const auto alone = stop_writers();
  const auto disks = store_.status();
  load_spared();
  const std::size_t fences = load_fence();
  const auto notes = store_.notes_under(kNotePrefix);
  Copies copies(notes.size());
  for (const auto& [key, text] : notes) ++copies.try_emplace(text, key).first->second.count;
  load_commits(copies);
  const auto disks_after = store_.status();
  if (sight_ != Sight::all)
    sight_ = std::max(sight_.load(), std::min(sight_of(disks), sight_of(disks_after)));

  const std::size_t wanted = std::ranges::count_if(disks_after, &store::DiskStatus::changeable) > 1 ? 2 : 1;
  if (!fence_.swept.empty() && fences < wanted) std::ignore = store_.put_note(kFenceKey, dump(fence_));
  std::vector<std::string> on_one_disk;
  const bool whole = std::ranges::all_of(kept_, [&](const auto& one) {
    const auto& [name, kept] = one;
    const auto found = copies.find(kept.text);
    if (found == copies.end()) return store_.put_note(note_key(name), kept.text).has_value();
    if (found->second.count < wanted) on_one_disk.push_back(name);
    return true;
  });
  if (whole) note_spared(unread_among(disks));
  const std::scoped_lock lock(mutex_);
  on_one_disk_ = std::move(on_one_disk);
}

void CommitStore::spread_some() {
  constexpr int kNotesAtOnce = 32;
  for (int written = 0; written < kNotesAtOnce; ++written) {
    std::unique_lock lock(mutex_);
    if (on_one_disk_.empty()) return;
    const std::string name = on_one_disk_.back();
    const std::unique_lock turn(writing(name), std::try_to_lock);  // Its holder may wait for a hung disk.
    if (!turn) return;
    const std::string text = kept_.at(name).text;
    lock.unlock();
    if (!store_.put_note(note_key(name), text)) return;
    lock.lock();
    on_one_disk_.pop_back();  // Only `mend` changes it otherwise, and that needs the turn.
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
  for (const auto& name : names) {
    const std::scoped_lock turn(writing(name));
    if (const auto found = kept(name); found && found->rank >= records_.rank_of(name)) {
      commits.push_back(Json::parse(found->text));
    } else if (const auto recorded = records_.newest(name)) {
      commits.push_back(*recorded);
    }
  }
  return {{"markers", std::move(commits)}};
}

}  // namespace microtome::control
