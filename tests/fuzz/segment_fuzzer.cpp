// Feeds any bytes to the parsers of stored files.
#include "store/page_table.h"

namespace microtome::store {
namespace {

void check_accepted(const SegmentName& name, ByteView tail) {
  for (const auto& [entry, offset] : salvage_tail(name, tail))
    MT_CHECK(offset + kChecksumBytes + entry.blob_bytes <= name.record_bytes);
  const auto index = parse_tail(name, tail);
  if (!index) return;
  std::uint64_t end = 0;
  for (const IndexEntry& entry : *index) end += kChecksumBytes + entry.blob_bytes;
  MT_CHECK(end == name.record_bytes && index->size() == name.blobs);
  MT_CHECK(std::ranges::equal(encode_tail(name, *index).view(), tail));
}

void check_pages(const SegmentName& name, const PageTable& table, ByteView index) {
  std::vector<PlacedEntry> entries;
  for (const PageTable::Range& range : table.ranges) {
    const std::size_t skipped = std::min(index.size(), std::size_t{range.page} * PageTable::kPageBytes);
    if (!table.parse_page(name, range.page, index.subspan(skipped), entries)) continue;
    for (const auto& [entry, offset] : entries)
      MT_CHECK(offset + kChecksumBytes + entry.blob_bytes <= name.record_bytes);
  }
}

void fuzz(ByteView bytes) {
  if (const auto name = SegmentName::parse(text_of(bytes))) MT_CHECK(name->text() == text_of(bytes));
  if (const auto note = parse_note(bytes))
    MT_CHECK(text_of(bytes).starts_with(text_of(encode_note(*note).view())));
  std::ignore = parse_label(bytes);
  if (const auto blob = parse_record(1, 2, bytes)) MT_CHECK(blob->size() + kChecksumBytes == bytes.size());

  ByteReader in(bytes);
  auto name = in.get<SegmentName>();
  if (const auto table = PageTable::parse(name, in.rest())) check_pages(name, *table, in.rest());
  check_accepted(name, in.rest());
  // The fuzzer seldom guesses a checksum, so its entries are also given a right one.
  std::vector<IndexEntry> index(in.rest().size() / sizeof(IndexEntry));
  for (IndexEntry& entry : index) entry = in.get<IndexEntry>();
  check_accepted(name, encode_tail(name, index).view());
  name.blobs = index.size();
  check_pages(name, PageTable::of(index), std::as_bytes(std::span(index)));
}

}  // namespace
}  // namespace microtome::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  microtome::store::fuzz(std::as_bytes(std::span(data, size)));
  return 0;
}
