// Damage that a format can detect is refused, and so is a source that changes while it is read.
#include <bzlib.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <zstd.h>

#include <random>
#include <thread>

#include "formats/files.h"

namespace microtome::formats {
namespace {

constexpr int kRounds = 40;
constexpr std::uint32_t kSide = 48;

enum class Harm : std::uint8_t { flip, cut, zero_tail };
using Harms = std::initializer_list<Harm>;
constexpr Harms kEveryHarm{Harm::flip, Harm::cut, Harm::zero_tail};
constexpr Harms kLostTails{Harm::cut, Harm::zero_tail};

// Smooth with some noise, so that codecs use all their kinds of code.
std::vector<std::uint16_t> picture(std::size_t planes = 1) {
  std::mt19937 random(1);
  std::vector<std::uint16_t> values(planes * kSide * kSide);
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = 300 + i % 97 + random() % 8;
  return values;
}

std::string bzipped(std::string text) {
  std::string out(text.size() + 1000, '\0');
  auto size = static_cast<unsigned>(out.size());
  BZ2_bzBuffToBuffCompress(out.data(), &size, text.data(), text.size(), 1, 0, 0);
  return out.substr(0, size);
}

std::string zstd_checked(const std::string& text) {
  std::string out(ZSTD_compressBound(text.size()), '\0');
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  out.resize(ZSTD_compress2(context, out.data(), out.size(), text.data(), text.size()));
  ZSTD_freeCCtx(context);
  return out;
}

class IntegrityTest : public FolderTest {
 protected:
  // Harms `stream`, and has `save` put it in an input. That must be refused, or give what it gave before.
  void expect_caught(const std::string& stream, Harms harms,
                     const std::function<Path(const std::string&)>& save, const OpenOptions& options = {}) {
    const Loaded whole = loaded(save(stream), options);
    std::mt19937 random(1);
    for (const Harm harm : harms) {
      int refusals = 0;
      for (int round = 0; round < kRounds; ++round) {
        // Half of the places are near the end, where a decoder has nearly all that it wants.
        const std::size_t at = stream.size() - 1 - random() % (round % 2 == 0 ? stream.size() : 40);
        std::string bytes = harm == Harm::flip ? stream : stream.substr(0, at);
        if (harm == Harm::flip) bytes[at] = static_cast<char>(bytes[at] ^ 1 << random() % 8);
        if (harm == Harm::zero_tail) bytes.resize(stream.size());
        const Result<Loaded> result = try_load(save(bytes), options);
        refusals += result ? 0 : 1;
        ASSERT_TRUE(!result ||
                    (result->voxels == whole.voxels && result->volume.spacing_mm == whole.volume.spacing_mm))
            << "harm " << static_cast<int>(harm) << " at " << at << " of " << stream.size();
      }
      EXPECT_GT(refusals, kRounds / 4);
    }
  }

  auto as(const std::string& name, const std::string& head = "") {
    return [=, this](const std::string& bytes) { return put(name, head + bytes); };
  }

  // Returns the file, and sets `strip` to its first strip.
  std::string libtiff_file(int compression, int pages, std::string* strip = nullptr) {
    TIFF* tiff = TIFFOpen((folder / "made.tif").c_str(), "w");
    std::size_t strip_bytes = 0;
    for (int page = 0; page < pages; ++page) {
      for (const auto [tag, value] : {std::pair<int, int>(TIFFTAG_IMAGEWIDTH, kSide),
                                      {TIFFTAG_IMAGELENGTH, kSide},
                                      {TIFFTAG_BITSPERSAMPLE, 16},
                                      {TIFFTAG_PHOTOMETRIC, 1},
                                      {TIFFTAG_COMPRESSION, compression}}) {
        TIFFSetField(tiff, tag, value);
      }
      TIFFWriteEncodedStrip(tiff, 0, picture().data(), tmsize_t{2} * kSide * kSide);
      if (page == 0) strip_bytes = TIFFGetStrileByteCount(tiff, 0);
      TIFFWriteDirectory(tiff);
    }
    TIFFClose(tiff);
    std::string file = must(read_file(folder / "made.tif"));
    if (strip != nullptr) *strip = file.substr(8, strip_bytes);
    return file;
  }

  auto as_strip(int compression) {
    return [=, this](const std::string& strip) {
      return put("a.tif", tiff_file({strip}, {tiff_number(256, kSide), tiff_number(257, kSide),
                                              tiff_number(259, compression)}));
    };
  }
};

TEST_F(IntegrityTest, Nrrd) {
  const std::string data = packed(picture(2));
  const auto head = [](const char* encoding, const char* last_kind) {
    return nrrd_file(fmt::format("dimension: 3\nsizes: 48 48 2\nkinds: space space {}\nencoding: {}\n",
                                 last_kind, encoding),
                     "");
  };
  expect_caught(gzipped(data), kEveryHarm, as("a.nrrd", head("gzip", "space")));
  expect_caught(gzipped(data), kEveryHarm, as("a.nrrd", head("gzip", "time")), {.time = 0});
  expect_caught(gzipped(data.substr(0, 999)) + gzipped(data.substr(999)), kEveryHarm,
                as("a.nrrd", head("gzip", "space")));
  expect_caught(bzipped(data), kEveryHarm, as("a.nrrd", head("bzip2", "space")));
  for (const std::string& padding : {std::string("\n"), std::string(512, '\0')})
    EXPECT_EQ(loaded(put("a.nrrd", head("gzip", "space") + gzipped(data) + padding)).voxels, data);
}

TEST_F(IntegrityTest, Nifti) {
  nifti_1_header header = nifti();
  header.dim[1] = header.dim[2] = kSide;
  header.pixdim[1] = 0.7F;
  expect_caught(gzipped(nifti_file(header, packed(picture(2)))), kEveryHarm, as("a.nii.gz"));
  header.vox_offset = 0;
  put("b.img", packed(picture(2)));
  expect_caught(gzipped(nifti_file(header, "")), kEveryHarm, as("b.hdr.gz"));
}

TEST_F(IntegrityTest, AnErrorInTheLastBytesOfAStreamLeavesItsPositionAlone) {
  const std::string stream = packed<std::uint64_t>(
      {0x0000000000088B1F, 0x300A2064618B0304, 0x60E0676063603033, 0x000066E062E03FE0, 0x000001786F490B11});
  EXPECT_TRUE(refused(put("a.nii.gz", stream), {"damaged"}));
}

TEST_F(IntegrityTest, TiffStrips) {
  std::string strip;
  libtiff_file(COMPRESSION_ADOBE_DEFLATE, 1, &strip);
  expect_caught(strip, kEveryHarm, as_strip(COMPRESSION_ADOBE_DEFLATE));
  expect_caught(zstd_checked(packed(picture())), kEveryHarm, as_strip(COMPRESSION_ZSTD));
  for (const int compression : {COMPRESSION_LZW, COMPRESSION_LZMA}) {
    SCOPED_TRACE(compression);
    libtiff_file(compression, 1, &strip);
    expect_caught(strip, kLostTails, as_strip(compression));
    EXPECT_EQ(loaded(as_strip(compression)(strip + std::string(9, '\0'))).voxels, packed(picture()));
  }
}

// Zeros in the last directory are the hard case, so every start is tried.
TEST_F(IntegrityTest, TiffDirectories) {
  for (const std::string& file :
       {must(read_file(write_tiff(folder / "made.tif", 3))), tiff_file(counting_strips(3, 1))}) {
    const Dims dims = loaded(put("a.tif", file)).volume.dims;
    for (std::size_t at = 0; at < file.size(); ++at) {
      const Result<Loaded> result =
          try_load(put("a.tif", file.substr(0, at) + std::string(file.size() - at, '\0')));
      ASSERT_TRUE(!result || result->volume.dims == dims) << at << " of " << file.size();
    }
  }
}

TEST_F(IntegrityTest, Dicom) {
  using Syntax = gdcm::TransferSyntax;
  const Dicom image = Dicom::slice(0).pixels(kSide, kSide, picture());
  for (const auto syntax : {Syntax::JPEG2000Lossless, Syntax::JPEGLSLossless, Syntax::JPEGLosslessProcess14_1,
                            Syntax::DeflatedExplicitVRLittleEndian}) {
    SCOPED_TRACE(Syntax::GetTSString(syntax));
    transcode(put("a.dcm", image.file()), syntax);
    const std::string file = must(read_file(folder / "a.dcm"));
    expect_caught(file, kLostTails, as("a.dcm"));
    if (syntax == Syntax::DeflatedExplicitVRLittleEndian) continue;
    const std::size_t start = file.rfind(packed<std::uint32_t>({0xE000'FFFE})) + 8;
    expect_caught(
        file.substr(start, file.size() - 8 - start), {Harm::zero_tail}, [&](const std::string& frame) {
          return put("a.dcm", Dicom(image).fragment(frame).file("1.2", Syntax::GetTSString(syntax)));
        });
  }
}

TEST_F(IntegrityTest, Zarr) {
  const std::string data = packed(picture());
  for (const auto& [codec, chunk] :
       {std::pair("gzip", gzipped(data)), std::pair("zstd", zstd_checked(data))}) {
    put(".zarray",
        fmt::format(
            R"({{"shape": [48, 48], "chunks": [48, 48], "dtype": "<u2", "order": "C", "compressor": {{"id": "{}"}}}})",
            codec));
    expect_caught(chunk, kEveryHarm,
                  [&](const std::string& bytes) { return put("0.0", bytes).parent_path(); });
  }
}

class ChangeTest : public FolderTest {
 protected:
  // Whether a source is still accepted if `change` happens between its first plane and the rest.
  static bool survives(const Path& input, const std::function<void()>& change,
                       const OpenOptions& options = {}) {
    const auto source = must(open_source(input, options));
    const auto [x, y, z] = source->volume().dims;
    Bytes planes(std::size_t{x} * y * z * voxel_bytes(source->volume().type));
    must(source->read({{}, {x, y, 1}}, planes.span().first(planes.size() / z)));
    std::this_thread::sleep_for(std::chrono::milliseconds(12));  // File times move in ticks of up to 10 ms.
    change();
    Result<> result = source->read({{0, 0, 1}, {x, y, z - 1}}, planes.span().subspan(planes.size() / z));
    if (result) result = source->finish();
    if (!result) EXPECT_TRUE(mentions(result.error().message, {"changed while"}));
    return result.has_value();
  }

  // Alters the last byte in place, and sets the file's time back, as rsync does.
  static auto rewriting(const Path& file) {
    return [file] {
      const auto time = last_write_time(file);
      std::fstream(file, std::ios::in | std::ios::out | std::ios::binary).seekp(-1, std::ios::end).put('\1');
      last_write_time(file, time);
    };
  }
};

TEST_F(ChangeTest, AFileThatIsRewrittenIsRefused) {
  const std::string data = packed(counting<std::int16_t>(12));
  EXPECT_FALSE(survives(put("a.raw", data), rewriting(folder / "a.raw"),
                        {.dims = Dims{3, 2, 2}, .type = VoxelType::int16}));
  for (const Path& path : {put("a.nii", nifti_file(nifti())), put("a.tif", tiff_file(counting_strips(2))),
                           put("a.dcm", Dicom::slice(0).frames(2).file())}) {
    EXPECT_TRUE(survives(path, [] {}));
    EXPECT_FALSE(survives(path, rewriting(path))) << path;
  }
  nifti_1_header header = nifti();
  header.vox_offset = 0;
  const Path image = put("b.img", data);
  EXPECT_FALSE(survives(put("b.hdr", nifti_file(header, "")), rewriting(image)));
  EXPECT_FALSE(survives(image, rewriting(folder / "b.hdr")));
  EXPECT_FALSE(
      survives(put("b.nhdr", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\ndata file: b.img", "")),
               rewriting(image)));
}

TEST_F(ChangeTest, AWriteThroughAMemoryMapIsAChange) {
  const Path in_memory = Path("/dev/shm") / folder.filename();
  for (const Path& path : {folder / "a.raw", in_memory}) {
    const Fd file(::open(put(path, "abc").c_str(), O_RDWR | O_CLOEXEC));
    auto* map = static_cast<char*>(::mmap(nullptr, 3, PROT_WRITE, MAP_SHARED, file.get(), 0));
    ASSERT_NE(map, MAP_FAILED);
    map[0] = 'x';  // Once the page is dirty, further writes do not move the file's times.
    const OpenOptions options{.dims = Dims{1, 1, 3}, .type = VoxelType::uint8};
    EXPECT_FALSE(survives(path, [&] { map[0] = map[2] = 'y'; }, options)) << path;
    EXPECT_TRUE(survives(path, [] {}, options)) << path;
    ::munmap(map, 3);
  }
  remove(in_memory);
}

TEST_F(ChangeTest, OnlyTheChosenSeriesOfAFolderMustStayStill) {
  for (int z = 0; z < 3; ++z) {
    put(fmt::format("dicom/{}", z), Dicom::slice(z).file());
    put(fmt::format("tiff/s{}.tif", z), tiff_file(counting_strips(1)));
  }
  EXPECT_FALSE(survives(folder / "dicom", rewriting(folder / "dicom/0")));
  EXPECT_FALSE(survives(folder / "dicom", [&] { put("dicom/3", Dicom::slice(3).file()); }));
  EXPECT_FALSE(survives(folder / "dicom", [&] { remove(folder / "dicom/3"); }));
  EXPECT_TRUE(survives(folder / "dicom", [&] { put("dicom/other", Dicom::slice(0).series(9).file()); }));
  EXPECT_FALSE(survives(folder / "tiff", rewriting(folder / "tiff/s0.tif")));
  EXPECT_FALSE(survives(folder / "tiff", [&] { put("tiff/s3.tif", tiff_file(counting_strips(1))); }));
  EXPECT_TRUE(survives(folder / "tiff", [&] { put("tiff/notes.txt", "x"); }));
}

TEST_F(ChangeTest, ADicomFileThatIsHalfWrittenMayBeASlice) {
  for (int z = 0; z < 2; ++z) put(fmt::format("a/{}.dcm", z), Dicom::slice(z).file());
  const auto survives_with = [&](const char* name, const std::string& bytes) {
    const bool survived = survives(folder, [&] { put(name, bytes); });
    remove(folder / name);
    return survived;
  };
  const std::string slice = Dicom::slice(2).file();
  const std::string other = Dicom::slice(2).series(9).file();
  const std::size_t named = other.find("1.2.9") + 6;
  // The cuts fall between elements as well as inside them.
  for (std::size_t at = 0; at < slice.size(); at += at < 128 ? 64 : 6) {
    EXPECT_FALSE(survives_with("a/2.dcm", slice.substr(0, at))) << at;
    EXPECT_FALSE(survives_with("a/2.dcm", slice.substr(0, at) + std::string(slice.size() - at, '\0'))) << at;
  }
  EXPECT_FALSE(survives_with("b/.2.dcm.Xq81zA", slice.substr(0, slice.size() - 1)));
  for (const std::size_t at : {named, named + 3, other.size() - 1})
    EXPECT_TRUE(survives_with("a/2.dcm", other.substr(0, at))) << at;
  EXPECT_TRUE(survives_with("b/0.dcm", ""));
  EXPECT_TRUE(survives_with("a/notes.txt", ""));
  EXPECT_TRUE(survives_with("a/report.dcm",
                            Dicom::slice(2).without(0x7FE0'0010).file("1.2.840.10008.5.1.4.1.1.88.11")));
  put("a/2.part", "");
  EXPECT_TRUE(survives(folder, [] {}));
  EXPECT_FALSE(survives_with("a/2.part", slice));
}

TEST_F(ChangeTest, ATiffSliceMayArriveUnderAnotherName) {
  const std::string slice = tiff_file(counting_strips(1));
  for (const char* name : {"s1.tif", "s2.tif"}) put(name, slice);
  for (const char* name : {"s3.tif", "s3.tif.part", ".s3.tif.Xq81zA", "s.tif"}) {
    EXPECT_FALSE(survives(folder, [&] { put(name, slice.substr(0, 9)); })) << name;
    remove(folder / name);
  }
  for (const char* name : {"s2.tif.md5", "overview.tif.part", "s3.txt"})
    EXPECT_TRUE(survives(folder, [&] { put(name, "x"); })) << name;
  put("s3.tif.part", "");
  EXPECT_TRUE(survives(folder, [] {}));
  EXPECT_FALSE(survives(folder, [&] { put("s3.tif.part", slice.substr(0, 9)); }));
}

TEST_F(ChangeTest, ZarrChunksMayNotComeGoOrChange) {
  put(".zarray",
      R"({"shape": [3, 1, 1], "chunks": [1, 1, 1], "dtype": "|u1", "order": "C", "compressor": null})");
  put("0.0.0", "a");
  const OpenOptions sparse{.absent_is_blank = true};
  EXPECT_TRUE(survives(folder, [] {}, sparse));
  EXPECT_FALSE(survives(folder, rewriting(folder / "0.0.0"), sparse));
  EXPECT_FALSE(survives(folder, [&] { put("2.0.0", "b"); }, sparse));
  EXPECT_FALSE(survives(folder, [&] { remove(folder / "2.0.0"); }, sparse));
}

}  // namespace
}  // namespace microtome::formats
