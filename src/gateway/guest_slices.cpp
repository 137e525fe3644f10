#include "gateway/guest_slices.h"

#include "gateway/presentations.h"
#include "gateway/shared_cuts.h"

namespace microtome::gateway {

Async<Result<Parcel>> GuestSlices::cut(Commons& commons, std::shared_ptr<Readers> readers,
                                       std::uint64_t connection, SliceOrder order, std::string likeness) {
  const std::shared_ptr<User> user = readers->user();
  const auto cut_for = [&](std::uint64_t payer, SliceOrder each) {
    each.audience = commons.presentations->note_cut(user->account());
    return cut_slice(commons, readers, payer, std::move(each));
  };
  if (!viewed_ || viewed_->name != order.scan || viewed_->version < order.min_version) {
    Parcel parcel = MT_CO_TRY(co_await cut_for(connection, std::move(order)));
    if (parcel.slice.stats.extents > 0) viewed_ = parcel.slice.scan;
    co_return parcel;
  }
  // What this socket has left unread must not keep the others waiting for memory.
  SharedCuts::Cut for_all = std::bind_front(cut_for, commons.next_connection++);
  SharedCuts::IsCurrent is_current = std::bind_front(&User::confirm, user);
  Party party{user->account(), connection};
  co_return co_await commons.shared_cuts->get(std::move(party), std::move(likeness), std::move(order),
                                              std::move(for_all), std::move(is_current));
}

}  // namespace microtome::gateway
