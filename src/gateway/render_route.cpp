// A view blocks a thread of its own pool, which folds and encodes it at a low priority. Its job runs on a
// heavy lane, with the caller's token.
#include "gateway/render_route.h"

#include <fmt/ranges.h>
#include <ranges>

#include "base/priority.h"
#include "client/render.h"
#include "formats/image.h"
#include "gateway/negotiation.h"
#include "gateway/plane_params.h"
#include "render/scene.h"

namespace microtome::gateway {
namespace {

constexpr std::string_view kRaw = "application/octet-stream";
constexpr std::string_view kPng = "image/png";

std::vector<render::Look::Point> read_curve(Params& params) {
  constexpr std::size_t kEach = 5;
  const std::vector<double> numbers = params.list("curve");
  if (numbers.size() % kEach != 0) params.reject("each point of a curve is value,opacity,red,green,blue");
  std::vector<render::Look::Point> curve;
  for (std::span rest(numbers); rest.size() >= kEach; rest = rest.subspan(kEach))
    curve.push_back({rest[0], rest[1], {rest[2], rest[3], rest[4]}});
  return curve;
}

RenderOptions read_options(Request& request) {
  Params& params = request.params;
  const auto flag = [&](const char* name) { return params.choice<bool>(name, {"false", "true"}); };
  RenderOptions options{.stop = request.stop, .asked_at = request.asked_at()};
  render::View& view = options.view;
  options.preset = params.text("preset").value_or(options.preset);
  view.look = {read_curve(params), params.number<double>("depth"), flag("lit").value_or(true)};
  view.from = params.numbers<double, 3>("from").value_or(view.from);
  view.up = params.numbers<double, 3>("up").value_or(view.up);
  if (const auto size = params.numbers<std::uint32_t, 2>("viewport"))
    std::tie(view.width, view.height) = std::tuple_cat(*size);
  view.centre = params.numbers<double, 3>("centre");
  view.pixel = params.number<double>("pixel");
  view.clip = read_box(params);
  view.step = params.number<double>("step").value_or(view.step);
  view.level = params.number<std::uint32_t>("level");
  options.coarse = flag("coarse").value_or(false);
  options.frame = read_frames(params).in_scan();
  options.min_version = params.number<std::uint64_t>("min_version").value_or(0);
  options.expected_version = expected_version(params);
  return options;
}

std::string joined(const auto& numbers) { return fmt::format("{}", fmt::join(numbers, ",")); }

Result<Reply> picture_reply(const Rendering& rendering, bool png, bool gzip) {
  const render::Sight& sight = rendering.sight;
  std::vector<double> curve;
  for (const auto& [value, opacity, colour] : rendering.look.curve)
    curve.insert(curve.end(), {value, opacity, colour[0], colour[1], colour[2]});
  Reply reply{
      .content_type = std::string(png ? kPng : kRaw),
      .headers = {{"Microtome-Version", std::to_string(rendering.scan->version)},
                  {"Microtome-Layout-Epoch", std::to_string(rendering.scan->layout_epoch)},
                  {"Microtome-Level", std::to_string(rendering.level)},
                  {"Microtome-Size", joined(std::array{rendering.width, rendering.height})},
                  {"Microtome-Coarse", rendering.coarse ? "true" : "false"},
                  {"Microtome-Pixel", fmt::format("{}", sight.pixel)},
                  {"Microtome-Plane", joined(std::array{sight.origin, sight.u, sight.v} | std::views::join)},
                  {"Microtome-Ray", joined(sight.ahead)},
                  {"Microtome-Depth", fmt::format("{}", rendering.look.depth.value_or(1))}},
      .body = rendering.pixels,
      .storage = rendering.storage};
  // Proxies allow few bytes of headers, and whoever sent a long curve knows it.
  if (constexpr std::size_t kMostNumbers = 80; curve.size() <= kMostNumbers)
    reply.headers.emplace_back("Microtome-Curve", joined(curve));
  if (png) {
    const auto encoded = std::make_shared<const Bytes>(
        MT_TRY(formats::encode_rendering(rendering, formats::ImageFormat::png)));
    reply.body = encoded->view();
    reply.storage = encoded;
  }
  if (gzip && !png) compress(reply);
  return reply;
}

// The version that the view must not be older than, as for a slice.
Async<Result<ops::Version>> open_for(const Call& call, const RenderOptions& options) {
  const std::uint64_t floor = options.min_version > options.expected_version ? options.min_version : 0;
  const ops::Version opened = MT_CO_TRY(floor > 0 ? co_await call.reach(floor) : co_await call.open());
  if (opened && opened->record.info.version < floor) {
    co_return fail(Code::conflict, "min_version is {}, and the scan's newest version is {}", floor,
                   opened->record.info.version);
  }
  co_return opened;
}

}  // namespace

Async<Result<Reply>> render_scan(Call call) {
  Request& request = call.request;
  const RenderOptions options = read_options(request);
  const auto pixel = request.params.numbers<double, 2>("pick");
  auto png = request.params.choice<bool>("accept", {kRaw, kPng});
  if (const auto index = negotiate(request.accept, std::array{kRaw, kPng}); index && !png) png = *index == 1;
  MT_CO_TRY(request.params.finish());
  if (!png && !pixel) co_return refusal(406, fmt::format("the Accept header refuses {}, {}", kRaw, kPng));

  const std::string& account = call.readers->user()->account();
  const Turns::Turn turn = call.commons.renderings.take(account);
  if (!turn) co_return fail(Code::overloaded, "the gateway is making too many 3-D views at once");
  const ops::Version opened = MT_CO_TRY(co_await open_for(call, options));
  const auto lease = std::make_shared<Budget::Lease>(call.commons.budget, Party{account, call.connection});
  const auto run = [readers = call.readers, name = request.path[2], opened](
                       std::unique_ptr<client::Operation> operation, const SliceOptions& how,
                       client::Viewer::Done done) {
    readers->slice(Weight::heavy,
                   {.scan = name, .options = how, .opened = opened, .operation = std::move(operation)},
                   std::move(done));
  };
  // Encoding takes up to two more pictures.
  const std::size_t copies = std::size_t{8} * std::min(options.view.width, render::kMaxPictureSide) *
                             std::min(options.view.height, render::kMaxPictureSide);
  const client::RenderHost host{run,
                                [lease, copies](std::size_t bytes) { return lease->grow(bytes + copies); }};
  const auto work = [=, gzip = takes_gzip(request)]() -> Result<Reply> {
    lower_priority(Priority::control);
    if (!pixel) return picture_reply(MT_TRY(client::render_view(host, options)), *png, gzip);
    const Pick pick = MT_TRY(client::pick_point(host, options, (*pixel)[0], (*pixel)[1]));
    return json_reply({{"point", pick.point}, {"version", pick.scan->version}});
  };
  Result<Reply> reply = co_await on_pool(call.commons.renderers, Time::max(), work);
  if (reply) reply->lease = lease;
  co_return reply;
}

}  // namespace microtome::gateway
