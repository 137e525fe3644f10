// Fills a running cluster with tiny scans, and times the catalog's operations.
//
//   catalog_bench CLUSTER fill FIRST END    ingests the scans numbered from FIRST up to END
//   catalog_bench CLUSTER load FIRST END    the same from 64 threads of one client
//   catalog_bench CLUSTER spread SCANS      the same from 0, with enough extents for a segment on every disk
//   catalog_bench CLUSTER plant SCANS NODE  writes scans and commit records straight to a stopped node's
//   disks,
//                                           so that its next start rebuilds the catalog from them
//   catalog_bench CLUSTER crowd SCANS NODE  the same with blank scans of 125³, which reach every disk
//   catalog_bench CLUSTER entries SCANS     writes entries straight to etcd. No node has anything of them
//   catalog_bench CLUSTER cube NAME SIDE    plants a blank scan of SIDE³ voxels in a stopped cluster
//   catalog_bench CLUSTER archive           plants 6,000 blank scans there: on each node, a 240th of 45 TB
//   catalog_bench CLUSTER slices NAME...    times slices of 2,048² that go to such scans in turn
//   catalog_bench CLUSTER find SCANS        times opens, searches and pages of the list
//   catalog_bench CLUSTER time SCANS        the same, with status, the whole list and the nodes' CPU at rest
//   catalog_bench CLUSTER rush SCANS        400 new clients, which know three seeds, each open ten scans
//   catalog_bench controller NODES SCANS    times the controller's part of searches and of status, alone
#include <algorithm>
#include <atomic>
#include <cmath>
#include <deque>
#include <latch>
#include <random>
#include <thread>

#include "../store/planting.h"
#include "catalog/directory.h"
#include "catalog/etcd.h"
#include "cluster/config.h"
#include "control/kv/seal.h"
#include "control/members/cluster_view.h"
#include "control/names/commit_store.h"
#include "control/repair/replica_audit.h"
#include "formats/phantom_source.h"

namespace microtome {
namespace {

constexpr int kIngesters = 16;
constexpr int kLoaderThreads = 64;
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

void fill(const ClientConfig& config, std::uint32_t first, std::uint32_t end, std::uint32_t depth = 8,
          const std::shared_ptr<Client>& shared = nullptr) {
  std::atomic<std::uint32_t> next = first;
  const double ms = time_ms([&] {
    in_parallel(shared ? kLoaderThreads : kIngesters, [&](int /*thread*/) {
      const std::shared_ptr<Client> client = shared ? shared : must(Client::connect(config));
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

Path node_folder(const Path& cluster, NodeId node) { return cluster / fmt::format("node-{}", node); }

Json node_config(const Path& cluster, NodeId node) {
  return Json::parse(must(read_file(node_folder(cluster, node) / "node.json")));
}

control::ClusterView view_of(const Path& cluster) {
  control::ClusterView view;
  for (NodeId node = 0; std::filesystem::exists(node_folder(cluster, node)); ++node)
    view.members[node] = {node};
  view.settings = Json::parse(must(read_file(node_folder(cluster, 0) / "roster.json"))).at("settings");
  return view;
}

std::unique_ptr<store::Store> open_store(const Path& cluster, NodeId node) {
  const Json config = node_config(cluster, node);
  store::StoreOptions options{.cluster_id = config.at("cluster_id"), .node = node, .scrub_mb_per_s = 0};
  for (const std::string disk : config.at("disks"))
    options.disks.push_back(node_folder(cluster, node) / disk);
  return must(store::Store::open(options));
}

control::ScanEntry entry_of(const catalog::ScanRecord& record, const control::ClusterView& view) {
  const auto replicas = view.replicas(record.info.name, control::kMetadataReplicas);
  return {{.name = record.info.name, .stamp_ms = 1, .version = 1, .record = record},
          true,
          {replicas.begin(), replicas.end()}};
}

catalog::ScanRecord small_scan(std::uint32_t number, const control::ClusterView& view) {
  catalog::ScanRecord record = blank_cube(scan_name(number), 8, view.members.size());
  record.info.attributes = attributes_of(number);
  return record;
}

// Stores commit records and records on a stopped node.
class Committer {
 public:
  Committer(store::Store& store, NodeId node)
      : node_(node), records_(router_, store), commits_(router_, store, records_, nobody_) {}

  void commit(const catalog::ScanRecord& record, const control::ClusterView& view) {
    const control::ScanEntry entry = entry_of(record, view);
    if (entry.replicas.contains(node_)) must(commits_.offer(entry.commit, false));
    MT_CHECK(records_.put(record.id(), entry.commit, false));
  }

 private:
  NodeId node_;
  NoRouter router_;
  control::SharedView nobody_{{}, {}};
  control::VersionRecords records_;
  control::CommitStore commits_;
};

// Each scan has one extent, whose bytes are never read.
void plant(const Path& cluster, std::uint32_t scans, NodeId node) {
  const control::ClusterView view = view_of(cluster);
  const auto store = open_store(cluster, node);
  Committer committer(*store, node);
  for (std::uint32_t number = 0; number < scans; ++number) {
    const catalog::ScanRecord record = small_scan(number, view);
    if (std::ranges::count(record.placement()->holders(0), node) > 0) {
      const auto writer = must(store->write(record.id(), record.layout.members.size()));
      must(writer->append(std::array{store::Blob{0, bytes_of("voxels")}}));
      must(writer->seal());
    }
    committer.commit(record, view);
  }
}

void crowd(const Path& cluster, std::uint32_t scans, NodeId node) {
  const control::ClusterView view = view_of(cluster);
  std::vector<std::unique_ptr<store::Store>> stores(node + 1);
  stores[node] = open_store(cluster, node);
  Committer committer(*stores[node], node);
  std::atomic<std::uint32_t> next = 0;
  in_parallel(kIngesters, [&](int /*thread*/) {
    for (std::uint32_t number = next++; number < scans; number = next++) {
      const catalog::ScanRecord record = blank_cube(scan_name(number), 125, view.members.size());
      plant_extents(record, stores);
      committer.commit(record, view);
    }
  });
}

void plant_cubes(const Path& cluster, const std::map<std::string, std::uint32_t>& sides) {
  const control::ClusterView view = view_of(cluster);
  std::vector<std::unique_ptr<store::Store>> stores;
  std::deque<Committer> committers;
  for (NodeId node = 0; node < view.members.size(); ++node)
    committers.emplace_back(*stores.emplace_back(open_store(cluster, node)), node);
  for (const auto& [name, side] : sides) {
    const catalog::ScanRecord record = blank_cube(name, side, view.members.size());
    plant_extents(record, stores);
    for (Committer& committer : committers) committer.commit(record, view);
  }
}

// The sizes are those of cubes_balance, scaled to this cluster's part of 240 nodes.
void plant_archive(const Path& cluster) {
  constexpr int kScans = 6000;
  const double most_voxels = 30e9 * static_cast<double>(view_of(cluster).members.size()) / 240;
  std::map<std::string, std::uint32_t> sides;
  for (int number = 0; number < kScans; ++number)
    sides[scan_name(number)] = 1 + std::lround(std::cbrt(most_voxels * std::pow((number + 0.5) / kScans, 7)));
  plant_cubes(cluster, sides);
}

// The controller is not told, and so learns of them at its next start.
void plant_entries(const Path& cluster, std::uint32_t scans) {
  constexpr std::uint32_t kBatch = 125;
  const control::ClusterView view = view_of(cluster);
  const auto pem = [&](const char* file) { return must(read_file(node_folder(cluster, 0) / file)); };
  catalog::EtcdHttp http({pem(cluster::kCaFile), pem(cluster::kCertFile), pem(cluster::kKeyFile)});
  const Address voter = must(Address::parse(node_config(cluster, 0).at("address").get<std::string>()));
  const auto kv = catalog::make_etcd_kv(
      http, [&] { return std::vector{voter.text(Service::catalog)}; },
      [](const std::string&, Duration) { return true; });
  std::atomic<std::uint32_t> next = 0;
  in_parallel(4, [&](int /*thread*/) {
    for (std::uint32_t first = next.fetch_add(kBatch); first < scans; first = next.fetch_add(kBatch)) {
      catalog::Transaction batch;
      for (std::uint32_t number = first; number < std::min(scans, first + kBatch); ++number) {
        const std::string key = control::key::scan(scan_name(number));
        batch.puts.emplace_back(key, control::seal(key, entry_of(small_scan(number, view), view)));
      }
      for (int attempt = 0; !kv->commit(batch); ++attempt) MT_CHECK(attempt < 20);
    }
  });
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

std::vector<ListOptions> searches_among(std::uint32_t scans) {
  return {{.contains = "absent"},
          {.where = {"study_uid=" + attributes_of(scans - 1).at("study_uid")}},
          {.where = {"modality=MR", "body_part=knee", "study_date=2020..2020-06"}},
          {.where = {"*=*protocol 999*"}},
          {.where = {"*=*1.2.840.113619.2.55.4*"}},
          {.limit = 100, .where = {"modality=MR"}},
          {.where = {"body_part=knee", "modality=MR"}},
          {.limit = 100},
          {}};
}

void time_searches(catalog::Directory& directory, std::uint32_t scans) {
  constexpr int kSearches = 15;
  for (const ListOptions& options : searches_among(scans)) {
    std::vector<double> times_ms(kSearches);
    std::size_t found = 0;
    for (double& ms : times_ms) ms = time_ms([&] { found = must(directory.list(options)).scans.size(); });
    print_spread(
        fmt::format("search {} {}, {} found", dump(options.contains), dump(options.where), found).c_str(),
        times_ms);
  }
}

void time_finding(const ClientConfig& config, std::uint32_t scans) {
  const auto rpc = must(wire::Rpc::start({config.token, config.ca_pem}));
  const auto directory = catalog::Directory::make(*rpc, config.seeds);
  std::vector<double> times_ms(kOpens);
  for (int k = 0; k < kOpens; ++k)
    times_ms[k] = time_ms([&] { must(directory->open(scan_name(mix64(k) % scans))); });
  print_spread("open", times_ms);
  time_searches(*directory, scans);
}

void time_all(const ClientConfig& config, std::uint32_t scans) {
  const auto rpc = must(wire::Rpc::start({config.token, config.ca_pem}));
  const auto directory = catalog::Directory::make(*rpc, config.seeds);
  Json status;
  fmt::print("status: {:.0f} ms\n",
             time_ms([&] { status = must(directory->call("cluster.status", Json::object())); }));
  time_rest(*rpc, must(directory->roster()), status.at("controller"));
  time_finding(config, scans);
  std::vector<double> times_ms(kCrowd);
  in_parallel(kCrowd, [&](int k) {
    times_ms[k] = time_ms(
        [&] { must(catalog::Directory::make(*rpc, config.seeds)->open(scan_name(mix64(k) % scans))); });
  });
  print_spread("400 opens at once", times_ms);
  fmt::print("list of all: {:.0f} ms\n", time_ms([&] {
               for (ScanPage page{.more = true}; page.more;) {
                 page = must(directory->list({.after = page.scans.empty() ? "" : page.scans.back().name}));
               }
             }));
}

// Each slice enters new extents, so none is served from what the last one left in a cache.
void time_slices(const ClientConfig& config, std::span<const std::string> names) {
  constexpr std::uint32_t kSide = 2048;
  constexpr std::size_t kSlices = 36;
  const auto client = must(Client::connect(config));
  const std::uint32_t voxels = must(client->open(names[0])).volume.dims[0];
  std::mt19937 random(std::random_device{}());
  const auto cut = [&](const std::string& name, const Vec3& origin, std::size_t normal) {
    SliceRequest request{.origin = origin, .u = {}, .v = {}, .width = kSide, .height = kSide};
    request.u.at(normal == 0 ? 1 : 0) = request.v.at(normal == 2 ? 1 : 2) = 1;
    return time_ms([&] { must(client->slice(name, request)); });
  };
  for (const std::string& name : names) fmt::print("first slice: {:.1f} ms\n", cut(name, {}, 2));
  for (const bool jumps : {true, false}) {
    for (std::size_t normal = 0; normal < 3; ++normal) {
      std::vector<Vec3> origins(names.size());
      std::vector<double> times_ms;
      for (std::size_t slice = 0; slice < kSlices; ++slice) {
        Vec3& origin = origins[slice % names.size()];
        if (jumps || slice < names.size())
          std::ranges::generate(origin, [&] { return random() % (voxels - kSide); });
        origin.at(normal) =
            jumps ? static_cast<double>(random() % voxels) : origin.at(normal) + geometry::kExtentStep;
        times_ms.push_back(cut(names[slice % names.size()], origin, normal));
      }
      print_spread(fmt::format("{} along {}", jumps ? "jumps" : "scrubs", "xyz"[normal]).c_str(), times_ms);
    }
  }
}

// No call leaves the process: every node counts as audited, and nothing reads the catalog.
void time_controller(NodeId nodes, std::uint32_t scans) {
  catalog::Roster roster;
  control::LiveNodes live;
  for (NodeId node = 0; node < nodes; ++node) {
    roster.push_back({node});
    live[node].readable = true;
  }
  control::SharedView shared({}, roster);
  const auto view = shared.get();
  const auto rpc = must(wire::Rpc::start({}));
  catalog::EtcdHttp http({});
  const auto kv = catalog::make_etcd_kv(http, {}, {});
  const control::Context context{0, Runtime::real(), *kv, *rpc, shared};
  control::ReplicaAudit audit(context);
  audit.with([&](control::Mirror& mirror) {
    for (std::uint32_t number = 0; number < scans; ++number)
      mirror.apply_scan(entry_of(small_scan(number, *view), *view), {});
    for (NodeId node = 0; node < nodes; ++node) mirror.nodes[node].audited = mirror.last_serial;
  });
  const auto time = [](const std::string& what, const std::function<std::size_t()>& count) {
    std::vector<double> times_ms(5);
    std::size_t found = 0;
    for (double& ms : times_ms) ms = time_ms([&] { found = count(); });
    print_spread(fmt::format("{}, {} found", what, found).c_str(), times_ms);
  };
  for (const ListOptions& options : searches_among(scans)) {
    const control::Search search{
        .limit = options.limit, .contains = options.contains, .where = options.where};
    const auto selection = must(control::Selection::of(search));
    time(fmt::format("search {} {}", dump(search.contains), dump(search.where)),
         [&] { return audit.search_index().find(search, selection).size(); });
  }
  time("count of scans", [&] { return audit.tally(live).scans; });
  live.erase(1);
  time("count of degraded scans, with a node down", [&] { return audit.tally(live).degraded_scans; });

  const catalog::ScanRecord huge = blank_cube("huge", 20'000, nodes);
  audit.with([&](control::Mirror& mirror) {
    mirror.apply_scan(entry_of(huge, *view), {});
    for (NodeId node = 0; node < nodes; ++node) mirror.nodes[node].audited = mirror.last_serial;
  });
  for (const NodeId node : huge.placement()->holders(0)) live.erase(node);
  for (control::Tally tally{.unassessed_scans = 1}; tally.unassessed_scans > 0;) {
    const double ms = time_ms([&] { tally = audit.tally(live); });
    fmt::print("count with 16 TB in doubt: {:.0f} ms, {} extents left\n", ms, tally.unassessed_extents);
  }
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
  if (words.at(1) == "crowd") {
    microtome::crowd(words.at(0), std::stoul(words.at(2)), std::stoul(words.at(3)));
    return 0;
  }
  if (words.at(1) == "plant") {  // ClientConfig::load refuses a stopped cluster.
    microtome::plant(words.at(0), std::stoul(words.at(2)), std::stoul(words.at(3)));
    return 0;
  }
  if (words.at(0) == "controller") {
    microtome::time_controller(std::stoul(words.at(1)), std::stoul(words.at(2)));
    return 0;
  }
  if (words.at(1) == "cube") {
    microtome::plant_cubes(words.at(0), {{words.at(2), std::stoul(words.at(3))}});
    return 0;
  }
  if (words.at(1) == "archive") {
    microtome::plant_archive(words.at(0));
    return 0;
  }
  const auto config = microtome::must(microtome::ClientConfig::load(words.at(0)));
  if (words.at(1) == "fill") {
    microtome::fill(config, std::stoul(words.at(2)), std::stoul(words.at(3)));
  } else if (words.at(1) == "load") {
    microtome::fill(config, std::stoul(words.at(2)), std::stoul(words.at(3)), 8,
                    microtome::must(microtome::Client::connect(config)));
  } else if (words.at(1) == "spread") {
    microtome::fill(config, 0, std::stoul(words.at(2)), 1024);
  } else if (words.at(1) == "entries") {
    microtome::plant_entries(words.at(0), std::stoul(words.at(2)));
  } else if (words.at(1) == "slices") {
    microtome::time_slices(config, std::span(words).subspan(2));
  } else if (words.at(1) == "find") {
    microtome::time_finding(config, std::stoul(words.at(2)));
  } else if (words.at(1) == "rush") {
    microtome::rush(config, std::stoul(words.at(2)));
  } else {
    microtome::time_all(config, std::stoul(words.at(2)));
  }
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "catalog_bench: %s\n", error.what());
  return 1;
}
