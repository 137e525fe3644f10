// The slices of one WebSocket, from a reader's requests to the outbox.
#pragma once

#include "gateway/guest_slices.h"
#include "gateway/outbox.h"
#include "gateway/repeats.h"

namespace microtome::gateway {

// Use it on the socket's thread.
class Panes {
 public:
  // It owns the panes and the outbox.
  class Socket {
   public:
    virtual ~Socket() = default;
    // The socket lives until the work has ended.
    virtual void spawn(Async<> work) = 0;
    virtual void send_error(const Error& error, Json fields) = 0;
    // Sends the outbox's next message, unless one is on its way.
    virtual void write() = 0;
    // A function that any thread may call, to drop the connection.
    virtual std::function<void()> dropper() = 0;
  };

  // `part_bytes` is as the reader's hello has it.
  Panes(Socket& socket, Outbox& outbox, Commons& commons, std::shared_ptr<User> user,
        std::uint64_t connection, std::optional<std::size_t> part_bytes);

  // The reader's messages. Call `advance` after each.
  void want(const Json& message);
  void grant(std::uint32_t slices) { scrubber_.grant(slices); }
  void cancel(std::uint64_t id);
  void hurry(std::uint64_t id);

  // The request's last message has been written.
  void sent(const Wanted& wanted) { scrubber_.sent(wanted); }
  // Starts whatever can start now.
  void advance(bool behind_slice = false);
  // Stops the cuts, and starts no more.
  void stop();

 private:
  // A pane's latest request to have been started.
  struct Cutting {
    std::uint64_t id = 0;
    std::stop_source stop{std::nostopstate};
    bool bulk = false;
    std::optional<Urgency> again{};  // It has been stopped, and is to be put back with this urgency.
    std::stop_source replaced{std::nostopstate};  // Stopped when a newer request waits for the pane.
  };

  [[nodiscard]] std::uint64_t floor_for(const Wanted& wanted) const;
  [[nodiscard]] std::string head_for(const Wanted& wanted, const Parcel& parcel) const;
  [[nodiscard]] const Parcel* last_answer(const Wanted& wanted) const;
  bool repeat_at_once(const Wanted& wanted);
  Async<Result<Parcel>> fetch(const Wanted* wanted, std::stop_token stop);
  Async<> cut(Wanted wanted, std::stop_token stop);
  void pass_over(const Wanted& wanted);
  void answer_error(const Wanted& wanted, const Error& error);

  Socket& socket_;
  Outbox& outbox_;
  Commons& commons_;
  const std::shared_ptr<Readers> readers_;
  const std::uint64_t connection_;
  std::optional<std::size_t> part_bytes_;
  Scrubber scrubber_;
  std::array<std::uint64_t, kMaxPanes> newest_{};  // The serial of each pane's newest request.
  std::array<Cutting, kMaxPanes> cutting_;
  std::bitset<kMaxPanes> dropped_;  // The panes whose last cut was dropped as too late.
  Repeats repeats_;
  std::optional<GuestSlices> guest_slices_;  // If the token is a presentation's.
  bool stopped_ = false;
};

}  // namespace microtome::gateway
