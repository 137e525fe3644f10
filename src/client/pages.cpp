#include <algorithm>

#include "microtome/client.h"

namespace microtome {

bool add_page(std::vector<ScanInfo>& scans, ScanPage page, ListOptions& options) {
  for (const auto& [name, rows] : page.revised) {
    const auto old = std::ranges::equal_range(scans, name, {}, &ScanInfo::name);
    scans.insert(scans.erase(old.begin(), old.end()), rows.begin(), rows.end());
  }
  options.mark = page.mark;
  if (page.scans.empty()) return false;
  options.after = page.scans.back().name;
  std::ranges::move(page.scans, std::back_inserter(scans));
  return page.more;
}

}  // namespace microtome
