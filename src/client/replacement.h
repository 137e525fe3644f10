// The rule that replacing a scan never loses its scaling, geometry or labels flag unasked.
#pragma once

#include "catalog/directory.h"

namespace microtome::client {

// `given` as it is to be stored in place of `current`, by `options.metadata`. Fails as `invalid` if something
// would be lost, or cannot be kept. The result's attributes are still without `options.tags`.
// An ingest with a `patient_key` inherits the patient's attributes only if `same_patient`.
Result<ScanInfo> in_place_of(const ScanInfo& current, ScanInfo given, const IngestOptions& options,
                             bool same_patient = false);

// Completes `options.stated` for the volume of a user's file, or of a phantom.
void note_what_file_states(const Volume& volume, IngestOptions& options);

// Applies that rule to one ingest. Its commit requires the version that was looked at, so the rule also holds
// for a version that a rival commits meanwhile. The arguments must outlive it.
class Replacement {
 public:
  Replacement(catalog::Directory& directory, const ScanInfo& given, const IngestOptions& options)
      : directory_(directory), given_(given), options_(options) {}

  // What to store, with its levels and tags. It reads the current version if that matters.
  Result<ScanInfo> describe();
  // For PendingIngest::replaces.
  [[nodiscard]] std::optional<std::uint64_t> required_version() const;
  // For PendingIngest::stated.
  [[nodiscard]] std::optional<std::set<std::string>> stated_keys(const Attributes& stored) const;
  // After a commit has failed with `conflict`. Succeeds if a rival's version is now current and `stored` may
  // replace that one too, and then updates its attributes. Otherwise it fails with the reason.
  Result<> follow_rival(const Error& conflict, ScanInfo& stored);

 private:
  catalog::Directory& directory_;
  const ScanInfo& given_;
  const IngestOptions& options_;
  std::optional<std::uint64_t> seen_version_;  // 0 if the name had none. Absent if it was not read.
  std::optional<Attributes> seen_attributes_;
  Volume described_;
};

}  // namespace microtome::client
