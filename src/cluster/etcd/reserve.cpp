#include "cluster/etcd/reserve.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/types.h"

namespace microtome::cluster {
namespace {

constexpr std::uintmax_t kReserveBytes = 32 * kMiB;
// Whatever filled the file system may take the first portion too.
constexpr std::uintmax_t kPortionBytes = kReserveBytes / 4;
constexpr std::uintmax_t kFullBytes = kMiB;
constexpr std::uintmax_t kPlentyBytes = 4 * kReserveBytes;  // Three members may share a file system.

}  // namespace

void tend_reserve(const Path& file) {
  std::error_code error;
  const std::uintmax_t available = std::filesystem::space(file.parent_path(), error).available;
  if (error) return;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  const std::uintmax_t held = error ? 0 : size;
  if (available < kFullBytes && held > 0) {
    std::filesystem::resize_file(file, held - std::min(held, kPortionBytes), error);
    spdlog::warn("catalog: the file system of {} is full, so the member draws on its reserve",
                 file.parent_path().string());
  } else if (available > kPlentyBytes && held < kReserveBytes) {
    const Fd reserve(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (reserve) ::fallocate(reserve.get(), 0, 0, kReserveBytes);
  }
}

}  // namespace microtome::cluster
