#include "import/provenance.h"

#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"

namespace microtome::import {
namespace {

// A DICOM series with one voxel for each letter. A capital has the UID of its small letter, and another
// value.
Candidate series(std::string_view slices, const std::string& stamp = "later",
                 const std::function<void(Candidate&)>& change = {}) {
  Candidate made{.volume = {.dims = {1, 1, static_cast<std::uint32_t>(slices.size())},
                            .type = VoxelType::uint8,
                            .spacing_mm = Vec3{1, 1, 1}},
                 .attributes = {{"series_uid", "1.2"}, {"body_part", "HEAD"}, {"patient_key", "A"}}};
  for (const char& slice : slices) {
    made.marks.emplace_back(1, static_cast<char>(std::tolower(slice)));
    made.plane_crcs.push_back(crc32(bytes_of(std::string_view(&slice, 1))));
  }
  made.provenance = {.place = "here",
                     .first = made.marks.front(),
                     .last = made.marks.back(),
                     .stamp = stamp,
                     .slices = made.volume.dims[2]};
  if (change) change(made);
  made.provenance.describe(made.volume, made.attributes);
  return made;
}

ScanInfo stored(const Candidate& candidate) {
  ScanInfo scan{.volume = candidate.volume,
                .voxels_crc32 = candidate.crc(),
                .attributes = without_patient(candidate.attributes)};
  scan.attributes.merge(candidate.provenance.tags());
  return scan;
}

Relation relation(const Candidate& candidate, const ScanInfo& scan, Patient patient = Patient::same) {
  return compare(candidate, scan, patient, false);
}

TEST(Provenance, AnotherSuvIsAConflictOnlyForTheSameVoxelsOfAScanThatHasOne) {
  const auto pet = [](std::string_view slices, const char* stamp, const char* factor) {
    return series(slices, stamp, [&](Candidate& made) { made.attributes["suv_factor"] = factor; });
  };
  const ScanInfo scan = stored(pet("cdef", "first", "1"));
  EXPECT_EQ(relation(pet("cdef", "later", "1"), scan), Relation::same);
  EXPECT_EQ(relation(pet("cdef", "later", "2"), scan), Relation::redescribed);
  EXPECT_EQ(relation(pet("cdefg", "later", "1.001"), scan), Relation::grown);
  const ScanInfo of_release_0_7 = stored(series("cdef", "first"));
  EXPECT_EQ(relation(pet("cdef", "later", "1"), of_release_0_7), Relation::same);
  EXPECT_TRUE(states_the_same(pet("cdef", "later", "1").attributes, of_release_0_7));
}

TEST(Provenance, OnlyAllOfTheEarlierSlicesAreGrowth) {
  using enum Relation;
  ScanInfo scan = stored(series("cdef", "first"));
  for (const bool of_release_0_6 : {false, true}) {
    if (of_release_0_6) scan.attributes.erase("import_facts");
    for (const auto& [slices, expected] : std::map<std::string_view, Relation>{{"cdef", same},
                                                                               {"cdefg", grown},
                                                                               {"abcdef", grown},
                                                                               {"bcdefg", grown},
                                                                               {"def", lacking},
                                                                               {"cde", lacking},
                                                                               {"cdf", lacking},
                                                                               {"fgh", overlapping},
                                                                               {"abc", overlapping},
                                                                               {"cDef", changed},
                                                                               {"cDefg", changed},
                                                                               {"ghij", other}})
      EXPECT_EQ(relation(series(slices), scan), expected) << slices;
  }
}

TEST(Provenance, AnotherPatientIsNeverTheSameOrGrown) {
  const ScanInfo scan = stored(series("cdef", "first"));
  EXPECT_EQ(relation(series("cdef"), scan, Patient::other), Relation::other_patient);
  EXPECT_EQ(relation(series("cdefg"), scan, Patient::other), Relation::other_patient);
  EXPECT_EQ(relation(series("CDEF"), scan, Patient::other), Relation::other);
  EXPECT_EQ(relation(series("cdef"), scan, Patient::unknown), Relation::same);
  EXPECT_EQ(compare(series("cdef"), scan, Patient::unknown, true), Relation::other_patient);
}

TEST(Provenance, AChangeInTheFilesIsToldFromAUsersChange) {
  ScanInfo scan = stored(series("cdef", "first"));
  const Candidate knee = series("cdef", "later", [](Candidate& c) { c.attributes["body_part"] = "KNEE"; });
  const Candidate moved = series("cdef", "later", [](Candidate& c) { c.volume.origin_mm = {0, 0, 50}; });
  EXPECT_EQ(relation(knee, scan), Relation::redescribed);
  EXPECT_EQ(relation(moved, scan), Relation::redescribed);
  scan.attributes["body_part"] = "KNEE";
  scan.volume.spacing_mm = {2, 2, 2};
  EXPECT_EQ(relation(knee, scan), Relation::same);
  EXPECT_EQ(relation(series("cdef"), scan), Relation::same);
  EXPECT_EQ(relation(series("cdefg"), scan), Relation::corrected);
}

TEST(Provenance, ForgottenOptionsReplaceNothing) {
  const auto as_labels = [](Candidate& c) { c.plain = !(c.volume.labels = true); };
  const ScanInfo mask = stored(series("cdef", "first", as_labels));
  EXPECT_EQ(relation(series("cdef", "first"), mask), Relation::same);
  EXPECT_EQ(relation(series("cdefg"), mask), Relation::read_otherwise);
  EXPECT_EQ(relation(series("cdef", "first", as_labels), stored(series("cdef", "first"))),
            Relation::read_otherwise);
}

TEST(Provenance, NoHistoryOfAnArchiveLosesAStoredSlice) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int growths = 0;
  for (int history = 0; history < 300; ++history) {
    std::string held = "lmn";
    std::string files = held;
    for (int step = 0; step < 10; ++step) {
      const std::size_t at = random() % files.size();
      const auto event = random() % 8;
      if (event == 0) files[at] ^= 'a' - 'A';
      if (event == 1 && files.size() > 2) files.erase(at, 1);
      if (event > 4) files.push_back(static_cast<char>(files.back() + 1));
      if (event == 3 || event == 4) files.insert(0, 1, static_cast<char>(files.front() - 1));
      const Relation found = relation(series(files), stored(series(held, "first")));
      ASSERT_EQ(found == Relation::same, files == held) << held << " " << files;
      ASSERT_EQ(found == Relation::grown, files != held && files.contains(held)) << held << " " << files;
      if (found != Relation::grown) continue;
      held = files;
      ++growths;
    }
  }
  EXPECT_GT(growths, 300);
}

}  // namespace
}  // namespace microtome::import
