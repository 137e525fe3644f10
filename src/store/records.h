// A small file beside a version's segments that says what the version is. The store does not interpret it.
//
// A node may have one for every scan, so unlike notes they are not read at the start. Whatever must be known
// without reading goes in the tag, which is part of the file's name.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace microtome::store {

// Every method may block. Calls about one version must not overlap.
class Records {
 public:
  struct Name {
    VersionId version = 0;
    std::string tag;  // Letters, digits and hyphens.
  };

  virtual ~Records() = default;

  // Syncs the record on up to two of the disks that hold the version's segments. Fails as `not_found` if
  // there are none.
  virtual Result<> put(const Name& name, const std::string& text) = 0;
  // The same, but on any disks, even full ones, if there are none.
  virtual Result<> put_anywhere(const Name& name, const std::string& text) = 0;
  virtual Result<std::string> read(const Name& name) = 0;
  virtual Result<> remove(const Name& name) = 0;
  // One entry for each copy that is not known to be bad. A disk that cannot be listed is left out.
  virtual std::vector<Name> list() = 0;
};

}  // namespace microtome::store
