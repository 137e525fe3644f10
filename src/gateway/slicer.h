// One slice's way through the gateway: its turn, its memory and its lane.
#pragma once

#include "gateway/commons.h"

namespace microtome::gateway {

struct SliceOrder {
  std::string scan;
  SliceRequest request;
  std::uint64_t min_version = 0;
  ops::Version opened{};  // As in Errand.
  Time asked_at = Clock::now();
  std::stop_token stop{};
  // As in SliceOptions. A slice that has been `replaced` is dropped if it has not begun and cannot be timely.
  std::uint8_t pane = 0;
  std::stop_token replaced{};
  // The request that this one replaced was dropped after it had waited for its turn. If this one waited as
  // long, it would be dropped too, and so on.
  bool has_waited = false;
  bool bulk = false;                             // It takes what viewers leave.
  std::optional<std::size_t> tile_part_bytes{};  // If set, the tiles are kept and not merged.
  // Encoding the slice will take this many further images, and so many bytes more.
  std::size_t copies = 0;
  std::size_t extra_bytes = 0;
  std::uint32_t audience = 1;          // As in SliceOptions.
  WhenBusy when_busy = WhenBusy::wait;  // Likewise.
  std::optional<ops::BoxOrder> box{};  // In place of `request`, with about so many voxels.
  std::size_t box_voxels = 0;
  std::shared_ptr<Budget::Lease> lease{};  // If set, it already holds the memory.
};

// A whole slice in the gateway's memory.
struct Parcel {
  std::shared_ptr<Budget::Lease> lease;  // Outlives the rest.
  Slice slice;
  std::shared_ptr<const ops::Tiles> tiles;
  Weight weight = Weight::light;
  Turns::Turn turn{};  // Of a bulk box.
};

// Only the scan can tell a thickness's planes and an automatic level. It is null if it has not been opened
// yet. The request may be invalid.
Weight weight_of(SliceRequest request, const ScanInfo* scan);

inline constexpr Duration kMemoryPatience = 2s;

// Grows the lease to `bytes`. Fails as `overloaded` if they have not come free by `until`.
Async<Result<>> wait_for_memory(Budget::Lease& lease, std::size_t bytes, Time until, std::stop_token stop);

// Fails as `overloaded` if no memory comes free for it within kMemoryPatience.
Async<Result<Parcel>> cut_slice(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                                SliceOrder order);

}  // namespace microtome::gateway
