#include "bench/scans.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "base/parallel.h"
#include "bench/child.h"
#include "bench/random.h"
#include "bench/timeline.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kBoxesAtOnce = 8;
constexpr std::uint32_t kBoxSide = 96;  // A usual patch for training a 3-D network.

class ChecksumSink : public Sink {
 public:
  explicit ChecksumSink(std::uint32_t& crc) : crc_(crc) { crc_ = 0; }

  [[nodiscard]] Access access() const override { return Access::planes_in_order; }
  Result<> write(std::uint32_t /*level*/, const Box& /*box*/, ByteView voxels) override {
    crc_ = crc32(voxels, crc_);
    return {};
  }
  Result<> finish() override { return {}; }

 private:
  std::uint32_t& crc_;
};

// The JSON object among a command's lines of output.
std::optional<Json> printed_object(const std::string& output) {
  const std::size_t start = output.starts_with('{') ? 0 : output.find("\n{");
  if (start == std::string::npos) return std::nullopt;
  const Result<Json> json = parse_json(output.substr(start, output.find('\n', start + 1) - start));
  return json ? std::optional(*json) : std::nullopt;
}

}  // namespace

Result<> ingest_phantom(const Testbed& testbed, EventRecord& record, const std::stop_token& stop) {
  const Event& event = record.event;
  const Finished finished =
      MT_TRY(run_child({"/proc/self/exe", "--json", "--cluster=" + testbed.path, "ingest",
                        fmt::format("phantom:{}", event.scan.seed), "--name=" + event.scan.name, "--replace",
                        fmt::format("--dims={}", fmt::join(event.scan.dims, ","))},
                       stop, event.for_ms > 0 ? from_ms(event.for_ms) : Duration::max()));
  record.cpu_s = finished.cpu_s;
  const std::optional<Json> answer = printed_object(finished.output);
  if (!answer) {
    if (event.for_ms > 0 || stop.stop_requested()) return fail(Code::superseded, "the ingest was killed");
    return fail(Code::internal, "the ingest crashed: {}", finished.output);
  }
  if (answer->contains("error"))
    return fail(parse_code(answer->value("error", "")), "{}", answer->value("message", ""));
  record.version = answer->value("version", std::uint64_t{0});
  return {};
}

Result<> remove_scan(const Testbed& testbed, const EventRecord& record) {
  return MT_TRY(Client::connect(testbed.config))->remove(record.event.scan.name);
}

Result<> audit_scan(const Testbed& testbed, EventRecord& record, const std::stop_token& stop) {
  const auto make_sink = [&](const ScanInfo&) -> Result<std::unique_ptr<Sink>> {
    return std::make_unique<ChecksumSink>(record.crc32);
  };
  ExportOptions options;
  options.stop = stop;
  const std::unique_ptr<Client> client = MT_TRY(Client::connect(testbed.config));
  record.version = MT_TRY(client->export_scan(record.event.scan.name, make_sink, options)).version;
  return {};
}

Result<> read_in_bulk(const Testbed& testbed, EventRecord& record, const std::stop_token& stop) {
  const Event& event = record.event;
  const Time end = Clock::now() + from_ms(event.for_ms);
  const std::unique_ptr<Client> client = MT_TRY(Client::connect(testbed.config));
  std::atomic<std::size_t> read_bytes = 0;
  const auto read_boxes = [&](std::size_t worker) -> Result<> {
    Random random(std::bit_cast<std::uint64_t>(event.t_ms) + worker);
    ScanInfo scan = MT_TRY(client->open(event.scan.name));
    Bytes voxels;
    while (Clock::now() < end || read_bytes == 0) {
      Box box;
      for (std::size_t axis = 0; axis < 3; ++axis) {
        box.size.at(axis) = std::min(kBoxSide, scan.volume.dims.at(axis));
        box.start.at(axis) = random.below(scan.volume.dims.at(axis) - box.size.at(axis) + 1);
      }
      voxels.resize(box.voxels() * voxel_bytes(scan.volume.type));
      if (const Result<> read = client->read_box(scan, 0, box, voxels.span(), stop)) {
        read_bytes += voxels.size();
      } else if (read.error().code == Code::conflict) {
        scan = MT_TRY(client->open(scan.name));
      } else {
        return std::unexpected(read.error());
      }
    }
    return {};
  };
  std::vector<Result<>> results(kBoxesAtOnce);
  parallel_each(kBoxesAtOnce, kBoxesAtOnce,
                [&](std::size_t worker) { results[worker] = read_boxes(worker); });
  record.read_mb = static_cast<double>(read_bytes) / 1e6;
  for (const Result<>& result : results) MT_TRY(result);
  return {};
}

}  // namespace microtome::bench
