// Labels keep their ids, names and colours on the way in from files.
#include "formats/files.h"
#include "formats/label_tables.h"

namespace microtome::formats {
namespace {

constexpr std::uint64_t kOdd = (std::uint64_t{1} << 53) + 1;  // The first number that a double cannot hold.

std::string spelt(const LabelTable& table) { return dump(table); }

TEST(LabelFiles, OfEveryKindGiveTheSameTable) {
  const LabelTable expected{{-1, {"a,b", "#ff8000"}}, {kOdd, {"Größe", "#00007f"}}};
  for (const std::string text : {
           "# FreeSurfer\n\n-1 a,b  255 128 0 0 # Why\n9007199254740993\tGröße 0 0 127\n",
           "-1 255 128 0 1 1 1 \"a,b\"\r9007199254740993 0 0 127 1 1 1 \"Größe\"",
           "\xEF\xBB\xBFid,name,colour\r\n-1,\"a,b\",#FF8000\r\n,,\r\n9007199254740993, Größe ,00007f,\r\n",
           "Atlas\nColor;Label;Index\n#ff8000;a,b;-1\n# A comment\n#00007f;Größe;9007199254740993",
           "LabelValue\tName\tR\tG\tB\n-1\ta,b\t255\t128\t0\n9007199254740993\tGröße\t0\t0\t127",
       })
    EXPECT_EQ(spelt(must(parse_label_file(text))), spelt(expected)) << text;
  EXPECT_EQ(must(parse_label_file("id,name\n18446744073709551615,\"5\"\" disc\"")).at(UINT64_MAX).name,
            "5\" disc");
}

TEST(LabelFiles, ThatAreUnclearAreRefusedByTheirLine) {
  for (const char* text :
       {"1 a 0 0 0\n1 b 0 0 0", "\n1 a 0 0 256", "\n1 a 0.5 0 1", "\n1 left lung 0 0 0 0", "\n1,a", "\n\"a\"",
        "id,name\n8.6E+17,a", "id,name\n18446744073709551616,a", "id,name\n1,a,b", "id,name\n1,\"a",
        "id,colour\n1,red", "id,r,g\n1,2,3", "id,name\n1,\xE9", "id,name\n1,a\x1B[2J"}) {
    const Result<LabelTable> table = parse_label_file(text);
    ASSERT_FALSE(table) << text;
    EXPECT_TRUE(mentions(table.error().message, {"line 2"})) << text;
  }
  EXPECT_FALSE(parse_label_file("id,name\n"));
}

class LabelsInFiles : public FolderTest {
 protected:
  Path nrrd(const std::string& lines, const std::string& axes = "dimension: 3\nsizes: 2 1 2") {
    return put("a.nrrd", fmt::format("NRRD0004\ntype: uint8\nencoding: raw\n{}\n{}\n\1\2\1\2", axes, lines));
  }

  // Of 1 x 1 x 4 voxels in two chunks, of which only the first is there.
  Path zarr(const Path& at, const char* type, const std::string& chunk, const Json& fill = 0,
            Json attributes = {{"image-label", Json::object()}}) {
    attributes["multiscales"] = Json::parse(R"([{"datasets": [{"path": "0"}]}])");
    put(at / "0/.zarray", dump({{"shape", {1, 1, 4}},
                                {"chunks", {1, 1, 2}},
                                {"dtype", type},
                                {"order", "C"},
                                {"compressor", nullptr},
                                {"fill_value", fill}}));
    put(at / "0/0.0.0", chunk);
    return put(at / ".zattrs", dump(attributes)).parent_path();
  }

  const OpenOptions sparse{.absent_is_blank = true};
};

TEST_F(LabelsInFiles, WideIdsAndTheirFillValueAreExact) {
  const Loaded scan = loaded(zarr("a", "<u8", packed<std::uint64_t>({kOdd, 3}), UINT64_MAX), sparse);
  EXPECT_EQ(scan.volume.type, VoxelType::uint64);
  EXPECT_EQ(scan.voxels, packed<std::uint64_t>({kOdd, 3, UINT64_MAX, UINT64_MAX}));
  EXPECT_TRUE(mentions(describe(scan.volume), {"18446744073709551615"}));
  EXPECT_EQ(loaded(zarr("a", "<i8", packed<std::uint64_t>({kOdd, 3})), sparse).voxels,
            packed<std::uint64_t>({kOdd, 3, 0, 0}));
  // float32 could hold this one, and statistics take no labels of that type.
  EXPECT_EQ(loaded(zarr("a", "<u8", packed<std::uint64_t>({1ULL << 40, 3})), sparse).volume.type,
            VoxelType::uint64);
  EXPECT_TRUE(refused(zarr("a", "<i8", packed<std::int64_t>({kOdd, -1})), {"from 0"}, sparse));
  EXPECT_TRUE(
      refused(zarr("a", "<u8", packed<std::uint64_t>({kOdd, 3}), 0, Json::object()), {"--labels"}, sparse));
}

TEST_F(LabelsInFiles, AnOmeZarrNamesItsLabelImagesAndTheyNameTheirLabels) {
  const Json stated = Json::parse(R"({"colors": [{"label-value": 1, "rgba": [255, 128, 0, 128]}, 7],
      "properties": [{"label-value": 9007199254740993, "name": "a\nb"}, {"label-value": 1, "class": "cell"}]})");
  zarr("a/labels/nuclei", "|u1", "\1\2", 0, {{"image-label", stated}});
  put("a/labels/.zattrs", R"({"labels": ["nuclei"]})");
  EXPECT_TRUE(
      mentions(describe(loaded(zarr("a", "|u1", "\1\2", 0, Json::object()), sparse).volume), {"\"nuclei\""}));
  EXPECT_TRUE(refused(folder / "a/labels", {"\"nuclei\""}));
  for (const char* path : {"a/labels/nuclei", "a/labels/nuclei/0"}) {
    EXPECT_EQ(spelt(loaded(folder / path, sparse).volume.label_table),
              spelt({{1, {"cell", "#ff8000"}}, {kOdd, {"a\\u000ab"}}}));
  }
}

TEST_F(LabelsInFiles, AValueThatTwoOfSlicersLayersUseIsNamedOnlyInItsLayer) {
  const Path file = nrrd(
      "Segment0_LabelValue:=1\nSegment0_Name:=a\nSegment1_LabelValue:=2\nSegment1_Name:=b\\\\c\n"
      "Segment1_Color:=1 0.501961 0\nSegment2_LabelValue:=1\nSegment2_Layer:=1\nSegment2_Name:=d\n",
      "dimension: 4\nsizes: 2 1 1 2\nkinds: list domain domain domain");
  const Volume whole = loaded(file).volume;
  EXPECT_EQ(spelt(whole.label_table), spelt({{2, {"b\\c", "#ff8000"}}}));
  OpenOptions second;
  (whole.channels > 1 ? second.channel : second.time) = 1;
  EXPECT_EQ(spelt(loaded(file, second).volume.label_table), spelt({{1, {"d"}}}));
}

TEST_F(LabelsInFiles, ATableThatIsTooLargeBecomesADoubt) {
  const Volume volume =
      loaded(nrrd("Segment0_LabelValue:=1\nSegment0_Name:=" + std::string(70'000, 'x') + '\n')).volume;
  EXPECT_TRUE(volume.label_table.empty());
  EXPECT_TRUE(mentions(describe(volume), {"64 KiB", "left out"}));
}

TEST_F(LabelsInFiles, APrecomputedVolumesSegmentPropertiesNameItsLabels) {
  put("p/info",
      R"({"type": "segmentation", "data_type": "uint64", "num_channels": 1, "segment_properties": "s", "scales":
      [{"key": "k", "size": [1, 1, 1], "chunk_sizes": [[1, 1, 1]], "resolution": [1, 1, 1], "encoding": "raw"}]})");
  put("p/k/0-1_0-1_0-1", packed(std::vector{kOdd}));
  EXPECT_TRUE(mentions(describe(loaded(folder / "p").volume), {"no names"}));
  put("p/s/info", R"({"inline": {"ids": ["9007199254740993"], "properties":
      [{"type": "number", "values": [4]}, {"type": "label", "values": ["axon"]}]}})");
  EXPECT_EQ(spelt(loaded(folder / "p").volume.label_table), spelt({{kOdd, {"axon"}}}));
}

}  // namespace
}  // namespace microtome::formats
