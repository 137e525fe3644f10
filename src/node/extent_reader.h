// One network thread's way to the extents. A read is started, finished and decoded on that thread.
#pragma once

#include <optional>

#include "node/borrower.h"
#include "node/popularity.h"
#include "wire/loop.h"

namespace microtome::node {

// What a node's readers share.
struct ExtentSources {
  ExtentCache& cache;
  store::Store& store;
  Borrower& borrower;
  Popularity& popularity;
};

class ExtentReader : public Extents, ExtentCache::Reader {
 public:
  // Call it on the loop's thread. It must outlive that thread.
  static Result<std::unique_ptr<ExtentReader>> open(wire::Loop& loop, const ExtentSources& sources);

  void get(const Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    cache_.get(*this, demand, extents, cached);
  }
  std::size_t withdraw(const Demand& demand) override { return cache_.withdraw(*this, demand); }
  void unpin(std::span<const geometry::ExtentView> extents) override { cache_.unpin(extents); }
  void prefetch(const Demand& demand, std::span<const ExtentId> extents) override {
    cache_.prefetch(*this, demand, extents);
  }
  std::uint32_t count_ask(const Demand& demand, std::span<const ExtentId> extents, Time now) override {
    if (!demand.bulk) borrower_.prepare(now);
    return popularity_.count(demand.version, extents, demand.client, now, demand.lenders != nullptr);
  }
  void get_stored(const Demand& demand, std::span<const ExtentId> extents) override;

 private:
  ExtentReader(wire::Loop& loop, const ExtentSources& sources, std::unique_ptr<store::ReadPort> port);

  void read(const Demand& demand, store::Reads reads) override;
  void hurry(VersionId version, std::span<const ExtentId> extents) override {
    port_->hurry(version, extents);
  }
  void withdraw(VersionId version, std::span<const ExtentId> extents) override {
    port_->withdraw(version, extents);
  }
  void deliver(const Demand& demand, std::span<const Arrival> arrivals) override;

  wire::Loop& loop_;
  ExtentCache& cache_;
  Borrower& borrower_;
  Popularity& popularity_;
  std::unique_ptr<store::ReadPort> port_;
  std::optional<wire::Event> completions_;
  std::optional<wire::Event> submission_;
};

}  // namespace microtome::node
