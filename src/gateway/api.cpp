#include "gateway/api.h"

#include <fmt/ranges.h>
#include "gateway/description.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/parse_query.hpp>
#include <ranges>

#include "client/pairing.h"
#include "formats/deflate.h"
#include "formats/image.h"
#include "formats/levels.h"
#include "gateway/assets.h"
#include "gateway/floor.h"
#include "gateway/links.h"
#include "gateway/meters.h"
#include "gateway/negotiation.h"
#include "gateway/plane_params.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

using formats::ImageFormat;

constexpr std::string_view kRaw = "application/octet-stream";
constexpr std::string_view kNpy = "application/x-npy";
constexpr std::string_view kPng = "image/png";
constexpr std::string_view kNifti = "application/x-nifti";
constexpr std::string_view kNiftiGzip = "application/x-nifti-gz";
constexpr std::string_view kNrrd = "application/x-nrrd";
constexpr std::string_view kTiff = "image/tiff";
constexpr std::array kMediaTypes{kRaw, kNpy, kPng, kNifti, kNiftiGzip, kNrrd, kTiff};  // By ImageFormat.
constexpr std::array<std::string_view, 2> kEncodings{"identity", "gzip"};
constexpr std::uint32_t kMaxPage = 1000;
constexpr Duration kListingPatience = 30s;

unsigned status_of(Code code) {
  switch (code) {
    case Code::invalid:
      return 400;
    case Code::denied:
      return 403;
    case Code::not_found:
      return 404;
    case Code::conflict:
      return 409;
    case Code::overloaded:
      return 429;
    case Code::unavailable:
      return 503;
    default:
      return 500;
  }
}

std::unexpected<Error> cannot_resume() {
  return fail(Code::invalid,
              "this answer may have changed since its start was sent; ask for it without Range");
}

std::string asset_type(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".wasm")) return "application/wasm";
  return name.ends_with(".svg") ? "image/svg+xml" : "application/json";
}

std::shared_ptr<const Bytes> gzipped(ByteView bytes) {
  const auto packed = std::make_shared<Bytes>();
  formats::append_deflated(*packed, bytes, formats::Deflate::gzip_stream);
  return packed;
}

void set_gzipped(Reply& reply, const std::shared_ptr<const Bytes>& packed) {
  reply.headers.emplace_back("Content-Encoding", "gzip");
  reply.body = packed->view();
  reply.storage = packed;
}

Reply asset_reply(const std::string& name, std::string_view content, bool gzip) {
  Reply reply{.content_type = asset_type(name), .body = bytes_of(content)};
  if (!gzip) return reply;
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<const Bytes>> packed;
  const std::scoped_lock lock(mutex);
  if (!packed[name]) packed[name] = gzipped(reply.body);
  set_gzipped(reply, packed[name]);
  return reply;
}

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

// Queues an open, unless `instead` has an answer when its turn comes.
Async<Result<ops::Version>> open_unless(const std::shared_ptr<User>& user, const std::string& name,
                                        Time asked_at, std::function<std::optional<ops::Version>()> instead) {
  Cluster& cluster = user->cluster();
  const Time queued_at = Clock::now();
  const MovingDeadline deadline = [&cluster, queued_at, usual = cluster.give_up_at(asked_at)] {
    return std::max(usual(), cluster.open_ends_at(queued_at));
  };
  return on_pool(cluster.catalog_reads, deadline,
                 [=, instead = std::move(instead)]() -> Result<ops::Version> {
                   OpenQueueClock& clock = user->cluster().open_clock;
                   clock.note_turn(queued_at);
                   if (const auto known = instead()) return *known;
                   return user->open(name, asked_at + (clock.counts_from(queued_at) - queued_at));
                 });
}

Async<Result<ops::Version>> open_scan(const std::shared_ptr<User>& user, const std::string& name,
                                      Time asked_at) {
  return open_unless(user, name, asked_at, [=, queued_at = Clock::now()] {
    const ops::Version shared = user->opened_since(name, queued_at);
    return shared ? std::optional(shared) : std::nullopt;
  });
}

// Null if the user has `floor` or a later version open, which takes no read of the catalog. It looks again
// when its turn in the pool comes, so that a crowd does not read the catalog once each.
Async<Result<ops::Version>> open_if_below(std::shared_ptr<User> user, std::string name, std::uint64_t floor,
                                          Time asked_at) {
  if (user->opened(name, floor)) co_return ops::Version();
  const auto none = [=] { return user->opened(name, floor) ? std::optional(ops::Version()) : std::nullopt; };
  co_return co_await open_unless(user, name, asked_at, none);
}

// 0 if the caller expects none.
std::uint64_t expected_version(Params& params) {
  const auto version = params.number<std::uint64_t>("version");
  if (version == 0) params.reject("version numbers start at 1");
  return version.value_or(0);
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
  co_return co_await on_pool(call.commons.cluster.catalog_reads, call.commons.cluster.give_up_at(asked_at),
                             sign);
}

// DICOMweb's window=centre,width,function, of which only the linear functions are offered.
std::optional<DisplayWindow> read_window(Params& params) {
  const bool linear = params.strip("window", ",linear");
  params.strip("window", ",linear-exact");
  const auto numbers = params.numbers<double, 2>("window");
  if (!numbers) return std::nullopt;
  // DICOM's `linear` is `linear-exact` over a range that is one narrower.
  const DisplayWindow window{(*numbers)[0] - (linear ? 0.5 : 0), (*numbers)[1] - (linear ? 1 : 0)};
  if (window.width <= 0) params.reject(fmt::format("the window's width must be above {}", linear ? 1 : 0));
  return window;
}

// How a slice's pixels are to be sent.
struct Encoding {
  ImageFormat format = ImageFormat::raw;
  std::optional<DisplayWindow> window;
  bool gzip = false;
  bool black_outside = false;
  std::uint32_t in_level = 0;
  bool rows = false;  // The place of each of a reformat's rows follows its bare pixels.
};

Result<Reply> slice_reply(const Slice& slice, const Encoding& encoding) {
  const auto& [format, window, gzip, black_outside, in_level, rows] = encoding;
  const Volume& volume = slice.scan->volume;
  Reply reply{.content_type = std::string(kMediaTypes.at(static_cast<std::size_t>(format))),
              .headers = {{"Microtome-Version", std::to_string(slice.scan->version)},
                          {"Microtome-Layout-Epoch", std::to_string(slice.scan->layout_epoch)},
                          {"Microtome-Level", std::to_string(slice.level)},
                          {"Microtome-Size", fmt::format("{},{}", slice.width, slice.height)},
                          {"Microtome-Type", std::string(type_name(volume.type))},
                          {"Microtome-Coordinates", std::string(coordinates_of(volume))},
                          {"Microtome-Rescale", fmt::format("{},{}", volume.slope, volume.intercept)}},
              .body = slice.pixels,
              .storage = slice.storage};
  const SliceRequest& cut = slice.request;
  const auto add = [&](const char* name, auto numbers) {
    reply.headers.emplace_back(name, fmt::format("{}", fmt::join(numbers, ",")));
  };
  if (cut.curve) {
    add("Microtome-Pixel", std::array{cut.curve->pixel});
  } else {
    add("Microtome-Plane", formats::vectors_in_level(cut, *slice.scan, in_level) | std::views::join);
  }
  if (const auto affine = pixel_affine(slice)) add("Microtome-Affine", *affine | std::views::join);
  if (const auto grid = pixel_grid(slice)) add("Microtome-Grid", *grid | std::views::join);
  if (cut.slab != SlabMode::none)
    reply.headers.emplace_back("Microtome-Coarse", slice.coarse ? "true" : "false");
  if (format != ImageFormat::raw) {
    const auto encoded =
        std::make_shared<const Bytes>(MT_TRY(formats::encode_image(slice, format, window, black_outside)));
    reply.body = encoded->view();
    reply.storage = encoded;
  }
  if (rows) {
    const std::vector<Row> places = reformat_rows(slice);
    const ByteView tail = std::as_bytes(std::span(places));
    const auto joined = std::make_shared<Bytes>(slice.pixels.size() + tail.size());
    std::ranges::copy(tail, std::ranges::copy(slice.pixels, joined->data()).out);
    reply.body = joined->view();
    reply.storage = joined;
  }
  if (gzip) compress(reply);
  return reply;
}

// Slices that are still running when it is destroyed are cancelled.
class RequestedScan : public ScanAccess {
 public:
  RequestedScan(Executor executor, const Request& request, const Encoding& encoding, Commons& commons,
                std::shared_ptr<Readers> readers, std::uint64_t connection)
      : executor_(std::move(executor)),
        commons_(commons),
        readers_(std::move(readers)),
        connection_(connection),
        on_leaving_(request.stop, [this] { stop_.request_stop(); }),
        order_{.scan = request.path[2], .asked_at = request.asked_at(), .stop = stop_.get_token()} {
    // NPY, rows and gzip each copy the image. PNG makes 8-bit values, filtered rows and compressed rows, each
    // no larger than the image.
    const bool png = encoding.format == ImageFormat::png;
    order_.copies =
        png ? 2 : (encoding.format == ImageFormat::npy || encoding.rows ? 1 : 0) + (encoding.gzip ? 1 : 0);
    // The formats after PNG may hold real values, of up to 8 bytes, which are then copied and compressed.
    bytes_per_pixel_ = png ? 1 : encoding.format > ImageFormat::png ? 3 * sizeof(double) : 0;
    bytes_per_row_ = encoding.rows ? 3 * sizeof(Row) : 0;
  }
  RequestedScan(const RequestedScan&) = delete;
  RequestedScan& operator=(const RequestedScan&) = delete;
  ~RequestedScan() override { stop_.request_stop(); }

  Async<Result<std::uint64_t>> open() override {
    order_.opened = MT_CO_TRY(co_await open_scan(readers_->user(), order_.scan, order_.asked_at));
    co_return order_.opened->record.info.version;
  }

  Async<Result<std::uint64_t>> reach(std::uint64_t floor) override {
    order_.opened = MT_CO_TRY(co_await open_if_below(readers_->user(), order_.scan, floor, order_.asked_at));
    co_return order_.opened ? order_.opened->record.info.version : floor;
  }

  Future<Result<Parcel>> start_slice(const SliceRequest& request) override {
    Future<Result<Parcel>> parcel(executor_);
    order_.request = request;
    order_.extra_bytes = ((bytes_per_pixel_ * request.width) + bytes_per_row_) * request.height;
    boost::asio::co_spawn(executor_, cut_slice(commons_, readers_, connection_, order_),
                          [done = parcel.setter()](const std::exception_ptr& error, Result<Parcel> result) {
                            done(error ? fail(Code::internal, "the slice failed") : std::move(result));
                          });
    return parcel;
  }

 private:
  Executor executor_;
  Commons& commons_;
  std::shared_ptr<Readers> readers_;
  std::uint64_t connection_;
  std::size_t bytes_per_pixel_ = 0;
  std::size_t bytes_per_row_ = 0;
  std::stop_source stop_;
  std::stop_callback<std::function<void()>> on_leaving_;
  SliceOrder order_;
};

Async<Result<Reply>> slice_scan(Call call) {
  Request& request = call.request;
  Commons& commons = call.commons;
  PlaneSpec plane = read_plane(request.params);
  const auto floor = request.params.number<std::uint64_t>("min_version").value_or(0);
  const std::uint64_t expected = expected_version(request.params);
  auto format =
      request.params.choice<ImageFormat>("accept", {kRaw, kNpy, kPng, kNifti, kNiftiGzip, kNrrd, kTiff});
  if (const auto index = negotiate(request.accept, kMediaTypes); index && !format)
    format = static_cast<ImageFormat>(*index);
  if (!format)
    co_return refusal(406, fmt::format("the Accept header refuses {}", fmt::join(kMediaTypes, ", ")));
  plane.for_display = format == ImageFormat::png;
  const Encoding encoding{*format,
                          plane.for_display ? read_window(request.params) : std::nullopt,
                          !plane.for_display && takes_gzip(request),
                          !plane.fill,
                          plane.in_level,
                          request.params.choice<bool>("rows", {"false", "true"}).value_or(false)};
  if (encoding.rows && (!plane.path || format != ImageFormat::raw))
    request.params.reject("rows needs a path, and bare pixels");
  const auto like = request.params.text("like");
  MT_CO_TRY(request.params.finish());
  ops::Version other;
  if (like) {
    MT_CO_TRY(check_scan_name(*like));
    other = MT_CO_TRY(co_await open_scan(call.readers->user(), *like, request.asked_at()));
    const ops::Version own = MT_CO_TRY(co_await call.open());
    plane = MT_CO_TRY(plane.on_grid_of(other->record.info.volume, own->record.info.volume));
  }

  RequestedScan scan(co_await own_executor(), request, encoding, commons, call.readers, call.connection);
  Parcel parcel = MT_CO_TRY(co_await cut_above_floor(scan, plane, floor > expected ? floor : 0));
  MT_CO_TRY(check_version(*parcel.slice.scan, expected));
  if (request.resumes && other && other->record.info.version > 1) co_return cannot_resume();
  MT_CO_TRY(request.check_resumption(*parcel.slice.scan, expected != 0));
  const auto encode = [&] { return slice_reply(parcel.slice, encoding); };
  Result<Reply> reply;
  if (encoding.format == ImageFormat::raw && !encoding.gzip) {
    reply = encode();
  } else {
    reply = co_await on_pool(commons.encoders(parcel.weight), Time::max(), encode);
  }
  if (!reply) co_return reply;
  reply->lease = parcel.lease;
  if (const auto doubt = other ? client::pairing_doubt(*parcel.slice.scan, other->record.info) : std::nullopt)
    reply->headers.emplace_back("Microtome-Doubt", *doubt);
  co_return reply;
}

// It is reached only with a good token.
Async<Result<Reply>> accept_token(Call call) {
  MT_CO_TRY(call.request.params.finish());
  co_return json_reply({{"ok", true}});
}

using Route = Async<Result<Reply>> (*)(Call);

// Null if the path is none of those that need a token.
Route route_of(const std::vector<std::string>& path) {
  static const std::map<std::string, Route> kOfScan{
      {"slice", slice_scan},   {"levels", describe_levels}, {"voxels", read_voxels}, {"link", link_to_scan},
      {"stats", measure_scan}, {"export", export_scan},     {"watch", watch_box}};
  if (path == std::vector<std::string>{"v1", "token"}) return accept_token;
  if (path.size() < 2 || path[0] != "v1" || path[1] != "scans") return nullptr;
  if (path.size() <= 3) return path.size() == 2 ? list_scans : describe_scan;
  if (names_zarr(path)) return read_zarr;
  return path.size() == 4 && kOfScan.contains(path[3]) ? kOfScan.at(path[3]) : nullptr;
}

// Only voxels can be resumed, since a version fixes their bytes. Tags and listings change without one.
Result<> check_route(const Request& request, Route route) {
  constexpr std::array<Route, 4> kResumable{slice_scan, export_scan, read_voxels, read_zarr};
  if (request.resumes && std::ranges::count(kResumable, route) == 0) return cannot_resume();
  return request.path.size() > 2 ? check_scan_name(request.path[2]) : Result<>();
}

}  // namespace

Reply refuse_token(const Error& error) {
  Reply reply = error_reply(error);
  if (error.code != Code::denied) return reply;
  reply.status = 401;
  reply.headers = {{"WWW-Authenticate", "Bearer"}};
  return reply;
}

Reply ask_for_token() {
  return refuse_token({Code::denied, "send a token in the header 'Authorization: Bearer TOKEN'"});
}

Reply too_many_requests() {
  return error_reply({Code::overloaded, "the gateway has too many requests waiting"});
}

Result<Request> Request::parse(std::string_view target, std::string_view form,
                               std::string_view authorization) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return fail(Code::invalid, "the URL is malformed; percent-encode its special characters");
  Request request;
  for (const auto& segment : url->encoded_segments()) request.path.push_back(segment.decode());
  const auto posted = boost::urls::parse_query(form);
  if (!posted) return fail(Code::invalid, "the form is malformed; percent-encode its special characters");
  const boost::urls::encoding_opts coding(/*space_as_plus=*/true);
  for (const auto& params : {url->encoded_params(), *posted}) {
    for (const auto& param : params) {
      if (!param.key.empty()) request.params.add(param.key.decode(coding), param.value.decode(coding));
    }
  }
  constexpr std::string_view kScheme = "Bearer ";
  if (boost::istarts_with(authorization, kScheme))
    request.token = boost::trim_left_copy(std::string(authorization.substr(kScheme.size())));
  if (auto& path = request.path; path.size() > 3 && path[0] == "v1" && path[1] == "links") {
    request.token = path[2];
    request.by_link = true;
    path.erase(path.begin() + 1, path.begin() + 3);
  }
  return request;
}

Result<> Request::check_resumption(const ScanInfo& scan, bool versioned) const {
  if (!resumes || versioned || scan.version == 1) return {};
  return fail(
      Code::invalid,
      "a download without a version cannot go on, or the file could mix two; start it again with version={}",
      scan.version);
}

Reply json_reply(const Json& json) {
  auto text = std::make_shared<const std::string>(dump(json) + "\n");
  return {.content_type = "application/json", .body = bytes_of(*text), .storage = text};
}

bool takes_gzip(const Request& request) { return negotiate(request.accept_encoding, kEncodings) == 1; }

void compress(Reply& reply) { set_gzipped(reply, gzipped(reply.body)); }

Async<Result<ops::Version>> Call::open() const {
  return open_scan(readers->user(), request.path[2], request.asked_at());
}

Async<Result<ops::Version>> Call::reach(std::uint64_t version) const {
  return open_if_below(readers->user(), request.path[2], version, request.asked_at());
}

Async<Result<ScanInfo>> Call::open_expected() const {
  const std::uint64_t expected = expected_version(request.params);
  MT_CO_TRY(request.params.finish());
  const ScanInfo scan = MT_CO_TRY(co_await open())->record.info;
  MT_CO_TRY(check_version(scan, expected));
  co_return scan;
}

Json error_json(const Error& error) {
  meters().count_error(error.code);
  return {{"error", code_name(error.code)}, {"message", error.message}};
}

Reply error_reply(const Error& error) {
  Reply reply = json_reply(error_json(error));
  reply.status = status_of(error.code);
  if (error.code == Code::overloaded || error.code == Code::unavailable)
    reply.headers = {{"Retry-After", "1"}};
  return reply;
}

Reply refusal(unsigned status, std::string reason) {
  Reply reply = error_reply({Code::invalid, std::move(reason)});
  reply.status = status;
  return reply;
}

std::optional<Reply> answer_locally(const Request& request) {
  if (route_of(request.path) != nullptr) {
    if (!request.token.empty()) return std::nullopt;
    return ask_for_token();
  }
  if (request.path.size() <= 1) {
    const std::string name = request.path.empty() ? "index.html" : request.path.front();
    if (name == "healthz") return json_reply({{"ok", true}});
    if (const auto asset = find_asset(name)) return asset_reply(name, *asset, takes_gzip(request));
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
  const Route route = route_of(request.path);
  const Result<> sound = check_route(request, route);
  Result<Reply> reply = std::unexpected(sound ? Error() : sound.error());
  if (sound) reply = co_await route({request, *readers, guest.id, commons});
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
