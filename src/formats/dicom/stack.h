// Sorting frames into volumes, and placing a volume's slices in the patient.
#pragma once

#include "formats/dicom/frame.h"
#include "formats/reader.h"

namespace microtome::formats::dicom {

// Frames of one series with one size, orientation and contrast, in order along the normal.
struct Stack {
  // For each position, its frames in order of time. Every list has at least one.
  std::vector<std::vector<Frame>> positions;
  std::string contrast_name;
  bool has_copies = false;  // Some files were there twice.

  [[nodiscard]] const Frame& first() const { return positions.front().front(); }
};

inline bool is_placed(const Frame& frame) { return frame.position && frame.directions; }

// How far a placed frame is along `reference`'s normal, the way its slices run, in millimetres.
double depth_of(const Frame& frame, const Frame& reference);

// In a repeatable order, by series number.
std::vector<Stack> make_stacks(std::vector<Frame> frames);

// Puts each position's frames in the same order as the first position's, so that the nth of each make one
// volume. Refuses a stack whose frames do not pair up, or do in two ways.
Result<> align_moments(const Opening& opening, Stack& stack, Volume& volume);

// Whether placed frames, one for each position, are evenly spaced but for rounding.
bool is_even(const Stack& stack);

// An output plane: slice `below`, blended with the next if `weight` is not 0.
struct PlaneMix {
  std::size_t below = 0;
  double weight = 0;
  bool empty = false;  // It is all zeros instead.
};

// Sets the volume's geometry and returns its planes. Refuses uneven gaps unless asked to resample.
Result<std::vector<PlaneMix>> place_slices(const Opening& opening, const std::vector<Frame>& slices,
                                           Volume& volume);

// These two take the slices of each of the volume's time points in turn. This does as `place_slices` for them
// all, and sets the volume's dims.
Result<std::vector<PlaneMix>> place_time_points(const Opening& opening, const std::vector<Frame>& slices,
                                                Volume& volume);
void read_times(const Opening& opening, const std::vector<Frame>& slices, const Elements& first_file,
                Volume& volume);

}  // namespace microtome::formats::dicom
