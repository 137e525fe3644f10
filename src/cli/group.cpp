#include <fmt/ranges.h>

#include "cli/admin.h"
#include "cli/grant_options.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  GrantOptions grants;
};

Result<> call(const Globals& globals, const char* method, const Json& request) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const Json answer = MT_TRY(admin.call(method, request));
  std::string text = fmt::format("{:16}  GRANTS", "NAME");
  for (const access::Group group : answer.at("groups"))
    text += fmt::format("\n{:16}  {}", group.name, fmt::join(group.grants, " "));
  if (const auto untold = answer.value("untold_nodes", std::vector<NodeId>()); !untold.empty())
    text += fmt::format("\nNodes not reached, which will hear of it from the others: {}",
                        fmt::join(untold, ", "));
  globals.print(answer, text);
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  CLI::App* setting = app.add_subcommand("set", "Create a group, or replace its grants");
  setting->add_option("NAME", options->name, "What `token create --group` will call it")->required();
  options->grants.declare(*setting);
  CLI::App* removing = app.add_subcommand("remove", "Take a group's grants from all of its tokens");
  removing->add_option("NAME", options->name, "The group")->required();
  CLI::App* listing = app.add_subcommand("list", "Show the groups and their grants");
  return [=](const Globals& globals) -> Result<> {
    if (listing->parsed()) return call(globals, "group.list", Json::object());
    const std::vector<std::string> scopes = options->grants.scopes();
    if (setting->parsed() && scopes.empty())
      return fail(Code::invalid, "give the group a --role, a --prefix or a --grant");
    return call(globals, "group.set", {{"name", options->name}, {"grants", scopes}});
  };
}

const Command kGroup("group", "Set, remove or list the grants that tokens share", declare);

}  // namespace
}  // namespace microtome::cli
