#include "ops/reformat.h"

#include <deque>

namespace microtome::ops {
namespace {

using geometry::Reformat;

constexpr std::size_t kMostTraced = 8;

// A traced reformat takes up to 1.2 MB, so an ask that waits holds only its code. Each thread keeps the few
// that it traced last.
const Result<Reformat>& recall(const std::string& code, bool& traced) {
  thread_local std::deque<std::pair<std::string, Result<Reformat>>> recent;
  for (const auto& [known, reformat] : recent) {
    if (known == code) return reformat;
  }
  traced = true;
  if (recent.size() == kMostTraced) recent.pop_back();
  return recent.emplace_front(code, Reformat::decode(bytes_of(code))).second;
}

}  // namespace

// A client refuses a bad path before it asks. If one comes all the same, it crosses no extent.
Result<Leaf> ReformatJob::leaf(ByteView parameters) {
  const Reformat::Outline outline = MT_TRY(Reformat::outline(parameters));
  const auto cut = [outline, code = std::string(text_of(parameters))](
                       std::span<geometry::ExtentView> extents, geometry::Allowance allowance, Bytes& out) {
    bool traced = false;
    geometry::Progress progress{.tiles = extents.size()};
    if (const Result<Reformat>& reformat = recall(code, traced)) {
      progress = reformat->cut_tiles(extents, allowance, out);
    } else {
      for (const geometry::ExtentView& extent : extents) out.put(wire::Answer{extent.id, 0});
    }
    if (traced) progress.work += outline.trace_work;
    return progress;
  };
  return Leaf{.type = outline.type, .work = outline.tile_work, .on_voxels = cut};
}

}  // namespace microtome::ops
