// What the controller and a node tell each other about copying extents.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/record.h"

namespace microtome::geometry {

// Only what decides the grid of extents.
void to_json(Json& out, const Shape& shape);
void from_json(const Json& in, Shape& shape);

}  // namespace microtome::geometry

namespace microtome::catalog {

// All that decides where a version's extents belong, without its description.
struct Placed {
  VersionId id = 0;
  geometry::Shape shape;
  Layout layout;

  static Placed of(const ScanRecord& record) { return {record.id(), record.shape(), record.layout}; }
  [[nodiscard]] ExtentId extents() const { return geometry::extent_count(shape); }
  [[nodiscard]] std::shared_ptr<const Placement> placement() const {
    return Placement::of(layout, id, shape);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Placed, id, shape, layout)

// Extents in rising order. In JSON it is a string of the gaps between them, a byte or two each.
struct ExtentList {
  static constexpr std::size_t kMaxSent = 1U << 20;  // So many always fit in a message.

  std::vector<ExtentId> ids;

  [[nodiscard]] bool contains(ExtentId extent) const;
};
void to_json(Json& out, const ExtentList& list);
void from_json(const Json& in, ExtentList& list);

// The short form of a set of extents: the first of each run, and the one after its last.
ExtentList bounds_of(const Ranges& extents);
std::shared_ptr<const Ranges> ranges_between(const Json& bounds);

struct Pull {
  NodeId source = kAnyNode;  // With kAnyNode, either of the holders that the record names.
  ExtentList extents;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pull, source, extents)

// The request of "version.fill".
struct FillOrder {
  ScanRecord record;
  std::size_t nodes = 0;  // How many will share the version.
  std::vector<Pull> pulls;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FillOrder, record, nodes, pulls)

struct FillReply {
  std::size_t tried = 0;                  // The node got through so many of the order's first extents.
  std::size_t copied = 0;                 // Of those, so many were read and synced.
  std::optional<std::string> unwritable;  // Why the node could not store what it had read.
  std::size_t ahead = 0;  // Later extents that it copied too. A later reply counts them. Absent before 0.6.
  bool yielded = false;   // It gave way to viewers, so its pace shows no fault. Absent before 0.7.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FillReply, tried, copied, unwritable, ahead, yielded)

}  // namespace microtome::catalog
