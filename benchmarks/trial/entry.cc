#include "geometry/cut.h"
#include <cstdlib>
using namespace microtome;
using namespace geometry;
extern "C" void variant_cut(const Cut& cut, std::span<ExtentView> e, Allowance a, Bytes& out, Progress& p) {
  p = cut.cut_tiles(e, a, out);
}
