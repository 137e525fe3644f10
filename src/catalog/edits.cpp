#include "catalog/edits.h"

#include "catalog/overtaken.h"

namespace microtome::catalog {

Result<std::optional<ScanRecord>> edit_scan(Directory& directory, const std::string& name, const Edit& edit,
                                            const std::stop_token& stop) {
  MT_TRY(check_scan_name(name));
  const auto reply = until_not_overtaken(name, stop, [&]() -> Result<Json> {
    const EditTicket ticket = MT_TRY(directory.call(BeginEdit(name)));
    // A node of release 0.7 would ignore the table, and report success.
    if (edit.changes.label_table && ticket.format_level < 2)
      return fail(Code::invalid, "labels can be named only once every node has run release 0.8");
    return directory.change(name, EditScan::kMethod, EditScan(name, ticket, edit).to_fields());
  });
  return MT_TRY(wire::reply_to<EditScan>(reply)).record;
}

}  // namespace microtome::catalog
