#include "render/picture.h"

#include "render/caster.h"
#include "render/layer_code.h"
#include "render/warp.h"

namespace microtome::render {
namespace {

Shadow shadow_of_cells(const Scene& scene, const Box& cells) {
  return scene.shadow_of(scene.region_of(cells));
}

}  // namespace

Picture::Picture(const Scene& scene)
    : scene_(scene), cubes_(scene.cubes()), states_(cubes_.size()), layer_(scene, scene.window()) {
  for (std::size_t cube = 0; cube < cubes_.size(); ++cube) states_[cube].owed = scene.cells_of(cubes_[cube]);
}

Result<> Picture::add(std::size_t cube, ByteView piece) {
  const Box& box = cubes_.at(cube);
  ByteReader in(piece);
  const Cells cells = MT_TRY(Cells::get(in, box));
  const bool folded = is_folded(scene_, box, cells);
  const std::vector<Dims> order = folded ? std::vector<Dims>() : scene_.in_depth_order(box, cells);
  std::vector<ByteView> codes;
  if (folded) codes.push_back(MT_TRY(take_layer(scene_, shadow_of_cells(scene_, box), in)));
  for (const Dims& cell : order)
    codes.push_back(MT_TRY(take_layer(scene_, shadow_of_cells(scene_, {cell, {1, 1, 1}}), in)));
  if (!in.done()) return fail(Code::damaged, "a piece of a 3-D view is too long");

  State& state = states_[cube];
  if ((state.owed & cells).empty()) return {};
  state.owed -= cells;
  if (!scene_.shaded()) {
    put_code_behind(layer_, shadow_of_cells(scene_, box), Precision::rounded, codes[0]);
  } else if (folded) {
    state.layer = Bytes(codes[0]);
  }
  for (std::size_t index = 0; index < order.size(); ++index)
    state.by_cell.try_emplace(order[index], codes[index]);
  fold_ready();
  return {};
}

void Picture::fold_ready() {
  for (; !whole(); ++folded_) {
    State& state = states_[folded_];
    const bool hidden = hides(scene_, layer_, scene_.region_of(cubes_[folded_]));
    if (!hidden && !state.owed.empty()) return;
    if (!hidden && scene_.shaded()) fold(cubes_[folded_], state);
    state = {.hidden = hidden};
  }
}

// A cube that came by the extent is folded and coded as one node would have done it.
void Picture::fold(const Box& cube, const State& state) {
  const Shadow shadow = shadow_of_cells(scene_, cube);
  if (!state.layer.empty()) return put_code_behind(layer_, shadow, Precision::rounded, state.layer.view());
  Layer layer(scene_, shadow);
  for (const Dims& cell : scene_.in_depth_order(cube, scene_.cells_of(cube))) {
    put_code_behind(layer, shadow_of_cells(scene_, {cell, {1, 1, 1}}), Precision::exact,
                    state.by_cell.at(cell).view());
  }
  Bytes code;
  put_layer(layer, Precision::rounded, code);
  put_code_behind(layer_, shadow, Precision::rounded, code.view());
}

void Picture::finish(std::span<std::byte> image) const {
  MT_CHECK(whole() && image.size() == scene_.image_bytes());
  warp(scene_, layer_, image);
}

}  // namespace microtome::render
