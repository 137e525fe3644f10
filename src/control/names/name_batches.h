// Reads names for many jobs at once.
#pragma once

#include "control/kv/batcher.h"
#include "control/names/names.h"
#include "control/names/witnesses.h"

namespace microtome::control {

// The jobs that read at about the same time share one trip to the catalog, and one call to each witness.
// Thread-safe. It is defined in names.cpp.
class NameBatches {
 public:
  explicit NameBatches(const Context& context);

  // The same context, in which `read_name` may first wait some milliseconds for company.
  [[nodiscard]] const Context& context() const { return batched_; }
  Result<ScanRow> read(const std::string& name);

 private:
  // A row, and what its witnesses said after it had been read.
  using Sighting = std::pair<ScanRow, Inquiry>;

  static Result<std::vector<Result<Sighting>>> sight(const Context& context,
                                                     std::span<const std::string> names);

  const Context& context_;
  Context batched_;
  Batcher<std::string, Result<Sighting>> batcher_;
};

}  // namespace microtome::control
