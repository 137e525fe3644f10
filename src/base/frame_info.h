// What a volume says of its time points and channels.
#pragma once

#include "base/result.h"
#include "microtome/scan.h"

namespace microtome {

inline Result<> check_frame(FrameIndex frame, std::uint32_t time_points, std::uint32_t channels) {
  if (frame.time >= time_points)
    return fail(Code::invalid, "there is no time point {}: the scan has 0 to {}", frame.time,
                time_points - 1);
  if (frame.channel >= channels)
    return fail(Code::invalid, "there is no channel {}: the scan has 0 to {}", frame.channel, channels - 1);
  return {};
}

// In all frames.
inline std::uint64_t planes_in(const Volume& volume) {
  return std::uint64_t{volume.dims[2]} * volume.frames();
}

inline bool same_size(const Volume& a, const Volume& b) {
  return a.dims == b.dims && a.time_points == b.time_points && a.channels == b.channels;
}

// The frame that has this place in a file.
inline FrameIndex nth_frame(const Volume& volume, std::uint32_t nth, bool time_runs_fastest) {
  return time_runs_fastest ? FrameIndex{nth % volume.time_points, nth / volume.time_points}
                           : volume.frame_at(nth);
}

// The scan's own indices of the frames of a `picked` volume, as a file has them.
inline std::vector<FrameIndex> frames_in_order(const Volume& picked, const FramePick& pick,
                                               bool time_runs_fastest) {
  std::vector<FrameIndex> frames;
  frames.reserve(picked.frames());
  for (std::uint32_t nth = 0; nth < picked.frames(); ++nth)
    frames.push_back(pick.in_scan(nth_frame(picked, nth, time_runs_fastest)));
  return frames;
}

// Checks the times, and the channels' names, colours and windows.
Result<> check_frame_info(const Volume& volume);

// As "512 x 512 x 90 x 10t x 2c", without a count of 1 for time points or channels.
std::string describe_size(const Volume& volume);

inline bool is_colour(std::string_view text) {
  return text.size() == 7 && text[0] == '#' &&
         text.find_first_not_of("0123456789abcdef", 1) == std::string_view::npos;
}

inline std::optional<DisplayWindow> channel_window(const Volume& volume, std::uint32_t channel) {
  const bool own = channel < volume.channel_info.size() && volume.channel_info[channel].window;
  return own ? volume.channel_info[channel].window : volume.window;
}

}  // namespace microtome
