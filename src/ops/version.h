// What every operation on one version of a scan shares.
#pragma once

#include <memory>
#include <vector>

#include "catalog/record.h"
#include "flow/job.h"

namespace microtome::ops {

struct Handover;

// A version, ready for reading. Immutable.
struct OpenVersion {
  // `seed` is the client's own random number, which picks its side of a layout that has two.
  explicit OpenVersion(const catalog::ScanRecord& opened, std::uint16_t seed = 0);

  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const;

  catalog::ScanRecord record;
  std::shared_ptr<const catalog::Placement> placement;
  std::uint32_t side;
  std::vector<NodeId> nodes;
  std::shared_ptr<const Handover> handover;  // If its reader has known it in another layout.
};

using Version = std::shared_ptr<const OpenVersion>;

// A job that finds its extents where the version's layout puts them.
class VersionJob : public flow::Job {
 public:
  VersionJob(Version version, std::string operation, ByteView parameters);

  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const override;
  [[nodiscard]] std::span<const NodeId> nodes() const override;
  [[nodiscard]] StandIns stand_ins(ExtentId extent, std::size_t count) const override;
  [[nodiscard]] const Version& version() const { return version_; }

 protected:
  [[nodiscard]] bool in_handover() const;

 private:
  Version version_;
};

}  // namespace microtome::ops
