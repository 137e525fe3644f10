// Finds studies and series in the catalog, with one user's rights.
#pragma once

#include "gateway/call.h"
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
  using List = std::function<Result<Json>(const ListOptions&)>;  // As User::list.

  Finder(List list, Names& names, const Request& request);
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
  // The next page, with the scans that a rename has brought to the pages before it.
  [[nodiscard]] Result<ScanPage> next_page(ListOptions& options) const;
  [[nodiscard]] Result<Study> own_study(const std::string& uid, const std::string& prefix) const;
  using Studies = std::map<std::string, Study>;  // By UID.
  // Those of the first of these UIDs, as many as one search can name. It takes them from the list.
  [[nodiscard]] Result<Studies> next_studies(std::span<const std::string>& uids) const;
  [[nodiscard]] Result<> in_time() const;
  void note(const Series& series) const;

  List list_;
  std::string token_;
  Names* names_;
  std::string site_;
  std::stop_token stop_;
  Time deadline_;
};

}  // namespace microtome::gateway::dicomweb
