#include "client/replacement.h"

#include <gtest/gtest.h>

namespace microtome::client {
namespace {

constexpr Affine kAffine{{{0, -2, 0, 10}, {0.5, 0, 0, -20}, {0, 0, 3, 30}, {0, 0, 0, 1}}};
constexpr Vec3 kSpacing{0.5, 2, 3};
constexpr std::array kFacts{"slope", "intercept", "labels", "spacing", "affine"};
constexpr unsigned kAllFacts = (1U << kFacts.size()) - 1;

// Bit k of `facts` stands for kFacts[k].
ScanInfo scan_with(unsigned facts) {
  ScanInfo scan{.name = "ct", .volume = {.dims = {8, 9, 10}}};
  if ((facts & 1U) != 0) scan.volume.slope = 2;
  if ((facts & 2U) != 0) scan.volume.intercept = -1024;
  if ((facts & 4U) != 0) scan.volume.labels = true;
  if ((facts & 8U) != 0) scan.volume.spacing_mm = kSpacing;
  if ((facts & 16U) != 0) scan.volume.affine = kAffine;
  return scan;
}

IngestOptions with(Metadata metadata, StatedDefaults stated = {}) {
  IngestOptions options;
  options.metadata = metadata;
  options.stated = stated;
  return options;
}

TEST(Replacement, AFileNeitherLosesAPolarityUnaskedNorGainsOneAgainstItsOwn) {
  ScanInfo negative = scan_with(0);
  negative.volume.inverted = true;
  const auto replace = [&](const char* source, Metadata metadata) {
    ScanInfo given = scan_with(0);
    given.volume.source = source;
    IngestOptions options = with(metadata);
    note_what_file_states(given.volume, options);
    return in_place_of(negative, given, options);
  };
  EXPECT_FALSE(replace("NRRD", Metadata::refuse_loss));
  EXPECT_TRUE(replace("NRRD", Metadata::keep).value().volume.inverted);
  EXPECT_TRUE(replace("raw file", Metadata::refuse_loss).value().volume.inverted);
  for (const Metadata metadata : {Metadata::refuse_loss, Metadata::keep})
    EXPECT_FALSE(replace("DICOM CR", metadata).value().volume.inverted);
}

TEST(Replacement, NamesOrKeepsExactlyWhatWouldBeLost) {
  for (unsigned had = 0; had <= kAllFacts; ++had) {
    for (unsigned given = 0; given <= kAllFacts; ++given) {
      if ((given & 24U) == 16) continue;  // An affine states the spacing too.
      SCOPED_TRACE(fmt::format("had {:b}, given {:b}", had, given));
      const auto replace = [&](Metadata metadata) {
        return in_place_of(scan_with(had), scan_with(given), with(metadata));
      };
      const auto unasked = replace(Metadata::refuse_loss);
      for (std::size_t k = 0; k < kFacts.size(); ++k)
        EXPECT_EQ(!unasked && unasked.error().message.contains(kFacts.at(k)), ((had & ~given) >> k) % 2 == 1);
      EXPECT_EQ(unasked.has_value(), (had & ~given) == 0);
      EXPECT_EQ(Json(replace(Metadata::keep).value()), Json(scan_with(had | given)));
      EXPECT_EQ(Json(replace(Metadata::drop).value()), Json(scan_with(given)));
    }
  }
}

TEST(Replacement, AStatedDefaultIsNeitherALossNorOverruled) {
  for (const Metadata metadata : {Metadata::refuse_loss, Metadata::keep})
    EXPECT_EQ(Json(in_place_of(scan_with(7), scan_with(0), with(metadata, {true, true, true})).value()),
              Json(scan_with(0)));
}

TEST(Replacement, AnOriginIsGeometryToo) {
  ScanInfo old = scan_with(8);
  old.volume.origin_mm = {1, 2, 3};
  EXPECT_FALSE(in_place_of(old, scan_with(8), {}));
  EXPECT_EQ(Json(in_place_of(old, scan_with(8), with(Metadata::keep)).value()), Json(old));
}

TEST(Replacement, ASpaceStaysWithItsAffineAndIsOtherwiseAskedAbout) {
  ScanInfo old = scan_with(24);
  old.volume.space = "mni";
  ScanInfo given = scan_with(24);
  EXPECT_EQ(in_place_of(old, given, {}).value().volume.space, "mni");
  Affine moved = kAffine;
  moved[0][3] += 1;
  given.volume.affine = moved;
  EXPECT_FALSE(in_place_of(old, given, {}));
  EXPECT_EQ(in_place_of(old, given, with(Metadata::keep)).value().volume.space, "mni");
}

}  // namespace
}  // namespace microtome::client
