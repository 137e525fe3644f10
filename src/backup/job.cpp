#include "backup/job.h"

#include "base/parallel.h"

namespace microtome::backup {
namespace {

constexpr std::size_t kSmallBytes = 120'000'000;  // Also the least memory for each of several tasks.
constexpr std::size_t kMostAtOnce = 8;

}  // namespace

Result<Scans> Job::list(std::set<std::string>* marked) const {
  Scans scans;
  ListOptions options;
  std::vector<ScanInfo> all;
  for (bool more = true; more;) {
    ScanPage page = MT_TRY(client.list(options));
    if (marked != nullptr) marked->insert(page.marked.begin(), page.marked.end());
    more = add_page(all, std::move(page), options);
  }
  for (const ScanInfo& scan : all) scans.emplace(scan.name, scan);
  return scans;
}

Result<> Job::check_stop() const {
  if (!transfer.stop.stop_requested()) return {};
  return fail(Code::superseded, "interrupted; run the same command again to go on");
}

Result<> Job::run(std::vector<Task> tasks) const {
  std::mutex mutex;
  const auto run_one = [&](const Task& task, const Job& job) -> Result<> {
    const Result<Outcome> outcome = task.run(job);
    if (outcome || !transfer.stop.stop_requested()) {
      const std::scoped_lock lock(mutex);
      report(outcome ? *outcome
                     : Outcome{task.name, Outcome::Kind::failed, 0, outcome.error().message,
                               outcome.error().code});
    }
    MT_TRY(check_stop());
    if (!outcome) MT_TRY(client.list({.limit = 1}));
    return {};
  };
  const auto is_small = [](const Task& task) { return task.bytes <= kSmallBytes; };
  const auto large = std::ranges::partition(tasks, is_small);
  std::ranges::sort(tasks.begin(), large.begin(), {}, &Task::name);
  std::ranges::sort(large, {}, &Task::name);
  const std::size_t small = tasks.size() - large.size();
  const std::size_t at_once =
      std::clamp<std::size_t>(std::min(small, transfer.memory_bytes / kSmallBytes), 1, kMostAtOnce);
  Job share = *this;
  share.transfer = {.memory_bytes = transfer.memory_bytes / at_once, .stop = transfer.stop};
  MT_TRY(parallel_for(small, at_once, [&](std::size_t index) { return run_one(tasks[index], share); }));
  for (const Task& task : large) MT_TRY(run_one(task, *this));
  return {};
}

}  // namespace microtome::backup
