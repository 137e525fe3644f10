// A crowd on one plane of a small simulated site, with faults. benchmarks/flow/crowd_sim.cpp runs the full
// size.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "flow/lending.h"
#include "flow/sim_site.h"

namespace microtome::flow {
namespace {

constexpr Duration kGathers = 400ms;

// The links are as busy as at full size. The CT lies on a quarter of the nodes.
SiteOptions small_site(std::uint64_t seed, Duration length) {
  return {.seed = seed,
          .nodes = 48,
          .viewers = 80,
          .coarseness = 6,
          .crowd_on_ct = true,
          .ct_step = 0.12,
          .crowd_from = kGathers,
          .length = length};
}

void expect_no_errors(const SimSite& site) {
  for (const SimSite::Outcome& outcome : site.outcomes) {
    ASSERT_TRUE(outcome.wait.has_value());
    ASSERT_FALSE(outcome.error.has_value()) << outcome.error.value_or(Error{}).message;
  }
}

TEST(HotScan, OverwhelmsItsHoldersUnlessItIsSpread) {
  for (const auto& [spreads, whole] : {std::pair{false, false}, {true, false}, {true, true}}) {
    SiteOptions options = small_site(1, 1400ms);
    options.whole_cubes = whole;
    options.spreads = spreads;
    SimSite site(options);
    site.run_until(2500ms);
    const double p99_ms = site.wait_ms(0.99, true, kGathers, 1400ms);
    if (!spreads) {
      EXPECT_GT(p99_ms, 1000);
      continue;
    }
    expect_no_errors(site);
    EXPECT_LT(p99_ms, 200);
    for (const bool of_crowd : {false, true}) EXPECT_LT(site.wait_ms(0.99, of_crowd, 900ms, 1400ms), 40);
  }
}

// The one case at full size: 300 of 400 viewers on a huge scan, whose holders are half busy already.
TEST(HotScan, OnOnePlaneOfAHalfBusyClusterKeepsP99UnderASecond) {
  SimSite site({.seed = 2, .whole_cubes = false, .coarseness = 4, .crowd_from = 150ms, .length = 750ms});
  site.run_until(2s);
  expect_no_errors(site);
  EXPECT_LT(site.wait_ms(0.99, true, 150ms, 750ms), 400);
  EXPECT_LT(site.wait_ms(0.99, true, 650ms, 750ms), 100);
  // Messages cost as much as bytes do, so a spread slice must ask no more nodes than another does.
  const auto last = std::span(site.outcomes).last(300);
  EXPECT_LT(
      std::ranges::count_if(last, [](const auto& outcome) { return outcome.of_crowd && outcome.nodes > 72; }),
      30);
}

// Fast links would bear this crowd, so only its waits can show that it must be spread. How much has been
// dealt by its second slice varies sixfold with the seed. Nothing is, if an ask that still waits does not
// count.
std::size_t dealt_to_a_small_crowd_that_settles(bool whole_cubes) {
  std::size_t dealt = 0;
  for (std::uint64_t seed = 5; seed <= 10; ++seed) {
    SiteOptions options = small_site(seed, 1900ms);
    options.whole_cubes = whole_cubes;
    options.width = 640;
    options.coarseness = 2;
    options.node_bytes_per_s = 20e6;
    options.ct_step = 0.5;
    SimSite site(options);
    site.run_until(kGathers + 140ms);
    dealt += site.totals.dealt;
    site.run_until(4s);
    expect_no_errors(site);
    EXPECT_LT(site.wait_ms(0.99, true, 1400ms, 1900ms), 100) << seed;
  }
  return dealt;
}

TEST(HotScan, ASmallCrowdOnSlowLinksIsSpreadFromItsSecondSlice) {
  EXPECT_GT(dealt_to_a_small_crowd_that_settles(false), 9540);
}

TEST(HotScan, ASmallCrowdOnSlowLinksSettlesOnWholeCubesToo) {
  EXPECT_GT(dealt_to_a_small_crowd_that_settles(true), 0);
}

TEST(HotScan, LosingAHolderOrACachingNodeCostsOnlyAMoment) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    SimSite site(small_site(10 + seed, 1600ms));
    site.run_until(900ms);
    const NodeId lost = seed % 2 == 0 ? site.busiest_holders()[0] : site.busiest_borrower();
    seed / 2 == 0 ? site.kill(lost) : site.freeze(lost);
    site.run_until(4s);
    expect_no_errors(site);
    EXPECT_LT(site.wait_ms(0.99, true, 900ms, 1600ms), 200);
  }
}

// The site checks that each tile is of its slice's version.
TEST(HotScan, ANewVersionIsSpreadAfreshAndNeverMixedWithTheOld) {
  SimSite site(small_site(3, 1800ms));
  site.run_until(900ms);
  site.replace_scan();
  site.run_until(4s);
  expect_no_errors(site);
  EXPECT_LT(site.wait_ms(0.99, true, 900ms, 1800ms), 200);
}

TEST(HotScan, CachedCopiesDoNotStandInForLostHolders) {
  for (const bool by_silence : {false, true}) {
    SimSite site(small_site(4, 1300ms));
    site.run_until(800ms);
    for (const NodeId id : site.busiest_holders()) by_silence ? site.freeze(id) : site.kill(id);
    site.clear_caches();
    site.run_until(4s);
    std::size_t refused = 0;
    for (const SimSite::Outcome& outcome : site.outcomes) {
      ASSERT_LT(to_ms(outcome.wait.value_or(1h)), 2000);
      if (!outcome.error) continue;
      ASSERT_EQ(outcome.error->code, Code::unavailable);
      refused += outcome.of_crowd ? 1 : 0;
    }
    EXPECT_GT(refused, 100);
  }
}

TEST(HotScan, HoldersServeItWhenLoansAreLostOrDamaged) {
  for (const auto& [lost, whole] : {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    SiteOptions options = small_site(5, 1400ms);
    options.viewers = 16;
    options.whole_cubes = whole;
    SimSite site(options);
    lost ? site.cut_nodes_apart() : site.damage_loans(2);
    site.run_until(4s);
    expect_no_errors(site);
    EXPECT_GT(site.totals.handshakes, 0);
    EXPECT_LT(site.wait_ms(1, true, kGathers, 1400ms), lost ? 1000 : 200);
  }
}

TEST(HotScan, BorrowingEndsWithTheCrowd) {
  SiteOptions options = small_site(6, 2s);
  options.crowd_on_ct = false;
  options.viewers = 160;  // The holders would bear half as many.
  options.nodes = 96;
  options.crowd_until = 900ms;  // Its viewers then scatter, many of them over the same scan.
  SimSite site(options);
  site.run_until(900ms);
  const std::size_t borrowed = site.totals.borrowed;
  EXPECT_GT(borrowed, 8000);
  site.run_until(1700ms);
  const std::size_t dealt = site.totals.dealt;
  site.run_until(3s);
  expect_no_errors(site);
  EXPECT_LT(site.totals.borrowed - borrowed, 16000);  // Two planes, of the sixty that are viewed.
  EXPECT_LT(site.totals.dealt - dealt, dealt / 50);
}

SiteOptions site_of_people(std::uint64_t seed) {
  SiteOptions options = small_site(seed, 1s);
  options.supersedes = true;
  return options;
}

double onset_p99_ms(const SiteOptions& options, bool of_crowd) {
  SimSite site(options);
  site.run_until(3s);
  return site.wait_ms(0.99, of_crowd, kGathers, options.length);
}

TEST(HotScan, PacingDropsNoSliceOfACrowdThatTheClusterCanBear) {
  SimSite site(site_of_people(21));
  site.run_until(3s);
  expect_no_errors(site);
  EXPECT_GT(site.totals.borrowed, 0);
}

// 0.5.0 borrowed here, and a third of the crowd's slices were late.
TEST(HotScan, NoisyHostsDoNotSpreadACrowdThatItsHoldersCanBear) {
  SimSite site({.nodes = 128,
                .viewers = 54,
                .threads = 1,
                .node_bytes_per_s = 330e6,
                .nodes_per_tunnel = 4,
                .message_time = 60us,
                .stolen = 0.05,
                .supersedes = true,
                .coarseness = 2,
                .length = 1500ms});
  site.run_until(3s);
  expect_no_errors(site);
  EXPECT_EQ(site.totals.borrowed, 0);
}

// Some of these slices are late without loans, but four teams' loans would make far more of them late.
TEST(HotScan, ACrowdIsNotSpreadOverTeamsThatWouldEachHaveFewViewers) {
  SimSite site({.nodes = 256,
                .viewers = 107,
                .threads = 1,
                .node_bytes_per_s = 330e6,
                .nodes_per_tunnel = 4,
                .message_time = 60us,
                .stolen = 0.05,
                .supersedes = true,
                .coarseness = 2,
                .crowd_from = 250ms,
                .length = 750ms});
  site.run_until(1s);
  EXPECT_EQ(site.totals.borrowed, 0);
}

// The first holders cannot bear this class, and loans would not pay for it.
TEST(HotScan, AClassIsSharedAmongTheHoldersOfWholeCubesAndBorrowsNothing) {
  SimSite site({.viewers = 54,
                .node_bytes_per_s = 80e6,
                .supersedes = true,
                .coarseness = 4,
                .crowd_from = 250ms,
                .length = 1s});
  site.run_until(2s);
  EXPECT_EQ(site.totals.borrowed, 0);
  EXPECT_LT(site.wait_ms(0.99, true, 250ms, 1s), 80);
}

TEST(HotScan, TheHoldersOfAWholeCubeLendEqualPartsOfIt) {
  for (const Holders holders : {Holders{1, 2}, Holders{1, 2, 3}}) {
    std::array<double, Holders::kMaxCopies> lent{};
    for (std::uint32_t lot = 0; lot < 3000; ++lot) ++lent.at(lender_of(lot, holders, false));
    for (Place place = 0; place < holders.size(); ++place)
      EXPECT_NEAR(lent.at(place) * static_cast<double>(holders.size()), 3000, 200);
  }
}

SiteOptions declared(SiteOptions options) {
  options.nodes_connected = options.by_cubes = options.supersedes = options.declared = true;
  return options;
}

TEST(HotScan, ADeclaredCrowdOnSlowLinksIsTimelyFromItsStart) {
  for (std::uint64_t seed = 22; seed < 26; ++seed) {
    SiteOptions options = declared(site_of_people(seed));
    options.width = 640;
    options.coarseness = 2;
    options.node_bytes_per_s = 20e6;
    options.ct_step = 0.5;
    EXPECT_LT(onset_p99_ms(options, true), 200) << seed;
  }
}

// It has four teams, and each borrows the plane. A holder that lent to all would be late.
TEST(HotScan, ADeclaredCrowdAtFullSizeIsTimelyFromItsStart) {
  SimSite site(
      declared({.seed = 3, .message_time = 60us, .coarseness = 3, .crowd_from = 400ms, .length = 650ms}));
  site.run_until(2s);
  for (const bool of_crowd : {false, true}) EXPECT_LT(site.wait_ms(0.99, of_crowd, 400ms, 650ms), 200);
}

TEST(HotScan, ADeclaredCrowdSurvivesTheLossOfAnyKindOfNode) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SiteOptions options = declared(small_site(30 + seed, 1200ms));
    options.nodes = 96;  // Two teams, so half of the loans are relayed.
    options.supersedes = false;
    SimSite site(options);
    site.run_until(kGathers + 20ms);  // The first loans are on their way.
    const NodeId lost = seed % 2 == 0 ? site.busiest_holders()[0] : site.busiest_borrower();
    seed / 2 == 0 ? site.kill(lost) : site.freeze(lost);
    site.run_until(4s);
    expect_no_errors(site);
    EXPECT_LT(site.wait_ms(0.99, true, kGathers, 1200ms), 200) << seed;
  }
}

// A caching node that had one viewer would decline him, and each slice would go there in vain.
TEST(HotScan, ADeclaredClassIsNeverDealtToMoreTeamsThanItCanFill) {
  for (const auto& [nodes, step, dealt] : {std::tuple{240U, 0.2, false}, {48U, 0.01, true}}) {
    SiteOptions options = declared(small_site(9, 1500ms));
    options.nodes = nodes;
    options.viewers = 12;
    options.ct_step = step;
    SimSite site(options);
    site.run_until(kGathers + 300ms);
    const SimSite::Totals before = site.totals;
    site.run_until(3s);
    expect_no_errors(site);
    EXPECT_EQ(site.totals.dealt > before.dealt, dealt);
    EXPECT_EQ(site.totals.borrowed > 0, dealt);
    EXPECT_LT(site.totals.declined - before.declined, ((site.totals.dealt - before.dealt) / 20) + 1);
  }
}

TEST(HotScan, AViewerThatClaimsACrowdGetsItsSlicesAndCausesNoLoan) {
  SiteOptions options = declared(small_site(8, 1s));
  options.crowd = 1;
  options.claimed = UINT32_MAX;
  SimSite site(options);
  site.run_until(3s);
  expect_no_errors(site);
  EXPECT_GT(site.totals.dealt, 0);
  EXPECT_EQ(site.totals.borrowed, 0);
}

// It has had 0.75 s to settle.
double settled_p99_ms_of_a_class(bool says_so) {
  SiteOptions options = declared(
      {.viewers = 100, .node_bytes_per_s = 80e6, .coarseness = 4, .crowd_from = 250ms, .length = 1500ms});
  options.declared = says_so;
  SimSite site(options);
  site.run_until(3s);
  return site.wait_ms(0.99, true, 1s, 1500ms);
}

TEST(HotScan, ADeclaredClassThatItsHoldersCannotBearIsSpread) {
  EXPECT_LT(settled_p99_ms_of_a_class(true), 200);
}

TEST(KnownIssues, AnUndeclaredClassThatItsHoldersCannotBearIsSpread) {
  const double p99_ms = settled_p99_ms_of_a_class(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p99_ms, 200), "p99_ms");
}

TEST(KnownIssues, ACrowdOnSlowLinksIsTimelyFromItsStart) {
  SiteOptions options = site_of_people(22);
  options.width = 640;
  options.coarseness = 2;
  options.node_bytes_per_s = 20e6;
  options.ct_step = 0.5;
  const double p99_ms = onset_p99_ms(options, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p99_ms, 200), "p99_ms");
}

TEST(HotScan, ALargeCrowdSettlesAsSoonOnWholeCubesAsOnStripes) {
  SimSite site({.seed = 2, .coarseness = 4, .crowd_from = 150ms, .length = 750ms});
  site.run_until(2s);
  expect_no_errors(site);
  EXPECT_LT(site.wait_ms(0.99, true, 150ms, 750ms), 400);
  EXPECT_LT(site.wait_ms(0.99, true, 650ms, 750ms), 100);
}

TEST(KnownIssues, ACrowdsStartBarelySlowsOtherViewers) {
  SiteOptions options = site_of_people(23);
  const double p99_ms = onset_p99_ms(options, false);
  options.crowd_from = options.length;
  const double usual_ms = onset_p99_ms(options, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p99_ms, 1.2 * usual_ms), "p99_ms");
}

TEST(HotScan, WithNoCrowdNothingChanges) {
  SiteOptions options = small_site(7, 1s);
  options.crowd = 0;
  SimSite with(options);
  options.spreads = false;
  SimSite without(options);
  for (SimSite* site : {&with, &without}) site->run_until(2s);
  EXPECT_EQ(with.totals.handshakes, 0);
  EXPECT_EQ(with.totals.cpu, without.totals.cpu);
  EXPECT_EQ(with.totals.disk_reads, without.totals.disk_reads);
}

}  // namespace
}  // namespace microtome::flow
