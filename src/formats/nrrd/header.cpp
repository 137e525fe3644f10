#include "formats/nrrd/header.h"

#include "formats/text.h"

namespace microtome::formats::nrrd {
namespace {
constexpr std::size_t kMaxHeaderBytes = 8 * kMiB;

bool declares_labels(std::string_view line) {
  const std::string_view key = line.substr(0, line.find(":="));
  return key.size() < line.size() &&
         (line == kLabelsLine ||
          (key.starts_with("Segment") && (key.ends_with("_ID") || key.ends_with("_LabelValue"))) ||
          line.ends_with("Representation:=Binary labelmap") || line.contains("org.mitk.image.multilabel") ||
          key.starts_with("org.mitk.multilabel"));
}
}  // namespace

Result<Header> read_header(const Path& path) {
  const std::string text = first_bytes(path, kMaxHeaderBytes);
  Header header{path};
  // Such a segmentation holds how much of each voxel is covered.
  const bool fractions = text.contains("Representation:=Fractional labelmap");
  for (std::size_t number = 1; header.end < text.size(); ++number) {
    const std::size_t end = std::min(text.find('\n', header.end), text.size());
    const std::string_view line = trim(std::string_view(text).substr(header.end, end - header.end));
    header.end = end + 1;
    if (number == 1) {
      if (line.size() == 8 && line >= "NRRD0001" && line <= "NRRD0005") continue;
      return refuse(path, "does not start with a line from NRRD0001 to NRRD0005");
    }
    if (line.empty()) return header;
    if (header["datafile"] == "LIST" || header["datafile"].starts_with("LIST ")) {
      header.listed_files.emplace_back(line);
      continue;
    }
    const std::size_t colon = line.find(':');
    if (line.starts_with('#')) continue;
    if (line.find(":=") < line.find(": ")) {
      header.labels |= !fractions && declares_labels(line);
      if (line.starts_with("Segment")) header.segments.append(line) += '\n';
      if (line.starts_with(kFramesKey)) header.frames = line.substr(kFramesKey.size());
      continue;
    }
    if (colon == std::string_view::npos)
      return refuse(path, "line {} of its header is not \"field: value\"", number);
    std::string name = lower(line.substr(0, colon));
    std::erase(name, ' ');
    if (!header.fields.try_emplace(name, trim(line.substr(colon + 1))).second) {
      return refuse(path, "line {} of its header repeats a field", number);
    }
  }
  if (header["datafile"].empty() || text.size() == kMaxHeaderBytes) {
    return refuse(path, "is truncated: its header has no end, and names no data file");
  }
  return header;
}

}  // namespace microtome::formats::nrrd
