// The bytes that were fetched last, in temporary files, so that no reader's second look costs a request.
#pragma once

#include <deque>
#include <memory>

#include "base/spill_file.h"
#include "formats/remote/server.h"

namespace microtome::formats::remote {

// Thread-safe.
class Spool {
 public:
  // A span of an object that is wanted, on its way, or here.
  struct Piece {
    std::string key;
    Span wanted;
    bool is_block = false;  // It is on the grid for readers that do not say what they will read.
    std::atomic<bool> touched = false;

    std::once_flag once;  // Whoever passes it first fetches the piece, and sets the fields below.
    Result<Object> object;
    Span held;
    std::shared_ptr<const SpillFile> file;
    std::uint64_t place = 0;
  };
  using PiecePtr = std::shared_ptr<Piece>;

  // A piece takes memory too, so a tiny one counts as this much. It leaves a hole in its file.
  static constexpr std::uint64_t kLeastPieceBytes = 64 * kKiB;

  // It keeps at least the last `kept_bytes`.
  explicit Spool(std::uint64_t kept_bytes) : kept_bytes_(kept_bytes) {}
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }

  // A piece that has all of the span, or null.
  PiecePtr find(std::string_view key, const Span& span);
  // The same, or else a new one, and then true.
  std::pair<PiecePtr, bool> want(std::string_view key, const Span& span, bool is_block);

  // Makes room for what the server sends for a piece. The oldest pieces may go.
  Result<> place(const PiecePtr& piece, const Span& sent);
  void forget(const Piece& piece);

  // Changes the number of last pieces that are kept however large they are.
  void keep_more(std::int64_t pieces) { kept_pieces_ += pieces; }

 private:
  using Name = std::pair<std::string, std::uint64_t>;  // A key, and the first byte.
  struct Entry {
    std::uint64_t end = 0;
    PiecePtr piece;
  };
  struct Segment {
    std::shared_ptr<const SpillFile> file;
    std::uint64_t bytes = 0;
    std::vector<PiecePtr> pieces{};
  };

  [[nodiscard]] PiecePtr find_locked(std::string_view key, const Span& span) const;
  void forget_locked(const Piece& piece);

  const std::uint64_t kept_bytes_;
  std::atomic<std::int64_t> kept_pieces_ = 0;
  std::mutex mutex_;
  std::map<Name, Entry> entries_;
  std::deque<Segment> segments_;  // The oldest first.
  std::uint64_t bytes_ = 0;       // These two count all segments.
  std::int64_t pieces_ = 0;
};

}  // namespace microtome::formats::remote
