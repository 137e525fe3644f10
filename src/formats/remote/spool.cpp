#include "formats/remote/spool.h"

namespace microtome::formats::remote {
namespace {
constexpr std::uint64_t kSegments = 16;
}  // namespace

Spool::PiecePtr Spool::find_locked(std::string_view key, const Span& span) const {
  for (const std::uint64_t first : {span.first, std::uint64_t{0}}) {
    auto entry = entries_.upper_bound({std::string(key), first});
    if (entry != entries_.begin() && (--entry)->first.first == key && entry->second.end >= span.end)
      return entry->second.piece;
  }
  return nullptr;
}

Spool::PiecePtr Spool::find(std::string_view key, const Span& span) {
  const std::scoped_lock lock(mutex_);
  return find_locked(key, span);
}

std::pair<Spool::PiecePtr, bool> Spool::want(std::string_view key, const Span& span, bool is_block) {
  const std::scoped_lock lock(mutex_);
  if (PiecePtr found = find_locked(key, span)) return {std::move(found), false};
  const auto piece = std::make_shared<Piece>();
  piece->key = key;
  piece->wanted = span;
  piece->is_block = is_block;
  entries_[{piece->key, span.first}] = {span.end, piece};
  return {piece, true};
}

Result<> Spool::place(const PiecePtr& piece, const Span& sent) {
  const std::scoped_lock lock(mutex_);
  if (segments_.empty() || segments_.back().bytes > std::max(bytes_, kept_bytes_) / kSegments)
    segments_.push_back({std::make_shared<SpillFile>(MT_TRY(SpillFile::make(1, "fetched bytes")))});
  Segment& last = segments_.back();
  const std::uint64_t bytes = std::max(sent.end - sent.first, kLeastPieceBytes);
  piece->held = sent;
  piece->file = last.file;
  piece->place = std::exchange(last.bytes, last.bytes + bytes);
  last.pieces.push_back(piece);
  bytes_ += bytes;
  ++pieces_;
  // The server has sent the whole in place of a range.
  if (sent.first < piece->wanted.first || sent.end > piece->wanted.end)
    entries_[{piece->key, sent.first}] = {sent.end, piece};
  while (segments_.size() > 1 && bytes_ - segments_.front().bytes >= kept_bytes_ &&
         pieces_ - std::ssize(segments_.front().pieces) >= kept_pieces_) {
    for (const PiecePtr& old : segments_.front().pieces) forget_locked(*old);
    bytes_ -= segments_.front().bytes;
    pieces_ -= std::ssize(segments_.front().pieces);
    segments_.pop_front();
  }
  return {};
}

void Spool::forget_locked(const Piece& piece) {
  for (const std::uint64_t first : {piece.wanted.first, std::uint64_t{0}}) {
    const auto entry = entries_.find({piece.key, first});
    if (entry != entries_.end() && entry->second.piece.get() == &piece) entries_.erase(entry);
  }
}

void Spool::forget(const Piece& piece) {
  const std::scoped_lock lock(mutex_);
  forget_locked(piece);
}

}  // namespace microtome::formats::remote
