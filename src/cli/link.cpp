#include "cli/admin.h"
#include "cli/life.h"
#include "cluster/local.h"
#include "gateway/links.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::string gateway;
  std::string expires;
};

// Without the viewer's token, or a last slash.
Result<std::string> gateway_url(const Arguments& arguments, const Globals& globals) {
  std::string url = arguments.gateway;
  if (const auto local = cluster::LocalCluster::open(globals.cluster); local && url.empty())
    url = local->gateway_url().value_or("");
  if (!url.starts_with("https://") && !url.starts_with("http://"))
    return fail(Code::invalid, "name the gateway that will serve the link, as --gateway https://HOST");
  url = url.substr(0, url.find('#'));
  return url.substr(0, url.find_last_not_of('/') + 1);
}

Result<> run(const Arguments& arguments, const Globals& globals) {
  const std::string gateway = MT_TRY(gateway_url(arguments, globals));
  const std::int64_t life_s =
      arguments.expires.empty() ? gateway::kLinkLifeS : MT_TRY(parse_life_s(arguments.expires));
  const ScanInfo scan =
      MT_TRY(MT_TRY(globals.connect())->open(arguments.name, {.asked_at = globals.started_at}));
  Json link = gateway::with_path(
      MT_TRY(MT_TRY(Admin::connect(globals))
                 .call("token.link", {{"name", scan.name}, {"version", scan.version}, {"life_s", life_s}})));
  const std::string url = gateway + link.at("path").get<std::string>();
  link["url"] = url;
  globals.print(link, url);
  return {};
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("NAME", arguments->name, "The scan")->required();
  app.add_option("--gateway", arguments->gateway, "The gateway's URL; by default a local cluster's");
  app.add_option("--expires", arguments->expires, "Such as 15m or 12h; by default 1d, and at most 30d");
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

const Command kCommand("link", "Print an expiring URL that opens a scan as OME-Zarr", declare);

}  // namespace
}  // namespace microtome::cli
