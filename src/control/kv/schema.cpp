#include "control/kv/schema.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace microtome::control {

constexpr std::size_t kMostSkips = 8;
constexpr std::size_t kMostReplaced = 8;
constexpr std::array kSettings{std::pair{"lost_after_s", &Settings::lost_after_s},
                               std::pair{"abandon_after_s", &Settings::abandon_after_s},
                               std::pair{"copies", &Settings::copies},
                               std::pair{"scrub_period_s", &Settings::scrub_period_s},
                               std::pair{"grace_s", &Settings::grace_s},
                               std::pair{"keep_deleted_s", &Settings::keep_deleted_s},
                               std::pair{"keep_drafts_s", &Settings::keep_drafts_s}};

NodeSet nodes_of(const catalog::Layout& layout) {
  NodeSet nodes;
  for (const auto& member : layout.members) nodes.insert(nodes.end(), member.node);
  return nodes;
}

void to_json(Json& out, const Rank& rank) {
  out = {rank.stamp_ms, rank.version, rank.removed, rank.layout_epoch, rank.serial};
}

void from_json(const Json& in, Rank& rank) { rank = {in.at(0), in.at(1), in.at(2), in.at(3), in.at(4)}; }

bool Rank::may_follow(const Rank& other) const {
  const auto progress =
      std::tie(version, removed, layout_epoch) <=> std::tie(other.version, other.removed, other.layout_epoch);
  return serial + other.serial == 0 ? std::is_gt(progress) : serial > other.serial && std::is_gteq(progress);
}

std::uint64_t Deleted::number() const {
  constexpr std::uint64_t kLeast = 100'000'000;
  if (record.info.version != 0) return record.info.version;
  return kLeast + (mix64(record.id() + record.layout_epoch) % (9 * kLeast));
}

void CommitRecord::end(VersionId id, std::uint64_t number) {
  append_recent(ended, id, kMostEnded);
  append_recent(ended_as, number, kMostEnded);
}

bool CommitRecord::has_departed(VersionId id) const {
  return std::ranges::count(departed, id, &Numbered::id) > 0;
}

const catalog::ScanRecord* CommitRecord::stored(VersionId id) const {
  if (record && record->id() == id) return &*record;
  for (const Deleted& old : deleted | std::views::reverse) {
    if (old.record.id() == id) return &old.record;
  }
  return nullptr;
}

std::vector<const catalog::ScanRecord*> CommitRecord::stored() const {
  std::vector<const catalog::ScanRecord*> records;
  std::set<VersionId> seen;
  if (record && seen.insert(record->id()).second) records.push_back(&*record);
  for (const Deleted& old : deleted | std::views::reverse) {
    if (seen.insert(old.record.id()).second) records.push_back(&old.record);
  }
  return records;
}

bool CommitRecord::continues(std::uint64_t lineage) const {
  return std::ranges::count(stored(), lineage, &catalog::ScanRecord::lineage) > 0;
}

void CommitRecord::admit() {
  if (record) return;
  vacant_after = version;
  former_names.clear();
}

void CommitRecord::skip_to(std::uint64_t floor) {
  if (version == 0) origin_ms = stamp_ms;
  if (floor <= version) return;
  (skipped(version) ? skips.rbegin()->second : skips[version]) = floor + 1;
  if (skips.size() > kMostSkips) skips.erase(skips.begin());
  version = floor;
}

void CommitRecord::advance(std::uint64_t floor) {
  skip_to(floor);
  ++version;
}

bool CommitRecord::skipped(std::uint64_t number) const {
  return std::ranges::any_of(skips,
                             [&](const auto& skip) { return skip.first < number && number < skip.second; });
}

std::optional<std::uint64_t> CommitRecord::number_of(VersionId id) const {
  if (const auto* kept = stored(id); kept != nullptr && !is_current(id)) return kept->info.version;
  if (const auto gone = std::ranges::find(departed, id, &Numbered::id); gone != departed.end())
    return gone->version;
  const auto found = std::ranges::find(ended, id);
  if (version == 0 || (found == ended.end() && std::max(ended.size(), departed.size()) < kMostEnded))
    return 0;
  const std::ptrdiff_t from_end = ended.end() - found;
  if (from_end == 0 || from_end > std::ssize(ended_as)) return std::nullopt;
  return *(ended_as.end() - from_end);
}

namespace {

// The fields that are left out while they are empty or 0.
void for_optional_fields(auto& commit, const auto& visit) {
  visit("ended", commit.ended);
  visit("ended_as", commit.ended_as);
  visit("origin_ms", commit.origin_ms);
  visit("skips", commit.skips);
  visit("serial", commit.serial);
  visit("deleted", commit.deleted);
  visit("departed", commit.departed);
  visit("renumbered", commit.renumbered);
  visit("edits", commit.edits);
  visit("former_imports", commit.former_imports);
  visit("former_names", commit.former_names);
  visit("vacant_after", commit.vacant_after);
  visit("renaming_to", commit.renaming_to);
  visit("renaming_from", commit.renaming_from);
  visit("ended_lineages", commit.ended_lineages);
  visit("sheet", commit.sheet);
}

}  // namespace

void to_json(Json& out, const CommitRecord& commit) {
  out = {{"format", commit.format},
         {"name", commit.name},
         {"stamp_ms", commit.stamp_ms},
         {"version", commit.version},
         {"record", commit.record}};
  for_optional_fields(commit, [&]<class T>(const char* name, const T& field) {
    if (Json value = field; value != Json(T())) out[name] = std::move(value);
  });
}

void from_json(const Json& in, CommitRecord& commit) {
  in.at("format").get_to(commit.format);
  in.at("name").get_to(commit.name);
  in.at("stamp_ms").get_to(commit.stamp_ms);
  in.at("version").get_to(commit.version);
  in.at("record").get_to(commit.record);
  for_optional_fields(commit, [&]<class T>(const char* name, T& field) { field = in.value(name, T()); });
  // Release 0.3 stored no numbers. A list with exactly one id for each ended number holds no abandoned
  // ingest.
  const std::size_t count = commit.ended.size();
  if (commit.ended_as.empty() && count < kMostEnded && count + (commit.record ? 1 : 0) == commit.version) {
    for (std::uint64_t number = 1; number <= count; ++number) commit.ended_as.push_back(number);
  }
}

void to_json(Json& out, const ScanEntry& entry) {
  out = {{"marker", entry.commit},
         {"marked", entry.replicated},
         {"keepers", entry.replicas},
         {"target", entry.target},
         {"strays", entry.strays}};
  if (entry.wants_rebalance()) out["rebalance"] = entry.rebalance;
  if (entry.follows && !entry.replicated) out["follows"] = *entry.follows;
  for (const auto& [id, where] : entry.whereabouts) {
    if (where.target || !where.strays.empty()) out["whereabouts"].push_back(std::pair(id, where));
  }
}

void from_json(const Json& in, ScanEntry& entry) {
  in.at("marker").get_to(entry.commit);
  in.at("marked").get_to(entry.replicated);
  in.at("keepers").get_to(entry.replicas);
  in.at("target").get_to(entry.target);
  in.at("strays").get_to(entry.strays);
  entry.rebalance = in.value("rebalance", std::uint64_t{0});
  entry.whereabouts = in.value("whereabouts", decltype(entry.whereabouts)());
  entry.follows = in.contains("follows") ? std::optional(in.at("follows").get<Rank>()) : std::nullopt;
}

Provenance Provenance::next(std::int64_t stamp_ms, bool by_own_clock) const {
  Provenance later{replaced_ms, by_own_clock};
  append_recent(later.replaced_ms, stamp_ms, kMostReplaced);
  return later;
}

bool Provenance::follows(std::int64_t stamp_ms) const {
  return std::ranges::count(replaced_ms, stamp_ms) > 0 ||
         (replaced_ms.size() >= kMostReplaced && stamp_ms < replaced_ms.front());
}

void Settings::apply(const std::string& name, const Decision& decision) {
  for (const auto& [known, field] : kSettings) {
    if (name == known) this->*field = decision.value;
  }
  const std::int64_t last_ms = std::exchange(changed_ms[name], decision.stamp_ms);
  provenance[name] = provenance[name].next(last_ms, decision.own_clock);
}

Json Settings::shown() const {
  Json out;
  for (const auto& [name, field] : kSettings) out[name] = this->*field;
  return out;
}

std::int64_t Settings::last_change_ms() const {
  std::int64_t last = 0;
  for (const auto& [name, time] : changed_ms) last = std::max(last, time);
  return last;
}

bool Settings::catch_up(const Settings& other) {
  const Settings before = *this;
  for (const auto& [name, field] : kSettings) {
    const auto age = [&](const Settings& one) {
      return std::pair(one.changed_ms.contains(name) ? one.changed_ms.at(name) : 0, one.stamp_ms);
    };
    if (age(other) <= age(before)) continue;
    this->*field = other.*field;
    if (other.changed_ms.contains(name)) changed_ms[name] = other.changed_ms.at(name);
    if (other.provenance.contains(name)) provenance[name] = other.provenance.at(name);
  }
  stamp_ms = std::max(before.stamp_ms, other.stamp_ms);
  if (other.pseudonym_key.rank() > pseudonym_key.rank()) pseudonym_key = other.pseudonym_key;
  version_floor = std::max(before.version_floor, other.version_floor);
  if (other.maintenance.stamp_ms > maintenance.stamp_ms) maintenance = other.maintenance;
  adopt(other.quorums, other.formats);
  return *this != before;
}

void Settings::adopt(const Quorums& other_quorums, const FormatLevels& other_formats) {
  if (other_quorums.stamp_ms > quorums.stamp_ms) quorums = other_quorums;
  formats = {std::max(formats.required, other_formats.required),
             std::max(formats.written, other_formats.written)};
}

void to_json(Json& out, const Settings& settings) {
  out = settings.shown();
  out["stamp_ms"] = settings.stamp_ms;
  if (!settings.changed_ms.empty()) out["changed_ms"] = settings.changed_ms;
  if (!settings.provenance.empty()) out["provenance"] = settings.provenance;
  if (!settings.pseudonym_key.secret.empty()) out["pseudonym_key"] = settings.pseudonym_key;
  if (settings.version_floor != 0) out["version_floor"] = settings.version_floor;
  if (settings.quorums.stamp_ms != 0) out["quorums"] = settings.quorums;
  if (settings.formats != FormatLevels()) out["formats"] = settings.formats;
  if (settings.maintenance.stamp_ms != 0) out["maintenance"] = settings.maintenance;
}

void from_json(const Json& in, Settings& settings) {
  for (const auto& [name, field] : kSettings) settings.*field = in.value(name, Settings().*field);
  settings.stamp_ms = in.value("stamp_ms", kUnstamped);
  settings.changed_ms = in.value("changed_ms", decltype(settings.changed_ms)());
  settings.provenance = in.value("provenance", decltype(settings.provenance)());
  settings.pseudonym_key = in.value("pseudonym_key", PseudonymKey());
  settings.version_floor = in.value("version_floor", std::uint64_t{0});
  settings.quorums = in.value("quorums", Quorums());
  settings.formats = in.value("formats", FormatLevels());
  settings.maintenance = in.value("maintenance", Maintenance());
}

NodeSet StoredVersion::nodes() const {
  NodeSet all = *strays;
  all.merge(nodes_of(record->layout));
  if (const auto& move = *target) all.merge(nodes_of(*move));
  return all;
}

StoredVersion ScanEntry::stored(VersionId id) {
  if (commit.record && commit.record->id() == id) return {&*commit.record, &target, &strays};
  for (Deleted& old : commit.deleted | std::views::reverse) {
    if (old.record.id() == id) return {&old.record, &whereabouts[id].target, &whereabouts[id].strays};
  }
  return {};
}

}  // namespace microtome::control
