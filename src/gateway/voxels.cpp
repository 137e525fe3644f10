#include "gateway/voxels.h"

#include "formats/zarr/image.h"
#include "gateway/slicer.h"

namespace microtome::gateway {
namespace {

using geometry::Selection;

constexpr std::uint32_t kChunkSide = 2 * geometry::kExtentStep;  // So that a chunk reads few extents.
constexpr std::size_t kKeyStart = 5;                             // After /v1/scans/NAME/zarr/VERSION.
constexpr double kMostVoxels = 1 << 26;
constexpr double kMostLightVoxels = 1 << 21;
constexpr double kMostLightExtents = 1 << 12;

// A box that is not bulk goes with the light slices, so it must be small in both voxels and extents.
bool is_light(const Selection& selection) {
  double extents = 1;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double size = selection.size[axis];
    extents *= std::min(size, (size * selection.step[axis] / geometry::kExtentStep) + 1);
  }
  return extents <= kMostLightExtents &&
         static_cast<double>(Box{{}, selection.size}.voxels()) <= kMostLightVoxels;
}

template <class T>
std::optional<T> whole_number(const std::string& text) {
  T number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

// The key is LEVEL/c/ and the chunk's index.
Async<Result<Reply>> send_chunk(Call call, std::uint64_t version, std::span<const std::string> key) {
  const auto number = [](const std::string& text) {
    return whole_number<std::uint32_t>(text).value_or(UINT32_MAX);
  };
  const std::uint32_t level = number(key[0]);
  std::vector<std::uint32_t> index;
  for (const std::string& text : key.subspan(2)) index.push_back(number(text));
  const auto select = [level, index](const ScanInfo& scan) -> Result<Selection> {
    const Box box = MT_TRY(formats::zarr::Image(scan, kChunkSide).box_of(level, index));
    return Selection{level, box.start, box.size};
  };
  const auto encode = [level, index](const Slice& read) -> Result<Reply> {
    const formats::zarr::Image image(*read.scan, kChunkSide);
    const auto chunk = std::make_shared<Bytes>();
    MT_TRY(image.encode(level, MT_TRY(image.box_of(level, index)), read.pixels,
                        [&](const std::string&, Bytes coded) {
                          *chunk = std::move(coded);
                          return Result<>();
                        }));
    return Reply{.content_type = "application/octet-stream", .body = chunk->view(), .storage = chunk};
  };
  const SliceOrder order{.copies = 2,
                         .box = ops::BoxOrder{.version = version, .select = select, .bulk = true},
                         .box_voxels = std::size_t{kChunkSide} * kChunkSide * kChunkSide};
  co_return co_await send_box(call, order, encode);
}

// Of the group, or else of a level. Nothing if there is no such level.
Async<Result<std::optional<Json>>> metadata(Call call, std::uint64_t version,
                                            std::optional<std::uint32_t> level) {
  const ScanInfo scan = MT_CO_TRY(co_await call.open())->record.info;
  MT_CO_TRY(ops::require_version(scan, version));
  const formats::zarr::Image image(scan, kChunkSide);
  if (!level) co_return image.group_v3();
  co_return *level < scan.levels ? std::optional(image.array_v3(*level)) : std::nullopt;
}

Reply refuse_read(const Error& error) {
  Reply reply = error_reply(error);
  if (error.code == Code::not_found || error.code == Code::conflict) reply.status = 410;
  return reply;
}

}  // namespace

// The box keeps its turn until `encode` has run, so that tokens share the encoders too.
Async<Result<Reply>> send_box(Call call, SliceOrder order,
                              std::function<Result<Reply>(const Slice&)> encode) {
  order.scan = call.request.path[2];
  order.asked_at = call.request.asked_at();
  order.stop = call.request.stop;
  const Parcel parcel = MT_CO_TRY(co_await cut_slice(call.commons, call.readers, call.connection, order));
  const auto work = [&] { return encode(parcel.slice); };
  Result<Reply> reply;
  if (order.copies == 0) {
    reply = work();
  } else {
    reply = co_await on_pool(call.commons.encoders(parcel.weight), Time::max(), work);
  }
  if (reply) reply->lease = parcel.lease;
  co_return reply;
}

Async<Result<Reply>> read_voxels(Call call) {
  Params& params = call.request.params;
  const auto version = params.number<std::uint64_t>("version");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  const Selection selection{.level = params.number<std::uint32_t>("level").value_or(0),
                            .start = params.numbers<std::uint32_t, 3>("start").value_or(Dims{}),
                            .size = size.value_or(Dims{}),
                            .step = params.numbers<std::uint32_t, 3>("step").value_or(Dims{1, 1, 1})};
  const bool bulk = params.choice<bool>("bulk", {"false", "true"}).value_or(false);
  MT_CO_TRY(params.finish());
  if (!version || !size) co_return fail(Code::invalid, "a box needs a version and a size");
  if (static_cast<double>((*size)[0]) * (*size)[1] * (*size)[2] > kMostVoxels)
    co_return fail(Code::invalid, "a box has at most {} voxels; ask for it in parts", kMostVoxels);

  const bool gzip = takes_gzip(call.request);
  const SliceOrder order{.copies = gzip ? 1U : 0U,
                         .box = ops::BoxOrder{.version = *version,
                                              .select = [selection](const ScanInfo&) { return selection; },
                                              .bulk = bulk || !is_light(selection)},
                         .box_voxels = Box{{}, *size}.voxels()};
  const auto encode = [gzip](const Slice& read) -> Result<Reply> {
    Reply reply{.content_type = "application/octet-stream", .body = read.pixels, .storage = read.storage};
    if (gzip) compress(reply);
    return reply;
  };
  co_return co_await send_box(call, order, encode);
}

bool names_zarr(const std::vector<std::string>& path) {
  return path.size() > 3 && path[0] == "v1" && path[1] == "scans" && path[3] == "zarr";
}

Async<Result<Reply>> read_zarr(Call call) {
  const std::vector<std::string>& path = call.request.path;
  const auto version =
      path.size() >= kKeyStart ? whole_number<std::uint64_t>(path[kKeyStart - 1]) : std::nullopt;
  if (!version)
    co_return fail(Code::invalid, "a scan's Zarr is under /zarr/VERSION/, with the version's number");
  std::vector<std::string> key(path.begin() + kKeyStart, path.end());
  std::erase(key, "");  // Readers add a slash to a URL that ends in one.

  if (key.size() >= 2 && key[1] == "c") {
    Result<Reply> chunk = co_await send_chunk(call, *version, key);
    co_return chunk || chunk.error().code == Code::denied ? std::move(chunk) : refuse_read(chunk.error());
  }
  const auto level = key.size() == 2 ? whole_number<std::uint32_t>(key[0]) : std::nullopt;
  if ((key.size() == 1 || level) && key.back() == "zarr.json") {
    const auto found = co_await metadata(call, *version, level);
    if (!found && found.error().code != Code::denied) co_return refuse_read(found.error());
    if (const auto json = MT_CO_TRY(found)) co_return json_reply(*json);
  }
  co_return fail(Code::not_found, "this is OME-Zarr 0.5, which starts at zarr.json and has no such key");
}

}  // namespace microtome::gateway
