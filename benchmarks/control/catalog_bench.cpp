// Fills a running cluster with tiny scans, and times the catalog's operations.
//
//   catalog_bench CLUSTER fill FIRST END    ingests the scans numbered from FIRST up to END
//   catalog_bench CLUSTER spread SCANS      the same from 0, with enough extents for a segment on every disk
//   catalog_bench CLUSTER plant SCANS NODE  writes scans and commit records straight to a stopped local
//   node's
//                                           disks, so that its next start rebuilds the catalog from them
//   catalog_bench CLUSTER time SCANS        times open, list and status, and the nodes' CPU at rest
//   catalog_bench CLUSTER rush SCANS        400 new clients, which know three seeds, each open ten scans
#include <algorithm>
#include <atomic>
#include <latch>
#include <thread>

#include "catalog/directory.h"
#include "control/members/cluster_view.h"
#include "control/names/commit_store.h"
#include "formats/phantom_source.h"

namespace microtome {
namespace {

constexpr int kIngesters = 16;
constexpr int kOpens = 1000;
constexpr int kCrowd = 400;
constexpr int kRushOpens = 10;
constexpr Duration kRestTime = 10s;

std::string scan_name(std::uint64_t number) { return fmt::format("scan-{:06}", number); }

// As an imported DICOM series has them. A study has five series.
Attributes attributes_of(std::uint64_t number) {
  const auto uid = [](int kind, std::uint64_t serial) {
    return fmt::format("1.2.840.113619.2.55.3.604688119.971.{}.{}", kind, mix64(serial));
  };
  constexpr std::array kParts{"HEAD", "CHEST", "ABDOMEN", "KNEE", "SPINE", "PELVIS", "HEART"};
  const char* part = kParts.at(number % kParts.size());
  const std::string date = fmt::format("{}-{:02}-15", 2010 + (number / 5 % 17), 1 + (number / 85 % 12));
  return {{"modality", number % 3 == 0 ? "MR" : "CT"},
          {"body_part", part},
          {"study_date", date},
          {"series_date", date},
          {"study_description", fmt::format("{} without contrast", part)},
          {"series_description", fmt::format("Axial 1.25 mm, protocol {}", number % 1000)},
          {"series_number", std::to_string(number % 5)},
          {"study_uid", uid(1, number / 5)},
          {"series_uid", uid(2, number)},
          {"frame_of_reference_uid", uid(3, number / 5)},
          {"import_source", fmt::format("{0:016x}.{0:016x}.{0:016x}", mix64(number))},
          {"import_stamp", fmt::format("{0:016x}.{0:016x}", mix64(~number))}};
}

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

double time_ms(const std::function<void()>& work) {
  const Time start = Clock::now();
  work();
  return to_ms(Clock::now() - start);
}

void print_spread(const char* what, std::vector<double> times_ms) {
  std::ranges::sort(times_ms);
  fmt::print("{}: p50 {:.1f} ms, p99 {:.1f} ms\n", what, times_ms[times_ms.size() / 2],
             times_ms[times_ms.size() * 99 / 100]);
}

void in_parallel(int threads, const std::function<void(int)>& work) {
  std::vector<std::jthread> all;
  all.reserve(threads);
  for (int k = 0; k < threads; ++k) all.emplace_back(work, k);
}

void fill(const ClientConfig& config, std::uint32_t first, std::uint32_t end, std::uint32_t depth = 8) {
  std::atomic<std::uint32_t> next = first;
  const double ms = time_ms([&] {
    in_parallel(kIngesters, [&](int /*thread*/) {
      const auto client = must(Client::connect(config));
      for (std::uint32_t number = next++; number < end; number = next++) {
        must(client->ingest(scan_name(number), *formats::phantom_source(number, {8, 8, depth}),
                            {.replace = true}));
      }
    });
  });
  fmt::print("ingests: {:.0f} a second\n", (end - first) / ms * 1000);
}

struct NoRouter final : wire::Router {
  void on(const std::string& /*method*/, wire::Role /*role*/, wire::Lane /*lane*/,
          Handler /*handler*/) override {}
};

// Each scan has one extent, whose bytes are never read.
void plant(const Path& cluster, std::uint32_t scans, NodeId node) {
  const NodeId nodes = Json::parse(must(read_file(cluster / "client.json"))).at("seeds").size();
  control::ClusterView view;
  catalog::Layout layout;
  for (NodeId member = 0; member < nodes; ++member) {
    view.members[member] = {member};
    layout.members.push_back({member});
  }

  const Path dir = cluster / fmt::format("node-{}", node);
  const Json config = Json::parse(must(read_file(dir / "node.json")));
  store::StoreOptions options{config.at("cluster_id"), node};
  for (const std::string disk : config.at("disks")) options.disks.push_back(dir / disk);
  const auto store = must(store::Store::open(options));
  NoRouter router;
  const control::SharedView nobody({}, {});
  control::VersionRecords records(router, *store);
  control::CommitStore commits(router, *store, records, nobody);
  for (std::uint32_t number = 0; number < scans; ++number) {
    const catalog::ScanRecord record{{.name = scan_name(number),
                                      .version = 1,
                                      .volume = {.dims = {8, 8, 8}},
                                      .attributes = attributes_of(number)},
                                     number,
                                     layout};
    if (std::ranges::count(view.replicas(record.info.name, control::kMetadataReplicas), node) > 0) {
      must(commits.offer({.name = record.info.name, .stamp_ms = 1, .version = 1, .record = record}, false));
    }
    if (std::ranges::count(record.placement()->holders(0), node) == 0) continue;
    if (!store->extents(record.id()).empty()) continue;
    const auto writer = must(store->write(record.id(), record.layout.members.size()));
    must(writer->append(std::array{store::Blob{0, bytes_of("voxels")}}));
    must(writer->seal());
  }
}

void time_rest(wire::Rpc& rpc, const catalog::Roster& roster, NodeId controller) {
  std::map<NodeId, double> cpu_s;
  double controller_mb = 0;
  for (const double sign : {-1, 1}) {
    for (const auto& node : roster) {
      const Json usage = must(rpc.call({node.id, node.address}, "node.usage", {}, 5s)).fields;
      cpu_s[node.id] += sign * usage.at("cpu_s").get<double>();
      if (node.id == controller) controller_mb = usage.at("peak_rss_mb");
    }
    if (sign < 0) std::this_thread::sleep_for(kRestTime);
  }
  double others_s = -cpu_s[controller];
  for (const auto& [node, seconds] : cpu_s) others_s += seconds;
  const double percent = 100'000 / to_ms(kRestTime);
  fmt::print("at rest: controller {:.2f}% of a core, peak {:.0f} MB; other nodes {:.2f}% each\n",
             cpu_s[controller] * percent, controller_mb,
             others_s * percent / static_cast<double>(roster.size() - 1));
}

void time_searches(catalog::Directory& directory, std::uint32_t scans) {
  constexpr int kSearches = 15;
  const std::vector<ListOptions> searches{
      {.contains = "absent"},
      {.where = {"study_uid=" + attributes_of(scans - 1).at("study_uid")}},
      {.where = {"modality=MR", "body_part=knee", "study_date=2020..2020-06"}},
      {.where = {"*=*protocol 999*"}},
      {.limit = 100, .where = {"modality=MR"}},
      {.where = {"body_part=knee", "modality=MR"}},
      {}};
  for (const ListOptions& options : searches) {
    std::vector<double> times_ms(kSearches);
    std::size_t found = 0;
    for (double& ms : times_ms) ms = time_ms([&] { found = must(directory.list(options)).scans.size(); });
    print_spread(
        fmt::format("search {} {}, {} found", dump(options.contains), dump(options.where), found).c_str(),
        times_ms);
  }
}

void time_all(const ClientConfig& config, std::uint32_t scans) {
  const auto rpc = must(wire::Rpc::start({config.token, config.ca_pem}));
  const auto directory = catalog::Directory::make(*rpc, config.seeds);
  Json status;
  fmt::print("status: {:.0f} ms\n",
             time_ms([&] { status = must(directory->call("cluster.status", Json::object())); }));
  time_rest(*rpc, must(directory->roster()), status.at("controller"));
  std::vector<double> times_ms(kOpens);
  for (int k = 0; k < kOpens; ++k)
    times_ms[k] = time_ms([&] { must(directory->open(scan_name(mix64(k) % scans))); });
  print_spread("open", times_ms);
  times_ms.resize(kCrowd);
  in_parallel(kCrowd, [&](int k) {
    times_ms[k] = time_ms(
        [&] { must(catalog::Directory::make(*rpc, config.seeds)->open(scan_name(mix64(k) % scans))); });
  });
  print_spread("400 opens at once", times_ms);
  fmt::print("first 100 names: {:.0f} ms\n", time_ms([&] { must(directory->list({.limit = 100})); }));
  time_searches(*directory, scans);
  fmt::print("list of all: {:.0f} ms\n", time_ms([&] {
               for (ScanPage page{.more = true}; page.more;) {
                 page = must(directory->list({.after = page.scans.empty() ? "" : page.scans.back().name}));
               }
             }));
}

void rush(ClientConfig config, std::uint32_t scans) {
  config.seeds.resize(3);
  std::latch ready(kCrowd);
  std::vector<Result<>> outcomes(kCrowd);
  std::vector<double> times_ms(kCrowd);
  in_parallel(kCrowd, [&](int k) {
    const auto rpc = must(wire::Rpc::start({config.token, config.ca_pem}));
    const auto directory = catalog::Directory::make(*rpc, config.seeds);
    ready.arrive_and_wait();
    times_ms[k] = time_ms([&] {
      outcomes[k] = [&]() -> Result<> {
        MT_TRY(directory->roster());
        for (int open = 0; open < kRushOpens; ++open)
          MT_TRY(directory->open(scan_name(mix64((k * kRushOpens) + open) % scans)));
        return {};
      }();
    });
  });
  std::map<std::string, int> counts;
  for (const auto& outcome : outcomes)
    ++counts[outcome ? "succeeded" : outcome.error().message.substr(0, 48)];
  print_spread(dump(counts).c_str(), times_ms);
}

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.at(1) == "plant") {  // ClientConfig::load refuses a stopped cluster.
    microtome::plant(words.at(0), std::stoul(words.at(2)), std::stoul(words.at(3)));
    return 0;
  }
  const auto config = microtome::must(microtome::ClientConfig::load(words.at(0)));
  if (words.at(1) == "fill") {
    microtome::fill(config, std::stoul(words.at(2)), std::stoul(words.at(3)));
  } else if (words.at(1) == "spread") {
    microtome::fill(config, 0, std::stoul(words.at(2)), 1024);
  } else if (words.at(1) == "rush") {
    microtome::rush(config, std::stoul(words.at(2)));
  } else {
    microtome::time_all(config, std::stoul(words.at(2)));
  }
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "catalog_bench: %s\n", error.what());
  return 1;
}
