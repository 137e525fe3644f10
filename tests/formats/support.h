#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <numeric>

#include "formats/open.h"
#include "formats/sample.h"
#include "formats/space.h"

namespace microtome::formats {

using Values = std::vector<double>;

// All of a source, as ingest would store it.
struct Loaded {
  Volume volume;
  std::string voxels;

  [[nodiscard]] Values stored() const {
    return visit(sample_of(volume.type), [&]<class T>(T) {
      Values values(voxels.size() / sizeof(T));
      for (std::size_t i = 0; i < values.size(); ++i) values[i] = load<T>(bytes_of(voxels).data(), i);
      return values;
    });
  }
  [[nodiscard]] Values real() const {
    Values values = stored();
    for (double& value : values) value = value * volume.slope + volume.intercept;
    return values;
  }
  [[nodiscard]] Lattice lattice() const { return Lattice::of(volume.affine.value()); }
  // Of the voxel nearest to a point in the patient.
  [[nodiscard]] std::size_t index_at(const Vec3& mm) const {
    const Vec3 at = lattice().point_voxels(mm);
    return (std::lround(at[2]) * volume.dims[1] + std::lround(at[1])) * volume.dims[0] + std::lround(at[0]);
  }
};

// Reads two planes at a time.
inline Result<Loaded> try_load(const Path& path, const OpenOptions& options = {}) {
  const auto source = MT_TRY(open_source(path, options));
  Loaded loaded{source->volume()};
  const auto [x, y, depth] = loaded.volume.dims;
  for (std::uint32_t frame = 0; frame < loaded.volume.frames(); ++frame) {
    MT_TRY(source->select_frame(loaded.volume.frame_at(frame)));
    for (std::uint32_t z = 0; z < depth; z += 2) {
      const Box box{{0, 0, z}, {x, y, std::min(2U, depth - z)}};
      Bytes planes(box.voxels() * voxel_bytes(loaded.volume.type));
      MT_TRY(source->read(box, planes.span()));
      loaded.voxels += text_of(planes.view());
    }
  }
  MT_TRY(source->finish());
  loaded.volume = source->volume();
  return loaded;
}

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

inline Loaded loaded(const Path& path, const OpenOptions& options = {}) {
  return must(try_load(path, options));
}

inline testing::AssertionResult mentions(std::string_view text,
                                         std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) {
    if (!text.contains(part)) return testing::AssertionFailure() << '"' << part << "\" is not in: " << text;
  }
  return testing::AssertionSuccess();
}

inline testing::AssertionResult refused(const Path& path, std::initializer_list<std::string_view> parts,
                                        const OpenOptions& options = {}) {
  const Result<Loaded> result = try_load(path, options);
  if (result) return testing::AssertionFailure() << "accepted as\n" << describe(result->volume);
  EXPECT_EQ(result.error().code, Code::invalid);
  return mentions(result.error().message, parts);
}

// The input has so many frames, and each has the real values that it has when it is picked.
inline testing::AssertionResult has_frames(const Path& path, std::uint32_t time_points,
                                           std::uint32_t channels, OpenOptions options = {}) {
  const Loaded whole = loaded(path, options);
  if (whole.volume.time_points != time_points || whole.volume.channels != channels)
    return testing::AssertionFailure() << "read as\n" << describe(whole.volume);
  Values picked;
  for (std::uint32_t frame = 0; frame < whole.volume.frames(); ++frame) {
    if (time_points > 1) options.time = frame / channels;
    if (channels > 1) options.channel = frame % channels;
    std::ranges::copy(loaded(path, options).real(), std::back_inserter(picked));
  }
  return testing::AssertionResult(picked == whole.real()) << "its frames differ from those that are picked";
}

inline testing::AssertionResult near(const Vec3& a, const Vec3& b, double tolerance = 1e-5) {
  if (length(a - b) <= tolerance) return testing::AssertionSuccess();
  return testing::AssertionFailure() << testing::PrintToString(a) << " is not " << testing::PrintToString(b);
}

template <class T>
std::string packed(const std::vector<T>& values) {
  return std::string(text_of(std::as_bytes(std::span(values))));
}

template <class T = double>
std::vector<T> counting(std::size_t count, int first = 0) {
  std::vector<T> values(count);
  std::iota(values.begin(), values.end(), first);
  return values;
}

// Gives each test an empty folder.
class FolderTest : public testing::Test {
 protected:
  void SetUp() override { create_directories(folder); }
  void TearDown() override { remove_all(folder); }

  Path put(const Path& name, std::string_view content) {
    create_directories((folder / name).parent_path());
    std::ofstream(folder / name, std::ios::binary) << content;
    return folder / name;
  }

  const Path folder = Path(testing::TempDir()) / fmt::format("microtome-formats-{}", ::getpid());
};

}  // namespace microtome::formats
