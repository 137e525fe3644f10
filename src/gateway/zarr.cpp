// /v1/scans/NAME/zarr/VERSION/ is the stored voxels as an OME-Zarr image. Its group `real` is the same image
// with real values.
#include "formats/zarr/image.h"
#include "gateway/real_values.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

using formats::zarr::Image;

constexpr std::uint32_t kChunkSide = 2 * geometry::kExtentStep;  // So that a chunk reads few extents.
constexpr std::size_t kChunkVoxels = std::size_t{kChunkSide} * kChunkSide * kChunkSide;
// A chunk's real values, the same in the image's order, and their compressed form. The last two are whole
// even where the scan ends inside the chunk.
constexpr std::size_t kEncodingBytes = 3 * kChunkVoxels * sizeof(float);
constexpr std::size_t kKeyStart = 5;  // After /v1/scans/NAME/zarr/VERSION.

// One of a version's two images.
struct Group {
  std::uint64_t version = 0;
  bool real = false;

  [[nodiscard]] Image image(ScanInfo scan) const {
    if (real) scan.volume = with_real_values(scan.volume);
    return {scan, kChunkSide};
  }
};

template <class T>
std::optional<T> whole_number(const std::string& text) {
  T number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

// The key is LEVEL/c/ and the chunk's index.
Async<Result<Reply>> read_chunk(Call call, Group group, std::span<const std::string> key) {
  const auto number = [](const std::string& text) {
    return whole_number<std::uint32_t>(text).value_or(UINT32_MAX);
  };
  const std::uint32_t level = number(key[0]);
  std::vector<std::uint32_t> index;
  for (const std::string& text : key.subspan(2)) index.push_back(number(text));
  const auto select = [=](const ScanInfo& scan) -> Result<geometry::Selection> {
    const Image image = group.image(scan);
    const Box box = MT_TRY(image.box_of(level, index));
    return geometry::Selection{level, box.start, box.size, {1, 1, 1}, image.frame_of(index)};
  };
  const auto encode = [=](const Slice& read) -> Result<Reply> {
    const Image image = group.image(*read.scan);
    Bytes room;
    const ByteView voxels =
        group.real ? MT_TRY(real_values(read.scan->volume, read.pixels, room)) : read.pixels;
    const auto chunk = std::make_shared<Bytes>();
    MT_TRY(image.encode(level, MT_TRY(image.box_of(level, index)), voxels,
                        [&](const std::string&, const Bytes& coded) {
                          chunk->append(coded.view());  // An unread reply is charged only for its length.
                          return Result<>();
                        }));
    return Reply{.content_type = "application/octet-stream", .body = chunk->view(), .storage = chunk};
  };
  const ops::BoxOrder wanted{.version = group.version, .select = select, .bulk = true};
  SliceOrder order = MT_CO_TRY(co_await box_order(call, wanted, kChunkVoxels));
  order.extra_bytes = kEncodingBytes;
  co_return co_await read_box(call.commons, call.readers, call.connection, order, encode);
}

// Of the group, or else of a level.
Async<Result<Reply>> read_metadata(Call call, Group group, std::optional<std::uint32_t> level) {
  const ScanInfo scan = MT_CO_TRY(co_await call.open())->record.info;
  MT_CO_TRY(ops::require_version(scan, group.version));
  if (level >= scan.levels) co_return error_reply({Code::not_found, "the image has no such level"});
  co_return json_reply(level ? group.image(scan).array_v3(*level) : group.image(scan).group_v3());
}

}  // namespace

bool names_zarr(const std::vector<std::string>& path) {
  return path.size() > 3 && path[0] == "v1" && path[1] == "scans" && path[3] == "zarr";
}

Async<Result<Reply>> read_zarr(Call call) {
  const std::vector<std::string>& path = call.request.path;
  const auto version =
      path.size() >= kKeyStart ? whole_number<std::uint64_t>(path[kKeyStart - 1]) : std::nullopt;
  if (!version)
    co_return fail(Code::invalid, "a scan's Zarr is under /zarr/VERSION/, with the version's number");
  const auto expected = call.request.params.number<std::uint64_t>("version");
  MT_CO_TRY(call.request.params.finish());
  if (expected && expected != version)
    co_return fail(Code::conflict, "this is the Zarr of version {}, not {}", *version, *expected);
  std::vector<std::string> key(path.begin() + kKeyStart, path.end());
  std::erase(key, "");  // Readers add a slash to a URL that ends in one.
  const Group group{*version, !key.empty() && key.front() == kRealValuesGroup};
  if (group.real) key.erase(key.begin());

  Result<Reply> reply;
  const auto level = key.size() == 2 ? whole_number<std::uint32_t>(key[0]) : std::nullopt;
  if (key.size() >= 2 && key[1] == "c") {
    reply = co_await read_chunk(call, group, key);
  } else if ((key.size() == 1 || level) && key.back() == "zarr.json") {
    reply = co_await read_metadata(call, group, level);
  } else {
    co_return fail(Code::not_found, "this is OME-Zarr 0.5, which starts at zarr.json and has no such key");
  }
  if (reply || (reply.error().code != Code::not_found && reply.error().code != Code::conflict))
    co_return reply;
  Reply gone = error_reply(reply.error());
  // Readers take 404 for zeros, those in Java do so with 410 too, and TensorStore retries 409 for minutes.
  gone.status = 422;
  co_return gone;
}

}  // namespace microtome::gateway
