#include "control/recovery/continuity.h"

#include "control/members/vitals.h"

namespace microtome::control {

wire::Calls ask_runs(const Context& context, const Runs& runs, Duration timeout) {
  const auto view = context.view.get();
  auto calls = context.calls();
  for (const auto& [node, run] : runs) calls.start(view->peer(node), "node.ping", Json::object(), timeout);
  return calls;
}

bool etcd_ran_continuously(const Context& context, wire::Calls calls, const Runs& runs) {
  int unbroken = 0;
  bool of_a_member = false;
  while (const auto answer = calls.next()) {
    const auto vitals = Context::reply_as<Vitals>(*answer);
    if (!vitals || vitals->catalog_run != runs.at(answer->peer.id)) continue;
    of_a_member |= !context.view.get()->forgotten(answer->peer.id);
    if (++unbroken >= 2 && of_a_member) return true;
  }
  return false;
}

bool etcd_ran_continuously(const Context& context, const Runs& runs, Duration timeout) {
  return etcd_ran_continuously(context, ask_runs(context, runs, timeout), runs);
}

}  // namespace microtome::control
