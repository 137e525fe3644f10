// The loan graph, by which a caching node gets the extents of a hot version:
//
//   split   the extents that a client has asked of the caching node, with the holders that it named
//   leaf    on a holder: code the extent from its cache, and add a checksum
//   merge   check that, and hand the blob over
//
// A holder treats a loan like a slice, so all borrowers share one read, which has a viewer's priority.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "flow/job.h"
#include "ops/operation.h"

namespace microtome::ops {

// What a client has told a caching node of where its extents are.
struct Lenders {
  Lenders() = default;
  explicit Lenders(const wire::Ask& ask);

  struct Way {
    Holders holders;
    NodeId relay = kAnyNode;  // Another caching node, which is asked before them.
    NodeId deputy = kAnyNode;  // It is asked in place of a slow relay.

    // As the node `self` is to take it. The relay asks no other caching node, and the deputy only the relay, so no nodes wait for each other.
    [[nodiscard]] Way from(NodeId self, std::span<const NodeId> members, ExtentId extent) const;
  };

  std::string scan;
  std::uint64_t nonce = 0;
  boost::container::flat_map<ExtentId, Way> of;
};

class LoanJob : public flow::Job {
 public:
  static constexpr const char* kName = "loan";

  struct Terms {
    VersionId version = 0;
    VoxelType type = VoxelType::uint16;

    static Result<Terms> parse(ByteView parameters);
  };

  static Result<Leaf> leaf(ByteView parameters);
  // Appends an answer, whose blob `encode` appends. Its checksum covers the version and the extent's number.
  static void answer(VersionId version, ExtentId extent, Bytes& out, const std::function<void()>& encode);

  // Called once for each extent, with no bytes if it cannot be had now. The job waits for no silent holder,
  // since the client can ask the holders itself.
  using OnBlob = std::move_only_function<void(ExtentId, ByteView blob)>;

  LoanJob(Terms terms, Lenders lenders, OnBlob on_blob);

  std::vector<ExtentId> split() override;
  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const override;
  Result<> merge(ExtentId extent, ByteView answer) override;
  void finish(Result<> outcome) override;
  [[nodiscard]] std::span<const NodeId> nodes() const override { return nodes_; }
  [[nodiscard]] std::array<NodeId, 2> relays_of(ExtentId extent) const override { return {awaited_.at(extent).relay, awaited_.at(extent).deputy}; }
  [[nodiscard]] bool needs(ExtentId /*extent*/) const override { return false; }

 private:
  VersionId version_;
  boost::container::flat_map<ExtentId, Lenders::Way> awaited_;
  std::vector<NodeId> nodes_;
  OnBlob on_blob_;
};

}  // namespace microtome::ops
