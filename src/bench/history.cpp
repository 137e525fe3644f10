#include "bench/history.h"

#include <zstd.h>

#include <algorithm>

#include "bench/lines.h"
#include "bench/phases.h"

namespace microtome::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientMachine, share, stolen_share)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Usage, seconds, node_cpu_s, catalog_cpu_s, client_cpu_s,
                                                crc_cpu_s, disk_reads, disk_read_bytes, disk_busy_share,
                                                busiest_disk_share, node_peak_memory_mb, client_cores,
                                                client_machines)

namespace {

constexpr std::size_t kMaxPartBytes = 4096 * kMiB;

void write_outcome(const Outcome& outcome, Json& out) {
  out.update({{"start_ms", outcome.start_ms}, {"end_ms", outcome.end_ms}, {"status", outcome.status}});
  if (!outcome.message.empty()) out["message"] = outcome.message;
  if (outcome.version != 0) out["version"] = outcome.version;
  if (outcome.reference_crc32) {
    out.update({{"reference_seed", outcome.reference_seed}, {"reference_crc32", outcome.reference_crc32}});
  }
}

Outcome read_outcome(const Json& in) {
  return {.start_ms = in.at("start_ms"),
          .end_ms = in.at("end_ms"),
          .status = in.at("status"),
          .message = in.value("message", ""),
          .version = in.value("version", std::uint64_t{0}),
          .crc32 = in.value("crc32", 0U),
          .reference_seed = in.value("reference_seed", 0U),
          .reference_crc32 = in.value("reference_crc32", std::optional<std::uint32_t>())};
}

std::string line_of(const SliceRecord& slice) {
  Json out{{"op", "slice"}, {"line", slice.line}};
  write_outcome(slice, out);
  if (slice.ok()) {
    out.update({{"crc32", slice.crc32},
                {"level", slice.level},
                {"extents", slice.stats.extents},
                {"moved_extents", slice.stats.moved_extents},
                {"nodes", slice.stats.nodes},
                {"inside_pixels", slice.stats.inside_pixels},
                {"wire_bytes", slice.stats.wire_bytes}});
    if (slice.coarse()) out["coarsening"] = slice.coarsening;
    if (slice.stats.phases.last_ms > 0) out["phases"] = write_phases(slice.stats.phases);
  }
  return dump(out) + '\n';
}

std::string line_of(const EventRecord& record) {
  Json out = record.event;
  out["op"] = out["do"];
  out.erase("do");
  write_outcome(record, out);
  if (record.event.action == Action::audit && record.ok()) out["crc32"] = record.crc32;
  if (record.cpu_s > 0) out["cpu_s"] = record.cpu_s;
  if (record.event.action == Action::bulk_read) out["read_mb"] = record.read_mb;
  if (record.event.action == Action::steal) out["stolen_share"] = record.stolen_share;
  return dump(out) + '\n';
}

// The text of history.jsonl and of events.jsonl.
std::pair<std::string, std::string> lines_of(const History& history) {
  std::string main;
  std::string other;
  for (const EventRecord& record : history.events) {
    (record.event.action == Action::ingest ? main : other) += line_of(record);
  }
  for (const SliceRecord& slice : history.slices) main += line_of(slice);
  Json usage = history.usage;
  usage["op"] = "usage";
  return {main, other + dump(usage) + '\n'};
}

void read_line(const Json& in, History& history) {
  if (in.at("op") == "usage") {
    history.usage = in.get<Usage>();
  } else if (in["op"] == "slice") {
    const SliceStats stats{.extents = in.value("extents", 0U),
                           .moved_extents = in.value("moved_extents", 0U),
                           .inside_pixels = in.value("inside_pixels", std::uint64_t{0}),
                           .wire_bytes = in.value("wire_bytes", std::uint64_t{0}),
                           .nodes = in.value("nodes", 0U),
                           .phases = in.contains("phases") ? read_phases(in["phases"]) : Phases()};
    history.slices.push_back({read_outcome(in), in.at("line"), in.value("level", 0U), stats, in.value("coarsening", 1U)});
  } else {
    Json event = in;
    event.update({{"do", in["op"]}, {"t_ms", in.value("t_ms", 0.0)}});
    history.events.push_back({read_outcome(in), event.get<Event>(), in.value("cpu_s", 0.0),
                              in.value("read_mb", 0.0), in.value("stolen_share", 0.0)});
  }
}

Result<History> parse_history(std::string_view text, const Path& file) {
  History read;
  MT_TRY(for_each_line(text, file.string(), [&](const Json& in) { read_line(in, read); }));
  History sorted;
  sorted.add(std::move(read));
  return sorted;
}

Result<std::string> read_input(const Path& file) {
  auto text = read_file(file);
  if (!text) return fail(Code::invalid, "{}", text.error().message);
  return text;
}

}  // namespace

void Outcome::set_error(const Error& error) {
  status = code_name(error.code);
  message = error.message;
}

std::optional<std::string> missed_fault(const EventRecord& record) {
  const Event& event = record.event;
  if (record.happened() || !(names_node(event.action) || event.action == Action::kill_all))
    return std::nullopt;
  return fmt::format("the {} at {} ms did not happen: {}", action_name(event.action), event.t_ms,
                     record.message);
}

void History::add(History other) {
  std::ranges::stable_sort(other.slices, {}, &SliceRecord::line);
  const auto first_new = slices.insert(slices.end(), std::make_move_iterator(other.slices.begin()),
                                       std::make_move_iterator(other.slices.end()));
  std::ranges::inplace_merge(slices, first_new, {}, &SliceRecord::line);
  std::ranges::move(other.events, std::back_inserter(events));
  std::ranges::stable_sort(events, {}, &EventRecord::start_ms);

  // One share alone watches the nodes.
  const Usage clients = other.usage.node_cpu_s > 0 ? std::exchange(usage, other.usage) : other.usage;
  usage.seconds = std::max(usage.seconds, clients.seconds);
  usage.client_cpu_s += clients.client_cpu_s;
  usage.crc_cpu_s += clients.crc_cpu_s;
  usage.client_cores += clients.client_cores;
  std::ranges::copy(clients.client_machines, std::back_inserter(usage.client_machines));
}

Result<> save_history(const History& history, const Path& folder) {
  const auto [main, other] = lines_of(history);
  MT_TRY(write_file_durably(folder / "history.jsonl", main));
  return write_file_durably(folder / "events.jsonl", other);
}

Result<History> load_history(const Path& folder) {
  History history =
      MT_TRY(parse_history(MT_TRY(read_input(folder / "history.jsonl")), folder / "history.jsonl"));
  history.add(MT_TRY(parse_history(MT_TRY(read_input(folder / "events.jsonl")), folder / "events.jsonl")));
  return history;
}

Result<> save_part(const History& history, const Path& file) {
  const auto [main, other] = lines_of(history);
  const std::string text = main + other;
  std::string packed(ZSTD_compressBound(text.size()), '\0');
  const std::size_t size = ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), 12);
  if (ZSTD_isError(size) != 0) return fail(Code::internal, "{}", ZSTD_getErrorName(size));
  return write_file_durably(file, std::string_view(packed).substr(0, size));
}

Result<History> load_part(const Path& file) {
  const std::string packed = MT_TRY(read_input(file));
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMaxPartBytes) return fail(Code::invalid, "{} is not a share's history", file.string());
  std::string text(size, '\0');
  if (ZSTD_decompress(text.data(), text.size(), packed.data(), packed.size()) != size) {
    return fail(Code::invalid, "{} is damaged", file.string());
  }
  return parse_history(text, file);
}

}  // namespace microtome::bench
