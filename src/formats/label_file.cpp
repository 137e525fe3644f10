// A text file that lists labels, one a line.
#include <boost/algorithm/string/replace.hpp>
#include <ranges>

#include "base/printable.h"
#include "formats/label_tables.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

using Cells = std::vector<std::string>;

// As spreadsheets write them. Empty if a quote stays open.
Cells cells_of(std::string_view line, char separator) {
  Cells cells(1);
  bool quoted = false;
  for (std::size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '"' && quoted && line.substr(i + 1).starts_with('"')) {
      cells.back() += line[++i];
    } else if (line[i] == '"' && (quoted || trim(cells.back()).empty())) {
      quoted = !quoted;
    } else if (line[i] == separator && !quoted) {
      cells.emplace_back();
    } else {
      cells.back() += line[i];
    }
  }
  for (std::string& cell : cells) cell = std::string(trim(cell));
  return quoted ? Cells() : cells;
}

// The text of one label. `colour` has its one or three parts, or none.
struct Row {
  std::string id;
  std::string name;
  Cells colour;
};

// Where a header line puts each fact.
struct Columns {
  static std::optional<Columns> of(std::string_view line) {
    for (const char separator : {'\t', ',', ';'}) {
      Cells titles = cells_of(line, separator);
      for (std::string& title : titles) {
        title = lower(title);
        std::erase_if(title, [](char c) { return c == ' ' || c == '_' || c == '-'; });
      }
      // Each column serves once, since "label" may be either the id or the name.
      const auto take = [&](std::string_view names) -> std::optional<std::size_t> {
        for (const std::string_view name : split(names)) {
          const auto found = std::ranges::find(titles, name);
          if (found == titles.end()) continue;
          found->clear();
          return found - titles.begin();
        }
        return std::nullopt;
      };
      const auto id = take("labelvalue labelid index id value label");
      Columns columns{separator, titles.size(), id.value_or(0), take("name labelname label")};
      if (const auto hex = take("color colour colorhextriplet hex")) {
        columns.colour.push_back(*hex);
      } else {
        for (const char* names : {"r red colorr", "g green colorg", "b blue colorb"}) {
          if (const auto part = take(names)) columns.colour.push_back(*part);
        }
      }
      if (id && (columns.name || !columns.colour.empty())) return columns;
    }
    return std::nullopt;
  }

  [[nodiscard]] Result<Row> row(std::string_view line) const {
    Cells cells = cells_of(line, separator);
    if (cells.empty()) return fail(Code::invalid, "a quote is not closed");
    while (cells.size() > count && cells.back().empty()) cells.pop_back();
    if (cells.size() > count) return fail(Code::invalid, "it has more cells than the header");
    cells.resize(count);
    const auto stated = [&](std::size_t at) { return cells[at] == "n/a" ? "" : cells[at]; };  // As in BIDS.
    Row row{cells[id], name ? stated(*name) : ""};
    for (const std::size_t at : colour) row.colour.push_back(stated(at));
    if (std::ranges::all_of(row.colour, &std::string::empty)) row.colour.clear();
    return row;
  }

  char separator = ',';
  std::size_t count = 0;
  std::size_t id = 0;
  std::optional<std::size_t> name;
  std::vector<std::size_t> colour{};
};

// FreeSurfer and 3D Slicer write ID NAME R G B A, and ITK-SNAP writes ID R G B A SHOWN MESH "NAME".
Result<Row> spaced_row(std::string_view line) {
  const std::size_t quote = line.find('"');
  std::vector<std::string_view> words = split(line.substr(0, std::min(quote, line.find(" #"))));
  if (quote < line.find(" #") && words.size() == 7 && trim(line).ends_with('"')) {
    words.insert(words.begin() + 1, trim(trim(line.substr(quote)), "\""));
  } else if (words.size() != 5 && words.size() != 6 &&
             (words.size() != 2 || quote != std::string_view::npos)) {
    return fail(Code::invalid,
                "it must be ID NAME R G B, unless a header such as id,name,colour comes first");
  }
  Row row{std::string(words[0]), std::string(words[1])};
  if (words.size() > 2) row.colour.assign(words.begin() + 2, words.begin() + 5);
  return row;
}

// Only whole numbers, since fractions would be of 1 and not of 255.
std::string colour_of(const Cells& parts) {
  if (parts.size() == 1) {
    const std::string text = lower(parts[0].starts_with('#') ? parts[0] : '#' + parts[0]);
    return colour_values(text) ? text : "";
  }
  std::vector<double> rgb;
  for (const std::string& part : parts) rgb.push_back(parse_number<int>(part).value_or(-1));
  return colour_text(rgb, UINT8_MAX);
}

Result<> add_row(const Row& row, LabelTable& table) {
  const std::optional<LabelId> id = parse_label_id(row.id);
  if (!id) return fail(Code::invalid, "its id must be a whole number of at most 64 bits, in plain digits");
  if (printable(row.name) != row.name)
    return fail(Code::invalid, "its name must be UTF-8 with no control characters");
  const Label label{row.name, colour_of(row.colour)};
  if (label.colour.empty() && !row.colour.empty())
    return fail(Code::invalid, "its colour must be like #ff8000, or three whole numbers from 0 to 255");
  if (table.emplace(*id, label).first->second != label)
    return fail(Code::invalid, "an earlier line has the same id");
  return {};
}

}  // namespace

Result<LabelTable> parse_label_file(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.contains('\0')) return fail(Code::invalid, "is not UTF-8 text: save it as that");
  std::string plain(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  boost::replace_all(plain, "\r\n", "\n");
  std::ranges::replace(plain, '\r', '\n');
  std::vector<std::string_view> lines;
  for (const auto line : std::views::split(plain, '\n')) lines.emplace_back(line.begin(), line.end());

  // What stands above a header is a title.
  const auto header = std::ranges::find_if(
      lines, [](std::string_view line) { return !trim(line).starts_with('#') && Columns::of(line); });
  const std::optional<Columns> columns = header == lines.end() ? std::nullopt : Columns::of(*header);
  LabelTable table;
  for (auto line = columns ? header + 1 : lines.begin(); line != lines.end(); ++line) {
    if (trim(*line, " \t,;\"\x1A").empty()) continue;
    const Result<Row> row = columns ? columns->row(*line) : spaced_row(*line);
    // A row may start with its colour.
    if (trim(*line).starts_with('#') && !(columns && row && parse_label_id(row->id))) continue;
    if (const Result<> added = row ? add_row(*row, table) : std::unexpected(row.error()); !added) {
      return fail(Code::invalid, "line {}: {}: {}", line - lines.begin() + 1, added.error().message,
                  printable(trim(*line).substr(0, 100)));
    }
  }
  std::erase_if(table, [](const auto& entry) { return entry.second == Label(); });
  if (table.empty()) return fail(Code::invalid, "names no label");
  return table;
}

}  // namespace microtome::formats
