#include "ops/slice.h"

#include <dlfcn.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

namespace microtome::ops {
namespace {

struct Variant {
  std::string name;
  void (*cut)(const geometry::Cut&, std::span<geometry::ExtentView>, geometry::Allowance, Bytes&, geometry::Progress&);
  long ns = 0, tiles = 0;
};
struct Variants : std::vector<Variant> {
  const char* dir = getenv("MT_VARIANTS");
  Variants() {
    if (dir)
      for (auto& f : std::filesystem::directory_iterator(dir))
        if (f.path().extension() == ".so")
          push_back({f.path().stem(), (decltype(Variant::cut))dlsym(dlopen(f.path().c_str(), RTLD_LAZY), "variant_cut")});
  }
  void save() {
    std::ofstream out(fmt::format("{}/times-{}", dir, getpid()));
    for (auto& v : *this) out << v.name << ' ' << v.ns << ' ' << v.tiles << '\n';
  }
};


geometry::Shape shape_of(const Version& version) { return geometry::shape_of(version->record.info); }

// Nobody waits for a read-ahead, so there is none for a plane that is not valid or takes long to plan.
std::vector<ExtentId> extents_ahead(const Version& version, const SliceRequest& request) {
  const auto cut = geometry::Cut::make(shape_of(version), request);
  if (!cut) return {};
  geometry::Planner planner = cut->planner();
  return planner.advance(4 * geometry::kStepWork) ? planner.finish() : std::vector<ExtentId>();
}

}  // namespace

Bytes SliceJob::parameters_of(const Version& version, const SliceRequest& request) {
  return geometry::encode_cut(shape_of(version), request);
}

Result<Leaf> SliceJob::leaf(ByteView parameters) {
  const geometry::Cut cut = MT_TRY(geometry::decode_cut(parameters));
  static Variants variants;
  static std::minstd_rand random(getpid());
  if (!variants.empty()) {
    if (random() % 100 == 0) variants.save();
    return Leaf{.type = cut.type(), .work = cut.tile_samples(),
                .on_voxels = [cut](std::span<geometry::ExtentView> extents, geometry::Allowance allowance, Bytes& out) {
                  static Variant* v;
                  if (!v || random() % 4 == 0) v = &variants[random() % variants.size()];
                  geometry::Progress made;
                  const Time start = Clock::now();
                  v->cut(cut, extents, allowance, out, made);
                  const long ns = (Clock::now() - start) / 1ns;
                  if (ns < 50000 + 9000 * (long)made.tiles) v->ns += ns, v->tiles += made.tiles;
                  return made;
                }};
  }
  return Leaf{.type = cut.type(),
              .work = cut.tile_samples(),
              .on_voxels = [cut](std::span<geometry::ExtentView> extents, geometry::Allowance allowance,
                                 Bytes& out) { return cut.cut_tiles(extents, allowance, out); }};
}

std::vector<ExtentId> SliceJob::begin(std::span<const ExtentId> listed) {
  const std::optional<SliceRequest> next = listener_->on_begin(request_);
  if (!next) return {};
  // Exact up to a million extents. Beyond that, a few are not read ahead.
  const std::size_t mask = std::bit_ceil(std::min(geometry::extent_count(shape_of(version())), 1U << 20)) - 1;
  std::vector<bool> is_listed(mask + 1);
  for (const ExtentId extent : listed) is_listed[extent & mask] = true;
  std::vector<ExtentId> extents = extents_ahead(version(), *next);
  std::erase_if(extents, [&](ExtentId extent) { return is_listed[extent & mask]; });
  return extents;
}

ReadAheadJob::ReadAheadJob(const Version& version, const SliceRequest& request, double share)
    : VersionJob(version, SliceJob::kName, SliceJob::parameters_of(version, request).view()),
      request_(request),
      share_(share) {}

std::vector<ExtentId> ReadAheadJob::begin(std::span<const ExtentId> /*listed*/) {
  constexpr std::uint64_t kSteps = 1024;
  std::vector<ExtentId> extents = extents_ahead(version(), request_);
  std::erase_if(extents, [&](ExtentId extent) {
    return static_cast<double>(mix64(extent) % kSteps) >= share_ * kSteps;
  });
  return extents;
}

}  // namespace microtome::ops
