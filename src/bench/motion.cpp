#include "bench/motion.h"

#include "flow/trial.h"
#include <algorithm>
#include <array>
#include <numbers>
#include <ranges>

namespace microtome::bench {
namespace {

enum class Motion : std::uint8_t { scrub, fling, rotate, pan, zoom, rest, jump };
constexpr std::array<const char*, 7> kMotions{"scrub", "fling", "rotate", "pan", "zoom", "rest", "jump"};

constexpr double kFrameMs = 1000.0 / 15;
constexpr double kRestFrames = 8;
constexpr double kCrowdJumpsEveryMs = 3000;
constexpr double kCrowdSpreadVoxels = 10;
constexpr double kLatestMs = 5000;

struct Habits {
  const char* name;
  std::array<double, 7> weights;  // How often each motion starts.
  double frames;                  // In a typical gesture.
  double scrub_voxels;            // Typical, in a frame of a peak slice.
  double rotate_radians;
  double tremor;  // How much the speed changes from one frame to the next.
};

constexpr std::array<Habits, 2> kHabits{{
    {"reader", {44, 5, 18, 9, 4, 6, 14}, 24, 2.1, 0.0043, 1.3},
    {"explorer", {20, 10, 32, 14, 7, 7, 10}, 13, 1.8, 0.0038, 2.5},
}};

struct Gesture {
  Motion motion = Motion::jump;
  int frame = 0;
  int frames = 0;
  double speed = 1;  // Signed, in multiples of the typical speed.
  Vec3 direction{};
};

class Person {
 public:
  Person(const Audience& audience, const std::vector<Phantom>& scans, std::uint32_t viewer,
         std::uint64_t seed)
      : audience_(audience),
        scans_(scans),
        habits_(*std::ranges::find(kHabits, audience.habits, &Habits::name)),
        viewer_(viewer),
        random_(seed + mix64(viewer)) {}

  void play(std::vector<Request>& trace) {
    play(trace, random_.between(0, std::min(audience_.arrival_ms, audience_.end_ms / 10)), audience_.end_ms);
  }
  void visit(std::vector<Request>& trace, const Newcomers& group) {
    play(trace, group.start_ms + random_.between(0, 1000), std::min(group.end_ms, audience_.end_ms));
  }

 private:
  void play(std::vector<Request>& trace, double now_ms, double end_ms) {
    jump(popular_scan());
    for (const char* motion = "jump"; now_ms < end_ms;) {
      trace.push_back({std::round(now_ms * 10) / 10, viewer_, scans_[scan_].name,
                       pose_.request(audience_.viewport), motion});
      const double before_ms = now_ms;
      now_ms += frame_ms() * random_.between(0.9, 1.1);
      step(now_ms);
      follow_crowd(before_ms, now_ms);
      motion = kMotions.at(std::to_underlying(gesture_.motion));
    }
  }

  // A little shorter than 1/15 s, to make up for the rests.
  [[nodiscard]] double frame_ms() const { return kFrameMs * (1 - (0.65 / habits_.frames)); }

  [[nodiscard]] const Crowd* crowd_at(double now_ms) const {
    for (const Crowd& crowd : audience_.crowds) {
      if (crowd.has(viewer_, now_ms)) return &crowd;
    }
    return nullptr;
  }

  // Moves the next request to a crowd's jump, if there was one since the last request.
  void follow_crowd(double before_ms, double& now_ms) {
    const Crowd* crowd = crowd_at(now_ms);
    if (crowd == nullptr) return;
    const double jump_ms = now_ms - std::fmod(now_ms - crowd->start_ms, TRIAL(JUMP_MS, kCrowdJumpsEveryMs));
    if (jump_ms <= before_ms + 1e-6) return;
    now_ms = jump_ms;
    jump(crowd->scan % scans_.size());
  }

  std::size_t popular_scan() {
    std::vector<double> weights(scans_.size());
    for (std::size_t i = 0; i < weights.size(); ++i) weights[i] = 1.0 / static_cast<double>(i + 1);
    return random_.weighted(weights);
  }

  void jump(std::size_t scan) {
    scan_ = scan;
    pose_ = random_pose(random_, audience_.viewport, scans_[scan].dims);
    gesture_ = {};
  }

  void begin_gesture() {
    gesture_ = {.motion = static_cast<Motion>(random_.weighted(habits_.weights))};
    gesture_.frames = static_cast<int>(habits_.frames * random_.spread(4));
    if (gesture_.motion == Motion::fling || gesture_.motion == Motion::zoom) gesture_.frames /= 2;
    gesture_.speed = random_.spread(4);
    if (random_.chance(0.5)) gesture_.speed *= -1;
    gesture_.direction = random_direction(random_);
  }

  // Makes the next view. A rest adds to `now_ms`.
  void step(double& now_ms) {
    while (true) {
      if (gesture_.frame < gesture_.frames && advance()) return;
      begin_gesture();
      if (gesture_.motion == Motion::jump) {
        jump(crowd_at(now_ms) == nullptr && random_.chance(0.4) ? popular_scan() : scan_);
        return;
      }
      if (gesture_.motion == Motion::rest) {
        now_ms += kRestFrames * kFrameMs * random_.spread(3);
        gesture_.frames = 0;
      }
    }
  }

  // A person who runs out of scan turns back. False if there is no room either way.
  bool advance() {
    const double phase = (gesture_.frame++ + 0.5) / gesture_.frames;
    const double envelope = gesture_.motion == Motion::fling ? 8 * std::exp(-3 * phase)
                                                             : 0.3 + std::sin(phase * std::numbers::pi);
    const double amount = envelope * random_.spread(habits_.tremor);
    const Dims& dims = scans_[scan_].dims;
    const double least_fitness = std::min(0.0, fitness(pose_, audience_.viewport, dims));
    for (int turn = 0; turn < 2; ++turn, gesture_.speed *= -1) {
      const Pose next = after(amount * gesture_.speed);
      if (fitness(next, audience_.viewport, dims) < least_fitness) continue;
      pose_ = next;
      return true;
    }
    return false;
  }

  [[nodiscard]] Pose after(double amount) const {
    const double pixels = amount * audience_.viewport.width * audience_.viewport.step / 160;
    const Vec3& direction = gesture_.direction;
    switch (gesture_.motion) {
      case Motion::rotate:
        return pose_.turned(direction, amount * habits_.rotate_radians);
      case Motion::pan:
        return pose_.moved({direction[0] * pixels, direction[1] * pixels, 0});
      case Motion::zoom:
        return {pose_.centre, pose_.right, pose_.down, pose_.zoom * std::pow(1.005, amount)};
      default:
        return pose_.moved({0, 0, amount * habits_.scrub_voxels});
    }
  }

  const Audience& audience_;
  const std::vector<Phantom>& scans_;
  const Habits& habits_;
  std::uint32_t viewer_;
  Random random_;
  std::size_t scan_ = 0;
  Pose pose_;
  Gesture gesture_;
};

// Each member repeats the leader's requests, a fixed part of a frame later and a few voxels aside.
void follow_leader(const Crowd& crowd, std::vector<Request> leader, const Audience& audience, Random& random,
                   std::vector<Request>& trace) {
  std::erase_if(trace, [&](const Request& request) { return crowd.has(request.viewer, request.t_ms); });
  for (Request& request : leader) {
    const auto present = [&](std::uint32_t viewer) { return crowd.has(viewer, request.t_ms); };
    if (crowd.declared)
      request.audience = std::ranges::count_if(std::views::iota(0U, audience.viewers), present);
  }
  for (std::uint32_t viewer = 0; viewer < audience.viewers; ++viewer) {
    const double lag_ms = std::floor(random.between(0, kFrameMs));
    Vec3 aside{};
    for (double& voxels : aside) voxels = std::round(random.between(-1, 1) * kCrowdSpreadVoxels * 8) / 8;
    for (Request request : leader) {
      if (!crowd.has(viewer, request.t_ms)) continue;
      request.t_ms += lag_ms;
      if (request.t_ms >= std::min(crowd.end_ms, audience.end_ms)) break;
      request.viewer = viewer;
      for (std::size_t axis = 0; axis < 3; ++axis) request.plane.origin.at(axis) += aside.at(axis);
      trace.push_back(std::move(request));
    }
  }
}

}  // namespace

bool Crowd::has(std::uint32_t viewer, double t_ms) const {
  const std::uint32_t rank = viewer - (viewer / 4);
  if (viewer % 4 == 3 || rank < first || rank - first >= size) return false;
  const std::uint32_t behind = size - 1 - (rank - first);
  const double late_ms = behind < latecomers ? kLatestMs * (latecomers - behind) / latecomers : 0;
  return t_ms >= start_ms + late_ms && t_ms < end_ms;
}

std::vector<Crowd> classes_of(Crowd crowd, std::uint32_t viewers) {
  std::vector<Crowd> classes;
  for (const std::uint32_t of_400 : {100, 190, 260, 300}) {
    crowd.size = (((viewers * of_400) + 399) / 400) - crowd.first;
    crowd.latecomers = crowd.size / 5;
    classes.push_back(crowd);
    crowd.first += crowd.size;
    crowd.start_ms += kCrowdJumpsEveryMs / 4;
    ++crowd.scan;
  }
  return classes;
}

std::vector<std::string> habit_names() {
  std::vector<std::string> names(kHabits.size());
  std::ranges::transform(kHabits, names.begin(), &Habits::name);
  return names;
}

std::vector<Request> make_trace(const Audience& audience, const std::vector<Phantom>& scans,
                                std::uint64_t seed) {
  std::vector<Request> trace;
  for (std::uint32_t viewer = 0; viewer < audience.viewers; ++viewer) {
    Person(audience, scans, viewer, mix64(seed)).play(trace);
  }
  for (std::uint32_t next = audience.viewers; const Newcomers& group : audience.newcomers) {
    for (std::uint32_t k = 0; k < group.viewers; ++k)
      Person(audience, scans, next++, mix64(seed)).visit(trace, group);
  }
  Random random(~seed);
  for (const Crowd& crowd : audience.crowds) {
    if (!crowd.one_plane) continue;
    std::vector<Request> leader;
    Person(audience, scans, crowd.first + (crowd.first / 3), random.next()).play(leader);
    follow_leader(crowd, std::move(leader), audience, random, trace);
  }
  std::ranges::stable_sort(trace, {}, &Request::t_ms);
  return trace;
}

}  // namespace microtome::bench
