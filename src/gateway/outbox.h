// What a WebSocket has yet to send, and in which order. It knows no sockets, threads or clocks.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "gateway/scrubber.h"
#include "gateway/slicer.h"

namespace microtome::gateway {

// Text goes first. Then panes take turns, message by message for tiles and slice by slice for pixels, and
// less urgent requests wait for all others. The versions of the slices that it starts never fall.
class Outbox {
 public:
  struct Message {
    std::string head;
    ByteView payload{};
    std::shared_ptr<const Parcel> parcel{};  // Keeps `payload` alive. Null for text.
    std::optional<Wanted> ends{};            // The request whose last message this is.
  };

  void add_text(std::string text) { texts_.push_back(std::move(text)); }
  // `head` is as first_head gives it. Pixels are sent `part_bytes` at a time.
  void add_slice(Wanted wanted, Parcel parcel, std::string head, std::size_t part_bytes);

  // Removes what is left of a slice. Pixels that have begun cannot be stopped.
  std::optional<Wanted> cancel(std::uint64_t id);
  void cancel_all();
  // Moves a slice to the foreground.
  void hurry(std::uint64_t id);
  // Once the binary messages so far add up to this many bytes, only slices in the foreground are sent. A
  // reader who raises it as they arrive keeps the rest out of the buffers on the way, where nothing can
  // overtake them.
  void allow_until(std::uint64_t bytes) { allowed_bytes_ = bytes; }
  // Removes a slice that has not begun, and is older than one that has. `next` never gives such a slice.
  std::optional<Wanted> take_outdated();
  std::optional<Message> next();

  [[nodiscard]] std::size_t texts() const { return texts_.size(); }
  // The highest version that it has begun to send.
  [[nodiscard]] std::uint64_t floor(const std::string& scan) const;

 private:
  struct Item {
    Wanted wanted;
    std::shared_ptr<const Parcel> parcel;
    std::string head;
    std::vector<ByteView> parts;  // At least one.
    std::size_t sent = 0;

    [[nodiscard]] bool holds_the_line() const { return sent > 0 && !parcel->tiles; }
  };
  using Items = std::list<Item>;

  [[nodiscard]] bool is_outdated(const Item& item) const;
  [[nodiscard]] Urgency urgency_of(std::uint32_t pane) const;
  Items::iterator choose();
  std::optional<Wanted> remove(Items::iterator item);

  std::deque<std::string> texts_;
  Items items_;  // The oldest first.
  std::array<std::uint64_t, kMaxPanes> served_at_{};
  std::uint64_t turn_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t allowed_bytes_ = UINT64_MAX;
  std::map<std::string, std::uint64_t> floors_;
  std::shared_ptr<const ScanInfo> described_;
};

// What a slice's first message starts with. With `inside` it visits every row of every plane of a slab, so
// keep that off the network threads.
std::string first_head(const Wanted& wanted, const Parcel& parcel, bool confirmed = true);
// The most that `inside` adds to it: two columns of five digits, each with a comma, for each row.
inline std::size_t inside_bytes(const Wanted& wanted) {
  return wanted.inside ? 12 * static_cast<std::size_t>(wanted.request.height) : 0;
}

}  // namespace microtome::gateway
