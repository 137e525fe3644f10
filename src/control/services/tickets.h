// The nodes' side of catalog::EditTicket.
#pragma once

#include "catalog/edits.h"
#include "control/context.h"

namespace microtome::control {

using catalog::kMostEdits;

catalog::EditTicket ticket_for(const Context& context, const CommitRecord& commit);

// Whether the ticket's edit has taken effect. Fails if the commit record no longer tells.
Result<bool> was_made(const CommitRecord& commit, const catalog::EditTicket& ticket);

// Fails unless the commit record is as the ticket found it.
Result<> check_ticket(const CommitRecord& commit, const catalog::EditTicket& ticket);

}  // namespace microtome::control
