#include <fmt/chrono.h>

#include "base/address.h"
#include "base/json_file.h"
#include "cli/admin.h"
#include "cli/grant_options.h"
#include "cli/life.h"
#include "cluster/call_all.h"
#include "cluster/local/local_plan.h"
#include "wire/presentation_calls.h"

namespace microtome::cli {
namespace {

constexpr Duration kNotifyTimeout = 10s;

struct Options {
  std::string name;
  GrantOptions grants;
  std::vector<std::string> groups;
  std::string expires = "90d";
  std::string output;
};

// A join file or a local cluster's plan holds the token key, so it serves when no admin token is left.
Result<Admin> connect(const Globals& globals) {
  const auto plan = load_json<cluster::LocalPlan>(globals.cluster);
  const auto charter = plan ? plan->charter : cluster::Charter::load(globals.cluster);
  if (!charter) return Admin::connect(globals);
  ClientConfig config = plan ? plan->client_config() : charter->client(charter->admin);
  config.token = access::sign_token(access::new_grant("holder of the keys", "node"), charter->token_key);
  for (const std::string& seed : globals.seeds)
    config.seeds.insert(config.seeds.begin(), MT_TRY(Address::parse(seed)).text());
  return Admin::connect(std::move(config));
}

std::string table(const std::vector<access::Grant>& grants) {
  constexpr const char* kRow = "{:16}  {:7}  {:20}  {:16}  {}";
  std::string text = fmt::format(kRow, "ID", "STATE", "EXPIRES", "NAME", "GRANTS");
  for (const access::Grant& grant : grants) {
    const char* state = grant.expired(access::unix_seconds()) ? "expired" : "valid";
    const std::string expires =
        grant.expires_unix_s == 0 ? "never" : fmt::format("{:%FT%TZ}", fmt::gmtime(grant.expires_unix_s));
    std::vector<std::string> rights = access::scopes_of(grant);
    for (const std::string& group : grant.groups) rights.push_back("group:" + group);
    if (grant.is_session())
      rights.emplace_back(wire::is_presentation(grant.id) ? "(presentation)" : "(session)");
    const auto ends_it = [&](const access::Grant& other) {
      return other.id == grant.begun_by && other.revoked;
    };
    const bool revoked = grant.revoked || (grant.is_session() && std::ranges::any_of(grants, ends_it));
    text += "\n" + fmt::format(kRow, grant.id, revoked ? "revoked" : state, expires, grant.name,
                               fmt::join(rights, " "));
  }
  return text;
}

// A node of release 0.7.2 reads only `role` and `prefix`, so it is asked only for tokens that those describe.
Result<Json> request_for(const Options& options) {
  Json request{{"name", options.name}, {"life_s", MT_TRY(parse_life_s(options.expires))}};
  const GrantOptions& given = options.grants;
  if (options.groups.empty() && given.grants.empty() && given.prefixes.size() <= 1 && given.role != "add") {
    request["role"] = given.role.empty() ? "read" : given.role;
    request["prefix"] = given.prefixes.empty() ? "" : given.prefixes[0];
  } else {
    request.update({{"grants", given.scopes()}, {"groups", options.groups}, {wire::kNeedsRevision, 7}});
  }
  return request;
}

Result<> create(const Options& options, const Globals& globals) {
  const Json request = MT_TRY(request_for(options));
  MT_TRY(cluster::check_replaceable(options.output));
  Admin admin = MT_TRY(connect(globals));
  ClientConfig config = MT_TRY(admin.current_config());
  const Json made = MT_TRY(admin.call("token.create", request));
  config.token = made.at("token");
  const Result<> saved =
      options.output.empty() ? Result<>() : cluster::save_client_file(options.output, config);
  if (!saved) std::ignore = admin.call("token.revoke", {{"token", made.at("id")}});  // Nobody has its secret.
  MT_TRY(saved);
  globals.print(made, options.output.empty() ? config.token : table({made}));
  return {};
}

// Nodes that are cut off from the others may still be in reach of clients, and so of this one.
// Returns those that did not take the notices.
std::vector<NodeId> notify(Admin& admin, const catalog::Roster& roster, const Json& notices) {
  std::set<std::string> addresses;
  for (const auto& node : roster) addresses.insert(node.address);
  const auto outcomes =
      cluster::try_all(admin.rpc(), addresses, "token.notify", {{"notices", notices}}, kNotifyTimeout);
  std::vector<NodeId> untold;
  for (const auto& node : roster) {
    // Our own token may be among the revoked, and a node that refuses it has then heard.
    const auto& outcome = outcomes.at(node.address);
    const bool heard =
        outcome || (outcome.error().code == Code::denied && outcome.error().message.contains("revoked"));
    if (!heard) untold.push_back(node.id);
  }
  return untold;
}

Result<> revoke(const std::string& id_or_name, const Globals& globals) {
  Admin admin = MT_TRY(connect(globals));
  const auto roster = MT_TRY(decode<catalog::Roster>(MT_TRY(admin.call("cluster.roster")).at("nodes")));
  std::set<std::string> standing;
  for (const auto& grant :
       MT_TRY(decode<std::vector<access::Grant>>(MT_TRY(admin.call("token.list")).at("tokens")))) {
    if (grant.name == id_or_name && !grant.revoked) standing.insert(grant.id);
  }
  const Json answer = MT_TRY(admin.call("token.revoke", {{"token", id_or_name}, {"standing", standing}}));
  Json report{{"tokens", answer.at("tokens")}};
  std::string text = table(answer.at("tokens"));
  const auto untold = notify(admin, roster, answer.at("notices"));
  report["untold_nodes"] = untold;
  if (!untold.empty()) {
    text += fmt::format("\nNodes not reached, which will hear of it from the others: {}",
                        fmt::join(untold, ", "));
  }
  globals.print(report, text);
  return {};
}

Result<> list(const Globals& globals) {
  Admin admin = MT_TRY(connect(globals));
  const Json answer = MT_TRY(admin.call("token.list"));
  globals.print(answer, table(answer.at("tokens")));
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  CLI::App* creating = app.add_subcommand("create", "Print a new token, or write a client file with it");
  creating->add_option("NAME", options->name, "Who will use it, as the logs will say")->required();
  options->grants.declare(*creating);
  creating
      ->add_option("--group", options->groups, "Also whatever this group grants at the time; may be repeated")
      ->allow_extra_args(false);
  creating->add_option("--expires", options->expires, "Such as 12h or 365d, or never")->capture_default_str();
  creating->add_option("-o,--output", options->output, "The client file to write");
  CLI::App* revoking = app.add_subcommand("revoke", "Refuse a token from now on");
  revoking->add_option("ID_OR_NAME", options->name, "A name means all of its tokens")->required();
  app.add_subcommand("list", "Show the tokens that have been issued");
  return [=](const Globals& globals) {
    if (creating->parsed()) return create(*options, globals);
    if (revoking->parsed()) return revoke(options->name, globals);
    return list(globals);
  };
}

const Command kToken("token", "Create, revoke or list tokens", declare);

}  // namespace
}  // namespace microtome::cli
