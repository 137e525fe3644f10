#include "catalog/marks.h"

#include <fmt/ranges.h>

#include <iostream>

#include "base/files.h"
#include "base/printable.h"
#include "cli/numbers.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  MarkListOptions listing;
  bool csv = false;
  MarkChange change;
  std::string kind;
  std::vector<std::string> points;
  std::string file;
  MarkChangeOptions changing;
};

std::string figures_of(const Mark& mark) {
  const char* unit = mark.coordinates == "voxels" ? "voxels" : "mm";
  if (const auto length = mark.length()) return fmt::format("{:.5g} {}", *length, unit);
  if (const auto degrees = mark.degrees()) return fmt::format("{:.4g} degrees", *degrees);
  const auto area = mark.area();
  if (!area) return fmt::format("at {:.6g}", fmt::join(mark.points.front(), ","));
  const MarkStatistics values = mark.statistics.value_or(MarkStatistics());
  std::string size = fmt::format("{:.5g} {}", *area, mark.coordinates == "voxels" ? unit : "mm2");
  if (!values.mean) return size;
  return fmt::format("{}, mean {:.6g} sd {:.6g}{}", size, *values.mean, values.deviation.value_or(0),
                     values.unit ? " " + *values.unit : "");
}

std::string table_of(const std::vector<Mark>& marks) {
  constexpr const char* kRow = "{:16}  {:>8}  {:6}  {:12}  {}";
  std::string text = fmt::format(kRow, "ID", "REVISION", "KIND", "AUTHOR", "MEASURE AND TEXT");
  for (const Mark& mark : marks) {
    std::string rest = figures_of(mark);
    if (mark.outdated) rest += fmt::format(" (from version {})", mark.version);
    if (mark.removed) rest += " (removed)";
    if (!mark.text.empty()) rest += "  " + dump(mark.text);
    text +=
        '\n' + printable(fmt::format(kRow, mark.id, mark.revision, name_of(mark.kind), mark.author, rest));
  }
  return text;
}

Result<> list(const Arguments& arguments, const Globals& globals) {
  if (arguments.csv && globals.json) return fail(Code::invalid, "give --csv or --json, and not both");
  const MarkList list = MT_TRY(MT_TRY(globals.connect())->marks(arguments.name, arguments.listing));
  if (arguments.csv) {
    const std::string table = marks_csv(list);
    (void)std::fwrite(table.data(), 1, table.size(), stdout);  // The program checks the stream as it ends.
  } else {
    globals.print(globals.json ? marks_json(list) : Json(), globals.json ? "" : table_of(list.marks));
  }
  if (list.incomplete) remark("warning: some of its marks were lost with nodes that were given up\n");
  return {};
}

Result<> send(const Arguments& arguments, const std::vector<MarkChange>& changes, const Globals& globals) {
  const auto marks =
      MT_TRY(MT_TRY(globals.connect())->change_marks(arguments.name, changes, arguments.changing));
  globals.print(marks_json(marks), table_of(marks));
  return {};
}

Result<> change_one(const Arguments& arguments, MarkAction action, const Globals& globals) {
  MarkChange change = arguments.change;
  change.action = action;
  if (action == MarkAction::add) change.kind = MT_TRY(parse_mark_kind(arguments.kind));
  for (const std::string& text : arguments.points) {
    const auto point = parse_numbers<double, 3>(text);
    if (!point) return fail(Code::invalid, "--at: expected X,Y,Z with finite numbers, not {}", dump(text));
    (change.points ? *change.points : change.points.emplace()).push_back(*point);
  }
  return send(arguments, {change}, globals);
}

Result<> apply_file(const Arguments& arguments, const Globals& globals) {
  const std::string text = arguments.file == "-" ? std::string(std::istreambuf_iterator(std::cin), {})
                                                 : MT_TRY(read_file(arguments.file));
  return send(arguments, MT_TRY(parse_mark_changes(MT_TRY(parse_json(text)))), globals);
}

CLI::App* add_verb(CLI::App& app, std::string_view verb, const char* help, Arguments& arguments) {
  CLI::App* command = app.add_subcommand(std::string(verb), help);
  command->add_option("name", arguments.name, "The scan")->required();
  return command;
}

void declare_change(CLI::App& app, MarkAction action, const char* help, Arguments& arguments) {
  CLI::App& command = *add_verb(app, name_of(action), help, arguments);
  MarkChange& change = arguments.change;
  add_expected_version(command, arguments.changing.expected_version);
  if (action == MarkAction::add) {
    command.add_option("kind", arguments.kind, "point, ruler, angle or region")->required();
    command.add_option("--id", change.id, "16 hexadecimal digits, with which a repeat adds no second mark");
    command.add_option("--time", change.frame.time, "The time point; 0 by default");
    command.add_option("--channel", change.frame.channel, "The channel; 0 by default");
  } else {
    command.add_option("id", change.id, "The mark")->required();
    command
        .add_option("--revision", change.revision, "The revision that you saw; it fails if there is a later")
        ->required();
  }
  if (action > MarkAction::edit) return;
  command.add_option("--at", arguments.points, "A point in millimetres; repeat it for each")
      ->type_name("X,Y,Z")
      ->allow_extra_args(false);
  CLI::Option* text = command.add_option_function<std::string>(
      "--text", [&change](const std::string& value) { change.text = value; }, "Up to 2,000 bytes");
  if (action == MarkAction::edit)
    command.add_flag_callback("--no-text", [&change] { change.text = ""; }, "Clear the text")->excludes(text);
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.require_subcommand(1);
  CLI::App* listing = add_verb(app, "list", "Show a scan's marks, or export them", *arguments);
  listing->add_flag("--csv", arguments->csv, "Print a table for a spreadsheet");
  listing->add_flag("--removed", arguments->listing.removed, "Also show the removed ones");
  declare_change(app, MarkAction::add, "Add a mark", *arguments);
  declare_change(app, MarkAction::edit, "Change a mark's points or text", *arguments);
  declare_change(app, MarkAction::remove, "Remove a mark", *arguments);
  declare_change(app, MarkAction::undo, "Take back a mark's last change", *arguments);
  CLI::App* applying = add_verb(app, "apply", "Make the changes in a JSON file", *arguments);
  applying->add_option("file", arguments->file, "A list of changes, or - for standard input")->required();
  add_expected_version(*applying, arguments->changing.expected_version);
  return [=, &app](const Globals& globals) {
    using enum MarkAction;
    for (const MarkAction action : {add, edit, remove, undo}) {
      if (app.got_subcommand(std::string(name_of(action)))) return change_one(*arguments, action, globals);
    }
    return listing->parsed() ? list(*arguments, globals) : apply_file(*arguments, globals);
  };
}

const Command kMarks("marks", "List, export, add or change the points, rulers, angles and regions on a scan",
                     declare);

}  // namespace
}  // namespace microtome::cli
