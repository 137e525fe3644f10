// Measures one node's store, with eight disks, on real files. The caller removes the folder afterwards.
#include <poll.h>
#include <sys/resource.h>

#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "store/store.h"

namespace microtome::store {
namespace {

constexpr std::size_t kDisks = 8;
constexpr std::size_t kBlobBytes = 28'000;
constexpr ExtentId kExtents = 30'000;

struct Usage {
  Time wall = Clock::now();
  double cpu_us = 0;
  std::int64_t sleeps = 0;

  Usage() {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) cpu_us += time.tv_sec * 1e6 + time.tv_usec;
    sleeps = usage.ru_nvcsw;
  }
  [[nodiscard]] double elapsed_ms() const { return to_ms(Clock::now() - wall); }
};

double resident_mb() {
  double size = 0;
  double resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * 4096 / 1e6;
}

void fill(Store& store, VersionId version, ExtentId extents, std::size_t blob_bytes) {
  const std::string bytes(blob_bytes, 'x');
  const auto writer = store.write(version, 2).value();
  for (ExtentId extent = 0; extent < extents; ++extent) {
    MT_CHECK(writer->append(std::array{Blob{extent, bytes_of(bytes)}}).has_value());
  }
  MT_CHECK(writer->seal().has_value());
}

void populate(const StoreOptions& options) {
  constexpr VersionId kVersions = 6000;
  constexpr VersionId kThreads = 8;
  auto store = Store::open(options).value();
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (VersionId first = 1; first <= kThreads; ++first) {
    threads.emplace_back([&, first] {
      for (VersionId version = first; version <= kVersions; version += kThreads)
        fill(*store, version, 200, 8);
    });
  }
}

void measure_start(const StoreOptions& options) {
  std::unique_ptr<Store> store;
  for (int run = 0; run < 3; ++run) {
    store.reset();
    const Usage start;
    store = Store::open(options).value();
    fmt::print("start: {:.0f} ms, {} versions, {:.0f} MB resident\n", start.elapsed_ms(),
               store->versions().size(), resident_mb());
  }
  const Usage audit;
  for (const VersionId version : store->versions()) MT_CHECK(store->extents(version).size() == 200);
  fmt::print("loading every index: {:.0f} ms\n", audit.elapsed_ms());
}

// Open loop: 75 reads every 7 ms, which is a node's share of the peak, in asks of `per_ask` reads.
// Each turn of the loop may also be kept from the port, as by other work.
void measure_reads(Store& store, std::string_view label, std::size_t per_ask = 75,
                   Duration longest_turn = 0ns) {
  constexpr std::size_t kReads = 15'000;
  const Duration every = 7'000'000ns * static_cast<int>(per_ask) / 75;
  const auto port = store.open_port().value();
  std::mt19937 random(1);
  std::vector<double> waits_ms;
  std::size_t late = 0;
  const Usage before;
  for (std::size_t ask = 0; waits_ms.size() < kReads;) {
    const Duration left = ask * per_ask < kReads
                              ? std::max(before.wall + static_cast<int>(ask) * every - Clock::now(), 0ns)
                              : 999ms;
    const timespec timeout{.tv_nsec = left.count()};
    if (longest_turn > 0ns) std::this_thread::sleep_for(Duration(random() % longest_turn.count()));
    pollfd watched{port->descriptor(), POLLIN};
    if (::ppoll(&watched, 1, &timeout, nullptr) > 0) port->complete();
    if (ask * per_ask >= kReads || Clock::now() < before.wall + static_cast<int>(ask) * every) continue;
    Reads reads{1, std::vector<ExtentId>(per_ask), Priority::slice, true, ask % 40};
    for (ExtentId& extent : reads.extents) extent = random() % kExtents;
    reads.done = [&, asked = Clock::now()](std::span<const Found> found) {
      for (const Found& each : found) {
        MT_CHECK(each.outcome != Outcome::missing);
        late += each.outcome == Outcome::late ? 1 : 0;
      }
      waits_ms.insert(waits_ms.end(), found.size(), to_ms(Clock::now() - asked));
    };
    port->read(std::move(reads));
    ++ask;
  }
  const Usage after;
  std::ranges::sort(waits_ms);
  fmt::print(
      "{}: {:.1f} us CPU and {:.2f} sleeps a read, p50 {:.1f} ms, p99 {:.1f} ms, worst {:.1f} ms, {:.1f}% "
      "late\n",
      label, (after.cpu_us - before.cpu_us) / kReads,
      static_cast<double>(after.sleeps - before.sleeps) / kReads, waits_ms[kReads / 2],
      waits_ms[kReads * 99 / 100], waits_ms.back(), 100.0 * late / kReads);
}

void measure_io(const StoreOptions& options) {
  const auto store = Store::open(options).value();
  const Usage writing;
  fill(*store, 1, kExtents, kBlobBytes);
  fmt::print("write and seal: {:.0f} MB/s\n", kExtents * kBlobBytes / 1e3 / writing.elapsed_ms());
  measure_reads(*store, "unthrottled");
  measure_reads(*store, "the same from a loop with turns of up to 3 ms", 75, 3ms);
  for (std::size_t disk = 0; disk < kDisks; ++disk)
    MT_CHECK(store->set_throttle(disk, {100, 0.2}).has_value());
  measure_reads(*store, "100 MB/s disks");
  measure_reads(*store, "the same from a loop with turns of up to 3 ms", 75, 3ms);
  measure_reads(*store, "the same in asks of 15", 15);
  measure_reads(*store, "the same in asks of 3", 3);
  MT_CHECK(store->set_throttle(3, {20, 1}).has_value());
  measure_reads(*store, "one at 20%");
  MT_CHECK(store->set_throttle(3, {2, 10}).has_value());
  measure_reads(*store, "one at 2%");
  MT_CHECK(store->set_throttle(3, {100, 0.2}).has_value());
  measure_reads(*store, "recovering");
  const std::jthread ingest([&] { fill(*store, 2, kExtents, kBlobBytes); });
  measure_reads(*store, "beside an ingest at full speed");
}

}  // namespace
}  // namespace microtome::store

int main(int count, char** arguments) {
  using namespace microtome;
  const std::vector<std::string> words(arguments + 1, arguments + count);
  const std::map<std::string, void (*)(const store::StoreOptions&)> modes{
      {"io", store::measure_io}, {"populate", store::populate}, {"start", store::measure_start}};
  if (words.size() < 2 || !modes.contains(words[1])) {
    fmt::print(stderr, "usage: store_bench FOLDER io [aio | threads] | FOLDER populate | FOLDER start\n");
    return 2;
  }
  store::StoreOptions options{.cluster_id = "bench", .scrub_mb_per_s = 0};
  if (words.back() == "aio") options.io_method = store::IoMethod::aio;
  if (words.back() == "threads") options.io_method = store::IoMethod::threads;
  for (std::size_t disk = 0; disk < store::kDisks; ++disk)
    options.disks.push_back(Path(words[0]) / std::to_string(disk));
  modes.at(words[1])(options);
}
