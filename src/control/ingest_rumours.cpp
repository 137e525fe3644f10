#include "control/ingest_rumours.h"

namespace microtome::control {
namespace {

constexpr Duration kTellTime = 100ms;
constexpr Duration kAskTime =
    1500ms;  // Every node may be connecting to the teller. Each that gives up loads etcd.
constexpr Duration kLifetime = 2s;  // Clients renew each second.
constexpr std::size_t kMaxRumours = 1024;

struct Rumours {
  std::mutex mutex;
  std::map<VersionId, Time> expiries;
};

bool call_teller(const Context& context, const std::string& name, std::uint64_t nonce, bool tell) {
  const auto teller = context.view.get()->keepers(name, 1, context.view.verdict().down);
  const Json request{{"id", catalog::version_id(name, nonce)}, {"tell", tell}};
  const auto replies =
      context.ask({teller.begin(), teller.end()}, "ingest.rumour", request, tell ? kTellTime : kAskTime);
  return !replies.empty() && replies.begin()->second.value("pending", false);
}

}  // namespace

void serve_rumours(wire::Router& router, const Context& context) {
  serve(router, "ingest.rumour", wire::Role::node, wire::Lane::quick,
        [&context, rumours = std::make_shared<Rumours>()](const wire::Principal&, const Json& in) {
          const VersionId id = in.at("id");
          const Time now = context.runtime.now();
          const std::scoped_lock lock(rumours->mutex);
          auto& expiries = rumours->expiries;
          std::erase_if(expiries, [&](const auto& rumour) { return rumour.second < now; });
          if (in.at("tell") && expiries.size() < kMaxRumours) expiries[id] = now + kLifetime;
          return Json{{"pending", expiries.contains(id)}};
        });
}

void spread_rumour(const Context& context, const Pending& ingest) {
  call_teller(context, ingest.name, ingest.nonce, true);
}

bool is_rumoured(const Context& context, const std::string& name, std::uint64_t nonce) {
  return call_teller(context, name, nonce, false);
}

}  // namespace microtome::control
