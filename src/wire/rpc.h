// Calls between processes: everything except the tile stream.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/json.h"
#include "base/types.h"
#include "wire/rights.h"

namespace microtome::wire {

// What a node of any release says in its refusal of another release's caller.
inline constexpr std::string_view kOtherProtocol = " speaks protocol ";

inline constexpr std::size_t kMaxMessageBytes = 8 * kMiB;

// Counts the additions to the protocol: fields, flags, kinds, operations and methods. Each side tells its own
// when a connection opens, and any two work together. docs/protocol.md says how to add something.
using Revision = std::uint16_t;
inline constexpr Revision kRevision = 7;
// A call's field for the least revision that may answer it. Set it with any new field that changes the
// answer.
inline constexpr const char* kNeedsRevision = "needs_revision";
// Fails as `unavailable` if this program is older, since another node may not be.
Result<> check_revision(std::uint64_t needed);

// What opens a connection.
struct Hello {
  static constexpr std::size_t kPathTestBytes = 2 * kKiB;

  NodeId node = kAnyNode;
  std::string token;
  // Each call and ask names its own caller. The token, good or not, only decides how soon the node stops
  // treating the connection as a stranger's.
  bool shared = false;
  bool tests_path = false;  // The node pads its answer, which then arrives only if full packets do.
  Revision revision = kRevision;
  bool calls_only = false;  // No ask will follow, so the node keeps the connection off its serving threads.

  void append_to(Bytes& out) const;
  static Result<Hello> parse(ByteView body);
};

// Whom a call or an ask on a shared connection is for.
struct Caller {
  static constexpr std::size_t kMaxOriginBytes = 160;

  std::string token;
  std::string origin;  // Where the gateway says that they are.

  void append_to(Bytes& out) const;
  static Result<Caller> parse(ByteView body);
};

struct Message {
  Json fields = Json::object();
  Bytes data;
  std::shared_ptr<const Caller> caller{};  // Of a request on a shared connection.
};

// Whom to call. A connection is refused if the node at the address has another id.
struct Peer {
  NodeId id = kAnyNode;
  std::string address;  // host:port
};

// What a node says to a caller whose token it cannot vouch for.
std::unexpected<Error> token_in_doubt();

// With a `ca_pem`, connections are TLS 1.3 and the server's certificate must come from that authority.
// Without one they are plain, and only loopback addresses are allowed. Only servers need a certificate.
struct Credentials {
  std::string token;
  std::string ca_pem;
  std::string cert_pem;
  std::string key_pem;
  std::string ticket_secret;  // Servers that share one resume each other's TLS sessions.
  bool shared = false;        // As in Hello.

  [[nodiscard]] Hello hello() const { return {kAnyNode, token, shared}; }
};

// What an Rpc's connections show of how far and how busy the nodes are.
struct Delays {
  Duration round_trip{};  // The quickest on any open connection.
  Time queued_until;   // A node has said that handshakes are queueing, and will have said so again by then.
  Time awaited_until;  // Such a queue, or a handshake's progress, explains any silence until then.
};

// The calling side. Thread-safe. Keeps one connection to each peer while it is in use. A refused or
// broken connection, or a timeout, fails the call as `unavailable`; it may have run all the same.
class Rpc {
 public:
  using Done = std::move_only_function<void(Result<Message>)>;

  // On real sockets, with a thread of its own. Destroying it fails the calls in flight.
  static Result<std::unique_ptr<Rpc>> start(const Credentials& credentials);
  virtual ~Rpc() = default;

  // `done` runs exactly once, on the Rpc's thread, and must not block. A call also fails early once
  // its peer has been silent to probes for 3 s, so a long timeout does not mean a long wait for a frozen
  // node. Time that the connection spends in a running node's queue of handshakes does not count.
  virtual void call_async(const Peer& peer, const std::string& method, Message request, Duration timeout,
                          Done done) = 0;
  virtual Result<Message> call(const Peer& peer, const std::string& method, Message request,
                               Duration timeout);
  // Waits for the Rpc's thread to get through the work that it has, and returns how long that took. It is
  // next to nothing unless the thread is short of CPU.
  virtual Duration catch_up() { return {}; }
  [[nodiscard]] virtual Delays delays() const { return {}; }
};

// Where a handler runs. Each method's pool grows on demand to a bound, and refuses as `overloaded` past its
// queue's.
enum class Lane : std::uint8_t {
  quick,    // On a network thread. It must not block.
  control,  // May wait for the catalog or for calls on the other lanes.
  bulk,     // May wait for disks. A connection is not read while its bulk requests hold too much memory.
};

// The answering side. Register every handler before the server starts.
class Router {
 public:
  // A Json::exception from a handler answers the call as `invalid`.
  using Handler = std::function<Result<Message>(const Principal&, Message)>;

  virtual ~Router() = default;
  virtual void on(const std::string& method, Role least_role, Lane lane, Handler handler) = 0;
};

}  // namespace microtome::wire
