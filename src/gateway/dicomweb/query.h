// The parameters of a search (QIDO-RS, PS3.18, 8.3.4).
#pragma once

#include "gateway/dicomweb/data_set.h"
#include "gateway/params.h"

namespace microtome::gateway::dicomweb {

enum class Level : std::uint8_t { study, series, instance };

class Query {
 public:
  // Fails as `invalid` for a key that a search for `level` cannot match by.
  static Result<Query> parse(Params& params, Level level);

  // Whether the keys of that level hold.
  [[nodiscard]] bool takes(Level level, const DataSet& attributes) const;
  // Whether the keys of a study hold that need only one of its series.
  [[nodiscard]] bool may_take(const DataSet& attributes) const;
  // Conditions as in ListOptions. They hold for every scan that matches, and may for others.
  [[nodiscard]] const std::vector<std::string>& where() const { return where_; }

  std::uint32_t offset = 0;
  std::uint32_t limit = 0;

 private:
  struct Match {
    Tag tag;
    Level level;
    std::vector<std::string> choices;

    [[nodiscard]] bool holds(const DataSet& attributes) const;
  };

  std::vector<Match> matches_;
  std::vector<std::string> where_;
};

}  // namespace microtome::gateway::dicomweb
