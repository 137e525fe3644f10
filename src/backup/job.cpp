#include "backup/job.h"

namespace microtome::backup {

Result<std::map<std::string, ScanInfo>> Job::list() const {
  std::map<std::string, ScanInfo> scans;
  for (bool more = true; more;) {
    const ScanPage page = MT_TRY(client.list({.after = scans.empty() ? "" : scans.rbegin()->first}));
    for (const ScanInfo& scan : page.scans) scans[scan.name] = scan;
    more = page.more;
  }
  return scans;
}

Result<> Job::settle(const std::string& name, const Result<Outcome>& outcome) const {
  if (outcome || !transfer.stop.stop_requested())
    report(outcome ? *outcome
                   : Outcome{name, Outcome::Kind::failed, 0, outcome.error().message, outcome.error().code});
  if (transfer.stop.stop_requested())
    return fail(Code::superseded, "interrupted; run the same command again to go on");
  if (!outcome) MT_TRY(client.list({.limit = 1}));
  return {};
}

}  // namespace microtome::backup
