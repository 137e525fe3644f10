#include "formats/remote/table.h"

namespace microtome::formats::remote {
namespace {

// A record is a header and a key, padded to a multiple of this, in which places are counted.
constexpr std::size_t kUnit = 16;
constexpr std::size_t kFirstSlots = 1024;
constexpr std::size_t kBatchBytes = 256 * kKiB;
constexpr std::size_t kLongestKey = 16 * kKiB;

struct Header {
  Table::Row row;
  std::uint64_t key_bytes = 0;
};

std::size_t record_bytes(std::size_t key_bytes) {
  return (sizeof(Header) + key_bytes + kUnit - 1) / kUnit * kUnit;
}

std::uint32_t hash_of(std::string_view key) {
  return std::max(static_cast<std::uint32_t>(std::hash<std::string_view>()(key)), 1U);
}

}  // namespace

Result<std::optional<Table::Row>> Table::find_locked(std::string_view key) const {
  if (slots_.empty()) return std::nullopt;
  const std::uint32_t hash = hash_of(key);
  for (std::size_t i = hash % slots_.size(); slots_[i].hash != 0; i = (i + 1) % slots_.size()) {
    const std::uint64_t place = std::uint64_t{slots_[i].place} * kUnit;
    if (slots_[i].hash != hash || place + record_bytes(key.size()) > end_) continue;
    Bytes record(sizeof(Header) + key.size());
    MT_TRY(file_.read(place, record.span()));
    ByteReader reader(record.view());
    const auto header = reader.get<Header>();
    if (header.key_bytes == key.size() && text_of(reader.rest()) == key) return header.row;
  }
  return std::nullopt;
}

Result<std::optional<Table::Row>> Table::find(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  return find_locked(key);
}

void Table::index(const Slot& slot) {
  std::size_t i = slot.hash % slots_.size();
  while (slots_[i].hash != 0) i = (i + 1) % slots_.size();
  slots_[i] = slot;
}

Result<Object> Table::add(std::string_view key, const Row& row) {
  const std::scoped_lock lock(mutex_);
  const std::optional<Row> earlier = MT_TRY(find_locked(key));
  if (earlier && row.origin != Origin::listing) return earlier->object;
  if (key.size() > kLongestKey || end_ / kUnit > UINT32_MAX)
    return fail(Code::invalid, "has too many objects, or too long a name");
  if (end_ == 0) file_ = MT_TRY(SpillFile::make(1, "lists of objects"));
  Bytes record;
  record.put(Header{row, key.size()});
  record.append(bytes_of(key));
  while (record.size() % kUnit != 0) record.put(std::byte{});
  MT_TRY(file_.write(end_, record.view()));
  const std::uint64_t place = std::exchange(end_, end_ + record.size());
  if (earlier) return earlier->object;
  if (++keys_ > slots_.size() / 8 * 7) {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(kFirstSlots + (slots_.size() / 2 * 3)))) {
      if (slot.hash != 0) index(slot);
    }
  }
  index({hash_of(key), static_cast<std::uint32_t>(place / kUnit)});
  return row.object;
}

std::uint64_t Table::end() {
  const std::scoped_lock lock(mutex_);
  return end_;
}

Result<> Table::for_each(const Span& places, const Visitor& visit) {
  Bytes batch;
  for (std::uint64_t place = places.first; place < places.end;) {
    batch.resize(std::min<std::uint64_t>(kBatchBytes, places.end - place));
    MT_TRY(file_.read(place, batch.span()));
    for (ByteReader reader(batch.view()); !reader.done();) {
      const auto header = reader.get<Header>();
      const ByteView key = reader.take(record_bytes(header.key_bytes) - sizeof header);
      if (!reader.ok()) break;
      MT_TRY(visit(text_of(key.first(header.key_bytes)), header.row));
      place += record_bytes(header.key_bytes);
    }
  }
  return {};
}

}  // namespace microtome::formats::remote
