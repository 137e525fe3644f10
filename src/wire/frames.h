// What travels on a connection, as docs/protocol.md describes it. Every `parse` takes untrusted bytes.
//
// Frames only ever gain fields, at the end of their fixed part. A reader skips those that it does not know,
// and takes zero for those that the sender did not know.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "wire/rpc.h"

namespace microtome::wire {

// Programs of different versions refuse each other. Raise kRevision instead.
inline constexpr std::uint32_t kProtocolVersion = 3;

enum class Kind : std::uint8_t {
  hello,    // The caller's first frame.
  refused,  // The node's last frame, with the reason.
  ping,
  pong,  // Answers a hello or a ping, and shows that a slow call is alive.
  call,
  reply,
  failure,  // Ends a call or an ask.
  ask,
  cancel,         // An ask's number. The node ends that ask at once.
  answers,        // An Answers, then an Answer and its bytes for each of some extents.
  caller,         // On a shared connection, precedes each call and ask.
  leaving = 128,  // The node will soon stop. It still answers, but the other holders are to be asked first.
  last,           // The node kept one of the client's slices waiting. The body is a Lag.
  vote,           // A number, which is the strain that a viewer wants. See flow::MeanStrain.
};

// Kinds from 128 up are for notices, which a peer that does not know them skips. Any other new kind would
// close the connection, so it is sent only to a peer whose revision has it.
inline bool is_unknown_notice(Kind kind) { return kind > Kind::vote; }

// A frame is 24 bits of length, 8 bits of kind, and the body.
inline constexpr std::size_t kHeaderBytes = 4;

// Appends a frame whose body is whatever is added to `out` while this lives.
class Frame {
 public:
  Frame(Bytes& out, Kind kind) : out_(out), start_(out.size()), kind_(kind) { out.put(std::uint32_t{0}); }
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame() {
    const std::size_t length = out_.size() - start_ - kHeaderBytes;
    MT_CHECK(length < 1U << 24);
    out_.patch(start_, static_cast<std::uint32_t>(length | static_cast<std::size_t>(kind_) << 24));
  }

 private:
  Bytes& out_;
  std::size_t start_;
  Kind kind_;
};

// One frame whose body is a number, such as the ask to cancel.
Bytes number_frame(Kind kind, std::uint32_t number = 0);

struct Pong {
  std::uint32_t number = 0;  // Of the ping that it answers, or 0.
  Revision revision = kRevision;
  bool rushed = false;                // As `in_rush` says on the node.
  std::uint8_t mean_lag_percent = 0;  // This and the next are as in Answers.
  std::uint8_t stolen_percent = 0;

  [[nodiscard]] Bytes frame(std::size_t padding_bytes = 0) const;
  static Pong parse(ByteView body);
};

// The body of `call` and, with no method, of `reply`.
struct Call {
  std::uint32_t id = 0;
  std::string method;
  Message message;

  // Fails as `invalid`, appending nothing, past kMaxMessageBytes.
  Result<> append_to(Bytes& out, Kind kind) const;
  static Result<Call> parse(ByteView body);
};

// The body of `failure` and `refused`.
struct Failure {
  std::uint32_t id = 0;
  Error error;

  void append_to(Bytes& out, Kind kind = Kind::failure) const;
  static Result<Failure> parse(ByteView body);
};

// What a node is to do with each extent. It is the same in all of a job's asks.
struct Order {
  std::string operation;
  std::string parameters;  // Bytes that only the operation can read.
  std::string scan;
  std::uint64_t nonce = 0;
  std::shared_ptr<const Caller> caller{};  // On a shared connection.
  Revision needs = 0;       // A node of an earlier revision refuses the ask, and the other holder is asked.
  bool background = false;  // It takes what viewers leave.
};

// What a node is to do about a crowd. An ask's popularity is how many like it other clients make in a second.
struct Spreading {
  // From this popularity a holder declines the whole ask, unless it is 0. A caching node borrows from it.
  std::uint32_t threshold = 0;
  // Only for a caching node: two different holders of each extent, of which it asks the first if it can.
  std::vector<std::array<NodeId, 2>> lenders;
  // Empty, or for each of those the caching node that borrows it first. Any other asks that node.
  std::vector<NodeId> relays{};
};

// What a client tells a node with an ask, about earlier ones.
struct Remarks {
  // Slices that the client has dropped because the cluster was busy. It tells each drop to one node.
  std::uint16_t dropped = 0;
  std::optional<std::uint8_t>
      lag_percent{};  // Of the node's asks since the last such remark. See flow::MeanLag.
};

// Some of a job's extents, put to one node. It is also the credit: the node sends one answer for each and no
// more.
struct Ask {
  enum class Mode : std::uint8_t {
    may_decline,  // The other holder can be asked for what a slow disk would deliver late.
    must_answer,
    prefetch,  // Read the extents into the cache at low priority, and send nothing.
  };

  // In one ask. So its frame is short enough for any token, and any node has room for it.
  static constexpr std::size_t kMaxExtents = 16384;

  std::uint32_t id = 0;
  Mode mode = Mode::may_decline;
  Order order;
  std::vector<ExtentId> extents;
  Remarks remarks{};
  Spreading spreading{};

  static void append(Bytes& out, std::uint32_t id, Mode mode, const Order& order,
                     std::span<const ExtentId> extents, const Remarks& remarks = {},
                     const Spreading& spreading = {});
  static Result<Ask> parse(ByteView body);
};

// The start of an `answers` frame.
struct Answers {
  std::uint32_t ask = 0;
  std::uint8_t head_bytes = sizeof(Answers);  // Where the first Answer starts.
  std::uint8_t last = 0;                      // Not 0 if nothing more will come for this ask.
  std::uint16_t busy_percent = 0;  // How much of its time the node's thread has lately spent working.
  std::uint32_t held_us = 0;       // From the ask's arrival until this frame was made.
  std::uint32_t work_us = 0;       // The end of that time, which went into making the frame.
  std::uint32_t read_us = 0;     // The start of that time, until its extents were read. 0 if all were cached.
  std::uint32_t queued_us = 0;   // How long the ask lay in the socket, and then waited for its latest turn.
  std::uint32_t popularity = 0;  // Of the ask. See Spreading.
  std::uint8_t mean_lag_percent = 0;    // Of what all clients have told the node. See flow::MeanLag.
  std::uint8_t disks_busy_percent = 0;  // This and the next are a flow::Poll.
  std::uint16_t strain = 0;
  std::uint8_t stolen_percent = 0;  // Of its machine's time, lately, by the host of that.
  std::array<std::uint8_t, 3> unused{};

  static Result<Answers> parse(ByteView body);
};

// Precedes each extent's bytes in an `answers` frame.
struct Answer {
  // Two lengths stand for an extent that is declined. No bytes follow them.
  static constexpr std::uint32_t kMissing = 0xFFFFFFFF;
  static constexpr std::uint32_t kLate = 0xFFFFFFFE;

  ExtentId extent = 0;
  std::uint32_t bytes = 0;
};

}  // namespace microtome::wire
