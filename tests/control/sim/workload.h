// Clients that use the cluster at random and tell the oracle what they see.
#pragma once

#include <list>

#include "sim/oracle.h"

namespace microtome::sim {

// Runs from construction to destruction.
class Workload {
 public:
  // With `honest_status`, `status` must not report 0 while a copy is missing.
  Workload(World& world, Oracle& oracle, bool honest_status, bool edits_voxels = false);
  ~Workload() { stopping_ = true; }
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;

 private:
  void ingest(catalog::Directory& directory, const std::string& name);
  void remove(catalog::Directory& directory, const std::string& name);
  void edit(catalog::Directory& directory, const std::string& name);
  void edit_voxels(catalog::Directory& directory, const std::string& name);
  void reserve(catalog::Directory& directory, const std::string& name);
  void open(catalog::Directory& directory, const std::string& name);
  void list(catalog::Directory& directory, const std::string& name);
  void status(catalog::Directory& directory, const std::string& name);

  World& world_;
  Oracle& oracle_;
  bool stopping_ = false;
  std::list<Client> clients_;
  std::vector<std::unique_ptr<Thread>> threads_;  // Last, so that they end first.
};

// For a cluster at rest. Dead data must be freed unaided, unless a catalog or a disk has gone back. Then
// `status` must list what stays, and an operator's command must free it.
void check_space(World& world, Oracle& oracle, catalog::Directory& admin);

}  // namespace microtome::sim
