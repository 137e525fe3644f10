// An order with long parameters, such as a curve, crosses a connection once. The job's later asks name the
// ask that brought it.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/frames.h"

namespace microtome::wire {

inline constexpr std::string_view kRecall = "recall";

inline bool is_long(const Order& order) { return order.parameters.size() > 2 * kKiB; }

// Stands for `order`, which that ask has taken to the node.
inline Order recall_of(const Order& order, std::uint32_t ask) {
  Order brief = order;
  brief.operation = kRecall;
  brief.parameters = text_of(std::as_bytes(std::span(&ask, 1)));
  return brief;
}

// The latest long orders of one session.
class LongOrders {
 public:
  // Notes a long order, or puts one in the place of its recall. If it has been forgotten, this fails as
  // `overloaded`, upon which a client repeats the ask in full.
  Result<> resolve(std::uint32_t ask, Order& order) {
    if (order.operation == kRecall) {
      const auto first_ask = ByteReader(bytes_of(order.parameters)).get<std::uint32_t>();
      const auto found = std::ranges::find(kept_, first_ask, &Kept::ask);
      if (found == kept_.end()) return fail(Code::overloaded, "a node no longer has the order of this ask");
      order.operation = found->operation;
      order.parameters = found->parameters;
    } else if (is_long(order)) {
      std::erase_if(kept_, [&](const Kept& each) { return each.ask == ask; });
      if (kept_.size() == kMostKept) kept_.erase(kept_.begin());
      kept_.push_back({ask, order.operation, order.parameters});
    }
    return {};
  }

 private:
  static constexpr std::size_t kMostKept = 4;

  struct Kept {
    std::uint32_t ask = 0;
    std::string operation;
    std::string parameters;
  };

  std::vector<Kept> kept_;  // Oldest first.
};

}  // namespace microtome::wire
