#include <gtest/gtest.h>

#include "base/attributes.h"
#include "gateway/dicomweb/finder.h"

namespace microtome::gateway::dicomweb {
namespace {

ScanInfo scan_named(const std::string& name, std::uint32_t voxels_crc32, Attributes attributes = {}) {
  return {.name = name,
          .version = 1,
          .volume = {.dims = {2, 2, 2}},
          .voxels_crc32 = voxels_crc32,
          .attributes = std::move(attributes)};
}

// After the first page, `z` is renamed to `a`, which that page has passed, and `m` to `n`, which it has not.
Finder finder_beside_renames(Names& names, const Attributes& attributes) {
  const auto list = [=](const ListOptions& options) -> Result<Json> {
    const auto rows = [&](const std::string& name, std::uint32_t voxels_crc32) {
      const bool wanted = Filter::parse("", options.where).value().takes(name, attributes);
      return wanted ? Json::array({scan_named(name, voxels_crc32, attributes)}) : Json::array();
    };
    if (options.after.empty())
      return Json{{"scans", rows("m", 1)}, {"more", !rows("m", 1).empty()}, {"since", 7}};
    Json page{{"scans", rows("n", 1)}, {"more", false}, {"since", 9}};
    if (options.mark == 7) page["revised"] = {{"a", rows("a", 2)}, {"m", Json::array()}};
    return page;
  };
  return {list, names, Request()};
}

std::size_t count_results(const Finder& finder, Level level) {
  Params none;
  const Reply reply = finder.search({}, level, Query::parse(none, level).value()).value();
  return Json::parse(text_of(reply.body)).size();
}

TEST(Dicomweb, AStudyHasEachScanOnceThatIsRenamedBetweenPages) {
  Names names;
  const Finder finder = finder_beside_renames(names, {{"study_uid", "1.2"}});
  const Study study = finder.study("1.2").value();
  ASSERT_EQ(study.size(), 2);
  EXPECT_EQ(study[0].scan().name, "n");
  EXPECT_EQ(study[1].scan().name, "a");
  EXPECT_EQ(count_results(finder, Level::series), 2);
}

TEST(Dicomweb, ASearchFindsEachScanOnceThatIsAStudyOfItsOwn) {
  Names names;
  EXPECT_EQ(count_results(finder_beside_renames(names, {}), Level::study), 2);
}

TEST(Dicomweb, ASearchAsksAboutManyStudiesAtOnceOrAnEarlierNodeAboutEach) {
  for (const bool knows_lists : {true, false}) {
    int calls = 0;
    const auto list = [&](const ListOptions& options) -> Result<Json> {
      ++calls;
      Json scans = Json::array();
      if (!knows_lists && dump(options.where).contains(',')) return Json{{"scans", scans}, {"more", false}};
      const Filter filter = MT_TRY(Filter::parse("", options.where));
      for (std::uint32_t k = 100; k < 300; ++k) {
        const std::string uid = fmt::format("1.{:9>62}", k / 2);
        const ScanInfo scan = scan_named(std::to_string(k), k, {{"study_uid", uid}});
        if (filter.takes(scan.name, scan.attributes)) scans.push_back(scan);
      }
      return Json{{"scans", scans}, {"more", false}};
    };
    Names names;
    EXPECT_EQ(count_results({list, names, Request()}, Level::series), 200);
    EXPECT_EQ(calls, knows_lists ? 8 : 108);
  }
}

}  // namespace
}  // namespace microtome::gateway::dicomweb
