// A node's part in the audit trail. Every node sends its events to the first of the *keepers* that answers,
// which are the nodes of the catalog's members. That one drops repeats, and answers once a second keeper has
// copied the rest. Every keeper holds the whole trail. journal/audit-trail.md has the other designs.
#pragma once

#include <stop_token>

#include "audit/outbox.h"
#include "audit/search.h"
#include "catalog/record.h"
#include "wire/rpc.h"

namespace microtome::audit {

// Serves "audit.keepers" and "audit.search" to admins, and its other methods to nodes. Thread-safe.
class Service {
 public:
  // None of the functions may block.
  struct Site {
    NodeId id = 0;
    std::string address;
    std::function<std::set<std::string>()> keepers;
    std::function<catalog::Roster()> roster;
    std::function<std::int64_t()> keep_ms;
  };

  // The folder must exist, and `rpc` must outlive the service.
  Service(const Path& folder, Site site, wire::Rpc& rpc);

  void install(wire::Router& router);
  // Waits for no sync and no other node.
  void add(const Event& event) { outbox_.add(event); }

  // Two threads call one of these each, again and again. They return the pause before the next call.
  Duration send();
  Duration tend();

  // Makes all calls that wait for other nodes fail.
  void cancel() { stopping_.request_stop(); }
  // After the last event. It tries for a moment to send what is left, which the next run sends otherwise.
  void close();

 private:
  // The answers of those that gave one, by address. It returns once it has `enough`.
  std::map<std::string, Json> ask(const std::set<std::string>& addresses, const std::string& method,
                                  const Json& fields, Duration timeout, std::size_t enough = SIZE_MAX);
  [[nodiscard]] std::set<std::string> other_keepers() const;
  Result<> deliver(Time deadline, const std::stop_token& stop);
  Result<> keep(std::string_view lines);
  Result<> copy_from(const std::string& address, const Listing& theirs);
  Result<wire::Message> answer(const wire::Principal& who, Query query);

  const Site site_;
  wire::Rpc& rpc_;
  Outbox outbox_;
  Trail trail_;
  std::stop_source stopping_;
  std::mutex sending_;                     // Guards the next one.
  std::map<std::string, Time> failed_at_;  // By keeper.
  std::mutex keeping_;                     // Guards the next two.
  Repeats repeats_;
  Listing uncopied_;  // What no second keeper is known to have.
};

}  // namespace microtome::audit
