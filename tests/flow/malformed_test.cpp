// The client reads `answers` frames in place, so the fuzzer of the wire's parsers does not reach that code.
#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

constexpr ExtentId kExtents = 40;

Result<> receive(SimCluster& cluster, std::uint32_t ask, ByteView answers) {
  Bytes frame;
  frame.put(wire::Answers{.ask = ask});
  frame.append(answers);
  // It has no spare capacity, so that AddressSanitizer sees a read past its end.
  const std::vector<std::byte> body(frame.view().begin(), frame.view().end());
  return cluster.gather.on_frame(0, wire::Kind::answers, body, cluster.now);
}

// Node 0 is taken to answer an ask only if it has that one. A new client's numbers begin just below 2^32.
std::optional<std::uint32_t> open_ask(SimCluster& cluster) {
  for (std::uint32_t ask = -2000U; ask != 2000; ++ask) {
    if (receive(cluster, ask, {})) return ask;
  }
  return std::nullopt;
}

TEST(Gather, AnswersThatAreCutShortOrWereNotAskedForAreRefused) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const auto cluster = warm_cluster(2);
    for (auto& node : cluster->nodes) node.frozen = true;
    const auto record = cluster->start(0, kExtents).second;
    cluster->run_for(1ms);
    const auto ask = open_ask(*cluster);
    ASSERT_TRUE(ask);

    std::mt19937 random(seed);
    ExtentId asked = random() % kExtents;
    while (cluster->holders(asked)[0] != 0) asked = (asked + 1) % kExtents;
    const wire::Answer declined{asked, random() % 2 == 0 ? wire::Answer::kMissing : wire::Answer::kLate};
    Bytes answers;
    std::size_t cut = 0;
    if (seed % 5 == 0) {  // Nothing is wrong with it.
      answers.put(declined);
      EXPECT_TRUE(receive(*cluster, *ask, answers.view()));
      continue;
    }
    if (seed % 5 == 1) answers.put(wire::Answer{asked, 1U << (random() % 32)});  // No bytes follow.
    if (seed % 5 == 2) answers.put(wire::Answer{kExtents << (random() % 26), declined.bytes});
    if (seed % 5 >= 3) answers.put(declined);
    if (seed % 5 == 3) answers.put(declined);
    if (seed % 5 == 4) cut = 1 + (random() % (sizeof declined - 1));
    EXPECT_FALSE(receive(*cluster, *ask, answers.view().first(answers.view().size() - cut)));
    EXPECT_TRUE(record->merges.empty());
  }
}

TEST(Gather, TheFieldsThatALaterReleaseAddsToAnswersAreSkipped) {
  const auto cluster = warm_cluster(2);
  for (auto& node : cluster->nodes) node.frozen = true;
  ExtentId extent = 0;
  while (cluster->holders(extent)[0] != 0) ++extent;
  const auto record = cluster->start(extent, 1).second;
  Bytes frame;
  frame.put(
      wire::Answers{.ask = open_ask(*cluster).value(), .head_bytes = sizeof(wire::Answers) + 8, .last = 1});
  frame.put(~std::uint64_t{0});
  frame.put(wire::Answer{extent, sizeof extent});
  frame.put(extent);
  EXPECT_TRUE(cluster->gather.on_frame(0, wire::Kind::answers, frame.view(), cluster->now));
  cluster->run_for(1ms);
  expect_whole(*record);
}

}  // namespace
}  // namespace microtome::flow
