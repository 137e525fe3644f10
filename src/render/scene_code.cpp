#include "render/scene_code.h"

#include "geometry/cut_code.h"

namespace microtome::render {
namespace {

// The fields, listed once for both directions. The structs have padding, and none of these has.
void each_field(auto& shape, auto& request, auto visit) {
  [&](auto&... fields) { (visit(fields), ...); }(
      shape.dims, shape.type, shape.levels, shape.kept, shape.time_points, shape.channels, shape.frame,
      request.mode, request.level, request.clip, request.axis, request.phases, request.row_step, request.step,
      request.width, request.height, request.origin, request.u, request.v, request.low, request.scale,
      request.table, request.to_eye, request.flat, request.diffuse, request.specular);
}

}  // namespace

Bytes encode_scene(const geometry::Shape& shape, const RenderRequest& request) {
  Bytes out;
  each_field(shape, request, [&](const auto& field) { out.put(field); });
  return out;
}

Result<Scene> decode_scene(ByteView code) {
  geometry::Shape shape;
  RenderRequest request;
  ByteReader in(code);
  each_field(shape, request, [&]<class T>(T& field) { field = in.get<T>(); });
  if (!in.ok() || shape.frame >= shape.frames())
    return fail(Code::invalid, "the 3-D view's parameters are malformed");
  MT_TRY(geometry::check_all_read(in));
  return Scene::make(shape, request);
}

}  // namespace microtome::render
