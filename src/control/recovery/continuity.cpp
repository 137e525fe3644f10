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
  std::size_t unbroken = 0;
  std::size_t members =
      0;  // By the word of those that ran on, since this node may not have heard of new ones.
  bool of_a_member = false;
  while (const auto answer = calls.next()) {
    const auto vitals = Context::reply_as<Vitals>(*answer);
    if (!vitals || vitals->catalog_run != runs.at(answer->peer.id)) continue;
    of_a_member |= !context.view.get()->forgotten(answer->peer.id);
    members = std::max(members, vitals->catalog_members);
    ++unbroken;
    if (unbroken >= 2 && 2 * unbroken >= members && of_a_member) return true;
  }
  return false;
}

bool etcd_ran_continuously(const Context& context, const Runs& runs, Duration timeout) {
  return etcd_ran_continuously(context, ask_runs(context, runs, timeout), runs);
}

}  // namespace microtome::control
