#include "node/hot_list.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

constexpr std::string_view kMagic = "microtome hot list 1\n";
constexpr std::uint32_t kLikeAgeMs = 250;  // From there, ages are alike within a factor of two.

}  // namespace

HotList HotList::of(std::vector<CacheDirectory::Used> used) {
  const auto rank = [](const CacheDirectory::Used& one) {
    return std::tuple(std::bit_width(one.age_ms / kLikeAgeMs), one.key.version, one.key.type, one.key.extent);
  };
  const auto kept = used.begin() + static_cast<std::ptrdiff_t>(std::min(used.size(), kMostExtents));
  std::ranges::nth_element(used, kept, {}, &CacheDirectory::Used::age_ms);
  used.erase(kept, used.end());
  std::ranges::sort(used, {}, rank);
  HotList list;
  for (const auto& [key, age_ms] : used) {
    const Batch* last = list.batches.empty() ? nullptr : &list.batches.back();
    if (last == nullptr || last->version != key.version || last->type != key.type ||
        last->extents.size() == kMostInBatch)
      list.batches.push_back({key.version, key.type, {}});
    list.batches.back().extents.push_back(key.extent);
  }
  return list;
}

std::string HotList::text() const {
  Bytes out(bytes_of(kMagic));
  for (const Batch& batch : batches) {
    out.put(batch.version);
    out.put(batch.type);
    out.put(static_cast<std::uint8_t>(batch.extents.size()));
    out.append(std::as_bytes(std::span(batch.extents)));
  }
  out.put(crc32(out.view()));
  return std::string(text_of(out.view()));
}

Result<HotList> HotList::parse(ByteView text) {
  const auto damaged = [] { return fail(Code::damaged, "it is damaged, or of another release"); };
  if (text.size() < sizeof(std::uint32_t) || text.size() > kMostBytes) return damaged();
  const ByteView body = text.first(text.size() - sizeof(std::uint32_t));
  ByteReader in(body);
  if (ByteReader(text.subspan(body.size())).get<std::uint32_t>() != crc32(body) ||
      text_of(in.take(kMagic.size())) != kMagic)
    return damaged();
  HotList list;
  while (!in.done()) {
    Batch batch{in.get<VersionId>(), in.get<VoxelType>(), std::vector<ExtentId>(in.get<std::uint8_t>())};
    for (ExtentId& extent : batch.extents) extent = in.get<ExtentId>();
    if (!in.ok() || batch.type > VoxelType::uint64) return damaged();
    list.batches.push_back(std::move(batch));
  }
  return list;
}

void HotList::fit(std::size_t cache_bytes) {
  std::size_t bytes = 0;
  const auto overflows = [&](const Batch& batch) {
    bytes += batch.extents.size() * geometry::extent_bytes(batch.type);
    return bytes > cache_bytes / 4 * 3;
  };
  batches.erase(std::ranges::find_if(batches, overflows), batches.end());
}

}  // namespace microtome::node
