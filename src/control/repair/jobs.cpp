#include "control/repair/jobs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/marks/erasure.h"
#include "control/services/scan_service.h"

namespace microtome::control {

Result<> Jobs::run(const ControllerJob& job) {
  switch (job.kind) {
    case ControllerJob::Kind::place:
      return place(job);
    case ControllerJob::Kind::replicate:
      return replicate_again(job.subject);
    case ControllerJob::Kind::trim:
      return trim(job);
    case ControllerJob::Kind::reclaim:
      return reclaim(job.subject);
    case ControllerJob::Kind::expire:
    case ControllerJob::Kind::abandon:
      return end_overdue(job);
    case ControllerJob::Kind::make_room:
      return make_room_on_cramped();
    case ControllerJob::Kind::enrol:
      return enrol(job);
  }
  std::unreachable();
}

NodeSet Jobs::sharers(const catalog::ScanRecord& record, const catalog::Layout& layout) {
  const auto placement = record.placement(layout);
  return {placement->nodes().begin(), placement->nodes().end()};
}

NodeSet Jobs::live(NodeSet nodes) {
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(nodes, [&](NodeId node) { return !mirror.node(node).up; });
  });
  return nodes;
}

NodeSet Jobs::present(NodeSet nodes) {
  const auto view = context_.view.get();
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(nodes, [&](NodeId node) { return control::is_gone(mirror, *view, node); });
  });
  return nodes;
}

Result<> Jobs::replicate_again(const std::string& name) {
  bool unfinished = false;
  const bool lost = audit_.with([&](Mirror& mirror) {
    ScanState& scan = mirror.scans.at(name);
    unfinished = !scan.replicated;
    return std::exchange(scan.commit_lost, false);
  });
  // Reading finishes a change, if its maker has not. The planner then judges the replicas that it got.
  auto row = read_name(context_, name);
  if (row && !row->value.commit.ended_lineages.empty()) row = erase_ended_marks(context_, *std::move(row));
  const auto replicated = !row                                     ? std::unexpected(row.error())
                          : row->exists() && (lost || !unfinished) ? replicate(context_, *row)
                                                                   : true;
  if (replicated && *replicated) return {};
  audit_.with([&](Mirror& mirror) {
    mirror.scans.at(name).commit_lost |= lost;
    mirror.attention.insert(name);
  });
  return replicated ? overtaken() : std::unexpected(replicated.error());
}

Result<> Jobs::abandon_silent(const Grounds& grounds) {
  const ControllerJob& job = grounds.job();
  const auto pending = MT_TRY(read_row<Pending>(context_.kv, job.subject));
  if (pending.modified != job.revision || !MT_TRY(abandon(context_, pending, fenced(), IngestEnd::expired)))
    return overtaken();
  spdlog::info("abandoned a silent ingest of {}", dump(pending.value.name));
  return {};
}

Result<> Jobs::enrol(const ControllerJob& job) {
  MT_TRY(fenced().put(Row<Member>{job.subject, job.member, job.revision}).commit(context_.kv));
  spdlog::info("node {} is {}", job.member.id, job.member.lost ? "lost" : "a member again");
  return {};
}

}  // namespace microtome::control
