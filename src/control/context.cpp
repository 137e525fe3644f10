#include "control/context.h"

namespace microtome::control {

Result<> Context::read_members(Freshness freshness) const {
  std::vector<Member> members;
  for (auto& row : MT_TRY(read_rows<Member>(kv, key::kMembers, freshness)))
    members.push_back(std::move(row.value));
  view.merge(members);
  return {};
}

Result<ClusterView> Context::current_view() const {
  MT_TRY(read_members());
  return *view.get();
}

Result<> Context::discover_members() const {
  return view.get()->members.at(self).duty == Duty::unregistered ? read_members() : Result<>();
}

void serve(wire::Router& router, const std::string& name, wire::Role role, wire::Lane lane, Method method) {
  router.on(name, role, lane,
            [role, method = std::move(method)](const wire::Principal& who,
                                               const wire::Message& request) -> Result<wire::Message> {
              auto reply = method(who, request.fields);
              if (reply) return wire::Message{*std::move(reply)};
              if (reply.error().code != Code::unavailable || role == wire::Role::node) {
                return std::unexpected(reply.error());
              }
              return wire::Message{{{"catalog_unavailable", reply.error().message}}};
            });
}

}  // namespace microtome::control
