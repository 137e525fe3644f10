#include "ops/loan.h"

#include <set>

#include "base/checksum.h"
#include "flow/deal.h"
#include "geometry/cut_code.h"
#include "geometry/extent.h"

namespace microtome::ops {
namespace {

constexpr geometry::Work kLoanWork = geometry::kExtentVoxels / 4;  // Coding costs far less than sampling.

std::uint32_t checksum(VersionId version, ExtentId extent, ByteView blob) {
  const std::array<std::uint64_t, 2> name{version, extent};
  return crc32(blob, crc32(std::as_bytes(std::span(name))));
}

}  // namespace

Lenders::Lenders(const wire::Ask& ask) : scan(ask.order.scan), nonce(ask.order.nonce) {
  MT_CHECK(ask.spreading.lenders.size() == ask.extents.size());
  const std::vector<NodeId>& relays = ask.spreading.relays;
  std::vector<std::pair<ExtentId, Way>> all;
  all.reserve(ask.extents.size());
  for (const auto& [first, second] : ask.spreading.lenders)
    all.emplace_back(ask.extents[all.size()],
                     Way{{first, second}, relays.empty() ? kAnyNode : relays[all.size()]});
  of.insert(all.begin(), all.end());
}

Lenders::Way Lenders::Way::from(NodeId self, std::span<const NodeId> members, ExtentId extent) const {
  if (relay == self || !std::ranges::binary_search(members, relay)) return {holders};
  const NodeId other = flow::deputy_of(members, relay, extent);
  return {holders, relay, other == self ? kAnyNode : other};
}

Result<LoanJob::Terms> LoanJob::Terms::parse(ByteView parameters) {
  ByteReader in(parameters);
  const Terms terms{in.get<VersionId>(), in.get<VoxelType>()};
  if (!in.ok()) return fail(Code::invalid, "a loan needs a version and a type");
  MT_TRY(geometry::check_all_read(in));
  MT_TRY(geometry::check_shape({.dims = {1, 1, 1}, .type = terms.type}));
  return terms;
}

void LoanJob::answer(VersionId version, ExtentId extent, Bytes& out, const std::function<void()>& encode) {
  const std::size_t head = out.size();
  const std::size_t body = head + sizeof(wire::Answer);
  const std::size_t blob = body + sizeof(std::uint32_t);
  out.resize(blob);
  encode();
  out.patch(head, wire::Answer{extent, static_cast<std::uint32_t>(out.size() - body)});
  out.patch(body, checksum(version, extent, out.view().subspan(blob)));
}

Result<Leaf> LoanJob::leaf(ByteView parameters) {
  const Terms terms = MT_TRY(Terms::parse(parameters));
  const auto lend = [terms](std::span<geometry::ExtentView> extents, geometry::Allowance allowance,
                            Bytes& out) {
    const std::size_t start = out.size();
    geometry::Progress progress;
    for (const geometry::ExtentView& extent : extents) {
      answer(terms.version, extent.id, out,
             [&] { geometry::encode_packed_extent(terms.type, extent.voxels, geometry::kExtentSide, out); });
      progress = {progress.tiles + 1, progress.work + kLoanWork};
      if (progress.work >= allowance.work || out.size() - start >= allowance.bytes) break;
    }
    return progress;
  };
  return Leaf{.type = terms.type, .work = kLoanWork, .on_voxels = lend};
}

LoanJob::LoanJob(Terms terms, Lenders lenders, OnBlob on_blob)
    : version_(terms.version), awaited_(std::move(lenders.of)), on_blob_(std::move(on_blob)) {
  Bytes parameters;
  parameters.put(terms.version);
  parameters.put(terms.type);
  order = {kName, std::string(text_of(parameters.view())), std::move(lenders.scan), lenders.nonce};
  answer_cost = geometry::extent_bytes(terms.type);
  salvages = true;                          // So no other node than the holders is searched.
  borrows = true;
  pacer = std::make_shared<flow::Pacer>();  // A loan relieves a busy holder, so it must not rest for one.
  std::set<NodeId> nodes;
  for (const auto& [extent, way] : awaited_) nodes.insert(way.holders.begin(), way.holders.end());
  nodes_.assign(nodes.begin(), nodes.end());
}

std::vector<ExtentId> LoanJob::split() {
  std::vector<ExtentId> extents;
  extents.reserve(awaited_.size());
  for (const auto& [extent, holders] : awaited_) extents.push_back(extent);
  return extents;
}

std::vector<flow::Route> LoanJob::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes;
  routes.reserve(extents.size());
  for (const ExtentId extent : extents) routes.push_back({awaited_.at(extent).holders, extent});
  return routes;
}

Result<> LoanJob::merge(ExtentId extent, ByteView answer) {
  ByteReader in(answer);
  const auto sent = in.get<std::uint32_t>();
  if (in.done() || sent != checksum(version_, extent, in.rest()))
    return fail(Code::damaged, "a borrowed extent was damaged on its way");
  awaited_.erase(extent);
  on_blob_(extent, in.rest());
  return {};
}

void LoanJob::finish(Result<> /*outcome*/) {
  for (const auto& [extent, holders] : awaited_) on_blob_(extent, {});
}

}  // namespace microtome::ops
