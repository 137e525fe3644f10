#include "base/attributes.h"
#include "base/files.h"
#include "cli/numbers.h"
#include "formats/label_tables.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  ScanChanges changes;
  std::optional<std::string> affine;
  std::optional<std::string> label_table;
  std::vector<std::string> tags;
  std::uint64_t version = 0;
};

Result<Affine> parse_affine(const std::string& text) {
  auto numbers = parse_numbers<double, 16>(text);
  if (!numbers) numbers = parse_numbers<double, 16>(text + ",0,0,0,1");
  if (!numbers)
    return fail(Code::invalid, "--affine needs 12 or 16 finite numbers, row by row, with commas between");
  return std::bit_cast<Affine>(*numbers);
}

Result<> correct(const Options& options, const Globals& globals) {
  MT_TRY(check_scan_name(options.name));
  ScanChanges changes = options.changes;
  changes.tags = MT_TRY(parse_tags(options.tags));
  if (options.affine) changes.affine = MT_TRY(parse_affine(*options.affine));
  if (options.label_table) {
    const auto text = read_file(*options.label_table);
    if (!text) return fail(Code::invalid, "{}", text.error().message);
    changes.label_table = MT_TRY(formats::parse_lookup_table(*text));
  }
  if (!changes.label_table && !changes.affine && !changes.space && !changes.spacing_mm && !changes.labels &&
      changes.tags.empty())
    return fail(Code::invalid, "give --affine, --spacing, --labels, --no-labels, --label-table or --tag");
  const ScanInfo scan = MT_TRY(MT_TRY(globals.connect())->correct(options.name, changes, options.version));
  globals.print(scan, fmt::format("{} is at version {}", scan.name, scan.version));
  return {};
}

Action declare(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The scan")->required();
  app.add_option("--affine", options->affine,
                 "From voxel indices to LPS millimetres: 3 or 4 rows of 4 numbers")
      ->type_name("A,B,...");
  app.add_option("--space", options->changes.space,
                 "What --affine leads to, if not the scanner: aligned, talairach, mni or template");
  add_numbers(app, "--spacing", "X,Y,Z", options->changes.spacing_mm,
              "In millimetres; an affine keeps its directions and origin");
  const auto set_labels = [options](std::int64_t given) { options->changes.labels = given > 0; };
  app.add_flag_function("--labels,!--no-labels", set_labels,
                        "Whether the values are labels, which are never blended");
  app.add_option("--label-table", options->label_table,
                 "The labels' names and colours, as FreeSurfer, 3D Slicer or ITK-SNAP saves them")
      ->type_name("FILE");
  app.add_option("--tag", options->tags, "Set an attribute, or with no value remove it; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  add_expected_version(app, options->version);
  return [options](const Globals& globals) { return correct(*options, globals); };
}

const Command kSet("set", "Correct a scan's geometry, labels or tags without sending its voxels again",
                   declare);

}  // namespace
}  // namespace microtome::cli
