#include "formats/dicom/uptake.h"

#include <expected>
#include <numbers>

#include "base/suv.h"

namespace microtome::formats::dicom {

// What one frame says. A number that is absent or not positive is 0.
struct Uptake {
  enum class Decay : std::uint8_t { unknown, to_start, to_injection, none };

  std::string_view obstacle{};  // Why no weight or dose would make an SUV of its values.
  double stated_factor = 0;
  double becquerels = 0;  // In a millilitre, for a real value of 1.
  double weight_kg = 0;
  double dose_bq = 0;
  double half_life_s = 0;
  Decay decay = Decay::unknown;
  std::optional<DateTime> injected{};
  std::optional<DateTime> series{};
  std::optional<DateTime> acquired{};
  std::optional<DateTime> measured{};       // When the activity was at its mean over the frame.
  std::optional<DateTime> stated_start{};   // The time to which the scanner says that it corrected.
  std::optional<DateTime> implied_start{};  // The same, worked back from the Frame Reference Time.
};

namespace {

using Decay = Uptake::Decay;
template <class T>
using OrWhyNot = std::expected<T, std::string_view>;

constexpr double kHourSeconds = 3600;
constexpr double kTolerance = 0.01;  // One factor serves if it is this near to that of every slice.

double positive(std::optional<double> number) { return std::max(number.value_or(0), 0.0); }

// Philips stores counts, with a private factor to SUV or to Bq/ml.
void read_units(const Lookup& own, const std::optional<std::string>& unit, Uptake& uptake) {
  const auto philips = [&](Tag tag) {
    return unit == "counts" ? positive(parse_number(own.private_text(tag, "philips pet"))) : 0;
  };
  const bool by_weight = own.text(Tag::suv_type).empty() || own.text(Tag::suv_type) == "BW";
  if (by_weight) uptake.stated_factor = unit == "g/ml" ? 1 : philips(Tag::philips_suv_factor);
  uptake.becquerels = unit == "Bq/ml"    ? 1
                      : unit == "kBq/ml" ? 1e3
                      : unit == "MBq/ml" ? 1e6
                                         : philips(Tag::philips_activity_factor);
  if (uptake.stated_factor == 0 && uptake.becquerels == 0) {
    uptake.obstacle = by_weight ? "the values are not calibrated in Bq/ml"
                                : "the values are SUVs of another kind than by body weight";
  }
}

// Enhanced files say it in one way, and classic ones in another, which may contradict itself.
Decay decay_of(const Lookup& own) {
  if (own.text(Tag::decay_corrected) == "YES") return Decay::to_start;
  if (own.text(Tag::decay_corrected) == "NO") return Decay::none;
  const std::string_view kind = own.text(Tag::decay_correction);
  if (!own.has_term(Tag::corrections, "DECY")) return kind == "NONE" ? Decay::none : Decay::unknown;
  return kind == "START" ? Decay::to_start : kind == "ADMIN" ? Decay::to_injection : Decay::unknown;
}

// The mean activity of a frame is that of a moment before its middle (PS3.3, C.8.9.4.1.5).
double seconds_to_mean(double duration_s, double half_life_s) {
  const double rate = std::numbers::ln2 / half_life_s;
  return std::log(rate * duration_s / -std::expm1(-rate * duration_s)) / rate;
}

void read_times(const Lookup& own, Uptake& uptake) {
  using enum Tag;
  const auto either = [](auto first, auto second) { return first ? first : second; };
  uptake.injected =
      either(DateTime::of(own.text(injection_moment)), DateTime::of("", own.text(injection_time)));
  uptake.series = DateTime::of(own.text(series_date), own.text(series_time));
  uptake.acquired = either(DateTime::of(own.text(frame_acquisition_time)),
                           DateTime::of(own.text(acquisition_date), own.text(acquisition_time)));
  uptake.measured = DateTime::of(own.text(frame_reference_moment));
  uptake.stated_start = DateTime::of(own.text(decay_moment));
  if (!uptake.acquired) return;
  const DateTime acquired = *uptake.acquired;
  // Anonymisers shift the public dates and miss the private ones, so only their time of day is taken.
  if (const auto made = either(DateTime::of(own.private_text(siemens_decay_moment, "siemens med pt")),
                               DateTime::of(own.private_text(ge_scan_moment, "gems_petd")));
      made && !uptake.stated_start)
    uptake.stated_start = acquired.plus(std::remainder(made->seconds - acquired.seconds, kDaySeconds));
  const double duration_s = positive(own.number(frame_duration)) / 1000;
  if (!uptake.measured && duration_s > 0 && uptake.half_life_s > 0)
    uptake.measured = acquired.plus(seconds_to_mean(duration_s, uptake.half_life_s));
  // GE counts the Frame Reference Time to the frame's start, and the others to its mean.
  const std::string maker = lower(own.text(manufacturer));
  const auto reference = maker == "ge" || maker.starts_with("ge ") || maker.starts_with("gems")
                             ? uptake.acquired
                             : uptake.measured;
  if (const double offset_ms = own.number(reference_time).value_or(-1); reference && offset_ms >= 0)
    uptake.implied_start = reference->plus(-offset_ms / 1000);
}

// The Series Time is the start of the scan, unless a later program has put its own time there. So it must be
// borne out by a slice, or else be contradicted by none.
bool series_time_is_start(std::span<const Frame> slices) {
  bool borne_out = false;
  bool doubted = false;
  for (const Frame& slice : slices) {
    const Uptake& own = *slice.uptake;
    if (!own.series || !own.acquired || own.series->since(*own.acquired) > 1) return false;
    borne_out |= own.acquired->since(*own.series) < 1;
    if (!own.implied_start) continue;
    const double half_lives = std::abs(own.implied_start->since(*own.series)) / own.half_life_s;
    (std::exp2(half_lives) < 1 + kTolerance ? borne_out : doubted) = true;
  }
  return borne_out || !doubted;
}

// Dates that were shifted apart, or are absent, do no harm if the tracer cannot last for a day.
OrWhyNot<double> seconds_from_injection(const Uptake& own, const DateTime& then) {
  constexpr double kMostHalfLives = 6;
  constexpr double kShortHalfLife = 11.5 * kHourSeconds;
  if (!own.injected) return std::unexpected("the files give no time of injection");
  // A dynamic scan may start before its injection.
  const double least = -std::min(kHourSeconds, own.half_life_s);
  const auto likely = [&](double seconds) {
    return seconds >= least && seconds <= kMostHalfLives * own.half_life_s;
  };
  const double stated = then.since(*own.injected);
  if (then.day && own.injected->day && likely(stated)) return stated;
  if (own.half_life_s >= kShortHalfLife)
    return std::unexpected("the tracer lasts for days, and the date of injection is absent or unlikely");
  const double by_clock = stated - (kDaySeconds * std::floor((stated - least) / kDaySeconds));
  if (likely(by_clock)) return by_clock;
  return std::unexpected("the injection is after the scan, or over six half-lives before it");
}

struct Suv {
  double factor = 0;
  const Uptake* facts = nullptr;
  double decay_s = 0;
};

OrWhyNot<Suv> suv_of(const Uptake& own, bool series_is_start) {
  if (!own.obstacle.empty()) return std::unexpected(own.obstacle);
  if (own.stated_factor > 0) return Suv{own.stated_factor, &own};
  if (own.weight_kg == 0) return std::unexpected("the files give no weight");
  if (own.dose_bq == 0) return std::unexpected("the files give no dose");
  if (own.decay == Decay::unknown)
    return std::unexpected("the files do not say clearly how decay was corrected");
  const double undecayed = own.becquerels * own.weight_kg * 1000 / own.dose_bq;
  if (own.decay == Decay::to_injection) return Suv{undecayed, &own};
  if (own.half_life_s == 0) return std::unexpected("the files give no half-life");
  const std::optional<DateTime>& then = own.decay == Decay::none ? own.measured
                                        : own.stated_start       ? own.stated_start
                                        : series_is_start        ? own.series
                                                                 : own.implied_start;
  if (!then) return std::unexpected("the files do not say for which time the values hold");
  const OrWhyNot<double> seconds = seconds_from_injection(own, *then);
  if (!seconds) return std::unexpected(seconds.error());
  return Suv{undecayed * std::exp2(*seconds / own.half_life_s), &own, *seconds};
}

OrWhyNot<Suv> suv_of(std::span<const Frame> slices) {
  const auto unlike = [&](const Frame& slice) {
    return !slice.uptake || slice.scaling.unit != slices[0].scaling.unit;
  };
  if (std::ranges::any_of(slices, unlike)) return std::unexpected("the slices differ in modality or unit");
  const bool series_is_start = series_time_is_start(slices);
  std::vector<Suv> all;
  for (const Frame& slice : slices) {
    const OrWhyNot<Suv> suv = suv_of(*slice.uptake, series_is_start);
    if (!suv) return suv;
    if (!std::isnormal(suv->factor)) return std::unexpected("the weight or the dose is out of range");
    all.push_back(*suv);
  }
  std::ranges::sort(all, {}, &Suv::factor);
  const Suv& middle = all[all.size() / 2];
  if (std::max(middle.factor / all.front().factor, all.back().factor / middle.factor) <= 1 + kTolerance)
    return middle;
  return std::unexpected(middle.facts->decay == Decay::none
                             ? "decay was not corrected, so each slice needs another factor"
                             : "the slices disagree on weight, dose or time");
}

// It has no date or time of day, which could identify the patient.
std::string basis_of(const Suv& suv) {
  const Uptake& facts = *suv.facts;
  if (facts.stated_factor > 0) return "as the files state it";
  const std::string given = fmt::format("{:g} kg, {:g} MBq", facts.weight_kg, facts.dose_bq / 1e6);
  if (facts.decay == Decay::to_injection) return given + ", corrected to the injection";
  return fmt::format("{}, {:.1f} min after injection, half-life {:g} s", given, suv.decay_s / 60,
                     facts.half_life_s);
}

}  // namespace

std::shared_ptr<const Uptake> read_uptake(const Lookup& own, const Frame& frame) {
  // No patient weighs a tonne or gets a few kBq, so such numbers are in grams and MBq.
  constexpr double kMostKilograms = 1000;
  constexpr double kLeastBecquerels = 1e4;
  if (frame.image->modality != "PT") return nullptr;
  Uptake uptake{.weight_kg = positive(own.number(Tag::patient_weight)),
                .dose_bq = positive(own.number(Tag::injected_dose)),
                .half_life_s = positive(own.number(Tag::half_life)),
                .decay = decay_of(own)};
  if (uptake.weight_kg >= kMostKilograms) uptake.weight_kg /= 1000;
  if (uptake.dose_bq < kLeastBecquerels) uptake.dose_bq *= 1e6;
  read_units(own, frame.scaling.unit, uptake);
  read_times(own, uptake);
  if (own.number(Tag::tracers) > 1) uptake.obstacle = "the files name several injections";
  if (!own.has_term(Tag::corrections, "ATTN") && own.text(Tag::attenuation_corrected) != "YES")
    uptake.obstacle = "the files do not say that attenuation was corrected";
  return std::make_shared<const Uptake>(uptake);
}

microtome::Attributes suv_attributes(std::span<const Frame> slices) {
  if (!slices.front().uptake) return {};
  const OrWhyNot<Suv> suv = suv_of(slices);
  if (!suv) return {{kSuvMissing, std::string(suv.error())}};
  return {{kSuvFactor, fmt::format("{:.9g}", suv->factor)}, {kSuvBasis, basis_of(*suv)}};
}

}  // namespace microtome::formats::dicom
