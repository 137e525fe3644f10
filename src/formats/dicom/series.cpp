#include "formats/dicom/series.h"

#include <set>

#include "base/checksum.h"
#include "formats/space.h"

namespace microtome::formats::dicom {
namespace {

const Image& image_of(const Stack& stack) { return *stack.first().image; }
std::int64_t number_of(const Stack& stack) { return image_of(stack).series_number.value_or(0); }

// Anything else in its place might be free text.
bool is_uid(std::string_view text) {
  return text.size() <= 64 && text.contains('.') &&
         text.find_first_not_of("0123456789.") == std::string::npos;
}

// Of the stack's first frame, so it does not depend on what else the folder holds.
std::string suffix_of(const Stack& stack) {
  const Frame& frame = stack.first();
  const Image& image = *frame.image;
  const Vec3 place = frame.position.value_or(Vec3{});
  const std::string facts =
      fmt::format("{}|{}|{}|{}|{}|{}|{}|{}|{} {} {}", image.patient, image.series_uid, number_of(stack),
                  image.instance_uid, frame.path().filename().native(), frame.index, frame.contrast,
                  frame.size[0], place[0], place[1], place[2]);
  return fmt::format("-{:08x}", crc32(bytes_of(facts)));
}

std::string uid_of(const Stack& stack) {
  return is_uid(image_of(stack).series_uid) ? image_of(stack).series_uid : "";
}
std::string long_id(const Stack& stack) {
  return (uid_of(stack).empty() ? "v" : uid_of(stack)) + suffix_of(stack);
}

// Localisers and single pictures can be asked for, but do not compete with their patient's volume.
bool is_minor(const Stack& stack) {
  return image_of(stack).localiser || (stack.positions.size() == 1 && !image_of(stack).segmentation);
}

// A short id is the Series Number, with .1, .2 for the volumes of one series. Those of a folder's only series
// also count from 1. Returns the stacks that `wanted` may mean.
std::vector<std::size_t> by_short_id(const std::vector<Stack>& stacks, std::string_view wanted) {
  const auto in_first = [&](const Stack& stack) { return same_series(image_of(stack), image_of(stacks[0])); };
  const bool one_series = stacks.size() > 1 && std::ranges::all_of(stacks, in_first);
  std::vector<std::size_t> matches;
  for (std::size_t i = 0, nth = 0; i < stacks.size(); ++i) {
    nth = i > 0 && same_series(image_of(stacks[i]), image_of(stacks[i - 1])) ? nth + 1 : 1;
    const std::string number = std::to_string(number_of(stacks[i]));
    // A count that is also the Series Number may mean the series, and so its volume.
    const bool gives_way = wanted == number && is_minor(stacks[i]) && !std::ranges::all_of(stacks, is_minor);
    if (one_series && wanted == std::to_string(nth) && !gives_way) return {i};
    if (wanted == number || wanted == fmt::format("{}.{}", number, nth)) matches.push_back(i);
  }
  return matches;
}

Result<std::vector<std::size_t>> matching(const Opening& opening, const std::vector<Stack>& stacks) {
  const std::string& wanted = opening.options.series;
  std::vector<std::size_t> matches;
  for (std::size_t i = 0; i < stacks.size(); ++i) {
    if (wanted.empty() || wanted == image_of(stacks[i]).series_uid || wanted == long_id(stacks[i]))
      matches.push_back(i);
  }
  if (!matches.empty()) return matches;
  matches = by_short_id(stacks, wanted);
  if (matches.empty()) return refuse_series(opening, "has no such series");
  const auto of_another = [&](const Stack& stack) {
    return image_of(stack).patient != image_of(stacks[0]).patient;
  };
  if (std::ranges::any_of(stacks, of_another)) {
    return refuse_series(opening,
                         "may hold several patients, so a number does not say which series is meant");
  }
  return matches;
}

// Whether a single image of the stack's series lies where its next slice would, at either end. It may be a
// slice whose size, spacing or orientation was written differently.
bool continues(const Stack& single, const Stack& stack) {
  const Frame& frame = single.first();
  const Frame& first = stack.first();
  const Frame& last = stack.positions.back().front();
  if (frame.image->localiser || !same_series(*frame.image, *first.image) || stack.positions.size() < 2 ||
      !frame.directions || !first.directions || !frame.position || !first.position || !last.position)
    return false;
  const auto normal = [](const std::array<Vec3, 2>& directions) {
    return cross(directions[0], directions[1]);
  };
  if (std::abs(dot(normal(*frame.directions), normal(*first.directions))) < 0.99) return false;
  const double start = depth_of(first, first);
  const double end = depth_of(last, first);
  const double beyond = std::max(start - depth_of(frame, first), depth_of(frame, first) - end);
  return std::abs((beyond * static_cast<double>(stack.positions.size() - 1) / (end - start)) - 1) < 0.5;
}

}  // namespace

std::vector<Series> list_series(const std::vector<Stack>& stacks) {
  std::map<std::string, std::size_t> sharing;
  for (const Stack& stack : stacks) ++sharing[uid_of(stack)];
  std::vector<Series> list;
  for (const Stack& stack : stacks) {
    const Frame& frame = stack.first();
    const Image& image = *frame.image;
    const std::string uid = uid_of(stack);
    const std::size_t times = stack.positions[0].size();
    const auto is_odd_slice = [&](const Stack& other) {
      return other.positions.size() == 1 && !image_of(other).segmentation && continues(other, stack);
    };
    list.push_back(
        {.id = !uid.empty() && sharing[uid] == 1 ? uid : long_id(stack),
         .description =
             fmt::format("{}{}{}, {} x {} x {}{}{}", image.modality.empty() ? "image" : image.modality,
                         image.localiser ? " localiser" : "",
                         image.series_number ? fmt::format(" series {}", *image.series_number) : "",
                         frame.size[0], frame.size[1], stack.positions.size(), stack.contrast_name,
                         times > 1 ? fmt::format(", {} time points", times) : ""),
         .uid = uid,
         .variant = fmt::format("{} {}{}", frame.size[0], frame.size[1], stack.contrast_name),
         .has_odd_slice = stack.positions.size() > 1 && std::ranges::any_of(stacks, is_odd_slice)});
  }
  return list;
}

Result<std::size_t> choose_stack(const Opening& opening, const std::vector<Stack>& stacks, Volume& volume) {
  std::vector<std::size_t> matches = MT_TRY(matching(opening, stacks));
  if (matches.size() > 1) {
    const std::size_t count = matches.size();
    const Image& some = image_of(stacks[matches[0]]);
    const bool all_alike = std::ranges::all_of(matches, [&](std::size_t i) {
      const Image& image = image_of(stacks[i]);
      return opening.options.series.empty() ? image.patient == some.patient : same_series(image, some);
    });
    const std::vector<std::size_t> all = matches;
    std::erase_if(matches, [&](std::size_t i) { return is_minor(stacks[i]); });
    const auto is_rival = [&](std::size_t i) {
      return i != matches[0] && continues(stacks[i], stacks[matches[0]]);
    };
    if (matches.size() != 1 || !all_alike || std::ranges::any_of(all, is_rival)) {
      return refuse_series(opening, fmt::format("holds {} volumes{}", count,
                                                opening.options.series.empty() ? "" : " of that name"));
    }
    volume.doubts.push_back(fmt::format("localisers and single images were left out: {}", count - 1));
  }
  opening.series[matches[0]].chosen = true;
  return matches[0];
}

// A series that falls short of a count is refused, unless the user has named one file or accepts that slices
// are missing. Counts survive into derived series, and makers use their private ones loosely. Such a count
// gives only a doubt if the files explain it, and their numbers show no loss.
Result<> check_complete(const Opening& opening, const Stack& stack, const std::vector<Stack>& stacks,
                        std::size_t indexed_images, Volume& volume) {
  const Image& image = image_of(stack);
  std::set<const Image*> files;
  std::size_t frames = 0;
  std::size_t positions = 0;
  std::set<std::pair<std::optional<Vec3>, std::optional<std::array<Vec3, 2>>>> planes;
  for (const Stack& other : stacks) {
    if (!same_series(image_of(other), image)) continue;
    for (const std::vector<Frame>& moments : other.positions) {
      // A count of slices counts each plane once, however many echoes it has.
      if (!moments[0].position || planes.emplace(moments[0].position, moments[0].directions).second)
        ++positions;
      frames += moments.size();
      for (const Frame& frame : moments) files.insert(frame.image.get());
    }
  }
  StatedCounts stated;
  for (const Image* file : files) {
    for (const auto count : {&StatedCounts::images, &StatedCounts::slices, &StatedCounts::parts,
                             &StatedCounts::firm_images, &StatedCounts::firm_slices})
      stated.*count = std::max(stated.*count, file->stated.*count);
  }
  if (files.size() < stated.parts) {
    return refuse(image.storage.path, "is one of {} files that make one image, and only {} are here",
                  stated.parts, files.size());
  }
  std::set<std::int64_t> numbers;
  for (const Image* file : files) numbers.insert(file->instance_number.value_or(1));
  const bool unbroken = *numbers.rbegin() <= std::ssize(numbers);
  const bool in_one_file = files.size() == 1 && frames > 1;
  const bool whole_volumes = frames > 0 && stated.images % frames == 0 &&
                             (positions == stated.slices || (image.stated.map && positions > stated.slices));
  const bool explained =
      in_one_file ||
      (unbroken && (image.stated.reformat || whole_volumes || frames == image.stated.fewest_images));
  const bool accepted = opening.options.resample || opening.path == image.storage.path;
  struct Count {
    std::string_view who;
    std::size_t wanted;
    std::string_view noun;
    std::size_t found;
    bool firm;
  };
  constexpr std::string_view kFiles = "its files speak of";
  for (const auto& [who, wanted, noun, found, firm] :
       {Count{"the DICOMDIR lists", indexed_images, "files", files.size(), true},
        Count{kFiles, stated.firm_slices, "slices", positions, true},
        Count{kFiles, stated.firm_images, "images", frames, true},
        Count{kFiles, stated.slices, "slices", positions, false},
        Count{kFiles, stated.images, "images", frames, false}}) {
    if (found >= wanted) continue;
    const std::string shortfall = fmt::format("{} {} {}, and {} are here", who, wanted, noun, found);
    if ((firm || !explained) && !accepted) {
      return refuse(opening.path,
                    "the series is incomplete: {}; copy the rest, or pass --resample to store what is here",
                    shortfall);
    }
    volume.doubts.push_back("the series may be incomplete: " + shortfall);
    break;
  }
  return {};
}

}  // namespace microtome::formats::dicom
