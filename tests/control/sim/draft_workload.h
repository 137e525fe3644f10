// Clients that save, resume and share drafts, and are killed or fall asleep at any step.
#pragma once

#include <list>

#include "catalog/drafts.h"
#include "sim/oracle.h"

namespace microtome::sim {

// Runs from construction to destruction.
class DraftWorkload {
 public:
  DraftWorkload(World& world, Oracle& oracle, int clients);
  ~DraftWorkload() { stopping_ = true; }
  DraftWorkload(const DraftWorkload&) = delete;
  DraftWorkload& operator=(const DraftWorkload&) = delete;

 private:
  struct Known {
    std::string key;
    Ranges ended_shares;            // That a client was told are saved.
    std::uint64_t forgettings = 0;  // As of then.
  };

  void run_share(catalog::Directory& directory);
  [[nodiscard]] bool end_share(catalog::Directory& directory, catalog::Draft& draft, Known& known,
                               std::uint32_t share);
  void commit(catalog::Directory& directory, const catalog::PendingIngest& ingest, Oracle::Floor at_begin);
  [[nodiscard]] bool survives();
  [[nodiscard]] std::uint64_t forgettings() const;

  World& world_;
  Oracle& oracle_;
  bool stopping_ = false;
  std::map<VersionId, Known> known_;
  std::list<Client> clients_;
  std::vector<std::unique_ptr<Thread>> threads_;  // Last, so that they end first.
};

}  // namespace microtome::sim
