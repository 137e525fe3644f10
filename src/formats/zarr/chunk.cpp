// Finding and decoding the chunks of a Zarr array.
#include <ranges>

#include "formats/text.h"
#include "formats/zarr/array.h"

namespace microtome::formats::zarr {
namespace {

using chunks::ChunkVisitor;

// A shard's index has one for each chunk.
struct Range {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;

  [[nodiscard]] bool absent() const { return offset == UINT64_MAX && bytes == UINT64_MAX; }
};

Result<Bytes> decode_chunk(const StoredArray& array, const InputFile& file, const Range& range, Bytes room) {
  const std::size_t size = array.chunk_bytes();
  Bytes bytes = array.codecs.needs_room() ? Bytes() : std::exchange(room, {});
  bytes.resize(range.bytes);
  MT_TRY(file.read(range.offset, bytes.span()));
  return naming(file.path(), array.codecs.decode(std::move(bytes), array.sample, size, std::move(room)));
}

std::uint64_t chunks_along(const StoredArray& array, std::size_t axis) {
  return array.file[axis] / array.chunk[axis];
}

std::uint64_t chunks_in_file(const StoredArray& array) {
  std::uint64_t count = 1;
  for (std::size_t axis = 0; axis < array.shape.size(); ++axis) count *= chunks_along(array, axis);
  return count;
}

std::uint64_t index_bytes(const StoredArray& array) {
  return chunks_in_file(array) * sizeof(Range) + (array.index_checked ? 4 : 0);
}

Result<std::uint64_t> index_offset(const StoredArray& array, const InputFile& shard) {
  MT_TRY(shard.expect(0, index_bytes(array)));
  const std::uint64_t offset = array.index_first ? 0 : shard.size() - index_bytes(array);
  shard.will_read(offset, index_bytes(array));
  return offset;
}

// Checks a shard's index, and visits the chunks in it.
Result<> visit_shard(const StoredArray& array, const Path& path, const Shape& key,
                     const ChunkVisitor& visit) {
  const InputFile shard = MT_TRY(InputFile::open(path));
  Bytes index = MT_TRY(shard.read(MT_TRY(index_offset(array, shard)), index_bytes(array)));
  if (array.index_checked && !strip_checksum(index)) {
    return refuse(path, "is damaged or truncated: its index fails its checksum");
  }
  Shape position(key.size());
  for (std::uint64_t i = 0; i < chunks_in_file(array); ++i) {
    const auto range = load<Range>(index.data(), i);
    if (range.absent()) continue;
    MT_TRY(shard.expect(range.offset, range.bytes));
    for (std::uint64_t rest = i; const std::uint64_t axis : std::views::reverse(array.index_order)) {
      position[axis] = key[axis] * chunks_along(array, axis) + rest % chunks_along(array, axis);
      rest /= chunks_along(array, axis);
    }
    MT_TRY(visit(position));
  }
  return {};
}

std::string key_text(const StoredArray& array, const Shape& key) {
  std::string text = array.key_prefix;
  for (const std::uint64_t coordinate : key) text += fmt::format("{}{}", coordinate, array.key_separator);
  text.pop_back();
  return text;
}

struct Stored {
  InputFile file;
  Range range;
};

// Nothing if the chunk is absent.
Result<std::optional<Stored>> find_chunk(const StoredArray& array, const Shape& position) {
  Shape key(position.size());
  std::uint64_t slot = 0;
  for (const std::uint64_t axis : array.index_order) {
    key[axis] = position[axis] / chunks_along(array, axis);
    slot = slot * chunks_along(array, axis) + position[axis] % chunks_along(array, axis);
  }
  const Path path = array.folder / key_text(array, key);
  if (!MT_TRY(chunks::may_hold_chunks(path))) return std::nullopt;
  InputFile file = MT_TRY(InputFile::open(path));
  Range range{0, file.size()};
  if (array.sharded) {
    MT_TRY(file.read(MT_TRY(index_offset(array, file)) + slot * sizeof range,
                     std::as_writable_bytes(std::span(&range, 1))));
  }
  if (range.absent()) return std::nullopt;
  return Stored{std::move(file), range};
}

// The same, for one that will be read.
Result<std::optional<Stored>> open_chunk(const StoredArray& array, const Shape& position) {
  std::optional<Stored> stored = MT_TRY(find_chunk(array, position));
  if (!stored) return stored;
  if (stored->range.bytes > most_compressed(array.codecs.filtered_bytes(array.chunk_bytes())))
    return refuse(stored->file.path(), "is too large for one chunk");
  stored->file.will_read(stored->range.offset, stored->range.bytes);
  return stored;
}

Result<Bytes> read_chunk(const StoredArray& array, const Shape& position, Bytes room) {
  const std::optional<Stored> stored = MT_TRY(open_chunk(array, position));
  return stored ? decode_chunk(array, stored->file, stored->range, std::move(room)) : Bytes();
}

Result<bool> has_chunk(const StoredArray& array, const Shape& position) {
  return MT_TRY(find_chunk(array, position)).has_value();
}

Result<> for_each_chunk(const StoredArray& array, const ChunkVisitor& visit) {
  return chunks::for_each_file(array.folder, [&](std::string_view name) {
    const Shape key = parse_numbers<std::uint64_t>(name, "c./");
    if (key.size() != array.shape.size() || name != key_text(array, key)) return Result<>();
    return array.sharded ? visit_shard(array, array.folder / name, key, visit) : visit(key);
  });
}

}  // namespace

Array with_chunks(const StoredArray& stored) {
  Array array = static_cast<const Array&>(stored);
  array.read_chunk = std::bind_front(read_chunk, stored);
  array.fetch_chunk = [stored](const Shape& position) -> Result<> {
    MT_TRY(open_chunk(stored, position));
    return {};
  };
  array.has_chunk = std::bind_front(has_chunk, stored);
  array.for_each_chunk = std::bind_front(for_each_chunk, stored);
  return array;
}

}  // namespace microtome::formats::zarr
