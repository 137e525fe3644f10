#include "gateway/api.h"

#include <ranges>

#include "gateway/asset_reply.h"
#include "gateway/dicomweb/routes.h"
#include "gateway/mark_routes.h"
#include "gateway/presentation_routes.h"
#include "gateway/render_route.h"
#include "gateway/scan_routes.h"
#include "gateway/sign_on.h"
#include "gateway/slice_route.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

// It is reached only with a good token.
Async<Result<Reply>> accept_token(Call call) {
  MT_CO_TRY(call.request.params.finish());
  co_return json_reply({{"ok", true}});
}

struct Route {
  std::string_view path;  // A name in braces stands for any segment, and a last `*` for any rest.
  Async<Result<Reply>> (*answer)(Call);
  // Only voxels can be resumed, since a version fixes their bytes. Tags and listings change without one.
  bool resumable = false;
};

// The paths that need a token.
constexpr auto kRoutes = std::to_array<Route>({
    {"/v1/scans/{name}/slice", slice_scan, true},
    {"/v1/scans/{name}/zarr/*", read_zarr, true},
    {"/v1/scans/{name}/voxels", read_voxels, true},
    {"/v1/scans/{name}/export", export_scan, true},
    {"/v1/scans/{name}/levels", describe_levels},
    {"/v1/scans/{name}/link", link_to_scan},
    {"/v1/scans/{name}/present", begin_presentation},
    {"/v1/scans/{name}/render", render_scan},
    {"/v1/scans/{name}/marks", list_marks},
    {"/v1/scans/{name}/marks/change", change_marks},
    {"/v1/scans/{name}/marks/measure", measure_region},
    {"/v1/scans/{name}/stats", measure_scan},
    {"/v1/scans/{name}/watch", watch_box},
    {"/v1/scans/{name}", describe_scan},
    {"/v1/scans", list_scans},
    {"/v1/token", accept_token},
    {"/v1/presentation/end", end_presentation},
    {"/v1/sign-out", sign_out},
    {"/dicom-web/*", dicomweb::answer},
});

bool matches(const Route& route, const std::vector<std::string>& path) {
  auto segment = path.begin();
  for (const auto part : std::views::split(route.path.substr(1), '/')) {
    const std::string_view wanted(part);
    if (wanted == "*") return true;
    if (segment == path.end() || (!wanted.starts_with('{') && wanted != *segment)) return false;
    ++segment;
  }
  return segment == path.end();
}

// Null if the path is none of those that need a token.
const Route* route_of(const std::vector<std::string>& path) {
  const auto* found = std::ranges::find_if(kRoutes, [&](const Route& route) { return matches(route, path); });
  return found == kRoutes.end() ? nullptr : found;
}

Result<> check_route(const Request& request, const Route& route) {
  if (request.resumes && !route.resumable) return cannot_resume();
  return route.path.starts_with("/v1/scans/") ? check_scan_name(request.path[2]) : Result<>();
}

}  // namespace

std::vector<std::string_view> routed_paths() {
  const auto paths = kRoutes | std::views::transform(&Route::path);
  return {paths.begin(), paths.end()};
}

std::optional<Reply> answer_locally(const Request& request) {
  if (route_of(request.path) != nullptr) {
    if (!request.token.empty()) return std::nullopt;
    return ask_for_token();
  }
  if (request.path.size() <= 1) {
    const std::string name = request.path.empty() ? "index.html" : request.path.front();
    if (name == "healthz") return json_reply({{"ok", true}});
    if (auto asset = asset_reply(name, takes_gzip(request))) return asset;
  }
  return error_reply({Code::not_found, "no such path; /openapi.json lists them"});
}

Async<Reply> answer_from_cluster(Request request, const Guest& guest, Commons& commons) {
  Turns::Turn place = commons.requests.take(request.token);
  if (!place) co_return too_many_requests();
  request.waited = request.params.number<std::uint32_t>("waited_ms").value_or(0) * 1ms;
  const auto readers = co_await commons.visitors.admit(guest.caller(request.token), request.asked_at());
  if (!readers) co_return refuse_token(readers.error());
  const std::string& account = (*readers)->user()->account();
  place.reset();
  place = commons.requests.take(account);
  if (!place) co_return too_many_requests();
  const Route& route = *route_of(request.path);
  const Result<> sound = check_route(request, route);
  Result<Reply> reply = std::unexpected(sound ? Error() : sound.error());
  if (sound) reply = co_await route.answer({request, *readers, guest.id, commons});
  if (!reply && reply.error().code != Code::denied) reply = error_reply(reply.error());
  if (reply) {
    reply->user = (*readers)->user();
    co_return *std::move(reply);
  }
  // Neuroglancer takes a chunk's 403 for zeros.
  if (names_zarr(request.path)) co_return refuse_token(reply.error());
  // The token may have ended since it was checked, or may only not cover the scan.
  const Result<> checked = co_await (*readers)->user()->check(0s, request.asked_at());
  co_return checked ? error_reply(reply.error()) : refuse_token(reply.error());
}

}  // namespace microtome::gateway
