// Storing the volumes of one item of an archive, unless the cluster has them.
#pragma once

#include <condition_variable>
#include <mutex>

#include "catalog/directory.h"
#include "formats/archive.h"
#include "formats/open.h"
#include "import/archive.h"
#include "import/zip_parts.h"
#include "microtome/client.h"

namespace microtome::import {

// The cluster to import into.
struct Cluster {
  Client& client;
  catalog::Directory& directory;
};

struct Settings {
  Path root;
  std::string name_template;   // Empty for the usual names.
  std::string start_of_names;  // Of the usual ones.
  Attributes tags;
  formats::OpenOptions open;
  bool replace_changed = false;  // Other voxels at a scan's path become its next version.
  bool deletes_files = false;    // As with --remove-after-s.
  std::size_t jobs = 1;
  std::size_t memory_bytes = 0;  // For all jobs together.
  std::stop_token stop;

  [[nodiscard]] Archive archive_at(const Path& folder) const {
    return {folder, open.depth == formats::DepthAxis::files};
  }
};

// What became of one volume.
struct Outcome {
  enum class Kind : std::uint8_t { imported, skipped, failed, ignored, waiting };

  Kind kind = Kind::failed;
  std::string path;
  std::string series{};  // The id that `ingest --series` takes, if it has one.
  std::string name{};    // These two are of the scan that holds it, if one does.
  std::uint64_t version = 0;
  bool removed = false;       // It was skipped because `name` once held it. No version does now.
  bool or_a_sibling = false;  // With `removed`: that scan may have held another volume of its series.
  bool resembles_it = false;  // With that: this volume has its voxels.
  bool unlike_it = false;     // Or it is known not to have them.
  bool verified = false;      // The files were read whole just now, and that version has their voxels.
  Error reason{};             // Unless a scan holds it.
  std::vector<std::string> doubts{};
  std::vector<Path> files{};  // That the volume rests on. For zip files it is those, in order.
  // If it is of a DICOM series in zip files, which further zip files may complete: its key in
  // Contents::items.
  std::string zipped_series{};
  bool put_off = false;  // With `waiting`: for one of the reasons in Importer::Manner.
};

Outcome failure(const std::string& path, const Error& error);

// If a volume was put off, its item will be tried again, so this keeps only the outcomes that will not recur.
bool drop_if_put_off(std::vector<Outcome>& outcomes);

// Thread-safe.
class Importer {
 public:
  Importer(const Cluster& cluster, const Settings& settings)
      : cluster_(cluster), settings_(settings), free_bytes_(settings.memory_bytes) {}

  struct Manner {
    bool waits = false;     // A volume that seems incomplete is left `waiting`.
    bool verifies = false;  // A volume is skipped only once its voxels have been compared.
    // These two put a volume off. One would be a further scan of its series, which other zip files may join
    // to the first. The other would replace a scan whose file may yet be found at another path.
    bool may_be_part = false;
    bool others_pending = false;
  };

  // `progress` is given the fraction of the item that is done. A zip file's part of a series that other zip
  // files have more of gives no outcome here, but is left to one of `zip_sets`.
  std::vector<Outcome> store(const Item& item, Manner manner, const std::function<void(double)>& progress);

  // Call it for each survey. A series' part that is in no zip file is then put off if one of `zip_sets` has
  // it.
  void note_survey(const Contents& contents) { zip_parts_.note_unzipped(contents); }
  std::vector<ZipSet> zip_sets() { return zip_parts_.sets(); }
  std::vector<Outcome> store(const ZipSet& set, Manner manner);

 private:
  class Job;
  class Credit;

  using Folders = std::vector<std::shared_ptr<const formats::Unpacked>>;

  // Waits for room, if other zip files hold it.
  Result<Folders> unpack(const std::vector<std::string>& zips);
  std::vector<Outcome> with_unpacked(const std::vector<std::string>& zips,
                                     const std::function<Result<std::vector<Outcome>>(const Folders&)>& use);
  Result<std::vector<Outcome>> store_zip(const Item& zip, const formats::Unpacked& unpacked, Manner manner,
                                         const std::function<void(double)>& progress);
  std::vector<Outcome> store_member(const std::string& key, const ZipPart& part, Manner manner,
                                    const std::function<void(double)>& progress);
  Result<std::vector<Outcome>> store_set(const ZipSet& set, const Folders& folders, Manner manner);
  bool belong_together(const std::vector<ZipPart>& zipped, const ZipPart& unzipped);
  std::vector<Outcome> store_parts(const std::string& key, const std::vector<ZipPart>& parts, Manner manner,
                                   const std::function<void(double)>& progress);

  const Cluster cluster_;
  const Settings& settings_;
  std::mutex turn_;  // Held while waiting for memory, so that small scans do not starve a large one.
  ZipParts zip_parts_;
  std::mutex unpacking_;
  std::mutex mutex_;
  std::condition_variable returned_;
  std::size_t free_bytes_;
  std::set<std::string> stray_ids_;  // Every Filing::stray_id so far.
  std::size_t unpacked_ = 0;         // The jobs whose zip files take up room now.
};

}  // namespace microtome::import
