#include "node/share_filler.h"

#include <random>

#include "node/arrangement.h"
#include "node/ingest_writers.h"

namespace microtome::node {
namespace {

constexpr Duration kFillTime = 2s;
constexpr ExtentId kExtentsAtOnce = 1U << 22;  // Of the range that the store is asked about.

}  // namespace

Result<Share> Share::parse(const Json& fields) {
  Share share{fields.at("record"), fields.at("target")};
  const geometry::Shape shape = geometry::shape_of(share.record.info);
  MT_TRY(geometry::check_shape(shape));
  const ExtentId count = geometry::extent_count(shape);
  share.ranges = fields.value("ranges", decltype(share.ranges){{0, count}});
  ExtentId last = 0;
  for (const auto& [first, end] : share.ranges) {
    if (first < last || end < first || end > count)
      return fail(Code::invalid, "ranges of extents must rise within the scan");
    last = end;
  }
  return share;
}

std::vector<ExtentId> ShareFiller::missing(const Share& share) {
  const VersionId id = share.record.id();
  const auto placement = share.record.placement(share.target);
  if (!std::ranges::binary_search(placement->nodes(), self_)) return {};
  std::vector<ExtentId> missing;
  for (const auto& [first, end] : share.ranges) {
    std::ranges::set_difference(placement->share({&self_, 1}, first, end),
                                store_.held(id, {first, end}).extents, std::back_inserter(missing));
  }
  return missing;
}

std::vector<ExtentId> ShareFiller::lacked(VersionId version, std::span<const ExtentId> extents) {
  std::vector<ExtentId> lacked;
  while (!extents.empty()) {
    const auto end = std::ranges::lower_bound(extents, std::uint64_t{extents.front()} + kExtentsAtOnce);
    const std::span some(extents.begin(), end);
    std::ranges::set_difference(some, store_.held(version, {some.front(), some.back() + 1}).extents,
                                std::back_inserter(lacked));
    extents = extents.subspan(some.size());
  }
  return lacked;
}

Result<ShareFiller::Progress> ShareFiller::fill(const Share& share) {
  Puller::Part part{share.record, missing(share)};
  std::vector<ExtentId>& wanted = part.extents;
  if (wanted.empty()) return Progress{};
  // Start anywhere, so that extents which are out of reach cannot hold up the same others at every call.
  std::ranges::rotate(wanted,
                      wanted.begin() + static_cast<std::ptrdiff_t>(std::random_device()() % wanted.size()));
  const auto arrangement = arrangement_of({share.record.id(), share.record.shape(), share.target}, self_);
  const Copied copied = MT_TRY(copy({&part, 1}, arrangement, Puller::Purpose::ingest));
  if (copied.unwritable) return fail(Code::internal, "{}", *copied.unwritable);
  const bool advancing = copied.sealed > 0 && copied.sealed + copied.unread.size() < wanted.size();
  return Progress{wanted.size() - copied.sealed, copied.sealed, advancing ? std::nullopt : copied.failure};
}

// An earlier call may have copied some of the extents ahead of their turn.
Result<catalog::FillReply> ShareFiller::fill(const catalog::FillOrder& order) {
  const geometry::Shape shape = order.record.shape();
  MT_TRY(geometry::check_shape(shape));
  std::vector<Puller::Part> parts;
  for (const auto& [node, extents] : order.pulls) {
    if (node == self_ || extents.ids.empty() || extents.ids.back() >= geometry::extent_count(shape))
      return fail(Code::invalid, "a pull needs another node as its source, and extents within the scan");
    Puller::Part& part = parts.emplace_back(order.record, lacked(order.record.id(), extents.ids));
    // In a layout of two nodes both hold every extent, and this one is known to lack them.
    if (node != kAnyNode) part.record.layout = {{{std::min(node, self_)}, {std::max(node, self_)}}};
  }
  if (parts.empty()) return catalog::FillReply{};
  const store::Arrangement arrangement{order.nodes, catalog::dealing_of(order.record.layout)};
  const Copied copied = MT_TRY(copy(parts, arrangement, Puller::Purpose::repair));
  if (copied.unwritable) return catalog::FillReply{.copied = copied.sealed, .unwritable = copied.unwritable};
  catalog::FillReply reply{.ahead = copied.sealed};
  for (std::size_t k = 0; k < parts.size(); ++k) {
    for (const ExtentId extent : order.pulls[k].extents.ids) {
      const bool read = std::ranges::binary_search(copied.read, extent);
      const bool held = read || !std::ranges::binary_search(parts[k].extents, extent);
      if (!held && !std::ranges::binary_search(copied.unread, extent)) return reply;
      ++reply.tried;
      reply.copied += held ? 1 : 0;
      reply.ahead -= read && reply.ahead > 0 ? 1 : 0;
    }
  }
  return reply;
}

Result<ShareFiller::Copied> ShareFiller::copy(std::span<const Puller::Part> parts,
                                              const store::Arrangement& arrangement,
                                              Puller::Purpose purpose) {
  const auto writer = store_.write(parts.front().record.id(), arrangement);
  if (!writer) return Copied{{}, 0, writer.error().message};
  Result<> stored;
  const auto keep = [&](ByteView blobs) { return (stored = append_batch(**writer, blobs)).has_value(); };
  Copied copied{MT_TRY(puller_.pull(parts, purpose, kFillTime, keep))};
  // Otherwise a node with less room than one call copies would never gain anything.
  if (!stored) return Copied{{}, (*writer)->seal_what_fitted(), stored.error().message};
  if (!copied.read.empty()) stored = (*writer)->seal();
  if (!stored) return Copied{{}, 0, stored.error().message};
  copied.sealed = copied.read.size();
  return copied;
}

}  // namespace microtome::node
