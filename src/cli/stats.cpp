#include "cli/long_job.h"
#include "cli/numbers.h"
#include "client/statistics.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  StatisticsOptions options;
  std::optional<Dims> start;
  std::optional<Dims> size;
  std::size_t memory_mb = 0;
};

std::string table_of(const Statistics& all) {
  constexpr const char* kRow = "\n{:>{}} {:>14} {:>13} {:>13} {:>13} {:>13} {:>13}";
  std::string text = fmt::format("{} version {}", all.name, all.version);
  if (!all.labels.empty()) text += fmt::format(", by {} version {}", all.labels_name, all.labels_version);
  const std::size_t digits = all.labels.empty() || all.labels.rbegin()->first <= UINT32_MAX ? 10 : 20;
  text += fmt::format(kRow, "label", digits, "voxels", "mm3", "min", "max", "mean", "deviation");
  const auto add_row = [&](const std::string& label, const RegionStatistics& region) {
    const auto shown = [](std::optional<double> value) {
      return value ? fmt::format("{:.7g}", *value) : "-";
    };
    text += fmt::format(kRow, label, digits, region.voxels, shown(region.volume_mm3), shown(region.min),
                        shown(region.max), shown(region.mean), shown(region.deviation));
  };
  for (const auto& [id, region] : all.labels) {
    add_row(fmt::format("{}", id), region);
    if (const auto label = all.label_table.find(id);
        label != all.label_table.end() && !label->second.name.empty())
      text += "  " + label->second.name;
  }
  add_row("all", all);
  if (all.not_finite > 0) text += fmt::format("\n{} values are not finite, and are left out", all.not_finite);
  if (!all.range) return text;
  const auto [low, high] = *all.range;
  const double width = (high - low) / static_cast<double>(all.histogram.size());
  text += fmt::format("\n\n{:>13} {:>14}", "from", "voxels");
  for (double bin = 0; const std::uint64_t count : all.histogram)
    text += fmt::format("\n{:>13.7g} {:>14}", low + (width * bin++), count);
  return text;
}

Result<> measure(const Arguments& arguments, const Globals& globals) {
  const auto client = MT_TRY(globals.connect());
  std::optional<LongJob> job("measure");
  StatisticsOptions options = arguments.options;
  static_cast<TransferOptions&>(options) = job->options(arguments.memory_mb * 1'000'000);
  if (arguments.size) options.box = {arguments.start.value_or(Dims{}), *arguments.size};
  options.asked_at = globals.started_at;
  const Statistics statistics = MT_TRY(client->statistics(arguments.name, options));
  job.reset();
  globals.print(statistics_json(statistics), table_of(statistics));
  if (statistics.doubt) remark("warning: {}\n", *statistics.doubt);
  return {};
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  StatisticsOptions& options = arguments->options;
  app.add_option("name", arguments->name, "The scan")->required();
  add_expected_version(app, options.expected_version);
  app.add_option_function<std::string>(
      "--labels", [&options](const std::string& name) { options.labels = name; },
      "Also measure each label of this scan, which is on the same grid");
  CLI::Option* size =
      add_numbers(app, "--size", "X,Y,Z", arguments->size, "Measure only a box of this many voxels");
  add_numbers(app, "--start", "X,Y,Z", arguments->start, "The box's first voxel; 0,0,0 by default")
      ->needs(size);
  app.add_option("--level", options.level, "The resolution level, in whose voxels the box is; 0 is full");
  app.add_option("--time", options.frame.time, "The time point to measure; 0 by default");
  app.add_option("--channel", options.frame.channel, "The channel to measure; 0 by default");
  app.add_option("--bins", options.bins, "Add a histogram with this many bins, up to 4096");
  add_numbers(app, "--range", "LOW,HIGH", options.range, "The histogram's real values; by default all");
  add_memory_option(app, arguments->memory_mb);
  return [arguments](const Globals& globals) { return measure(*arguments, globals); };
}

const Command kStats("stats", "Measure a scan, a box of it, or each of its labels", declare);

}  // namespace
}  // namespace microtome::cli
