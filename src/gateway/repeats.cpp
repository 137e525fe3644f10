#include "gateway/repeats.h"

namespace microtome::gateway {
namespace {

bool is_one_sample(const SliceRequest& request) {
  return request.width == 1 && request.height == 1 && request.slab == SlabMode::none && !request.curve;
}

}  // namespace

// The copy holds no lease and no pooled image, which may be far larger than its pixel.
void Repeats::keep(const Wanted& wanted, const Parcel& parcel) {
  if (!is_one_sample(wanted.request)) return;
  const auto bytes =
      std::make_shared<std::vector<std::byte>>(parcel.slice.pixels.begin(), parcel.slice.pixels.end());
  Parcel copy{.slice = parcel.slice};
  copy.slice.storage = std::shared_ptr<std::byte>(bytes, bytes->data());
  copy.slice.pixels = *bytes;
  copy.slice.cluster_busy = copy.slice.out_of_turn = false;
  if (parcel.tiles) {
    for (const ByteView part : parcel.tiles->parts) bytes->insert(bytes->end(), part.begin(), part.end());
    copy.tiles = std::make_shared<ops::Tiles>(ops::Tiles{.cut = parcel.tiles->cut, .parts = {*bytes}});
  }
  answers_.insert_or_assign(wanted.pane, std::pair(wanted, std::move(copy)));
}

const Parcel* Repeats::find(const Wanted& wanted) const {
  const auto found = answers_.find(wanted.pane);
  if (found == answers_.end()) return nullptr;
  const auto& [asked, answer] = found->second;
  const auto fields = [](const Wanted& each) {
    const SliceRequest& request = each.request;
    return std::tie(each.scan, each.tiles, request.origin, request.u, request.v, request.interp, request.fill,
                    request.level, request.frame);
  };
  return is_one_sample(wanted.request) && fields(asked) == fields(wanted) ? &answer : nullptr;
}

}  // namespace microtome::gateway
