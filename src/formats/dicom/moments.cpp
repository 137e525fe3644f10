// Which of the frames at each position make one time point.
#include <numeric>
#include <ranges>

#include "formats/dicom/stack.h"

namespace microtome::formats::dicom {
namespace {

using Frames = std::vector<Frame>;

constexpr std::array<std::string_view, kClues> kClueNames{"Image Index",      "Frame Reference Time",
                                                          "Acquisition Time", "Trigger Time",
                                                          "Instance Number",  "Content Time"};

constexpr int kJitterMs = 20;
constexpr std::size_t kTrigger = std::to_underlying(Clue::trigger);
constexpr std::size_t kClock = std::to_underlying(Clue::clock);
constexpr std::size_t kInstance = std::to_underlying(Clue::instance);

double trigger_of(const Frame& frame) { return frame.clues[std::to_underlying(Clue::trigger)]; }

template <class Key>
auto sorted_keys(const Frames& frames, Key Frame::* key) {
  std::vector<Key> keys;
  for (const Frame& frame : frames) keys.push_back(frame.*key);
  std::ranges::sort(keys);
  return keys;
}

// The indices of frames by their settings, and by time where those are the same.
std::vector<std::size_t> by_settings(const Frames& moments) {
  std::vector<std::size_t> order(moments.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t i) { return std::pair(moments[i].settings, i); });
  return order;
}

Result<> check_counts(const Path& path, const Stack& stack) {
  for (const Frames& moments : stack.positions) {
    const auto twin = std::ranges::adjacent_find(moments, [](const Frame& a, const Frame& b) {
      return time_of(a) == time_of(b) && a.settings == b.settings;
    });
    if (twin == moments.end()) continue;
    return refuse(path, "{} and {} have the same {}, and nothing says which comes first", twin[0].name(),
                  twin[1].name(), is_placed(*twin) ? "position" : "number and no position");
  }
  const auto [fewest, most] = std::ranges::minmax_element(stack.positions, {}, &Frames::size);
  if (fewest->size() == most->size()) return {};
  return refuse_incomplete(
      path, "slices are repeated or missing: {} and {} are among {} at one position, but {} is among {}",
      (*most)[0].name(), (*most)[1].name(), most->size(), fewest->front().name(), fewest->size());
}

// The first position whose frames have other values than those of the first position.
template <class Key>
auto odd_one(const Stack& stack, Key Frame::* key) {
  const auto usual = sorted_keys(stack.positions[0], key);
  return std::ranges::find_if(stack.positions,
                              [&](const Frames& other) { return sorted_keys(other, key) != usual; });
}

// Some scanners keep the first day's date, or give none. No series pauses for most of a day within one date.
void pass_midnight(Stack& stack, Clue clue) {
  constexpr double kLongestPause = 16 * 3600;
  std::vector<double> times;
  for (const Frames& moments : stack.positions) {
    for (const Frame& frame : moments) times.push_back(frame.clues[std::to_underlying(clue)]);
  }
  std::ranges::sort(times);
  const auto pause =
      std::ranges::adjacent_find(times, [](double a, double b) { return b - a > kLongestPause; });
  if (pause == times.end() ||
      std::floor(times.front() / kDaySeconds) != std::floor(times.back() / kDaySeconds))
    return;
  for (Frames& moments : stack.positions) {
    for (Frame& frame : moments) {
      if (double& time = frame.clues[std::to_underlying(clue)]; time <= *pause) time += kDaySeconds;
    }
  }
}

// Weighs the clues against each other, among frames that the attributes of a time point do not tell apart.
class Clues {
 public:
  // Acquisition numbers name time points only if every position has the same ones. Some files carry strays.
  explicit Clues(Stack& stack)
      : positions_(stack.positions),
        numbered_(odd_one(stack, &Frame::acquisition) == stack.positions.end()) {}

  // Sorts by the clue that parts the volumes cleanly, or else that most others agree with.
  Result<> sort(const Path& path, Volume& volume) {
    std::vector<std::size_t> clues;
    std::array<std::pair<bool, std::ptrdiff_t>, kClues> weights{};
    for (std::size_t clue = 0; clue < kClues; ++clue) {
      sort_by(clue);
      weights[clue].first = divides(clue);
      // Images are often made in another order than they were acquired in.
      if (!is(clue, Clue::content_time) || weights[clue].first) {
        if (any_step(clue, std::less())) clues.push_back(clue);
      }
    }
    jitter_ = trigger_is_close();
    for (const std::size_t clue : clues) {
      sort_by(clue);
      weights[clue].second = std::ranges::count_if(
          clues, [&](std::size_t other) { return !is(other, Clue::content_time) && agrees(other); });
    }
    const bool trigger_divides = weights[kTrigger].first;
    if (jitter_) weights[kTrigger] = {false, -1};
    const std::size_t best =
        clues.empty() ? 0 : std::ranges::max(clues, {}, [&](std::size_t clue) { return weights[clue]; });
    sort_by(best);
    if (jitter_ && only_trigger_orders(clues)) {
      return refuse_order(
          path, fmt::format("only a Trigger Time with steps of under {} ms tells its time points apart",
                            kJitterMs));
    }
    const bool clean = weights[best].first;
    // Images are numbered and made in any order, so only a clue to their acquisition overrules another.
    const bool timed = std::ranges::any_of(clues, [&](std::size_t clue) {
      return (clue < kTrigger || (clue == kTrigger && !jitter_)) && agrees(clue);
    });
    for (const std::size_t other : clues) {
      if (agrees(other)) continue;
      const bool yields = is(other, Clue::instance) && !weights[other].first;  // Many scanners jumble these.
      // If no clue parts the volumes, the slices were taken one by one, and only their phase can pair them.
      const bool rivals =
          weights[other].first || (other == kTrigger && trigger_divides) ||
          (!clean && ((other == kTrigger && !jitter_) ||
                      (weights[other] == weights[best] && !(yields && is(best, Clue::trigger)))));
      const bool alike = pairs_alike(other);
      if (alike ? !timed : rivals || (!timed && !clean)) {
        return refuse_order(path, fmt::format("its {} and its {} {}", kClueNames[best], kClueNames[other],
                                              alike ? "put its time points in different orders"
                                                    : "sort the slices into different time points"));
      }
      if (yields && clean) continue;
      volume.doubts.push_back(fmt::format("the time points are in order of {}, which {} contradicts",
                                          kClueNames[best], kClueNames[other]));
    }
    if (best != kInstance || clean || timed) return {};
    constexpr std::string_view kOnlyNumbers = "only Instance Number says which slices make each time point";
    if (!numbered_alike())
      return refuse_order(path, fmt::format("{}, and it follows no pattern", kOnlyNumbers));
    volume.doubts.emplace_back(kOnlyNumbers);
    return {};
  }

  // Sorts by the one clue that the user names. The frames of one file follow their Instance Number.
  Result<> sort_as_stated(const Path& path, Order order) {
    const std::size_t clue = order == Order::trigger ? kTrigger : order == Order::clock ? kClock : kInstance;
    if (!tells_apart(clue))
      return refuse_order(path, fmt::format("its {} does not tell its time points apart", kClueNames[clue]));
    for (Frames& moments : positions_) {
      std::ranges::sort(moments, {},
                        [&](const Frame& frame) { return std::pair(place_by(clue, frame), frame.settings); });
      if (order == Order::falling) std::ranges::reverse(moments);
    }
    return {};
  }

  // Whether volumes that follow each other in Instance Number cover as many numbers each. Where a run of
  // files is missing, the rest of one time point would otherwise be joined to the start of a later one.
  [[nodiscard]] bool numbers_run_evenly() const {
    if (numbered_ && positions_[0][0].acquisition != positions_[0][1].acquisition) return true;
    const auto width = [&](std::size_t nth) {
      return span_of(kInstance, nth).max - span_of(kInstance, nth).min;
    };
    const auto whole = static_cast<double>(positions_.size() - 1);
    bool some_whole = false;
    bool some_broken = false;
    for (std::size_t nth = 0; nth < positions_[0].size(); ++nth) {
      some_whole |= width(nth) == whole;
      some_broken |= width(nth) > 2 * whole;
    }
    return !(some_whole && some_broken && divides(kInstance));
  }

 private:
  static bool is(std::size_t clue, Clue which) { return clue == std::to_underlying(which); }

  static std::pair<double, std::uint32_t> place_by(std::size_t clue, const Frame& frame) {
    return {frame.clues[clue], clue == kInstance ? frame.index : 0};
  }

  // Whether the clue by itself orders the frames that have one position and the same settings.
  [[nodiscard]] bool tells_apart(std::size_t clue) const {
    return std::ranges::all_of(positions_, [&](const Frames& moments) {
      std::set<std::pair<std::size_t, std::pair<double, std::uint32_t>>> places;
      for (const Frame& frame : moments) places.emplace(frame.settings, place_by(clue, frame));
      return places.size() == moments.size();
    });
  }

  // Names the values of --order that would work.
  [[nodiscard]] std::unexpected<Error> refuse_order(const Path& path, std::string_view cause) const {
    std::string ways;
    for (const auto& [clue, option] : {std::pair(kTrigger, "--order trigger"),
                                       {kClock, "--order clock"},
                                       {kInstance, "--order rising or --order falling"}}) {
      if (tells_apart(clue)) ways += fmt::format("; to follow {}, give {}", kClueNames[clue], option);
    }
    return refuse(path, "{}{}", cause, ways);
  }

  [[nodiscard]] bool only_trigger_orders(const std::vector<std::size_t>& clues) const {
    return clues == std::vector{kTrigger} || any_pair([&](const Frame& a, const Frame& b) {
             return a.index == b.index && trigger_of(a) != trigger_of(b) &&
                    std::ranges::all_of(clues, [&](std::size_t clue) {
                      return clue == kTrigger || a.clues[clue] == b.clues[clue];
                    });
           });
  }

  // Whether the Instance Numbers take the same steps at every position. Jumbled ones do not.
  [[nodiscard]] bool numbered_alike() const {
    const auto step = [](const Frames& moments, std::size_t nth) {
      return moments[nth].clues[kInstance] - moments[0].clues[kInstance];
    };
    return std::ranges::all_of(positions_, [&](const Frames& moments) {
      return std::ranges::all_of(std::views::iota(0UZ, moments.size()), [&](std::size_t nth) {
        return step(moments, nth) == step(positions_[0], nth);
      });
    });
  }

  // Whether the frames at each position may all be of one phase, as in gated perfusion. Many repeats
  // spread further than few, but unlike phases they stay close together, and far from the start of the
  // heartbeat.
  [[nodiscard]] bool trigger_is_close() const {
    return std::ranges::all_of(positions_, [](const Frames& moments) {
      const auto [least, most] = std::ranges::minmax(moments | std::views::transform(trigger_of));
      const double spread = most - least;
      return spread < kJitterMs ||
             spread < std::min(least / 5, kJitterMs * static_cast<double>(moments.size() - 1));
    });
  }

  [[nodiscard]] auto stated(const Frame& frame) const {
    return std::tuple_cat(std::tuple(frame.time_point, numbered_ ? frame.acquisition : 0),
                          std::tie(frame.phase, frame.indices));
  }

  // The other clues break ties, and a jittering trigger comes last of all.
  [[nodiscard]] auto key(const Frame& frame, std::size_t clue) const {
    std::array<double, kClues> others = frame.clues;
    if (jitter_) others[kTrigger] = 0;
    return std::tuple_cat(stated(frame), std::tuple(frame.clues[clue], others, frame.index, frame.acquisition,
                                                    trigger_of(frame)));
  }

  void sort_by(std::size_t clue) {
    for (Frames& moments : positions_)
      std::ranges::sort(moments, {}, [&](const Frame& frame) { return key(frame, clue); });
  }

  // Whether it holds of any two successive frames that only the clues tell apart.
  template <class Predicate>
  [[nodiscard]] bool any_pair(Predicate holds) const {
    return std::ranges::any_of(positions_, [&](const Frames& moments) {
      const std::vector<std::size_t> order = by_settings(moments);
      return std::ranges::adjacent_find(order, [&](std::size_t i, std::size_t j) {
               const Frame& a = moments[i];
               const Frame& b = moments[j];
               return a.settings == b.settings && stated(a) == stated(b) && holds(a, b);
             }) != order.end();
    });
  }

  // Whether the clue ever changes in that way between such frames.
  template <class Compare>
  [[nodiscard]] bool any_step(std::size_t clue, Compare compare) const {
    return any_pair([&](const Frame& a, const Frame& b) { return compare(a.clues[clue], b.clues[clue]); });
  }

  [[nodiscard]] bool agrees(std::size_t clue) const { return !any_step(clue, std::greater()); }

  [[nodiscard]] std::ranges::minmax_result<double> span_of(std::size_t clue, std::size_t nth) const {
    return std::ranges::minmax(
        positions_ | std::views::transform([&](const Frames& moments) { return moments[nth].clues[clue]; }));
  }

  // Whether the clue's values in each volume all come before those in the next.
  [[nodiscard]] bool divides(std::size_t clue) const {
    for (std::size_t nth = 1; nth < positions_[0].size(); ++nth) {
      const bool told_apart = stated(positions_[0][nth - 1]) != stated(positions_[0][nth]);
      if (!told_apart && span_of(clue, nth - 1).max >= span_of(clue, nth).min) return false;
    }
    return true;
  }

  // Whether the clue would make the same volumes, in whatever order.
  [[nodiscard]] bool pairs_alike(std::size_t clue) const {
    const auto order_of = [&](const Frames& moments) {
      std::vector<std::size_t> order(moments.size());
      std::iota(order.begin(), order.end(), 0);
      std::ranges::sort(order, {}, [&](std::size_t i) { return key(moments[i], clue); });
      return order;
    };
    const std::vector<std::size_t> usual = order_of(positions_[0]);
    return std::ranges::all_of(positions_, [&](const Frames& moments) { return order_of(moments) == usual; });
  }

  std::vector<Frames>& positions_;
  const bool numbered_;
  bool jitter_ = false;  // The Trigger Time is taken to vary by chance.
};

Result<> align_settings(const Path& path, Stack& stack) {
  const auto varies = [](const Frames& moments) {
    return std::ranges::count(moments, moments[0].settings, &Frame::settings) < std::ssize(moments);
  };
  if (std::ranges::none_of(stack.positions, varies)) return {};
  if (const auto odd = odd_one(stack, &Frame::settings); odd != stack.positions.end()) {
    return refuse(path,
                  "the slices at the positions of {} and {} differ in diffusion gradients or other settings, "
                  "so they cannot be paired into volumes",
                  stack.first().name(), odd->front().name());
  }
  const std::vector<std::size_t> places = by_settings(stack.positions[0]);
  for (Frames& moments : stack.positions) {
    const std::vector<std::size_t> order = by_settings(moments);
    Frames aligned(moments.size());
    for (std::size_t i = 0; i < order.size(); ++i) aligned[places[i]] = std::move(moments[order[i]]);
    moments = std::move(aligned);
  }
  return {};
}

// How far a part of the phase may differ within one volume. For a percentage that is half the least step at
// one position, or else of the stated count. A wide step is not believed, since phases may have been left
// out.
float phase_slack(const Frames& moments, std::size_t part) {
  if (part < Frame::kFirstPercentage) return 0;
  std::set<float> phases;
  for (const Frame& frame : moments) phases.insert(frame.phase[part]);
  if (phases.size() == 1)
    return 50 / static_cast<float>(std::max<std::size_t>(moments[0].image->stated.time_points, 10));
  float step = 20;
  for (auto next = std::next(phases.begin()); next != phases.end(); ++next)
    step = std::min(step, *next - *std::prev(next));
  return step / 2;
}

// Refuses a volume whose slices name different time points or phases. The percentage of one phase varies with
// the rate of heart or breath. The heart's may differ by any amount where the time point or the trigger pairs
// them.
Result<> check_labels(const Path& path, const Stack& stack, Volume& volume) {
  const Frames& first = stack.positions[0];
  std::set<float> time_points;
  for (const Frames& moments : stack.positions) {
    for (const Frame& frame : moments) time_points.insert(frame.time_point);
  }
  // Some writers count every image as a time point of its own.
  const bool counts_images = time_points.size() == stack.positions.size() * first.size();
  decltype(Frame::phase) slack{};
  for (std::size_t part = 0; part < slack.size(); ++part) slack[part] = phase_slack(first, part);
  bool varies = false;
  for (const Frames& moments : stack.positions) {
    for (std::size_t nth = 0; nth < first.size(); ++nth) {
      bool same = counts_images || moments[nth].time_point == first[nth].time_point;
      const auto pairs = [&](auto key) {
        const auto value = std::invoke(key, first[nth]);
        return first.size() > 1 && std::invoke(key, moments[nth]) == value &&
               std::ranges::count(first, value, key) == 1;
      };
      for (std::size_t part = 0; part < slack.size(); ++part) {
        const float apart = std::abs(moments[nth].phase[part] - first[nth].phase[part]);
        if (apart == 0) continue;
        varies = true;
        same &= apart < slack[part] ||
                (part + 1 == slack.size() && (pairs(&Frame::time_point) || pairs(trigger_of)));
      }
      if (same) continue;
      return refuse_incomplete(
          path,
          "slices are missing: {} and {} would be in one volume, but name different time points or phases",
          first[nth].name(), moments[nth].name());
    }
  }
  if (varies)
    volume.doubts.emplace_back(
        "the slices of one time point state different percentages of the heartbeat or breath");
  return {};
}

}  // namespace

Result<> align_moments(const Opening& opening, Stack& stack, Volume& volume) {
  const Path& path = opening.path;
  MT_TRY(check_counts(path, stack));
  const std::size_t count = stack.positions[0].size();
  const std::uint32_t stated = stack.first().image->stated.time_points;
  if (count < stated) {
    volume.doubts.push_back(fmt::format("the files speak of {} time points, and {} are here", stated, count));
  }
  if (count == 1) return stated > 1 ? check_labels(path, stack, volume) : Result<>();
  for (const Clue clock : {Clue::clock, Clue::content_time}) pass_midnight(stack, clock);
  Clues clues(stack);
  const std::optional<Order> order =
      stack.first().image->ordered_by_user ? std::nullopt : opening.options.order;
  MT_TRY(order && order != Order::minus ? clues.sort_as_stated(path, *order) : clues.sort(path, volume));
  MT_TRY(align_settings(path, stack));
  MT_TRY(check_labels(path, stack, volume));
  if (clues.numbers_run_evenly()) return {};
  return refuse_incomplete(
      path, "slices are missing: the Instance Numbers within one of its time points skip a volume or more");
}

}  // namespace microtome::formats::dicom
