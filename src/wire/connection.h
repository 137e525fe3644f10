// Frames over one socket, on one loop's thread. Connections share their thread's buffers, and keep
// only an unfinished frame and what the socket would not take.
#pragma once

#include <limits>
#include <memory>

#include "wire/dialler.h"
#include "wire/frames.h"
#include "wire/loop.h"
#include "wire/tls.h"

namespace microtome::wire {

// Whoever handles a connection's frames.
class Session {
 public:
  virtual ~Session() = default;
  // At least 64 readable bytes follow `body`. An error closes the connection.
  virtual Result<> on_frame(Kind kind, ByteView body) = 0;
  // The backlog has all gone to the socket.
  virtual void on_drained() {}
  // It has no work left, and nothing to send.
  [[nodiscard]] virtual bool idle() const { return true; }
};

class Connection {
 public:
  // The owner may destroy the connection in on_closed, and in no other of these calls.
  class Owner : public Session {
   public:
    // The other machine has accepted a connection that `open` began. Its process may not be running.
    virtual void on_connected() {}
    // The node runs, and has this connection's handshake in its queue. It says so every kKnockInterval.
    virtual void on_queued() {}
    // Other bytes came, perhaps less than a frame.
    virtual void on_heard(std::size_t bytes) = 0;
    // Called once, from the loop and never from within another call to the connection.
    virtual void on_closed(const Error& reason) = 0;
  };

  // An accepted connection on its way to a loop.
  struct Parcel {
    Fd socket;
    std::unique_ptr<Tls> tls;
    Bytes undelivered{};  // Frames that have been read.
    Bytes unsent{};
  };

  // With an empty `socket`, it waits for `open` to supply one. Without `tls` it is plain.
  Connection(Loop& loop, Fd socket, std::unique_ptr<Tls> tls, Owner& owner);
  ~Connection();

  // Connects to `peer` and says hello. Frames may be sent at once. It never blocks, and a failure to
  // connect comes through on_closed.
  static std::unique_ptr<Connection> open(Loop& loop, const Peer& peer, const TlsContext& tls, Hello hello,
                                          Owner& owner, Packets packets = Packets::full);

  // Takes whole frames, and never blocks. The caller bounds the backlog.
  void send(ByteView frames);
  [[nodiscard]] std::size_t backlog() const { return unsent_.size() - sent_; }

  // Reads at most this much at a time. 0 stops reading.
  void limit_reads(std::size_t bytes = std::numeric_limits<std::size_t>::max());
  void limit_frames(std::size_t bytes) { max_frame_bytes_ = bytes; }
  void yield_link(bool yields);  // See wire::yield_link.
  void close(Error reason);
  // Moves an accepted connection to another loop. Close it, and call `pack` in on_closed. On the other loop,
  // make a connection of the parcel's socket and TLS, and `resume` that with the rest.
  Parcel pack();
  void resume(Bytes undelivered, ByteView unsent);
  // On a server: how long the bytes that were last read had lain in the socket.
  [[nodiscard]] Duration unread_for() const { return unread_for_; }
  [[nodiscard]] Loop& loop() const { return loop_; }

  static constexpr std::size_t kMaxFrameBytes = kMaxMessageBytes + (4 * kKiB);

 private:
  // A step of a client's handshake. With no input it is the first.
  struct Step {
    Bytes from_peer;
    Bytes to_peer;
    Bytes plain;
    std::optional<Result<>> outcome;
  };

  void adopt(Fd socket);
  void on_dialled(Result<Fd> socket);
  Result<> receive();
  void queue_step(ByteView from_peer);
  static void run_queued_steps();
  Result<> finish_step();
  Result<> on_decrypted(std::size_t count, Bytes& plain);
  Result<> deliver(Bytes& plain);
  void encrypt(ByteView frames);
  void write(ByteView bytes);
  std::size_t write_some(ByteView bytes);
  void drain();

  Loop& loop_;
  Owner& owner_;
  Fd socket_;
  std::unique_ptr<Tls> tls_;
  std::unique_ptr<Dialler> dialler_;
  std::unique_ptr<Event> readable_;  // Both are null until there is a socket.
  std::unique_ptr<Event> writable_;
  Event closing_;
  std::unique_ptr<Step> step_;  // While there is one, nothing is read or encrypted.
  Event stepping_;
  const Time opened_at_ = Clock::now();
  Duration unread_for_{};
  Bytes partial_;  // The start of the next frame.
  Bytes early_;    // What is sent before the handshake ends.
  Bytes unsent_;
  std::size_t sent_ = 0;  // Of `unsent_`.
  std::size_t read_limit_ = std::numeric_limits<std::size_t>::max();
  std::size_t max_frame_bytes_ = kMaxFrameBytes;
  std::optional<Error> closed_;
};

}  // namespace microtome::wire
