// The C++ way in, for run.py. Each line of standard input is a JSON job, and is answered by a line with
// the seconds that it took and what it gave.
#include <deque>
#include <future>
#include <iostream>

#include "base/checksum.h"
#include "base/json.h"
#include "base/types.h"
#include "formats/open.h"
#include "microtome/client.h"
#include "microtome/files.h"
#include "microtome/plane.h"

namespace microtome {
namespace {

double seconds_since(Time start) { return to_ms(Clock::now() - start) / 1000; }

Result<SliceRequest> request_of(const Json& plane) {
  const auto size = plane.at("size").get<std::array<std::uint32_t, 2>>();
  if (plane.contains("path")) {
    const auto path = plane.at("path").get<std::vector<Vec3>>();
    return PlaneSpec{.size = size, .pixel = plane.at("pixel").get<double>(), .path = path}.resolve({});
  }
  PlaneSpec spec{.origin = plane.at("origin").get<Vec3>(),
                 .u = plane.at("u").get<Vec3>(),
                 .v = plane.at("v").get<Vec3>(),
                 .size = size,
                 .level = plane.value("level", 0)};
  if (plane.contains("interp")) spec.interp = plane.at("interp").get<std::string>();
  if (plane.contains("slab")) {
    spec.slab = plane.at("slab").get<std::string>();
    spec.samples = plane.at("samples").get<std::uint32_t>();
    spec.w = plane.at("w").get<Vec3>();
  }
  return spec.resolve({});
}

// Cuts the planes with `ahead` in flight, and gives the last one's CRC-32.
Result<Json> cut(Client& client, const std::string& name, const Json& planes, std::size_t ahead) {
  std::vector<SliceRequest> requests;
  for (const Json& plane : planes) requests.push_back(MT_TRY(request_of(plane)));
  std::deque<std::future<Result<Slice>>> flying;
  const Time start = Clock::now();
  for (std::size_t next = 0;; flying.pop_front()) {
    for (; next < requests.size() && flying.size() < ahead; ++next) {
      const auto promise = std::make_shared<std::promise<Result<Slice>>>();
      flying.push_back(promise->get_future());
      client.slice_async(name, requests[next], {},
                         [promise](Result<Slice> slice) { promise->set_value(std::move(slice)); });
    }
    const Slice slice = MT_TRY(flying.front().get());
    if (flying.size() == 1 && next == requests.size()) return Json{seconds_since(start), crc32(slice.pixels)};
  }
}

Result<Json> read_box(Client& client, const std::string& name, const Box& box) {
  const ScanInfo scan = MT_TRY(client.open(name));
  const Time start = Clock::now();
  Bytes voxels(box.voxels() * voxel_bytes(scan.volume.type));
  MT_TRY(client.read_box(scan, 0, box, voxels.span()));
  return Json{seconds_since(start), crc32(voxels.view())};
}

Result<Json> list(Client& client) {
  const Time start = Clock::now();
  std::vector<std::string> names;
  for (ScanPage page{.more = true}; page.more;) {
    page = MT_TRY(client.list({.after = names.empty() ? "" : names.back()}));
    for (const ScanInfo& scan : page.scans) names.push_back(scan.name);
  }
  return Json{seconds_since(start), names};
}

Result<Json> run(Client& client, const Json& job) {
  if (job.at("do") == "list") return list(client);
  const std::string name = job.at("scan");
  if (job.at("do") == "cut") return cut(client, name, job.at("planes"), job.at("ahead"));
  if (job.at("do") == "box") return read_box(client, name, {job.at("start"), job.at("size")});
  const std::string path = job.at("path");
  const Time start = Clock::now();
  if (job.at("do") == "export") {
    MT_TRY(client.export_scan(name, [&](const ScanInfo& scan) { return create_sink(path, scan); }));
    return Json{seconds_since(start), nullptr};
  }
  const auto source =
      MT_TRY(formats::open_source(path, {.dims = job.at("dims").get<Dims>(), .type = VoxelType::uint16}));
  const ScanInfo scan = MT_TRY(client.ingest(name, *source));
  return Json{seconds_since(start), scan.voxels_crc32};
}

Result<> serve() {
  const auto client = MT_TRY(Client::connect(MT_TRY(ClientConfig::load(""))));
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << dump(MT_TRY(run(*client, MT_TRY(parse_json(line))))) << '\n' << std::flush;
  }
  return {};
}

}  // namespace
}  // namespace microtome

int main() {
  const microtome::Result<> served = microtome::serve();
  if (!served) std::cerr << served.error().message << '\n';
  return served ? 0 : 1;
}
