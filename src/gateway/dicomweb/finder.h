// Finds studies and series in the catalog, with one user's rights.
#pragma once

#include "gateway/api.h"
#include "gateway/dicomweb/query.h"
#include "gateway/dicomweb/series.h"

namespace microtome::gateway::dicomweb {

using Study = std::vector<Series>;

// What a path names. The later UIDs may be empty, and so may all.
struct Target {
  std::string study;
  std::string series;
  std::string instance;
};

// Its calls block. It may outlive the request, and then soon fails.
class Finder {
 public:
  explicit Finder(const Call& call);

  [[nodiscard]] Time deadline() const { return deadline_; }
  // Empty if the user sees no scan of it.
  [[nodiscard]] Result<Study> study(const std::string& uid) const;
  // Results are in the order of their scans' names.
  [[nodiscard]] Result<Reply> search(const Target& within, Level level, const Query& query) const;

 private:
  // `visit` returns whether it wants more.
  using Visit = std::function<bool(const Study&)>;
  [[nodiscard]] Result<> each_study(const Query& query, const Visit& visit) const;
  [[nodiscard]] Result<ScanPage> next_page(ListOptions& options) const;
  [[nodiscard]] Result<> in_time() const;
  void note(const Series& series) const;

  std::shared_ptr<User> user_;
  Names* names_;
  std::string site_;
  std::stop_token stop_;
  Time deadline_;
};

}  // namespace microtome::gateway::dicomweb
