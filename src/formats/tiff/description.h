// What writers say in a TIFF of how its pages are arranged, and of their scale.
#pragma once

#include <cmath>

#include "formats/reader.h"
#include "formats/tiff/page.h"

namespace microtome::formats::tiff {

// An axis along which the pages run.
struct PageAxis {
  std::int64_t size = 1;
  std::int64_t stride = 1;
};

using Sizes = std::vector<std::pair<char, std::int64_t>>;  // Axes' letters with their sizes, fastest first.

struct Arrangement {
  static constexpr std::int64_t kAbsent = -1;  // The number of a page that was never taken.

  struct Page {
    std::string file;  // Another file in the same folder, or empty.
    std::int64_t number = 0;

    auto operator<=>(const Page&) const = default;
  };

  PageAxis z;
  PageAxis time;
  PageAxis channel;
  std::int64_t pages = 1;    // As claimed. The file may have fewer.
  bool counted = true;       // If not, nothing claims a number, and the pages that were found are depth.
  bool contiguous = false;   // The other pages may follow the first one's pixels, with no directories.
  std::vector<Page> listed;  // If not empty, the page that holds each of the places above.
  std::map<std::string, std::string> uuids;  // Those that the other files must have.
  Sizes array;  // If not empty, the pages are not planes, and these are all the axes of the file.
  bool images_elsewhere = false;        // The description also has images that lie wholly in other files.
  std::optional<std::int64_t> own_z{};  // The first slice of this file, if it is one of a set.
  bool hints_at_more = false;           // What is taken for depth may also hold channels or time points.
  bool thumbnails_count = false;        // The numbers in `listed` count every directory.
  std::vector<double> times_s{};
  double time_step_s = NAN;
  std::vector<ChannelInfo> channel_info{};

  [[nodiscard]] Page page_at(std::int64_t place) const {
    return listed.empty() ? Page{"", place} : listed[place];
  }
};

// Also fills in the volume's source, spacing and scaling. Without a known description, pages are depth.
// With no `opening` it takes a file's first image, and lists no pages.
Result<Arrangement> read_description(const Opening* opening, const Contents& contents, Volume& volume);

// Whether a file may be the one that an OME description knows by this UUID.
bool answers_to(const Contents& contents, std::string_view uuid);

// The files of such a run are one input, whichever is opened.
bool is_ndtiff(const Path& path);

// The files beside an OME companion file that it names.
std::vector<Path> files_of_companion(const Path& companion);

// The rest is for the readers of each kind of description.
Result<Arrangement> read_ome(const Opening* opening, const Contents& contents, Volume& volume);
Result<std::optional<Arrangement>> read_microscope(const Contents& contents, Volume& volume);
Result<std::optional<Arrangement>> read_micro_manager(const Opening* opening, const Contents& contents,
                                                      Volume& volume);

// For the axes Z, T and C.
Result<Arrangement> arrange(const Path& path, const Sizes& sizes);
// Takes zero or NaN for unknown.
void set_known_spacing(const Vec3& spacing_mm, Volume& volume);
// The text between `opening` and the next of `closing`.
std::string_view between(std::string_view text, std::string_view opening, std::string_view closing);
// Zero if there is text, but no number.
std::int64_t count_in(std::string_view text, std::int64_t otherwise);

}  // namespace microtome::formats::tiff
