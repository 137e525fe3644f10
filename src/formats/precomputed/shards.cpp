// Neuroglancer's shards. A hash of a chunk's number picks a shard file, and a minishard in it. The file
// starts with the place of each minishard's index, and that lists the places of its chunks.
#include <algorithm>
#include <charconv>
#include <map>
#include <mutex>

#include "base/types.h"
#include "formats/precomputed/scale.h"

namespace microtome::formats::precomputed {
namespace {

using chunks::Shape;

constexpr std::size_t kMostIndexBytes = 48 * kMiB;
constexpr std::size_t kMostKeptEntries = 1 << 19;
constexpr unsigned kMostMinishardBits = 32;

// The low half of MurmurHash3_x86_128 for eight bytes and a seed of 0.
std::uint64_t murmur_hash(std::uint64_t key) {
  constexpr std::array<std::uint32_t, 3> kFactors{0x239B961B, 0xAB0E9789, 0x38B34AE5};
  std::array<std::uint32_t, 4> lanes{sizeof key, sizeof key, sizeof key, sizeof key};
  for (int i = 0; i < 2; ++i)
    lanes[i] ^= std::rotl(static_cast<std::uint32_t>(key >> 32 * i) * kFactors[i], 15 + i) * kFactors[i + 1];
  const auto blend = [&] {
    lanes[0] += lanes[1] + lanes[2] + lanes[3];
    for (int i = 1; i < 4; ++i) lanes[i] += lanes[0];
  };
  blend();
  for (std::uint32_t& lane : lanes) {
    lane = (lane ^ lane >> 16) * 0x85EBCA6B;
    lane = (lane ^ lane >> 13) * 0xC2B2AE35;
    lane ^= lane >> 16;
  }
  blend();
  return std::uint64_t{lanes[1]} << 32 | lanes[0];
}

std::uint64_t bits_of(std::uint64_t number, unsigned first, unsigned count) {
  const std::uint64_t rest = first < 64 ? number >> first : 0;
  return count < 64 ? rest % (std::uint64_t{1} << count) : rest;
}

Result<std::optional<Compression>> encoding_of(const Json& sharding, const char* key) {
  const std::string name = sharding.value(key, "raw");
  if (name != "raw" && name != "gzip")
    return fail(Code::invalid, "its shards' {} {:.40} is not read", key, name);
  return name == "gzip" ? std::optional(Compression::deflate) : std::nullopt;
}

struct Sharding {
  Path folder;
  // For each bit of a chunk's number, the axis and the bit of its position that it holds.
  std::vector<std::pair<std::size_t, unsigned>> code;
  unsigned preshift_bits = 0;
  unsigned minishard_bits = 0;
  unsigned shard_bits = 0;
  bool hashed = false;
  std::optional<Compression> index_encoding;
  std::optional<Compression> data_encoding;
};

class Shards {
 public:
  explicit Shards(Sharding sharding) : sharding_(std::move(sharding)) {}

  Result<std::optional<Place>> find(const Shape& position) {
    std::uint64_t number = 0;
    for (unsigned at = 0; const auto& [axis, bit] : sharding_.code)
      number |= bits_of(position[axis], bit, 1) << at++;
    const Minishard minishard = minishard_of(number);
    std::unique_lock lock(mutex_);
    if (!kept_.contains(minishard)) {
      lock.unlock();  // A server may be slow.
      Index index = MT_TRY(read_index(minishard));
      lock.lock();
      if (kept_entries_ > kMostKeptEntries) {
        kept_.clear();
        kept_entries_ = 0;
      }
      const std::size_t entries = index.size() + 4;  // An empty one takes room too.
      if (kept_.emplace(minishard, std::move(index)).second) kept_entries_ += entries;
    }
    const Index& index = kept_.at(minishard);
    const auto entry = std::ranges::lower_bound(index, number, {}, &Entry::number);
    if (entry == index.end() || entry->number != number) return std::nullopt;
    return Place{file_of(minishard.first), sharding_.data_encoding, entry->offset, entry->bytes};
  }

  [[nodiscard]] Result<> for_each(const chunks::ChunkVisitor& visit) const {
    return chunks::for_each_file(sharding_.folder, [&](std::string_view name) -> Result<> {
      std::uint64_t shard = 0;
      std::from_chars(name.begin(), name.end(), shard, 16);
      if (file_of(shard).filename() != name) return {};
      for (std::uint64_t inner = 0; inner >> sharding_.minishard_bits == 0; ++inner) {
        for (const Entry& entry : MT_TRY(read_index({shard, inner}))) {
          Shape position(4);
          for (unsigned at = 0; const auto& [axis, bit] : sharding_.code)
            position[axis] |= bits_of(entry.number, at++, 1) << bit;
          MT_TRY(visit(position));
        }
      }
      return {};
    });
  }

 private:
  using Minishard = std::pair<std::uint64_t, std::uint64_t>;  // Its shard, and its number in that.
  struct Entry {
    std::uint64_t number = 0;
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
  };
  using Index = std::vector<Entry>;

  [[nodiscard]] Minishard minishard_of(std::uint64_t number) const {
    const std::uint64_t key = bits_of(number, sharding_.preshift_bits, 64);
    const std::uint64_t hash = sharding_.hashed ? murmur_hash(key) : key;
    return {bits_of(hash, sharding_.minishard_bits, sharding_.shard_bits),
            bits_of(hash, 0, sharding_.minishard_bits)};
  }

  [[nodiscard]] Path file_of(std::uint64_t shard) const {
    return sharding_.folder / fmt::format("{:0{}x}.shard", shard, (sharding_.shard_bits + 3) / 4);
  }

  // An index has three rows: the steps between the numbers, the gaps between the chunks, and their lengths.
  [[nodiscard]] Result<Index> read_index(const Minishard& minishard) const {
    const Path path = file_of(minishard.first);
    if (!MT_TRY(chunks::may_hold_chunks(path))) return Index();
    const auto damaged = [&] { return refuse(path, "is damaged or truncated: an index cannot be read"); };
    const InputFile file = MT_TRY(InputFile::open(path));
    std::array<std::uint64_t, 2> range{};
    const std::uint64_t body = std::uint64_t{sizeof range} << sharding_.minishard_bits;
    if (body <= kMostIndexBytes) file.will_read(0, body);
    MT_TRY(file.read(minishard.second * sizeof range, std::as_writable_bytes(std::span(range))));
    if (range[0] == range[1]) return Index();
    const std::uint64_t length = range[1] - range[0];
    if (range[0] > file.size() || length < 4 || length > kMostIndexBytes) return damaged();
    file.will_read(body + range[0], length);
    Bytes stored = MT_TRY(file.read(body + range[0], length));
    // Gzip ends with the size of its content.
    const std::size_t bytes =
        sharding_.index_encoding ? load<std::uint32_t>(stored.data() + length - 4, 0) : length;
    if (bytes > kMostIndexBytes || bytes % sizeof(Entry) != 0) return damaged();
    Bytes rows(bytes);
    if (!decompress_exactly(sharding_.index_encoding, stored.span(), rows.span())) return damaged();
    Index index(bytes / sizeof(Entry));
    Entry last{.offset = body};
    for (std::size_t i = 0; i < index.size(); ++i) {
      const auto row = [&](std::size_t number) {
        return load<std::uint64_t>(rows.data(), (number * index.size()) + i);
      };
      last = index[i] = {last.number + row(0), last.offset + last.bytes + row(1), row(2)};
      if (minishard_of(last.number) != minishard ||
          std::cmp_greater(std::bit_width(last.number), sharding_.code.size()))
        return refuse(path,
                      "holds a chunk that does not belong in it: it is damaged, or `info` is not its own");
      MT_TRY(file.expect(last.offset, last.bytes));
    }
    std::ranges::sort(index, {}, &Entry::number);
    if (std::ranges::adjacent_find(index, {}, &Entry::number) != index.end()) return damaged();
    return index;
  }

  const Sharding sharding_;
  std::mutex mutex_;
  std::map<Minishard, Index> kept_;
  std::size_t kept_entries_ = 0;
};

}  // namespace

Result<Finder> find_in_shards(chunks::Array& array, const Json& sharding) {
  const std::string hash = sharding.at("hash");
  Sharding plan{array.folder,
                {},
                sharding.at("preshift_bits"),
                sharding.at("minishard_bits"),
                sharding.at("shard_bits"),
                hash == "murmurhash3_x86_128"};
  if (sharding.at("@type") != "neuroglancer_uint64_sharded_v1" || (!plan.hashed && hash != "identity"))
    return fail(Code::invalid, "shards of the type {:.40} and the hash {:.40} are not read",
                dump(sharding["@type"]), hash);
  plan.index_encoding = MT_TRY(encoding_of(sharding, "minishard_index_encoding"));
  plan.data_encoding = MT_TRY(encoding_of(sharding, "data_encoding"));
  for (unsigned bit = 0; bit < 64; ++bit) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (((array.shape[axis] - 1) / array.chunk[axis]) >> bit != 0) plan.code.emplace_back(axis, bit);
    }
  }
  if (plan.minishard_bits > kMostMinishardBits || plan.shard_bits > 64 || plan.code.size() > 64)
    return fail(Code::invalid, "it has too many shards or chunks");
  const auto shards = std::make_shared<Shards>(std::move(plan));
  array.for_each_chunk = std::bind_front(&Shards::for_each, shards);
  return std::bind_front(&Shards::find, shards);
}

}  // namespace microtome::formats::precomputed
