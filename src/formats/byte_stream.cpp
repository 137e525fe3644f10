#include "formats/byte_stream.h"

#include <bzlib.h>
#include <isa-l/igzip_lib.h>

#include "base/types.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kBlockBytes = 256 * kKiB;
constexpr std::size_t kMaxStepBytes = 1024 * kMiB;  // The libraries count in 32 bits.

class PlainStream final : public ByteStream {
 public:
  PlainStream(InputFile file, std::uint64_t offset)
      : ByteStream(file.path()), file_(std::move(file)), offset_(offset) {}

  Result<std::size_t> read_some(std::span<std::byte> out) override {
    if (offset_ >= file_.size()) return 0;
    out = out.first(std::min<std::uint64_t>(out.size(), file_.size() - offset_));
    MT_TRY(file_.read(std::exchange(offset_, offset_ + out.size()), out));
    return out.size();
  }
  Result<> skip(std::uint64_t count) override {
    MT_TRY(file_.expect(offset_, count));
    offset_ += count;
    return {};
  }

 private:
  InputFile file_;
  std::uint64_t offset_;
};

// One or more compressed members, end to end, as pigz, bgzip and pbzip2 write them.
class MemberStream : public ByteStream {
 public:
  explicit MemberStream(std::unique_ptr<ByteStream> in) : ByteStream(in->path()), in_(std::move(in)) {}

  Result<std::size_t> read_some(std::span<std::byte> out) final {
    std::size_t count = 0;
    while (count == 0) {
      if (member_ended_ && !MT_TRY(next_member())) break;
      count = MT_TRY(advance(out.first(std::min(out.size(), kMaxStepBytes))));
    }
    return count;
  }

  Result<std::uint64_t> finish() final {
    Bytes rest(kBlockBytes);
    std::uint64_t passed = 0;
    while (const std::size_t count = MT_TRY(read_some(rest.span()))) passed += count;
    return passed;
  }

 protected:
  struct Step {
    std::size_t consumed = 0;
    std::size_t produced = 0;
    bool ended = false;
    bool damaged = false;
  };
  // Returns false if no other member can follow.
  virtual bool start_member() = 0;
  virtual Step decode(std::span<std::byte> in, std::span<std::byte> out) = 0;

 private:
  Result<> refill() {
    if (unread_.empty()) unread_ = block_.span().first(MT_TRY(in_->read_some(block_.span())));
    return {};
  }

  // Padding or a newline may follow the last member.
  Result<bool> next_member() {
    MT_TRY(refill());
    const bool padding = started_ && !unread_.empty() && kBlanks.contains(static_cast<char>(unread_[0]));
    started_ = true;
    return !unread_.empty() && !padding && start_member();
  }

  Result<std::size_t> advance(std::span<std::byte> out) {
    MT_TRY(refill());
    const Step step = decode(unread_, out);
    // After an error, ISA-L may claim to have consumed more than there was.
    if (step.damaged) return refuse(path(), "its compressed data is damaged");
    unread_ = unread_.subspan(step.consumed);
    member_ended_ = step.ended;
    if (step.consumed + step.produced == 0 && !step.ended) {
      return refuse_incomplete(path(), "is truncated: its compressed data ends early");
    }
    return step.produced;
  }

  std::unique_ptr<ByteStream> in_;
  Bytes block_{kBlockBytes};
  std::span<std::byte> unread_;
  bool started_ = false;
  bool member_ended_ = true;
};

class InflateStream final : public MemberStream {
 public:
  InflateStream(std::unique_ptr<ByteStream> in, Encoding encoding)
      : MemberStream(std::move(in)), encoding_(encoding) {}

 private:
  bool start_member() override {
    if (encoding_ != Encoding::gzip && state_.block_state == ISAL_BLOCK_FINISH) return false;
    isal_inflate_init(&state_);
    state_.crc_flag = encoding_ == Encoding::gzip   ? ISAL_GZIP
                      : encoding_ == Encoding::zlib ? ISAL_ZLIB
                                                    : ISAL_DEFLATE;
    return true;
  }
  Step decode(std::span<std::byte> in, std::span<std::byte> out) override {
    state_.next_in = reinterpret_cast<std::uint8_t*>(in.data());
    state_.avail_in = in.size();
    state_.next_out = reinterpret_cast<std::uint8_t*>(out.data());
    state_.avail_out = out.size();
    const bool damaged = isal_inflate(&state_) != ISAL_DECOMP_OK;
    return {in.size() - state_.avail_in, out.size() - state_.avail_out,
            state_.block_state == ISAL_BLOCK_FINISH, damaged};
  }

  Encoding encoding_;
  inflate_state state_{};
};

class Bzip2Stream final : public MemberStream {
 public:
  using MemberStream::MemberStream;
  ~Bzip2Stream() override { BZ2_bzDecompressEnd(&state_); }

 private:
  bool start_member() override {
    BZ2_bzDecompressEnd(&state_);
    return BZ2_bzDecompressInit(&state_, 0, 0) == BZ_OK;
  }
  Step decode(std::span<std::byte> in, std::span<std::byte> out) override {
    state_.next_in = reinterpret_cast<char*>(in.data());
    state_.avail_in = in.size();
    state_.next_out = reinterpret_cast<char*>(out.data());
    state_.avail_out = out.size();
    const int status = BZ2_bzDecompress(&state_);
    return {in.size() - state_.avail_in, out.size() - state_.avail_out, status == BZ_STREAM_END, status < 0};
  }

  bz_stream state_{};
};

}  // namespace

Result<> ByteStream::read(std::span<std::byte> out) {
  while (!out.empty()) {
    const std::size_t count = MT_TRY(read_some(out));
    if (count == 0) return refuse_incomplete(path_, "is truncated: its data ends early");
    out = out.subspan(count);
  }
  return {};
}

Result<> ByteStream::skip(std::uint64_t count) {
  Bytes unwanted(std::min<std::uint64_t>(count, kBlockBytes));
  for (; count > 0; count -= unwanted.size()) {
    unwanted.resize(std::min<std::uint64_t>(count, kBlockBytes));
    MT_TRY(read(unwanted.span()));
  }
  return {};
}

std::unique_ptr<ByteStream> decoded(std::unique_ptr<ByteStream> compressed, Encoding encoding) {
  if (encoding == Encoding::bzip2) return std::make_unique<Bzip2Stream>(std::move(compressed));
  return std::make_unique<InflateStream>(std::move(compressed), encoding);
}

Result<std::unique_ptr<ByteStream>> open_stream(const Path& path, std::uint64_t offset, Encoding encoding,
                                                std::uint64_t expected_bytes) {
  Result<InputFile> opened = InputFile::open(path);
  if (!opened) return std::unexpected(opened.error());
  InputFile& file = *opened;
  if (encoding == Encoding::plain) {
    MT_TRY(file.expect(offset, expected_bytes));
    return std::make_unique<PlainStream>(std::move(file), offset);
  }
  // The most that each method can compress: deflate 258 bytes into 2 bits, bzip2 46 MB into 32 bytes.
  const std::uint64_t best_ratio = encoding == Encoding::bzip2 ? 1'500'000 : 1032;
  if (expected_bytes / best_ratio > file.size()) {
    return refuse_incomplete(path, "is truncated or its header is wrong: {} bytes cannot expand to {}",
                             file.size(), expected_bytes);
  }
  return decoded(std::make_unique<PlainStream>(std::move(file), offset), encoding);
}

}  // namespace microtome::formats
