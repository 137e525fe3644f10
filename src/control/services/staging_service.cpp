// Keeps the list of a draft's boxes. See catalog/staging.h.
#include <algorithm>

#include "control/names/families.h"
#include "control/names/names.h"
#include "control/names/versions.h"
#include "control/services/draft_service.h"
#include "control/services/scan_service.h"

namespace microtome::control {
namespace {

Result<> apply(const std::string& name, const catalog::StagingChange& request, catalog::Staging& staging) {
  std::vector<catalog::StagedBox> added = request.add;
  // A request may be repeated.
  std::erase_if(added, [&](const catalog::StagedBox& box) {
    return std::ranges::count(staging.boxes, box.first, &catalog::StagedBox::first) > 0;
  });
  if (staging.closed && (request.reserve > 0 || !added.empty()))
    return fail(Code::conflict, "the draft of {} takes no more boxes, since its commit has begun",
                dump(name));
  if (staging.boxes.size() + added.size() > catalog::kMostStagedBoxes)
    return fail(Code::invalid, "a draft can save at most {} boxes; write larger ones",
                catalog::kMostStagedBoxes);
  if (request.reserve > geometry::extent_count({catalog::kStagingDims}) - staging.reserved)
    return fail(Code::invalid, "the draft of {} is full", dump(name));
  staging.reserved += request.reserve;
  std::ranges::move(added, std::back_inserter(staging.boxes));
  staging.closed |= request.close;
  if (dump(staging).size() <= kMostDraftBytes) return {};
  return fail(Code::invalid, "a draft's list of boxes is limited to {} KiB", kMostDraftBytes / kKiB);
}

// Each change stamps the name's commit record too. So a catalog that has lost one is found to be behind, and
// its rebuild ends the draft. Otherwise a commit could lack a box that was saved.
Result<Json> update(const Context& context, const wire::Principal& who, const Json& fields) {
  const auto request = catalog::UpdateStaging::from_fields(fields);
  const std::string name = MT_TRY(permitted_name(who, request.name));
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    MT_TRY(check_editable(meta.value.settings));
    const auto pending =
        MT_TRY(read_row<Pending>(context.kv, key::pending(catalog::version_id(name, request.nonce))));
    if (pending.value.draft.empty()) return abandoned(name);
    auto row = MT_TRY(read_row<DraftRow>(context.kv, pending.value.draft));
    ScanRow scan = MT_TRY(read_name(context, name));
    std::optional<catalog::Staging>& staging = row.value.staging;
    if (row.value.nonce != request.nonce || (!staging && !request.change.origin)) return abandoned(name);
    Json before = staging;
    if (!staging) {
      MT_TRY(check_description({.volume = request.change.origin.value().volume}));
      staging = {request.change.origin.value()};
    }
    MT_TRY(apply(name, request.change, *staging));
    if (Json(staging) == before) return before;
    stamp_change(context, scan.value);
    if (!MT_TRY(Change().require(meta).put(row).put(scan).attempt(context.kv))) continue;
    const CommitRecord marked = MT_TRY(read_name(context, name)).value.commit;
    // The catalog may have gone back in between.
    const auto kept = MT_TRY(read_row<DraftRow>(context.kv, row.key)).value.staging;
    const auto first = &catalog::StagedBox::first;
    if (marked.rank() >= scan.value.commit.rank() && kept && kept->reserved >= staging->reserved &&
        std::ranges::mismatch(staging->boxes, kept->boxes, {}, first, first).in1 == staging->boxes.end())
      return *staging;
  }
  return contended(name);
}

}  // namespace

void serve_staging(wire::Router& router, const Context& context) {
  serve(router, catalog::UpdateStaging::kMethod, wire::Role::ingest, wire::Lane::control,
        std::bind_front(update, std::cref(context)));
}

}  // namespace microtome::control
