// The gateway's connections to the nodes, which all of its users share, and each user's rights on them.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "client/opener.h"
#include "gateway/confirmations.h"
#include "gateway/future.h"
#include "gateway/polls.h"
#include "ops/engine.h"

namespace microtome::gateway {

// One engine: a thread, and a connection to each node that it reads from.
struct Lane {
  std::unique_ptr<ops::Engine> engine;
  std::atomic<int> load = 0;  // Its readers and their unfinished slices.
};

// A slice that may keep a thread busy for long is heavy. It never shares a thread with a light one.
enum class Weight : std::uint8_t { light, heavy };

// It lives until the process ends. Thread-safe.
class Cluster {
 public:
  // A request's 2 s include its wait for a turn.
  static constexpr Duration kPatience = 1600ms;
  static constexpr std::size_t kWindowBytes = 60 * kMiB;  // Of each lane.

  // As in catalog::Directory.
  [[nodiscard]] Time busy_until(Time began) const { return directory_->busy_until(began); }
  void note_turn(Time queued_at) { directory_->note_turn(queued_at); }
  // For a request that starts to wait for a node or a pool at `began`.
  [[nodiscard]] Patience patience(Time asked_at, Time began = Clock::now()) const {
    return [this, wait = catalog::Wait(asked_at, began, kPatience)] {
      return wait.next(Clock::now(), busy_until(wait.began()));
    };
  }

  // The configuration's token is not used.
  static Result<std::unique_ptr<Cluster>> start(const ClientConfig& config);

  [[nodiscard]] const std::vector<std::string>& seeds() const { return seeds_; }
  // The nodes, as last read. A new pointer may be a new list.
  std::shared_ptr<const catalog::Roster> roster();
  std::deque<Lane>& lanes(Weight weight) { return lanes_.at(std::to_underlying(weight)); }

  // Calls block, so they run here. Those that need no quorum never wait behind those that do.
  Pool catalog_reads{32};
  Pool listings{8};
  Pool scrapes{2};  // Their tokens have not been checked, so they share no thread with the others.
  Confirmations confirmations;
  Polls polls{8};

 private:
  friend class User;
  explicit Cluster(const std::string& ca_pem);

  // The node that tokens are put to: the last to have answered a call for the roster. Empty at first.
  std::string judge();

  std::vector<std::string> seeds_;
  std::mutex mutex_;
  std::string judge_;
  std::shared_ptr<const catalog::Roster> roster_ = std::make_shared<const catalog::Roster>();
  std::atomic<bool> reading_roster_ = false;
  Pool roster_reads_{1};
  std::unique_ptr<wire::Rpc> rpc_;
  std::unique_ptr<catalog::Directory> directory_;  // Never called: it knows the nodes for those of the users.
  client::Opener opener_;
  std::array<std::deque<Lane>, 2> lanes_;
};

// A token from one place. All that it sends to a node carries the token, and the node judges that.
// Thread-safe.
class User : private wire::Rpc, public std::enable_shared_from_this<User> {
 public:
  using Opened = std::function<void(Result<ops::Version>)>;

  User(Cluster& cluster, wire::Caller caller);

  [[nodiscard]] Cluster& cluster() const { return cluster_; }
  [[nodiscard]] const std::shared_ptr<const wire::Caller>& caller() const { return caller_; }
  // Its calls carry the token.
  wire::Rpc& rpc() { return *this; }
  // For one request. Its calls carry the token too.
  std::unique_ptr<catalog::Directory> directory(const CallOptions& call) { return directory_->within(call); }
  // As account_of gives it. Call it only once `check` has passed.
  const std::string& account();

  // Asks a node whether the token is good, unless one said so within `max_age`. Fails as `denied` if not.
  Async<Result<>> check(Duration max_age, Time asked_at);

  // What its last open of the name gave, if that is `min_version` or later, or null. With it, all of its
  // readers can do without the catalog.
  ops::Version opened(const std::string& name, std::uint64_t min_version = 0);
  // What an open that began after `since` found, or null. It is as current as one made at that time.
  ops::Version opened_since(const std::string& name, Time since);

  // Queues an open, which gets `extra` time, or joins its own open of the name that is still in the queue.
  // `done` runs once, on any thread.
  void open_in_turn(const std::string& name, Duration extra, Opened done);
  // Starts to open a scan for a request that must wait for its turn, unless a version that suits it is open.
  // The wait counts towards the request's 2 s, and may leave no time for the catalog.
  void open_ahead(const std::string& name, std::uint64_t min_version);
  // The catalog's `not_found`, if that is its last word on the name and came after `since`.
  std::optional<Error> missing(const std::string& name, Time since);

  // Whether a hint that is as fresh as a reader's says that this is the scan's newest version. It is false if
  // none can be had quickly.
  Async<bool> confirm(std::shared_ptr<const ScanInfo> scan);
  // The same, from only the hints that are at hand.
  [[nodiscard]] bool is_confirmed(const ScanInfo& scan) const;
  // Asks for version hints, in a call that other users may share. `done` runs once, on any thread.
  void poll(std::vector<std::string> names, std::function<void(Polls::Hints)> done);

  // These block.
  Result<ops::Version> open(const std::string& name, Time asked_at);
  Result<Json> list(const ListOptions& options, Time asked_at);  // A ScanPage, as the node wrote it.
  Result<Json> ask(const std::string& method, const Json& fields, Time asked_at);

 private:
  struct QueuedOpen {
    Time joined_at;  // By the last of its waiters.
    Duration extra{};
    std::vector<Opened> waiters;
  };

  void run_queued_open(const std::string& name);
  void call_async(const wire::Peer& peer, const std::string& method, wire::Message request, Duration timeout,
                  Done done) override;
  Duration catch_up() override { return cluster_.rpc_->catch_up(); }
  void ask_judge(const std::string& address, std::function<void(Result<>)> done);
  void read_roster(Time asked_at, std::function<void(Result<>)> done);

  Cluster& cluster_;
  const std::shared_ptr<const wire::Caller> caller_;
  const std::unique_ptr<catalog::Directory> directory_;
  std::atomic<Time> accepted_at_{};
  std::once_flag account_read_;
  std::string account_;
  std::optional<std::string> prefix_;  // Read with the account.
  std::mutex mutex_;
  std::map<std::string, std::pair<Time, Result<ops::Version>>> opened_;  // With the time of each open.
  std::map<std::string, QueuedOpen> queued_opens_;
  std::set<std::string> opening_ahead_;
};

}  // namespace microtome::gateway
