// One frame of a version of a scan as a DICOM series, with one image for each z plane.
#pragma once

#include "gateway/dicomweb/data_set.h"

namespace microtome::gateway::dicomweb {

// That of the source, or else one of the scan's own.
std::string study_uid_of(const ScanInfo& scan);
bool names_its_study(const ScanInfo& scan);
bool may_be_own_study(std::string_view study_uid);

class Series {
 public:
  // One for each frame. Given a UID, only the one that may have it.
  static std::vector<Series> of(ScanInfo scan, std::string_view uid = {});

  [[nodiscard]] const ScanInfo& scan() const { return *scan_; }
  [[nodiscard]] FrameIndex frame() const { return frame_; }
  // It is never that of the source, or of other voxels. It does not depend on the scan's name or version.
  [[nodiscard]] const std::string& uid() const { return uid_; }
  [[nodiscard]] const std::string& study_uid() const { return study_uid_; }
  [[nodiscard]] std::uint32_t planes() const { return scan_->volume.dims[2]; }
  [[nodiscard]] std::size_t plane_bytes() const;
  [[nodiscard]] std::string instance_uid(std::uint32_t plane) const;
  [[nodiscard]] std::optional<std::uint32_t> plane_of(std::string_view instance_uid) const;
  [[nodiscard]] std::string study_url(std::string_view site) const;
  [[nodiscard]] std::string url(std::string_view site) const { return study_url(site) + "/series/" + uid_; }
  [[nodiscard]] std::string url(std::string_view site, std::uint32_t plane) const {
    return url(site) + "/instances/" + instance_uid(plane);
  }

  // Fails as `invalid` if its planes are too many or too large to be sent as images.
  [[nodiscard]] Result<> check_size() const;

  // It names the patient only if the scan's attributes do, which the nodes decide for each reader.
  [[nodiscard]] DataSet study_attributes() const;
  [[nodiscard]] DataSet series_attributes() const;
  // All that its images share, with those two.
  [[nodiscard]] DataSet image_attributes() const;
  // Sets the attributes by which an image differs from the others.
  void place(DataSet& image, std::uint32_t plane) const;
  [[nodiscard]] Tag pixel_tag() const;

 private:
  Series(std::shared_ptr<const ScanInfo> scan, std::uint32_t frame, std::string study_uid, std::string uid);

  std::shared_ptr<const ScanInfo> scan_;
  FrameIndex frame_;
  std::string study_uid_;
  std::string uid_;
};

}  // namespace microtome::gateway::dicomweb
