#pragma once

#include <functional>
#include <memory>

#include "catalog/kv.h"

namespace microtome::cluster {

// Fails each request with the error of `gate`, if it gives one. So a caller learns at once that there is no
// catalog, and does not wait for members that do not exist.
class GatedKv final : public catalog::Kv {
 public:
  GatedKv(std::function<Result<>()> gate, std::unique_ptr<catalog::Kv> inner)
      : gate_(std::move(gate)), inner_(std::move(inner)) {}

  Result<std::vector<catalog::Entry>> read(const catalog::Range& range) override {
    MT_TRY(gate_());
    return inner_->read(range);
  }
  Result<std::vector<catalog::Entry>> read_keys(std::span<const std::string> keys) override {
    MT_TRY(gate_());
    return inner_->read_keys(keys);
  }
  Result<std::vector<catalog::Entry>> peek(const catalog::Range& range) override {
    MT_TRY(gate_());
    return inner_->peek(range);
  }
  Result<catalog::Revision> commit(const catalog::Transaction& transaction) override {
    MT_TRY(gate_());
    return inner_->commit(transaction);
  }
  [[nodiscard]] std::uint64_t epoch() const override { return inner_->epoch(); }
  [[nodiscard]] Time quorum_seen_at() const override { return inner_->quorum_seen_at(); }

 private:
  const std::function<Result<>()> gate_;
  const std::unique_ptr<catalog::Kv> inner_;
};

}  // namespace microtome::cluster
