#include "geometry/coarsen.h"

#include "geometry/lattice.h"
#include "geometry/plane.h"
#include "geometry/pyramid.h"

namespace microtome::geometry {
namespace {

constexpr std::uint32_t kMostFactor = 4;
constexpr std::uint32_t kLeastSide = 128;  // The longer one, in pixels.

}  // namespace

SliceRequest coarsened(const SliceRequest& request, std::uint32_t factor) {
  SliceRequest coarse = request;
  coarse.origin = request.origin + ((request.u + request.v) * ((factor - 1) / 2.0));
  coarse.u = request.u * factor;
  coarse.v = request.v * factor;
  coarse.width = (request.width + factor - 1) / factor;
  coarse.height = (request.height + factor - 1) / factor;
  return coarse;
}

std::uint32_t coarsen(const ScanInfo& scan, SliceRequest& request) {
  std::uint32_t factor = kMostFactor;
  while (factor > 1 && std::max(request.width, request.height) / factor < kLeastSide) factor /= 2;
  // Whether a request is valid must not depend on the load.
  if (factor == 1 || request.curve || !Plane::make(shape_of(scan), request)) return 1;
  SliceRequest coarse = coarsened(request, factor);
  coarse.level = std::max(request.level, automatic_level(scan, coarse));
  if (!Plane::make(shape_of(scan), coarse)) return 1;
  request = coarse;
  return factor;
}

}  // namespace microtome::geometry
