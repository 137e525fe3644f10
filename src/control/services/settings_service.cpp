#include "control/services/settings_service.h"

#include "control/members/decisions.h"
#include "control/names/names.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr Duration kTeachTime = 1s;
constexpr Duration kLongestSave = 5s;
constexpr std::uint32_t kMaxSettingS = 30 * 24 * 3600;

// Sets the fields that are given, and returns them all.
Result<Json> settings(const Context& context, const wire::Principal& who, Json in) {
  auto after = in.value("after", std::optional<std::int64_t>());
  in.erase("after");
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto meta = MT_TRY(read_settings(context));
    const Settings before = meta.value.settings;
    Json fields = before.shown();
    if (in.empty()) return fields;
    Change change;
    for (const auto& [name, value] : in.items()) {
      const int least = name == "keep_deleted_s" ? 0 : 1;
      if (!fields.contains(name) || !value.is_number_integer() || value < least || value > kMaxSettingS) {
        return fail(Code::invalid, "{} must be a known setting, from {} to {} seconds", dump(name), least,
                    kMaxSettingS);
      }
      fields[name] = value;
      const Decision decision = decide(context, value, before.last_change_ms());
      meta.value.settings.apply(name, decision);
      change.put(key::decision(name), decision);
    }
    if (!after) after = before.last_change_ms();
    if (before.last_change_ms() > *after && fields != before.shown()) return overtaken_change();
    if (!MT_TRY(make_change(context, who, fmt::format("set {}", dump(in)), change.put(meta)))) continue;
    context.view.heed_catalog(meta.value.settings, false);
    MT_TRY(teach_nodes(context, {}, context.view.get()->settings));
    return fields;
  }
  return contended(key::kMeta);
}

}  // namespace

Result<Row<Meta>> read_settings(const Context& context) {
  auto meta = MT_TRY(read_sound_meta(context));
  MT_TRY(context.discover_members());
  context.view.heed_catalog(meta.value.settings, false);
  const Json request{{"members", Json::array()}, {"settings", context.view.get()->settings}};
  for (const auto& [node, reply] :
       context.ask(context.view.get()->nodes(), "node.learn", request, kTeachTime))
    context.view.learn_settings(reply);
  meta.value.settings.catch_up(context.view.get()->settings);
  return meta;
}

Result<bool> make_change(const Context& context, const wire::Principal& who, const std::string& deed,
                         const Change& change) {
  wire::audit_change(who, deed);
  const bool made = MT_TRY(change.attempt(context.kv));
  if (!made) wire::audit_change(who, "lost a race, so has not yet " + deed);
  return made;
}

Result<> teach_nodes(const Context& context, const std::vector<Member>& members,
                     const std::optional<Settings>& settings) {
  context.view.merge(members, settings);
  const auto view = context.view.get();
  const NodeSet nodes = view->nodes();
  const Json request{{"members", members}, {"settings", settings}, {"save", true}};
  auto calls = context.calls();
  for (const NodeId node : nodes) calls.start(view->peer(node), "node.learn", request, kLongestSave);
  std::size_t stored = Context::gather<Json>(calls, context.runtime.now() + kTeachTime).size();
  while (stored < std::min<std::size_t>(2, nodes.size())) {
    const auto answer = calls.next();
    if (!answer) {
      return fail(Code::unavailable,
                  "the change is made, but fewer than two nodes have stored it; start another and repeat it");
    }
    stored += answer->fields ? 1 : 0;
  }
  return {};
}

void serve_settings(wire::Router& router, const Context& context) {
  serve(router, "cluster.settings", wire::Role::admin, wire::Lane::control,
        std::bind_front(settings, std::cref(context)));
}

}  // namespace microtome::control
