#include "cluster/joining/disk_lists.h"

#include <algorithm>

#include "cluster/call_all.h"

namespace microtome::cluster {
namespace {

constexpr std::string_view kNotePrefix = "disks-of-";
constexpr std::size_t kNextKeepers = 3;
constexpr Duration kCallTimeout = 500ms;
constexpr Duration kShortestPause = 50ms;
constexpr Duration kLongestPause = 10s;

}  // namespace

std::set<std::string> keepers_of(NodeId self, const catalog::Roster& roster, std::set<std::string> hubs) {
  const std::size_t place = std::ranges::find(roster, self, &catalog::NodeAddress::id) - roster.begin();
  for (std::size_t step = 1; step <= kNextKeepers && step < roster.size(); ++step)
    hubs.insert(roster[(place + step) % roster.size()].address);
  if (place < roster.size()) hubs.erase(roster[place].address);
  return hubs;
}

store::DiskList DiskLists::tell(std::set<std::string> addresses) {
  std::erase_if(addresses, [&](const std::string& address) { return told_.contains(address); });
  const Json request{{"id", self_}, {"list", own_}};
  for (const auto& [address, answer] : call_all(rpc_, addresses, "node.disks", request, kCallTimeout)) {
    told_.insert(address);
    const auto list = decode<store::DiskList>(answer);
    if (list && list->stamp_ms > latest_.stamp_ms) latest_ = *list;
  }
  return latest_;
}

void DiskLists::install(wire::Router& router, store::Store& store) {
  for (const auto& [key, text] : store.notes_under(kNotePrefix)) {
    const auto list = decode<store::DiskList>(parse_json(text).value_or(Json()));
    if (list && list->stamp_ms > kept_[key].stamp_ms) kept_[key] = *list;
  }
  using wire::Message;
  router.on("node.disks", wire::Role::node, wire::Lane::bulk,
            [this, &store](const wire::Principal&, const Message& request) -> Result<Message> {
              const std::string key = fmt::format("{}{}", kNotePrefix, request.fields.at("id").get<NodeId>());
              const auto told = request.fields.at("list").get<store::DiskList>();
              std::unique_lock lock(mutex_);
              if (const store::DiskList& kept = kept_[key]; kept.stamp_ms >= told.stamp_ms)
                return Message{kept};
              lock.unlock();
              // A full disk's reserve is for commit records.
              if (std::ranges::none_of(store.status(), &store::DiskStatus::writable))
                return fail(Code::overloaded, "the node has no room");
              MT_TRY(store.put_note(key, dump(told)));
              lock.lock();
              return Message{kept_[key] = told};
            });
}

// Nodes that start together answer one another within moments, and one that is away may stay so for days.
void DiskLists::start(const std::function<std::set<std::string>()>& keepers,
                      const std::function<void(const store::DiskList&)>& on_later) {
  ticker_.start([this, keepers, on_later, began = Clock::now()] {
    const store::DiskList before = latest_;
    if (tell(keepers()) != before) on_later(latest_);
    return std::clamp<Duration>((Clock::now() - began) / 10, kShortestPause, kLongestPause);
  });
}

}  // namespace microtome::cluster
