#include "store/format.h"

#include <isa-l/crc.h>

#include <charconv>

#include "store/file_system.h"

namespace microtome::store {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint32_t kLabelFormat = 3;
constexpr std::string_view kSegmentMagic = "MTSG";
constexpr std::string_view kNoteMagic = "MTNT";
constexpr std::size_t kFooterBytes = 4 + 4 + sizeof(SegmentName) + 4;
constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{1} << 40;
constexpr std::uint64_t kMaxBlobs = std::uint64_t{1} << 27;

static_assert(sizeof(IndexEntry) == 8 && sizeof(SegmentName) == 32);

void put_text(Bytes& out, std::string_view text) {
  out.put(static_cast<std::uint32_t>(text.size()));
  out.append(bytes_of(text));
}

std::string get_text(ByteReader& in) { return std::string(text_of(in.take(in.get<std::uint32_t>()))); }

Bytes encode_in_format(std::uint32_t format, const Note& note) {
  Bytes out(bytes_of(kNoteMagic));
  out.put(format);
  put_text(out, note.cluster_id);
  put_text(out, note.key);
  put_text(out, note.value);
  out.put(crc32c(out.view()));
  return out;
}

Result<Note> parse_up_to_format(std::uint32_t latest, ByteView bytes) {
  ByteReader in(bytes);
  const std::string_view magic = text_of(in.take(kNoteMagic.size()));
  const auto format = in.get<std::uint32_t>();
  Note note{get_text(in), get_text(in), get_text(in)};
  const std::uint32_t checksum = crc32c(bytes.first(bytes.size() - in.rest().size()));
  if (in.get<std::uint32_t>() != checksum || !in.ok() || magic != kNoteMagic) {
    return fail(Code::damaged, "it fails its checksum");
  }
  if (format < kFormat || format > latest)
    return fail(Code::invalid, "it is in format {}, not {}", format, latest);
  return note;
}

}  // namespace

std::optional<SegmentName> SegmentName::parse(std::string_view text) {
  SegmentName name;
  const char* next = text.data();
  const char* const end = next + text.size();
  for (std::uint64_t* field : {&name.version, &name.serial, &name.record_bytes, &name.blobs}) {
    next = std::from_chars(next, end, *field, 16).ptr;
    if (next == end) return std::nullopt;
    ++next;
  }
  if (name.text() != text || name.record_bytes >= kMaxRecordBytes || name.blobs > kMaxBlobs)
    return std::nullopt;
  return name;
}

std::string SegmentName::text() const {
  return fmt::format("{:016x}-{:016x}-{:x}-{:x}.seg", version, serial, record_bytes, blobs);
}

std::uint64_t SegmentName::tail_bytes() const { return blobs * sizeof(IndexEntry) + kFooterBytes; }

// A large segment may have a table of its index's pages after the footer.
std::uint64_t SegmentName::freed_offset() const {
  return block_ceil(record_bytes + tail_bytes() + (blobs > 4096 ? (blobs / 4) + 256 : 0));
}

std::uint32_t crc32c(ByteView bytes, std::uint32_t crc) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~crc);
}

std::uint32_t blob_checksum(VersionId version, ExtentId extent, ByteView blob) {
  const std::array<std::uint64_t, 2> identity{version, extent};
  return crc32c(blob, crc32c(std::as_bytes(std::span(identity))));
}

// A CRC is linear. So the difference from extent 0's checksum is the extent's number, after the CRC's
// register has been shifted once for each bit from there to the end. Those shifts are undone.
ExtentId extent_by_checksum(VersionId version, ByteView blob, std::uint32_t checksum) {
  constexpr std::uint32_t kPolynomial = 0x82f63b78;
  std::uint32_t state = checksum ^ blob_checksum(version, 0, blob);
  for (std::size_t bits = 8 * (sizeof(std::uint64_t) + blob.size()); bits > 0; --bits)
    state = (state << 1) ^ ((state >> 31) * ((kPolynomial << 1) | 1));
  return state;
}

std::optional<ByteView> parse_record(VersionId version, ExtentId extent, ByteView record) {
  ByteReader in(record);
  const auto checksum = in.get<std::uint32_t>();
  if (!in.ok() || checksum != blob_checksum(version, extent, in.rest())) return std::nullopt;
  return in.rest();
}

Bytes encode_tail(const SegmentName& name, std::span<const IndexEntry> index) {
  Bytes tail(std::as_bytes(index));
  tail.append(bytes_of(kSegmentMagic));
  tail.put(kFormat);
  tail.put(name);
  tail.put(crc32c(tail.view()));
  return tail;
}

Result<std::vector<IndexEntry>> parse_tail(const SegmentName& name, ByteView tail) {
  if (name.blobs > kMaxBlobs || tail.size() != name.tail_bytes()) {
    return fail(Code::damaged, "its index is cut short");
  }
  ByteReader in(tail);
  std::vector<IndexEntry> index(name.blobs);
  std::uint64_t record_bytes = 0;
  bool plausible = true;
  for (IndexEntry& entry : index) {
    entry = in.get<IndexEntry>();
    plausible = plausible && entry.blob_bytes <= kMaxBlobBytes;
    record_bytes += kChecksumBytes + entry.blob_bytes;
  }
  const std::string_view magic = text_of(in.take(kSegmentMagic.size()));
  const auto format = in.get<std::uint32_t>();
  const auto stored_name = in.get<SegmentName>();
  if (in.get<std::uint32_t>() != crc32c(tail.first(tail.size() - kChecksumBytes))) {
    return fail(Code::damaged, "its index fails its checksum");
  }
  if (magic != kSegmentMagic || format != kFormat)
    return fail(Code::damaged, "it is not in format {}", kFormat);
  if (stored_name != name || !plausible || record_bytes != name.record_bytes) {
    return fail(Code::damaged, "its index does not fit its name");
  }
  return index;
}

std::vector<PlacedEntry> place_entries(std::span<const IndexEntry> index) {
  std::vector<PlacedEntry> placed;
  placed.reserve(index.size());
  std::uint64_t offset = 0;
  for (const IndexEntry& entry : index) {
    placed.push_back({entry, offset});
    offset += kChecksumBytes + entry.blob_bytes;
  }
  return placed;
}

// A wrong length shifts every record after it by the same amount, which the total gives away. So each record
// is either where the lengths before it say, or where those after it do.
std::vector<PlacedEntry> salvage_tail(const SegmentName& name, ByteView tail) {
  if (name.blobs == 0 || name.blobs > kMaxBlobs || tail.size() != name.tail_bytes()) return {};
  ByteReader in(tail);
  std::vector<IndexEntry> index(name.blobs);
  for (IndexEntry& entry : index) entry = in.get<IndexEntry>();
  const std::vector<PlacedEntry> forward = place_entries(index);
  const std::uint64_t end = forward.back().offset + kChecksumBytes + index.back().blob_bytes;
  std::vector<PlacedEntry> candidates;
  const auto add = [&](const IndexEntry& entry, std::uint64_t offset) {
    if (entry.blob_bytes <= kMaxBlobBytes && offset <= name.record_bytes &&
        offset + kChecksumBytes + entry.blob_bytes <= name.record_bytes)
      candidates.push_back({entry, offset});
  };
  for (const auto& [entry, offset] : forward) {
    add(entry, offset);
    if (end != name.record_bytes) add(entry, offset + name.record_bytes - end);
  }
  return candidates;
}

Bytes encode_note(const Note& note) { return encode_in_format(kFormat, note); }

Result<Note> parse_note(ByteView bytes) { return parse_up_to_format(kFormat, bytes); }

Bytes encode_label(const std::string& cluster_id, NodeId node, std::uint64_t disk_id, const DiskList& disks) {
  std::string value = fmt::format("{} {:016x}", node, disk_id);
  if (!disks.paths.empty())
    value += "\n" + dump(DiskList{std::max(disks.stamp_ms, kUnknownStampMs), disks.paths});
  return encode_in_format(kLabelFormat, {cluster_id, "label", value});
}

Result<Label> parse_label(ByteView bytes) {
  const Note note = MT_TRY(parse_up_to_format(kLabelFormat, bytes));
  Label label{note.cluster_id};
  label.outdated = ByteReader(bytes.subspan(kNoteMagic.size())).get<std::uint32_t>() < kLabelFormat;
  const char* const end = note.value.data() + note.value.size();
  NodeId node = 0;
  const auto [next, error] = std::from_chars(note.value.data(), end, node);
  if (error == std::errc{}) label.node = node;
  if (next != end) std::from_chars(next + 1, end, label.disk_id, 16);
  if (const auto line = note.value.find('\n'); line != std::string::npos)
    label.disks = decode<DiskList>(parse_json(note.value.substr(line)).value_or(Json())).value_or(DiskList());
  return label;
}

}  // namespace microtome::store
