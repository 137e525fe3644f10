// Marks as JSON and as CSV.
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "catalog/marks.h"

namespace microtome {
namespace {

constexpr std::array<std::string_view, 4> kKinds{"point", "ruler", "angle", "region"};
constexpr std::array<std::string_view, 4> kActions{"add", "edit", "remove", "undo"};

template <class Enum>
Result<Enum> parse_word(std::string_view what, std::span<const std::string_view> words,
                        std::string_view word) {
  const auto found = std::ranges::find(words, word);
  if (found != words.end()) return static_cast<Enum>(found - words.begin());
  return fail(Code::invalid, "{} must be one of {}", what, fmt::join(words, ", "));
}

// The library would turn an unknown word into the first.
template <class Enum>
Enum stored_word(std::span<const std::string_view> words, const std::string& word) {
  const Result<Enum> value = parse_word<Enum>("a mark's word", words, word);
  if (!value) throw Json::other_error::create(501, value.error().message, nullptr);
  return *value;
}

void for_plain_fields(auto& mark, const auto& visit) {
  visit("id", mark.id);
  visit("revision", mark.revision);
  visit("points", mark.points);
  visit("coordinates", mark.coordinates);
  visit("time", mark.frame.time);
  visit("channel", mark.frame.channel);
  visit("text", mark.text);
  visit("author", mark.author);
  visit("created_unix_ms", mark.created_unix_ms);
  visit("version", mark.version);
  visit("outdated", mark.outdated);
  visit("removed", mark.removed);
}

// The library would also take a fraction, a negative number or `true`.
template <class T>
Result<T> whole_number(const Json& change, const char* name) {
  const Json value = change.value(name, Json(0U));
  if (value.is_number_unsigned() && value <= std::numeric_limits<T>::max()) return value.get<T>();
  return fail(Code::invalid, "`{}` must be a whole number from 0", name);
}

Result<std::string> text_of(const Json& change, const char* name) {
  const Json value = change.value(name, Json(""));
  if (value.is_string()) return value.get<std::string>();
  return fail(Code::invalid, "`{}` must be text", name);
}

Result<std::vector<Vec3>> points_of(const Json& list) {
  const auto is_point = [](const Json& point) {
    return point.is_array() && point.size() == 3 && std::ranges::all_of(point, &Json::is_number);
  };
  if (list.is_array() && std::ranges::all_of(list, is_point)) return list.get<std::vector<Vec3>>();
  return fail(Code::invalid, "`points` must be a list of [x, y, z]");
}

Result<MarkChange> parse_change(const Json& in) {
  if (!in.is_object()) return fail(Code::invalid, "it must be an object");
  MarkChange change{MT_TRY(parse_word<MarkAction>("`do`", kActions, MT_TRY(text_of(in, "do"))))};
  const bool adds = change.action == MarkAction::add;
  for (const auto& [name, value] : in.items()) {
    constexpr std::array kOfAll{"do", "id", "revision", "points", "text"};
    constexpr std::array kOfNew{"kind", "time", "channel"};
    if (std::ranges::count(kOfAll, name) + (adds ? std::ranges::count(kOfNew, name) : 0) == 0)
      return fail(Code::invalid, "`{}` has no field {}", name_of(change.action), dump(name.substr(0, 64)));
  }
  change.id = MT_TRY(text_of(in, "id"));
  change.revision = MT_TRY(whole_number<std::uint64_t>(in, "revision"));
  if (adds) change.kind = MT_TRY(parse_mark_kind(MT_TRY(text_of(in, "kind"))));
  if (in.contains("points")) change.points = MT_TRY(points_of(in.at("points")));
  if (in.contains("text")) change.text = MT_TRY(text_of(in, "text"));
  change.frame.time = MT_TRY(whole_number<std::uint32_t>(in, "time"));
  change.frame.channel = MT_TRY(whole_number<std::uint32_t>(in, "channel"));
  MT_TRY(check_change(change));
  return change;
}

// A spreadsheet may split a line at a semicolon or a tab, and so start a cell there or after a line end. Each
// such place gets the guard. So does an apostrophe there, so that a program can take the guards off again.
std::string text_cell(std::string_view text) {
  std::string cell = "\"";
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (at == 0 || std::string_view(";\t\r\n").contains(text[at - 1])) {
      const std::size_t first = text.find_first_not_of(" \"", at);
      if (first != std::string_view::npos && std::string_view("=+-@'").contains(text[first])) cell += '\'';
    }
    cell.append(text[at] == '"' ? 2 : 1, text[at]);
  }
  return cell + '"';
}

std::string number_cell(std::optional<double> value) { return value ? fmt::format("{}", *value) : ""; }

std::string time_cell(std::int64_t unix_ms) {
  std::tm time{};
  const std::time_t seconds = unix_ms / 1000;
  ::gmtime_r(&seconds, &time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", time, unix_ms % 1000);
}

}  // namespace

std::string_view name_of(MarkKind kind) { return kKinds.at(std::to_underlying(kind)); }
std::string_view name_of(MarkAction action) { return kActions.at(std::to_underlying(action)); }

Result<MarkKind> parse_mark_kind(std::string_view name) {
  return parse_word<MarkKind>("a mark's kind", kKinds, name);
}

void to_json(Json& out, const Mark& mark) {
  out = {{"kind", name_of(mark.kind)}, {"digest", mark.digest}};
  for_plain_fields(mark, [&]<class T>(const char* name, const T& field) {
    if (field != T()) out[name] = field;
  });
  if (mark.changed_by != mark.author) out["changed_by"] = mark.changed_by;
  if (mark.changed_unix_ms != mark.created_unix_ms) out["changed_unix_ms"] = mark.changed_unix_ms;
  if (mark.last_change != MarkAction::add) out["last_change"] = name_of(mark.last_change);
  if (mark.undoes_to != 0) out["undoes_to"] = mark.undoes_to;
  if (mark.statistics) out["statistics"] = mark.statistics;
}

void from_json(const Json& in, Mark& mark) {
  mark.kind = stored_word<MarkKind>(kKinds, in.at("kind"));
  in.at("digest").get_to(mark.digest);
  for_plain_fields(mark, [&]<class T>(const char* name, T& field) { field = in.value(name, T()); });
  mark.changed_by = in.value("changed_by", mark.author);
  mark.changed_unix_ms = in.value("changed_unix_ms", mark.created_unix_ms);
  mark.last_change = stored_word<MarkAction>(kActions, in.value("last_change", "add"));
  mark.undoes_to = in.value("undoes_to", std::uint64_t{0});
  mark.statistics = in.value("statistics", std::optional<MarkStatistics>());
}

void to_json(Json& out, const MarkChange& change) {
  out = {{"do", name_of(change.action)}, {"id", change.id}, {"revision", change.revision}};
  if (change.points) out["points"] = *change.points;
  if (change.text) out["text"] = *change.text;
  if (change.action != MarkAction::add) return;
  out.update(
      {{"kind", name_of(change.kind)}, {"time", change.frame.time}, {"channel", change.frame.channel}});
}

Json mark_json(const Mark& mark) {
  Json out{{"kind", name_of(mark.kind)},
           {"changed_by", mark.changed_by},
           {"changed_unix_ms", mark.changed_unix_ms},
           {"last_change", name_of(mark.last_change)}};
  for_plain_fields(mark, [&](const char* name, const auto& field) { out[name] = field; });
  if (mark.kind == MarkKind::ruler) out["length"] = mark.length();
  if (mark.kind == MarkKind::angle) out["degrees"] = mark.degrees();
  if (mark.kind == MarkKind::region) out.update({{"area", mark.area()}, {"statistics", mark.statistics}});
  return out;
}

Json marks_json(const std::vector<Mark>& marks) {
  Json list = Json::array();
  for (const Mark& mark : marks) list.push_back(mark_json(mark));
  Json out;
  out["marks"] = std::move(list);
  return out;
}

Json marks_json(const MarkList& list) {
  Json out = marks_json(list.marks);
  out.update({{"name", list.name},
              {"version", list.version},
              {"cursor", list.cursor},
              {"whole", list.whole},
              {"incomplete", list.incomplete},
              {"you", list.you},
              {"may_mark", list.may_mark},
              {"may_change_all", list.may_change_all}});
  return out;
}

Result<std::vector<MarkChange>> parse_mark_changes(const Json& list) {
  if (!list.is_array()) return fail(Code::invalid, "the changes must be a list");
  std::vector<MarkChange> changes;
  for (const Json& one : list) {
    auto change = parse_change(one);
    if (!change && list.size() == 1) return std::unexpected(change.error());
    if (!change) return fail(Code::invalid, "change {}: {}", changes.size() + 1, change.error().message);
    changes.push_back(*std::move(change));
  }
  return changes;
}

// The byte order mark makes Excel read UTF-8. An id follows a #, or 12e3 would be a number.
std::string marks_csv(const MarkList& list) {
  std::string out =
      "\xEF\xBB\xBFscan,id,revision,kind,text,author,created,changed_by,changed,version,outdated,removed,"
      "time,"
      "channel,coordinates,points,length,degrees,area,voxels,mean,deviation,min,max,unit\r\n";
  for (const Mark& mark : list.marks) {
    const MarkStatistics values = mark.statistics.value_or(MarkStatistics());
    const std::initializer_list<std::string> cells{text_cell(list.name),
                                                   '#' + mark.id,
                                                   std::to_string(mark.revision),
                                                   std::string(name_of(mark.kind)),
                                                   text_cell(mark.text),
                                                   text_cell(mark.author),
                                                   time_cell(mark.created_unix_ms),
                                                   text_cell(mark.changed_by),
                                                   time_cell(mark.changed_unix_ms),
                                                   std::to_string(mark.version),
                                                   fmt::format("{}", mark.outdated),
                                                   fmt::format("{}", mark.removed),
                                                   std::to_string(mark.frame.time),
                                                   std::to_string(mark.frame.channel),
                                                   text_cell(mark.coordinates),
                                                   text_cell(dump(mark.points)),
                                                   number_cell(mark.length()),
                                                   number_cell(mark.degrees()),
                                                   number_cell(mark.area()),
                                                   mark.statistics ? std::to_string(values.voxels) : "",
                                                   number_cell(values.mean),
                                                   number_cell(values.deviation),
                                                   number_cell(values.min),
                                                   number_cell(values.max),
                                                   text_cell(values.unit.value_or(""))};
    out += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return out;
}

}  // namespace microtome
