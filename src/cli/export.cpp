#include "microtome/files.h"

#include "cli/long_job.h"
#include "cli/numbers.h"
#include "formats/input.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::uint64_t expected_version = 0;
  std::string output;
  std::optional<Dims> start;
  std::optional<Dims> size;
  std::uint32_t level = 0;
  FramePick frames;
  std::size_t memory_mb = 0;
};

Result<> export_scan(const Arguments& arguments, const Globals& globals) {
  MT_TRY(check_scan_name(arguments.name));
  std::optional<Box> box;
  if (arguments.size) box = {arguments.start.value_or(Dims{}), *arguments.size};
  const auto client = MT_TRY(globals.connect());

  std::optional<LongJob> job("export");
  const ScanInfo scan =
      MT_TRY(export_file(*client, arguments.name, arguments.output,
                         {job->options(arguments.memory_mb * 1'000'000), box, globals.started_at,
                          arguments.level, arguments.expected_version, arguments.frames}));
  const std::string summary = job->summary();
  job.reset();

  if (formats::has_extension(arguments.output, ".raw")) {
    remark(
        "note: a raw file holds only voxels. For their size, type, scaling and geometry, keep what "
        "`microtome info NAME --json` prints beside it, or export as .nii.gz\n");
  }
  globals.print({{"name", scan.name},
                 {"version", scan.version},
                 {"output", arguments.output},
                 {"level", arguments.level},
                 {"dims", arguments.size.value_or(level_volume(scan, arguments.level).dims)},
                 {"type", scan.volume.type}},
                fmt::format("{}: {} version {}, {}", arguments.output, scan.name, scan.version, summary));
  return {};
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("name", arguments->name, "The scan")->required();
  add_expected_version(app, arguments->expected_version);
  app.add_option("-o,--output", arguments->output, "A .nii, .nii.gz, .nrrd or .raw file, or a .zarr folder")
      ->required();
  CLI::Option* size =
      add_numbers(app, "--size", "X,Y,Z", arguments->size, "Export only a box of this many voxels");
  add_numbers(app, "--start", "X,Y,Z", arguments->start, "The box's first voxel; 0,0,0 by default")
      ->needs(size);
  app.add_option("--level", arguments->level, "The resolution level, in whose voxels the box is; 0 is full");
  app.add_option("--time", arguments->frames.time, "Only this time point, from 0");
  app.add_option("--channel", arguments->frames.channel, "Only this channel, from 0");
  add_memory_option(app, arguments->memory_mb);
  return [arguments](const Globals& globals) { return export_scan(*arguments, globals); };
}

const Command kExport("export", "Write a scan, or a level or a box of it, to a file", declare);

}  // namespace
}  // namespace microtome::cli
