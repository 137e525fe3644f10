#include "cluster/joining/enrolment.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/json_file.h"
#include "cluster/call_all.h"
#include "cluster/joining/clone_guard.h"
#include "control/names/names.h"

namespace microtome::cluster {
namespace {

using control::Duty;

constexpr const char* kNextKey = "join/next";
constexpr const char* kGivenPrefix = "join/address/";
constexpr const char* kNote = "used-ids";
constexpr std::size_t kContacts = 16;  // A joiner hears of these, in case the first nodes have gone.
constexpr Duration kQueueTimeout = 1s;
constexpr Duration kCallTimeout = 2s;

struct UsedIds {
  NodeId below = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UsedIds, below)

std::string moved_key(NodeId id) { return fmt::format("join/moved/{}", id); }

Result<NodeId> id_in(const catalog::Entry& entry) { return decode<NodeId>(MT_TRY(parse_json(entry.value))); }

}  // namespace

NodeId first_id(NodeId unused, std::size_t silent, NodeId lowest) {
  const NodeId gap = (control::kGroupNodes - (unused % control::kGroupNodes)) / 8;
  NodeId place = 0;  // Its bits are reversed, so that the first few ids lie far apart.
  for (NodeId bit = std::bit_floor(gap); bit > 0; bit /= 2, lowest /= 2) place += bit * (lowest % 2);
  return silent < 2 ? unused : unused + gap + place;
}

Enrolment::Enrolment(const Path& dir, catalog::Kv& kv, wire::Rpc& rpc, Cluster cluster)
    : file_(dir / "used-ids.json"),
      kv_(kv),
      rpc_(rpc),
      cluster_(std::move(cluster)),
      saved_(load_json<UsedIds>(file_).value_or(UsedIds()).below) {}

void Enrolment::keep_on(store::Store& store) {
  store_ = &store;
  for (const auto& [key, text] : store.notes_under(kNote)) {
    if (key != kNote) continue;
    saved_ = std::max(saved_, decode<UsedIds>(parse_json(text).value_or(Json())).value_or(UsedIds()).below);
  }
}

void Enrolment::install(wire::Router& router) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  router.on("node.enrol", Role::node, Lane::control,
            [this](const Principal&, const Message& request) -> Result<Message> {
              const auto [id, rack] = MT_TRY(enrol(request.fields.get<Application>()));
              return Message{{{"id", id}, {"rack", rack}, {"nodes", contacts()}}};
            });
  router.on("node.ids", Role::node, Lane::bulk,
            [this](const Principal&, const Message& request) -> Result<Message> {
              return Message{UsedIds{MT_TRY(note_used(request.fields.get<UsedIds>().below))}};
            });
}

Result<Admission> Enrolment::enrol(const Application& application) {
  const std::vector<control::Member> members = cluster_.members();
  const auto resident = std::ranges::find_if(members, [&](const control::Member& member) {
    return member.address == application.address && member.duty != Duty::forgotten;
  });
  if (const auto id = application.former_id) {
    const auto member = std::ranges::find(members, *id, &control::Member::id);
    const Result<> vacant = member == members.end() ? Result<>() : check_vacant(*member, application.address);
    if (vacant && member != members.end()) note_move(*member, application.address);
    if (vacant) return Admission{.id = *id, .rack = member == members.end() ? 0 : member->rack};
    if (application.has_folder) return std::unexpected(vacant.error());
  }
  if (resident != members.end() && !has_left(*resident))
    return Admission{.id = resident->id, .rack = resident->rack};
  if (!cluster_.founded()) return control::unfounded();
  const NodeId id = MT_TRY(allocate(application, MT_TRY(share_used(0))));
  std::ignore = MT_TRY(share_used(id + 1));
  return Admission{id};
}

Result<> Enrolment::check_vacant(const control::Member& member, const std::string& address) {
  constexpr const char* kAdvice = "to make this machine a new node, remove its node folder and join again";
  if (member.duty == Duty::forgotten)
    return fail(Code::invalid, "node {} has been forgotten; {}", member.id, kAdvice);
  if (member.address == address) return {};
  const auto running = processes_at(rpc_, {member.address}, kCallTimeout);
  if (running.empty() || running.begin()->second.id != member.id) return {};
  return fail(Code::invalid,
              "node {} still runs at {}; to move it, stop it there first. If this is a clone of it, {}",
              member.id, member.address, kAdvice);
}

// Until it starts, the members still show its old address. It may move without a quorum too.
void Enrolment::note_move(const control::Member& member, const std::string& address) {
  if (address != member.address) {
    std::ignore = kv_.commit({.puts = {{moved_key(member.id), member.address}}});
  } else if (has_left(member)) {
    std::ignore = kv_.commit({.deletes = {moved_key(member.id)}});
  }
}

bool Enrolment::has_left(const control::Member& member) {
  const auto left = kv_.read({moved_key(member.id)});
  return left && !left->empty() && left->front().value == member.address;
}

// A request that is repeated gets the same id. Another `join` at that address may be another machine's.
Result<NodeId> Enrolment::allocate(const Application& application, const Used& used) {
  const std::string& address = application.address;
  const std::unique_lock lock(allocating_, kQueueTimeout);
  if (!lock) return fail(Code::overloaded, "many nodes are joining");
  const std::string key = fmt::format("{}{}/{}", kGivenPrefix, address, application.nonce);
  const auto given = MT_TRY(kv_.read({key}));
  if (!given.empty()) {
    const NodeId id = MT_TRY(id_in(given.front()));
    const bool taken = std::ranges::count(cluster_.members(), id, &control::Member::id) > 0;
    if (!taken) return id;
  }
  // The guard catches a stale counter.
  const auto next = MT_TRY(kv_.peek({kNextKey}));
  const NodeId id = next.empty() ? first_id(used.below, used.silent, used.lowest)
                                 : std::max(used.below, MT_TRY(id_in(next.front())));
  const auto revision = [](const auto& entries) { return entries.empty() ? 0 : entries.front().modified; };
  std::ignore = MT_TRY(kv_.commit({.guards = {{key, revision(given)}, {kNextKey, revision(next)}},
                                   .puts = {{key, std::to_string(id)}, {kNextKey, std::to_string(id + 1)}}}));
  spdlog::info("{:?} joined as node {}", address, id);
  return id;
}

Result<NodeId> Enrolment::note_used(NodeId below) {
  const NodeId past_members = cluster_.members().back().id + 1;
  const std::scoped_lock lock(saving_);
  if (below > saved_) MT_TRY(save_json(file_, UsedIds{below}));
  if (below > saved_ && store_ != nullptr) std::ignore = store_->put_note(kNote, dump(UsedIds{below}));
  saved_ = std::max(saved_, below);
  return std::max(saved_, past_members);
}

Result<Enrolment::Used> Enrolment::share_used(NodeId below) {
  NodeId highest = MT_TRY(note_used(below));
  std::set<std::string> addresses = cluster_.hubs();
  for (const catalog::NodeAddress& node : contacts()) addresses.insert(node.address);
  const auto answers = call_all(rpc_, addresses, "node.ids", UsedIds{below}, kCallTimeout);
  for (const auto& [address, answer] : answers)
    highest = std::max(highest, MT_TRY(decode<UsedIds>(answer)).below);
  const catalog::Roster nodes = contacts();
  const auto first =
      std::ranges::find_if(nodes, [&](const auto& node) { return answers.contains(node.address); });
  // A side with none of the contacts draws one.
  const NodeId lowest = first == nodes.end() ? static_cast<NodeId>(Runtime::real().random()) : first->id;
  return Used{highest, addresses.size() - answers.size(), lowest};
}

catalog::Roster Enrolment::contacts() const {
  catalog::Roster nodes;
  for (const control::Member& member : cluster_.members()) {
    if (member.duty != Duty::forgotten && nodes.size() < kContacts)
      nodes.push_back({member.id, member.address});
  }
  return nodes;
}

}  // namespace microtome::cluster
