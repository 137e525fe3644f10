#include "client/ingest_upload.h"

#include "base/catching.h"
#include "base/sleep.h"
#include "base/threads.h"
#include "catalog/widening.h"
#include "client/ingest_graph.h"
#include "client/ingest_readback.h"
#include "client/patience.h"
#include "client/uploader.h"
#include "client/voxel_summary.h"
#include "flow/group.h"

namespace microtome::client {
namespace {

constexpr Duration kRenewalPeriod = 1s;
// Each checkpoint adds a segment to every disk, so an ingest of a few seconds makes none. A failure costs one
// period and the time that a checkpoint takes, which must stay under a minute.
constexpr Duration kFirstCheckpoint = 10s;
constexpr Duration kCheckpointPeriod = 30s;
constexpr Duration kFreshFor = 10s;  // A confirmation that is older at the end is repeated.
constexpr int kMostSetbacks = 3;     // In a row, with no gain between them.

std::uint64_t sealed_extents(const catalog::DraftProgress& progress) {
  std::uint64_t count = 0;
  for (const catalog::Sealed& some : progress.sealed) count += some.extents.count();
  return count;
}

void add_doubts(std::vector<std::string>& doubts, const std::vector<std::string>& more) {
  for (const std::string& doubt : more) {
    if (std::ranges::count(doubts, doubt) == 0) doubts.push_back(doubt);
  }
}

// Keeps the ingest pending, and any `uploader` alive, until the thread is destroyed. If the catalog has
// abandoned the ingest, stops `work` early.
Result<std::jthread> keep_pending(const Upload& upload, const catalog::PendingIngest& ingest,
                                  Uploader* uploader, flow::Group& work) {
  return try_start_thread(
      [&, uploader, id = catalog::PendingIngest{ingest.name, ingest.nonce}](const std::stop_token& done) {
        const auto directory = upload.parts.directory->within({done});
        while (sleep_for(kRenewalPeriod, done)) {
          if (uploader != nullptr) uploader->keep_alive();
          const Result<> renewed = directory->renew_ingest(id);
          if (!renewed && renewed.error().code == Code::conflict) work.abort(renewed.error());
          if (!renewed || uploader == nullptr || !uploader->misses_a_node()) continue;
          if (const auto roster = upload.parts.host->opener().recent_roster(*directory, {}))
            uploader->set_roster(*roster);
        }
      });
}

// It waits while too few nodes run for the copies, and the ingest must not count as silent meanwhile.
Result<catalog::WiderLayout> ask_to_widen(const Upload& upload, const catalog::PendingIngest& ingest) {
  flow::Group work(upload.options.stop);
  const auto directory = upload.parts.directory->within({work.stop()});
  const std::jthread renewer = MT_TRY(keep_pending(upload, ingest, nullptr, work));
  auto answer = patiently(work.stop(), [&] { return directory->call(catalog::WidenIngest(ingest)); });
  MT_TRY(work.wait());
  return answer;
}

// Gives the stored scan the copies and racks that the cluster now calls for.
Result<> widen(const Upload& upload, catalog::PendingIngest& ingest) {
  const std::stop_token& stop = upload.options.stop;
  const auto directory = upload.parts.directory->within({stop});
  const std::optional<catalog::Layout> wider = MT_TRY(ask_to_widen(upload, ingest)).layout;
  if (!wider) return {};

  const catalog::Roster roster = MT_TRY(upload.parts.host->opener().recent_roster(*directory, *wider));
  Uploader uploader(std::array{upload.parts.rpc.get()}, {ingest.name, ingest.nonce, *wider}, upload.blank,
                    roster, upload.options.memory_bytes / 12, false);
  flow::Group work(stop);
  const std::jthread renewer = MT_TRY(keep_pending(upload, ingest, &uploader, work));
  const Ranges all(0, geometry::extent_count(geometry::shape_of(upload.blank)));
  const Result<> copied = uploader.take_over(ingest.layout, all, work.stop());
  MT_TRY(work.wait());
  MT_TRY(copied);
  ingest.layout = uploader.record().layout;
  ingest.surplus = true;
  return {};
}

// One uploader's work on the draft.
class Attempt {
 public:
  Attempt(Upload& upload, const catalog::PendingIngest& ingest, Uploader& uploader)
      : upload_(upload),
        ingest_(ingest),
        uploader_(uploader),
        shape_(geometry::shape_of(upload.blank)),
        planner_(shape_, upload.options.share.count),
        options_(upload.options),
        work_(options_.stop) {
    options_.stop = work_.stop();
  }

  Result<std::optional<ScanInfo>> run() {
    const std::jthread renewer = MT_TRY(keep_pending(upload_, ingest_, &uploader_, work_));
    auto stored = store();
    checkpointer_ = {};
    MT_TRY(work_.wait());  // Why it was stopped, if it was.
    return stored;
  }

 private:
  Result<std::optional<ScanInfo>> store() {
    const Ranges own = planner_.extents_of_share(options_.share.index);
    const Ranges all(0, geometry::extent_count(shape_));
    MT_TRY(adopt(own));
    total_bytes_ = bytes_of(planner_.layers_with(0, missing(own)));
    if (upload_.rewinds()) {
      checkpointer_ = MT_TRY(try_start_thread([this](const std::stop_token& done) {
        if (const Result<> ran = catching([&] { return make_checkpoints(done); }); !ran)
          work_.abort(ran.error());
      }));
    }
    MT_TRY(complete(own));
    if (options_.share.count > 1) {
      MT_TRY(check_source());
      if (!MT_TRY(end_share())) return std::nullopt;
      MT_TRY(adopt(all));
      MT_TRY(complete(all));
    }
    MT_TRY(check_source());
    // Checking a million files takes minutes, and the process may have slept. The monotonic clock would miss
    // a suspended machine.
    while (std::chrono::system_clock::now() - confirmed_at_ > kFreshFor) {
      const std::size_t passes = passes_;
      MT_TRY(complete(all));
      if (passes_ != passes) MT_TRY(check_source());
    }
    return MT_TRY(describe());
  }

  // A checkpoint that fails costs nothing yet, so it is only tried again.
  Result<> make_checkpoints(const std::stop_token& done) {
    Ranges saved;
    for (Duration wait = kFirstCheckpoint; sleep_for(wait, done);) {
      wait = kRenewalPeriod;
      if (uploader_.sent() == saved) continue;
      const Result<catalog::Sealed> sealed = uploader_.checkpoint(done);
      if (!sealed || !save(*sealed, false, done)) continue;
      saved = sealed->extents;
      wait = kCheckpointPeriod;
    }
    return {};
  }

  // Adds what this attempt has learned of the source. Another run of the same share may have added it too.
  void add_findings(catalog::DraftProgress& progress) {
    const std::scoped_lock lock(findings_mutex_);
    for (const auto& [layer, summary] : summaries_) {
      if (progress.layers.contains(layer)) continue;
      progress.layers.add(layer, layer + 1);
      add_summary(progress.summary, summary);
    }
    drop_needless_samples(upload_.blank.volume, progress.summary);
    // A layer has a summary only after its reads have returned, so none is saved without its doubts.
    add_doubts(progress.doubts, upload_.source.doubts_from_reads());
    add_doubts(progress.doubts, doubts_);
    std::ranges::sort(progress.doubts);  // The order in which shares end must not show.
  }

  catalog::DraftProgress progress() {
    const std::scoped_lock lock(draft_mutex_);
    upload_.draft.note(std::bind_front(&Attempt::add_findings, this));
    return upload_.draft.progress();
  }

  [[nodiscard]] std::uint64_t bytes_of(const Ranges& layers) const {
    std::uint64_t bytes = 0;
    for (const Ranges::Run& run : layers.runs()) bytes += owned_bytes(shape_, run);
    return bytes;
  }

  [[nodiscard]] std::uint64_t saved_bytes(const catalog::DraftProgress& progress) const {
    Ranges unsealed = planner_.extents_in(0, progress.layers);
    for (const catalog::Sealed& some : progress.sealed) unsealed = unsealed.without(some.extents);
    return bytes_of(progress.layers.without(planner_.layers_with(0, unsealed)));
  }

  Result<> save(const catalog::Sealed& sealed, bool ended, const std::stop_token& stop) {
    const auto update = [&, lost = uploader_.lost()](catalog::DraftProgress& progress) {
      add_findings(progress);
      progress.forget(lost);
      progress.add(sealed);
      progress.saved_bytes = saved_bytes(progress);
      if (ended) progress.ended_shares.add(options_.share.index, options_.share.index + 1);
    };
    const std::scoped_lock lock(draft_mutex_);
    if (!upload_.resumable) {
      upload_.draft.note(update);
      return {};
    }
    MT_TRY(upload_.draft.save(*upload_.parts.directory->within({stop}), update));
    if (options_.on_draft) options_.on_draft(upload_.draft.info());
    return {};
  }

  // Returns whether this share is to complete the scan: every other has ended, if only in a draft that has
  // since expired. Nobody knows to run those again.
  Result<bool> end_share() {
    const catalog::Sealed sealed = MT_TRY(uploader_.checkpoint(options_.stop));
    MT_TRY(patiently(options_.stop, [&] { return save(sealed, true, options_.stop); }));
    if (progress().ended_shares == Ranges(0, options_.share.count)) return true;
    const std::scoped_lock lock(draft_mutex_);
    return !upload_.draft.shares_to_repeat(options_.share.index).empty();
  }

  // Takes over those of the `wanted` extents that others have sealed.
  Result<> adopt(const Ranges& wanted) {
    std::vector<catalog::Sealed> sealed = progress().sealed;
    const Ranges unsent = wanted.without(uploader_.sent());
    for (catalog::Sealed& some : sealed) some.extents = some.extents.within(unsent);
    return uploader_.adopt(sealed, options_.stop);
  }

  // A layer can be stored and yet have no summary, if its client was killed between the two.
  Ranges missing(const Ranges& wanted) {
    Ranges extents = wanted.without(uploader_.sent());
    extents.add(planner_.extents_in(0, planner_.layers_with(0, wanted).without(progress().layers)));
    return extents;
  }

  // Afterwards the holders of the `wanted` extents have confirmed every copy.
  Result<> complete(const Ranges& wanted) {
    std::uint64_t fewest = UINT64_MAX;
    for (int setbacks = 0;;) {
      if (missing(wanted).empty()) {
        MT_TRY(uploader_.confirm(options_.stop));
        confirmed_at_ = std::chrono::system_clock::now();
      } else if (planner_.next_step(missing(wanted)).level > 0) {
        MT_TRY(uploader_.seal(options_.stop));  // Only sealed extents can be read back.
      }
      const Ranges lacking = missing(wanted);  // Either call may have found losses.
      if (lacking.empty()) return {};
      setbacks = std::exchange(fewest, lacking.count()) > lacking.count() ? setbacks : setbacks + 1;
      if (setbacks > kMostSetbacks)
        return fail(Code::unavailable, "the nodes lose the scan's extents as fast as they are sent");
      MT_TRY(take_step(planner_.next_step(lacking)));
    }
  }

  Result<> take_step(const PassPlanner::Step& step) {
    const catalog::ScanRecord sealed = uploader_.record();
    MT_TRY(uploader_.open(options_.stop));
    for (const Planes& pass : step.passes) {
      ++passes_;
      std::unique_ptr<Source> stored;
      if (step.level > 0) {
        stored = read_back(*upload_.parts.engine, sealed, pass.frame, pass.level, options_.stop);
      } else if (shape_.frames() > 1) {
        MT_TRY(upload_.source.select_frame(upload_.blank.volume.frame_at(pass.frame)));
      }
      PassOutput output{std::bind_front(&Uploader::send, &uploader_), uploader_.sent()};
      // Releases before 0.8 can neither hold nor open a version with such a layout.
      output.formats = sealed.layout.whole ? geometry::BlobFormats::any : geometry::BlobFormats::padded;
      if (!stored) {
        output.on_layer = [this](std::uint32_t layer, catalog::VoxelSummary summary) {
          const std::scoped_lock lock(findings_mutex_);
          summaries_[layer] = std::move(summary);
        };
        output.on_progress = [this, before = done_bytes_](std::uint64_t bytes) {
          done_bytes_ = std::min(before + bytes, total_bytes_);
          if (options_.progress && total_bytes_ > 0) options_.progress(done_bytes_, total_bytes_);
        };
      }
      MT_TRY(encode_pass(stored ? *stored : upload_.source, upload_.blank, pass, output, options_));
    }
    return {};
  }

  Result<> check_source() {
    const Result<> unchanged = upload_.source.finish();
    // A source that cannot be looked at may be unchanged, and each read was checked when it was made.
    upload_.spoiled |= !unchanged && unchanged.error().os_error == 0;
    const std::scoped_lock lock(findings_mutex_);
    doubts_ = upload_.source.volume().doubts;
    return unchanged;
  }

  Result<ScanInfo> describe() {
    const catalog::DraftProgress whole = progress();
    MT_CHECK(whole.layers == Ranges(0, shape_.frames() * geometry::grid_of(shape_, 0).counts[2]));
    ScanInfo info = with_summary(upload_.blank, whole.summary);
    if (options_.copy_of && !same_voxels(*options_.copy_of, info)) {
      upload_.spoiled = true;
      return fail(Code::damaged, "the source is damaged: its voxels do not have the expected checksum");
    }
    add_doubts(info.volume.doubts, whole.doubts);
    // A scan that was stored without a hash keeps its digest.
    if (options_.copy_of) info.voxels_hash = options_.copy_of->voxels_hash;
    info.is_protected = options_.protect;
    return info;
  }

  Upload& upload_;
  const catalog::PendingIngest& ingest_;
  Uploader& uploader_;
  const geometry::Shape shape_;
  const PassPlanner planner_;
  IngestOptions options_;
  flow::Group work_;

  std::uint64_t total_bytes_ = 0;  // That were left to read at the start.
  std::uint64_t done_bytes_ = 0;
  std::size_t passes_ = 0;
  std::chrono::system_clock::time_point confirmed_at_;

  std::mutex draft_mutex_;     // Guards `upload_.draft`. It is held during a save.
  std::mutex findings_mutex_;  // Guards the next two, so that encoding never waits for the catalog.
  std::map<std::uint32_t, catalog::VoxelSummary> summaries_;  // By layer.
  std::vector<std::string> doubts_;
  std::jthread checkpointer_;
};

}  // namespace

Result<std::optional<ScanInfo>> Upload::run(catalog::PendingIngest& ingest) {
  const auto directory = parts.directory->within({options.stop});
  MT_TRY(patiently(options.stop, [&] { return draft.load(*directory); }));
  if (draft.in_catalog() && options.on_draft) options.on_draft(draft.info());

  const std::vector<wire::Rpc*> senders = MT_TRY(parts.senders.get(parts.credentials));
  const Time patience_ends = Clock::now() + catalog::kIngestPatience;
  for (int setbacks = 1;; ++setbacks) {
    const catalog::Roster roster = MT_TRY(parts.host->opener().recent_roster(*directory, ingest.layout));
    Uploader uploader(senders, ingest, blank, roster, options.memory_bytes / 12, rewinds());

    const std::uint64_t sealed_before = sealed_extents(draft.progress());
    auto stored = Attempt(*this, ingest, uploader).run();
    if (stored) {
      ingest.layout = uploader.record().layout;
      ingest.surplus = uploader.left_surplus() || setbacks > 1;
      if (*stored) MT_TRY(widen(*this, ingest));
      return stored;
    }
    if (sealed_extents(draft.progress()) > sealed_before) setbacks = 1;
    // A new uploader gives the nodes that this one has given up another chance.
    if (stored.error().code != Code::unavailable || spoiled || !rewinds()) return stored;
    if (setbacks < kMostSetbacks) continue;
    // A draft is tied to its nodes, and an attempt that cannot open its writers has not waited for them.
    if (!draft.in_catalog() || !uploader.misses_a_node() || Clock::now() >= patience_ends) return stored;
    if (!sleep_for(kRenewalPeriod, options.stop)) return flow::cancelled();
  }
}

}  // namespace microtome::client
