// Which of a WebSocket's requests to cut next. It knows no sockets, threads or clocks.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/types.h"
#include "microtome/slice.h"

namespace microtome::gateway {

inline constexpr std::size_t kMaxPanes = 80;  // The viewer has 16 for each of four channels and an overlay.

// Requests are cut and sent in this order. The nodes too serve `bulk` last.
enum class Urgency : std::uint8_t { foreground, background, bulk };

struct Wanted {
  std::uint64_t id = 0;
  std::uint32_t pane = 0;
  std::string scan;
  SliceRequest request;
  std::uint64_t min_version = 0;
  bool inside = false;  // The header is to say which pixels are inside the scan.
  Urgency urgency = Urgency::foreground;
  WhenBusy when_busy = WhenBusy::wait;
  bool queued = false;                      // It neither replaces a waiting request nor is replaced.
  bool tiles = false;                       // The reader merges the slice.
  std::uint64_t serial = 0;                 // Its place among the socket's requests.
  std::optional<std::size_t> part_bytes{};  // Of tiles, in place of the socket's.
  std::optional<Vec3> focus{};              // The tiles that are nearest to this voxel are sent first.
  std::string likeness{};                   // Of a presentation's guest, as likeness_of gives it.

  Time arrived_at{};
  Time asked_at{};  // By the user, who may have waited before the reader sent it.

  static Result<Wanted> parse(const Json& message, Time now);
};

// Each pane has at most one request waiting and one being cut. A newer request replaces the waiting one,
// never the one being cut, so a reader who moves faster than slices arrive still sees slices.
// Queued requests wait beside those, in order, and have places of their own.
// Credit comes before work: nothing is cut for a reader who has not made room for it.
class Scrubber {
 public:
  static constexpr std::uint32_t kMaxHeld = 8;              // Slices being cut or sent.
  static constexpr std::size_t kMaxHeldBytes = 128 * kMiB;  // One slice alone may be larger.
  static constexpr std::uint32_t kMaxHeldQueued = 4;        // Twice as many for one that is hurried.
  static constexpr std::ptrdiff_t kMaxWaitingQueued = 32;

  // Each returns the waiting request that it has removed, if any. A full queue loses its oldest.
  std::optional<Wanted> want(Wanted wanted);
  std::optional<Wanted> cancel(std::uint64_t id);
  // Moves a request to the foreground if it is waiting, and returns its pane.
  std::optional<std::uint32_t> hurry(std::uint64_t id);
  // Returns a queued request that has failed to the head of the queue.
  void put_back(Wanted wanted) { waiting_.insert(waiting_.begin(), std::move(wanted)); }

  void grant(std::uint32_t slices) { credit_ += slices; }

  [[nodiscard]] bool waits(std::uint32_t pane) const {
    return std::ranges::count(waiting_, pane, &Wanted::pane) > 0;
  }

  // The request to start now, if any. Panes take turns, and the more urgent requests go first.
  std::optional<Wanted> next();
  // Each request from `next` ends with `failed`, or with `cut` and then `sent` or `unsent`.
  void failed(const Wanted& wanted);
  void cut(const Wanted& wanted) { cutting_.reset(wanted.pane); }
  void sent(const Wanted& wanted);
  void unsent(const Wanted& wanted);

 private:
  std::vector<Wanted> waiting_;  // In the order in which their panes began to wait.
  std::bitset<kMaxPanes> cutting_;
  std::uint64_t credit_ = 0;
  std::uint32_t held_ = 0;
  std::uint32_t held_queued_ = 0;
  std::size_t held_bytes_ = 0;
};

}  // namespace microtome::gateway
