#include "control/schema.h"

#include <algorithm>
#include <array>

namespace microtome::control {

constexpr std::size_t kMostEnded = 32;
constexpr std::size_t kMostSkips = 8;
constexpr std::size_t kMostReplaced = 8;
constexpr std::array kSettings{std::pair{"lost_after_s", &Settings::lost_after_s},
                               std::pair{"abandon_after_s", &Settings::abandon_after_s},
                               std::pair{"grace_s", &Settings::grace_s}};

NodeSet nodes_of(const catalog::Layout& layout) {
  NodeSet nodes;
  for (const auto& member : layout.members) nodes.insert(nodes.end(), member.node);
  return nodes;
}

void to_json(Json& out, const Rank& rank) {
  out = {rank.stamp_ms, rank.version, rank.removed, rank.layout_epoch};
}

void from_json(const Json& in, Rank& rank) { rank = {in.at(0), in.at(1), in.at(2), in.at(3)}; }

void Marker::end(VersionId id, std::uint64_t number) {
  if (ended.size() >= kMostEnded) ended.erase(ended.begin());
  if (ended_as.size() >= kMostEnded) ended_as.erase(ended_as.begin());
  ended.push_back(id);
  ended_as.push_back(number);
}

void Marker::advance(std::uint64_t floor) {
  if (floor > version) skips[version] = floor + 1;
  if (skips.size() > kMostSkips) skips.erase(skips.begin());
  version = std::max(version, floor) + 1;
}

bool Marker::skipped(std::uint64_t number) const {
  return std::ranges::any_of(skips,
                             [&](const auto& skip) { return skip.first < number && number < skip.second; });
}

std::optional<std::uint64_t> Marker::number_of(VersionId id) const {
  const auto found = std::ranges::find(ended, id);
  if (version == 0 || (found == ended.end() && ended.size() < kMostEnded)) return 0;
  const std::ptrdiff_t from_end = ended.end() - found;
  if (from_end == 0 || from_end > std::ssize(ended_as)) return std::nullopt;
  return *(ended_as.end() - from_end);
}

void to_json(Json& out, const Marker& marker) {
  out = {{"format", marker.format},
         {"name", marker.name},
         {"stamp_ms", marker.stamp_ms},
         {"version", marker.version},
         {"record", marker.record}};
  if (!marker.ended.empty()) out["ended"] = marker.ended;
  if (!marker.ended_as.empty()) out["ended_as"] = marker.ended_as;
  if (marker.origin_ms != 0) out["origin_ms"] = marker.origin_ms;
  if (!marker.skips.empty()) out["skips"] = marker.skips;
}

void from_json(const Json& in, Marker& marker) {
  in.at("format").get_to(marker.format);
  in.at("name").get_to(marker.name);
  in.at("stamp_ms").get_to(marker.stamp_ms);
  in.at("version").get_to(marker.version);
  in.at("record").get_to(marker.record);
  marker.ended = in.value("ended", std::vector<VersionId>());
  marker.ended_as = in.value("ended_as", std::vector<std::uint64_t>());
  marker.origin_ms = in.value("origin_ms", std::int64_t{0});
  marker.skips = in.value("skips", decltype(marker.skips)());
  // Release 0.3 stored no numbers. A list with exactly one id for each ended number holds no abandoned
  // ingest.
  const std::size_t count = marker.ended.size();
  if (marker.ended_as.empty() && count < kMostEnded && count + (marker.record ? 1 : 0) == marker.version) {
    for (std::uint64_t number = 1; number <= count; ++number) marker.ended_as.push_back(number);
  }
}

void to_json(Json& out, const ScanEntry& entry) {
  out = {{"marker", entry.marker},
         {"marked", entry.marked},
         {"keepers", entry.keepers},
         {"target", entry.target},
         {"strays", entry.strays}};
  if (entry.wants_rebalance()) out["rebalance"] = entry.rebalance;
}

void from_json(const Json& in, ScanEntry& entry) {
  in.at("marker").get_to(entry.marker);
  in.at("marked").get_to(entry.marked);
  in.at("keepers").get_to(entry.keepers);
  in.at("target").get_to(entry.target);
  in.at("strays").get_to(entry.strays);
  entry.rebalance = in.value("rebalance", std::uint64_t{0});
}

Provenance Provenance::next(std::int64_t stamp_ms, bool by_own_clock) const {
  Provenance later{replaced_ms, by_own_clock};
  if (later.replaced_ms.size() >= kMostReplaced) later.replaced_ms.erase(later.replaced_ms.begin());
  later.replaced_ms.push_back(stamp_ms);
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
  version_floor = std::max(before.version_floor, other.version_floor);
  return *this != before;
}

void to_json(Json& out, const Settings& settings) {
  out = settings.shown();
  out["stamp_ms"] = settings.stamp_ms;
  if (!settings.changed_ms.empty()) out["changed_ms"] = settings.changed_ms;
  if (!settings.provenance.empty()) out["provenance"] = settings.provenance;
  if (settings.version_floor != 0) out["version_floor"] = settings.version_floor;
}

void from_json(const Json& in, Settings& settings) {
  for (const auto& [name, field] : kSettings) in.at(name).get_to(settings.*field);
  settings.stamp_ms = in.value("stamp_ms", kUnstamped);
  settings.changed_ms = in.value("changed_ms", decltype(settings.changed_ms)());
  settings.provenance = in.value("provenance", decltype(settings.provenance)());
  settings.version_floor = in.value("version_floor", std::uint64_t{0});
}

NodeSet ScanEntry::nodes() const {
  NodeSet all = strays;
  if (marker.record) all.merge(nodes_of(marker.record->layout));
  if (target) all.merge(nodes_of(*target));
  return all;
}

}  // namespace microtome::control
