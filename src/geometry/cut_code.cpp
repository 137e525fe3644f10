#include "geometry/cut_code.h"

#include "base/result.h"
#include "geometry/piece.h"

namespace microtome::geometry {
namespace {

// The fields, listed once for both directions.
void each_field(auto& shape, auto& request, auto visit) {
  [&](auto&... fields) {
    (visit(fields), ...);
  }(shape.dims, shape.type, shape.levels, request.origin, request.u, request.v, request.width, request.height,
    request.interp, request.fill, request.level, request.slab, request.samples, request.w, request.shift,
    request.with_centre);
}

}  // namespace

Result<> check_all_read(const ByteReader& in) {
  if (in.done()) return {};
  return fail(Code::invalid, "the request has parameters that this release does not know");
}

Bytes encode_cut(const Shape& shape, const SliceRequest& request) {
  Bytes out;
  each_field(shape, request, [&](const auto& field) { out.put(field); });
  // The first frame is cut as a 3-D scan is.
  const bool later_frame = request.frame != FrameIndex();
  if (later_frame || shape.kept != Shape().kept) out.put(shape.kept);
  if (later_frame)
    out.put(std::array{shape.time_points, shape.channels, request.frame.time, request.frame.channel});
  return out;
}

Result<Cut> decode_cut(ByteView code) {
  Shape shape;
  SliceRequest request;
  ByteReader in(code);
  each_field(shape, request, [&]<class T>(T& field) {
    field = static_cast<T>(in.get<std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T>>());
  });
  if (!in.done()) shape.kept = in.get<decltype(shape.kept)>();
  if (in.rest().size() >= 4 * sizeof(std::uint32_t)) {
    for (std::uint32_t* field :
         {&shape.time_points, &shape.channels, &request.frame.time, &request.frame.channel})
      *field = in.get<std::uint32_t>();
  }
  if (!in.ok() || request.interp > Interp::automatic || request.slab > SlabMode::mean)
    return fail(Code::invalid, "the slice's parameters are malformed");
  MT_TRY(check_all_read(in));
  return Cut::make(shape, request);
}

Bytes encode_divided_cut(Division division, ByteView code) {
  Bytes out;
  out.put(division);
  out.append(code);
  return out;
}

Result<Cut> decode_divided_cut(ByteView code) {
  ByteReader in(code);
  const auto division = in.get<Division>();
  const Cut cut = MT_TRY(decode_cut(in.rest()));
  if (division.side != 0 && !fits(cut.plane(), division))
    return fail(Code::invalid, "the slice cannot be cut by such cubes");
  return cut.divided(division);
}

}  // namespace microtome::geometry
