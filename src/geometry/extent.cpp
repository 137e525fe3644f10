// docs/blob-format.md describes the bytes.
#include "geometry/extent.h"

#include <algorithm>
#include <cstring>

#include "base/result.h"
#include "geometry/blob_length.h"
#include "geometry/bricks.h"
#include "geometry/words.h"

namespace microtome::geometry {
namespace {

constexpr std::uint8_t kBlobFormat = 1;
constexpr std::size_t kSheetVoxels = std::size_t{kExtentSide} * kExtentSide;

struct BlobHeader {
  std::uint8_t format = kBlobFormat;
  VoxelType type{};
  std::uint8_t sheets = 0;  // The z planes that are coded. With none, one voxel follows and stands for all.
};

// The extent that this thread is coding, x fastest.
const Channels& flat_extent(VoxelType type) {
  thread_local Channels channels;
  channels.reserve(type, kExtentVoxels);
  return channels;
}

// Where the voxels that an extent and a dense box share lie in each.
struct Overlap {
  std::size_t first_word = 0;
  std::size_t first_byte = 0;
  Stack stack;
};

Overlap overlap(VoxelType type, const Box& extent, const Box& dense) {
  Overlap shared;
  std::size_t word_pitch = 1;
  std::size_t byte_pitch = voxel_bytes(type);
  shared.stack.row_bytes = byte_pitch * dense.size[0];
  shared.stack.sheet_bytes = shared.stack.row_bytes * dense.size[1];
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t from = std::max(extent.start[axis], dense.start[axis]);
    const std::uint32_t to =
        std::min(extent.start[axis] + extent.size[axis], dense.start[axis] + dense.size[axis]);
    if (from >= to) return {};
    shared.stack.size[axis] = to - from;
    shared.first_word += (from - extent.start[axis]) * std::exchange(word_pitch, word_pitch * kExtentSide);
    shared.first_byte +=
        (from - dense.start[axis]) * std::exchange(byte_pitch, byte_pitch * dense.size[axis]);
  }
  return shared;
}

// Repeats the last column and row of a partial extent out to 32, where they cost almost nothing.
void pad_sheets(std::uint16_t* words, const Dims& size) {
  if (size[0] == kExtentSide && size[1] == kExtentSide) return;
  for (std::size_t index = 0; index < std::size_t{size[2]} * kExtentSide; ++index) {
    std::uint16_t* const row = words + (index * kExtentSide);
    if (index % kExtentSide < size[1]) {
      std::fill(row + size[0], row + kExtentSide, row[size[0] - 1]);
    } else {
      std::copy_n(row - kExtentSide, kExtentSide, row);
    }
  }
}

// Tries each predictor on the middle sheet. Noise favours `above`, and smooth data `both`.
Predictor choose_predictor(const std::uint16_t* words, std::size_t sheets, bool narrow, Bytes& out) {
  thread_local Scratch<std::uint16_t> sheet;
  std::copy_n(words + (sheets / 2 * kSheetVoxels), kSheetVoxels, sheet.reserve(kSheetVoxels));
  const std::size_t start = out.size();
  return std::ranges::min({Predictor::above, Predictor::left, Predictor::both}, {}, [&](Predictor predictor) {
    encode_words(sheet.data(), kSheetVoxels, predictor, narrow, out);
    const std::size_t size = out.size();
    out.resize(start);
    return size;
  });
}

void encode_flat(VoxelType type, const Channels& flat, std::uint32_t sheets, Bytes& out) {
  const std::size_t count = sheets * kSheetVoxels;
  bool constant = true;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    constant = constant && std::memcmp(flat[channel], flat[channel] + 1, 2 * (count - 1)) == 0;
  }
  out.put(BlobHeader{.type = type, .sheets = static_cast<std::uint8_t>(constant ? 0 : sheets)});
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    if (constant) {
      out.put(flat[channel][0]);
      continue;
    }
    const Predictor predictor = choose_predictor(flat[channel], sheets, is_narrow(type), out);
    out.put(predictor);
    encode_words(flat[channel], count, predictor, is_narrow(type), out);
  }
}

// Decodes each channel `step` words at a time, into room_for(channel), and calls `visit` after each step.
// It leaves `reader` at the blob's end, or failed.
Result<> read_steps(VoxelType type, ByteReader& reader, std::size_t step, const auto& room_for,
                    const auto& visit) {
  const auto header = reader.get<BlobHeader>();
  if (header.format != kBlobFormat || header.type != type || header.sheets > kExtentSide) {
    return fail(Code::damaged, "the blob is not a {} extent in format {}", type_name(type), kBlobFormat);
  }
  const std::size_t count = header.sheets * kSheetVoxels;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    const std::uint16_t rest = count == 0 ? reader.get<std::uint16_t>() : 0;
    const Predictor predictor = count == 0 ? Predictor::left : reader.get<Predictor>();
    if (predictor < Predictor::left || predictor > Predictor::both)
      return fail(Code::damaged, "the extent's blob is malformed");
    WordReader code(reader.rest(), 0, count, predictor);
    std::uint16_t* const words = room_for(channel);
    for (std::size_t done = 0; done < kExtentVoxels; done += step) {
      const std::size_t coded = std::min(step, count - std::min(count, done));
      code.read(coded, words);
      std::fill(words + coded, words + step, rest);
      visit(words);
    }
    if (count > 0) reader.take(code.end());
  }
  return {};
}

Result<> decode_steps(VoxelType type, ByteView blob, std::size_t step, const auto& room_for,
                      const auto& visit) {
  ByteReader reader(blob);
  MT_TRY(read_steps(type, reader, step, room_for, visit));
  if (!reader.ok() || !reader.done()) return fail(Code::damaged, "the extent's blob has the wrong length");
  return {};
}

Result<> decode_flat(VoxelType type, ByteView blob, const Channels& flat) {
  return decode_steps(
      type, blob, kExtentVoxels, [&](std::size_t channel) { return flat[channel]; }, [](auto) {});
}

constexpr std::size_t word_at(std::size_t x, std::size_t y, std::size_t z) {
  return x + (y * kExtentSide) + (z * kSheetVoxels);
}

// With steps, the wanted words first move together at the front. None lands on one that has yet to move.
void sift(VoxelType type, const Channels& flat, const Sieve& sieve, const Stack& to, std::byte* voxels) {
  const auto& [first, step] = sieve;
  const std::size_t first_word = word_at(first[0], first[1], first[2]);
  if (step == Dims{1, 1, 1}) return join_stack(type, flat, first_word, to, voxels);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    std::uint16_t* const words = flat[channel];
    for (std::size_t z = 0; z < to.size[2]; ++z) {
      for (std::size_t y = 0; y < to.size[1]; ++y) {
        for (std::size_t x = 0; x < to.size[0]; ++x)
          words[word_at(x, y, z)] = words[first_word + word_at(x * step[0], y * step[1], z * step[2])];
      }
    }
  }
  join_stack(type, flat, 0, to, voxels);
}

}  // namespace

void encode_extent(VoxelType type, ByteView voxels, const Box& voxels_box, const Box& extent_box,
                   Bytes& out) {
  MT_CHECK(voxels.size() >= voxels_box.voxels() * voxel_bytes(type));
  MT_CHECK(extent_box.voxels() > 0 && std::ranges::max(extent_box.size) <= kExtentSide);
  const Channels& flat = flat_extent(type);
  const Overlap shared = overlap(type, extent_box, voxels_box);
  MT_CHECK(shared.stack.size == extent_box.size);
  split_stack(type, voxels.data() + shared.first_byte, shared.stack, flat);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel)
    pad_sheets(flat[channel], extent_box.size);
  encode_flat(type, flat, extent_box.size[2], out);
}

ByteView last_encoded(VoxelType type, const Dims& size, Bytes& room) {
  const Channels& flat = flat_extent(type);
  const std::size_t row_bytes = size[0] * voxel_bytes(type);
  if (voxel_bytes(type) == 2 && size[0] == kExtentSide && size[1] == kExtentSide)
    return std::as_bytes(std::span(flat[0], kSheetVoxels * size[2]));
  room.resize(row_bytes * size[1] * size[2]);
  join_stack(type, flat, 0, {size, row_bytes, row_bytes * size[1]}, room.data());
  return room.view();
}

void encode_packed_extent(VoxelType type, const std::byte* extent, std::uint32_t depth, Bytes& out) {
  const Channels& flat = flat_extent(type);
  unpack_extent(type, extent, flat);
  encode_flat(type, flat, depth, out);
}

std::optional<std::size_t> blob_length(ByteView bytes) {
  const auto header = ByteReader(bytes).get<BlobHeader>();
  if (header.format != kBlobFormat || header.type > VoxelType::uint64) return std::nullopt;
  const Channels& flat = flat_extent(header.type);
  const auto room = [&](std::size_t channel) { return flat[channel]; };
  ByteReader reader(bytes);
  if (!read_steps(header.type, reader, kExtentVoxels, room, [](auto) {}) || !reader.ok()) return std::nullopt;
  return bytes.size() - reader.rest().size();
}

Result<ByteView> decode_extent(VoxelType type, ByteView blob) {
  thread_local Scratch<std::byte> extent;
  thread_local Scratch<std::uint16_t> words;
  Packer packer(type, extent.reserve(kMaxPackedLines * kLineBytes));
  const auto room = [](std::size_t) { return words.reserve(Packer::kStepWords); };
  MT_TRY(decode_steps(type, blob, Packer::kStepWords, room, [&](const auto* step) { packer.add(step); }));
  return packer.extent();
}

Result<> copy_extent(VoxelType type, ByteView blob, const Box& extent_box, std::span<std::byte> voxels,
                     const Box& voxels_box) {
  MT_CHECK(voxels.size() >= voxels_box.voxels() * voxel_bytes(type));
  MT_CHECK(std::ranges::max(extent_box.size) <= kExtentSide);
  const Channels& flat = flat_extent(type);
  MT_TRY(decode_flat(type, blob, flat));
  const Overlap shared = overlap(type, extent_box, voxels_box);
  join_stack(type, flat, shared.first_word, shared.stack, voxels.data() + shared.first_byte);
  return {};
}

Result<> sift_blob(VoxelType type, ByteView blob, const Sieve& sieve, const Stack& to, std::byte* voxels) {
  const Channels& flat = flat_extent(type);
  MT_TRY(decode_flat(type, blob, flat));
  sift(type, flat, sieve, to, voxels);
  return {};
}

void sift_extent(VoxelType type, const std::byte* extent, const Sieve& sieve, const Stack& to,
                 std::byte* voxels) {
  const Channels& flat = flat_extent(type);
  unpack_extent(type, extent, flat);
  sift(type, flat, sieve, to, voxels);
}

}  // namespace microtome::geometry
