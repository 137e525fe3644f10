#include <algorithm>

#include "bench/overload.h"
#include "bench/phases.h"
#include "bench/summary.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kMostRows = 24;

double number(const Json& object, const char* key) {
  const Json& value = object.at(key);
  return value.is_null() ? kNoLimit : value.get<double>();
}

std::string row(const std::string& name, const Json& latency) {
  return fmt::format("{:<32}{:>8.0f}{:>8.1f}{:>8.1f}{:>8.1f}{:>8.1f}{:>7.0f}{:>7.0f}\n", name,
                     number(latency, "slices"), number(latency, "p50_ms"), number(latency, "p99_ms"),
                     number(latency, "p999_ms"), number(latency, "max_ms"), number(latency, "over_200_ms"),
                     number(latency, "errors"));
}

std::string latency_table(const std::string& title, const Json& summary) {
  std::string text = fmt::format("{:<32}{:>8}{:>8}{:>8}{:>8}{:>8}{:>7}{:>7}\n", title, "slices", "p50", "p99",
                                 "p99.9", "max", ">200", "errors");
  text += row("all", summary["latency"]);
  const Json& limited = summary["limited_viewers"];
  if (!limited.empty()) text += row("not stalled or slowed", summary["unlimited_viewers"]);
  for (const auto& [motion, latency] : summary["motions"].items()) text += row("  " + motion, latency);
  if (summary.contains("worst_viewer")) {
    text += row("  worst viewer, " + dump(summary["worst_viewer"]["viewer"]), summary["worst_viewer"]);
  }
  if (summary.contains("before_events")) text += row("  before any event", summary["before_events"]);
  for (const Json& after : summary["after"].size() <= kMostRows ? summary["after"] : Json::array()) {
    text += row(fmt::format("  {:.1f} s {}", number(after, "t_ms") / 1000, after.value("event", "")), after);
    if (after.contains("crowd"))
      text += row("    the crowd", after["crowd"]) + row("    the rest", after["rest"]);
  }
  for (std::size_t i = 0; i < std::min<std::size_t>(limited.size(), 4); ++i) {
    text += row("limited viewer " + dump(limited[i]["viewer"]), limited[i]);
  }
  return text;
}

}  // namespace

std::string describe(const Json& summary) {
  const auto figure = [&](const char* key) { return number(summary, key); };
  const Json& cpu = summary["cpu_ms_per_slice_of"];
  std::string text = latency_table("wait in ms", summary);
  const Json& starved = summary["starved"];
  if (!starved.empty()) text += '\n' + latency_table("without starved machines", summary["without_starved"]);
  text += '\n' + describe_phases(summary["without_starved"]["phases"]);
  text += fmt::format(
      "\nload     {} viewers, {:.0f} slices/s of {:.0f} asked, ingest {:.0f} MB/s, sent late by {:.1f} ms at "
      "p99\n",
      figure("viewers"), figure("slices_per_s"), figure("requests_per_s"), figure("ingest_mb_per_s"),
      figure("send_lag_p99_ms"));
  text += describe_overload(summary);
  double most_stolen = 0;
  for (const Json& machine : summary["client_machines"])
    most_stolen = std::max(most_stolen, number(machine, "stolen_share"));
  text += fmt::format("clients  {} machines, at most {:.0f}% of one's time stolen; {} starved {}\n",
                      summary["client_machines"].size(), most_stolen * 100, starved.size(), dump(starved));
  for (const Json& reason : summary["void"]) text += fmt::format("VOID     {}\n", reason.get<std::string>());
  text += fmt::format(
      "a slice  {:.2f} of {:.2f} Mpixel inside, {:.0f} extents ({:.1f} moved) on {:.0f} nodes, {:.2f} MB "
      "sent\n",
      figure("inside_pixels_per_slice") / 1e6, figure("pixels_per_slice") / 1e6, figure("extents_per_slice"),
      figure("moved_extents_per_slice"), figure("nodes_per_slice"), figure("wire_bytes_per_slice") / 1e6);
  text += fmt::format(
      "CPU      {:.1f} ms a slice: nodes {:.1f}, clients {:.1f}, ingest clients {:.1f}, CRC {:.1f}, "
      "catalog {:.1f}; {:.1f} cores busy\n",
      figure("cpu_ms_per_slice"), number(cpu, "nodes"), number(cpu, "clients"), number(cpu, "ingest_clients"),
      number(cpu, "crc"), number(cpu, "catalog"), figure("busy_cores"));
  text += fmt::format("disks    {:.0f} reads a slice, {:.0f}% busy, the busiest {:.0f}%\n",
                      figure("disk_reads_per_slice"), figure("disk_busy_share") * 100,
                      figure("busiest_disk_share") * 100);
  text += fmt::format("memory   {:.0f} MB in the largest node\n", figure("node_peak_memory_mb"));
  if (!summary["repairs_s"].empty()) text += fmt::format("repairs  {} s\n", dump(summary["repairs_s"]));
  text += fmt::format("events   {}, {} after the last request\n", dump(summary["events"]),
                      figure("events_after_trace"));
  return text + fmt::format("checked  {} requests: {} wrong, {} dropped, {} coarse, errors {}", figure("requests"),
                            figure("wrong_slices"), figure("dropped"), figure("coarse"), dump(summary["errors"]));
}

}  // namespace microtome::bench
