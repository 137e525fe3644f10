// Stories of searching by name and attribute, and of pseudonyms.
#include "edits.h"

namespace microtome::sim {
namespace {

using Names = std::vector<std::string>;

Names found(Stage& stage, ListOptions options) {
  Names names;
  for (bool more = true; more;) {
    const ScanPage page = stage.directory().list(options).value();
    for (const ScanInfo& scan : page.scans) names.push_back(options.after = scan.name);
    more = page.more;
  }
  return names;
}

TEST(Search, IgnoresCaseInEveryScript) {
  play_keeping([](Stage& stage) {
    const std::map<std::string, Names> spellings{{"Größe Übung", {"ÜBUNG", "GRÖSSE", "u\u0308bung"}},
                                                 {"Ébauche", {"ébauche"}},
                                                 {"Пример", {"пример", "ПРИМЕР"}},
                                                 {"ΟΔΟΣ", {"οδος"}}};
    for (const auto& [name, words] : spellings)
      EXPECT_TRUE(ingest_with(stage, name, scan_with({{"note", name}})));
    for (const auto& [name, words] : spellings) {
      for (const std::string& word : words) {
        EXPECT_EQ(found(stage, {.contains = word}), Names{name});
        for (const char* key : {"note", "*"})
          EXPECT_EQ(found(stage, {.where = {fmt::format("{}=*{}*", key, word)}}), Names{name});
      }
    }
  });
}

TEST(Search, GivesTheSamePagesWithoutAController) {
  play_keeping([](Stage& stage) {
    for (int k = 0; k < 9; ++k)
      EXPECT_TRUE(ingest_with(stage, std::to_string(k), scan_with({{"modality", k % 2 == 0 ? "CT" : "MR"}})));
    EXPECT_TRUE(stage.directory().remove("2"));
    edited(stage, "3", {.changes = {.tags = {{"modality", "CT"}}}});
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(found(stage, {.limit = 2, .where = {"modality=ct"}}), (Names{"0", "3", "4", "6", "8"}));
      EXPECT_EQ(found(stage, {.where = {"modality=ct"}, .deleted = true}), Names{"2"});
      EXPECT_GT(stage.world.counts["controller.search"], 0);
      if (round == 0) stage.world.kill(controller(stage));
    }
  });
}

TEST(Search, ReadsOnlyItsCandidatesUnderANewController) {
  play_keeping([](Stage& stage) {
    constexpr int kScans = 100;
    for (int number = 0; number < kScans; ++number) stage.ingest(std::to_string(number));
    stage.world.kill(controller(stage));
    stage.clock.sleep(10s);
    const auto before = stage.world.counts["kv.rows"];
    EXPECT_EQ(found(stage, {.contains = "42"}), Names{"42"});
    EXPECT_LT(stage.world.counts["kv.rows"] - before, kScans / 2);
  });
}

TEST(Search, ShowsNoDamagedEntry) {
  play_keeping([](Stage& stage) {
    EXPECT_TRUE(ingest_with(stage, "a", scan_with({{"side", "left"}})));
    stage.clock.sleep(5s);
    std::string& text = stage.world.catalog.entries.at("scan/a").value;
    text[text.find("left")] ^= 1;
    std::ignore = stage.directory().list({.where = {"side=left"}});
    stage.clock.sleep(20s);
    EXPECT_EQ(found(stage, {.where = {"side=left"}}), Names{"a"});
  });
}

TEST(Search, MissesNoScanThatTheCatalogHasForgotten) {
  play_keeping([](Stage& stage) {
    const Catalog backup = stage.world.catalog;
    EXPECT_TRUE(ingest_with(stage, "a", scan_with({{"side", "left"}})));
    stage.world.replace_catalog(backup);
    for (int tenths = 0; tenths < 200; ++tenths) {
      const auto page = stage.directory().list({.where = {"side=left"}});
      EXPECT_TRUE(page ? page->scans.size() == 1 : page.error().code == Code::unavailable);
      stage.clock.sleep(100ms);
    }
    EXPECT_EQ(found(stage, {.where = {"side=left"}}), Names{"a"});
  });
}

std::string pseudonym(Stage& stage, const std::string& patient, const std::string& name = "a") {
  const Attributes attributes =
      ingest_with(stage, name, scan_with({{"patient_key", patient}})).value().info.attributes;
  EXPECT_EQ(attributes.size(), 1);
  return attributes.at("pseudonym");
}

std::string key_after(Stage& stage, const Json& request = Json::object()) {
  return stage.directory().call("cluster.pseudonym_key", request).value().at("key");
}

TEST(Pseudonyms, LinkAPatientsScansAndTellReadersNoMore) {
  play_keeping([](Stage& stage) {
    const std::string first = pseudonym(stage, "MRN-one", "a");
    EXPECT_NE(pseudonym(stage, "MRN-two", "b"), first);
    stage.ingest("c");
    edited(stage, "c", {.changes = {.tags = {{"patient_key", "MRN-one"}}}});
    EXPECT_EQ(found(stage, {.where = {"pseudonym=" + first}}), (Names{"a", "c"}));
    EXPECT_EQ(found(stage, {.where = {"patient_key=MRN-one"}}), (Names{"a", "c"}));
    EXPECT_FALSE(all_stored_text(stage).contains("MRN"));
    const Client reader(stage.world, {"reader", wire::Role::read});
    EXPECT_EQ(code_of(reader.directory->list({.where = {"patient_key=MRN-one"}})), Code::denied);
    const Client writer(stage.world, {"writer", wire::Role::ingest});
    EXPECT_EQ(code_of(writer.directory->call("cluster.pseudonym_key", Json::object())), Code::denied);
    for (const char* method : {"cluster.status", "cluster.settings", "node.status"})
      EXPECT_FALSE(dump(ask(stage, 0, method, Json::object())).contains(key_after(stage))) << method;
  });
}

TEST(Pseudonyms, OfTheFirstIngestsAgreeThoughTheyRace) {
  play_keeping([](Stage& stage) {
    std::set<std::string> given;
    std::vector<std::unique_ptr<Thread>> threads(kNodes);
    for (NodeId node = 0; node < kNodes; ++node) {
      threads[node] = stage.admin.process.spawn([&, node] {
        const auto pending = stage.directory().begin_ingest(std::to_string(node), false).value();
        const ScanInfo info = scan_with({{"patient_key", "1"}});
        EXPECT_TRUE(stage.world.upload(pending, info));
        const Json reply = ask(stage, node, "ingest.commit", {{"ingest", pending}, {"info", info}});
        given.insert(reply.at("record").get<catalog::ScanRecord>().info.attributes.at("pseudonym"));
      });
    }
    threads.clear();
    lose_catalog(stage, false);
    EXPECT_EQ(given, std::set{pseudonym(stage, "1")});
  });
}

TEST(Pseudonyms, GetNoSecondKeyWhileTheNodesThatHaveTheFirstAreAway) {
  play(20, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    for (NodeId node = 3; node < 20; ++node) stage.world.kill(node);
    const std::string key(64, 'a');
    EXPECT_EQ(key_after(stage, {{"key", key}}), key);
    for (const NodeId node : {0, 1, 2}) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    for (NodeId node = 3; node < 20; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_EQ(code_of(stage.directory().list({.where = {"patient_key=1"}})), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().call("cluster.pseudonym_key", Json::object())), Code::unavailable);
    stage.start_all();
    EXPECT_EQ(key_after(stage), key);
  });
}

TEST(Pseudonyms, FollowAKeyThatAnAdminBrings) {
  play_keeping([](Stage& stage) {
    EXPECT_EQ(key_after(stage), "");
    const std::string own = pseudonym(stage, "1");
    const Catalog backup = stage.world.catalog;
    const std::string key(64, '0');
    EXPECT_EQ(code_of(stage.directory().call("cluster.pseudonym_key", {{"key", "short"}})), Code::invalid);
    EXPECT_NE(key_after(stage, {{"key", key}}), key);
    EXPECT_EQ(pseudonym(stage, "1"), own);
    EXPECT_EQ(key_after(stage, {{"key", key}, {"replace", true}}), key);
    stage.world.replace_catalog(backup);
    stage.clock.sleep(20s);
    // HMAC-SHA-256, by another implementation. No release may change it.
    EXPECT_EQ(pseudonym(stage, "1"), "847926d893201d5dcf22");
  });
}

}  // namespace
}  // namespace microtome::sim
