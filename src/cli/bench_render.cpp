// `bench render` turns a scan before one viewer, who asks for each frame when the last has come.
#include <numbers>
#include <numeric>

#include "base/checksum.h"
#include "bench/latency.h"
#include "cli/bench.h"
#include "cli/numbers.h"
#include "microtome/render.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::vector<std::string> presets{"bone", "skin", "translucent", "maximum"};
  std::optional<std::array<std::uint32_t, 2>> size;
  RenderOptions options;
  std::uint32_t frames = 60;
  std::uint32_t laps = 2;
  std::string pictures;
};

struct Lap {
  std::vector<double> waits_ms;
  std::vector<std::uint32_t> crcs;
  SliceStats sum;
  std::uint32_t level = 0;
};

// The eye goes once round the scan, and nods as it goes.
Result<Lap> turn_once(Client& client, const Arguments& arguments, RenderOptions options) {
  Lap lap;
  for (std::uint32_t frame = 0; frame < arguments.frames; ++frame) {
    const double angle = 0.5 + (2 * std::numbers::pi * frame / arguments.frames);
    options.view.from = {std::sin(angle), -std::cos(angle), 0.4 * std::sin(2 * angle)};
    const Time asked_at = Clock::now();
    const Rendering rendering = MT_TRY(client.render(arguments.name, options));
    lap.waits_ms.push_back(to_ms(Clock::now() - asked_at));
    lap.crcs.push_back(crc32(rendering.pixels));
    lap.sum.extents += rendering.stats.extents;
    lap.sum.moved_extents += rendering.stats.moved_extents;
    lap.sum.wire_bytes += rendering.stats.wire_bytes;
    lap.level = rendering.level;
    if (frame == 0 && !arguments.pictures.empty())
      MT_TRY(save_rendering(Path(arguments.pictures) / (options.preset + ".png"), rendering));
  }
  return lap;
}

// The first lap warms the nodes, and each later one must have its bytes.
Result<Json> measure(Client& client, const Arguments& arguments, const RenderOptions& options) {
  const Lap first = MT_TRY(turn_once(client, arguments, options));
  std::vector<double> waits_ms;
  Lap lap;
  for (std::uint32_t done = 0; done < arguments.laps; ++done) {
    lap = MT_TRY(turn_once(client, arguments, options));
    if (lap.crcs != first.crcs) return fail(Code::damaged, "a {} frame changed between laps", options.preset);
    waits_ms.insert(waits_ms.end(), lap.waits_ms.begin(), lap.waits_ms.end());
  }
  const double total_ms = std::reduce(waits_ms.begin(), waits_ms.end());
  const bench::Latency latency = bench::Latency::of(waits_ms);
  return Json{{"preset", options.preset},
              {"level", lap.level},
              {"first_ms", first.waits_ms.front()},
              {"p50_ms", latency.p50_ms},
              {"p99_ms", latency.p99_ms},
              {"frames_per_s", 1000 * static_cast<double>(waits_ms.size()) / total_ms},
              {"mb", static_cast<double>(lap.sum.wire_bytes) / 1e6 / arguments.frames},
              {"extents", lap.sum.extents / arguments.frames},
              {"moved", lap.sum.moved_extents / arguments.frames},
              {"crc32", crc32(std::as_bytes(std::span(first.crcs)))}};
}

Result<> run(const Arguments& arguments, const Globals& globals) {
  const auto client = MT_TRY(globals.connect());
  MT_TRY(client->open(arguments.name));
  RenderOptions options = arguments.options;
  if (arguments.size) std::tie(options.view.width, options.view.height) = std::tuple_cat(*arguments.size);
  Json rows = Json::array();
  std::string text = "preset       level  first ms  p50 ms  p99 ms  frames/s      MB  extents";
  for (const std::string& preset : arguments.presets) {
    options.preset = preset;
    const Json& row = rows.emplace_back(MT_TRY(measure(*client, arguments, options)));
    const auto of = [&](const char* key) { return row.at(key).get<double>(); };
    text +=
        fmt::format("\n{:12} {:5} {:9.0f} {:7.1f} {:7.1f} {:9.1f} {:7.2f} {:8}", preset, of("level"),
                    of("first_ms"), of("p50_ms"), of("p99_ms"), of("frames_per_s"), of("mb"), of("extents"));
  }
  globals.print({{"presets", rows}}, text);
  return {};
}

}  // namespace

Action declare_render(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  render::View& view = arguments->options.view;
  app.add_option("name", arguments->name, "The scan")->required();
  app.add_option("--presets", arguments->presets, "By default all four")->delimiter(',');
  add_numbers(app, "--size", "WxH", arguments->size, "In pixels; 512x512 by default");
  app.add_option("--pixel", view.pixel, "A pixel's side, in millimetres; by default the scan fits");
  app.add_option("--level", view.level, "By default it suits the pixels");
  app.add_option("--step", view.step, "Between samples, in voxels")->capture_default_str();
  app.add_option("--frames", arguments->frames, "In each lap")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  app.add_option("--laps", arguments->laps, "Those that are timed, after one that is not")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  app.add_option("--pictures", arguments->pictures, "A folder for each preset's first frame");
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

}  // namespace microtome::cli
