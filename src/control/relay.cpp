#include "control/relay.h"

namespace microtome::control {
namespace {

constexpr Duration kNextHostAfter = 200ms;
constexpr Duration kRelayTime = 2s;  // Outlasts the host's own read, whose error says more.

struct Relayed {
  std::string value;
  catalog::Revision modified = 0;  // 0 if the key is absent.
  std::uint64_t epoch = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Relayed, value, modified, epoch)

}  // namespace

void serve_relay(wire::Router& router, const Context& context) {
  serve(router, "catalog.read", wire::Role::node, wire::Lane::control,
        [&context](const wire::Principal&, const Json& in) -> Result<Json> {
          const auto entries = MT_TRY(context.kv.read({in.at("key").get<std::string>()}));
          const catalog::Entry entry = entries.empty() ? catalog::Entry{} : entries.front();
          return Relayed{entry.value, entry.modified, context.kv.epoch()};
        });
}

Result<std::vector<catalog::Entry>> RelayedKv::read(const catalog::Range& range) {
  if (range.to.empty() && range.modified_after == 0) {
    if (auto relayed = relay(range.from)) return *std::move(relayed);
  }
  auto entries = direct_.kv.read(range);
  if (entries) epoch_ = direct_.kv.epoch();
  return entries;
}

Result<catalog::Revision> RelayedKv::commit(const catalog::Transaction& transaction) {
  auto revision = direct_.kv.commit(transaction);
  if (revision) epoch_ = direct_.kv.epoch();
  return revision;
}

std::optional<Result<std::vector<catalog::Entry>>> RelayedKv::relay(const std::string& key) {
  const std::vector<std::string> hosts = hosts_();
  const std::size_t first = preferred_;
  const Time start = direct_.runtime.now();
  auto calls = direct_.calls();
  Error error;
  std::size_t asked = 0;
  const auto ask_another = [&] {
    if (asked == hosts.size()) return;
    calls.start({kAnyNode, hosts[(first + asked++) % hosts.size()]}, "catalog.read", {{"key", key}},
                kRelayTime);
  };
  ask_another();  // Two at first, so that a frozen one costs nothing.
  for (ask_another(); calls.in_flight() > 0; ask_another()) {
    const auto answer = calls.next(direct_.runtime.now() + kNextHostAfter);
    if (!answer) continue;
    auto relayed = Context::reply_as<Relayed>(*answer);
    if (!relayed) {
      if (relayed.error().code == Code::invalid) return std::nullopt;  // It runs an earlier release.
      error = std::move(relayed).error();
      continue;
    }
    preferred_ = std::ranges::find(hosts, answer->peer.address) - hosts.begin();
    epoch_ = relayed->epoch;
    std::vector<catalog::Entry> entries;
    if (relayed->modified != 0) entries.push_back({key, std::move(relayed->value), relayed->modified});
    return entries;
  }
  if (hosts.empty() || direct_.runtime.now() - start < kNextHostAfter) return std::nullopt;
  return std::unexpected(error);
}

}  // namespace microtome::control
