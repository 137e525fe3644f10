// One term of the elected controller: it watches the nodes, and repairs, moves and frees data.
#pragma once

#include <list>

#include "control/kv/shared_read.h"
#include "control/loop.h"
#include "control/members/rollout.h"
#include "control/names/search.h"
#include "control/names/witnesses.h"
#include "control/recovery/orphan_scan.h"
#include "control/repair/job_queue.h"
#include "control/repair/jobs.h"

namespace microtome::control {

// Works in the background from construction to destruction. Thread-safe.
class Controller {
 public:
  Controller(const Context& context, const Row<NodeId>& term);
  ~Controller();
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;

  // The catalog's state, a Tally and the progress of repair, given which nodes have just answered. While a
  // large catalog is being read and first compared, it has only `loading`, which changes as that goes on.
  Result<Json> report(const LiveNodes& live);
  // Confirms that the catalog has forgotten nothing, and gives the names' ranks. It fails unless
  // that was proved in this term, and the catalog has run without a break since.
  Result<Assurance> vouch(const std::vector<std::string>& names);
  // It fails as `vouch` does.
  Result<Candidates> search(const Search& search);
  Result<PageEnd> page_end(const Search& search);
  // See Jobs.
  Result<> make_room(const Needs& needs) { return jobs_.make_room(needs); }
  // Call after each write of the pulse.
  void note_pulse(catalog::Revision revision) { pulse_ = revision; }
  // No other node has answered for a while, so another could do better.
  [[nodiscard]] bool isolated() const { return isolated_; }
  // The catalog was found to be behind during this term, so the mirror cannot be trusted.
  bool outdated();
  // The newest revision that the mirror has taken in.
  catalog::Revision followed() { return audit_.followed(); }

 private:
  Result<> confirm_term(catalog::Revision least_pulse = 0);
  Duration heartbeat();
  void note_liveness(const NodeSet& asked, const LiveNodes& answered);
  void spread_view(const LiveNodes& answered);
  Duration plan();
  Result<> load();
  Result<> drop_changes(const std::vector<catalog::Entry>& changes);
  Duration inspect();
  Result<> compare_commits(const LiveNodes& live);
  // Returns the nodes for want of whose commit records it could not.
  NodeSet prove();
  void note_proof(std::uint64_t epoch);
  Result<> record_runs(const LiveNodes& live);
  Result<> record_stamps();
  void rouse_workers();
  Duration work(JobQueue::Pool pool);

  const Context& context_;
  const Row<NodeId> term_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> heard_nodes_ = false;
  std::atomic<bool> loaded_ = false;
  std::atomic<bool> compared_ = false;  // The first comparison with the commit records has ended.
  std::atomic<bool> isolated_ = false;
  std::atomic<bool> was_sound_ = false;
  std::atomic<catalog::Revision> pulse_ = 0;
  ReplicaAudit audit_;
  Jobs jobs_;
  OrphanScan orphan_scan_;
  Rollout rollout_;
  JobQueue queue_;
  SharedRead<Result<Assurance>> assurance_;            // About no name, for searches.
  Time last_company_;                                  // The heartbeat's own.
  std::optional<ClockComparison> clocks_;              // The same.
  std::string last_refusal_;                           // The inspector's own.
  std::map<JobQueue::Pool, std::list<Loop>> workers_;  // The planner's own. It starts them as jobs come.
  std::list<Loop> loops_;                              // Last, so that they end first.
};

}  // namespace microtome::control
