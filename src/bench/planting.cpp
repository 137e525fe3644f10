#include "bench/planting.h"

#include <zlib.h>

#include <bit>
#include <cmath>
#include <future>

#include "base/checksum.h"
#include "geometry/pyramid.h"
#include "node/planting.h"
#include "reference/phantom.h"
#include "store/computed_blobs.h"

namespace microtome::bench {
namespace {

using reference::kPhantomPeriod;

constexpr Duration kPlantTimeout = 120s;
constexpr std::uint32_t kCoarsestSide = 64;  // A scan is halved until it is no longer.
constexpr double kSkew = 7;

// The checksum of `count` items, of which item k has `bytes` and the checksum crcs[k mod the period].
std::uint32_t repeated_crc32(std::span<const std::uint32_t> crcs, std::uint32_t count, std::uint64_t bytes) {
  const auto shift = crc32_combine_gen(static_cast<z_off_t>(bytes));
  const auto join = [&](std::size_t items) {
    uLong crc = 0;
    for (const std::uint32_t item : crcs.first(items)) crc = crc32_combine_op(crc, item, shift);
    return crc;
  };
  uLong crc = 0;
  const uLong period = count < kPhantomPeriod ? 0 : join(kPhantomPeriod);
  for (; count >= kPhantomPeriod; count -= kPhantomPeriod)
    crc = crc32_combine(crc, period, static_cast<z_off_t>(bytes * kPhantomPeriod));
  return crc32_combine(crc, join(count), static_cast<z_off_t>(bytes * count));
}

// What an ingest would take, from one period of the voxels.
std::uint32_t voxels_crc32(const Phantom& scan) {
  const auto [width, height, depth] = scan.dims;
  const std::size_t row_bytes = std::size_t{2} * width;
  const std::size_t period_bytes = std::size_t{2} * kPhantomPeriod;
  std::vector<std::uint32_t> rows(std::min(height, kPhantomPeriod));
  std::vector<std::uint32_t> planes(std::min(depth, kPhantomPeriod));
  Bytes row(row_bytes + period_bytes);
  for (std::uint32_t z = 0; z < planes.size(); ++z) {
    for (std::uint32_t y = 0; y < rows.size(); ++y) {
      reference::fill_phantom(scan.seed, {{0, y, z}, {kPhantomPeriod, 1, 1}}, row.span().first(period_bytes));
      for (std::size_t at = period_bytes; at < row_bytes; at += period_bytes)
        std::copy_n(row.data(), period_bytes, row.data() + at);
      rows[y] = crc32(row.view().first(row_bytes));
    }
    planes[z] = repeated_crc32(rows, height, row_bytes);
  }
  return repeated_crc32(planes, depth, row_bytes * height);
}

Result<> plant_shares(const Testbed& testbed, const node::PlantShare& request) {
  std::vector<std::future<Result<wire::Message>>> replies;
  const auto placement = request.version.placement();
  for (const NodeId node : placement->nodes()) {
    const auto holder = std::ranges::find(testbed.roster, node, &catalog::NodeAddress::id);
    if (holder == testbed.roster.end()) return fail(Code::unavailable, "node {} has joined meanwhile", node);
    const auto reply = std::make_shared<std::promise<Result<wire::Message>>>();
    replies.push_back(reply->get_future());
    testbed.rpc->call_async({node, holder->address}, node::PlantShare::kMethod, wire::message_of(request),
                            kPlantTimeout,
                            [reply](Result<wire::Message> message) { reply->set_value(std::move(message)); });
  }
  for (auto& reply : replies) {
    if (const auto planted = reply.get(); !planted) {
      const Error& error = planted.error();
      return fail(error.code, "{}{}", error.message,
                  error.code == Code::invalid ? "; the scenario needs a cluster with --computed-disks" : "");
    }
  }
  return {};
}

}  // namespace

Phantom as_computed(Phantom scan) {
  const std::uint32_t unit = std::max(std::bit_ceil(std::ranges::max(scan.dims)) / kCoarsestSide, 1U);
  for (std::uint32_t& side : scan.dims) side = std::max((side + (unit / 2)) / unit, 1U) * unit;
  scan.seed |= reference::kRepeating;
  return scan;
}

Result<> add_resting_scans(std::vector<Phantom>& scans, std::uint32_t count, double gb, Random& random) {
  double left_bytes = gb * 1e9;
  for (const Phantom& scan : scans) left_bytes -= scan.bytes();
  if (count <= scans.size()) return {};
  if (left_bytes <= 0) return fail(Code::invalid, "the viewed scans alone have more than {} GB", gb);
  const std::size_t resting = count - scans.size();
  const double most_voxels = (kSkew + 1) * left_bytes / 2 / static_cast<double>(resting);
  for (std::size_t k = 0; k < resting; ++k) {
    const double rank = (static_cast<double>(k) + 0.5) / static_cast<double>(resting);
    const auto side = static_cast<std::uint32_t>(std::cbrt(most_voxels * std::pow(rank, kSkew))) + 1;
    scans.push_back(as_computed({fmt::format("resting-{}", k), {side, side, side}, random.below(1U << 31)}));
  }
  return {};
}

Result<> plant_phantom(const Testbed& testbed, EventRecord& record) {
  const Phantom& scan = record.event.scan;
  ScanInfo info = geometry::with_levels(
      {.dims = scan.dims, .type = VoxelType::uint16, .source = fmt::format("phantom:{}", scan.seed)});
  if (!reference::repeats(scan.seed)) return fail(Code::invalid, "only a repeating phantom can be computed");
  MT_TRY(store::computed::check_shape(geometry::shape_of(info)));
  info.name = scan.name;
  info.volume.window = {1500.0 + reference::phantom_lift(scan.seed),
                        2500};  // About what an ingest would find.
  info.voxels_crc32 = voxels_crc32(scan);
  const auto bytes = static_cast<std::uint64_t>(scan.bytes());
  const catalog::PendingIngest ingest = MT_TRY(testbed.directory->begin_ingest(scan.name, true, {bytes}));
  const node::PlantShare request(catalog::Placed::of({info, ingest.nonce, ingest.layout}), scan.seed);
  if (const Result<> planted = plant_shares(testbed, request); !planted) {
    std::ignore = testbed.directory->abandon_ingest(ingest);
    return planted;
  }
  record.version = MT_TRY(testbed.directory->commit_ingest(ingest, info)).info.version;
  return {};
}

}  // namespace microtome::bench
