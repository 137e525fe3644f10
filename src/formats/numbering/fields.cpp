#include "formats/numbering/fields.h"

#include <ranges>

#include "formats/numbering/column.h"
#include "formats/text.h"

namespace microtome::formats::numbering {
namespace {

// The words that instruments put before a number, and the units that they put after it.
struct Vocabulary {
  Role role;
  std::string_view words;
  std::string_view units;
};
constexpr std::array kVocabulary{
    Vocabulary{Role::depth, "z zpos slice sec section plane depth bregma", ""},
    Vocabulary{Role::channel, "c w ch chn chan channel wavelength wl band lambda", ""},
    Vocabulary{Role::time, "t tp tm time timepoint timelapse day hour", "s sec min h hr hpf"},
    Vocabulary{Role::view,
               "tile fov well angle proj projection radio radiograph sino sinogram echo cycle round", "deg"},
    Vocabulary{Role::carrier, "slide ribbon wafer block part", ""},
    Vocabulary{Role::setting, "exp exposure gain", "ms nm"},
};
constexpr std::string_view kCoordinates =
    "x y z zpos pos position depth stage focus offset height level bregma lambda interaural lateral ap ml dv";
constexpr std::string_view kLengthUnits = "nm um \u00B5m \u03BCm micron microns mm";
// What is counted, and so is never negative.
constexpr std::string_view kCounted =
    "img im image frame file page pic picture photo scan stack series volume untitled export output snap mri "
    "ct";
constexpr std::string_view kDyes = "red green blue cyan magenta yellow dapi gfp rfp yfp fitc tritc";
constexpr std::string_view kMarks = " _-+.,=()[]";
constexpr Number kShortestWavelengthNm = 300;
constexpr Number kLongestWavelengthNm = 1400;

bool among(std::string_view list, std::string_view word) { return std::ranges::count(split(list), word) > 0; }

// A capital starts a word, as in brainCh. A lone one may name a specimen, unless it is T or Z.
std::string last_word(std::string_view text) {
  const std::vector<std::string_view> words = split(text, kMarks);
  if (words.empty()) return "";
  const std::string_view word = words.back();
  for (std::size_t i = word.size(); i-- > 1;) {
    if (word[i - 1] >= 'a' && word[i - 1] <= 'z' && word[i] >= 'A' && word[i] <= 'Z' &&
        (i + 1 < word.size() || word[i] == 'T' || word[i] == 'Z'))
      return word.ends_with("TimePoint") ? "time" : lower(word.substr(i));
  }
  return lower(word);
}

// Whether the dash stands apart from what is before it, as in sec_-199 but not in sec-199 or 1-199.
bool has_loose_dash(const Column& column, bool first) {
  const std::string_view text = column.before;
  return text.ends_with('-') && (text.size() == 1 ? first : kMarks.contains(text[text.size() - 2]));
}

Role role_of(const Column& column) {
  if (column.unit == "nm" && !among(kVocabulary[0].words, column.word) &&
      column.levels.lowest() >= kShortestWavelengthNm && column.levels.highest() <= kLongestWavelengthNm)
    return Role::channel;
  // In mouse_C_001 the letter names a specimen.
  if (among("c w", column.word) && !lower(column.before).ends_with(column.word)) return Role::unnamed;
  for (const auto& [role, words, units] : kVocabulary) {
    if (among(words, column.word) || among(units, column.unit)) return role;
  }
  return Role::unnamed;
}

// A dash is a hyphen only if the number is plainly a count, and a minus sign only if it is plainly a length.
std::optional<Dash> dash_of(const std::vector<Column>& columns, std::size_t index) {
  const Column& column = columns[index];
  // In -2p50 and -2,50 the fraction shares the sign.
  if (index > 0 && among("p ,", column.before) && columns[index - 1].dash &&
      (columns[index - 1].measured || columns[index - 1].position || column.position))
    return Dash::unclear;
  const bool joined = lower(column.before).ends_with(column.word);
  const std::vector<std::string_view> words = split(column.before, kMarks);
  const bool of_coordinate = words.size() > 1 && among(kCoordinates, lower(words.end()[-2]));
  if (joined &&
      (among("neg minus", column.word) || (among("m n", column.word) && (column.measured || of_coordinate))))
    return Dash::unclear;
  if (!column.before.ends_with('-') || column.levels.lowest() < 0 || column.role == Role::stamp)
    return std::nullopt;
  const bool padded = std::ranges::any_of(
      column.numbers, [](std::string_view number) { return number.size() > 1 && number.starts_with('0'); });
  const bool counted = among(kCounted, column.word);
  const Number lowest = column.levels.lowest();
  const auto hyphen_if = [](bool plain) { return plain ? Dash::hyphen : Dash::unclear; };
  const bool length = among(kLengthUnits, column.unit);
  if (has_loose_dash(column, index == 0))
    return length ? Dash::minus : hyphen_if(column.decimals == 0 && counted && padded && lowest <= 1);
  if (column.decimals > 0) return Dash::unclear;
  if (lowest == 0 || length) return hyphen_if(lowest == 0);  // No program writes a whole number as -0.
  if (!column.position) return hyphen_if(lowest == 1 || padded || counted || column.word.empty());
  std::ptrdiff_t dashes = 0;
  for (const Column& each : columns) dashes += std::ranges::count(each.before, '-');
  return hyphen_if(lowest == 1 && (padded || dashes > 1));
}

// A point may mark a fraction, as in z0.5, z1.0, or stand between two numbers, as in block1.008, block2.009.
std::vector<Column> split_at_point(const Column& column) {
  std::vector<std::string_view> wholes;
  std::vector<std::string_view> tails;
  std::size_t shortest = std::string::npos;
  std::size_t longest_round = 0;
  for (const std::string_view number : column.numbers) {
    if (!number.contains('.') || number.starts_with('-')) return {column};
    wholes.push_back(number.substr(0, number.find('.')));
    tails.push_back(number.substr(number.find('.') + 1));
    shortest = std::min(shortest, tails.back().size());
    if (number.ends_with('0')) longest_round = std::max(longest_round, tails.back().size());
  }
  const Column whole(column.before, std::move(wholes), ".");
  const Column tail(".", std::move(tails), column.after);
  if (longest_round > shortest) return {whole, tail};  // No fraction is written 1.10 beside 1.9.
  const bool may_be_negative = column.before.ends_with('-') && (shortest < 3 || has_loose_dash(column, true));
  if (column.position || may_be_negative || !tail.levels.by_ones()) return {column};
  // Volumes that each count their slices from 0 to 9 would pass for tenths.
  const bool full_grid =
      whole.varies() ? whole.levels.size() * tail.levels.size() == column.levels.size() : shortest > 2;
  if (full_grid || !column.levels.regular() || column.role == Role::channel || column.role == Role::time)
    return {whole, tail};
  return {column};
}

}  // namespace

Column::Column(std::string_view text_before, std::vector<std::string_view> written,
               std::string_view text_after)
    : before(text_before), after(text_after), word(last_word(before)), numbers(std::move(written)) {
  const std::string_view rest = after.substr(after.starts_with(' ') || after.starts_with('_') ? 1 : 0);
  const std::size_t end = rest.find_first_of(kMarks);
  unit = lower(rest.substr(0, end));
  // Other letters are a unit only if they touch this number and not the next.
  if (!among(kLengthUnits, unit) && (rest != after || end == std::string_view::npos)) unit.clear();
  for (const std::string_view number : numbers) {
    values.push_back(parse_number<Number>(number).value_or(0));
    const std::size_t point = std::min(number.find('.'), number.size());
    digits = std::max(digits, point);
    decimals = std::max(decimals, static_cast<int>(number.size() - point) - 1);
  }
  resolution = std::pow(0.1L, decimals);
  levels = {values, resolution};
  role = role_of(*this);
  const std::vector<std::string_view> words = split(before, kMarks);
  of_one_channel =
      role == Role::channel &&
      (decimals > 0 || (word == "channel" && words.size() > 1 && among(kDyes, lower(words.end()[-2]))));
  position = among(kLengthUnits, unit) || among(kCoordinates, word);
  measured = among(kLengthUnits, unit) || unit == "ms" || decimals > 0;
}

Table::Table(Group group) : names(std::move(group)) {
  const std::string whole = names[0].text + '.';
  std::vector<std::string_view> texts;
  for (const auto text : std::views::split(whole, '/')) texts.emplace_back(text);
  std::vector<Column> columns;
  for (std::size_t i = 0; i < names[0].numbers.size(); ++i) {
    std::vector<std::string_view> numbers;
    for (const Name& name : names) numbers.emplace_back(name.numbers[i]);
    std::ranges::move(split_at_point({texts[i], std::move(numbers), texts[i + 1]}),
                      std::back_inserter(columns));
  }
  join_stamps(columns);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    columns[i].measured |= has_loose_dash(columns[i], i == 0);
    columns[i].dash = dash_of(columns, i);
    fields.push_back(static_cast<const Field&>(columns[i]));
  }
}

Table Table::rows(const std::vector<std::size_t>& wanted) const {
  Table part;
  for (const std::size_t row : wanted) part.names.push_back(names[row]);
  for (const Field& field : fields) {
    Field& own = part.fields.emplace_back(static_cast<const Meaning&>(field));
    for (const std::size_t row : wanted) own.values.push_back(field.values[row]);
    own.levels = {own.values, own.resolution};
  }
  return part;
}

}  // namespace microtome::formats::numbering
