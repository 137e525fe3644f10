#include "formats/numbering.h"

#include <map>
#include <set>
#include <utility>

#include "formats/text.h"
#include "formats/tiff/description.h"

namespace microtome::formats {
namespace {

using tiff::kMostCredibleChannels;

constexpr std::string_view kDigits = "0123456789";
// What microscopes put before a channel's number, and what may stand before that or a time point's.
constexpr std::string_view kChannelWords = "ch chan channel";
constexpr std::string_view kOtherWords = "t tp time c w";
constexpr std::string_view kDepthWords = "z slice sec section plane";
constexpr std::string_view kLengthUnits = "nm um \u00B5m \u03BCm micron mm";
// A smaller number looks too much like a count to be taken for a time of day or a time stamp.
constexpr int kEarliestClock = 10000;
// In nanometres. Anything less is a section's thickness or a pixel's size.
constexpr int kShortestWavelength = 200;

// It holds every whole number of 19 digits, as a time stamp may be.
using Number = long double;

struct Name {
  Path path;
  std::string pattern;  // The text round the numbers, with a slash for each.
  std::vector<Number> numbers;
  std::map<std::size_t, std::string> decimals;  // The digits after the point, of the numbers that have one.
  bool unnumbered = false;                      // Its last number is implied.
};

using Groups = std::map<std::string, std::vector<Name>>;  // By pattern.

// The text between a number and the one before it.
std::string_view text_before(std::string_view pattern, std::size_t field) {
  for (; field > 0; --field) pattern.remove_prefix(pattern.find('/') + 1);
  return pattern.substr(0, pattern.find('/'));
}

// Whether the word just before a number is one of these.
bool follows(std::string_view choices, std::string_view pattern, std::size_t field) {
  const std::vector<std::string_view> words = split(text_before(pattern, field), " _-.(");
  return !words.empty() && std::ranges::count(split(choices), words.back()) > 0;
}

bool precedes(std::string_view unit, std::string_view pattern, std::size_t field) {
  return text_before(pattern, field + 1).starts_with(unit);
}

// The unit may come after a fraction that was split off.
bool is_length(std::string_view pattern, std::size_t field) {
  if (text_before(pattern, field + 1) == ".") ++field;
  return std::ranges::any_of(split(kLengthUnits),
                             [&](std::string_view unit) { return precedes(unit, pattern, field); });
}

// Whether a dash before a number stands apart from the word before it, as in sec_-199 but not in sec-199.
bool has_loose_dash(std::string_view pattern, std::size_t field) {
  const std::string_view text = text_before(pattern, field);
  return text.ends_with('-') &&
         (text.size() == 1 ? field == 0 : std::string_view(" _-=(").contains(text[text.size() - 2]));
}

// Two runs of digits with a point between them are one number, until the other names show that they are two.
// More, as in a UID, are several.
Name parse_name(const Path& file) {
  const std::string stem = lower(file.stem().native());
  Name name{file};
  for (std::size_t at = 0; at < stem.size();) {
    if (!kDigits.contains(stem[at])) {
      name.pattern += stem[at++];
      continue;
    }
    const std::string_view rest = std::string_view(stem).substr(at);
    std::string_view text = trim(rest.substr(0, rest.find_first_not_of(".0123456789")), ".");
    if (std::ranges::count(text, '.') != 1 || name.pattern.ends_with("/."))
      text = text.substr(0, text.find('.'));
    if (text.contains('.')) name.decimals[name.numbers.size()] = text.substr(text.find('.') + 1);
    name.numbers.push_back(parse_number<Number>(text).value_or(0));
    name.pattern += '/';
    at += text.size();
  }
  // A folder often has its slices twice, as PNG and as JPEG.
  if (named_as_picture(file)) name.pattern.insert(0, lower(file.extension().native()).substr(0, 4) + ' ');
  return name;
}

void move_group(Groups& groups, const std::string& from, const std::string& to) {
  std::ranges::move(groups.extract(from).mapped(), std::back_inserter(groups[to]));
}

// A dash before a number is a minus sign if other names lack it, or have a plus there.
void join_negatives(Groups& groups, const std::string& pattern) {
  for (std::size_t at = pattern.find("-/"); at != std::string::npos; at = pattern.find("-/", at + 1)) {
    const std::string bare = std::string(pattern).erase(at, 1);
    const std::string plus = std::string(pattern).replace(at, 1, "+");
    if (!groups.contains(bare) && !groups.contains(plus)) continue;
    const std::size_t field = std::ranges::count(pattern.substr(0, at), '/');
    for (Name& name : groups[pattern]) name.numbers[field] *= -1;
    move_group(groups, pattern, bare);
    if (groups.contains(plus)) move_group(groups, plus, bare);
    return;
  }
}

// File managers leave the first file as it is, and add a count from 1 or 2 to the names of the others.
void join_unnumbered(Groups& groups, const std::string& pattern) {
  const std::size_t last = pattern.rfind('/');
  if (last == std::string::npos || !trim(pattern.substr(last + 1), ")").empty()) return;
  const std::string bare =
      pattern.substr(0, std::string_view(pattern).substr(0, last).find_last_not_of(" _-(") + 1);
  const auto found = groups.find(bare);
  if (found == groups.end() || found->second.size() > 1) return;
  Number lowest = INFINITY;
  for (const Name& name : groups[pattern]) lowest = std::min(lowest, name.numbers.back());
  Name& first = found->second[0];
  if ((lowest != 1 && lowest != 2) ||
      !std::ranges::equal(first.numbers, std::span(groups[pattern][0].numbers).first(first.numbers.size())))
    return;
  first.numbers.push_back(lowest - 1);
  first.unnumbered = true;
  move_group(groups, bare, pattern);
}

// Beside img1.009 and img1.010, img1 is the name of them all, and not one of them.
void part_from_stem(Groups& groups, const std::string& pattern) {
  std::vector<Name>& names = groups[pattern];
  const auto stem =
      std::ranges::min_element(names, {}, [](const Name& name) { return name.decimals.size(); });
  const std::size_t last = stem->numbers.size() - 1;
  bool padded = false;
  for (const Name& name : names) {
    if (&name == &*stem) continue;
    if (stem->decimals.contains(last) || !name.decimals.contains(last) ||
        std::trunc(name.numbers[last]) != stem->numbers[last])
      return;
    padded = padded || name.decimals.at(last).ends_with('0');
  }
  if (!padded) return;
  groups[pattern + "//"].push_back(std::move(*stem));  // No name has this pattern.
  names.erase(stem);
}

std::vector<std::vector<Name>> group_names(const std::vector<Path>& files) {
  Groups groups;
  for (const Path& file : files) {
    Name name = parse_name(file);
    groups[name.pattern].push_back(std::move(name));
  }
  for (const auto join : {join_negatives, join_unnumbered, part_from_stem}) {
    std::vector<std::string> patterns;
    for (const auto& [pattern, names] : groups) patterns.push_back(pattern);
    for (const std::string& pattern : patterns) {
      if (groups.contains(pattern)) join(groups, pattern);
    }
  }
  std::vector<std::vector<Name>> list;
  list.reserve(groups.size());
  for (auto& [pattern, names] : groups) list.push_back(std::move(names));
  return list;
}

std::vector<Path> paths_of(const std::vector<Name>& names) {
  std::vector<Path> paths;
  paths.reserve(names.size());
  for (const Name& name : names) paths.push_back(name.path);
  return paths;
}

// How one of the numbers runs, once the names are sorted by it.
struct Run {
  Run(std::vector<Name>& names, std::size_t field) {
    std::ranges::sort(names, {}, [&](const Name& name) { return name.numbers[field]; });
    std::vector<Number> steps;
    for (std::size_t i = 1; i < names.size(); ++i)
      steps.push_back(names[i].numbers[field] - names[i - 1].numbers[field]);
    step = steps.empty() ? 1 : std::ranges::min(steps);
    if (step == 0) return;
    // Decimals may be rounded.
    for (const Name& name : names)
      digits = std::max(digits, name.decimals.contains(field) ? name.decimals.at(field).size() : 0);
    const Number slack = digits == 0 ? 0 : std::min(1.5L * std::pow(0.1L, digits), step / 3);
    const auto wide = std::ranges::find_if(steps, [&](Number one) { return one > step + slack; });
    if (wide != steps.end()) gap = wide - steps.begin();
    counts =
        std::ranges::all_of(steps, [&](Number one) { return std::abs(std::remainder(one, step)) <= slack; });
    const Number span = names.back().numbers[field] - names[0].numbers[field];
    // Fractions in steps this small would pass .59, which the minutes of 10.55, 11.00 never do.
    const auto under_sixty = [&](const Name& name) {
      return std::fmod(std::abs(name.numbers[field]), 1) < 0.595L;
    };
    const bool minutes = digits == 2 && gap && step < 0.2L && std::ranges::all_of(names, under_sixty);
    filled = counts && !minutes && 1 + std::round(span / step) < 2 * static_cast<Number>(names.size());
  }

  [[nodiscard]] bool consecutive() const { return step == 1 && !gap; }

  Number step = 0;                 // The smallest. Zero if a number repeats.
  std::size_t digits = 0;          // The most that follow a point.
  std::optional<std::size_t> gap;  // The first name that is more than a step from the next.
  bool counts = false;             // Every step is a multiple of the smallest, which a time stamp's are not.
  bool filled = false;             // It counts, and most of its steps have a name.
};

// The names with two numbers in place of one that has a point.
std::vector<Name> split_at_point(std::vector<Name> names, std::size_t field) {
  for (Name& name : names) {
    name.numbers[field] = std::trunc(name.numbers[field]);
    name.numbers.insert(name.numbers.begin() + static_cast<std::ptrdiff_t>(field) + 1,
                        parse_number<Number>(name.decimals.at(field)).value_or(0));
    name.pattern.insert(text_before(name.pattern, field + 1).data() - name.pattern.data(), "./");
    for (auto& [at, digits] : std::exchange(name.decimals, {})) {
      if (at != field) name.decimals[at > field ? at + 1 : at] = std::move(digits);
    }
  }
  return names;
}

// A point may mark a fraction, as in z0.5, z1.0, or stand between two numbers, as in block1.008, block2.009.
// It does the latter if one of the two counts the names and the fractions do not.
void settle_point(std::vector<Name>& names, std::size_t field) {
  std::set<Number> wholes;
  std::set<std::string> tails;
  std::size_t shortest = std::string::npos;
  std::size_t longest_round = 0;
  for (const Name& name : names) {
    if (!name.decimals.contains(field) || std::signbit(name.numbers[field])) return;
    const std::string& digits = *tails.insert(name.decimals.at(field)).first;
    wholes.insert(std::trunc(name.numbers[field]));
    shortest = std::min(shortest, digits.size());
    if (digits.ends_with('0')) longest_round = std::max(longest_round, digits.size());
  }
  const Run fractions(names, field);
  std::vector<Name> split = split_at_point(names, field);
  const Run before(split, field);
  const Run after(split, field + 1);
  // No fraction is written 1.10 beside 1.9, and 1.08, 1.09 have one order either way.
  const bool are_fractions =
      fractions.filled && longest_round <= shortest && (wholes.size() > 1 || fractions.digits > shortest);
  // A few channels would pass for fractions, and so would any volumes that each count from 0 to 9.
  const bool by_ones = fractions.filled && fractions.step < 1.5L * std::pow(0.1L, fractions.digits);
  const bool whole_decades = tails.size() == 10 && wholes.size() > 1 && names.size() == 10 * wholes.size() &&
                             !follows("z", names[0].pattern, field);
  const bool are_volumes = follows(kChannelWords, names[0].pattern, field)
                               ? !are_fractions || by_ones || std::ssize(wholes) <= kMostCredibleChannels
                               : by_ones && (whole_decades || follows(kOtherWords, names[0].pattern, field));
  // A few uneven fractions may end in even steps by chance, as 0.5, 0.8 and 1.2 do.
  const bool tails_count =
      after.filled && (names.size() > 10 || std::ranges::is_sorted(split, {}, [&](const Name& name) {
                         return name.numbers[field];
                       }));
  const bool wholes_count =
      tails.size() < names.size() ? before.step > 0 && !before.gap : before.consecutive();
  if (are_volumes || (wholes_count && tails.size() == 1) || (!are_fractions && (tails_count || wholes_count)))
    names = std::move(split);
}

// Whether a number directly follows a date of eight digits, or begins with one.
bool is_dated(const Name& name, std::size_t field) {
  constexpr Number kEarliestDate = 19000101;
  return name.numbers[field] >= kEarliestDate * 10000 ||
         (field > 0 && name.numbers[field - 1] >= kEarliestDate &&
          trim(text_before(name.pattern, field), " _-t").empty());
}

// The names with a number read as a clock whose hours, minutes and seconds stand together, if it can be one.
// After a date, the hour may be 0 and the seconds may be left out.
std::optional<std::vector<Name>> in_seconds(std::vector<Name> names, std::size_t field) {
  for (Name& name : names) {
    const bool dated = is_dated(name, field);
    const Number time = dated ? std::fmod(name.numbers[field], 1e6L) : name.numbers[field];
    if (!dated && (time < kEarliestClock || time > 240000)) return std::nullopt;
    const auto clock = static_cast<int>(time);
    if (clock != time || clock % 100 >= 60 || clock / 100 % 100 >= 60) return std::nullopt;
    const int seconds = (clock / 10000 * 3600) + (clock / 100 % 100 * 60) + (clock % 100);
    name.numbers[field] += seconds - clock;
  }
  return names;
}

// Whether a number's only gaps are those of a clock.
bool ticks_evenly(const std::vector<Name>& names, std::size_t field) {
  std::optional<std::vector<Name>> timed = in_seconds(names, field);
  return timed && !Run(*timed, field).gap;
}

// Whether the numbers after a count never fall, except where a clock's hour comes round.
bool keeps_time(const std::vector<Name>& names, std::size_t field, std::size_t last) {
  const auto goes_back = [&](const Name& a, const Name& b) {
    for (std::size_t at = field + 1; at < a.numbers.size(); ++at) {
      const Number from = a.numbers[at];
      const Number to = b.numbers[at];
      if (from == to) continue;
      const bool comes_round = at < last ? (from == 23 && to == 0) || (from == 12 && to == 1)
                                         : std::trunc(from / 10000) == 23 && to < 10000;
      return to < from && !comes_round;
    }
    return false;
  };
  return std::ranges::adjacent_find(names, goes_back) == names.end();
}

// Whether a number has a unit, a fraction or a minus sign that follows no word.
bool measures(const Name& name, std::size_t field) {
  const std::string& pattern = name.pattern;
  const bool bare_minus = has_loose_dash(pattern, field) && trim(text_before(pattern, field), " _-").empty();
  return bare_minus || is_length(pattern, field) || precedes("ms", pattern, field) ||
         name.decimals.contains(field) || text_before(pattern, field + 1) == ".";
}

// Which of two numbers to follow, if one goes up by one as the other goes down by one. A measure or a
// negative number yields to a count, and a count to one that a word marks as depth.
Result<std::size_t> choose_count(const Path& folder, const std::vector<Name>& names, std::size_t earlier,
                                 std::size_t later) {
  const std::string& pattern = names[0].pattern;
  if (measures(names[0], earlier) || names[0].numbers[earlier] < 0) return later;
  const bool only_z = follows("z", pattern, later) && !text_before(pattern, later).ends_with('-') &&
                      !follows(kDepthWords, pattern, earlier);
  if (measures(names[0], later) && !only_z) return earlier;
  // In sec1_z-199 the dash may be a minus sign, and in sec-1_z-199 it is none.
  const bool may_be_negative = follows("z", pattern, later) && text_before(pattern, later).ends_with('-') &&
                               !text_before(pattern, earlier).ends_with('-');
  if (!may_be_negative && follows(kDepthWords, pattern, later)) return later;
  if (!may_be_negative && follows(kDepthWords, pattern, earlier)) return earlier;
  return refuse(folder,
                "two numbers in names such as {} count the files in opposite directions: rename the files so "
                "that only one does",
                names[0].path.filename().string());
}

// The last number that is different in every name. An earlier one that counts is better if the numbers after
// it rise with it as a time stamp does: by uneven steps, or with seconds that come round. It is also better
// than a decimal that only measures something, or than any measure that falls as it rises.
Result<std::optional<std::size_t>> counting_field(const Path& folder, std::vector<Name>& names) {
  std::optional<std::size_t> last;
  std::optional<Run> last_run;
  for (std::size_t field = names[0].numbers.size(); field-- > 0;) {
    const Run run(names, field);
    if (last && last_run && run.counts) {
      const auto stamp = [&](const Name& name) { return std::span(name.numbers).subspan(field + 1); };
      const auto of_last = [&](const Name& name) { return name.numbers[*last]; };
      const bool falls = std::ranges::is_sorted(names, std::greater(), of_last);
      if (last_run->digits > 0 && run.filled && (!last_run->filled || falls)) return field;
      if (run.consecutive() && !last_run->gap && falls) {
        if (last_run->step != 1 || text_before(names[0].pattern, *last + 1) == ".") return field;
        return MT_TRY(choose_count(folder, names, field, *last));
      }
      // Every nth section may have been kept.
      if (!run.gap && !last_run->gap && falls && follows(kDepthWords, names[0].pattern, field) &&
          !measures(names[0], field) && measures(names[0], *last))
        return field;
      const bool is_clock = last_run->gap && ticks_evenly(names, *last);
      if (last_run->counts && !is_clock && std::ranges::is_sorted(names, {}, of_last)) break;
      if (last_run->consecutive() && run.step != 1) break;
      if (std::ranges::is_sorted(names, std::ranges::lexicographical_compare, stamp)) return field;
      if (run.consecutive() && keeps_time(names, field, *last)) return field;
    } else if (!last && run.step > 0) {
      last = field;
      last_run = run;
    }
  }
  return last;
}

// Whether the other numbers come round in strict turn, as channels do. An exposure in milliseconds is passed
// over.
bool take_turns(const std::vector<Name>& names, std::size_t counting) {
  std::vector<std::vector<Number>> others;
  for (const Name& name : names) {
    std::vector<Number>& numbers = others.emplace_back(name.numbers);
    for (std::size_t field = 0; field < numbers.size(); ++field) {
      if (field == counting || precedes("ms", names.back().pattern, field)) numbers[field] = 0;
    }
  }
  const auto period = std::ssize(std::set(others.begin(), others.end()));
  return period > 1 && std::ssize(others) >= 2 * period &&
         std::equal(others.begin() + period, others.end(), others.begin());
}

// Whether a number begins a time of day: it follows a date and a T, as ISO 8601 has it, or minutes and
// seconds follow it. Time points may follow a date too, but they start at 0 or 1 and have no minutes.
bool begins_clock(const Name& first, std::size_t field, std::size_t counting) {
  const auto joined = [&](std::size_t at) {
    if (at >= first.numbers.size() || at == counting) return false;
    const std::string_view text = text_before(first.pattern, at);
    return text.size() == 1 && std::string_view("-_.:hm").contains(text[0]);
  };
  constexpr int kEarliestDate = 10101;  // As one number, with a year of two digits.
  const bool dated =
      field > 0 && field - 1 != counting && text_before(first.pattern, field) == "t" &&
      (first.numbers[field - 1] >= kEarliestDate || (field > 2 && joined(field - 1) && joined(field - 2)));
  if (dated) return first.numbers[field] > 1 || first.decimals.contains(field) || joined(field + 1);
  return follows("t time", first.pattern, field) && joined(field + 1) && joined(field + 2);
}

// Whether the numbers sort the slices into groups, as a channel's number does: it follows such a word or is a
// wavelength, and repeats, or it takes turns. A time stamp does neither. In red_channel_1, a long count is
// that of the slices.
bool mixes_volumes(const std::vector<Name>& names, std::size_t counting) {
  for (std::size_t field = 0; field < names[0].numbers.size(); ++field) {
    if (field == counting && std::ssize(names) > kMostCredibleChannels) continue;
    std::set<Number> values;
    for (const Name& name : names) values.insert(name.numbers[field]);
    const std::string& pattern = names.back().pattern;
    const bool named = (follows(kOtherWords, pattern, field) && !begins_clock(names[0], field, counting)) ||
                       (precedes("nm", pattern, field) && *values.rbegin() >= kShortestWavelength);
    if (values.size() > 1 &&
        (follows(kChannelWords, pattern, field) || (named && values.size() < names.size())))
      return true;
  }
  return take_turns(names, counting);
}

// Whether a number shows that the last name is one of the series. It must rise through all the names, with no
// gap or with a last step that is like the others.
bool vouches_for_last(std::vector<Name> names, std::size_t field) {
  const auto of_field = [&](const Name& name) { return name.numbers[field]; };
  if (std::ranges::adjacent_find(names, std::greater_equal(), of_field) != names.end()) return false;
  if (!Run(names, field).gap) return true;
  const auto runs_on = [&](const std::vector<Name>& run) {
    const auto step = [&](std::size_t i) { return run[i].numbers[field] - run[i - 1].numbers[field]; };
    Number widest = 0;
    for (std::size_t i = 1; i + 1 < run.size(); ++i) widest = std::max(widest, step(i));
    return step(run.size() - 1) <= 2 * widest;
  };
  return runs_on(names) || runs_on(in_seconds(names, field).value_or(names));
}

// Whether only the last name lacks a dash, and the series might as well run upwards from 0 or 1 without it.
bool may_end_in_stray(const std::vector<Name>& names, std::size_t counting) {
  if (names.size() < 2) return false;
  const Number last = names.back().numbers[counting];
  const Number before = names[names.size() - 2].numbers[counting];
  if (!std::signbit(before) || (last != 0 && before != 0)) return false;
  for (std::size_t field = 0; field < names[0].numbers.size(); ++field) {
    if (field != counting && vouches_for_last(names, field)) return false;
  }
  return true;
}

Result<> sort_names(const Path& folder, std::vector<Name>& names, Volume& volume) {
  for (std::size_t field = names[0].numbers.size(); field-- > 0;) settle_point(names, field);
  const std::optional<std::size_t> field = MT_TRY(counting_field(folder, names));
  const std::optional<Run> run = field ? std::optional(Run(names, *field)) : std::nullopt;
  if (!field || !run || mixes_volumes(names, *field)) {
    return refuse(folder,
                  "names such as {} do not count the slices of one volume: keep each channel or time "
                  "point in its own folder, and each number once",
                  names[0].path.filename().string());
  }
  if (const std::optional<std::size_t> i = run->gap) {
    return refuse(folder, "slice {:.{}f} is missing: there is a gap between {} and {}",
                  names[*i].numbers[*field] + run->step, run->digits, names[*i].path.filename().string(),
                  names[*i + 1].path.filename().string());
  }
  // That one file may be a stray, and the others would then be stacked upside down.
  if (may_end_in_stray(names, *field)) {
    return refuse(
        folder,
        "only {} suggests that the dashes in names such as {} are minus signs: move it away if it is "
        "no slice, or else number the files upwards from 0",
        names.back().path.filename().string(), names[0].path.filename().string());
  }
  if (run->step != 1)
    volume.doubts.push_back(fmt::format("the files are numbered in steps of {:g}", run->step));
  if (follows(kOtherWords, names.back().pattern, *field) ||
      follows(kChannelWords, names.back().pattern, *field))
    volume.doubts.emplace_back(
        "the files' names seem to count time points or channels, and were taken for depth");
  const auto differs_elsewhere = [&](Name name) {
    name.numbers[*field] = names[0].numbers[*field];
    return name.numbers != names[0].numbers;
  };
  const auto is_negative = [&](const Name& name) {
    return has_loose_dash(name.pattern, *field) && is_length(name.pattern, *field);
  };
  if (std::ranges::any_of(names, differs_elsewhere)) {
    volume.doubts.emplace_back(
        "several numbers in the files' names vary; the last that counts them was followed");
  } else if (std::ranges::all_of(names, is_negative)) {
    std::ranges::reverse(names);
    volume.doubts.emplace_back("the dashes in the files' names were taken for minus signs");
  }
  if (names[0].unnumbered)
    volume.doubts.emplace_back("the file with no number was taken for the first slice");
  return {};
}

// Copying tools write s3.tif as s3.tif.part or .s3.tif.Xq81zA, and then rename it. Nothing if it is no TIFF.
std::optional<Path> final_name(const Path& file, bool (*named)(const Path&)) {
  for (Path name = file.filename(); name.has_extension(); name = name.stem()) {
    if (!named(name)) continue;
    return name == file.filename() ? file : Path(file).replace_filename(trim(name.native(), "."));
  }
  return std::nullopt;
}

Stamp stamp_of_newcomers(const std::vector<Path>& known, const Path& slice, const std::vector<Path>& now,
                         bool (*named)(const Path&)) {
  std::set<Path> names(known.begin(), known.end());
  std::multimap<Path, Path> newcomers;  // By the name that each will have.
  for (const Path& file : now) {
    if (const std::optional<Path> name = final_name(file, named);
        name && !names.contains(file) && !names.contains(*name))
      newcomers.emplace(*name, file);
  }
  if (newcomers.empty()) return 0;
  for (const auto& [name, file] : newcomers) names.insert(name);
  Stamp sum = 0;
  for (const std::vector<Name>& group : group_names({names.begin(), names.end()})) {
    if (std::ranges::find(group, slice, &Name::path) == group.end()) continue;
    for (const Name& name : group) {
      // A file that has just been renamed has no stamp, and counts all the same.
      for (auto [at, end] = newcomers.equal_range(name.path); at != end; ++at)
        sum += stamp_of(at->second) + 1;
    }
  }
  return sum;
}

std::vector<Path> files_in(const Path& folder) {
  return list_files(folder, Depth::folder_only).value_or(std::vector<Path>());
}

bool is_series(const std::vector<Name>& names) { return names.size() > 1; }

// The values of the last number after one of `words` that varies.
struct Variants {
  std::size_t field = 0;
  std::vector<std::int64_t> values;

  Variants(const std::vector<Name>& names, std::string_view words) {
    for (field = names[0].numbers.size(); field-- > 0;) {
      if (!follows(words, names.back().pattern, field)) continue;
      std::set<std::int64_t> found;
      for (const Name& name : names) found.insert(name.numbers[field]);
      if (found.size() == 1) continue;
      values.assign(found.begin(), found.end());
      return;
    }
  }

  [[nodiscard]] std::int64_t count() const { return std::max<std::int64_t>(std::ssize(values), 1); }
  [[nodiscard]] bool excludes(const Name& name, std::uint32_t chosen) const {
    return !values.empty() && name.numbers[field] != values[chosen];
  }
};

// For names such as brain_C01_Z0004.
Result<> keep_one_volume(const Opening& opening, std::vector<Name>& names, OpenOptions& options,
                         Volume& volume) {
  const Variants times(names, "t tp tm time");
  const Variants channels(names, "c ch chn chan channel w");
  OpenOptions named;
  if (times.count() > 1) std::swap(named.time, options.time);
  if (channels.count() > 1) std::swap(named.channel, options.channel);
  const Choice choice = MT_TRY(
      choose({opening.path, named, opening.series, opening.watch}, times.count(), channels.count(), volume));
  const auto all = std::ssize(names);
  std::erase_if(names, [&](const Name& name) {
    return times.excludes(name, choice.time) || channels.excludes(name, choice.channel);
  });
  if (names.empty()) return refuse(opening.path, "has no slice of that channel at that time point");
  if (std::ssize(names) * times.count() * channels.count() < all)
    volume.doubts.emplace_back("other channels or time points have more slices, so some may be missing");
  return {};
}

}  // namespace

bool has_numbered_series(const std::vector<Path>& files) {
  return std::ranges::any_of(group_names(files), is_series);
}

Result<std::vector<Path>> choose_named_alike(const Opening& opening, bool (*named)(const Path&),
                                             bool (*is_stack)(const Path&), Reader& reader) {
  const std::vector<Path> listed = files_in(opening.path);
  std::vector<Path> all;
  std::ranges::copy_if(listed, std::back_inserter(all), named);
  std::vector<std::vector<Name>> groups =
      group_names(opening.options.files.empty() ? all : opening.options.files);
  if (groups.empty()) return refuse(opening.path, "holds no slices");
  const std::string_view kind = named == named_as_picture ? "pictures" : "TIFF";
  if (std::ranges::any_of(groups, is_series)) {
    const std::size_t strays = std::erase_if(groups, [&](const std::vector<Name>& names) {
      return !is_series(names) && !is_stack(names[0].path);
    });
    if (strays > 0)
      reader.volume.doubts.push_back(
          fmt::format("{} files outside the numbering were skipped: {}", kind, strays));
  }
  for (const std::vector<Name>& names : groups) {
    opening.series.push_back(
        {names[0].path.filename(), fmt::format("{}, {} named like it", kind, names.size())});
  }
  std::vector<Path> files = paths_of(groups[MT_TRY(choose_series(opening))]);
  for (const Path& file : files) opening.watch.add(file);
  const Stamp unfinished = stamp_of_newcomers(all, files[0], listed, named);
  reader.finish = [folder = opening.path, all, slice = files[0], unfinished, named](Volume& /*volume*/) {
    return stamp_of_newcomers(all, slice, files_in(folder), named) == unfinished ? Result<>()
                                                                                 : refuse_changed(folder);
  };
  return files;
}

Result<std::vector<Path>> in_order_of_number(const Opening& opening, const std::vector<Path>& series,
                                             OpenOptions& options, Volume& volume) {
  std::vector<Name> names = group_names(series).front();
  if (names.size() != series.size())
    return refuse(opening.path, "the names of its slices follow no one pattern");
  if (options.time || options.channel) MT_TRY(keep_one_volume(opening, names, options, volume));
  MT_TRY(sort_names(opening.path, names, volume));
  return paths_of(names);
}

}  // namespace microtome::formats
