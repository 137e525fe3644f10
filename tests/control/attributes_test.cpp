// No change writes back attributes that a confirmed tag has outdated.
#include "edits.h"

namespace microtome::sim {
namespace {

Attributes consenting() { return {{"consent", "given"}, {"patient_name", "Quillfeather"}}; }
Attributes withdrawn() { return {{"consent", "withdrawn"}}; }
Edit withdrawal() { return {.changes = {.tags = {{"consent", "withdrawn"}, {"patient_name", ""}}}}; }

ScanInfo replace(Stage& stage, const ScanInfo& info, std::set<std::string> stated, bool mends = false) {
  auto pending = stage.directory().begin_ingest("a", true, {.mends = mends}).value();
  EXPECT_TRUE(stage.world.upload(pending, info));
  pending.stated = std::move(stated);
  return stage.directory().commit_ingest(pending, info).value().info;
}

TEST(Inheriting, TakesWhatIsNotStatedAtTheCommit) {
  play_keeping([](Stage& stage) {
    ScanInfo old = scan_with(consenting());
    old.attributes["import_id"] = "1";
    ASSERT_TRUE(ingest_with(stage, "a", old));
    edited(stage, "a", withdrawal());
    ScanInfo next = scan_with(consenting());
    next.attributes["note"] = "new";
    EXPECT_EQ(replace(stage, next, {"note"}).attributes,
              (Attributes{{"consent", "withdrawn"}, {"note", "new"}}));
    EXPECT_EQ(replace(stage, small_scan(), {"note"}).attributes, withdrawn());
  });
}

// A client of release 0.7.2 takes the SUV's attributes for tags, and so leaves them unstated.
TEST(Inheriting, PassesAnSuvOnlyToTheSameVoxels) {
  play_keeping([](Stage& stage) {
    const Attributes tags{{"modality", "PT"}, {"suv_basis", "70 kg"}, {"suv_factor", "0.0004"}};
    ScanInfo pet = scan_with(tags);
    ASSERT_TRUE(ingest_with(stage, "a", pet));
    EXPECT_EQ(replace(stage, pet, {}).attributes, tags);
    pet.voxels_crc32 = 11;
    EXPECT_EQ(replace(stage, pet, {"suv_basis", "suv_factor"}).attributes, tags);
    pet.voxels_crc32 = 12;
    EXPECT_EQ(replace(stage, pet, {}).attributes, (Attributes{{"modality", "PT"}}));
  });
}

TEST(Inheriting, ATagGivesItsSuvOnlyToDeletedVersionsWithTheSameVoxels) {
  play_keeping([](Stage& stage) {
    ScanInfo pet = scan_with({{"pseudonym", "p"}, {"suv_factor", "0.0004"}});
    for (const std::uint32_t voxels : {11, 12, 12}) {
      pet.voxels_crc32 = voxels;
      ASSERT_TRUE(ingest_with(stage, "a", pet));
    }
    pet.volume.slope = 3;
    ASSERT_TRUE(ingest_with(stage, "a", pet));
    edited(stage, "a", {Edit::Kind::undelete, 3});
    edited(stage, "a", {.changes = {.tags = {{"suv_factor", "1"}}}});
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, 4}).info.attributes.at("suv_factor"), "0.0004");
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, 2}).info.attributes.at("suv_factor"), "1");
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, 1}).info.attributes.at("suv_factor"), "0.0004");
  });
}

TEST(Inheriting, AMendBringsBackNoLiftedProtection) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    ScanInfo listed = small_scan();
    listed.is_protected = true;
    EXPECT_FALSE(replace(stage, listed, {}, true).is_protected);
  });
}

TEST(Inheriting, PassesAPatientsIdentityOnlyToTheSamePatient) {
  play_keeping([](Stage& stage) {
    const Attributes first =
        ingest_with(stage, "a", scan_with({{"patient_key", "1"}, {"patient_name", "Doe"}, {"arm", "drug"}}))
            .value()
            .info.attributes;
    EXPECT_EQ(replace(stage, scan_with({{"patient_key", "1"}}), {"patient_key"}).attributes, first);
    Attributes other = replace(stage, scan_with({{"patient_key", "2"}}), {"patient_key"}).attributes;
    EXPECT_NE(other.at("pseudonym"), first.at("pseudonym"));
    other.erase("pseudonym");
    EXPECT_EQ(other, (Attributes{{"arm", "drug"}}));
  });
}

TEST(Tags, OutlastTheUndoingOfACorrectionAndLeaveNoTraceInARename) {
  play_keeping([](Stage& stage) {
    ASSERT_TRUE(ingest_with(stage, "a", scan_with(consenting())));
    edited(stage, "a", respacing());
    edited(stage, "a", withdrawal());
    edited(stage, "a", renaming("b"));
    EXPECT_FALSE(dump(stage.world.entry("b").value()).contains("Quillfeather"));
    const ListOptions options{.where = {"consent=withdrawn"}, .deleted = true};
    EXPECT_EQ(stage.directory().list(options).value().scans.size(), 1);
    EXPECT_EQ(edited(stage, "b", {Edit::Kind::undelete}).info.attributes, withdrawn());
  });
}

// The first scan's attributes, after it has been replaced, the second has been tagged, and that is undone.
Attributes brought_back(const Attributes& first, const Attributes& second, const Edit& tagging) {
  Attributes back;
  play_keeping([&](Stage& stage) {
    ASSERT_TRUE(ingest_with(stage, "a", scan_with(first)));
    edited(stage, "a", respacing());
    ASSERT_TRUE(ingest_with(stage, "a", scan_with(second)));
    edited(stage, "a", tagging);
    back = edited(stage, "a", {Edit::Kind::undelete, 1}).info.attributes;
  });
  return back;
}

Attributes of_patient(const char* pseudonym, Attributes attributes) {
  attributes["pseudonym"] = pseudonym;
  return attributes;
}

TEST(Tags, OutlastTheUndoingOfAReplacement) {
  EXPECT_EQ(brought_back(consenting(), consenting(), withdrawal()), withdrawn());
  EXPECT_EQ(brought_back(of_patient("1", consenting()), of_patient("1", {}), withdrawal()),
            of_patient("1", withdrawn()));
}

TEST(Tags, DoNotPassToAnotherPatientsVoxels) {
  const Attributes first = of_patient("1", consenting());
  EXPECT_EQ(brought_back(first, of_patient("2", consenting()), withdrawal()), first);
  EXPECT_EQ(brought_back(consenting(), {{"consent", "given"}, {"patient_name", "Roe"}}, withdrawal()),
            consenting());
  EXPECT_EQ(brought_back(first, first, {.changes = {.tags = of_patient("2", withdrawn())}}), first);
  EXPECT_EQ(brought_back(withdrawn(), {}, {.changes = {.tags = consenting()}}), withdrawn());
}

TEST(Tags, ReachTheVersionsThatStayedUnderFormerNames) {
  play_keeping([](Stage& stage) {
    for (const auto& [name, next] : {std::pair{"a", "b"}, {"b", "c"}}) {
      if (*name == 'a') ASSERT_TRUE(ingest_with(stage, name, scan_with(consenting())));
      ASSERT_TRUE(ingest_with(stage, name, scan_with(consenting())));
      edited(stage, name, renaming(next));
    }
    ASSERT_TRUE(ingest_with(stage, "a", scan_with(consenting())));  // Another scan, with the same values.
    ASSERT_TRUE(stage.directory().remove("a"));
    lose_catalog(stage, false);
    edited(stage, "c", withdrawal());
    lose_catalog(stage, false);
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, 1}).info.attributes, withdrawn());
    EXPECT_EQ(edited(stage, "b", {Edit::Kind::undelete, 2}).info.attributes, withdrawn());
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, 3}).info.attributes, consenting());
  });
}

// Each other scan shares a name and a value with the first, and nothing else.
TEST(Tags, ReachNothingThatAnotherScanLeftBehind) {
  play_keeping([](Stage& stage) {
    const auto store = [&](const char* name) {
      EXPECT_TRUE(ingest_with(stage, name, scan_with(withdrawn())));
    };
    const auto consent = [&](const char* name) {
      edited(stage, name, {.changes = {.tags = {{"consent", "given"}}}});
    };
    for (const char* name : {"inbox", "inbox", "other"}) store(name);
    edited(stage, "inbox", renaming("review"));
    edited(stage, "review", renaming("first"));
    edited(stage, "other", renaming("review"));
    edited(stage, "review", renaming("second"));
    consent("second");
    store("review");
    consent("review");
    for (const char* name : {"inbox", "inbox"}) store(name);
    edited(stage, "inbox", renaming("third"));
    consent("third");
    EXPECT_EQ(edited(stage, "inbox", {Edit::Kind::undelete, 1}).info.attributes, withdrawn());
    EXPECT_EQ(edited(stage, "inbox", {Edit::Kind::undelete, 3}).info.attributes.at("consent"), "given");
  });
}

TEST(Tags, ReachEveryStayUnderAFormerNameAndAllOfOnePatient) {
  play_keeping([](Stage& stage) {
    const auto store = [&](const char* name, const Attributes& attributes) {
      EXPECT_TRUE(ingest_with(stage, name, scan_with(attributes)));
    };
    store("a", of_patient("1", consenting()));
    ASSERT_TRUE(stage.directory().remove("a"));
    for (int count = 0; count < 2; ++count) store("a", consenting());
    edited(stage, "a", renaming("b"));
    store("b", consenting());
    edited(stage, "b", renaming("a"));
    store("a", of_patient("1", consenting()));
    edited(stage, "a", renaming("c"));
    edited(stage, "c", withdrawal());
    for (const std::uint64_t number : {1, 2, 4})
      EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete, number}).info.attributes.at("consent"),
                "withdrawn");
  });
}

TEST(Tags, ThatAreRefusedReachNoFormerName) {
  play_keeping([](Stage& stage) {
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(ingest_with(stage, "a", scan_with(consenting())));
    edited(stage, "a", renaming("b"));
    edited(stage, "b", {Edit::Kind::protect});
    Edit both = withdrawal();
    both.changes.spacing_mm = Vec3{1, 2, 3};
    EXPECT_EQ(code_of(edit(stage, "b", both)), Code::conflict);
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete}).info.attributes, consenting());
  });
}

TEST(Tags, RaiseTheEpochInAListing) {
  play_keeping([](Stage& stage) {
    const auto first = stage.ingest("a");
    const auto tagged = edited(stage, "a", withdrawal());
    EXPECT_GT(tagged.info.layout_epoch, first.info.layout_epoch);
    EXPECT_EQ(stage.directory().list({}).value().scans.at(0).layout_epoch, tagged.info.layout_epoch);
    EXPECT_FALSE(Json(tagged).at("info").contains("layout_epoch"));
  });
}

TEST(Tags, AtTheirLimitShortenNoUndo) {
  play_keeping([](Stage& stage) {
    Attributes many;
    for (int number = 0; number < 32; ++number) many[fmt::format("note{}", number)] = std::string(248, '"');
    for (const char* name : {"a", "b", "c"}) {
      for (int count = 0; count < 31; ++count) ASSERT_TRUE(ingest_with(stage, name, scan_with(many)));
    }
    lose_catalog(stage, false);
    EXPECT_EQ(deleted(stage, "c").size(), 30);
  });
}

}  // namespace
}  // namespace microtome::sim
