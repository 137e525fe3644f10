// What a study cites a scan by. docs/slice-definition.md defines the digest, which must never change.
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include "base/json.h"
#include "microtome/scan.h"

namespace microtome {

std::string scan_digest(const ScanInfo& scan) {
  const Volume& volume = scan.volume;
  const bool by_crc = scan.voxels_hash.empty();
  std::string text =
      fmt::format("{} {} {} {:d}", by_crc ? fmt::format("{:08x}", scan.voxels_crc32) : scan.voxels_hash,
                  fmt::join(volume.dims, " "), type_name(volume.type), volume.labels);
  const auto add = [&](std::string_view label, std::span<const double> numbers) {
    text += fmt::format(" {}", label);
    // Adding 0 gives both zeros one sign.
    for (const double number : numbers)
      text += fmt::format(" {:016x}", std::bit_cast<std::uint64_t>(number + 0.0));
  };
  add("scaling", std::array{volume.slope, volume.intercept});
  if (volume.affine) {
    for (const auto& row : std::span(*volume.affine).first<3>()) add("row", row);
  } else {
    if (volume.spacing_mm) add("spacing", *volume.spacing_mm);
    if (volume.origin_mm) add("origin", *volume.origin_mm);
  }
  if (volume.frames() > 1) text += fmt::format(" frames {} {}", volume.time_points, volume.channels);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("mt{}-{:02x}", by_crc ? 0 : 1, fmt::join(std::span(digest).first<16>(), ""));
}

Result<> check_version(const ScanInfo& scan, std::uint64_t expected) {
  if (expected == 0 || expected == scan.version) return {};
  return fail(Code::conflict, "{} is at version {}, not {}", dump(scan.name), scan.version, expected);
}

}  // namespace microtome
