// What the catalog remembers of imported scans that have gone.
#include "edits.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

TEST(Names, ListFormerImportsInPagesThatShowNoName) {
  play_keeping([&](Stage& stage) {
    for (const char* name : {"patient-a", "patient-b", "patient-c"}) {
      EXPECT_TRUE(ingest_with(stage, name, scan_with({{catalog::kImportId, name}})));
      EXPECT_TRUE(edit(stage, name, {Edit::Kind::purge}));
    }
    Json names = Json::object();
    for (Json request{{"aliases", true}, {"limit", 1}};;) {
      const Json page = stage.directory().call("scan.former_imports", request).value();
      EXPECT_FALSE(dump(page).contains("patient"));
      names.update(page.at("names"));
      if (!page.contains("place")) break;
      request["place"] = page.at("place");
    }
    EXPECT_EQ(names.size(), 3);
  });
}

TEST(Names, ForgetNoImportToMakeRoomForALikenessOrASlice) {
  play_keeping([&](Stage& stage) {
    for (int id = 0; id < 32; ++id) {
      Attributes attributes{{catalog::kImportId, std::to_string(id)}, {"series_uid", "1.2"}};
      if (id % 2 == 1) attributes["import_signs"] = fmt::format("slice{0}.second{0}.0", id);
      EXPECT_TRUE(ingest_with(stage, "a", scan_with(attributes)));
      EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    }
    EXPECT_EQ(stage.directory().call(catalog::FindFormerName("0")).value().name, "a");
  });
}

}  // namespace
}  // namespace microtome::sim
