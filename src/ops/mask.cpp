#include "ops/mask.h"

#include <zstd.h>

#include <cstring>

namespace microtome::ops {
namespace {

// A mask's code is its count of labels and those labels, and with several, a Zstandard frame of its rows.
// A row is a 0 if it equals the one before. Otherwise it is a 1 if it has the same labels in the same order,
// and then how far each run but the last has moved; or 1 more than its count of runs, and then those.
constexpr std::uint8_t kSameRow = 0;
constexpr std::uint8_t kMovedRow = 1;
constexpr std::size_t kMostLabels = 64;
constexpr std::size_t kMostRowsBytes = 16 * kKiB;

using Row = std::vector<Mask::Run>;

std::unexpected<Error> malformed() { return fail(Code::invalid, "a mask is malformed"); }

void put_row(const Row& row, const Row& last, Bytes& out) {
  if (row == last) return out.put(kSameRow);
  if (std::ranges::equal(row, last, {}, &Mask::Run::label, &Mask::Run::label)) {
    out.put(kMovedRow);
    for (std::size_t k = 0; k + 1 < row.size(); ++k)
      out.put(static_cast<std::uint8_t>(row[k].end - last[k].end));
    return;
  }
  out.put(static_cast<std::uint8_t>(row.size() + 1));
  out.append(std::as_bytes(std::span(row)));
}

void get_row(ByteReader& in, Row& row) {
  if (const auto kind = in.get<std::uint8_t>(); kind == kMovedRow) {
    for (std::size_t k = 0; k + 1 < row.size(); ++k) row[k].end += in.get<std::uint8_t>();
  } else if (kind != kSameRow) {
    row.resize(kind - 1);
    for (Mask::Run& run : row) run = in.get<Mask::Run>();
  }
}

// False if there are too many labels or runs.
template <class T>
bool put_rows(std::span<const T> voxels, std::uint32_t width, std::vector<std::int64_t>& labels, Bytes& out) {
  Row row;
  Row last;
  for (std::size_t at = 0; at < voxels.size(); at += width) {
    if (at > 0 && std::memcmp(&voxels[at], &voxels[at - width], width * sizeof(T)) == 0) {
      out.put(kSameRow);
      continue;
    }
    row.clear();
    for (std::uint32_t x = 0; x < width; ++x) {
      if (x + 1 < width && voxels[at + x] == voxels[at + x + 1]) continue;
      const auto place = std::ranges::find(labels, voxels[at + x]) - labels.begin();
      if (place == std::ssize(labels)) labels.push_back(voxels[at + x]);
      row.push_back({static_cast<std::uint8_t>(x + 1), static_cast<std::uint8_t>(place)});
    }
    put_row(row, last, out);
    row.swap(last);
    if (labels.size() > kMostLabels) return false;
  }
  return out.size() <= kMostRowsBytes;
}

// A leaf whose answer `fill` makes of the extent's piece. A damaged blob gets an empty one.
Leaf on_pieces(const geometry::Crop& crop, std::function<void(ExtentId, ByteView voxels, Bytes& out)> fill) {
  return {.on_blob = [crop, fill = std::move(fill)](ExtentId extent, ByteView blob, Bytes& out) {
    thread_local Bytes voxels;
    const std::size_t start = out.size();
    out.put(wire::Answer{extent, 0});
    if (crop.cut_blob(extent, blob, voxels) && !voxels.empty()) fill(extent, voxels.view(), out);
    out.patch(start,
              wire::Answer{extent, static_cast<std::uint32_t>(out.size() - start - sizeof(wire::Answer))});
  }};
}

void put_sums(const Mask& mask, VoxelType type, ByteView voxels, std::uint32_t width, const Binning& binning,
              Bytes& out) {
  thread_local std::array<Bytes, kMostLabels> piles;
  for (Bytes& pile : piles) pile.clear();
  std::uint32_t x = 0;
  for (ByteView rest = voxels; const Mask::Run& run : mask.runs) {
    const std::size_t bytes = (run.end - x) * voxel_bytes(type);
    piles[run.label].append(rest.first(bytes));
    rest = rest.subspan(bytes);
    x = run.end == width ? 0 : run.end;
  }
  for (std::size_t label = 0; label < mask.labels.size(); ++label) {
    ValueSums sums;
    sums.add_voxels(type, mask.runs.empty() ? voxels : piles[label].view(), binning);
    const std::size_t start = out.size();
    out.put(std::uint16_t{0});
    sums.encode(out);
    out.patch(start, static_cast<std::uint16_t>(out.size() - start - sizeof(std::uint16_t)));
  }
}

}  // namespace

void Mask::encode(VoxelType type, ByteView labels, std::uint32_t width, Bytes& out) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kPacker(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::vector<std::int64_t> found;
  Bytes rows;
  bool simple = false;
  visit_whole_numbers(type, labels, [&](auto voxels) { simple = put_rows(voxels, width, found, rows); });
  if (!simple || !kPacker) return;
  Bytes packed(ZSTD_compressBound(rows.size()));
  const std::size_t size = found.size() == 1 ? 0
                                             : ZSTD_compressCCtx(kPacker.get(), packed.data(), packed.size(),
                                                                 rows.data(), rows.size(), 1);
  if (ZSTD_isError(size) != 0) return;
  out.put(static_cast<std::uint8_t>(found.size()));
  out.append(std::as_bytes(std::span(found)));
  out.append(packed.view().first(size));
}

Result<Mask> Mask::decode(ByteView code, const Dims& size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kUnpacker(ZSTD_createDCtx(),
                                                                                    ZSTD_freeDCtx);
  ByteReader head(code);
  Mask mask;
  mask.labels.resize(head.get<std::uint8_t>());
  for (std::int64_t& label : mask.labels) label = head.get<std::int64_t>();
  if (!head.ok() || mask.labels.empty() || mask.labels.size() > kMostLabels || !kUnpacker) return malformed();
  if (mask.labels.size() == 1) return mask;
  Bytes rows(kMostRowsBytes);
  const std::size_t bytes =
      ZSTD_decompressDCtx(kUnpacker.get(), rows.data(), rows.size(), head.rest().data(), head.rest().size());
  if (ZSTD_isError(bytes) != 0) return malformed();
  ByteReader in(rows.view().first(bytes));
  Row row;
  for (std::uint32_t left = size[1] * size[2]; left > 0; --left) {
    get_row(in, row);
    if (row.empty() || row.front().end == 0 || row.back().end != size[0] ||
        std::ranges::adjacent_find(row, std::greater_equal(), &Run::end) != row.end())
      return malformed();
    mask.runs.insert(mask.runs.end(), row.begin(), row.end());
  }
  const auto known = [&](const Run& run) { return run.label < mask.labels.size(); };
  if (!in.ok() || !in.done() || !std::ranges::all_of(mask.runs, known)) return malformed();
  return mask;
}

bool Mask::can_be_summed(VoxelType type, const Binning& binning) const {
  constexpr std::size_t kTermBytes = 26;  // As ValueSums::encode writes them. The rest is no longer than one.
  const std::size_t terms = type == VoxelType::float32 ? 255 : 1;
  return labels.size() * (((terms + 1) * kTermBytes) + (4 * binning.bins)) <= geometry::kMaxBlobBytes;
}

Result<Leaf> MaskJob::leaf(ByteView parameters) {
  const auto crop = MT_TRY(geometry::Crop::decode(parameters));
  if (crop.type() == VoxelType::rgb8 || crop.type() == VoxelType::float32)
    return fail(Code::invalid, "labels must be whole numbers");
  return on_pieces(crop, [crop](ExtentId extent, ByteView labels, Bytes& out) {
    Mask::encode(crop.type(), labels, crop.piece_box(extent).size[0], out);
  });
}

MaskJob::MaskJob(const geometry::Crop& crop, const Version& version, std::vector<ExtentId> extents,
                 OnBlob on_mask, OnEnd on_end)
    : FetchJob(version, std::move(extents), std::move(on_mask), std::move(on_end)) {
  order.operation = kName;
  order.parameters = text_of(crop.encode().view());
}

Result<Leaf> MaskedSumsJob::leaf(ByteView parameters) {
  ByteReader in(parameters);
  const auto binning = in.get<Binning>();
  MT_TRY(binning.check());
  const auto crop = MT_TRY(geometry::Crop::decode(in.take(in.get<std::uint16_t>())));
  if (crop.type() == VoxelType::rgb8) return fail(Code::invalid, "colours cannot be summed");
  if (in.rest().size() > kMostMaskBytes) return malformed();
  const auto codes = std::make_shared<const Bytes>(in.rest());
  return on_pieces(crop, [crop, binning, codes](ExtentId extent, ByteView voxels, Bytes& out) {
    for (ByteReader list(codes->view()); list.ok() && !list.done();) {
      const auto listed = list.get<ExtentId>();
      const ByteView code = list.take(list.get<std::uint16_t>());
      if (listed != extent) continue;
      const Dims size = crop.piece_box(extent).size;
      const Result<Mask> mask = Mask::decode(code, size);
      if (mask && mask->can_be_summed(crop.type(), binning))
        put_sums(*mask, crop.type(), voxels, size[0], binning, out);
      return;
    }
  });
}

MaskedSumsJob::MaskedSumsJob(const geometry::Crop& crop, const Binning& binning, const Masks& masks,
                             const Version& version, std::vector<ExtentId> extents, OnBlob on_sums,
                             OnEnd on_end)
    : FetchJob(version, std::move(extents), std::move(on_sums), std::move(on_end)), masks_(masks) {
  const Bytes coded = crop.encode();
  Bytes parameters;
  parameters.put(binning);
  parameters.put(static_cast<std::uint16_t>(coded.size()));
  parameters.append(coded.view());
  order.operation = kName;
  order.parameters = text_of(parameters.view());
}

const wire::Order& MaskedSumsJob::order_for(std::span<const ExtentId> extents) {
  Bytes codes;
  for (const ExtentId extent : extents) {
    codes.put(extent);
    codes.put(static_cast<std::uint16_t>(masks_.at(extent).size()));
    codes.append(masks_.at(extent).view());
  }
  with_masks_ = FetchJob::order_for(extents);
  with_masks_.parameters += text_of(codes.view());
  return with_masks_;
}

}  // namespace microtome::ops
