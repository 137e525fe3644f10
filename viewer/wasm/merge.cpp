// What the viewer's worker calls in the WebAssembly module. src/worker/merger.ts is the other side.
// A call that fails returns null or false, and `problem` then says why.
#include <algorithm>
#include <string>

#include "base/result.h"
#include "geometry/cut.h"
#include "geometry/cut_code.h"
#include "geometry/extent.h"
#include "geometry/reformat.h"

#define MT_EXPORT(name) extern "C" __attribute__((export_name(#name)))

namespace microtome {
namespace {

using geometry::Cut;

constexpr std::size_t kSlackBytes = 64;  // Canvas::merge reads this far past a tile.

Bytes input;  // The bytes that the next call works on.
std::string last_problem;
std::vector<geometry::Station> last_stations;

// One slice, from its first tile until its pixels have been copied out.
struct Merge {
  Merge(std::size_t image_bytes, std::byte blank) : image(image_bytes) {
    if (blank != std::byte{0}) std::ranges::fill(image.span(), blank);
  }
  virtual ~Merge() = default;
  virtual Result<std::uint32_t> add(ByteView tiles) = 0;
  virtual Result<> finish() = 0;

  Bytes image;
  std::vector<std::int32_t> inside;
};

template <class AnyCut>
struct MergeOf : Merge {
  explicit MergeOf(const AnyCut& from, std::byte blank = {})
      : Merge(from.image_bytes(), blank), cut(from), canvas(cut, image.span()) {}

  Result<std::uint32_t> add(ByteView tiles) override { return merge_tiles(canvas, tiles); }
  Result<> finish() override {
    inside = cut.inside_columns();
    return canvas.finish();
  }

  AnyCut cut;
  AnyCut::Canvas canvas;
};

// Cuts dense voxels with the steps that the cluster takes, so that the pixels are those it would give.
Result<std::unique_ptr<Merge>> cut_voxels(const geometry::Shape& shape, ByteView voxels,
                                          const SliceRequest& request) {
  auto merge = std::make_unique<MergeOf<Cut>>(MT_TRY(Cut::make(shape, request)));
  const geometry::Grid grid = geometry::grid_of(shape, 0);
  Bytes blob;
  Bytes tile;
  for (const ExtentId id : merge->cut.plan()) {
    blob.clear();
    tile.clear();
    geometry::encode_extent(shape.type, voxels, {.size = shape.dims}, grid.box(grid.cell(id)), blob);
    const geometry::ExtentView extent{id, MT_TRY(geometry::decode_extent(shape.type, blob.view())).data()};
    merge->cut.cut_tiles({&extent, 1}, tile);
    tile.spare(kSlackBytes);
    MT_TRY(merge->add(tile.view()));
  }
  return merge;
}

template <class T>
bool succeeded(const Result<T>& result) {
  if (!result) last_problem = result.error().message;
  return result.has_value();
}

}  // namespace

MT_EXPORT(problem) const char* problem() { return last_problem.c_str(); }

// Returns where to write the next call's bytes.
MT_EXPORT(reserve) std::byte* reserve_input(std::size_t bytes) {
  input.clear();
  input.spare(bytes + kSlackBytes);
  input.resize(bytes);
  return input.data();
}

// The input is a cut's code. The image starts with any content, or filled with `blank` if that is not 0.
MT_EXPORT(begin) Merge* begin_merge(bool curved, std::byte blank) {
  const auto begin = [blank](const auto& cut) -> Merge* {
    return succeeded(cut) ? new MergeOf(*cut, blank) : nullptr;
  };
  return curved ? begin(geometry::Reformat::decode(input.view()))
                : begin(geometry::decode_divided_cut(input.view()));
}

// The input is dense voxels. The result has all its tiles.
MT_EXPORT(resample)
Merge* resample(VoxelType type, std::uint32_t nx, std::uint32_t ny, std::uint32_t nz, double x, double y,
                double z, double ux, double uy, double uz, double vx, double vy, double vz,
                std::uint32_t width, std::uint32_t height, bool nearest) {
  auto merge = cut_voxels({{nx, ny, nz}, type}, input.view(),
                          {.origin = {x, y, z},
                           .u = {ux, uy, uz},
                           .v = {vx, vy, vz},
                           .width = width,
                           .height = height,
                           .interp = nearest ? Interp::nearest : Interp::automatic});
  return succeeded(merge) ? merge->release() : nullptr;
}

// The input is whole tiles, each after its header.
MT_EXPORT(add) bool add_tiles(Merge* merge) { return succeeded(merge->add(input.view())); }

MT_EXPORT(finish) bool finish_merge(Merge* merge) { return succeeded(merge->finish()); }

MT_EXPORT(pixels) const std::byte* pixels_of(const Merge* merge) { return merge->image.data(); }
MT_EXPORT(pixelBytes) std::size_t pixel_bytes_of(const Merge* merge) { return merge->image.size(); }
MT_EXPORT(inside) const std::int32_t* inside_of(const Merge* merge) { return merge->inside.data(); }
MT_EXPORT(end) void end_merge(Merge* merge) { delete merge; }

// The input is a lattice's three steps, and then a path's points. Returns how many stations there are.
MT_EXPORT(trace) std::size_t trace(double degrees) {
  const std::span vectors(reinterpret_cast<const Vec3*>(input.data()), input.size() / sizeof(Vec3));
  const auto line = geometry::Centreline::trace({{vectors[0], vectors[1], vectors[2]}}, vectors.subspan(3),
                                                geometry::Turn::of(degrees));
  if (!succeeded(line)) return 0;
  last_stations.assign(line->stations().begin(), line->stations().end());
  return last_stations.size();
}
MT_EXPORT(stations) const geometry::Station* stations() { return last_stations.data(); }

}  // namespace microtome

// The module has one thread, which ends with it, and its C++ library lacks this function.
extern "C" int __cxa_thread_atexit(void (* /*destroy*/)(void*), void* /*object*/, void* /*library*/) {
  return 0;
}
