// A layout's stored form, as docs/catalog-format.md describes it.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "catalog/layout.h"

namespace microtome::catalog {
namespace {

using Step = Layout::Step;
using Numbers = std::vector<std::uint32_t>;
using Sides = std::array<std::vector<std::optional<NodeId>>, 2>;  // By seat.

constexpr std::size_t kLongestPlainList = 16;
constexpr std::size_t kMaxSteps = 8192;
constexpr std::array<std::string_view, 5> kStepNames{"join", "leave", "hand_over", "add_third", "drop_third"};

[[noreturn]] void refuse(const char* why, const Json& in) { throw Json::other_error::create(501, why, &in); }

// A long list becomes a string of runs: "3-5,7*2,9" is 3, 4, 5, 7, 7, 9.
Json pack(const Numbers& numbers) {
  if (numbers.size() <= kLongestPlainList) return numbers;
  std::string text;
  for (std::size_t first = 0, end = 1; first < numbers.size(); first = end++) {
    const std::uint32_t rise = end < numbers.size() && numbers[end] > numbers[first] ? 1 : 0;
    while (end < numbers.size() && numbers[end] == std::uint64_t{numbers[end - 1]} + rise) ++end;
    if (first > 0) text += ',';
    text += fmt::to_string(numbers[first]);
    if (end > first + 1)
      text += rise == 1 ? fmt::format("-{}", numbers[end - 1]) : fmt::format("*{}", end - first);
  }
  return text;
}

Numbers unpack(const Json& in) {
  if (!in.is_string()) return in;
  const auto& text = in.get_ref<const std::string&>();
  const char* next = text.data();
  const char* const end = next + text.size();
  const auto skip = [&](char sign) {
    const bool found = next != end && *next == sign;
    if (found) ++next;
    return found;
  };
  const auto number = [&]() -> std::uint64_t {
    std::uint32_t value = 0;
    const auto [rest, error] = std::from_chars(next, end, value);
    if (error != std::errc{}) refuse("a layout has a malformed list", in);
    next = rest;
    return value;
  };
  Numbers numbers;
  do {
    const std::uint64_t first = number();
    const bool rises = skip('-');
    std::uint64_t count = 1;
    if (rises || skip('*')) count = rises ? number() + 1 - first : number();
    if (count == 0 || count > Layout::kMaxMembers - numbers.size())
      refuse("a layout has a malformed run", in);
    for (std::uint64_t k = 0; k < count; ++k) numbers.push_back(first + (rises ? k : 0));
  } while (skip(','));
  if (next != end) refuse("a layout has a malformed list", in);
  return numbers;
}

Numbers unpack_nodes(const Json& in) {
  Numbers nodes = unpack(in);
  if (nodes.size() > Layout::kMaxMembers || std::ranges::count(nodes, kAnyNode) > 0 ||
      std::ranges::adjacent_find(nodes, std::greater_equal()) != nodes.end())
    refuse("a layout's nodes must be in rising order", in);
  return nodes;
}

Json describe_sides(const Layout& layout) {
  Sides sides;
  for (const auto& member : layout.members) {
    auto& side = sides.at(member.rack - 1);
    side.resize(std::max<std::size_t>(side.size(), member.seat.value() + 1));
    side[member.seat.value()] = member.node;
  }
  return {{"sides", sides}};
}

std::vector<Layout::Member> parse_sides(const Json& in) {
  const Sides sides = in;
  std::vector<Layout::Member> members;
  for (const std::uint32_t side : {1, 2}) {
    const auto& seats = sides.at(side - 1);
    if (seats.size() > Layout::kMaxMembers) refuse("a layout has too many seats", in);
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      if (const auto node = seats[seat]) members.push_back({*node, side, seat});
    }
  }
  std::ranges::sort(members);
  if (members.size() > Layout::kMaxMembers ||
      std::ranges::adjacent_find(members, {}, &Layout::Member::node) != members.end())
    refuse("a layout seats a node twice, or too many", in);
  return members;
}

Json describe_members(std::span<const Layout::Member> members, bool packed) {
  Numbers nodes;
  Numbers racks;
  for (const auto& member : members) {
    nodes.push_back(member.node);
    racks.push_back(member.rack);
  }
  Json out = {{"nodes", packed ? pack(nodes) : Json(nodes)}};
  if (std::ranges::any_of(racks, std::identity())) out["racks"] = packed ? pack(racks) : Json(racks);
  return out;
}

std::vector<Layout::Member> parse_members(const Json& in) {
  const Numbers nodes = unpack_nodes(in.at("nodes"));
  const Numbers racks = in.contains("racks") ? unpack(in.at("racks")) : Numbers(nodes.size());
  if (racks.size() != nodes.size()) refuse("a layout needs a rack for each node", in);
  std::vector<Layout::Member> members(nodes.size());
  for (std::size_t k = 0; k < nodes.size(); ++k) members[k] = {nodes[k], racks[k]};
  return members;
}

Json describe_step(const Step& step) {
  Json out = step.nodes.empty() ? Json::object() : describe_members(step.nodes, true);
  out["do"] = kStepNames.at(std::to_underlying(step.kind));
  if (!step.avoided.empty()) out["avoid"] = pack(step.avoided);
  if (step.kind == Step::Kind::hand_over) out["disks"] = {step.disks.count, step.disks.mask, step.disks.salt};
  return out;
}

Step parse_step(const Json& in) {
  const auto* const name = std::ranges::find(kStepNames, in.at("do").get<std::string>());
  if (name == kStepNames.end()) refuse("a layout has a step of a later format", in);
  Step step{static_cast<Step::Kind>(name - kStepNames.begin())};
  if (in.contains("nodes")) step.nodes = parse_members(in);
  if (step.nodes.empty() != (step.kind >= Step::Kind::add_third)) refuse("a step has the wrong nodes", in);
  if (in.contains("avoid")) step.avoided = unpack_nodes(in.at("avoid"));
  if (step.kind != Step::Kind::hand_over) return step;
  const Json& disks = in.at("disks");
  step.disks = {disks.at(0), disks.at(1), disks.at(2)};
  if (step.disks.count == 0 || step.disks.count > Layout::DiskSet::kMaxDisks)
    refuse("a layout has an impossible number of disks", in);
  return step;
}

Layout parse_cubes(const Json& in) {
  Layout layout = founded_on(parse_members(in));
  if (in.contains("founders")) layout.initial_nodes = unpack_nodes(in.at("founders"));
  if (layout.initial_nodes.size() < 2) refuse("a layout needs at least two founders", in);
  for (const Json& step : in.value("steps", Json::array())) layout.steps.push_back(parse_step(step));
  if (layout.steps.size() > kMaxSteps || (!layout.steps.empty() && !layout.first_members()))
    refuse("a layout's steps do not lead to its nodes", in);
  return layout;
}

}  // namespace

void to_json(Json& out, const Layout& layout) {
  out = layout.has_sides() ? describe_sides(layout) : describe_members(layout.members, layout.has_cubes());
  if (!layout.has_cubes()) return;
  if (layout.initial_nodes != layout.nodes()) out["founders"] = pack(layout.initial_nodes);
  for (const Step& step : layout.steps) out["steps"].push_back(describe_step(step));
  if (layout.width != 0) out["width"] = layout.width;
  out = {{layout.whole ? "whole_cubes" : "cubes", std::move(out)}};
}

void from_json(const Json& in, Layout& layout) {
  if (in.contains("cubes")) {
    layout = parse_cubes(in.at("cubes"));
  } else if (in.contains("whole_cubes")) {
    layout = parse_cubes(in.at("whole_cubes"));
    layout.whole = true;
    layout.width = in.at("whole_cubes").value("width", 0U);
  } else {
    layout = {in.contains("sides") ? parse_sides(in.at("sides")) : parse_members(in)};
  }
  if (layout.members.size() < 2) refuse("a layout needs at least two nodes", in);
}

}  // namespace microtome::catalog
