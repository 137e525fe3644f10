// The extents of one job that one node has been asked for.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "flow/health.h"

namespace microtome::flow {

// One extent of one job. It is in one place at a time, or as twins in both holders' lanes, and an answer
// takes it from everywhere. So one that does not find it in its node's lane is late or repeated, and is
// dropped.
struct Token {
  ExtentId extent = 0;
  std::uint8_t side : 1 = 0;   // Which holder was asked.
  std::uint8_t lacks : 2 = 0;  // A bit for each holder.
  std::uint8_t late : 2 = 0;   // Likewise. At most one is set.
  bool insist : 1 = false;
  bool was_asked : 1 = false;
  bool was_stuck : 1 = false;
  bool gone : 1 = false;
  bool twin : 1 = false;
};

// Answers come mostly in the order of asking, so a cursor finds them without the cache misses of a hash
// table.
class Lane {
 public:
  Lane(Health::Node& asked, std::size_t expected) : node(&asked) { tokens_.reserve(expected); }

  [[nodiscard]] bool empty() const { return first_open_ == tokens_.size(); }
  [[nodiscard]] auto open() {
    return std::span(tokens_).subspan(first_open_) |
           std::views::filter([](const Token& token) { return !token.gone; });
  }

  void add(Token token) { tokens_.push_back(token); }
  // The tokens added since the last call.
  std::span<const Token> take_unsent() {
    return std::span(tokens_).subspan(std::exchange(sent_, tokens_.size()));
  }

  std::optional<Token> take(ExtentId extent) {
    const auto matches = [&](const Token& token) { return token.extent == extent && !token.gone; };
    const auto near = std::span(tokens_).subspan(cursor_, std::min(kNear, tokens_.size() - cursor_));
    const auto rest = std::span(tokens_).subspan(first_open_);
    for (const auto range : {near, rest}) {
      const auto found = std::ranges::find_if(range, matches);
      if (found == range.end()) continue;
      const Token token = *found;
      found->gone = true;
      cursor_ = &*found - tokens_.data() + 1;
      while (first_open_ < tokens_.size() && tokens_[first_open_].gone) ++first_open_;
      return token;
    }
    return std::nullopt;
  }

  std::vector<Token> take_all() {
    tokens_.erase(tokens_.begin(), tokens_.begin() + static_cast<std::ptrdiff_t>(first_open_));
    std::erase_if(tokens_, [](const Token& token) { return token.gone; });
    sent_ = cursor_ = first_open_ = 0;
    return std::exchange(tokens_, {});
  }

  Health::Node* node;
  bool abandoned = false;  // The node may still be working on something that is no longer wanted from it.

 private:
  static constexpr std::size_t kNear = 16;

  std::vector<Token> tokens_;
  std::size_t sent_ = 0;
  std::size_t cursor_ = 0;
  std::size_t first_open_ = 0;
};

}  // namespace microtome::flow
