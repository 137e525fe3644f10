#include "control/services/tickets.h"

#include <algorithm>

#include "control/services/scan_service.h"

namespace microtome::control {
namespace {

std::uint64_t last_edit(const CommitRecord& commit) { return commit.edits.empty() ? 0 : commit.edits.back(); }

}  // namespace

catalog::EditTicket ticket_for(const Context& context, const CommitRecord& commit) {
  return {commit.version, last_edit(commit), context.runtime.random() | 1};
}

Result<bool> was_made(const CommitRecord& commit, const catalog::EditTicket& ticket) {
  const auto& edits = commit.edits;
  if (std::ranges::count(edits, ticket.edit) > 0) return true;
  if (edits.size() < kMostEdits || std::ranges::count(edits, ticket.last_edit) > 0) return false;
  return fail(Code::conflict,
              "cannot tell whether the change was made, since {} has changed too often; look at it",
              dump(commit.name));
}

Result<> check_ticket(const CommitRecord& commit, const catalog::EditTicket& ticket) {
  if (commit.version != ticket.version) return changed_meanwhile(commit.name);
  if (last_edit(commit) != ticket.last_edit) return fail(Code::superseded, "another edit came first");
  return {};
}

}  // namespace microtome::control
