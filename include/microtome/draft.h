#pragma once

#include "microtome/client.h"

namespace microtome {

// The next version of a scan, written box by box. Nobody sees it before `commit`. Where boxes overlap, the
// one that was saved last counts. It is for one thread at a time, and its client must outlive it.
class ScanDraft {
 public:
  // Starts as `scan`'s version. The commit stores only the extents that were written to, and fails as
  // `conflict` unless that version is still current.
  static std::unique_ptr<ScanDraft> edit(Client& client, const ScanInfo& scan);
  // Starts with every voxel 0. The commit is an ingest, and needs `replace` if the name is in use. Drafts
  // with the same name, volume and `fingerprint`, unless that is empty, are one draft, so an upload can
  // resume.
  static Result<std::unique_ptr<ScanDraft>> blank(Client& client, const std::string& name,
                                                  const Volume& volume, bool replace = false,
                                                  const std::string& fingerprint = {});
  // A draft that another process has saved. Fails as `conflict` once it has ended.
  static Result<std::unique_ptr<ScanDraft>> join(Client& client, const std::string& name,
                                                 const std::string& id, const std::stop_token& stop = {});

  virtual ~ScanDraft() = default;  // What was saved stays for a day, or as the cluster's settings say.

  [[nodiscard]] virtual const Volume& volume() const = 0;
  // The boxes that anyone had saved when this object last joined or saved.
  [[nodiscard]] virtual std::vector<Box> saved_boxes() const = 0;

  // Takes a copy of the dense voxels. It saves by itself once it holds 256 MiB.
  virtual Result<> write(const Box& box, std::span<const std::byte> voxels,
                         const std::stop_token& stop = {}) = 0;
  // Syncs what was written on two nodes, where any process can commit it. Returns the id for `join`.
  // Fails as `conflict` once a commit has begun.
  virtual Result<std::string> save(const std::stop_token& stop = {}) = 0;
  // Commits all that anyone has saved, and what was written here. An edit takes only the TransferOptions.
  virtual Result<ScanInfo> commit(const IngestOptions& options = {}) = 0;
  // Frees what anyone has saved.
  virtual Result<> discard(const std::stop_token& stop = {}) = 0;
};

}  // namespace microtome
