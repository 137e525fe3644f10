#include "bench/segments.h"

#include "store/freed.h"

namespace microtome::bench {
namespace {

namespace fs = std::filesystem;

void visit_segment(const Path& file, const std::function<void(const StoredBlob&)>& visit) {
  const auto name = store::SegmentName::parse(file.filename().native());
  if (!name) return;
  const std::string content = read_file(file).value_or("");
  if (content.size() < name->record_bytes + name->tail_bytes()) return;
  const ByteView bytes = bytes_of(content);
  const auto index = store::parse_tail(*name, bytes.subspan(name->record_bytes, name->tail_bytes()));
  const auto freed =
      store::parse_freed_lists(*name, bytes.subspan(std::min(bytes.size(), name->freed_offset())));
  if (!index || !freed) return;
  std::uint64_t offset = 0;
  for (const auto [extent, blob_bytes] : *index) {
    const ByteView record = bytes.subspan(offset, store::kChecksumBytes + blob_bytes);
    if (!freed->contains(offset)) {
      visit({file, offset, name->version, extent,
             store::parse_record(name->version, extent, record).has_value()});
    }
    offset += record.size();
  }
}

}  // namespace

void for_each_stored_blob(const Path& node_dir, const std::function<void(const StoredBlob&)>& visit) {
  std::error_code gone;
  for (const Path& disk : fs::directory_iterator(node_dir, gone)) {
    for (const Path& file : fs::directory_iterator(disk / "segments", gone)) visit_segment(file, visit);
  }
}

}  // namespace microtome::bench
