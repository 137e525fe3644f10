// The time points and channels of an input: reading them as one volume, and what is known of each.
#pragma once

#include "formats/reader.h"

namespace microtome::formats {

// Sets the reader's `read` and `select`. `open` is called when a frame is first read after it was selected.
// Only one frame is open at a time, so it may take the reader's whole memory budget.
void read_frame_by_frame(Reader& reader, std::function<Result<ReadBox>(FrameIndex)> open);

// For a format that opens one frame at a time. If `open` counts several and sets no `select`, it is called
// for each of them with options that pick it: once now, and again when that frame is read. So it must own
// what it uses, and should hold what is slow to find. Only the first reader's `finish` and
// `doubts_from_reads` are used.
Result<Reader> open_frames(const Opening& opening, std::function<Result<Reader>(const Opening&)> open);

// Refuses more frames or channels than a scan holds.
Result<> check_frames_fit(const Path& path, const Volume& volume);

// Refuses a frame that cannot share the description of the first.
Result<> check_like_first(const Path& path, const Volume& first, const Volume& other, FrameIndex frame);

// These four do nothing unless what they are given is sound, and suits the volume's counts of frames.
void set_times(Volume& volume, std::vector<double> times, std::string_view unit);
void set_even_times(Volume& volume, double step_s, double first_s = 0);
void set_channel_info(Volume& volume, std::vector<ChannelInfo> channels);
// From an export's description of its scan.
void restore_frames(const Opening& opening, const Volume& exported, Volume& volume);

// NaN unless it is a unit of time.
double seconds_in(std::string_view unit);

}  // namespace microtome::formats
