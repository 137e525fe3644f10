#include "control/marker_shelf.h"

#include <spdlog/spdlog.h>

#include "control/context.h"

namespace microtome::control {
namespace {

constexpr std::string_view kNotePrefix = "marker-";
constexpr const char* kSealKey = "seal";
constexpr std::size_t kPageMarkers = 4096;

std::string note_key(const std::string& name) {
  return fmt::format("{}{:016x}", kNotePrefix, catalog::version_id(name, 0));
}

}  // namespace

MarkerShelf::MarkerShelf(wire::Router& router, store::Store& store) : store_(store) {
  for (auto& [key, text] : store_.notes()) {
    if (key == kSealKey) sealed_ = true;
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
    return Json{{"rank", MT_TRY(put(in.at("marker")))}};
  });
  serve(router, "marker.ranks", role, Lane::quick,
        [this](const auto&, const Json& in) { return Json(ranks(in.at("names"))); });
  serve(router, "marker.list", role, Lane::bulk,
        [this](const auto&, const Json& in) { return Json(list(in.value("prefix", ""), in.at("after"))); });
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

Result<Rank> MarkerShelf::put(const Marker& marker) {
  Kept next{marker.rank(), dump(marker)};
  const std::scoped_lock writing(writing_);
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
