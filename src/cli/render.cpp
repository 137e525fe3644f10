#include "microtome/render.h"

#include "base/checksum.h"
#include "cli/numbers.h"
#include "formats/image.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::string output;
  RenderOptions options;
  std::optional<Vec3> from;
  std::optional<Vec3> up;
  std::optional<std::array<std::uint32_t, 2>> size;
  std::optional<Dims> clip_start;
  std::optional<Dims> clip_size;
  std::optional<std::array<double, 2>> pick;
  bool unlit = false;
};

RenderOptions options_of(const Arguments& arguments) {
  RenderOptions options = arguments.options;
  render::View& view = options.view;
  view.from = arguments.from.value_or(view.from);
  view.up = arguments.up.value_or(view.up);
  view.look.lit = !arguments.unlit;
  if (arguments.size) std::tie(view.width, view.height) = std::tuple_cat(*arguments.size);
  if (arguments.clip_size) view.clip = {arguments.clip_start.value_or(Dims{}), *arguments.clip_size};
  return options;
}

Result<> print_pick(Client& client, const Arguments& arguments, const RenderOptions& options,
                    const Globals& globals) {
  const auto [column, row] = arguments.pick.value();
  const auto [scan, point] = MT_TRY(client.pick(arguments.name, options, column, row));
  globals.print(
      {{"name", scan->name}, {"version", scan->version}, {"point", point}},
      point ? fmt::format("{:.1f},{:.1f},{:.1f}", (*point)[0], (*point)[1], (*point)[2]) : "nothing");
  return {};
}

Result<> run(const Arguments& arguments, const Globals& globals) {
  MT_TRY(check_scan_name(arguments.name));
  if (!arguments.pick && arguments.output.empty())
    return fail(Code::invalid, "give a file with -o, or a pixel with --pick");
  if (!arguments.pick) (void)MT_TRY(formats::rendering_format(arguments.output));
  RenderOptions options = options_of(arguments);
  options.asked_at = globals.started_at;
  const auto client = MT_TRY(globals.connect());
  MT_TRY(client->open(arguments.name, options.expected_version, {.asked_at = globals.started_at}));
  if (arguments.pick) return print_pick(*client, arguments, options, globals);
  const Rendering rendering = MT_TRY(client->render(arguments.name, options));
  MT_TRY(save_rendering(arguments.output, rendering));
  const ScanInfo& scan = *rendering.scan;
  const render::Sight& sight = rendering.sight;
  globals.print({{"name", scan.name},
                 {"version", scan.version},
                 {"output", arguments.output},
                 {"size", {rendering.width, rendering.height}},
                 {"level", rendering.level},
                 {"coarse", rendering.coarse},
                 {"pixel", sight.pixel},
                 {"origin", sight.origin},
                 {"u", sight.u},
                 {"v", sight.v},
                 {"ray", sight.ahead},
                 {"crc32", crc32(rendering.pixels)},
                 {"extents", rendering.stats.extents},
                 {"wire_bytes", rendering.stats.wire_bytes}},
                fmt::format("{}: {} version {}, {} x {} pixels from level {}", arguments.output, scan.name,
                            scan.version, rendering.width, rendering.height, rendering.level));
  if (rendering.coarse) remark("note: the view is coarser than its pixels call for\n");
  return {};
}

void declare_look(CLI::App& app, Arguments& arguments) {
  render::Look& look = arguments.options.view.look;
  app.add_option("--preset", arguments.options.preset, "bone, skin, translucent or maximum")
      ->capture_default_str();
  const auto set_curve = [&look](const std::vector<std::string>& points) {
    for (const std::string& text : points) {
      const auto numbers = parse_numbers<double, 5>(text);
      if (!numbers) throw CLI::ValidationError("--point", "expected five numbers, not " + dump(text));
      const auto [value, opacity, red, green, blue] = *numbers;
      look.curve.push_back({value, opacity, {red, green, blue}});
    }
  };
  app.add_option_function<std::vector<std::string>>(
         "--point", set_curve, "A point of your own curve: a real value, and the rest from 0 to 1. Repeat it")
      ->type_name("VALUE,OPACITY,R,G,B")
      ->allow_extra_args(false);
  app.add_option("--depth", look.depth, "The thickness that has the curve's opacity, in millimetres");
  app.add_flag("--unlit", arguments.unlit, "Leave out the lighting");
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  RenderOptions& options = arguments->options;
  app.add_option("name", arguments->name, "The scan")->required();
  add_expected_version(app, options.expected_version);
  auto* output = app.add_option("-o,--output", arguments->output, "A .png, .npy or .raw file");
  add_numbers(app, "--pick", "COLUMN,ROW", arguments->pick, "Or: print the voxel that this pixel shows")
      ->excludes(output);
  declare_look(app, *arguments);
  add_numbers(app, "--from", "X,Y,Z", arguments->from,
              "The direction of the eye in LPS; the front by default");
  add_numbers(app, "--up", "X,Y,Z", arguments->up, "The direction of the picture's top; the head by default");
  add_numbers(app, "--size", "WxH", arguments->size, "In pixels; 512x512 by default");
  add_numbers(app, "--centre,--center", "X,Y,Z", options.view.centre,
              "The voxel in the picture's middle; the scan's by default");
  app.add_option("--pixel", options.view.pixel, "A pixel's side, in millimetres; by default the scan fits");
  auto* size = add_numbers(app, "--clip-size", "X,Y,Z", arguments->clip_size, "Show only so many voxels");
  add_numbers(app, "--clip-start", "X,Y,Z", arguments->clip_start, "The first of those")->needs(size);
  app.add_option("--step", options.view.step, "Between samples, from 0.125 to 1 voxel")
      ->capture_default_str();
  app.add_option("--level", options.view.level, "The resolution level; by default it suits the pixels");
  app.add_flag("--coarse", options.coarse, "Half the width and height, and whole steps");
  app.add_option("--time", options.frame.time, "The time point, from 0");
  app.add_option("--channel", options.frame.channel, "The channel, from 0");
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

const Command kRender("render", "Make a 3-D view of a scan", declare);

}  // namespace
}  // namespace microtome::cli
