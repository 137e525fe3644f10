#include <fmt/format.h>
#include "flow/zz_site.h"
namespace microtome::flow::zz {
TEST(Zz, Surge) {
  auto env = [](const char* n, int d) { return getenv(n) ? atoi(getenv(n)) : d; };
  const bool threads = env("THREADS", 0);
  Site site(env("SEED", 1), threads ? Hardware{.thread = 488us} : Hardware{.disk = 4ms, .cache_extents = 250});
  site.shares_lag = site.coarsens = site.withdraws = true;
  const int fit = threads ? 56 : 75;
  site.set_viewers(fit / 2);
  site.run_for(2s);
  site.set_viewers(env("TIMES", 2) * fit);
  std::vector<std::pair<Time, Time>> spans; std::vector<int> strains, busy;
  const int len = env("LEN", 12);
  for (int k = 0; k < 2 * len + 8; ++k) { if (k == 2 * len) site.set_viewers(fit / 2); spans.push_back(site.run_for(500ms)); strains.push_back(site.strain()); busy.push_back(site.busy()); }
  site.run_for(200ms);
  if (env("V", 0)) for (std::size_t k = 0; k < spans.size(); ++k) { auto s = site.score(spans[k]); fmt::print("{}/{}%/{:.0f} ", strains[k], busy[k], s.timely_per_s); }
  auto s = site.score({spans[4].first, spans[2 * len - 1].second});
  auto a = site.score({spans[2 * len + 4].first, spans[2 * len + 5].second});
  fmt::print("R {:.0f} {:.0f} {:.1f}\n", 100 * s.timely_per_s / 15 / fit, 100 * s.least_pictures, 100 * (1 - a.timely_per_s / a.asked_per_s));
}
}
