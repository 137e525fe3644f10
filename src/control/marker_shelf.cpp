#include "control/marker_shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/context.h"

namespace microtome::control {
namespace {

constexpr std::string_view kNotePrefix = "marker-";
constexpr const char* kSealKey = "seal";
constexpr const char* kFenceKey = "fence";
constexpr std::ptrdiff_t kMaxSwept = 4096;
constexpr std::size_t kPageMarkers = 4096;

std::string note_key(const std::string& name) {
  return fmt::format("{}{:016x}", kNotePrefix, catalog::version_id(name, 0));
}

// An asker that knows of fewer nodes may be asking the wrong ones.
Json with_members(Json reply, const View& view, const Json& request) {
  if (request.value("nodes", view.members.size()) < view.members.size())
    reply["members"] = describe(view)["members"];
  return reply;
}

}  // namespace

void learn_members(SharedView& view, const Json& reply) {
  if (!reply.contains("members")) return;
  if (auto members = decode<std::vector<Member>>(reply.at("members")))
    view.merge_unknown(*std::move(members));
}

MarkerShelf::MarkerShelf(wire::Router& router, store::Store& store, const SharedView& view) : store_(store) {
  for (auto& [key, text] : store_.notes()) {
    if (key == kSealKey) sealed_ = true;
    if (key == kFenceKey) {
      auto fence = parse_row<Fence>({key, text});
      if (fence && fence->value.stamp_ms > fence_.stamp_ms) fence_ = std::move(fence->value);
    }
    if (!key.starts_with(kNotePrefix)) continue;
    const auto marker = parse_row<Marker>({key, text});
    if (!marker || marker->value.format != kFormat) {
      spdlog::warn("ignoring the unreadable note {}", key);
      continue;
    }
    Kept found{marker->value.rank(), std::move(text)};
    const auto [kept, first] = kept_.try_emplace(marker->value.name, found);
    if (kept->second.rank < found.rank) kept->second = std::move(found);
  }
  if (store_.versions().empty()) (void)seal();  // If this fails, the controller asks again.
  using wire::Lane;
  const auto role = wire::Role::node;
  serve(router, "marker.put", role, Lane::bulk, [this](const auto&, const Json& in) -> Result<Json> {
    if (standing_ == Standing::stranger)
      return fail(Code::unavailable, "the other nodes have not heard of this one");
    return offer(in.at("marker"), in.value("first", false));
  });
  serve(router, "marker.fence", role, Lane::bulk, [this](const auto&, const Json& in) -> Result<Json> {
    MT_TRY(raise_fence(in));
    return Json::object();
  });
  serve(router, "marker.swept", role, Lane::quick, [this](const auto&, const Json& in) {
    const std::scoped_lock lock(mutex_);
    return Json{{"swept", std::ranges::count(fence_.swept, in.at("id").get<VersionId>()) > 0}};
  });
  serve(router, "marker.ranks", role, Lane::quick, [this, &view](const auto&, const Json& in) {
    Json reply = with_members(ranks(in.at("names")), *view.get(), in);
    if (standing_ != Standing::settled) reply["newcomer"] = true;
    return reply;
  });
  serve(router, "marker.list", role, Lane::bulk, [this, &view](const auto&, const Json& in) {
    return with_members(list(in.value("prefix", ""), in.at("after")), *view.get(), in);
  });
  serve(router, "marker.get", role, Lane::bulk,
        [this](const auto&, const Json& in) { return get(in.at("names")); });
  serve(router, "marker.seal", role, Lane::bulk, [this](const auto&, const Json&) -> Result<Json> {
    MT_TRY(seal());
    return Json::object();
  });
}

Result<> MarkerShelf::seal() {
  if (!sealed_) MT_TRY(store_.put_note(kSealKey, ""));
  sealed_ = true;
  return {};
}

Result<> MarkerShelf::raise_fence(const Fence& fence) {
  const std::scoped_lock writing(writing_);
  Fence next{std::max(fence_.stamp_ms + 1, fence.stamp_ms), fence_.swept};
  next.swept.insert(next.swept.end(), fence.swept.begin(), fence.swept.end());
  next.swept.erase(next.swept.begin(), next.swept.end() - std::min(kMaxSwept, std::ssize(next.swept)));
  MT_TRY(store_.put_note(kFenceKey, dump(next)));
  const std::scoped_lock lock(mutex_);
  fence_ = std::move(next);
  return {};
}

Result<Json> MarkerShelf::offer(const Marker& marker, bool first) {
  const std::scoped_lock writing(writing_);
  const auto kept = kept_.find(marker.name);
  const bool news = kept == kept_.end() || kept->second.rank < marker.rank();
  if (first && news && marker.stamp_ms <= fence_.stamp_ms) {
    const bool swept = marker.record && std::ranges::count(fence_.swept, marker.record->id()) > 0;
    return Json{{"fence_ms", fence_.stamp_ms}, {"swept", swept}};
  }
  return Json{{"rank", MT_TRY(put_locked(marker))}};
}

Result<Rank> MarkerShelf::put(const Marker& marker) {
  const std::scoped_lock writing(writing_);
  return put_locked(marker);
}

Result<Rank> MarkerShelf::put_locked(const Marker& marker) {
  Kept next{marker.rank(), dump(marker)};
  const auto found = kept_.find(marker.name);
  if (found != kept_.end() && found->second.rank >= next.rank) return found->second.rank;
  MT_TRY(store_.put_note(note_key(marker.name), next.text));
  const std::scoped_lock lock(mutex_);
  kept_[marker.name] = std::move(next);
  return marker.rank();
}

void MarkerShelf::mend() {
  const std::scoped_lock writing(writing_);
  const auto notes = store_.notes();
  const std::set<std::pair<std::string, std::string>> on_disk(notes.begin(), notes.end());
  for (const auto& [name, kept] : kept_) {
    const std::string key = note_key(name);
    if (!on_disk.contains({key, kept.text}) && !store_.put_note(key, kept.text)) return;
  }
  if (sealed_ && !on_disk.contains({kSealKey, ""})) (void)store_.put_note(kSealKey, "");
}

RankPage MarkerShelf::ranks(const std::vector<std::string>& names) {
  RankPage page;
  const std::scoped_lock lock(mutex_);
  for (const auto& name : names) {
    if (const auto found = kept_.find(name); found != kept_.end()) page.ranks[name] = found->second.rank;
  }
  return page;
}

RankPage MarkerShelf::list(const std::string& prefix, const std::string& after) {
  RankPage page;
  const std::scoped_lock lock(mutex_);
  auto next = after < prefix ? kept_.lower_bound(prefix) : kept_.upper_bound(after);
  const auto in_range = [&] { return next != kept_.end() && next->first.starts_with(prefix); };
  for (; in_range() && page.ranks.size() < kPageMarkers; ++next) page.ranks[next->first] = next->second.rank;
  page.more = in_range();
  return page;
}

Json MarkerShelf::get(const std::vector<std::string>& names) {
  Json markers = Json::array();
  const std::scoped_lock writing(writing_);
  for (const auto& name : names) {
    if (const auto found = kept_.find(name); found != kept_.end())
      markers.push_back(Json::parse(found->second.text));
  }
  return {{"markers", std::move(markers)}};
}

}  // namespace microtome::control
