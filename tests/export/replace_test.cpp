// An export is on the disk before it takes its name, and destroys nothing but an earlier export.
#include <fcntl.h>
#include <sys/stat.h>

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/json.h"
#include "formats/support.h"
#include "microtome/files.h"

namespace {

namespace fs = std::filesystem;

// Sees each wrapped call with the path that it acts on, and returns an errno to fail it with, or 0.
std::function<int(std::string_view call, const fs::path& path)> on_call;
std::mutex on_call_mutex;

bool fails(std::string_view call, const fs::path& path) {
  const std::scoped_lock lock(on_call_mutex);
  const int error = on_call ? on_call(call, path) : 0;
  if (error != 0) errno = error;
  return error != 0;
}

fs::path path_of(int fd) {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {
int __real_fsync(int fd);
int __real_close(int fd);
int __real_rename(const char* from, const char* to);
int __real_renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags);

int __wrap_fsync(int fd) { return fails("fsync", path_of(fd)) ? -1 : __real_fsync(fd); }
int __wrap_close(int fd) {
  const fs::path path = path_of(fd);
  const bool written = (::fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY;  // Only such a close can lose data.
  const int result = __real_close(fd);
  return written && fails("close", path) ? -1 : result;
}
int __wrap_rename(const char* from, const char* to) {
  return fails("rename", from) ? -1 : __real_rename(from, to);
}
int __wrap_renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  return fails("exchange", from) ? -1 : __real_renameat2(from_folder, from, to_folder, to, flags);
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace microtome::formats {
namespace {

constexpr std::array kNames{"a.raw", "a.nii", "a.nii.gz", "a.zarr"};
constexpr Dims kDims{70, 2, 2};

bool in_draft(const Path& path) { return path.native().contains(".part"); }

mode_t mode_of(const Path& path) { return static_cast<mode_t>(fs::status(path).permissions()); }

class Replace : public FolderTest {
 protected:
  void TearDown() override {
    on_call = nullptr;
    FolderTest::TearDown();
  }

  Result<> export_to(const Path& name, char voxel, const std::function<void()>& meanwhile = [] {}) {
    const ScanInfo scan{.volume = {.dims = kDims, .type = VoxelType::uint8, .slope = 2}};
    const auto sink = MT_TRY(create_sink(folder / name, scan));
    MT_TRY(sink->write(0, {{}, kDims}, bytes_of(std::string(Box{{}, kDims}.voxels(), voxel))));
    meanwhile();
    return sink->finish();
  }

  [[nodiscard]] std::map<Path, std::string> all_files() const {
    std::map<Path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(folder)) {
      files[entry] = entry.is_regular_file() ? must(read_file(entry)) : "";
    }
    return files;
  }
};

TEST_F(Replace, EverythingIsSyncedBeforeItTakesItsNameAndTheNameAfterwards) {
  for (const char* name : kNames) {
    for (const char voxel : {'1', '2'}) {
      std::set<Path> synced;
      int renames = 0;
      on_call = [&](std::string_view call, const Path& path) {
        if (call == "fsync") synced.insert(path);
        if (call != "rename" && call != "exchange") return 0;
        ++renames;
        synced.erase(canonical(folder));
        EXPECT_TRUE(synced.contains(canonical(path))) << name;
        if (!is_directory(path)) return 0;
        for (const Path& inner : fs::recursive_directory_iterator(path)) {
          EXPECT_TRUE(synced.contains(canonical(inner))) << inner;
        }
        return 0;
      };
      must(export_to(name, voxel));
      EXPECT_GT(renames, 0);
      EXPECT_TRUE(synced.contains(canonical(folder))) << name;
    }
  }
}

TEST_F(Replace, AnyFailureToSyncCloseOrRenameLeavesTheLastExport) {
  for (const char* name : kNames) {
    must(export_to(name, '1'));
    for (const bool can_exchange : {true, false}) {
      for (int failing = 0;; ++failing) {
        const auto before = all_files();
        int calls = 0;
        on_call = [&](std::string_view call, const Path& path) {
          if (call == "exchange" && !can_exchange) return EINVAL;
          if (!in_draft(path) || call == "exchange" || (call == "close" && is_directory(path))) return 0;
          return calls++ == failing ? ENOSPC : 0;
        };
        const char voxel = can_exchange ? '2' : '3';
        const Result<> result = export_to(name, voxel);
        on_call = nullptr;
        if (calls <= failing) {
          ASSERT_TRUE(result) << result.error().message;
          EXPECT_GE(failing, 3);
          EXPECT_NE(all_files(), before);
          EXPECT_EQ(all_files().size(), before.size()) << "nothing is left beside it";
          break;
        }
        ASSERT_FALSE(result) << name << " ignored failure " << failing;
        EXPECT_TRUE(mentions(result.error().message, {name, "No space left"}));
        EXPECT_EQ(all_files(), before);
      }
    }
  }
}

TEST_F(Replace, WhatWasPrivateStaysPrivateEvenWhileItIsWritten) {
  for (const std::string name : kNames) {
    must(export_to(name, '1'));
    const bool is_folder = name == "a.zarr";
    const mode_t mode = is_folder ? 0710 : 0640;
    ASSERT_EQ(::chmod((folder / name).c_str(), mode), 0);
    if (is_folder) ASSERT_EQ(::chmod((folder / name / "0/0/0/1").c_str(), 0600), 0);
    must(export_to(name, '2', [&] {
      for (const Path& path : fs::directory_iterator(folder)) {
        if (in_draft(path)) EXPECT_EQ(mode_of(path) & 077, 0) << name;
      }
    }));
    EXPECT_EQ(mode_of(folder / name), mode) << name;
    if (is_folder) EXPECT_EQ(mode_of(folder / name / "0/0/0/0"), 0600);
  }
}

TEST_F(Replace, ALinkStaysALinkToTheNewExport) {
  create_directory(folder / "elsewhere");
  for (const char* name : {"a.nii", "a.zarr"}) {
    create_symlink(Path("elsewhere") / name, folder / name);
    for (const char voxel : {'1', '2'}) {
      must(export_to(name, voxel));
      EXPECT_TRUE(is_symlink(folder / name));
      EXPECT_EQ(loaded(folder / "elsewhere" / name).voxels[0], voxel);
    }
  }
}

TEST_F(Replace, AFolderWithAnyonesWorkIsRefusedAndLeftAsItIs) {
  const auto edit_attributes = [&](const char* pointer, const Json& value) {
    Json attributes = must(parse_json(must(read_file(folder / "a.zarr/.zattrs"))));
    attributes[Json::json_pointer(pointer)] = value;
    put("a.zarr/.zattrs", attributes.dump());
  };
  const std::vector<std::pair<std::function<void()>, const char*>> changes{
      {[&] { put("a.zarr/labels/tumour/0/0/0/0", "x"); }, "labels"},
      {[&] { put("a.zarr/0/0/notes.txt", "x"); }, "notes.txt"},
      {[&] { put("a.zarr/1/0/0/0", "x"); }, "\"1\""},
      {[&] { create_symlink("/", folder / "a.zarr/0/7"); }, "0/7"},
      {[&] { put("a.zarr/0/0/0/1", "painted"); }, "changed"},
      {[&] { put("a.zarr/0/9/0/0", "appended"); }, "changed"},
      {[&] { put("a.zarr/0/.zattrs", R"({"stain": "H&E"})"); }, "changed"},
      {[&] { edit_attributes("/omero", Json::object()); }, "changed"},
      {[&] { edit_attributes("/multiscales/0/datasets/0/coordinateTransformations/0/scale/0", 3); },
       "changed"},
      {[&] { edit_attributes("/multiscales", 3); }, "could not be checked"},
      {[&] { put("a.zarr/.zattrs", "{}"); }, "not an earlier export"}};
  for (const auto& [change, cause] : changes) {
    remove_all(folder / "a.zarr");
    must(export_to("a.zarr", '1'));
    change();
    const auto before = all_files();
    const Result<> result = export_to("a.zarr", '2', [] { ADD_FAILURE() << "it began the work"; });
    ASSERT_FALSE(result) << cause;
    EXPECT_TRUE(mentions(result.error().message, {cause}));
    EXPECT_EQ(all_files(), before);
  }
}

TEST_F(Replace, WorkThatIsAddedDuringTheExportIsKept) {
  must(export_to("a.zarr", '1'));
  EXPECT_FALSE(export_to("a.zarr", '2', [&] { put("a.zarr/labels/.zattrs", "{}"); }));
  EXPECT_TRUE(exists(folder / "a.zarr/labels/.zattrs"));
  EXPECT_FALSE(export_to("b.zarr", '2', [&] { put("b.zarr/mine", ""); }));
  EXPECT_TRUE(exists(folder / "b.zarr/mine"));
}

TEST_F(Replace, AFileThatIsWrittenDuringTheExportIsKept) {
  for (const char* name : {"a.raw", "a.nii", "a.nii.gz"}) {
    must(export_to(name, '1'));
    EXPECT_FALSE(export_to(name, '2', [&] { put(name, "edited"); }));
    EXPECT_EQ(must(read_file(folder / name)), "edited");
    EXPECT_TRUE(export_to(name, '2', [&] { remove(folder / name); }));
  }
}

TEST_F(Replace, AChunkThatIsPaintedDuringTheExportIsKept) {
  const auto paint = [&] { put("a.zarr/0/0/0/1", "painted"); };
  must(export_to("a.zarr", '1'));
  EXPECT_FALSE(export_to("a.zarr", '2', paint));
  EXPECT_EQ(must(read_file(folder / "a.zarr/0/0/0/1")), "painted");

  remove_all(folder / "a.zarr");
  must(export_to("a.zarr", '1'));
  on_call = [&](std::string_view call, const Path&) {
    if (call == "exchange") paint();
    return 0;
  };
  const Result<> at_the_last_moment = export_to("a.zarr", '2');
  on_call = nullptr;
  ASSERT_FALSE(at_the_last_moment);
  const std::string& message = at_the_last_moment.error().message;
  EXPECT_TRUE(mentions(message, {"a.zarr.old-"}));
  EXPECT_EQ(must(read_file(Path(message.substr(message.rfind(folder.native()))) / "0/0/0/1")), "painted");
}

TEST_F(Replace, AnExportWithNoDigestIsJudgedByItsNames) {
  put("a.zarr/.zattrs", R"({"microtome": {"format": 1}, "multiscales": [{"datasets": [{"path": "0"}]}]})");
  for (const char* key : {".zgroup", "0/.zarray", "0/0/0/0", "0/.zattrs"}) put(Path("a.zarr") / key, "{}");
  EXPECT_FALSE(export_to("a.zarr", '1'));
  remove(folder / "a.zarr/0/.zattrs");
  EXPECT_TRUE(export_to("a.zarr", '1'));
}

}  // namespace
}  // namespace microtome::formats
