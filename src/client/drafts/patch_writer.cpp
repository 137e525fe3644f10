#include "client/drafts/patch_writer.h"

#include <cstring>

#include "base/floating_point.h"
#include "base/parallel.h"
#include "base/spill_file.h"
#include "catalog/lineage.h"
#include "client/committing.h"
#include "client/drafts/sending.h"
#include "client/voxel_summary.h"
#include "flow/group.h"
#include "geometry/extent.h"
#include "geometry/levels.h"

namespace microtome::client {
namespace {

using geometry::Grid;

constexpr std::uint32_t kStep = geometry::kExtentStep;
constexpr std::uint32_t kChunkSide = 4;  // In extents. A thread works on one chunk at a time.
constexpr std::size_t kChunkExtents = std::size_t{kChunkSide} * kChunkSide * kChunkSide;

// The extents that hold a voxel of the box. One on a face is in two.
Box cells_with(const Grid& grid, const Box& box) {
  Box cells;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    cells.start[axis] = (std::max(box.start[axis], 1U) - 1) / kStep;
    cells.size[axis] = std::min(((end_of(box, axis) - 1) / kStep) + 1, grid.counts[axis]) - cells.start[axis];
  }
  return cells;
}

// The voxels of the next level that depend on the box.
Box halved(const Box& box, const geometry::Halvings& step) {
  Box half;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    half.start[axis] = box.start[axis] >> step[axis];
    half.size[axis] = ((end_of(box, axis) + step[axis]) >> step[axis]) - half.start[axis];
  }
  return half;
}

// Each voxel of the level is in one extent's own part. Parts meet at even coordinates where `step` is 1.
Box own_part(const Grid& grid, const Dims& cell, const geometry::Halvings& step = {}) {
  Box part;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto start = [&](std::uint32_t k) { return (k * kStep) + ((k * kStep) & step[axis]); };
    part.start[axis] = start(cell[axis]);
    part.size[axis] =
        (cell[axis] + 1 == grid.counts[axis] ? grid.dims[axis] : start(cell[axis] + 1)) - part.start[axis];
  }
  return part;
}

// By level, in rising order.
std::vector<std::vector<ExtentId>> changed_extents(const geometry::Shape& shape, std::vector<Box> boxes) {
  std::vector<std::vector<ExtentId>> levels(shape.levels);
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    const Grid grid = geometry::grid_of(shape, level);
    std::vector<ExtentId>& extents = levels[level];
    for (Box& box : boxes) {
      if (level > 0) box = halved(box, shape.step_to(level));
      for_each_point(cells_with(grid, box), [&](const Dims& cell) { extents.push_back(grid.id(cell)); });
    }
    std::ranges::sort(extents);
    extents.erase(std::ranges::unique(extents).begin(), extents.end());
  }
  return levels;
}

std::vector<std::vector<ExtentId>> chunks_of(const Grid& grid, std::span<const ExtentId> extents) {
  std::map<Dims, std::vector<ExtentId>> by_place;
  for (const ExtentId extent : extents) {
    const auto [x, y, z] = grid.cell(extent);
    by_place[{z / kChunkSide, y / kChunkSide, x / kChunkSide}].push_back(extent);
  }
  std::vector<std::vector<ExtentId>> chunks;
  for (auto& [place, chunk] : by_place) chunks.push_back(std::move(chunk));
  return chunks;
}

Box bounding_box(const Grid& grid, std::span<const ExtentId> extents) {
  Dims low = grid.dims;
  Dims high{};
  for (const ExtentId extent : extents) {
    const Box box = grid.box(grid.cell(extent));
    for (std::size_t axis = 0; axis < 3; ++axis) {
      low[axis] = std::min(low[axis], box.start[axis]);
      high[axis] = std::max(high[axis], end_of(box, axis));
    }
  }
  return {low, {high[0] - low[0], high[1] - low[1], high[2] - low[2]}};
}

// The halved own parts of one level's changed extents, as blobs. Those past the budget go to a file.
// Thread-safe.
class Halves {
 public:
  explicit Halves(std::size_t memory_bytes) : room_(memory_bytes) {}

  Result<> put(ExtentId extent, ByteView blob) {
    const std::scoped_lock lock(mutex_);
    Kept& kept = kept_[extent] = {.offset = spilled_, .size = blob.size()};
    if (blob.size() <= room_) {
      room_ -= blob.size();
      kept.bytes.assign(blob.begin(), blob.end());
      return {};
    }
    if (!file_) file_ = MT_TRY(SpillFile::make(kMiB, "an edit this large"));
    spilled_ += blob.size();
    return file_->write(kept.offset, blob);
  }

  // Empty for an extent that has not changed. Only after the last `put`.
  [[nodiscard]] Result<Bytes> get(ExtentId extent) const {
    Bytes blob;
    const auto found = kept_.find(extent);
    if (found == kept_.end()) return blob;
    const Kept& kept = found->second;
    blob.append(kept.bytes);
    blob.resize(kept.size);
    if (kept.bytes.empty()) MT_TRY(file_.value().read(kept.offset, blob.span()));
    blob.spare(64);  // The decoder may read past a blob's end.
    return blob;
  }

 private:
  struct Kept {
    std::vector<std::byte> bytes{};
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  std::mutex mutex_;
  std::size_t room_;
  std::unordered_map<ExtentId, Kept> kept_;
  std::optional<SpillFile> file_;
  std::uint64_t spilled_ = 0;
};

class PatchWriter {
 public:
  PatchWriter(const catalog::ScanRecord& current, const DraftBoxes& boxes, const TransferOptions& options)
      : current_(current),
        boxes_(boxes),
        options_(options),
        shape_(current.shape()),
        by_level_(changed_extents(shape_, boxes.all())),
        threads_(threads_within(options.memory_bytes / 2,
                                4 * kChunkExtents * geometry::extent_bytes(shape_.type))),
        crc_change_(current.info.volume),
        pool_(threads_) {
    for (const std::vector<ExtentId>& level : by_level_) {
      for (const ExtentId extent : level) changed_.add(extent, extent + 1);
    }
  }

  [[nodiscard]] const Ranges& changed() const { return changed_; }

  // Sends the changed extents, and copies the others of `stored`.
  Result<> write(const Ranges& stored, const SendExtent& send, const std::stop_token& stop) {
    total_ = stored.count();
    for (std::uint32_t level = 0; level < shape_.levels; ++level) {
      finer_ = std::exchange(halves_, std::make_unique<Halves>(options_.memory_bytes / 8));
      const auto chunks = chunks_of(geometry::grid_of(shape_, level), by_level_[level]);
      MT_TRY(for_each(chunks,
                      [&](const std::vector<ExtentId>& chunk) { return rewrite(level, chunk, send, stop); }));
    }
    std::vector<std::vector<ExtentId>> copied;
    for (const auto& [first, end] : stored.without(changed_).runs()) {
      for (ExtentId extent = first; extent < end; ++extent) {
        if (copied.empty() || copied.back().size() == 4 * kChunkExtents) copied.emplace_back();
        copied.back().push_back(extent);
      }
    }
    return for_each(copied, [&](const std::vector<ExtentId>& chunk) {
      return fetch_extents(boxes_.parts, current_, chunk, stop, send);
    });
  }

  // Both checksums are sums over parts, so the old parts are taken out and the new ones put in.
  [[nodiscard]] ScanInfo described() const {
    ScanInfo info = current_.info;
    info.voxels_crc32 ^= crc_change_.value();
    if (info.voxels_hash.empty()) return info;
    const auto half = [&](std::size_t k) {
      return std::strtoull(info.voxels_hash.substr(k * info.voxels_hash.size() / 2, 16).c_str(), nullptr,
                           16) -
             old_.hash.at(k) + new_.hash.at(k);
    };
    info.voxels_hash = fmt::format("{:016x}{:016x}", half(0), half(1));
    return info;
  }

 private:
  Result<> for_each(std::span<const std::vector<ExtentId>> chunks, const auto& work) {
    return parallel_for(pool_, chunks.size(), threads_, [&](std::size_t k) -> Result<> {
      const DefaultFloatingPoint exact;
      MT_TRY(work(chunks[k]));
      const std::scoped_lock lock(mutex_);
      const std::size_t each = geometry::extent_bytes(shape_.type);
      done_ += chunks[k].size();
      if (options_.progress) options_.progress(done_ * each, total_ * each);
      return {};
    });
  }

  Result<> rewrite(std::uint32_t level, const std::vector<ExtentId>& chunk, const SendExtent& send,
                   const std::stop_token& stop) {
    const Grid grid = geometry::grid_of(shape_, level);
    const Box box = bounding_box(grid, chunk);
    Bytes voxels;
    voxels.resize(box_bytes(shape_.type, box));
    MT_TRY(fetch_extents(boxes_.parts, current_, chunk, stop, [&](ExtentId extent, ByteView blob) {
      return geometry::copy_extent(shape_.type, blob, grid.box(grid.cell(extent)), voxels.span(), box);
    }));
    if (level == 0) {
      add_checksums(grid, chunk, voxels.view(), box, old_);
      MT_TRY(boxes_.paint(box, voxels.span(), stop));
      add_checksums(grid, chunk, voxels.view(), box, new_);
    } else {
      MT_TRY(paint_halves(level, box, voxels.span()));
    }
    for (const ExtentId extent : chunk) {
      Bytes blob;
      geometry::encode_extent(shape_.type, voxels.view(), box, grid.box(grid.cell(extent)), blob);
      MT_TRY(send(extent, blob.view()));
      if (level + 1 < shape_.levels)
        MT_TRY(keep_half(grid, extent, shape_.step_to(level + 1), voxels.view(), box));
    }
    return {};
  }

  void add_checksums(const Grid& grid, std::span<const ExtentId> chunk, ByteView voxels, const Box& box,
                     catalog::VoxelSummary& sum) {
    catalog::VoxelSummary hashes;
    Bytes dense;
    for (const ExtentId extent : chunk) {
      crc_change_.add(voxels, box, own_part(grid, grid.cell(extent)));
      dense.clear();
      for_each_stretch(shape_.type, box, grid.box(grid.cell(extent)),
                       [&](std::size_t from, std::size_t, std::size_t length) {
                         dense.append(voxels.subspan(from, length));
                       });
      add_extent(hashes, extent, dense.view());
    }
    const std::scoped_lock lock(mutex_);
    add_summary(sum, hashes);
  }

  Result<> keep_half(const Grid& grid, ExtentId extent, const geometry::Halvings& step, ByteView voxels,
                     const Box& box) {
    // Levels that are withheld were made for the other value of the flag.
    const bool labels = current_.info.volume.labels == (current_.withheld_levels == 0);
    const Box part = own_part(grid, grid.cell(extent), step);
    const Box half = halved(part, step);
    Bytes dense;
    dense.resize(box_bytes(shape_.type, half));
    geometry::halve(shape_.type, labels, voxels, box, part, dense.span(), step);
    Bytes blob;
    geometry::encode_extent(shape_.type, dense.view(), half, half, blob);
    return halves_->put(extent, blob.view());
  }

  Result<> paint_halves(std::uint32_t level, const Box& box, std::span<std::byte> voxels) const {
    const Grid grid = geometry::grid_of(shape_, level - 1);
    const geometry::Halvings step = shape_.step_to(level);
    Box finer;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      finer.start[axis] = box.start[axis] << step[axis];
      finer.size[axis] = std::min(end_of(box, axis) << step[axis], grid.dims[axis]) - finer.start[axis];
    }
    std::vector<Dims> cells;
    for_each_point(cells_with(grid, finer), [&](const Dims& cell) { cells.push_back(cell); });
    for (const Dims& cell : cells) {
      const Bytes blob = MT_TRY(finer_->get(grid.id(cell)));
      if (blob.empty()) continue;
      MT_TRY(geometry::copy_extent(shape_.type, blob.view(), halved(own_part(grid, cell, step), step), voxels,
                                   box));
    }
    return {};
  }

  const catalog::ScanRecord& current_;
  const DraftBoxes& boxes_;
  const TransferOptions& options_;
  const geometry::Shape shape_;
  const std::vector<std::vector<ExtentId>> by_level_;
  const std::size_t threads_;
  Ranges changed_;
  std::unique_ptr<Halves> finer_;   // From the level before.
  std::unique_ptr<Halves> halves_;  // From this one.
  VolumeCrc crc_change_;
  std::uint64_t total_ = 0;

  std::mutex mutex_;  // Guards the next three.
  catalog::VoxelSummary old_;
  catalog::VoxelSummary new_;
  std::uint64_t done_ = 0;

  Pool pool_;
};

}  // namespace

Result<ScanInfo> commit_edit(const catalog::ScanRecord& current, const DraftBoxes& boxes,
                             const TransferOptions& options) {
  Client::Parts& parts = boxes.parts;
  PatchWriter writer(current, boxes, options);
  if (writer.changed().empty()) return current.info;
  catalog::ScanRecord next = current;
  next.patch = catalog::plan_patch(current, writer.changed());
  const Ranges stored = next.patch ? *next.patch->extents : Ranges(0, geometry::extent_count(next.shape()));
  catalog::PendingIngest ingest = MT_TRY(
      parts.directory->within({options.stop})
          ->begin_ingest(current.info.name, true, {stored.count() * geometry::extent_bytes(boxes.type)}));
  ingest.edit = {current.info.version, current.id(), next.patch};
  const auto record = [&]() -> Result<catalog::ScanRecord> {
    if (!ingest.editable) return catalog::not_editable();
    MT_TRY(send_extents(parts, ingest, next, options.stop,
                        std::bind_front(&PatchWriter::write, &writer, std::cref(stored))));
    return commit(*parts.directory, ingest, writer.described(), options.stop);
  }();
  if (!record) abandon(*parts.directory, ingest);
  ScanInfo info = MT_TRY(record).info;
  parts.engine->loop().run([&, shown = info]() mutable { parts.viewer->show(shown); });
  return info;
}

}  // namespace microtome::client
