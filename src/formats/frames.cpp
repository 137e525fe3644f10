#include "formats/frames.h"

#include <mutex>
#include <set>

#include "base/frame_info.h"
#include "base/printable.h"
#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

// Each of thousands of frames may have a doubt in its own words, and a scan's description is bounded.
constexpr std::size_t kMostDoubts = 16;
// Times count as evenly spaced if none is further than this part of a step from its place.
constexpr double kEvenness = 1e-3;

void add_doubts(std::vector<std::string>& doubts, const std::vector<std::string>& more) {
  for (const std::string& doubt : more) {
    if (doubts.size() > kMostDoubts || std::ranges::count(doubts, doubt) > 0) continue;
    doubts.push_back(doubts.size() < kMostDoubts ? doubt : "further frames have doubts of their own");
  }
}

// Drops the noise that a float32 or a change of unit leaves.
double rounded(double time) { return parse_number(fmt::format("{:.7g}", time)).value_or(NAN); }

struct SelectedFrame {
  std::function<Result<ReadBox>(FrameIndex)> open;
  FrameIndex frame{};
  std::mutex mutex{};  // Held while the frame is opened, since reads may come from many threads.
  ReadBox opened{};

  Result<> read(const Box& box, std::span<std::byte> voxels) {
    if (const std::scoped_lock lock(mutex); !opened) opened = MT_TRY(open(frame));
    return opened(box, voxels);
  }
  void select(FrameIndex next) {
    if (std::exchange(frame, next) != next) opened = nullptr;
  }
};

// Opens the frames of an input one by one.
class Frames {
 public:
  Frames(const Opening& opening, const Reader& first, std::function<Result<Reader>(const Opening&)> open)
      : path_(opening.path),
        options_(opening.options),
        first_{first.volume, first.sample},
        open_(std::move(open)) {}

  Result<Reader> open(FrameIndex frame, Watch& watch) const {
    OpenOptions options = options_;
    if (first_.volume.time_points > 1) options.time = frame.time;
    if (first_.volume.channels > 1) options.channel = frame.channel;
    std::vector<Series> series;
    Reader reader = MT_TRY(open_({path_, options, series, watch}));
    if (reader.volume.frames() > 1)
      return refuse(path_, "has time points or channels both among its files and within them: name one file");
    if (reader.sample != first_.sample)
      return refuse(path_, "its time points or channels differ in type: choose one with --time or --channel");
    MT_TRY(check_like_first(path_, first_.volume, reader.volume, frame));
    return reader;
  }

  [[nodiscard]] Result<ReadBox> open_to_read(FrameIndex frame) const {
    Watch watched_already;
    return MT_TRY(open(frame, watched_already)).read;
  }

 private:
  const Path path_;
  const OpenOptions options_;
  const Reader first_;
  const std::function<Result<Reader>(const Opening&)> open_;
};

}  // namespace

void read_frame_by_frame(Reader& reader, std::function<Result<ReadBox>(FrameIndex)> open) {
  const auto selected = std::make_shared<SelectedFrame>(std::move(open));
  reader.read = std::bind_front(&SelectedFrame::read, selected);
  reader.select = std::bind_front(&SelectedFrame::select, selected);
}

Result<Reader> open_frames(const Opening& opening, std::function<Result<Reader>(const Opening&)> open) {
  Reader all = MT_TRY(open(opening));
  Volume& volume = all.volume;
  if (volume.frames() == 1 || all.select) return all;
  MT_TRY(check_frames_fit(opening.path, volume));
  const auto frames = std::make_shared<Frames>(opening, all, std::move(open));
  read_frame_by_frame(all, std::bind_front(&Frames::open_to_read, frames));
  volume.doubts.clear();
  std::set<std::string> watched;
  for (const Path& path : opening.watch.paths()) watched.insert(path);
  for (std::uint32_t number = 0; number < volume.frames(); ++number) {
    Watch watch;
    const Reader one = MT_TRY(frames->open(volume.frame_at(number), watch));
    for (const Path& path : watch.paths()) {
      if (watched.insert(path).second) opening.watch.add(path);
    }
    add_doubts(volume.doubts, one.volume.doubts);
    if (one.access == Access::planes_in_order) all.access = one.access;
  }
  return all;
}

Result<> check_frames_fit(const Path& path, const Volume& volume) {
  if (std::uint64_t{volume.time_points} * volume.channels <= kMaxFrames && volume.channels <= kMaxChannels)
    return {};
  return refuse(path,
                "has {} time points of {} channels, and a scan holds at most {} channels and {} frames in "
                "all: choose one with --time or --channel{}",
                volume.time_points, volume.channels, kMaxChannels, kMaxFrames,
                volume.dims[2] == 1 ? "; if they are slices, give --depth" : "");
}

Result<> check_like_first(const Path& path, const Volume& first, const Volume& other, FrameIndex frame) {
  const auto differs_in = [&](std::string_view what) {
    return refuse(
        path,
        "time point {}, channel {} differs from the first in its {}: choose one with --time or --channel",
        frame.time, frame.channel, what);
  };
  const auto meaning = [](const Volume& of) {
    return std::tie(of.slope, of.intercept, of.unit, of.labels, of.inverted);
  };
  if (other.dims != first.dims) return differs_in("size");
  if (meaning(other) != meaning(first)) return differs_in("scaling");
  if (other.affine.has_value() != first.affine.has_value() ||
      other.spacing_mm.has_value() != first.spacing_mm.has_value() ||
      !places_alike(Lattice::of(first), Lattice::of(other), first.dims))
    return differs_in("geometry");
  return {};
}

void set_times(Volume& volume, std::vector<double> times, std::string_view unit) {
  if (volume.time_points == 1 || times.size() != volume.time_points) return;
  const double step = (times.back() - times.front()) / (volume.time_points - 1);
  bool even = true;
  for (std::uint32_t i = 1; i < volume.time_points; ++i) {
    if (!(times[i] > times[i - 1]) || !std::isfinite(step)) return;
    even &= std::abs(times[i] - times[0] - (i * step)) <= kEvenness * step;
  }
  if (!even && times.size() > kMaxListedTimes) {
    volume.doubts.push_back(
        fmt::format("the times are uneven and more than {}, and were not kept", kMaxListedTimes));
    return;
  }
  volume.time_unit = unit;
  volume.time_step = even ? std::optional(rounded(step)) : std::nullopt;
  if (times.size() > kMaxListedTimes) times.clear();
  std::ranges::transform(times, times.begin(), rounded);
  volume.times = std::move(times);
}

void set_even_times(Volume& volume, double step_s, double first_s) {
  // A first time that is this far off is a date, which may identify a patient.
  constexpr double kYearSeconds = 3e7;
  std::vector<double> times;
  for (std::uint32_t i = 0; i < volume.time_points; ++i)
    times.push_back((std::abs(first_s) < kYearSeconds ? first_s : 0) + (i * rounded(step_s)));
  set_times(volume, std::move(times), "s");
}

void set_channel_info(Volume& volume, std::vector<ChannelInfo> channels) {
  if (volume.channels == 1 || channels.size() != volume.channels) return;
  for (auto& [name, colour, window] : channels) {
    if (name.size() > kMaxChannelNameBytes || printable(name) != name) name.clear();
    colour = lower(colour);
    if (!is_colour(colour)) colour.clear();
    if (window && !(window->width > 0 && std::isfinite(window->centre + window->width))) window.reset();
  }
  volume.channel_info = std::move(channels);
}

void restore_frames(const Opening& opening, const Volume& exported, Volume& volume) {
  if (moves_depth(opening, exported.time_points, exported.channels) || !check_frame_info(exported)) return;
  const Result<Volume> picked = picked_volume(exported, {opening.options.time, opening.options.channel});
  if (!picked || picked->time_points != volume.time_points || picked->channels != volume.channels) return;
  volume.times = picked->times;
  volume.time_step = picked->time_step;
  volume.time_unit = picked->time_unit;
  set_channel_info(volume, picked->channel_info);
  if (exported.channels > volume.channels) volume.window.reset();  // It was the first channel's.
}

double seconds_in(std::string_view unit) {
  constexpr std::array<std::pair<std::string_view, double>, 5> kUnits{{{"us µs microsecond", 1e-6},
                                                                       {"ms msec millisecond", 1e-3},
                                                                       {"s sec second seconds", 1},
                                                                       {"min minute minutes", 60},
                                                                       {"h hr hour hours", 3600}}};
  for (const auto& [names, seconds] : kUnits) {
    if (std::ranges::count(split(names), unit) > 0) return seconds;
  }
  return NAN;
}

}  // namespace microtome::formats
