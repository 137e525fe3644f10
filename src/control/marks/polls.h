// Answers a reader who follows a scan's marks, if nothing has changed. Reading a book takes three turns at
// the catalog and two inquiries of witnesses, and this takes one turn. journal/polling-for-marks.md has the
// figures.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "catalog/marks.h"
#include "control/context.h"

namespace microtome::control {

// Thread-safe.
class MarkPolls {
 public:
  using Revisions = std::map<std::string, catalog::Revision>;  // By key. One that does not exist has 0.

  // A page, and rows of which any change to the scan or to its marks writes at least one.
  struct Reading {
    catalog::MarkPage page;
    Revisions rows;
  };

  // The page after the cursor. It calls `read` unless that cursor ended the scan's last reading, whose rows
  // are as they were, in a catalog that has not been put back or rebuilt since.
  Result<catalog::MarkPage> page(const Context& context, const std::string& name, const std::string& cursor,
                                 const std::function<Result<Reading>()>& read);

 private:
  struct Known : Reading {
    std::uint64_t epoch = 0;  // See Kv::epoch.
  };

  std::optional<Known> recall(const std::string& name, const std::string& cursor);
  void keep(const std::string& name, Known known);

  std::mutex mutex_;
  std::map<std::string, Known> known_;
};

}  // namespace microtome::control
