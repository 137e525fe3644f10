#include <fmt/format.h>
#include "flow/outcomes.h"
namespace microtome::flow {
TEST(Zy, Few) {
 for (int us : {600, 800, 900, 1000, 1100, 1200, 1500, 2000}) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].read_time = us * 1us;
  std::vector<std::shared_ptr<Record>> records(20);
  for (auto& record : records) record = cluster->start(0, 2000).second;
  long most = 0;
  for (int step = 0; step < 100; ++step) {
    cluster->run_for(50ms);
    const auto partial = [](const auto& record) { return !record->outcome && !record->merges.empty(); };
    most = std::max(most, std::ranges::count_if(records, partial));
    if (us == 1000 && step < 14) fmt::print("{} ", std::ranges::count_if(records, partial));
  }
  if (us == 1000) for (auto& r : records) fmt::print("{:.0f}ms/{} ", to_ms(r->ended - r->started), r->stats.moved_extents);
  fmt::print("\n{} most {}\n", us, most);
 }
}}
