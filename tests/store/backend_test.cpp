// The ways to the kernel, where that is less helpful than usual.
#include "store/backend.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "store/fixture.h"

namespace microtome::store {
namespace {

// The kernel finds its descriptor empty, and only an ordinary read gives the bytes.
struct ReluctantFile final : File {
  std::int64_t read(std::uint64_t /*offset*/, std::span<std::byte> into) override { return std::ssize(into); }
  std::int64_t write(std::uint64_t /*offset*/, ByteView /*bytes*/) override { return -EIO; }
  Result<> sync() override { return {}; }
  [[nodiscard]] std::uint64_t size_when_opened() const override { return kBlockBytes; }
  [[nodiscard]] std::uint64_t stamp_when_opened() const override { return 1; }
  [[nodiscard]] std::uint64_t released_bytes() const override { return 0; }
  [[nodiscard]] int descriptor() const override { return empty.get(); }

  Fd empty{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
};

void expect_a_whole_read() {
  DiskQueue queue(1, {});
  Transfer transfer{.file = std::make_shared<ReluctantFile>(), .buffer = Blocks(kBlockBytes)};
  transfer.bytes = kBlockBytes;
  const auto backend = Backend::make(queue, IoMethod::io_uring);
  backend->start(transfer);
  ASSERT_TRUE(eventually([&] {
    backend->collect();
    backend->flush();
    return transfer.returned;
  }));
  EXPECT_EQ(transfer.result, kBlockBytes);
}

TEST(Backend, AShortReadIsMadeAgain) { expect_a_whole_read(); }

TEST(Backend, ARingThatCannotBeEnteredIsNotUsed) {
  // The filter binds only this thread, and those that it starts.
  std::jthread([] {
    std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_enter, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{rules.size(), rules.data()};
    ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    expect_a_whole_read();
  }).join();
}

}  // namespace
}  // namespace microtome::store
