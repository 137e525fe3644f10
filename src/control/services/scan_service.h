// The methods behind catalog::Directory.
#pragma once

#include "control/kv/relay.h"

namespace microtome::control {

// The methods scan.*, but for the edits. `context` must outlive the router's use.
void serve_scans(wire::Router& router, const Context& context);

// scan.begin_edit and scan.edit.
void serve_edits(wire::Router& router, const Context& context);

// ingest.begin, ingest.renew, ingest.commit and ingest.abandon. See catalog::width_for for `spread_bytes`.
void serve_ingests(wire::Router& router, const Context& context, RelayedKv& relay,
                   std::uint64_t spread_bytes);

// An ingest is `given_up` in answer to a client, which knows of it. No client hears that one has `expired`.
enum class IngestEnd : std::uint8_t { committed, given_up, expired };

// Turns a pending ingest into garbage, together with `change`. False if a row has changed meanwhile.
Result<bool> abandon(const Context& context, const Row<Pending>& pending, Change change,
                     IngestEnd end = IngestEnd::given_up);

// Fails unless the name is valid and within the caller's prefix.
Result<std::string> permitted_name(const wire::Principal& who, const Json& name);

// Fails with `code` if a client of release 0.7 cannot read the record.
Result<> check_readable_before(const catalog::ScanRecord& record, Code code);

inline std::unexpected<Error> changed_meanwhile(const std::string& name) {
  return fail(Code::conflict, "{} was changed meanwhile; look at it, and try again", dump(name));
}

// Adds a line to the node's log: who does what to which version. If that fails, the change must not be made.
Result<> audit(const wire::Principal& who, std::string_view action, const std::string& name,
               std::uint64_t version);

}  // namespace microtome::control
