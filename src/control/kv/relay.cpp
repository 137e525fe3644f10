#include "control/kv/relay.h"

namespace microtome::control {
namespace {

constexpr Duration kNextHostAfter = 200ms;
constexpr Duration kRelayTime = 2s;     // Outlasts the host's own read, whose error says more.
constexpr Duration kPendingTime = 10s;  // An ingest is in no hurry, and a crowd of them is large.

struct Relayed {
  std::string value;
  catalog::Revision modified = 0;  // 0 if the key is absent.
  std::uint64_t epoch = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Relayed, value, modified, epoch)

}  // namespace

RelayedKv::RelayedKv(wire::Router& router, const Context& direct, CatalogHosts hosts)
    : direct_(direct),
      hosts_(std::move(hosts)),
      own_pending_(direct.runtime, [this] { return read_pending(); }),
      relayed_pending_(direct.runtime,
                       [this] {
                         auto relayed =
                             relay("catalog.pending", Json::object(), {1, 5 * kNextHostAfter, kPendingTime});
                         return relayed ? *std::move(relayed) : own_pending_.get();
                       }),
      own_members_(direct.runtime, [this]() -> Result<Json> {
        Json members = Json::array();
        for (const auto& row : MT_TRY(read_rows<Member>(direct_.kv, key::kMembers)))
          members.push_back(row.value);
        return Json{{"members", std::move(members)}};
      }) {
  serve(router, "catalog.read", wire::Role::node, wire::Lane::control,
        [&direct](const wire::Principal&, const Json& in) -> Result<Json> {
          const auto entries = MT_TRY(direct.kv.read({in.at("key").get<std::string>()}));
          const catalog::Entry entry = entries.empty() ? catalog::Entry{} : entries.front();
          return Relayed{entry.value, entry.modified, direct.kv.epoch()};
        });
  serve(router, "catalog.pending", wire::Role::node, wire::Lane::control,
        [this](const wire::Principal&, const Json&) { return own_pending_.get(); });
  serve(router, "catalog.members", wire::Role::node, wire::Lane::control,
        [this](const wire::Principal&, const Json&) { return own_members_.get(); });
  serve(router, "catalog.register", wire::Role::node, wire::Lane::control,
        [&direct](const wire::Principal&, const Json& in) -> Result<Json> {
          const Member member = in.at("member");
          const Row<Member> row{key::member(member.id), member, in.at("modified")};
          return Json{{"stored", MT_TRY(Change().put(row).attempt(direct.kv))}};
        });
}

Result<> RelayedKv::read_members() {
  const auto reply = relay_patiently("catalog.members", Json::object());
  if (!reply) return direct_.read_members();
  direct_.view.merge(MT_TRY(decode<std::vector<Member>>(MT_TRY(*reply).value("members", Json()))));
  return {};
}

Result<> RelayedKv::put_member(const Row<Member>& row) {
  const auto reply = relay_patiently("catalog.register", {{"member", row.value}, {"modified", row.modified}});
  if (!reply) return Change().put(row).commit(direct_.kv);
  if (!MT_TRY(*reply).value("stored", false))
    return fail(Code::conflict, "a rival change to the catalog won");
  return {};
}

Result<std::vector<catalog::Entry>> RelayedKv::glance(const std::string& key) {
  return hosts_().empty() ? peek({key}) : read({key});
}

Result<Json> RelayedKv::read_pending() const {
  Json keys = Json::object();
  for (const auto& entry : MT_TRY(direct_.kv.read(catalog::Range::under(key::kPending))))
    keys[entry.key] = true;
  return keys;
}

Result<bool> RelayedKv::is_pending(VersionId id) {
  return MT_TRY(relayed_pending_.get()).contains(key::pending(id));
}

Result<std::vector<catalog::Entry>> RelayedKv::read(const catalog::Range& range) {
  const bool one_key = range.to.empty() && range.modified_after == 0;
  // Two hosts are asked at first, so that a frozen one costs nothing.
  if (const auto reply = one_key
                             ? relay("catalog.read", {{"key", range.from}}, {2, kNextHostAfter, kRelayTime})
                             : std::nullopt) {
    Relayed relayed = MT_TRY(decode<Relayed>(MT_TRY(*reply)));
    epoch_ = relayed.epoch;
    if (relayed.modified == 0) return std::vector<catalog::Entry>();
    return std::vector<catalog::Entry>{{range.from, std::move(relayed.value), relayed.modified}};
  }
  auto entries = direct_.kv.read(range);
  if (entries) epoch_ = direct_.kv.epoch();
  return entries;
}

Result<std::vector<catalog::Entry>> RelayedKv::read_keys(std::span<const std::string> keys) {
  auto entries = direct_.kv.read_keys(keys);
  if (entries && !keys.empty()) epoch_ = direct_.kv.epoch();
  return entries;
}

Result<catalog::Revision> RelayedKv::commit(const catalog::Transaction& transaction) {
  auto revision = direct_.kv.commit(transaction);
  if (revision) epoch_ = direct_.kv.epoch();
  return revision;
}

std::optional<Result<Json>> RelayedKv::relay_patiently(const std::string& method, const Json& fields) {
  auto reply = relay(method, fields, {1, kRelayTime, kPendingTime});
  if (reply && !*reply && reply->error().code == Code::invalid) return std::nullopt;
  return reply;
}

std::optional<Result<Json>> RelayedKv::relay(const std::string& method, const Json& fields,
                                             const Hedge& hedge) {
  const std::vector<std::string> hosts = hosts_();
  const std::size_t first = preferred_;
  const Time start = direct_.runtime.now();
  auto calls = direct_.calls();
  Error error;
  std::size_t asked = 0;
  const auto ask_another = [&] {
    if (asked == hosts.size()) return;
    calls.start({kAnyNode, hosts[(first + asked++) % hosts.size()]}, method, fields, hedge.timeout);
  };
  for (int k = 0; k < hedge.at_first; ++k) ask_another();
  for (; calls.in_flight() > 0; ask_another()) {
    auto answer = calls.next(direct_.runtime.now() + hedge.next_after);
    if (!answer) continue;
    if (answer->fields) {
      preferred_ = std::ranges::find(hosts, answer->peer.address) - hosts.begin();
      return std::move(answer->fields);
    }
    error = std::move(answer->fields).error();
  }
  if (hosts.empty() || direct_.runtime.now() - start < kNextHostAfter) return std::nullopt;
  return std::unexpected(error);
}

}  // namespace microtome::control
