#include "cli/admin.h"
#include "cli/life.h"
#include "cluster/local/local.h"
#include "gateway/links.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::string gateway;
  std::string expires;
  bool neuroglancer = false;
  std::string site = gateway::kNoNeuroglancer;
};

// Without the viewer's token.
Result<std::string> gateway_url(const Arguments& arguments, const Globals& globals) {
  std::string url = arguments.gateway;
  if (const auto local = cluster::LocalCluster::open(globals.cluster); local && url.empty())
    url = local->gateway_url().value_or("");
  if (!url.starts_with("https://") && !url.starts_with("http://"))
    return fail(Code::invalid, "name the gateway that will serve the link, as --gateway https://HOST");
  return url.substr(0, url.find('#'));
}

Result<> run(const Arguments& arguments, const Globals& globals) {
  const gateway::LinkSites sites{MT_TRY(gateway_url(arguments, globals)), arguments.site};
  MT_TRY(sites.check());
  if (arguments.neuroglancer && arguments.site == gateway::kNoNeuroglancer)
    return fail(Code::invalid,
                "name Neuroglancer's page with --site URL; the gateway's --neuroglancer must allow it");
  const std::int64_t life_s =
      arguments.expires.empty() ? gateway::kLinkLifeS : MT_TRY(parse_life_s(arguments.expires));
  const ScanInfo scan =
      MT_TRY(MT_TRY(globals.connect())->open(arguments.name, {.asked_at = globals.started_at}));
  const Json wanted({{"name", scan.name}, {"version", scan.version}, {"life_s", life_s}});
  const Json link =
      gateway::describe_link(MT_TRY(MT_TRY(Admin::connect(globals)).call("token.link", wanted)), scan, sites);
  globals.print(link, link.at(arguments.neuroglancer ? "neuroglancer_url" : "url").get<std::string>());
  return {};
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("NAME", arguments->name, "The scan")->required();
  app.add_option("--gateway", arguments->gateway, "The gateway's URL; by default a local cluster's");
  app.add_option("--expires", arguments->expires, "Such as 15m or 12h; by default 1d, and at most 30d");
  app.add_flag("--neuroglancer", arguments->neuroglancer,
               "Print the URL that shows the scan in Neuroglancer");
  app.add_option("--site", arguments->site, "Neuroglancer's page, which the gateway must allow")
      ->capture_default_str();
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

const Command kCommand("link", "Print an expiring URL that opens a scan as OME-Zarr or in Neuroglancer",
                       declare);

}  // namespace
}  // namespace microtome::cli
