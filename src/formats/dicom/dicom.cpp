// A DICOM file, or a folder of them at any depth.
#include <cmath>
#include <set>

#include "base/parallel.h"
#include "formats/dicom/stack.h"

namespace microtome::formats {
namespace {

using dicom::Frame;
using dicom::PlaneMix;
using dicom::Stack;

constexpr std::string_view kIndexClass = "1.2.840.10008.1.3.10";

bool named_as_dicom(const Path& path) { return has_extension(path, ".dcm") || has_extension(path, ".ima"); }

Result<std::vector<Path>> files_in(const Path& path) {
  std::error_code ignored;
  if (is_directory(path, ignored)) return list_files(path, Depth::with_subfolders);
  if (path.filename() == "DICOMDIR") return list_files(path.parent_path() / ".", Depth::with_subfolders);
  return std::vector{path};
}

// What an interrupted copy leaves: nothing, or the start of a preamble.
bool is_blank_copy(const Path& path) {
  std::error_code ignored;
  return is_regular_file(path, ignored) && !path.filename().native().starts_with('.') &&
         first_bytes(path, 256).find_first_not_of(std::string_view("\0DIC", 4)) == std::string::npos;
}

struct Contents {
  std::vector<Frame> frames;
  std::size_t other_files = 0;
  std::map<std::string, Error> faults;  // By series UID: a whole file whose header cannot be used.
};

// Any damaged file fails the whole: it might be the first or last slice, which no gap would give away.
Result<Contents> read_headers(const Path& path) {
  const std::vector<Path> paths = MT_TRY(files_in(path));
  std::vector<std::vector<Frame>> frames(paths.size());
  std::vector<std::string> classes(paths.size());
  std::vector<std::optional<std::pair<std::string, Error>>> faults(paths.size());
  MT_TRY(parallel_for(paths.size(), usable_cores(), [&](std::size_t i) -> Result<> {
    if (!dicom::looks_like_dicom(paths[i])) {
      std::error_code error;
      if (is_regular_file(paths[i], error) || error) MT_TRY(InputFile::open(paths[i]));
      return named_as_dicom(paths[i]) ? refuse(paths[i], "is damaged or is not DICOM") : Result<>();
    }
    dicom::Elements elements = MT_TRY(dicom::read_elements(paths[i]));
    classes[i] = elements.top[dicom::Tag::media_class];
    if (elements.pixels.empty()) return {};
    Result<std::vector<Frame>> found = dicom::frames_of(elements);
    if (found) {
      frames[i] = *std::move(found);
    } else {
      faults[i] = {elements.top[dicom::Tag::series_uid], found.error()};
    }
    return {};
  }));
  std::set<std::string> image_classes;
  std::set<Path> image_extensions;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!frames[i].empty() && !classes[i].empty()) image_classes.insert(classes[i]);
    if (!frames[i].empty()) image_extensions.insert(paths[i].extension());
  }
  Contents contents;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (faults[i]) {
      contents.faults.insert(*faults[i]);
      continue;
    }
    if (frames[i].empty() && image_classes.contains(classes[i])) {
      return refuse(paths[i], "is truncated: it is an image with no pixels");
    }
    if (frames[i].empty() && image_extensions.contains(paths[i].extension()) && is_blank_copy(paths[i])) {
      return refuse(paths[i], "is empty, and may be a slice that was not copied; remove it if it is not");
    }
    if (frames[i].empty() && classes[i] != kIndexClass) ++contents.other_files;
    std::ranges::move(std::exchange(frames[i], {}), std::back_inserter(contents.frames));
  }
  if (contents.frames.empty() && contents.faults.empty()) return refuse(path, "holds no DICOM image");
  return contents;
}

// An id is the Series Number, with a suffix where volumes share one. If all share one, they count from 1.
std::vector<Series> list_series(const std::vector<Stack>& stacks) {
  const auto number_of = [](const Stack& stack) { return stack.first().image->series_number.value_or(0); };
  std::map<std::int64_t, std::size_t> sharing;
  for (const Stack& stack : stacks) ++sharing[number_of(stack)];
  std::map<std::int64_t, std::size_t> seen;
  std::vector<Series> list;
  for (const Stack& stack : stacks) {
    const std::int64_t number = number_of(stack);
    const std::size_t nth = ++seen[number];
    const Frame& frame = stack.first();
    const std::size_t times = stack.positions[0].size();
    list.push_back({sharing[number] == 1  ? std::to_string(number)
                    : sharing.size() == 1 ? std::to_string(nth)
                                          : fmt::format("{}.{}", number, nth),
                    fmt::format("{}{}, {} x {} x {}{}{}",
                                frame.image->modality.empty() ? "image" : frame.image->modality,
                                frame.image->localiser ? " localiser" : "", frame.size[0], frame.size[1],
                                stack.positions.size(), stack.contrast_name,
                                times > 1 ? fmt::format(", {} time points", times) : "")});
  }
  return list;
}

// Localisers and single pictures can be asked for, but do not compete with a volume.
Result<std::size_t> choose_stack(const Opening& opening, const std::vector<Stack>& stacks, Volume& volume) {
  const std::string& wanted = opening.options.series;
  std::vector<std::size_t> matches;
  std::vector<std::size_t> volumes;
  for (std::size_t i = 0; i < stacks.size(); ++i) {
    const dicom::Image& image = *stacks[i].first().image;
    if (wanted == opening.series[i].id) return i;
    if (!wanted.empty() && wanted != image.series_uid) continue;
    matches.push_back(i);
    if (!image.localiser && stacks[i].positions.size() > 1) volumes.push_back(i);
  }
  if (matches.size() == 1) return matches[0];
  if (volumes.size() != 1) return choose_series(opening);
  volume.doubts.push_back(fmt::format("localisers and single images were left out: {}", matches.size() - 1));
  return volumes[0];
}

Result<std::vector<Frame>> choose_moment(const Opening& opening, const Stack& stack, Volume& volume) {
  const auto [fewest, most] = std::ranges::minmax_element(stack.positions, {}, &std::vector<Frame>::size);
  for (const std::vector<Frame>& moments : stack.positions) {
    const auto twin = std::ranges::adjacent_find(moments, {}, &Frame::moment);
    if (twin == moments.end()) continue;
    return refuse(opening.path, "{} and {} have the same {}, and nothing says which comes first",
                  twin[0].name(), twin[1].name(), is_placed(*twin) ? "position" : "number and no position");
  }
  if (fewest->size() != most->size()) {
    return refuse(
        opening.path,
        "slices are repeated or missing: {} and {} are among {} at one position, but {} is among {}",
        (*most)[0].name(), (*most)[1].name(), most->size(), fewest->front().name(), fewest->size());
  }
  const Choice choice = MT_TRY(choose(opening, std::ssize(*most), 1, volume));
  std::vector<Frame> slices;
  slices.reserve(stack.positions.size());
  for (const std::vector<Frame>& moments : stack.positions) slices.push_back(moments[choice.time]);
  return slices;
}

// Decides the sample type. Slices that have a table, or differ in type or scaling, are read as real values.
Result<> describe_values(const std::vector<Frame>& slices, Reader& reader) {
  const Frame& first = slices.front();
  Volume& volume = reader.volume;
  const Sample sample = MT_TRY(stored_sample(*first.image));
  std::set<std::string> doubts;
  for (const Frame& slice : slices) {
    reader.computed |= MT_TRY(stored_sample(*slice.image)) != sample || slice.slope != first.slope ||
                       slice.intercept != first.intercept || slice.image->lut.has_value();
    doubts.insert(slice.image->doubts.begin(), slice.image->doubts.end());
    if (is_lossy(*slice.image)) doubts.emplace("the transfer syntax allows lossy compression");
    if ((slice.image->photometric == "MONOCHROME1") != (first.image->photometric == "MONOCHROME1")) {
      return refuse(slice.path(), "only one of it and {} is MONOCHROME1", first.name());
    }
  }
  volume.doubts.insert(volume.doubts.end(), doubts.begin(), doubts.end());
  reader.computed &= sample != Sample::rgb8;
  reader.sample = reader.computed ? Sample::float64 : sample;
  if (sample == Sample::rgb8) return {};
  volume.inverted = first.image->photometric == "MONOCHROME1";
  volume.window = slices[slices.size() / 2].window;
  if (reader.computed) {
    volume.doubts.emplace_back(first.image->lut
                                   ? "the Modality LUT was applied, so real values are stored"
                                   : "the slices have different scalings, so real values are stored");
  } else {
    volume.slope = first.slope;
    volume.intercept = first.intercept;
  }
  return {};
}

Result<> decode_real(const Frame& frame, std::span<std::byte> out) {
  const Sample sample = MT_TRY(stored_sample(*frame.image));
  const std::size_t count = out.size() / sizeof(double);
  const std::optional<dicom::ModalityLut>& lut = frame.image->lut;
  Bytes stored(count * sample_bytes(sample));
  MT_TRY(decode_frame(frame, stored.span()));
  visit(sample, [&]<class T>(T) {
    for (std::size_t i = 0; i < count; ++i) {
      const auto value = static_cast<double>(load<T>(stored.data(), i));
      store(out.data(), i, lut ? (*lut)(value) : value * frame.slope + frame.intercept);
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

Result<> read_planes(const Opening& opening, std::vector<Frame> slices, std::vector<PlaneMix> planes,
                     Reader& reader) {
  const dicom::Image& image = *slices.front().image;
  const std::size_t samples = image.raster.pixels() * image.raster.samples;
  const std::size_t scratch_bytes =
      decoding_bytes(image) + (opening.options.resample ? samples * sample_bytes(reader.sample) : 0);
  return read_by_planes(opening, reader, scratch_bytes,
                        [slices = std::move(slices), planes = std::move(planes), sample = reader.sample,
                         decode = reader.computed ? decode_real : dicom::decode_frame](
                            std::uint32_t z, std::span<std::byte> plane) -> Result<> {
                          const PlaneMix& mix = planes[z];
                          MT_TRY(decode(slices[mix.below], plane));
                          if (mix.weight == 0) return {};
                          Bytes next(plane.size());
                          MT_TRY(decode(slices[mix.below + 1], next.span()));
                          visit(sample, [&]<class T>(T) { blend<T>(plane, next.view(), mix.weight); });
                          return {};
                        });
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
  Contents contents = MT_TRY(read_headers(opening.path));
  const std::vector<Stack> stacks = dicom::make_stacks(std::move(contents.frames));
  opening.series = list_series(stacks);
  Reader reader;
  Volume& volume = reader.volume;
  // Without --series, a faulty series might be the one that is wanted.
  if (!contents.faults.empty() && (stacks.empty() || opening.options.series.empty()))
    return std::unexpected(contents.faults.begin()->second);
  const std::size_t chosen = MT_TRY(choose_stack(opening, stacks, volume));
  const Stack& stack = stacks[chosen];
  if (const auto fault = contents.faults.find(stack.first().image->series_uid);
      fault != contents.faults.end()) {
    return std::unexpected(fault->second);
  }
  volume.source =
      fmt::format("DICOM series {} ({})", opening.series[chosen].id, opening.series[chosen].description);
  if (stack.has_copies) volume.doubts.emplace_back("second copies of some files were left out");
  if (contents.other_files > 0) {
    volume.doubts.push_back(fmt::format("files with no DICOM image were skipped: {}", contents.other_files));
  }
  std::vector<Frame> slices = MT_TRY(choose_moment(opening, stack, volume));
  if (slices.size() == 1) volume.doubts.emplace_back(kSingleSlice);
  MT_TRY(describe_values(slices, reader));
  std::vector<PlaneMix> planes = MT_TRY(dicom::place_slices(opening, slices, volume));
  volume.dims = MT_TRY(check_dims(opening.path, slices[0].size[0], slices[0].size[1], std::ssize(planes)));
  MT_TRY(read_planes(opening, std::move(slices), std::move(planes), reader));
  return reader;
}

}  // namespace microtome::formats
