#include "gateway/slice_route.h"

#include <fmt/ranges.h>
#include <boost/asio/co_spawn.hpp>
#include <ranges>

#include "client/pairing.h"
#include "formats/image.h"
#include "formats/levels.h"
#include "gateway/description.h"
#include "gateway/floor.h"
#include "gateway/negotiation.h"
#include "gateway/plane_params.h"
#include "gateway/slicer.h"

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

// DICOMweb's window=centre,width,function, of which only the linear functions are offered.
std::optional<DisplayWindow> read_window(Params& params) {
  const bool linear = params.strip("window", ",linear");
  params.strip("window", ",linear-exact");
  const auto numbers = params.numbers<double, 2>("window");
  if (!numbers) return std::nullopt;
  // DICOM's `linear` is `linear-exact` over a range that is one narrower.
  DisplayWindow window{(*numbers)[0] - (linear ? 0.5 : 0), (*numbers)[1] - (linear ? 1 : 0)};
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

}  // namespace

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

}  // namespace microtome::gateway
