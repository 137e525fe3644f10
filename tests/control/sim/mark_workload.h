// Readers who mark one scan together, while it is replaced and renamed. Others mark the scans of Workload.
#pragma once

#include <list>

#include "catalog/marks.h"
#include "sim/oracle.h"

namespace microtome::sim {

// What clients have been told of the shared scan's marks.
struct MarkLedger {
  std::map<std::string, Mark> latest;
  std::map<std::pair<std::string, std::uint64_t>, std::string> texts;  // By id and revision.
  std::uint64_t ids = 0;
  bool begun = false;  // A commit of the scan has been tried.
};

// Runs from construction to destruction.
class MarkWorkload {
 public:
  MarkWorkload(World& world, Oracle& oracle, MarkLedger& ledger);
  ~MarkWorkload() { stopping_ = true; }
  MarkWorkload(const MarkWorkload&) = delete;
  MarkWorkload& operator=(const MarkWorkload&) = delete;

 private:
  void move(catalog::Directory& directory);
  void mark(catalog::Directory& directory);
  void mark_another(catalog::Directory& directory);
  void follow(catalog::Directory& directory);
  [[nodiscard]] std::string either_name() const;
  [[nodiscard]] MarkChange new_mark();

  World& world_;
  Oracle& oracle_;
  MarkLedger& ledger_;
  std::map<std::string, Mark> followed_;
  std::string cursor_;
  bool stopping_ = false;
  std::list<Client> clients_;
  std::vector<std::unique_ptr<Thread>> threads_;  // Last, so that they end first.
};

// For a cluster at rest. The shared scan has every confirmed mark, and a scan that has ended has left none.
void check_marks(World& world, Oracle& oracle, MarkLedger& ledger, catalog::Directory& admin);

}  // namespace microtome::sim
