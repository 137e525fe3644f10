// Stories of a catalog whose entries rot.
#include "control/kv/seal.h"
#include "replicas.h"

namespace microtome::sim {
namespace {

// Flips one bit of the digit that follows `before`.
void flip(std::string& text, const std::string& before) {
  ASSERT_TRUE(text.contains(before)) << text;
  text[text.find(before) + before.size()] ^= 1;
}

TEST(Seal, NoFlippedBitChangesWhatIsRead) {
  const Json object{{"name", "head"}, {"spacing", 2.5}};
  const std::string text = control::seal("scan/head", object);
  EXPECT_TRUE(control::is_intact("scan/head", text));
  EXPECT_FALSE(control::is_intact("scan/heae", text));
  EXPECT_TRUE(control::is_intact("scan/head", dump(object)));
  for (std::size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string rotten = text;
    rotten[bit / 8] = static_cast<char>(rotten[bit / 8] ^ (1 << bit % 8));
    if (!control::is_intact("scan/head", rotten)) continue;
    for (const auto& [field, value] : object.items()) EXPECT_EQ(Json::parse(rotten).at(field), value) << bit;
  }
}

TEST(DamagedCatalog, ShowsNoRottenEntryAndMendsIt) {
  for (const char* field : {R"("nonce":)", R"("dims":[)", R"("version":)"}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      const Json record = stage.ingest("a");
      flip(stage.world.catalog.entries.at("scan/a").value, field);
      EXPECT_EQ(Json(stage.directory().open("a").value_or(record)), record);
      stage.clock.sleep(10s);
      EXPECT_EQ(Json(stage.directory().open("a").value()), record);
      EXPECT_EQ(stage.status().at("unaccounted_versions"), Json::array());
    });
  }
}

TEST(DamagedCatalog, ListsAScanWhoseEntryAnotherReaderHasJustDeleted) {
  for (Duration delay = 0ms; delay < 24ms; delay += 2ms) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      stage.clock.sleep(1s);
      stage.clock.after(delay, [&catalog = stage.world.catalog] {
        control::Meta meta = Json::parse(catalog.entries.at("meta").value);
        meta.behind = true;
        catalog.entries.erase("scan/a");
        ++catalog.revision;
        for (const char* key : {"meta", "change/meta"})
          catalog.entries[key] = {key, dump(meta), catalog.revision};
      });
      EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
    });
  }
}

TEST(DamagedCatalog, KeepsItsSettingsAndMembers) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const Json settings = stage.directory().call("cluster.settings", {{"grace_s", 900}}).value();
    stage.world.kill(controller(stage));
    auto& entries = stage.world.catalog.entries;
    flip(entries.at(control::key::kMeta).value, R"("grace_s":)");
    flip(entries.at(control::key::member(3)).value, R"("address":")");
    stage.start_all();
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().call("cluster.settings", Json::object()), settings);
    EXPECT_EQ(Json::parse(entries.at(control::key::member(3)).value).at("address"), "3");
  });
}

TEST(DamagedCatalog, ComparesAnEarlierReleasesEntriesWithTheirCommitRecordsAndSealsThem) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const std::array records{stage.ingest("a"), stage.ingest("b")};
    stage.clock.sleep(2s);
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    auto& entries = stage.world.catalog.entries;
    for (const std::string name : {"a", "b"})
      entries.at("scan/" + name).value = dump(stage.world.entry(name));
    flip(entries.at("scan/b").value, R"("dims":[)");
    stage.start_all();
    stage.clock.sleep(15s);
    for (const auto& record : records) {
      EXPECT_EQ(Json(stage.directory().open(record.info.name).value()), Json(record));
      EXPECT_TRUE(control::is_sealed(entries.at("scan/" + record.info.name).value));
    }
  });
}

}  // namespace
}  // namespace microtome::sim
