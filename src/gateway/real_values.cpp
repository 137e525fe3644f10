#include "gateway/real_values.h"

#include <cmath>
#include <utility>

#include "base/result.h"
#include "client/labels.h"
#include "formats/sample.h"

namespace microtome::gateway {
namespace {

// Only the stored value that is nearest to a label stands for it, so that no two regions become one.
std::optional<std::int64_t> label_of(const Volume& volume, double real) {
  const double step = volume.type == VoxelType::float32 ? 0 : std::abs(volume.slope);
  return std::abs(real - std::round(real)) <= 0.51 * step ? client::label_near(real) : std::nullopt;
}

}  // namespace

bool stores_real_values(const Volume& volume) {
  if (volume.type == VoxelType::rgb8) return true;
  return volume.slope == 1 && volume.intercept == 0 && !(volume.labels && volume.type == VoxelType::float32);
}

Volume with_real_values(Volume volume) {
  if (!stores_real_values(volume)) volume.type = volume.labels ? VoxelType::uint32 : VoxelType::float32;
  volume.slope = 1;
  volume.intercept = 0;
  return volume;
}

Result<ByteView> real_values(const Volume& volume, ByteView stored, Bytes& room) {
  if (stores_real_values(volume)) return stored;
  const std::size_t count = stored.size() / voxel_bytes(volume.type);
  room.resize(count * voxel_bytes(with_real_values(volume).type));
  return formats::visit(formats::sample_of(volume.type), [&]<class Stored>(Stored) -> Result<ByteView> {
    for (std::size_t i = 0; i < count; ++i) {
      const double real =
          (static_cast<double>(formats::load<Stored>(stored.data(), i)) * volume.slope) + volume.intercept;
      if (!volume.labels) {
        formats::store(room.data(), i, static_cast<float>(real));
        continue;
      }
      const std::optional<std::int64_t> label = label_of(volume, std::isnan(real) ? 0 : real);
      if (!label || !std::in_range<std::uint32_t>(*label))
        return fail(Code::invalid, "the label {} is not a whole number from 0 to {}", real, UINT32_MAX);
      formats::store(room.data(), i, static_cast<std::uint32_t>(*label));
    }
    return room.view();
  });
}

}  // namespace microtome::gateway
