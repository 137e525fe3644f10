// Ways to read the catalog, timed on a running local cluster: catalog_read_bench DIR
#include <algorithm>
#include <thread>

#include "catalog/etcd.h"
#include "cluster/local/local_plan.h"

namespace microtome {
namespace {

constexpr Duration kRunTime = 1s;

void measure(const char* way, std::size_t callers, const std::function<bool()>& read) {
  std::mutex mutex;
  std::vector<double> waits_ms;
  std::size_t failed = 0;
  const Time start = Clock::now() + kRunTime / 2;  // After connections have been made.
  const auto call = [&] {
    for (Time before = Clock::now(); before < start + kRunTime; before = Clock::now()) {
      const bool done = read();
      const double wait_ms = to_ms(Clock::now() - before);
      const std::scoped_lock lock(mutex);
      failed += done ? 0 : 1;
      if (done && before >= start) waits_ms.push_back(wait_ms);
    }
  };
  std::vector<std::jthread> threads(callers);
  for (auto& thread : threads) thread = std::jthread(call);
  threads.clear();
  std::ranges::sort(waits_ms);
  fmt::print("{:22} {:2} callers: {:6} reads/s, median {:.2f} ms, {} failed\n", way, callers, waits_ms.size(),
             waits_ms.empty() ? 0 : waits_ms[waits_ms.size() / 2], failed);
}

Result<> run(const Path& dir) {
  const auto plan = MT_TRY(cluster::LocalPlan::load(dir));
  const std::string member = MT_TRY(Address::parse(plan.address(0))).text(Service::catalog);
  catalog::EtcdHttp http({plan.charter.authority.cert_pem, plan.identity.cert_pem, plan.identity.key_pem});
  const auto kv = catalog::make_etcd_kv(
      http, [&] { return std::vector{member}; }, [](const auto&, auto) { return true; });
  const Json range = {{"key", "YQ=="}};
  const Json writing = {{"success", {{{"request_put", {{"key", "Yg=="}}}}, {{"request_range", range}}}}};
  for (const std::size_t callers : {1, 64}) {
    measure("etcd's own read", callers,
            [&] { return http.post(member, {"/v3/kv/range", range}, 5s).has_value(); });
    measure("a write in each read", callers,
            [&] { return http.post(member, {"/v3/kv/txn", writing}, 5s).has_value(); });
    measure("a shared barrier", callers, [&] { return kv->read({"a"}).has_value(); });
  }
  return {};
}

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  const auto done = microtome::run(argc > 1 ? argv[1] : ".");
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 1;
}
