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

// The frame that has this place in a file.
inline FrameIndex nth_frame(const Volume& volume, std::uint32_t nth, bool time_runs_fastest) {
  return time_runs_fastest ? FrameIndex{nth % volume.time_points, nth / volume.time_points}
                           : volume.frame_at(nth);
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
