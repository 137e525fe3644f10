// A DICOM file, or a folder of them at any depth.
#include <cmath>
#include <mutex>
#include <set>

#include "base/heap.h"
#include "base/label_table.h"
#include "base/parallel.h"
#include "formats/dicom/description.h"
#include "formats/dicom/inflated.h"
#include "formats/dicom/palette.h"
#include "formats/dicom/series.h"
#include "formats/dicom/uptake.h"
#include "formats/paths.h"

namespace microtome::formats {
namespace {

using dicom::Doubts;
using dicom::Frame;
using dicom::PlaneMix;
using dicom::Stack;
using dicom::Tag;

bool named_as_dicom(const Path& path) { return has_extension(path, ".dcm") || has_extension(path, ".ima"); }

Result<std::vector<Path>> files_in(const Path& path) {
  if (is_folder(path)) return list_files(path, Depth::with_subfolders);
  if (lower(path.filename().native()) == "dicomdir")
    return list_files(path.parent_path() / ".", Depth::with_subfolders);
  return std::vector{path};
}

// What an interrupted copy leaves: nothing, or the start of a preamble. Programs leave empty markers too.
bool is_blank_copy(const Path& path) {
  const auto markers = split("lockfile lock version done complete finished ready success");
  if (std::ranges::count(markers, lower(trim(path.filename().native(), "_"))) > 0) return false;
  std::error_code ignored;
  return is_regular_file(path, ignored) && !path.filename().native().starts_with('.') &&
         first_bytes(path, 256).find_first_not_of(std::string_view("\0DIC", 4)) == std::string::npos;
}

// All numbers, as at the end of CT.1.2.3.104, count as one extension.
Path extension_of(const Path& path) {
  const std::string extension = lower(path.extension().native());
  return !extension.empty() && trim(extension, ".0123456789").empty() ? ".0" : extension;
}

using Counts = std::map<std::string, std::size_t>;

// How many images an index lists for each series UID. Writers put a series' images right after it.
Counts indexed_images(const dicom::Elements& index) {
  Counts counts;
  std::string series;
  for (const dicom::Attributes& item : index.list(Tag::directory_records)) {
    const dicom::Lookup record(index, item);
    if (record.text(Tag::record_type) == "SERIES") {
      if (!series.empty() && !counts.contains(series)) return {};  // This writer does not.
      series = record.text(Tag::series_uid);
    }
    if (record.text(Tag::record_type) == "IMAGE" && !series.empty()) ++counts[series];
  }
  return counts;
}

struct File {
  Stamp stamp = 0;
  std::string media_class;
  std::string series_uid;
  Result<std::vector<Frame>> frames;  // An error if the file is whole, but its header cannot be used.
  Counts indexed;
};

Result<File> read_header(const Path& path, const OpenOptions& options) {
  Watch watch;
  watch.add(path);
  File file{watch.stamp()};
  if (!dicom::looks_like_dicom(path)) {
    // A file that could not be read may be a slice.
    if (std::error_code error; is_regular_file(path, error) || error) {
      MT_TRY(InputFile::open(path));
      MT_TRY(watch.check_reads());
    }
    if (named_as_dicom(path)) return refuse(path, "is damaged or is not DICOM");
    return file;
  }
  dicom::Elements elements = MT_TRY(dicom::read_elements(path));
  file.media_class = elements.top[Tag::media_class];
  file.series_uid = elements.top[Tag::series_uid];
  file.indexed = indexed_images(elements);
  if (!elements.pixels.empty()) file.frames = dicom::frames_of(elements, options);
  return file;
}

using Stamps = std::map<std::string, Stamp>;  // By path.

// The sizes are measured, and include the copies that sorting makes.
Result<> check_headers_fit(const Opening& opening, const std::vector<Path>& paths, std::size_t frames) {
  const std::size_t file_bytes = paths.empty() ? 0 : 1200 + (3 * bytes_to_list(paths.back()));
  const std::size_t bytes =
      (paths.size() * file_bytes) + (std::max(frames, paths.size()) * 6 * sizeof(Frame));
  return check_files_fit(opening.path, paths.size(), bytes, opening.options.memory_bytes);
}

// What a folder held when it was opened.
struct Listing {
  Stamps with_images;
  Stamps others;
  std::set<std::string> image_classes;
  std::set<Path> image_extensions;

  [[nodiscard]] bool has_judged(const Path& file) const {
    const auto other = others.find(file);
    return with_images.contains(file) ||
           (other != others.end() && other->second == stamp_of(file).value_or(0));
  }

  [[nodiscard]] bool may_be_blank_image(const Path& file) const {
    return image_extensions.contains(extension_of(file)) && is_blank_copy(file);
  }
};

struct Contents {
  Listing listing;
  std::vector<Frame> frames;
  std::size_t other_files = 0;
  std::map<std::string, Error> faults;  // By series UID.
  Counts indexed;
};

// Any damaged file fails the whole: it might be the first or last slice, which no gap would give away.
Result<Contents> read_headers(const Opening& opening) {
  const Path& path = opening.path;
  const OpenOptions& options = opening.options;
  const std::vector<Path> paths = options.files.empty() ? MT_TRY(files_in(path)) : options.files;
  MT_TRY(check_headers_fit(opening, paths, 0));
  std::atomic<std::size_t> frames = 0;
  std::vector<File> files(paths.size());
  MT_TRY(parallel_for(paths.size(), options.threads, [&](std::size_t i) -> Result<> {
    files[i] = MT_TRY(read_header(paths[i], options));
    return check_headers_fit(opening, paths, frames += files[i].frames ? files[i].frames->size() : 0);
  }));
  Contents contents;
  Listing& listing = contents.listing;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!files[i].frames || files[i].frames->empty()) continue;
    if (!files[i].media_class.empty()) listing.image_classes.insert(files[i].media_class);
    listing.image_extensions.insert(extension_of(paths[i]));
  }
  contents.frames.reserve(frames);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    File file = std::move(files[i]);
    (file.frames && file.frames->empty() ? listing.others : listing.with_images)[paths[i]] = file.stamp;
    contents.indexed.merge(file.indexed);
    if (!file.frames) {
      contents.faults.emplace(file.series_uid, file.frames.error());
    } else if (!file.frames->empty()) {
      std::ranges::move(*file.frames, std::back_inserter(contents.frames));
    } else if (listing.image_classes.contains(file.media_class)) {
      return refuse(paths[i], "is truncated: it is an image with no pixels");
    } else if (listing.may_be_blank_image(paths[i])) {
      return refuse(paths[i], "is empty, and may be a slice that was not copied; remove it if it is not");
    } else if (file.media_class != dicom::kIndexClass) {
      ++contents.other_files;
    }
  }
  if (contents.frames.empty() && contents.faults.empty()) return refuse(path, "holds no DICOM image");
  return contents;
}

bool is_within(const Path& file, const Path& folder) {
  return file.native().starts_with((folder / "").native());
}

// Whether a file is an image of the series, or may become one when it has been written to its end. One that
// has no Series UID yet is suspected only within `home`, the folder of the series.
bool may_belong(const Path& file, const Listing& listing, const std::string& series_uid, const Path& home) {
  std::error_code ignored;
  // The file may be growing, so this is asked first.
  const bool begun =
      (named_as_dicom(file) && is_regular_file(file, ignored)) || listing.may_be_blank_image(file);
  if (!dicom::looks_like_dicom(file)) return begun && is_within(file, home);
  dicom::Elements elements = dicom::read_sound_elements(file);
  const std::string& uid = elements.top[Tag::series_uid];
  if (!elements.pixels.empty()) return uid == series_uid;
  // Zeros that have yet to be overwritten may cut either UID short.
  const std::string& media_class = elements.top[Tag::media_class];
  const bool is_image =
      media_class.empty() || std::ranges::any_of(listing.image_classes, [&](const std::string& known) {
        return known.starts_with(media_class);
      });
  return is_image && (uid.empty() ? is_within(file, home) : series_uid.starts_with(uid));
}

// Other series may come and go while one is read, but a new file of this one means that it was not all there.
Result<> check_nothing_arrived(const Path& path, const Listing& listing, const std::vector<Frame>& slices) {
  Path home = slices[0].path().parent_path();
  for (const Frame& slice : slices) {
    while (!is_within(slice.path(), home)) home = home.parent_path();
  }
  for (const Path& file : MT_TRY(files_in(path))) {
    if (listing.has_judged(file)) continue;
    if (may_belong(file, listing, slices[0].image->series_uid, home)) return refuse_changed(file);
  }
  return {};
}

// The same where the caller chose the files. It may have missed one that is too short to name its series.
Result<> check_none_beside(const Listing& listing, const std::vector<Frame>& slices,
                           const decltype(OpenOptions::unjudged)& unjudged) {
  std::set<Path> folders;
  for (const Frame& slice : slices) folders.insert(slice.path().parent_path());
  for (const Path& folder : folders) {
    for (const Path& file : MT_TRY(unjudged ? unjudged(folder) : list_files(folder, Depth::folder_only))) {
      if (listing.has_judged(file)) continue;
      if (may_belong(file, listing, slices[0].image->series_uid, folder))
        return refuse(file, "is half written or has just arrived, so the series beside it may be incomplete");
    }
  }
  return {};
}

// For --depth time. The frames of each position become slices that have an order, and no place.
void exchange_time_and_depth(Stack& stack) {
  // The files' own numbers are kept if they can show that one is missing.
  const bool numbered = stack.positions.size() == 1 && stack.first().rank != stack.positions[0].back().rank;
  std::vector<std::vector<Frame>> depths(stack.positions[0].size());
  for (std::vector<Frame>& moments : stack.positions) {
    for (std::size_t i = 0; i < moments.size(); ++i) {
      Frame& frame = depths[i].emplace_back(std::move(moments[i]));
      frame.position.reset();
      if (!numbered) frame.rank = static_cast<double>(i);
      if (stack.positions.size() > 1) frame.stated_gap.reset();
    }
  }
  stack.positions = std::move(depths);
}

// The slices of the time points that the options take, one time point after another.
Result<std::vector<Frame>> choose_moments(const Opening& opening, Stack stack, Volume& volume) {
  MT_TRY(dicom::align_moments(opening, stack, volume));
  const std::int64_t times = std::ssize(stack.positions[0]);
  if (times == 1 && !is_placed(stack.first()) && opening.options.order == Order::falling)
    std::ranges::reverse(stack.positions);
  if (moves_depth(opening, times, 1)) exchange_time_and_depth(stack);
  volume.dims[2] = stack.positions.size();
  const FrameIndex choice = MT_TRY(choose(opening, std::ssize(stack.positions[0]), 1, volume));
  std::vector<Frame> slices;
  slices.reserve(stack.positions.size() * volume.time_points);
  for (std::uint32_t time = choice.time; time < choice.time + volume.time_points; ++time) {
    for (std::vector<Frame>& moments : stack.positions) slices.push_back(std::move(moments[time]));
  }
  return slices;
}

Result<> check_one_study(const Path& path, const std::vector<Frame>& slices, Volume& volume) {
  std::set<std::size_t> studies;
  for (const Frame& slice : slices) studies.insert(slice.image->study);
  if (studies.size() == 1) return {};
  if (studies.size() < slices.size())
    return refuse(path, "{} studies share one Series UID: keep each in its own folder", studies.size());
  volume.doubts.emplace_back("each slice has its own Study UID, as some anonymisers leave them");
  return {};
}

// Decides the sample type. Slices that have a table, or differ in type or scaling, are read as real values.
Result<> describe_values(const std::vector<Frame>& slices, Reader& reader) {
  const Frame& first = slices.front();
  const dicom::Scaling& scaling = first.scaling;
  Volume& volume = reader.volume;
  const Sample sample = MT_TRY(stored_sample(*first.image));
  Doubts doubts;
  volume.unit = scaling.unit;
  for (const Frame& slice : slices) {
    reader.computed |= MT_TRY(stored_sample(*slice.image)) != sample ||
                       slice.scaling.slope != scaling.slope || slice.scaling.intercept != scaling.intercept ||
                       slice.scaling.table.has_value();
    if (slice.scaling.unit != scaling.unit) {
      volume.unit.reset();
      doubts.emplace("the slices do not all name the same unit");
    }
    doubts.insert(slice.image->doubts.begin(), slice.image->doubts.end());
    if (is_lossy(*slice.image)) doubts.emplace("the transfer syntax allows lossy compression");
    if (slice.image->inverted != first.image->inverted) {
      return refuse(slice.path(), "only one of it and {} is MONOCHROME1 or INVERSE", first.name());
    }
  }
  if (!reader.computed && scaling.slope == 0) return refuse(first.path(), "its Rescale Slope is zero");
  volume.window = window_of(slices[slices.size() / 2], doubts);
  volume.doubts.insert(volume.doubts.end(), doubts.begin(), doubts.end());
  reader.computed &= sample != Sample::rgb8;
  reader.sample = reader.computed ? Sample::float64 : sample;
  if (sample == Sample::rgb8) return {};
  volume.inverted = first.image->inverted;
  volume.labels = first.image->labels;
  // A binary segmentation is a mask for each segment, and a label map has the segments' numbers.
  LabelTable segments = first.image->segments;
  if (first.segment > 0) segments = {{1, segments[std::llround(first.segment)]}};
  keep_label_table(volume, std::move(segments));
  if (reader.computed) {
    volume.doubts.emplace_back(scaling.table
                                   ? "a lookup table was applied, so real values are stored"
                                   : "the slices have different scalings, so real values are stored");
  } else {
    volume.slope = scaling.slope;
    volume.intercept = scaling.intercept;
  }
  return {};
}

// Indices are kept if they are labels, or show what their palette does. Otherwise its colours are stored.
Result<> apply_palette(const Opening& opening, const std::vector<Frame>& slices, Reader& reader) {
  const auto is_indexed = [](const Frame& slice) { return slice.image->photometric == "PALETTE COLOR"; };
  Volume& volume = reader.volume;
  if (volume.labels || opening.options.labels || std::ranges::none_of(slices, is_indexed)) return {};
  const dicom::Shades shades = MT_TRY(shades_of(slices));
  volume.inverted = shades == dicom::Shades::falling;
  if (shades != dicom::Shades::colours) return {};
  reader.sample = Sample::rgb8;
  reader.computed = false;
  volume = {.source = volume.source, .doubts = volume.doubts};
  volume.doubts.emplace_back("the palette's colours are stored; --labels would keep its indices");
  return {};
}

Result<> decode_real(const Frame& frame, std::span<std::byte> out, Doubts& doubts) {
  const Sample sample = MT_TRY(stored_sample(*frame.image));
  const std::size_t count = out.size() / sizeof(double);
  Bytes stored(count * sample_bytes(sample));
  MT_TRY(decode_frame(frame, stored.span(), doubts));
  visit(sample, [&, scaling = frame.scaling]<class T>(T) {
    for (std::size_t i = 0; i < count; ++i) {
      store(out.data(), i, scaling(static_cast<double>(load<T>(stored.data(), i))));
    }
  });
  return {};
}

template <class T>
void blend(std::span<std::byte> plane, ByteView next, double weight) {
  for (std::size_t i = 0; i < plane.size() / sizeof(T); ++i) {
    const double value = std::lerp(static_cast<double>(load<T>(plane.data(), i)),
                                   static_cast<double>(load<T>(next.data(), i)), weight);
    store(plane.data(), i, static_cast<T>(std::is_integral_v<T> ? std::nearbyint(value) : value));
  }
}

// Thread-safe.
struct Planes {
  std::vector<Frame> slices;
  std::vector<PlaneMix> mixes;
  Sample sample;
  decltype(&decode_real) decode;
  std::mutex mutex;
  Doubts doubts;

  Result<> read(std::uint32_t z, std::span<std::byte> plane) {
    const PlaneMix& mix = mixes[z];
    if (mix.empty) {
      std::ranges::fill(plane, std::byte{});
      return {};
    }
    Doubts found;
    MT_TRY(decode(slices[mix.below], plane, found));
    if (mix.weight != 0) {
      Bytes next(plane.size());
      MT_TRY(decode(slices[mix.below + 1], next.span(), found));
      visit(sample, [&]<class T>(T) { blend<T>(plane, next.view(), mix.weight); });
    }
    const std::scoped_lock lock(mutex);
    doubts.merge(found);
    return {};
  }
};

Result<> read_planes(const Opening& opening, Listing listing, std::vector<Frame> slices,
                     std::vector<PlaneMix> mixes, Reader& reader) {
  for (const Frame& slice : slices) opening.watch.add(slice.path(), listing.with_images.at(slice.path()));
  dicom::inflate_once(slices);
  const dicom::Image& image = *slices.front().image;
  const std::size_t samples = image.raster.pixels() * image.raster.samples;
  const std::size_t scratch_bytes =
      decoding_bytes(image) + (opening.options.resample ? samples * sample_bytes(reader.sample) : 0);
  const bool indexed = reader.sample == Sample::rgb8 && image.raster.samples == 1;
  const auto planes = std::make_shared<Planes>(std::move(slices), std::move(mixes), reader.sample,
                                               indexed           ? dicom::decode_colours
                                               : reader.computed ? decode_real
                                                                 : dicom::decode_frame);
  reader.finish = [planes, path = opening.path, listing = std::move(listing),
                   listed = !opening.options.files.empty(), unjudged = opening.options.unjudged] {
    return listed ? check_none_beside(listing, planes->slices, unjudged)
                  : check_nothing_arrived(path, listing, planes->slices);
  };
  reader.doubts_from_reads = [planes] {
    const std::scoped_lock lock(planes->mutex);
    return std::vector(planes->doubts.begin(), planes->doubts.end());
  };
  return read_by_planes(opening, reader, scratch_bytes, std::bind_front(&Planes::read, planes),
                        reader.volume.time_points);
}

}  // namespace

bool is_dicom(const Path& path) {
  const Result<std::vector<Path>> paths = files_in(path);
  // If the folder cannot be listed, opening it says why.
  return !paths || std::ranges::any_of(*paths, [](const Path& file) {
    return named_as_dicom(file) || dicom::looks_like_dicom(file);
  });
}

Result<Reader> open_dicom(const Opening& opening) {
  constexpr std::size_t kManyFrames = 4096;
  Contents contents = MT_TRY(read_headers(opening));
  const std::size_t frames = contents.frames.size();
  std::vector<Stack> stacks = dicom::make_stacks(std::move(contents.frames));
  opening.series = dicom::list_series(stacks);
  Reader reader;
  Volume& volume = reader.volume;
  // Without --series, a faulty series might be the one that is wanted.
  if (!contents.faults.empty() && (stacks.empty() || opening.options.series.empty()))
    return std::unexpected(contents.faults.begin()->second);
  if (const auto fault = contents.faults.find(opening.options.series); fault != contents.faults.end())
    return std::unexpected(fault->second);
  const std::size_t chosen = MT_TRY(dicom::choose_stack(opening, stacks, volume));
  const Stack& stack = stacks[chosen];
  if (const auto fault = contents.faults.find(stack.first().image->series_uid);
      fault != contents.faults.end()) {
    return std::unexpected(fault->second);
  }
  volume.source = "DICOM " + opening.series[chosen].description;
  MT_TRY(dicom::check_complete(opening, stack, stacks, contents.indexed[stack.first().image->series_uid],
                               volume));
  if (stack.has_copies) volume.doubts.emplace_back("second copies of some files were left out");
  if (contents.other_files > 0) {
    volume.doubts.push_back(fmt::format("files with no DICOM image were skipped: {}", contents.other_files));
  }
  reader.heeds_order = true;  // Where positions leave the option nothing to decide, they place each slice.
  std::vector<Frame> slices = MT_TRY(choose_moments(opening, std::move(stacks[chosen]), volume));
  stacks.clear();
  // The ingest needs the memory that sorting so many took. Tidying holds up every other thread.
  if (frames >= kManyFrames) (void)tidy_heap();
  MT_TRY(check_one_study(opening.path, slices, volume));
  // Some anonymisers give each file a new UID, so this is no reason to refuse.
  if (std::ranges::any_of(slices,
                          [&](const Frame& slice) { return slice.image->space != slices[0].image->space; }))
    volume.doubts.emplace_back("the slices name different frames of reference, and were placed as if in one");
  if (slices.size() == 1) volume.doubts.emplace_back(kSingleSlice);
  MT_TRY(describe_values(slices, reader));
  MT_TRY(apply_palette(opening, slices, reader));
  const dicom::Elements first = MT_TRY(dicom::read_elements(slices[0].path()));
  reader.attributes =
      MT_TRY(with_tags(dicom::suv_attributes(slices), attributes_of(first, opening.options.keep_patient)));
  std::vector<PlaneMix> planes = MT_TRY(dicom::place_time_points(opening, slices, volume));
  if (opening.options.depth != DepthAxis::time) dicom::read_times(opening, slices, first, volume);
  MT_TRY(read_planes(opening, std::move(contents.listing), std::move(slices), std::move(planes), reader));
  return reader;
}

}  // namespace microtome::formats
