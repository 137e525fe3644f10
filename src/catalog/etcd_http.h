// Requests to etcd, over mutual TLS on kept-alive connections. Keys are read and written by gRPC. The rare
// requests about members use etcd's JSON gateway, which costs it several times as much.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/types.h"
#include "catalog/etcd_messages.h"

namespace microtome::catalog {

struct EtcdCredentials {
  std::string ca_pem;
  std::string cert_pem;
  std::string key_pem;
};

// Thread-safe. Calls block. A request that etcd calls malformed fails as `invalid`, and any other failure
// is `unavailable`. An endpoint is host:port.
class EtcdHttp {
 public:
  struct Answer {
    std::string endpoint;
    etcd::Reply reply;
  };

  struct Request {
    std::string path;
    Json body = Json::object();
    bool needs_leader = false;    // A member that has none refuses at once.
    bool harmless = false;        // It may run on after its caller has given up.
    const char* method = "POST";  // A GET is for etcd's own pages, and a peer's port takes only HTTP/1.1.
  };

  struct Patience {
    std::function<Time()> deadline;  // It may move.
    // Called five times a second while members are silent or have no leader.
    std::function<void()> on_delay = [] {};
  };

  explicit EtcdHttp(EtcdCredentials credentials);
  ~EtcdHttp();

  // These two send the request at most once.
  Result<etcd::Reply> call(const std::string& endpoint, const etcd::Request& request, Duration timeout);
  Result<Json> post(const std::string& endpoint, const Request& request, Duration timeout);

  // For requests that may safely run many times. Asks the endpoints in turn, round and round, until one
  // answers. A slow attempt stays open while later ones start, so neither a frozen member nor a slow
  // disk uses up the timeout.
  Result<Answer> race(const std::vector<std::string>& endpoints, const etcd::Request& request,
                      const Patience& patience);

  // Fails every call, now and later, so that a node that is stopping need not wait for a quorum.
  void cancel() { cancelled_ = true; }

 private:
  struct Message;
  class Lane;
  // The answer's body.
  Result<std::string> exchange(const std::string& endpoint, const Message& message, Duration timeout);
  std::unique_ptr<Lane> borrow();
  void give_back(std::unique_ptr<Lane> lane);

  const EtcdCredentials credentials_;
  std::atomic<bool> cancelled_ = false;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Lane>> idle_;
  std::size_t lent_ = 0;
  std::deque<std::condition_variable*> line_;  // Of the callers who wait for a lane.
};

// The gateway quotes 64-bit integers and leaves out those that are zero.
std::uint64_t etcd_number(const Json& object, const char* field);

}  // namespace microtome::catalog
