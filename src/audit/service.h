// A node's part in the audit trail. Every node sends the events in its log to the first of the *keepers* that
// answers, which are the nodes of the catalog's members. That one drops repeats, and answers once a second
// keeper has copied the rest. Every keeper holds the whole trail. journal/audit-trail.md has the other
// designs.
#pragma once

#include <set>
#include <stop_token>

#include "audit/log_reader.h"
#include "audit/search.h"
#include "catalog/record.h"
#include "wire/rpc.h"

namespace microtome::audit {

// Serves the methods "audit.*", none of them on a network thread. Thread-safe.
class Service {
 public:
  // Neither function may block.
  struct Site {
    NodeId id = 0;
    std::string address;
    std::vector<Path> logs;  // As for LogReader.
    std::string key;         // For the parts in backups.
    std::function<std::set<std::string>()> keepers;
    std::function<catalog::Roster()> roster;
  };

  // `rpc` must outlive the service.
  Service(const Path& folder, Site site, wire::Rpc& rpc);

  void install(wire::Router& router);

  // Two threads call one of these each, again and again. They return the pause before the next call.
  Duration send();
  Duration tend();

  // Makes all calls that wait for other nodes fail.
  void cancel() { stopping_.request_stop(); }

 private:
  // The answers of those that gave one, by address. It returns once `enough` says so of an answer.
  std::map<std::string, Json> ask(const std::set<std::string>& addresses, const std::string& method,
                                  const Json& fields, Duration timeout,
                                  const std::function<bool(const Json&)>& enough = {});
  Result<wire::Message> call(const std::string& address, const std::string& method, wire::Message request,
                             Duration timeout);
  [[nodiscard]] std::set<std::string> other_keepers() const;
  Result<bool> send_batch();
  Result<> flush();
  Result<> keep(std::string_view lines);
  Result<> share(const Listing& parts);
  Result<> copy_from(const std::string& address, const Listing& theirs);
  Json gather();
  Result<wire::Message> answer(const wire::Principal& who, const Query& query);
  void install_for_backups(wire::Router& router);

  const Site site_;
  wire::Rpc& rpc_;
  Trail trail_;
  std::stop_source stopping_;
  std::mutex sending_;  // Guards the next three.
  LogReader log_;
  Time save_at_;
  std::map<std::string, Time> failed_at_;  // By keeper.
  std::mutex keeping_;                     // Guards the next two.
  Repeats repeats_;
  Listing uncopied_;      // What no second keeper is known to have.
  std::mutex searching_;  // Each search takes cores and memory.
};

}  // namespace microtome::audit
