// A source that is away, swapped or failing for a moment gives the right volume, or an error.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "formats/pictures.h"

namespace microtome::formats {
namespace {

// Makes this thread, and those that it starts, wait for the descriptor's answer at each look at a file.
int intercept_looks() {
  std::vector<sock_filter> filter{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const std::uint32_t call : {SYS_openat, SYS_newfstatat, SYS_getdents64, SYS_pread64, SYS_read}) {
    filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
  }
  filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<std::uint16_t>(filter.size()), filter.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return static_cast<int>(
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
}

// Runs `work`, and fails its look of that number with EIO. Returns how many it made, if the kernel can tell.
std::optional<int> failing_one_look(int number, const std::function<void()>& work) {
  std::atomic<int> descriptor = 0;
  std::atomic<bool> done = false;
  const std::jthread worker([&] {
    descriptor = intercept_looks();
    work();
    done = true;
  });
  while (descriptor == 0) std::this_thread::yield();
  if (descriptor < 0) return std::nullopt;
  const Fd listener(descriptor);
  int looks = 0;
  while (!done) {
    pollfd ready{listener.get(), POLLIN, 0};
    seccomp_notif call{};
    ::poll(&ready, 1, 1);
    if ((ready.revents & POLLIN) == 0 || ::ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0)
      continue;
    seccomp_notif_resp answer{call.id, 0, -EIO, 0};
    if (looks++ != number) answer = {call.id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ::ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }
  return looks;
}

class FailedLooks : public FolderTest, public testing::WithParamInterface<std::string_view> {
 protected:
  // A volume of 3 x 2 x 3 voxels, with a file for each plane.
  Path write(const Path& name, int first) {
    const std::string_view kind = GetParam();
    if (kind == "zarr") {
      put(name / ".zattrs", R"({"_ARRAY_DIMENSIONS": ["z", "x", "y"], "add_offset": -1024})");
      put(name / ".zarray",
          R"({"shape": [3, 2, 3], "chunks": [1, 2, 3], "dtype": "|u1", "compressor": null, "order": "C"})");
    } else if (kind == "n5") {
      put(name / "attributes.json",
          R"({"dimensions": [3, 2, 3], "blockSize": [3, 2, 1], "dataType": "uint8", "compressionType": "raw"})");
    } else if (kind == "precomputed") {
      put(name / "info",
          R"({"data_type": "uint8", "num_channels": 1, "scales": [{"key": "s", "encoding": "raw",
          "size": [3, 2, 3], "chunk_sizes": [[3, 2, 1]], "resolution": [1, 1, 1]}]})");
    }
    for (int z = 0; z < 3; ++z, first += 6) {
      const std::string plane = packed(counting<std::uint8_t>(6, first));
      const std::string n5_header = big_endian(3) + big_endian(3) + big_endian(2) + big_endian(1);
      if (kind == "zarr") put(name / fmt::format("{}.0.0", z), plane);
      if (kind == "n5") put(name / fmt::format("0/0/{}", z), n5_header + plane);
      if (kind == "precomputed") put(name / fmt::format("s/0-3_0-2_{}-{}", z, z + 1), plane);
      if (kind == "png") put(name / fmt::format("{}.png", z), grey_png(first));
      if (kind == "tiff") put(name / fmt::format("{}.tif", z), tiff_file(counting_strips(1, first)));
      if (kind == "dicom") put(name / fmt::format("IM{}", z), Dicom::slice(z, first).file());
    }
    // Files that are written within one tick of the clock would have the same times.
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder / name))
      last_write_time(file, last_write_time(file) - std::chrono::seconds(first));
    return folder / name;
  }

  Path point_at(const Path& target) {
    remove(folder / "link");
    create_symlink(target, folder / "link");
    return folder / "link";
  }

  static Result<> read_all(Source& source) {
    const Box all{{}, source.volume().dims};
    Bytes voxels(all.voxels() * voxel_bytes(source.volume().type));
    return source.read(all, voxels.span());
  }
};

TEST_P(FailedLooks, AReadFailsWhileTheSourceIsAwayOrIsAnother) {
  const Path own = write("own", 1);
  for (const Path& other : {folder / "nothing", write("other", 101)}) {
    const auto source = must(open_source(point_at(own)));
    point_at(other);
    EXPECT_FALSE(read_all(*source)) << other;
    point_at(own);
    EXPECT_FALSE(source->finish()) << other;
  }
}

TEST_P(FailedLooks, ASourceThatIsAwayAtTheEndIsNotCalledChanged) {
  const auto source = must(open_source(point_at(write("own", 1))));
  ASSERT_TRUE(read_all(*source));
  create_directory(folder / "empty");
  for (const Path& other : {folder / "nothing", folder / "empty", write("other", 101)}) {
    point_at(other);
    const Result<> finished = source->finish();
    ASSERT_FALSE(finished);
    EXPECT_EQ(finished.error().os_error, other.filename() == "other" ? 0 : ENOENT);
  }
}

TEST_P(FailedLooks, EachSystemCallMayFail) {
  const Path path = write("own", 1);
  const Loaded whole = loaded(path);
  int refusals = 0;
  for (int number = 0;; ++number) {
    Result<Loaded> result;
    const std::optional<int> looks = failing_one_look(number, [&] { result = try_load(path); });
    if (!looks) GTEST_SKIP() << "this kernel cannot intercept system calls";
    if (*looks <= number) break;
    refusals += result ? 0 : 1;
    if (!result) continue;
    EXPECT_EQ(result->voxels, whole.voxels) << number;
    EXPECT_EQ(describe(result->volume), describe(whole.volume)) << number;
  }
  EXPECT_GT(refusals, 10);
}

INSTANTIATE_TEST_SUITE_P(Formats, FailedLooks,
                         testing::Values("zarr", "n5", "precomputed", "png", "tiff", "dicom"),
                         [](const auto& kind) { return std::string(kind.param); });

using OpenForWriting = FolderTest;

TEST_F(OpenForWriting, AFileIsRefusedWithAHoleAndDoubtedWithout) {
  const OpenOptions raw{.dims = Dims{256, 256, 128}, .type = VoxelType::uint8};
  const std::string half(4 * kMiB, 'a');
  const Path path = folder / "a.raw";
  std::ofstream copy(path);
  copy << half << std::flush;
  resize_file(path, 2 * half.size());
  EXPECT_TRUE(refused(path, {"may be incomplete", "open for writing"}, raw));
  copy << half << std::flush;
  EXPECT_TRUE(mentions(describe(loaded(path, raw).volume), {"open for writing"}));
  copy.close();
  EXPECT_TRUE(loaded(path, raw).volume.doubts.empty());
}

}  // namespace
}  // namespace microtome::formats
