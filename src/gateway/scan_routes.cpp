#include "gateway/scan_routes.h"

#include "formats/levels.h"
#include "gateway/description.h"
#include "gateway/links.h"

namespace microtome::gateway {
namespace {

constexpr std::uint32_t kMaxPage = 1000;
constexpr Duration kListingPatience = 30s;

}  // namespace

// A long listing may take longer than an open, and the directory tells a slow node from a silent one.
Async<Result<Reply>> list_scans(Call call) {
  Request& request = call.request;
  const std::shared_ptr<User> user = call.readers->user();
  Params& params = request.params;
  const ListOptions options{.prefix = params.text("prefix").value_or(""),
                            .contains = params.text("contains").value_or(""),
                            .after = params.text("after").value_or(""),
                            .limit = params.number<std::uint32_t>("limit").value_or(kMaxPage),
                            .where = params.texts("where"),
                            .deleted = params.choice<bool>("deleted", {"false", "true"}).value_or(false),
                            .mark = params.number<std::int64_t>("since")};
  MT_CO_TRY(params.finish());
  if (options.limit == 0 || options.limit > kMaxPage)
    co_return fail(Code::invalid, "limit must be 1 to {}", kMaxPage);
  co_return co_await on_pool(user->cluster().listings, request.arrived_at + kListingPatience,
                             [user, options, asked_at = request.asked_at()]() -> Result<Reply> {
                               return json_reply(MT_TRY(user->list(options, asked_at)));
                             });
}

Async<Result<Reply>> describe_scan(Call call) {
  const ScanInfo scan = MT_CO_TRY(co_await call.open_expected());
  Reply reply = json_reply(description_of(scan));
  reply.headers = {{"Microtome-Version", std::to_string(scan.version)}};
  co_return reply;
}

Async<Result<Reply>> describe_levels(Call call) {
  const ScanInfo scan = MT_CO_TRY(co_await call.open_expected());
  Json levels = Json::array();
  for (const ScanInfo& level : formats::levels_of(scan)) levels.push_back(description_of(level));
  co_return json_reply({{"levels", levels}});
}

Async<Result<Reply>> link_to_scan(Call call) {
  Params& params = call.request.params;
  const std::int64_t life_s = params.number<std::uint32_t>("expires_s").value_or(kLinkLifeS);
  const LinkSites sites{params.text("gateway").value_or(call.request.site),
                        params.text("neuroglancer").value_or(call.commons.neuroglancer)};
  MT_CO_TRY(sites.check());
  const ScanInfo scan = MT_CO_TRY(co_await call.open_expected());
  const Time asked_at = call.request.asked_at();
  const auto sign = [=, user = call.readers->user()]() -> Result<Reply> {
    const Json wanted({{"name", scan.name}, {"version", scan.version}, {"life_s", life_s}});
    return json_reply(describe_link(MT_TRY(user->ask("token.link", wanted, asked_at)), scan, sites));
  };
  co_return co_await on_pool(call.commons.cluster.catalog_reads, call.commons.cluster.patience(asked_at),
                             sign);
}

}  // namespace microtome::gateway
