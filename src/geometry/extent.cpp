// docs/blob-format.md describes the bytes.
#include "geometry/extent.h"

#include <algorithm>
#include <cstring>

#include "base/result.h"
#include "geometry/blob_length.h"
#include "geometry/bricks.h"
#include "geometry/turning.h"
#include "geometry/words.h"

namespace microtome::geometry {
namespace {

enum class Format : std::uint8_t { padded = 1, turned = 2, plain = 3 };

constexpr std::size_t kSheetVoxels = std::size_t{kExtentSide} * kExtentSide;

struct BlobHeader {
  Format format = Format::padded;
  VoxelType type{};
  std::uint8_t sheets = 0;  // The z planes that are coded. With none, one voxel follows and stands for all.
};

// Of the other two formats.
struct SizedHeader {
  Format format{};
  VoxelType type{};
  std::array<std::uint8_t, 3> size{};

  static SizedHeader of(Format format, VoxelType type, const Dims& size) {
    const auto side = [&](std::size_t axis) { return static_cast<std::uint8_t>(size[axis]); };
    return {format, type, {side(0), side(1), side(2)}};
  }
};

Format format_of(ByteView blob) { return ByteReader(blob).get<Format>(); }

std::unexpected<Error> malformed() { return fail(Code::damaged, "the extent's blob is malformed"); }

// The rows of the thin extent that this thread is coding.
const Channels& turned_extent(VoxelType type) {
  thread_local Channels channels;
  channels.reserve(type, kExtentVoxels);
  return channels;
}

Stack dense_stack(VoxelType type, const Dims& size) {
  const std::size_t row_bytes = size[0] * voxel_bytes(type);
  return {size, row_bytes, row_bytes * size[1]};
}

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
Predictor choose_predictor(const std::uint16_t* words, std::size_t count, bool narrow, Bytes& out) {
  thread_local Scratch<std::uint16_t> sheet;
  const std::size_t tried = std::min(count, kSheetVoxels);
  std::copy_n(words + (count / kSheetVoxels / 2 * kSheetVoxels), tried, sheet.reserve(kSheetVoxels));
  const std::size_t start = out.size();
  return std::ranges::min({Predictor::above, Predictor::left, Predictor::both}, {}, [&](Predictor predictor) {
    encode_words(sheet.data(), tried, predictor, narrow, out);
    const std::size_t size = out.size();
    out.resize(start);
    return size;
  });
}

// A constant extent has a header of its own.
void encode_channels(const auto& header, const Channels& flat, std::size_t count, Bytes& out) {
  const VoxelType type = header.type;
  bool constant = true;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    constant = constant && std::memcmp(flat[channel], flat[channel] + 1, 2 * (count - 1)) == 0;
  }
  constant ? out.put(BlobHeader{.type = type}) : out.put(header);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    if (constant) {
      out.put(flat[channel][0]);
      continue;
    }
    const Predictor predictor = choose_predictor(flat[channel], count, is_narrow(type), out);
    out.put(predictor);
    encode_words(flat[channel], count, predictor, is_narrow(type), out);
  }
}

void encode_flat(VoxelType type, const Channels& flat, std::uint32_t sheets, Bytes& out) {
  encode_channels(BlobHeader{.type = type, .sheets = static_cast<std::uint8_t>(sheets)}, flat,
                  sheets * kSheetVoxels, out);
}

void encode_turned(VoxelType type, const Channels& flat, const Dims& size, Bytes& out) {
  const Turning turning(size);
  const Channels& rows = turned_extent(type);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel)
    turning.turn(flat[channel], rows[channel]);
  encode_channels(SizedHeader::of(Format::turned, type, size), rows, turning.words(), out);
}

Result<Predictor> read_predictor(ByteReader& reader) {
  const auto predictor = reader.get<Predictor>();
  if (predictor < Predictor::left || predictor > Predictor::both) return malformed();
  return predictor;
}

// Gives the words that the extent's padded blob would. It leaves `reader` at the blob's end, or failed.
Result<> read_sized(VoxelType type, ByteReader& reader, const Channels& flat) {
  const auto header = reader.get<SizedHeader>();
  const Dims size{header.size[0], header.size[1], header.size[2]};
  if (header.format != Format::turned && header.format != Format::plain)
    return fail(Code::damaged, "the extent's blob is in an unknown format");
  if (header.type != type) return fail(Code::damaged, "the blob is not a {} extent", type_name(type));
  if (std::ranges::min(size) == 0 || std::ranges::max(size) > kExtentSide) return malformed();
  if (header.format == Format::plain) {
    const Stack stack = dense_stack(type, size);
    const ByteView voxels = reader.take(stack.sheet_bytes * size[2]);
    if (!reader.ok()) return malformed();
    split_stack(type, voxels.data(), stack, flat);
  }
  const Turning turning(size);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    if (header.format == Format::turned) {
      std::uint16_t* const rows = turned_extent(type)[0];
      const Predictor predictor = MT_TRY(read_predictor(reader));
      reader.take(decode_words(reader.rest(), 0, turning.words(), predictor, rows));
      turning.turn_back(rows, flat[channel]);
    }
    pad_sheets(flat[channel], size);
    std::fill(flat[channel] + (size[2] * kSheetVoxels), flat[channel] + kExtentVoxels, 0);
  }
  return {};
}

// Decodes each channel of a padded blob `step` words at a time, into room_for(channel), and calls `visit`
// after each step. It leaves `reader` at the blob's end, or failed.
Result<> read_steps(VoxelType type, ByteReader& reader, std::size_t step, const auto& room_for,
                    const auto& visit) {
  const auto header = reader.get<BlobHeader>();
  if (header.type != type || header.sheets > kExtentSide)
    return fail(Code::damaged, "the blob is not a {} extent", type_name(type));
  const std::size_t count = header.sheets * kSheetVoxels;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    const std::uint16_t rest = count == 0 ? reader.get<std::uint16_t>() : 0;
    const Predictor predictor = count == 0 ? Predictor::left : MT_TRY(read_predictor(reader));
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

Result<> read_flat(VoxelType type, ByteReader& reader, const Channels& flat) {
  if (format_of(reader.rest()) != Format::padded) return read_sized(type, reader, flat);
  return read_steps(
      type, reader, kExtentVoxels, [&](std::size_t channel) { return flat[channel]; }, [](auto) {});
}

Result<> check_end(const ByteReader& reader) {
  if (!reader.ok() || !reader.done()) return fail(Code::damaged, "the extent's blob has the wrong length");
  return {};
}

Result<> decode_flat(VoxelType type, ByteView blob, const Channels& flat) {
  ByteReader reader(blob);
  MT_TRY(read_flat(type, reader, flat));
  return check_end(reader);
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

void encode_extent(VoxelType type, ByteView voxels, const Box& voxels_box, const Box& extent_box, Bytes& out,
                   BlobFormats formats) {
  MT_CHECK(voxels.size() >= voxels_box.voxels() * voxel_bytes(type));
  MT_CHECK(extent_box.voxels() > 0 && std::ranges::max(extent_box.size) <= kExtentSide);
  const Channels& flat = flat_extent(type);
  const Overlap shared = overlap(type, extent_box, voxels_box);
  MT_CHECK(shared.stack.size == extent_box.size);
  split_stack(type, voxels.data() + shared.first_byte, shared.stack, flat);
  const Dims& size = extent_box.size;
  const std::size_t start = out.size();
  // A wider extent loses little to its padding, and is quicker to decode with it.
  if (formats == BlobFormats::any && std::size_t{size[0]} * size[1] < kSheetVoxels / 2) {
    encode_turned(type, flat, size, out);
  } else {
    for (std::size_t channel = 0; channel < channel_count(type); ++channel) pad_sheets(flat[channel], size);
    encode_flat(type, flat, size[2], out);
  }
  const std::size_t plain_bytes = extent_box.voxels() * voxel_bytes(type);
  if (formats == BlobFormats::padded || out.size() - start <= sizeof(SizedHeader) + plain_bytes) return;
  out.resize(start);
  out.put(SizedHeader::of(Format::plain, type, size));
  join_stack(type, flat, 0, dense_stack(type, size), out.spare(plain_bytes));
  out.resize(out.size() + plain_bytes);
}

ByteView last_encoded(VoxelType type, const Dims& size, Bytes& room) {
  const Channels& flat = flat_extent(type);
  if (voxel_bytes(type) == 2 && size[0] == kExtentSide && size[1] == kExtentSide)
    return std::as_bytes(std::span(flat[0], kSheetVoxels * size[2]));
  const Stack stack = dense_stack(type, size);
  room.resize(stack.sheet_bytes * size[2]);
  join_stack(type, flat, 0, stack, room.data());
  return room.view();
}

void encode_packed_extent(VoxelType type, const std::byte* extent, std::uint32_t depth, Bytes& out) {
  const Channels& flat = flat_extent(type);
  unpack_extent(type, extent, flat);
  encode_flat(type, flat, depth, out);
}

std::optional<std::size_t> blob_length(ByteView bytes) {
  const auto header = ByteReader(bytes).get<BlobHeader>();
  if (header.format < Format::padded || header.format > Format::plain || header.type > VoxelType::uint64)
    return std::nullopt;
  ByteReader reader(bytes);
  if (!read_flat(header.type, reader, flat_extent(header.type)) || !reader.ok()) return std::nullopt;
  return bytes.size() - reader.rest().size();
}

Result<ByteView> decode_extent(VoxelType type, ByteView blob) {
  thread_local Scratch<std::byte> extent;
  thread_local Scratch<std::uint16_t> words;
  Packer packer(type, extent.reserve(kMaxPackedLines * kLineBytes));
  if (format_of(blob) == Format::padded) {
    ByteReader reader(blob);
    const auto room = [](std::size_t) { return words.reserve(Packer::kStepWords); };
    MT_TRY(read_steps(type, reader, Packer::kStepWords, room, [&](const auto* step) { packer.add(step); }));
    MT_TRY(check_end(reader));
    return packer.extent();
  }
  const Channels& flat = flat_extent(type);
  MT_TRY(decode_flat(type, blob, flat));
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    for (std::size_t done = 0; done < kExtentVoxels; done += Packer::kStepWords)
      packer.add(flat[channel] + done);
  }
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
