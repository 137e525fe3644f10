// Drafts in the catalog. See catalog/drafts.h.
#pragma once

#include "catalog/drafts.h"
#include "control/context.h"
#include "control/services/scan_service.h"

namespace microtome::control {

// The row lives as long as its pending ingest. After the commit of a shared draft it stays as a receipt with
// only the nonce, from which a repeated share learns that its work is done. If the draft expires after a
// share has ended, it stays with only `expired_shares`, which the next draft of its key inherits.
struct DraftRow {
  std::uint64_t nonce = 0;
  std::uint32_t shares = 1;
  std::optional<catalog::Layout> layout{};
  // A hash of all its saves. A count would repeat after the catalog fell back.
  std::uint64_t serial = 0;
  catalog::DraftProgress progress{};
  Ranges expired_shares{};  // As in catalog::DraftState.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DraftRow, nonce, shares, layout, serial, progress,
                                                expired_shares)

// The draft of a name that has an IngestPlan::key. Either row may be absent.
struct FoundDraft {
  Row<DraftRow> draft;
  Row<Pending> pending;
};
// The catalog's key of that draft.
Result<std::string> draft_key(const std::string& name, const std::string& key);
Result<FoundDraft> find_draft(const Context& context, const std::string& name, const std::string& key);

// Whether it is the receipt of the current version, which has not been corrected since.
bool is_receipt(const FoundDraft& found, const CommitRecord& commit);

// Lets one more client work on a pending draft. `commit` must have been read after it. Gives nothing if the
// rows have changed, or if the draft was of no use and has been abandoned. That is an error if a share had
// ended.
Result<std::optional<catalog::PendingIngest>> join_draft(const Context& context, FoundDraft found,
                                                         const CommitRecord& commit);

// Adds the end of the ingest's draft, if it has one, to the change that erases its pending row.
Result<> close_draft(const Context& context, const Pending& pending, IngestEnd end, Change& change);

// Abandons the name's drafts and erases its receipts. Returns how many drafts there were.
// With `nonces`, it spares any others.
Result<std::size_t> remove_drafts(const Context& context, const wire::Principal& who, const std::string& name,
                                  const std::optional<std::set<std::uint64_t>>& nonces);
Result<std::set<std::uint64_t>> draft_nonces(const Context& context, const std::string& name);

// Whether its clients have been silent for so long that they must have been asleep or cut off.
bool has_lapsed(const Context& context, const Pending& pending);
// Notes that a client is at work on it. False if another has just done so: hundreds of shares would
// otherwise contend for the row.
bool note_renewal(const Context& context, Pending& pending);

std::unexpected<Error> abandoned(const std::string& name);
std::unexpected<Error> base_changed(const std::string& name);

// draft.save, draft.list, draft.remove and ingest.widen.
void serve_drafts(wire::Router& router, const Context& context);

}  // namespace microtome::control
