#include "reference/render.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <vector>

#include "reference/plain.h"

namespace microtome::reference {
namespace {

constexpr int kFull = 32767;
constexpr int kLeastTone = -7168;

using Light = std::array<int, 4>;  // Opacity, red, green and blue.

int times(int a, int b) { return ((a * b) + 16384) >> 15; }
int blend(int a, int b, int weight) { return a + times(b - a, weight); }
int stopped(int opacity) { return opacity > kFull - 256 ? kFull : opacity; }
std::int64_t divide_down(std::int64_t a, std::int64_t b) { return (a - (((a % b) + b) % b)) / b; }

void put_behind(Light& front, const Light& back) {
  const int clear = kFull - front[0];
  front[0] = stopped(front[0] + times(clear, back[0]));
  for (std::size_t c = 1; c < 4; ++c) front[c] = std::min(kFull, front[c] + times(clear, back[c]));
}

Light rounded(Light light) {
  light[0] = std::min(kFull, (light[0] + 16) >> 5 << 5);
  for (std::size_t c = 1; c < 4; ++c) light[c] = std::min(kFull, (light[c] + 8) >> 4 << 4);
  return light;
}

float read_value(VoxelType type, ByteReader& voxels) {
  if (type == VoxelType::uint8) return voxels.get<std::uint8_t>();
  if (type == VoxelType::int16) return voxels.get<std::int16_t>();
  if (type == VoxelType::uint16) return voxels.get<std::uint16_t>();
  return type == VoxelType::uint32 ? static_cast<float>(voxels.get<std::uint32_t>()) : voxels.get<float>();
}

std::int64_t extents_along(std::int64_t voxels) { return std::max<std::int64_t>(1, (voxels + 29) / 31); }

class Rendering {
 public:
  Rendering(const DenseScan& scan, const RenderRequest& request)
      : request_(request), a_(request.axis == 0 ? 1 : 0), b_(request.axis == 2 ? 1 : 2), c_(request.axis) {
    Source level{.type = scan.type, .dims = scan.dims};
    for (std::size_t done = 0; done < request.level; ++done)
      level = halved_source(level, false, done < scan.halved_axes.size() ? scan.halved_axes[done] : "xyz");
    dims_ = level.dims;
    if (request.mode == RenderMode::shaded) {
      take_tones(scan.type, level_voxels(scan, request.level).view(), dims_, {});
    } else {
      take_tones(scan.type, scan.voxels, scan.dims, level.halvings);
    }
    const auto cubes = [&](std::size_t axis) { return (extents_along(scan.dims[axis]) + side_ - 1) / side_; };
    while (side_ > 1 && cubes(0) * cubes(1) * cubes(2) < 48) --side_;
  }

  Light pixel(std::int64_t x, std::int64_t y) {
    const auto at = [&](std::size_t n) {
      return request_.origin[n] + (x * request_.u[n]) + (y * request_.v[n]);
    };
    Light pixel{};
    if (request_.mode == RenderMode::nearest_maximum) {
      const auto reach = [&](std::size_t n) {
        return std::max<std::int64_t>(32768, (std::abs(request_.u[n]) + std::abs(request_.v[n]) + 1) / 2);
      };
      for (std::int64_t j = (at(1) - reach(1) + 65535) >> 16; j <= (at(1) + reach(1)) >> 16; ++j) {
        for (std::int64_t i = (at(0) - reach(0) + 65535) >> 16; i <= (at(0) + reach(0)) >> 16; ++i)
          pixel = std::max(pixel, ray(i, j));
      }
      return pixel;
    }
    const auto mix = [&](int near, int far, std::size_t n) {
      const auto weight = static_cast<int>((at(n) >> 8) & 255);
      return ((near * (256 - weight)) + (far * weight) + 128) >> 8;
    };
    const std::int64_t i = at(0) >> 16;
    const std::int64_t j = at(1) >> 16;
    for (std::size_t c = 0; c < 4; ++c) {
      pixel[c] =
          mix(mix(ray(i, j)[c], ray(i + 1, j)[c], 0), mix(ray(i, j + 1)[c], ray(i + 1, j + 1)[c], 0), 1);
    }
    return pixel;
  }

 private:
  struct Sample {
    int tone = 0;
    std::array<int, 3> gradient{};
  };

  [[nodiscard]] std::size_t index(const Point& voxel) const {
    return voxel[0] + (dims_[0] * (voxel[1] + (dims_[1] * voxel[2])));
  }

  // Each voxel of the level gets the greatest tone of its block.
  void take_tones(VoxelType type, ByteView voxels, const Dims& dims, const Dims& halvings) {
    tones_.assign(Box{.size = dims_}.voxels(), kLeastTone);
    ByteReader reader(voxels);
    for (std::uint32_t z = 0; z < dims[2]; ++z) {
      for (std::uint32_t y = 0; y < dims[1]; ++y) {
        for (std::uint32_t x = 0; x < dims[0]; ++x) {
          const float exact = (read_value(type, reader) - request_.low) * request_.scale;
          if (std::isnan(exact)) continue;
          int& tone = tones_[index({x >> halvings[0], y >> halvings[1], z >> halvings[2]})];
          tone = std::max(tone, static_cast<int>(std::lrint(std::clamp<float>(exact, kLeastTone, 9215))));
        }
      }
    }
  }

  [[nodiscard]] Sample sample(const Point& p) const {
    const auto weight = [&](std::size_t axis) { return static_cast<int>((p[axis] >> 9) & 32767); };
    const auto tone = [&](int a, int b, int c) {
      Point voxel{p[0] >> 24, p[1] >> 24, p[2] >> 24};
      voxel[a_] += a;
      voxel[b_] += b;
      voxel[c_] += c;
      return tones_[index(voxel)];
    };
    if (request_.mode == RenderMode::nearest_maximum) return {tone(0, 0, 0)};
    const auto deep = [&](int a, int b) { return blend(tone(a, b, 0), tone(a, b, 1), weight(c_)); };
    const auto row = [&](int b) { return blend(deep(0, b), deep(1, b), weight(a_)); };
    const auto pair = [&](int a, int b) { return tone(a, b, 0) + tone(a, b, 1); };
    const auto rise = [&](int a, int b) { return tone(a, b, 1) - tone(a, b, 0); };
    Sample sample{blend(row(0), row(1), weight(b_))};
    for (int side = 0; side < 2; ++side) {
      sample.gradient[a_] += (pair(1, side) - pair(0, side)) >> 1;
      sample.gradient[b_] += (pair(side, 1) >> 1) - (pair(side, 0) >> 1);
      sample.gradient[c_] += (rise(0, side) + rise(1, side)) >> 1;
    }
    return sample;
  }

  void add_sample(Light& light, const Sample& sample) const {
    const int tone = std::clamp(sample.tone, 0, 2016);
    const auto look_up = [&](std::size_t c) {
      const auto& knots = request_.table[c];
      return blend(knots[tone / 32], knots[std::min(63, (tone / 32) + 1)], tone % 32 * 1024);
    };
    const auto squared = [&](std::size_t row) {
      int sum = 0;
      for (std::size_t axis = 0; axis < 3; ++axis)
        sum += times(sample.gradient[axis], request_.to_eye[row][axis]);
      return sum * sum;
    };
    const int flat = request_.flat * request_.flat;
    const float share = static_cast<float>(squared(2) + flat) /
                        static_cast<float>(squared(0) + squared(1) + squared(2) + (2 * flat));
    int facing = static_cast<int>(std::lrint(share * kFull));
    const int lit = kFull - times(times(kFull - facing, kFull - facing), request_.diffuse);
    for (int turn = 0; turn < 3; ++turn) facing = times(facing, facing);
    const int weight = times(kFull - light[0], look_up(0));
    const int gleam = times(weight, times(facing, request_.specular));
    for (std::size_t c = 1; c < 4; ++c) light[c] += times(times(weight, lit), look_up(c)) + gleam;
    light[0] = stopped(light[0] + weight);
  }

  // The points of a ray's samples that count, from the eye on.
  [[nodiscard]] std::vector<Point> points(std::int64_t i, std::int64_t j) const {
    const bool nearest = request_.mode == RenderMode::nearest_maximum;
    const std::int64_t planes = (dims_[c_] * kOne / std::abs(request_.step[c_])) + 1;
    std::vector<Point> points;
    for (std::int64_t k = -planes; k <= planes; ++k) {
      Point p{k * request_.step[0], k * request_.step[1], k * request_.step[2]};
      p[a_] += divide_down(i * kOne, request_.phases);
      p[b_] += j * request_.row_step;
      bool counts = true;
      for (std::size_t axis = 0; axis < 3; ++axis) {
        if (nearest) p[axis] += kHalf;
        const std::int64_t voxel = (p[axis] >> 24) - request_.clip.start[axis];
        counts = counts && voxel >= 0 && voxel + (nearest ? 0 : 1) < request_.clip.size[axis];
      }
      if (counts) points.push_back(p);
    }
    return points;
  }

  static Point cell_of(const Point& p) {
    return {p[0] / (31 * kOne), p[1] / (31 * kOne), p[2] / (31 * kOne)};
  }

  [[nodiscard]] Point cube_of(const Point& p) const {
    Point cube = cell_of(p);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const std::int64_t extents = extents_along(dims_[axis]);
      cube[axis] = cube[axis] * ((extents + side_ - 1) / side_) / extents;
    }
    return cube;
  }

  [[nodiscard]] Light composite(const std::vector<Point>& points) const {
    Light ray{};
    Light cube{};
    Light extent{};
    for (std::size_t k = 0; k < points.size(); ++k) {
      add_sample(extent, sample(points[k]));
      const bool last = k + 1 == points.size();
      if (last || cell_of(points[k + 1]) != cell_of(points[k])) put_behind(cube, std::exchange(extent, {}));
      if (last || cube_of(points[k + 1]) != cube_of(points[k]))
        put_behind(ray, rounded(std::exchange(cube, {})));
    }
    const auto colour = [&](std::size_t c) { return std::min(255, (ray[c] + 32) >> 6); };
    return {colour(1), colour(2), colour(3), ray[0] >> 7};
  }

  // Red, green, blue and opacity, out of 255.
  Light ray(std::int64_t i, std::int64_t j) {
    const auto [known, is_new] = rays_.try_emplace({j, i});
    if (!is_new) return known->second;
    if (request_.mode == RenderMode::shaded) return known->second = composite(points(i, j));
    int most = 0;
    for (const Point& p : points(i, j)) most = std::max(most, sample(p).tone);
    known->second.fill(std::min(255, (most + 4) >> 3));
    return known->second;
  }

  const RenderRequest& request_;
  std::size_t a_;
  std::size_t b_;
  std::size_t c_;
  Dims dims_{};
  std::int64_t side_ = 12;
  std::vector<int> tones_;
  std::map<std::pair<std::int64_t, std::int64_t>, Light> rays_;
};

}  // namespace

Bytes render(const DenseScan& scan, const RenderRequest& request) {
  Rendering rendering(scan, request);
  Bytes image;
  for (std::uint32_t y = 0; y < request.height; ++y) {
    for (std::uint32_t x = 0; x < request.width; ++x) {
      for (const int channel : rendering.pixel(x, y)) image.put(static_cast<std::uint8_t>(channel));
    }
  }
  return image;
}

}  // namespace microtome::reference
