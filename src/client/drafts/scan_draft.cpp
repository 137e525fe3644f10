#include "microtome/draft.h"

#include "client/drafts/patch_writer.h"
#include "client/patience.h"

namespace microtome {
namespace {

constexpr std::size_t kMostUnsavedBytes = 256 * kMiB;
constexpr std::size_t kKeyDigits = 32;  // An id is the draft's key, and then its nonce.

std::unexpected<Error> has_ended(const std::string& name) {
  return fail(Code::conflict, "that draft of {} was committed or discarded, or has expired", dump(name));
}

Result<> check_one_frame(const Volume& volume) {
  if (volume.time_points == 1 && volume.channels == 1) return {};
  return fail(Code::invalid,
              "a scan with several time points or channels cannot be edited or uploaded in boxes");
}

Result<> check_box(const Volume& volume, const Box& box) {
  MT_TRY(check_one_frame(volume));
  if (const auto inside = client::intersection(box, {{}, volume.dims}); inside && inside->size == box.size)
    return {};
  return fail(Code::invalid, "a box must have a voxel, and lie within the scan");
}

// The volume of a draft that started blank.
class DraftSource final : public Source {
 public:
  DraftSource(const Volume& volume, const client::DraftBoxes& boxes, std::stop_token stop)
      : volume_(volume), boxes_(boxes), stop_(std::move(stop)) {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return Access::any_box; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    std::ranges::fill(voxels, std::byte{});
    return boxes_.paint(box, voxels, stop_);
  }

 private:
  const Volume& volume_;
  const client::DraftBoxes& boxes_;
  const std::stop_token stop_;
};

// It is in the catalog from its first save.
class BufferedDraft final : public ScanDraft {
 public:
  BufferedDraft(Client& client, std::string name, catalog::DraftOrigin origin, std::string key = {})
      : client_(client),
        parts_(Client::Parts::of(client)),
        name_(std::move(name)),
        key_(std::move(key)),
        staging_{std::move(origin)} {
    if (key_.empty())
      key_ = fmt::format("{:016x}{:016x}", Runtime::real().random(), Runtime::real().random());
  }

  Result<> join(const std::string& id, const std::stop_token& stop) {
    id_ = id;
    MT_TRY(attach(stop));
    return update({}, stop);
  }

  [[nodiscard]] const Volume& volume() const override { return staging_.origin.volume; }
  [[nodiscard]] std::vector<Box> saved_boxes() const override {
    return client::DraftBoxes{parts_, volume().type, ingest_, staging_.boxes, {}}.all();
  }

  Result<> write(const Box& box, std::span<const std::byte> voxels, const std::stop_token& stop) override {
    if (ended_) return has_ended(name_);
    MT_TRY(check_box(volume(), box));
    if (const std::size_t needed = client::box_bytes(volume().type, box); voxels.size() != needed)
      return fail(Code::invalid, "the box needs {} bytes, not {}", needed, voxels.size());
    written_.emplace_back(box).voxels.append(voxels);
    unsaved_bytes_ += voxels.size();
    if (unsaved_bytes_ >= kMostUnsavedBytes) MT_TRY(save(stop));
    return {};
  }

  Result<std::string> save(const std::stop_token& stop) override {
    MT_TRY(attach(stop));
    ExtentId pieces = 0;
    for (const client::WrittenBox& one : written_) pieces += client::piece_count(one.box);
    MT_TRY(update({staging_.origin, pieces}, stop));
    if (written_.empty()) return id_;
    const auto staged =
        MT_TRY(client::stage(parts_, ingest_, volume().type, written_, staging_.reserved - pieces, stop));
    MT_TRY(update({.add = staged}, stop));
    written_.clear();
    unsaved_bytes_ = 0;
    return id_;
  }

  Result<ScanInfo> commit(const IngestOptions& options) override {
    if (ended_) return has_ended(name_);
    if (!id_.empty()) {
      MT_TRY(attach(options.stop));
      MT_TRY(update({.origin = staging_.origin, .close = true}, options.stop));
    }
    const client::DraftBoxes boxes{parts_, volume().type, ingest_, staging_.boxes, written_};
    for (const Box& box : boxes.all()) MT_TRY(check_box(volume(), box));
    ScanInfo scan = MT_TRY(staging_.origin.version == 0 ? ingest(boxes, options) : edit(boxes, options));
    std::ignore = discard(options.stop);  // Or else the boxes expire.
    return scan;
  }

  Result<> discard(const std::stop_token& stop) override {
    ended_ = true;
    written_.clear();
    return id_.empty() ? Result<>() : parts_.directory->within({stop})->abandon_ingest(ingest_);
  }

 private:
  // Begins the pending ingest that holds the boxes, or learns which of its nodes can still be used.
  Result<> attach(const std::stop_token& stop) {
    if (ended_) return has_ended(name_);
    const catalog::DraftOrigin& origin = staging_.origin;
    catalog::IngestPlan plan{.key = key_, .must_join = !id_.empty(), .stages = true};
    if (origin.version == 0) plan.bytes = client::box_bytes(volume().type, {{}, volume().dims});
    if (origin.version != 0) plan.base = 2 * origin.version;  // See CommitRecord::state.
    auto ingest = parts_.directory->within({stop})->begin_ingest(name_, origin.replace, plan);
    if (!ingest && ingest.error().code == Code::conflict && plan.must_join)
      return fail(Code::conflict, "that draft of {} has ended, or the scan has changed since it began",
                  dump(name_));
    if (!MT_TRY(ingest).is_draft) return catalog::not_editable();
    const std::string id = fmt::format("{}{:016x}", key_, ingest->nonce);
    if (plan.must_join && id != id_) return has_ended(name_);
    id_ = id;
    ingest_ = *std::move(ingest);
    return {};
  }

  Result<> update(const catalog::StagingChange& change, const std::stop_token& stop) {
    const catalog::UpdateStaging request(name_, ingest_.nonce, change);
    staging_ =
        MT_TRY(client::patiently(stop, [&] { return parts_.directory->within({stop})->call(request); }));
    return {};
  }

  Result<ScanInfo> ingest(const client::DraftBoxes& boxes, IngestOptions options) {
    options.replace = staging_.origin.replace;
    DraftSource source(volume(), boxes, options.stop);
    return client_.ingest(name_, source, options);
  }

  Result<ScanInfo> edit(const client::DraftBoxes& boxes, const TransferOptions& options) {
    const catalog::ScanRecord current =
        MT_TRY(client::patiently(options.stop, [&] { return parts_.open(name_, {options.stop}); }));
    MT_TRY(check_version(current.info, staging_.origin.version));
    MT_TRY(check_one_frame(current.info.volume));
    if (current.info.volume.dims != volume().dims || current.info.volume.type != volume().type)
      return fail(Code::invalid, "the description is not that of {} in this cluster", dump(name_));
    return client::commit_edit(current, boxes, options);
  }

  Client& client_;
  Client::Parts& parts_;
  const std::string name_;
  std::string key_;
  std::string id_;  // Empty until it is in the catalog.
  catalog::PendingIngest ingest_;
  catalog::Staging staging_;
  std::vector<client::WrittenBox> written_;  // Since the last save.
  std::size_t unsaved_bytes_ = 0;
  bool ended_ = false;
};

}  // namespace

std::unique_ptr<ScanDraft> ScanDraft::edit(Client& client, const ScanInfo& scan) {
  return std::make_unique<BufferedDraft>(
      client, scan.name, catalog::DraftOrigin{scan.volume, std::max<std::uint64_t>(scan.version, 1), true});
}

Result<std::unique_ptr<ScanDraft>> ScanDraft::blank(Client& client, const std::string& name,
                                                    const Volume& volume, bool replace,
                                                    const std::string& fingerprint) {
  MT_TRY(check_new_name(name));
  MT_TRY(check_one_frame(volume));
  MT_TRY(geometry::check_shape({volume.dims, volume.type}));
  MT_TRY(client::check_numbers(volume));
  const catalog::DraftOrigin origin{volume, 0, replace};
  const std::string key = catalog::keyed_hash("boxes 1", dump(origin) + fingerprint).substr(0, kKeyDigits);
  return std::make_unique<BufferedDraft>(client, name, origin, fingerprint.empty() ? "" : key);
}

Result<std::unique_ptr<ScanDraft>> ScanDraft::join(Client& client, const std::string& name,
                                                   const std::string& id, const std::stop_token& stop) {
  if (id.size() != kKeyDigits + 16) return fail(Code::invalid, "that is not the id of a draft");
  auto draft =
      std::make_unique<BufferedDraft>(client, name, catalog::DraftOrigin(), id.substr(0, kKeyDigits));
  MT_TRY(draft->join(id, stop));
  return draft;
}

}  // namespace microtome
