#include "store/planting.h"

#include "store/computed_files.h"
#include "store/sorter.h"
#include "store/writer.h"

namespace microtome::store {
namespace {

// They lie as a writer with no bound on its memory would leave them.
Result<> plant_segment(Context& context, Disk& disk, VersionId version, std::span<const ComputedBlob> blobs) {
  SegmentName name{version, context.inventory.next_serial(), 0, blobs.size()};
  for (const ComputedBlob& blob : blobs) name.record_bytes += kChecksumBytes + computed::length_of(blob);
  const Bytes list = encode_computed_segment(blobs);
  const auto draft = MT_TRY(disk.draft());
  Operation write{.file = draft->file(), .is_write = true, .buffer = Blocks(list.size())};
  write.disk = disk.number();
  write.bytes = list.size();
  std::copy_n(list.data(), list.size(), write.data().data());
  context.io.run({&write, 1});
  if (!write.complete()) return file_error(write.error_number(), disk.root());
  return disk.publish(*draft, name);
}

}  // namespace

Result<> plant_segments(Context& context, Disks& disks, VersionId version, const Arrangement& arrangement,
                        std::span<const ComputedBlob> blobs) {
  if (!has_computed_disks(context.cluster_id)) return fail(Code::invalid, "this cluster's disks are real");
  std::vector<std::pair<std::uint64_t, ComputedBlob>> sorted;
  for (const ComputedBlob& blob : blobs)
    sorted.emplace_back(Sorter::key_of(blob.extent, arrangement.reads_first(blob.extent)), blob);
  std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.first; });
  std::vector<std::vector<ComputedBlob>> dealt(disks.size());
  const std::uint64_t salt = salt_of(context.node, arrangement);
  for (const auto& [key, blob] : sorted)
    dealt[arrangement.dealing.disk(version, salt, blob.extent, disks.size())].push_back(blob);
  for (Disk& disk : disks) {
    if (!dealt[disk.number()].empty()) MT_TRY(plant_segment(context, disk, version, dealt[disk.number()]));
  }
  return {};
}

}  // namespace microtome::store
