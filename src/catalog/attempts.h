// Which nodes a Directory puts one request to, and when.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "wire/calls.h"

namespace microtome::catalog {

inline constexpr Duration kHedgeDelay = 100ms;
inline constexpr Duration kBusyDelay = 400ms;  // In its place, for a node that answers a hello meanwhile.
inline constexpr Duration kBriefCall = 1700ms;
inline constexpr std::size_t kMaxHedged = 12;

// A node's hello says if it hears no controller. Either there is none, or the node is cut off from the rest.
bool lacks_controller(const wire::Calls::Answer& hello);

// One request, as put to several nodes. It tells a node that is silent from one that is alive and slow. The
// second is most likely waiting for a busy catalog, and each further node that is asked adds to that load.
// But nodes that hear no controller may be cut off together, so it looks past them for one that does. Seeds
// may be cut off before they notice. So the catalog's voters come next: of any majority of them, one is on
// the quorum's side. A silent node carries out all that it was sent when it wakes, so most must first answer
// a hello. Used by one thread.
class Attempts {
 public:
  // The references must outlive it.
  Attempts(wire::Rpc& rpc, Runtime& runtime, std::deque<std::string> addresses,
           const std::vector<std::string>& seeds, std::stop_token stop)
      : runtime_(runtime),
        calls_(rpc, runtime),
        probes_(rpc, runtime),
        seeds_(seeds),
        untried_(std::move(addresses)),
        stop_(std::move(stop)) {}

  [[nodiscard]] bool any() const { return !asked_.empty(); }
  [[nodiscard]] bool exhausted() const { return asked_.empty() && untried_.empty(); }
  // The node has said that it cannot use the catalog. It is asked again after the others.
  void note_excuse(const std::string& address) {
    excused_ = true;
    untried_.push_back(address);
  }

  [[nodiscard]] bool heard() const { return heard_; }
  // Whether a node has answered a hello, and has yet to be sent the request.
  [[nodiscard]] bool has_awake() const { return !awake_.empty(); }
  [[nodiscard]] bool any_silent() const { return count(Sign::greeted) + count(Sign::probed) > 0; }
  // Whether each node that has been turned to has just started, and has yet to hear that the catalog is
  // sound.
  [[nodiscard]] bool all_starting() const;
  // Whether a node has given an excuse, and each that has been turned to since has shown that it runs.
  [[nodiscard]] bool refused() const { return excused_ && any() && !any_silent() && count(Sign::none) == 0; }

  // When the catalog's quorum was last seen by a node that is working on the request. It stands still once
  // such a node has answered, since its trouble was then of another kind.
  [[nodiscard]] Time quorum_seen_at() const { return quorum_seen_at_; }

  // Turns to one more node, if there is room.
  void start(const std::string& method, const Json& fields, Duration timeout, std::ptrdiff_t max_silent);
  // The next answer, if it comes within the hedge's delay.
  std::optional<wire::Calls::Answer> await(Time deadline);

 private:
  // A node that is `greeted` has been sent only a hello. The others have the request.
  enum class Sign : std::uint8_t { greeted, none, probed, alive, no_controller };

  static Sign sign_in(const wire::Calls::Answer& hello) {
    return lacks_controller(hello) ? Sign::no_controller : Sign::alive;
  }
  [[nodiscard]] std::ptrdiff_t count(Sign sign) const;
  // Whether one node and a majority of the voters could be among those that are alive and have the request.
  [[nodiscard]] bool full() const {
    return count(Sign::alive) + count(Sign::no_controller) >= 2 + (voters_ / 2);
  }
  // Returns whether the node is starting.
  bool note_start(const wire::Calls::Answer& hello);
  // Those that are seeds have their turn soon enough.
  void bring_forward_voters(const wire::Calls::Answer& hello);
  // Sends a hello to each node that has the request and has given no sign, or none lately. Each is asked once
  // more shortly before the deadline, since it may just have seen a quorum.
  void probe(Time deadline);
  // Whether one more node has turned out to be alive.
  bool hear_probes();

  Runtime& runtime_;
  wire::Calls calls_;
  wire::Calls probes_;
  const std::vector<std::string>& seeds_;
  std::set<std::string> placed_;  // Those that have been turned to, or brought forward.
  std::deque<std::string> untried_;
  std::map<std::string, Sign> awake_;      // Those of them that have answered a hello.
  std::map<std::string, Sign> asked_;      // Those that have yet to answer, by address.
  std::map<std::string, Time> probe_at_;   // When each of those that are alive is due another hello.
  std::map<std::string, Time> sightings_;  // Of a quorum, as their hellos say.
  std::set<std::string> starting_;         // Those whose last hello said so.
  Time quorum_seen_at_;
  bool excused_ = false;
  bool answered_with_quorum_ = false;
  const std::stop_token stop_;
  Time patient_until_;
  std::size_t passed_over_ = 0;
  std::ptrdiff_t voters_ = 3;  // The most that a hello has named.
  bool heard_ = false;         // Any node has answered anything.
};

}  // namespace microtome::catalog
