// Seeded inputs of each kind that invites a guess. Each is stored rightly, or is refused with an option that
// stores it rightly. The tallies are recorded as properties: see them with --gtest_output=xml.
#include <random>

#include "base/json.h"
#include "formats/pictures.h"
#include "formats/reader.h"

namespace microtome::formats {
namespace {

class NeverWrong : public FolderTest {
 protected:
  using IsRight = std::function<bool(const Loaded&)>;

  void for_seeds(int count, const std::function<void()>& attempt) {
    for (int seed = 0; seed < count; ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      remove_all(folder);
      random.seed(seed);
      attempt();
    }
    RecordProperty("tally", fmt::format("{} right, {} refused, {} wrong", right, refusals, wrong));
  }

  int pick(int least, int most) { return least + static_cast<int>(random() % (most - least + 1)); }
  bool coin() { return pick(0, 1) == 1; }

  // If `plain` options are refused, the refusal must name `option`, and the `settled` ones must work.
  void judge(const Path& path, const IsRight& is_right, std::string_view option, const OpenOptions& settled,
             const OpenOptions& plain = {}) {
    Result<Loaded> scan = try_load(path, plain);
    ++(!scan ? refusals : is_right(*scan) ? right : wrong);
    if (!scan) {
      EXPECT_TRUE(mentions(scan.error().message, {option}));
      scan = try_load(path, settled);
    }
    ASSERT_TRUE(scan) << scan.error().message;
    EXPECT_TRUE(is_right(*scan)) << describe(scan->volume);
  }

  // For an input that has lost data, which no reading gets right.
  void expect_refusal(const Path& path, std::string_view option) {
    ++(try_load(path) ? wrong : refusals);
    EXPECT_TRUE(refused(path, {option}));
  }

  std::mt19937 random;
  int right = 0;
  int refusals = 0;
  int wrong = 0;
};

class AbsentChunks : public NeverWrong {
 protected:
  static constexpr std::uint32_t kSide = 48;

  // Noise within a ball. Blank chunks are left out, as zarr-python does. Returns the others' files in order.
  std::vector<Path> write(const Vec3& centre, double radius) {
    const char fill = coin() ? 0 : 7;
    const Dims chunk =
        std::array{Dims{16, 16, 16}, Dims{24, 24, 8}, Dims{48, 48, 1}, Dims{12, 48, 24}}[pick(0, 3)];
    const char separator = coin() ? '.' : '/';
    voxels.clear();
    for (std::uint32_t i = 0; i < kSide * kSide * kSide; ++i) {
      const bool inside = length(to_vec({i % kSide, i / kSide % kSide, i / kSide / kSide}) - centre) < radius;
      voxels += inside ? static_cast<char>(pick(20, 120)) : fill;
    }
    put(".zarray", dump({{"shape", {kSide, kSide, kSide}},
                         {"chunks", {chunk[2], chunk[1], chunk[0]}},
                         {"dtype", "|u1"},
                         {"order", "C"},
                         {"compressor", nullptr},
                         {"fill_value", +fill}}));
    std::vector<Path> files;
    const Dims dims{kSide, kSide, kSide};
    must(for_each_box({{}, dims}, chunk, [&](const Box& box) {
      std::string bytes;
      must(for_each_run(dims, box, [&](std::uint64_t from, std::uint64_t /*to*/, std::uint64_t count) {
        bytes += voxels.substr(from, count);
        return Result<>();
      }));
      const auto index = [&](std::size_t i) { return box.start[i] / chunk[i]; };
      if (bytes.find_first_not_of(fill) != std::string::npos)
        files.push_back(put(fmt::format("{1}{0}{2}{0}{3}", separator, index(2), index(1), index(0)), bytes));
      return Result<>();
    }));
    return files;
  }

  Vec3 somewhere() { return {pick(160, 320) / 10.0, pick(160, 320) / 10.0, pick(160, 320) / 10.0}; }

  std::string voxels;
};

TEST_F(AbsentChunks, DenseDataThatHasLostAnyIsRefused) {
  for_seeds(100, [&] {
    std::vector<Path> files = write(somewhere(), pick(40, 100));
    if (coin()) std::ranges::shuffle(files, random);
    for (int lost = pick(1, static_cast<int>(files.size()) - 1); lost > 0; --lost)
      remove(files[files.size() - lost]);
    expect_refusal(folder, "--absent-is-blank");
  });
}

TEST_F(AbsentChunks, AMaskThatHasLostItsSecondHalfIsRefused) {
  for_seeds(100, [&] {
    const std::vector<Path> files = write(somewhere(), pick(14, 20));
    for (const Path& file : std::span(files).subspan(files.size() / 2)) remove(file);
    expect_refusal(folder, "--absent-is-blank");
  });
}

TEST_F(AbsentChunks, SoundMasksSeldomNeedTheOption) {
  for_seeds(100, [&] {
    write(somewhere(), pick(30, 160) / 10.0);
    judge(folder, [&](const Loaded& scan) { return scan.voxels == voxels; }, "--absent-is-blank",
          {.absent_is_blank = true});
  });
  EXPECT_GE(right, 90);
}

TEST_F(NeverWrong, TimePointsWithCloseTriggerTimes) {
  for_seeds(400, [&] {
    const int times = pick(2, 5);
    const int depth = pick(2, 5);
    // Either the triggers are phases, and the numbers are in any order, or they jitter and the numbers are
    // true.
    const bool phases = coin();
    const bool by_slice = coin();
    const bool differs_by_slice = coin();
    const int delay = 400 * pick(0, 1);
    const int step = pick(1, 4);
    std::vector<int> shuffled = counting<int>(times);
    for (int z = 0; z < depth; ++z) {
      if (z == 0 || differs_by_slice) std::ranges::shuffle(shuffled, random);
      for (int t = 0; t < times; ++t) {
        const int nth = phases ? shuffled[t] : t;
        put(fmt::format("{}-{}", z, t),
            Dicom::slice(z, 6 * ((depth * t) + z))
                .instance(1 + (by_slice ? (times * z) + nth : (depth * nth) + z))
                .text(0x0018'1060, "DS", std::to_string(delay + (step * (phases ? t : shuffled[t]))))
                .file());
      }
    }
    const int t = pick(0, times - 1);
    judge(folder, [&](const Loaded& scan) { return scan.real() == counting(6 * depth, 6 * depth * t); },
          phases ? "--order trigger" : "--order rising",
          {.time = t, .order = phases ? Order::trigger : Order::rising}, {.time = t});
  });
  EXPECT_GT(right, 0);
}

TEST_F(NeverWrong, ASeriesThatIsShortOfAnyCount) {
  for_seeds(200, [&] {
    const int count = pick(4, 12);
    const int first = coin() ? 0 : pick(0, count - 2);
    const int end = coin() ? count : pick(first + 2, count);
    Dicom image = Dicom::slice(0).text(0x0008'0008, "CS", coin() ? "ORIGINAL" : "DERIVED\\SECONDARY");
    const std::string number = packed(std::vector{count});
    const int maker = pick(0, 3);
    if (maker == 0) image.text(0x0020'1002, "IS", std::to_string(count));
    if (maker == 1) image.text(0x0021'0010, "LO", "GEMS_RELA_01").number(0x0021'104F, count);
    if (maker == 2) image.text(0x0025'0010, "LO", "GEMS_SERS_01").text(0x0025'1007, "SL", number);
    if (maker == 3) image.text(0x2001'0010, "LO", "Philips Imaging DD 001").text(0x2001'1018, "SL", number);
    for (int z = first; z < end; ++z)
      put(std::to_string(z), image.at(fmt::format("0\\0\\{}", z)).instance(z + 1).file());
    EXPECT_EQ(loaded(folder, {.resample = true}).volume.dims[2], static_cast<std::uint32_t>(end - first));
    if (end - first < count) return expect_refusal(folder, "--resample");
    EXPECT_TRUE(try_load(folder));
    ++right;
  });
}

TEST_F(NeverWrong, VoxelSizesInMicronsOrBesideAPlaceholder) {
  for_seeds(200, [&] {
    const int microns = std::array{10, 20, 25, 50, 100}[pick(0, 4)];
    const Vec3 spacing = Vec3{1, 1, 1} * (microns / 1000.0);
    nifti_1_header header = nifti();
    header.sform_code = static_cast<short>(pick(1, 2));
    const int kind = pick(0, 4);
    Path path;
    if (kind == 0) {
      path = put("a.nrrd", nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\n{0}\n"
                                                 "space directions: ({1},0,0) (0,{1},0) (0,0,{1})\n",
                                                 coin() ? "space: LPS" : "space dimension: 3", microns)));
    } else if (kind == 1) {
      header.srow_x[0] = header.srow_y[1] = header.srow_z[2] = static_cast<float>(microns);
      std::fill_n(&header.pixdim[1], 3, microns);
    } else {
      header.srow_x[0] = header.srow_y[1] = kind == 2 ? -1 : 1;
      header.srow_z[2] = 1;
      header.srow_z[3] = kind == 3 ? 5 : 0;
      header.qform_code = static_cast<short>(pick(0, 1));
      header.xyzt_units = NIFTI_UNITS_MM;
      std::fill_n(&header.pixdim[1], 3, spacing[0]);
    }
    if (path.empty()) path = put("a.nii", nifti_file(header));
    judge(path, [&](const Loaded& scan) { return length(scan.volume.spacing_mm.value() - spacing) < 1e-6; },
          "--spacing", {.spacing_mm = spacing});
  });
  EXPECT_GT(right, 0);
}

TEST_F(NeverWrong, DepthThatIsCalledTimeOrChannels) {
  for_seeds(100, [&] {
    const int count = pick(5, 9);
    const std::string data = packed(counting<std::int16_t>(6 * count));
    const int format = pick(0, 4);
    const bool time = format > 2 || coin();
    Path path = folder;
    if (format == 0) {
      nifti_1_header header = nifti();
      std::ranges::copy(std::array{5, 3, 2, 1, time ? count : 1, time ? 1 : count}, header.dim);
      path = put("a.nii.gz", gzipped(nifti_file(header, data)));
    } else if (format == 1) {
      path = put("a.nrrd",
                 nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 {}\nencoding: raw\nkinds: space space {}\n",
                                       count, time ? "time" : "vector"),
                           data));
    } else if (format == 2) {
      put(".zarray", dump({{"shape", {count, 2, 3}},
                           {"chunks", {count, 2, 3}},
                           {"dtype", "<i2"},
                           {"order", "C"},
                           {"compressor", nullptr}}));
      put(".zattrs", dump({{"_ARRAY_DIMENSIONS", {time ? "t" : "c", "y", "x"}}}));
      put("0.0.0", data);
    } else if (format == 3) {
      put("a", Dicom::slice(0).frames(count).text(0x0018'1063, "DS", "1").file());
    } else {
      for (int z = 0; z < count; ++z) put(std::to_string(z), Dicom::slice(0, 6 * z).instance(z).file());
    }
    judge(path, [&](const Loaded& scan) { return scan.real() == counting(6 * count) && !scan.volume.affine; },
          time ? "--depth time" : "--depth channel", {.depth = time ? DepthAxis::time : DepthAxis::channel});
  });
}

TEST_F(NeverWrong, TheOrientationOfAZarrsAxes) {
  const std::array<std::array<std::string, 2>, 3> ends{
      {{"right", "left"}, {"anterior", "posterior"}, {"inferior", "superior"}}};
  for_seeds(100, [&] {
    std::array<int, 3> of_volume{0, 1, 2};
    std::array<int, 3> of_patient{0, 1, 2};
    std::ranges::shuffle(of_volume, random);
    std::ranges::shuffle(of_patient, random);
    Json axes;
    Lattice wanted = Lattice{}.scaled({});
    for (int i = 0; i < 3; ++i) {
      const int from = pick(0, 1);
      const std::string way = ends[of_patient[i]][from] + "-to-" + ends[of_patient[i]][1 - from];
      axes.push_back({{"name", std::string(1, "xyz"[of_volume[i]])},
                      {"unit", "millimeter"},
                      {"orientation", {{"type", "anatomical"}, {"value", way}}}});
      wanted.steps[of_volume[i]][of_patient[i]] = (1 - (2 * from)) * (i + 2);
      wanted.origin[of_patient[i]] = (1 - (2 * from)) * (i + 7);
    }
    const Json levels = Json::parse(R"([{"path": "0", "coordinateTransformations":
        [{"type": "scale", "scale": [2, 3, 4]}, {"type": "translation", "translation": [7, 8, 9]}]}])");
    put(".zattrs", dump({{"multiscales", Json::array({{{"axes", axes}, {"datasets", levels}}})}}));
    put("0/.zarray",
        R"({"shape": [2, 2, 2], "chunks": [2, 2, 2], "dtype": "|u1", "order": "C", "compressor": null})");
    put("0/0.0.0", "12345678");
    const bool placed = loaded(folder).volume.affine == wanted.affine();
    ++(placed ? right : wrong);
    EXPECT_TRUE(placed);
  });
}

TEST_F(NeverWrong, ADicomPaletteGivesThePicture) {
  for_seeds(100, [&] {
    std::array<std::vector<std::uint16_t>, 3> palette;
    palette.fill({0, 40, 80, 120, 160, 255});
    const int kind = pick(0, 3);
    if (kind == 1) std::ranges::reverse(palette[0]);
    if (kind >= 2) std::ranges::shuffle(palette[0], random);
    if (kind < 3) palette[1] = palette[2] = palette[0];
    const bool wide = coin();
    Dicom image = Dicom::slice(0, 10).text(0x0028'0004, "CS", "PALETTE COLOR");
    for (std::uint32_t c = 0; c < 3; ++c) {
      std::string entries;
      for (const std::uint16_t entry : palette[c]) entries.append(wide ? 2 : 1, static_cast<char>(entry));
      image.words(0x0028'1101 + c, {6, 10, static_cast<std::uint16_t>(wide ? 16 : 8)})
          .text(0x0028'1201 + c, "OW", entries);
    }
    const Loaded scan = loaded(put("a", image.file()));
    Values colours;
    for (int i = 0; i < 18; ++i) colours.push_back(palette[i % 3][i / 3]);
    const bool shown = scan.volume.type == VoxelType::rgb8
                           ? std::ranges::equal(scan.voxels, colours, {},
                                                [](unsigned char c) { return static_cast<double>(c); })
                           : scan.real() == counting(6, 10) &&
                                 (scan.volume.inverted ? std::ranges::is_sorted(colours, std::greater())
                                                       : std::ranges::is_sorted(colours));
    ++(shown ? right : wrong);
    EXPECT_TRUE(shown) << describe(scan.volume);
    EXPECT_EQ(loaded(folder, {.labels = true}).real(), counting(6, 10));
  });
}

}  // namespace
}  // namespace microtome::formats
