#include "formats/dicom/stack.h"

#include "formats/space.h"

namespace microtome::formats::dicom {
namespace {

using Frames = std::vector<Frame>;

template <class Key>
std::vector<Frames> group_by(Frames frames, const Key& key) {
  std::map<decltype(key(frames.front())), std::size_t> numbers;
  std::vector<Frames> groups;
  for (Frame& frame : frames) {
    const auto [entry, added] = numbers.try_emplace(key(frame), groups.size());
    if (added) groups.emplace_back();
    groups[entry->second].push_back(std::move(frame));
  }
  return groups;
}

// Scanners round these differently from slice to slice.
bool same_plane_geometry(const Frame& a, const Frame& b) {
  for (std::size_t i = 0; i < 2; ++i) {
    if (a.directions && b.directions && length((*a.directions)[i] - (*b.directions)[i]) > 5e-4) return false;
    if (a.pixel_steps && b.pixel_steps && std::abs((*a.pixel_steps)[i] / (*b.pixel_steps)[i] - 1) > 5e-4) {
      return false;
    }
  }
  return true;
}

std::vector<Frames> group_by_shape(Frames frames) {
  std::vector<Frame> examples;
  return group_by(std::move(frames), [&](const Frame& frame) {
    const auto like =
        std::ranges::find_if(examples, [&](const Frame& e) { return same_plane_geometry(e, frame); });
    const std::size_t geometry = like - examples.begin();
    if (like == examples.end()) examples.push_back(frame);
    const Image& image = *frame.image;
    return std::tuple(geometry, frame.size, image.raster.samples, image.localiser, frame.segment,
                      frame.in_patient,
                      // A multi-frame file with no positions is a volume of its own.
                      !is_placed(frame) && image.frames > 1 ? &image : nullptr);
  });
}

// An archive may give a slice a new instance UID when it sends it again.
bool is_copy(const Frame& a, const Frame& b) {
  return !a.image->instance_uid.empty() && a.settings == b.settings && time_of(a) == time_of(b) &&
         a.contrast == b.contrast && a.scaling == b.scaling && same_pixels(a, b);
}

// Slice Location gives the order and the spacing, but not which way the slices run in the patient.
void place_by_location(Frames& frames) {
  const auto has_only_location = [](const Frame& frame) { return frame.location && !is_placed(frame); };
  const auto differs = [&](const Frame& frame) { return frame.location != frames[0].location; };
  if (!std::ranges::all_of(frames, has_only_location) || std::ranges::none_of(frames, differs)) return;
  const auto [first, last] = std::ranges::minmax_element(frames, {}, &Frame::rank);
  const double way = last->location < first->location ? -1 : 1;
  for (Frame& frame : frames) {
    frame.position = {0, 0, way * frame.location.value_or(0)};
    frame.directions = {Vec3{1, 0, 0}, Vec3{0, 1, 0}};
    frame.in_patient = false;
    frame.way = 1;
  }
}

// With any frame unplaced, ranks stand in for positions.
Stack sort_frames(Frames frames) {
  const Frame reference = frames.front();
  const bool placed = std::ranges::all_of(frames, is_placed);
  const auto depth = [&](const Frame& frame) { return placed ? depth_of(frame, reference) : frame.rank; };
  const double same_mm =
      reference.pixel_steps ? std::min(0.05 * std::ranges::min(*reference.pixel_steps), 0.02) : 1e-3;
  std::ranges::sort(frames, {}, depth);
  Stack stack;
  for (Frame& frame : frames) {
    if (stack.positions.empty() || depth(frame) - depth(stack.positions.back().front()) > same_mm) {
      stack.positions.emplace_back();
    }
    stack.positions.back().push_back(std::move(frame));
  }
  for (Frames& moments : stack.positions) {
    std::ranges::sort(moments, {}, time_of);
    if (!placed) continue;
    const auto copies = std::ranges::unique(moments, is_copy);
    stack.has_copies |= !copies.empty();
    moments.erase(copies.begin(), copies.end());
  }
  return stack;
}

bool repeats(const Stack& stack) {
  return std::ranges::any_of(stack.positions, [](const Frames& moments) { return moments.size() > 1; });
}

bool is_ragged(const Stack& stack) {
  return std::ranges::any_of(
      stack.positions, [&](const Frames& moments) { return moments.size() != stack.positions[0].size(); });
}

// Whether each is a volume by itself, and some lie over the same part of the patient.
bool are_passes(const std::vector<Frames>& runs) {
  std::vector<std::pair<double, double>> spans;
  for (const Frames& run : runs) {
    const auto depth = [&](const Frame& frame) { return depth_of(frame, runs[0][0]); };
    const auto [low, high] = std::ranges::minmax_element(run, {}, depth);
    if (run.size() == 1) return false;
    spans.emplace_back(depth(*low), depth(*high));
  }
  std::ranges::sort(spans);
  return std::ranges::adjacent_find(spans, [](const auto& a, const auto& b) { return b.first < a.second; }) !=
         spans.end();
}

// Cuts frames in order of instance number wherever the step from one to the next changes.
std::vector<Frames> even_runs(const Frames& frames) {
  std::vector<Frames> runs(1);
  for (const Frame& frame : frames) {
    const Frames& run = runs.back();
    const auto step = [&](const Frame& a, const Frame& b) {
      return depth_of(b, frames[0]) - depth_of(a, frames[0]);
    };
    if (run.size() > 1 && !(std::abs(step(run.back(), frame) / step(run[0], run[1]) - 1) < 0.1))
      runs.emplace_back();
    runs.back().push_back(frame);
  }
  return runs;
}

// Contrast and acquisition may vary within one volume, so they divide frames only if those are not one
// volume.
void add_stacks(const Frames& frames, std::vector<Stack>& stacks) {
  Stack whole = sort_frames(frames);
  const bool uneven = !repeats(whole) && std::ranges::all_of(frames, is_placed) && !is_even(whole) &&
                      !frames[0].image->segmentation;
  const auto several = [](const std::vector<Frames>& parts, std::size_t least) {
    return parts.size() > 1 &&
           std::ranges::all_of(parts, [&](const Frames& part) { return part.size() >= least; });
  };
  if (!uneven && !repeats(whole)) {
    stacks.push_back(std::move(whole));
    return;
  }
  std::vector<Frames> contrasts = group_by(frames, [](const Frame& frame) { return frame.contrast; });
  const auto in_other_stack = [&](const Frame& frame) { return frame.stack_id != frames[0].stack_id; };
  const bool apart = uneven && several(contrasts, 2) &&
                     (are_passes(contrasts) || std::ranges::any_of(frames, in_other_stack));
  if (apart || (repeats(whole) && contrasts.size() > 1)) {
    whole = {};
    for (const Frames& contrast : contrasts) {
      const std::size_t first = stacks.size();
      add_stacks(contrast, stacks);
      for (Stack& stack : std::span(stacks).subspan(first))
        stack.contrast_name.insert(0, contrast[0].contrast_name);
    }
    return;
  }
  contrasts.clear();
  std::vector<Frames> runs = group_by(frames, [](const Frame& frame) { return frame.acquisition; });
  const bool numbered = runs.size() > 1;
  if (uneven && !numbered) runs = even_runs(frames);
  if (!several(runs, numbered ? 2 : 3) || !(is_ragged(whole) || (uneven && are_passes(runs)))) {
    stacks.push_back(std::move(whole));
    return;
  }
  for (std::size_t i = 0; i < runs.size(); ++i) {
    stacks.push_back(sort_frames(runs[i]));
    stacks.back().contrast_name = numbered ? fmt::format(", acquisition {:g}", runs[i][0].acquisition)
                                           : fmt::format(", pass {}", i + 1);
  }
}

// Two energies are never one volume, wherever their slices lie.
void add_energies(Frames frames, std::vector<Stack>& stacks) {
  const bool one_voltage =
      std::ranges::count(frames, frames[0].kilovolts, &Frame::kilovolts) == std::ssize(frames);
  const auto name_of = [&](const Frame& frame) {
    return one_voltage ? frame.energy : fmt::format(", {:g} kV{}", frame.kilovolts, frame.energy);
  };
  const std::vector<Frames> energies = group_by(std::move(frames), name_of);
  for (const Frames& alike : energies) {
    const std::size_t first = stacks.size();
    add_stacks(alike, stacks);
    if (energies.size() == 1) return;
    for (Stack& stack : std::span(stacks).subspan(first)) stack.contrast_name.insert(0, name_of(alike[0]));
  }
}

// Some anonymisers give every slice a Series UID of its own. Lone slices that share a patient, a Series
// Number and a plane, and lie at different depths, are given the lowest of their UIDs.
void join_lone_slices(Frames& frames) {
  constexpr std::size_t kLeastSlices = 3;
  std::map<std::string, std::size_t> counts;
  for (const Frame& frame : frames) ++counts[frame.image->series_uid];
  const auto rest = std::ranges::partition(frames, [&](const Frame& frame) {
    const Image& image = *frame.image;
    return counts[image.series_uid] > 1 || !is_placed(frame) || image.localiser || !image.series_number;
  });
  Frames lone(std::move_iterator(rest.begin()), std::move_iterator(rest.end()));
  frames.erase(rest.begin(), rest.end());
  const auto series = [](const Frame& frame) {
    return std::tuple(frame.image->patient, frame.image->series_number, frame.image->modality);
  };
  for (Frames& numbered_alike : group_by(std::move(lone), series)) {
    for (Frames& slices : group_by_shape(std::move(numbered_alike))) {
      const auto uid_of = [](const Frame& frame) { return frame.image->series_uid; };
      const std::string uid = uid_of(std::ranges::min(slices, {}, uid_of));
      // The lone images of several studies would each be the first of their series.
      const auto is_first = [](const Frame& slice) { return slice.image->instance_number == 1; };
      const bool join = slices.size() >= kLeastSlices && std::ranges::count_if(slices, is_first) <= 1 &&
                        !repeats(sort_frames(slices));
      for (Frame& slice : slices) {
        if (join) {
          const auto image = std::make_shared<Image>(*slice.image);
          image->series_uid = uid;
          image->doubts.emplace("each slice has its own Series UID; they were joined by their Series Number");
          slice.image = image;
        }
        frames.push_back(std::move(slice));
      }
    }
  }
}

}  // namespace

double depth_of(const Frame& frame, const Frame& reference) {
  MT_CHECK(frame.position && reference.directions);
  return reference.way *
         dot(*frame.position, unit(cross((*reference.directions)[0], (*reference.directions)[1])));
}

std::vector<Stack> make_stacks(std::vector<Frame> frames) {
  join_lone_slices(frames);
  const auto series = [](const Frame& frame) { return series_key(*frame.image); };
  // Names come last, so that the listing seldom depends on them.
  std::ranges::sort(frames, {}, [&](const Frame& frame) {
    return std::tuple_cat(series(frame),
                          std::tie(frame.image->instance_number, frame.path(), frame.index, frame.corner));
  });
  std::vector<Stack> stacks;
  std::vector<Frames> all = group_by(std::move(frames), series);
  for (Frames& of_series : all) {
    std::vector<Frames> shapes = group_by_shape(std::move(of_series));
    for (Frames& alike : shapes) {
      place_by_location(alike);
      const std::string segment = alike[0].segment > 0 ? alike[0].contrast_name : "";
      add_energies(std::move(alike), stacks);
      if (stacks.back().contrast_name.empty()) stacks.back().contrast_name = segment;
    }
  }
  return stacks;
}

}  // namespace microtome::formats::dicom
