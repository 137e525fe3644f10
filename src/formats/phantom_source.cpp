#include "formats/phantom_source.h"

#include <charconv>

#include "reference/phantom.h"

namespace microtome::formats {
namespace {

class PhantomSource final : public Source {
 public:
  PhantomSource(std::uint32_t seed, const Dims& dims, const OpenOptions& options)
      : seed_(seed),
        volume_{.dims = dims,
                .type = VoxelType::uint16,
                .spacing_mm = options.spacing_mm,
                .labels = options.labels,
                .source = fmt::format("phantom:{}", seed)} {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return Access::any_box; }
  [[nodiscard]] std::string fingerprint() const override { return volume_.source; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    reference::fill_phantom(seed_, box, voxels);
    return {};
  }

 private:
  const std::uint32_t seed_;
  const Volume volume_;
};

}  // namespace

std::unique_ptr<Source> phantom_source(std::uint32_t seed, const Dims& dims) {
  return std::make_unique<PhantomSource>(seed, dims, OpenOptions{});
}

Result<std::unique_ptr<Source>> open_input(const std::string& input, const OpenOptions& options) {
  if (!names_phantom(input)) return open_source(input, options);
  std::uint32_t seed = 0;
  const char* const last = input.data() + input.size();
  const auto [end, error] = std::from_chars(input.data() + input.find(':') + 1, last, seed);
  if (error != std::errc() || end != last) {
    return fail(Code::invalid, "a phantom's seed must be a whole number from 0 to 4294967295");
  }
  if (!options.dims) return fail(Code::invalid, "a phantom needs --dims X,Y,Z");
  if (options.type.value_or(VoxelType::uint16) != VoxelType::uint16) {
    return fail(Code::invalid, "a phantom's voxels are always uint16");
  }
  return std::make_unique<PhantomSource>(seed, *options.dims, options);
}

}  // namespace microtome::formats
