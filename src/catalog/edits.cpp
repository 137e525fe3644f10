#include "catalog/edits.h"

namespace microtome::catalog {
namespace {

constexpr int kMostAttempts = 32;

}  // namespace

Result<std::optional<ScanRecord>> edit_scan(Directory& directory, const std::string& name, const Edit& edit,
                                            const std::stop_token& stop) {
  MT_TRY(check_scan_name(name));
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    const EditTicket ticket = MT_TRY(directory.call(BeginEdit(name)));
    auto reply = directory.call(EditScan(name, ticket, edit));
    if (!reply && (reply.error().code == Code::unavailable || reply.error().code == Code::overloaded ||
                   stop.stop_requested())) {
      return fail(reply.error().code, "cannot tell whether {} was changed: {}", dump(name),
                  reply.error().message);
    }
    if (reply || reply.error().code != Code::superseded) return MT_TRY(std::move(reply)).record;
  }
  return fail(Code::overloaded, "{} is changing too fast; try again", dump(name));
}

}  // namespace microtome::catalog
