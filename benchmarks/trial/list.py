hint = lambda n: [("footprint.h", "(address, 0, 2)", f"(address, 0, {n})")]
REPEAT = "if (dense) Prefetches{tile.extent.voxels, footprints_[turn % 2].lines()}.issue_all();"
once = [("cut.cpp", REPEAT, "")]
near = [("cut.cpp", REPEAT, "if (dense) for (auto l : footprints_[turn % 2].lines()) __builtin_prefetch(tile.extent.voxels + l * 8);")]
early = [("sheet.cpp", "if (index % 2 == 0) ahead", "ahead")]
late = [("sheet.cpp", "if (index % 2 == 0) ahead.issue<1>();", ""), ("kernel-inl.h", "kStep / 8)", "kStep * 3 / 16)")]
# These two give wrong pixels, and bound what any cure could gain.
nomem = [("cut.cpp", "tiles_.push_back({.extent = extent});", "tiles_.push_back({.extent = {extent.id, extents[0].voxels}});"), ("cut.cpp", "    for (const Tile& tile : tiles_) {\n      if", "for (std::size_t i = 0; i < extents.size(); ++i) tiles_[i].extent = extents[i];\nfor (const Tile& tile : tiles_) { if"), ("cut.cpp", "      prefetch_ends(plane.type, extent.voxels);", "")]
tiny = [("sheet.cpp", "(std::size_t{8} * kPlaces[brick])", "(std::size_t{8} * kPlaces[brick] & 0x220)"), ("kernel-inl.h", "Sheet::kRow, Sheet::kLayer))),", "Sheet::kRow, Sheet::kLayer))) & hn::Set(kU32, 0x33F),")]
noends = [("cut.cpp", "      prefetch_ends(plane.type, extent.voxels);", ""), ("cut.cpp", "    look_ahead(0).issue_all();", "    for (std::size_t t = 0; t < 2 && t < turns_.size(); ++t) prefetch_ends(plane.type, tile_of(t).extent.voxels);\n look_ahead(0).issue_all();")]
V = {"base": [], "l1": hint(3), "l1once": hint(3) + once, "l2l1": near, "ntaonce": hint(0) + once,
     "l1early": hint(3) + once + early, "l1late": hint(3) + once + late, "l1noends": hint(3) + once + noends,
     "nomem": hint(3) + once + nomem, "tiny": hint(3) + once + tiny, "nomemtiny": hint(3) + once + nomem + tiny}

fixed = [("footprint.cpp", "offset_ = depths.offset(reach);", "")]
nta = [("footprint.h", "(address, 0, 3)", "(address, 0, 0)")]
phase = [("cut.cpp", "[](const Tile& tile) { return (tile.reach.low - INT16_MIN) >> 9; }", "[&](const Tile& tile) { return int((tile.reach.low + tile.reach.high) * 16 * depths.bricks_per_depth_ + 4112) % 32; }"), ("footprint.h", " private:", " public:")]
V = {"old": [], "new": [], "fixed": fixed, "nta": nta, "phase": phase, "late": late}
