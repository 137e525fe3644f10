#include "base/attributes.h"
#include "cli/long_job.h"
#include "cli/numbers.h"
#include "formats/input.h"
#include "formats/label_tables.h"
#include "microtome/statistics.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  ScanChanges changes;
  std::optional<std::string> affine;
  std::optional<std::string> label_file;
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

Result<LabelTable> read_label_file(const Path& path) {
  constexpr std::size_t kMostBytes = 16 * kMiB;
  const formats::InputFile file = MT_TRY(formats::InputFile::open(path));
  if (file.size() > kMostBytes) return formats::refuse(path, "is over {} MiB", kMostBytes / kMiB);
  return formats::naming(path, formats::parse_label_file(text_of(MT_TRY(file.read(0, file.size())).view())));
}

// An atlas's table, such as FreeSurfer's, lists far more labels than one scan has. Returns the version in
// which they were looked for.
Result<std::uint64_t> drop_unused(Client& client, const Options& options, LabelTable& table) {
  const ScanInfo scan = MT_TRY(client.open(options.name, options.version));
  LongJob job("list labels");
  StatisticsOptions measure{job.options(StatisticsOptions().memory_bytes)};
  measure.labels = options.name;
  measure.expected_version = scan.version;
  LabelTable used;
  for (std::uint32_t frame = 0; frame < scan.volume.frames(); ++frame) {
    measure.frame = scan.volume.frame_at(frame);
    for (const auto& [id, region] : MT_TRY(client.statistics(options.name, measure)).labels)
      used.insert(table.extract(id));
  }
  remark("note: the table is large, so its {} labels that the scan lacks are left out\n", table.size());
  table = std::move(used);
  return scan.version;
}

Result<> correct(const Options& options, const Globals& globals) {
  MT_TRY(check_scan_name(options.name));
  ScanChanges changes = options.changes;
  changes.tags = MT_TRY(parse_tags(options.tags));
  if (options.affine) changes.affine = MT_TRY(parse_affine(*options.affine));
  if (options.label_file) changes.label_table = MT_TRY(read_label_file(*options.label_file));
  if (!changes.affine && !changes.space && !changes.spacing_mm && !changes.labels && !changes.label_table &&
      changes.tags.empty())
    return fail(Code::invalid, "give --affine, --spacing, --labels, --no-labels, --label-table or --tag");
  const auto client = MT_TRY(globals.connect());
  std::uint64_t version = options.version;
  if (changes.label_table && !fits_record(*changes.label_table))
    version = MT_TRY(drop_unused(*client, options, *changes.label_table));
  const ScanInfo scan = MT_TRY(client->correct(options.name, changes, version));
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
  CLI::Option* table =
      app.add_option(
             "--label-table", options->label_file,
             "The labels' names and colours: CSV, TSV, or a table of FreeSurfer, 3D Slicer or ITK-SNAP")
          ->type_name("FILE");
  app.add_flag_callback(
         "--no-label-table", [options] { options->changes.label_table.emplace(); },
         "Remove the labels' names and colours")
      ->excludes(table);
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
