// The places and times of the time points that make one scan.
#include <ranges>

#include "formats/dicom/stack.h"
#include "formats/frames.h"

namespace microtome::formats::dicom {

Result<std::vector<PlaneMix>> place_time_points(const Opening& opening, const std::vector<Frame>& slices,
                                                Volume& volume) {
  const std::size_t each = slices.size() / volume.time_points;
  const Volume unplaced = volume;
  std::vector<PlaneMix> all;
  for (std::uint32_t time = 0; time < unplaced.time_points; ++time) {
    const auto own = std::span(slices).subspan(time * each, each);
    Volume placed = unplaced;
    const std::vector<PlaneMix> planes = MT_TRY(place_slices(opening, {own.begin(), own.end()}, placed));
    placed.dims = MT_TRY(check_dims(opening.path, own[0].size[0], own[0].size[1], std::ssize(planes)));
    if (time == 0) {
      volume = std::move(placed);
    } else {
      MT_TRY(check_like_first(opening.path, volume, placed, {time, 0}));
    }
    for (const PlaneMix& plane : planes) all.emplace_back(plane).below += time * each;
  }
  return all;
}

// The first of these that rises from each time point to the next is taken.
void read_times(const Opening& opening, const std::vector<Frame>& slices, const Elements& first_file,
                Volume& volume) {
  constexpr double kMillisecond = 1e-3;
  constexpr double kTriggerJitterSeconds = 0.02;
  const std::size_t each = slices.size() / volume.time_points;
  const auto earliest = [&](const auto& value_of) {
    std::vector<double> values;
    for (std::size_t first = 0; first < slices.size(); first += each)
      values.push_back(
          std::ranges::min(std::span(slices).subspan(first, each) | std::views::transform(value_of)));
    return values;
  };
  const auto by_clue = [&](Clue clue, double seconds) {
    return earliest([&](const Frame& slice) { return slice.clues[std::to_underlying(clue)] * seconds; });
  };
  const auto offer = [&](std::vector<double> times, std::string_view unit) {
    if (!volume.time_unit) set_times(volume, std::move(times), unit);
  };
  offer(by_clue(Clue::reference_time, kMillisecond), "s");
  for (const std::size_t part : {Frame::kFirstPercentage + 1, Frame::kFirstPercentage})
    offer(earliest([&](const Frame& slice) { return slice.phase[part]; }), "%");
  if (const auto triggers = by_clue(Clue::trigger, kMillisecond);
      triggers.back() - triggers.front() >= kTriggerJitterSeconds)
    offer(triggers, "s");
  offer(earliest([](const Frame& slice) { return slice.indices.empty() ? 0 : slice.indices[0]; }), "s");
  // The date and the time of day could identify the patient.
  std::vector<double> clock = by_clue(Clue::clock, 1);
  for (const double start = clock[0]; double& time : clock)
    time = std::round((time - start) / kMillisecond) * kMillisecond;
  offer(std::move(clock), "s");
  // Programs that save a volume as a film must state a Frame Time, so it does not show that these are no
  // slices.
  if (!volume.time_unit && (each > 1 || opening.options.depth == DepthAxis::none))
    set_even_times(volume,
                   Lookup(first_file, first_file.top).number(Tag::frame_time).value_or(0) * kMillisecond);
}

}  // namespace microtome::formats::dicom
