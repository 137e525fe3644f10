#include "ops/box.h"

#include "ops/fetch.h"

namespace microtome::ops {
namespace {

using geometry::Crop;

constexpr std::size_t kMostViewedExtents = 1 << 14;  // Twice those of a peak slice.
constexpr std::size_t kExtentsAStep = 1 << 18;
constexpr std::size_t kLeastAnswerCost = 128;  // Pasting one voxel takes as long as pasting so many bytes.
constexpr std::size_t kThinShare = 16;         // A plane is under one part in this many of its extents.

constexpr geometry::Work kPieceWork = geometry::kExtentVoxels / 8;  // Unpacking costs far less than sampling.

geometry::Progress cut_pieces(const Crop& crop, std::span<geometry::ExtentView> extents,
                              geometry::Allowance allowance, Bytes& out) {
  const std::size_t start = out.size();
  geometry::Progress progress;
  for (const auto& [id, packed] : extents) {
    const std::size_t bytes = crop.piece_bytes(id);
    out.put(wire::Answer{id, static_cast<std::uint32_t>(bytes)});
    crop.cut_piece(id, packed, out);
    ++progress.tiles;
    progress.work += kPieceWork + (bytes / 8);
    if (progress.work >= allowance.work || out.size() - start >= allowance.bytes) break;
  }
  return progress;
}

}  // namespace

bool is_bulk(const Crop& crop) {
  const std::size_t extents = crop.extent_count();
  const bool thin = crop.bytes() * kThinShare < extents * geometry::extent_bytes(crop.type());
  return extents > kMostViewedExtents || !thin;
}

Result<> require_version(const ScanInfo& scan, std::uint64_t version) {
  if (scan.version == version) return {};
  return fail(Code::conflict, "{} is now at version {}, not {}; open it again", scan.name, scan.version,
              version);
}

Result<Leaf> BoxJob::leaf(ByteView parameters) {
  const Crop crop = MT_TRY(Crop::decode(parameters));
  return Leaf{.type = crop.type(), .work = kPieceWork, .on_voxels = std::bind_front(cut_pieces, crop)};
}

Result<std::unique_ptr<flow::Job>> BoxJob::make(const Version& version, const BoxOrder& box,
                                                ImagePool& images, std::shared_ptr<Listener> listener,
                                                const Admit& admit) {
  const ScanInfo& info = version->record.info;
  MT_TRY(require_version(info, box.version));
  const Crop crop = MT_TRY(Crop::make(geometry::shape_of(info), MT_TRY(box.select(info))));
  if (box.voxels && box.voxels->size() != crop.bytes())
    return fail(Code::invalid, "the box needs {} bytes, not {}", crop.bytes(), box.voxels->size());
  if (admit) MT_TRY(admit(crop.bytes(), 0));
  std::unique_ptr<BoxJob> job(new BoxJob(version, crop, box.bulk || is_bulk(crop)));
  job->listener_ = std::move(listener);
  if (box.voxels) {
    job->result_.pixels = *box.voxels;
  } else {
    const std::shared_ptr<std::byte> own = MT_TRY(images.take(crop.bytes()));
    job->result_.pixels = {own.get(), crop.bytes()};
    job->result_.storage = own;
  }
  return job;
}

BoxJob::BoxJob(const Version& version, const Crop& crop, bool bulk)
    : VersionJob(version, bulk ? FetchJob::kName : kName, (bulk ? Bytes() : crop.encode()).view()),
      crop_(crop),
      bulk_(bulk),
      result_{.scan = {version, &version->record.info}} {
  order.background = bulk;
}

bool BoxJob::plan() { return crop_.extend_plan(extents_, kExtentsAStep); }

std::vector<ExtentId> BoxJob::split() {
  answer_cost =
      bulk_ ? FetchJob::cost_of(crop_.type()) : std::max(crop_.bytes() / extents_.size(), kLeastAnswerCost);
  return std::move(extents_);
}

Result<> BoxJob::merge(ExtentId extent, ByteView answer) {
  return bulk_ ? crop_.paste_blob(extent, answer, result_.pixels)
               : crop_.paste_piece(extent, answer, result_.pixels);
}

void BoxJob::finish(Result<> outcome) {
  listener_->on_end(outcome ? Result<Slice>(std::move(result_)) : std::unexpected(outcome.error()));
}

}  // namespace microtome::ops
