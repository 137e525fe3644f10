#include <set>

#include "base/checksum.h"
#include "base/files.h"
#include "base/types.h"
#include "cli/numbers.h"
#include "client/pairing.h"
#include "cluster/config.h"
#include "formats/draft.h"
#include "formats/image.h"
#include "microtome/files.h"
#include "microtome/plane.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string name;
  std::uint64_t expected_version = 0;
  std::string output;
  std::string trace;
  std::optional<std::string> like;
  std::optional<std::string> path;
  PlaneSpec plane;
  std::optional<std::array<double, 2>> window;
};

// Chrome's trace format, with a process for each node and a thread for each stage. Spans of one stage
// may overlap, which the viewers cannot draw, so each takes the first of its stage's rows that is free.
Json chrome_trace(std::vector<TraceSpan> spans) {
  constexpr std::size_t kRowsPerStage = 10'000;
  const std::array<std::string, 5> stages{"plan", "read", "extract", "transfer", "merge"};
  std::ranges::sort(spans, {}, &TraceSpan::start_us);
  std::map<std::pair<std::int64_t, std::string>, std::vector<double>> row_ends;
  std::set<std::int64_t> nodes;
  Json events = Json::array();
  for (const TraceSpan& span : spans) {
    const std::int64_t pid = span.node + 2;
    const auto label = [&](const char* what, std::size_t tid, const std::string& name) {
      events.push_back({{"ph", "M"}, {"name", what}, {"pid", pid}, {"tid", tid}, {"args", {{"name", name}}}});
    };
    if (nodes.insert(span.node).second)
      label("process_name", 0, span.node < 0 ? "client" : fmt::format("node {}", span.node));
    std::vector<double>& ends = row_ends[{span.node, span.stage}];
    const std::size_t row =
        std::ranges::find_if(ends, [&](double end) { return end <= span.start_us; }) - ends.begin();
    const std::size_t tid =
        1 + ((std::ranges::find(stages, span.stage) - stages.begin()) * kRowsPerStage) + row;
    if (row == ends.size()) {
      ends.emplace_back();
      label("thread_name", tid, span.stage);
    }
    ends[row] = span.end_us;
    events.push_back({{"ph", "X"},
                      {"name", span.stage},
                      {"pid", pid},
                      {"tid", tid},
                      {"ts", span.start_us},
                      {"dur", span.end_us - span.start_us},
                      {"args", {{"node", span.node}, {"extents", span.extents}}}});
  }
  return {{"traceEvents", events}, {"displayTimeUnit", "ms"}};
}

Result<> write_outputs(const Arguments& arguments, const Slice& slice) {
  std::optional<DisplayWindow> window;
  if (arguments.window) window = {(*arguments.window)[0], (*arguments.window)[1]};
  const bool black_outside = !arguments.plane.fill;
  if (arguments.trace.empty()) return save_slice(arguments.output, slice, window, black_outside);
  formats::Draft trace = MT_TRY(formats::Draft::file(arguments.trace));
  MT_TRY(trace.write_at(0, bytes_of(dump(chrome_trace(slice.trace)))));
  MT_TRY(save_slice(arguments.output, slice, window, black_outside));
  return trace.publish();
}

Result<Slice> cut_plane(Client& client, const Arguments& arguments, const std::optional<ScanInfo>& other,
                        Time asked_at) {
  PlaneSpec plane = arguments.plane;
  plane.for_display = formats::image_format(arguments.output) == formats::ImageFormat::png;
  const auto place = [plane, other,
                      expected = arguments.expected_version](const ScanInfo& scan) -> Result<SliceRequest> {
    MT_TRY(check_version(scan, expected));
    return (other ? MT_TRY(plane.on_grid_of(other->volume, scan.volume)) : plane).resolve(scan.volume);
  };
  return client.slice(arguments.name, {},
                      {.trace = !arguments.trace.empty(), .asked_at = asked_at, .place = place});
}

// Text with a separator in it is the points themselves, unless a file has that name.
Result<std::vector<Vec3>> read_path(const std::string& text) {
  std::error_code ignored;
  const bool points =
      text.find_first_of(",; ") != std::string::npos && !std::filesystem::exists(text, ignored);
  const Result<std::string> content = points ? text : read_file(text);
  return content ? parse_path(*content) : fail(Code::invalid, "{}", content.error().message);
}

Result<> cut_slice(Arguments arguments, const Globals& globals) {
  if (arguments.path) arguments.plane.path = MT_TRY(read_path(*arguments.path));
  MT_TRY(check_scan_name(arguments.name));
  (void)MT_TRY(formats::image_format(arguments.output));
  MT_TRY(cluster::check_replaceable(arguments.trace));
  MT_TRY(arguments.plane.check());
  if (arguments.window && (*arguments.window)[1] <= 0)
    return fail(Code::invalid, "a window's width must be above 0");

  const auto client = MT_TRY(globals.connect());
  const CallOptions call{.asked_at = globals.started_at};
  MT_TRY(client->open(arguments.name, arguments.expected_version, call));
  std::optional<ScanInfo> other;
  if (arguments.like) other = MT_TRY(client->open(*arguments.like, call));
  const Slice slice = MT_TRY(cut_plane(*client, arguments, other, globals.started_at));
  MT_TRY(write_outputs(arguments, slice));

  const ScanInfo& scan = *slice.scan;
  const SliceRequest& request = slice.request;
  Json fields({{"name", scan.name},
               {"version", scan.version},
               {"output", arguments.output},
               {"type", scan.volume.type},
               {"size", {slice.width, slice.height}},
               {"level", slice.level},
               {"time", request.frame.time},
               {"channel", request.frame.channel},
               {"origin", request.origin},
               {"u", request.u},
               {"v", request.v},
               {"w", request.w},
               {"samples", request.samples},
               {"shift", request.shift},
               {"with_centre", request.with_centre},
               {"coarse", slice.coarse},
               {"slope", scan.volume.slope},
               {"intercept", scan.volume.intercept},
               {"pixel_affine", pixel_affine(slice)},
               {"pixel_grid", pixel_grid(slice)},
               {"coordinates", coordinates_of(scan.volume)},
               {"crc32", crc32(slice.pixels)},
               {"extents", slice.stats.extents},
               {"inside_pixels", slice.stats.inside_pixels},
               {"wire_bytes", slice.stats.wire_bytes}});
  if (request.curve) {
    for (const char* of_planes : {"origin", "u", "v"}) fields[of_planes] = nullptr;
    fields["pixel"] = request.curve->pixel;
  }
  const auto doubt = other ? client::pairing_doubt(scan, *other) : std::nullopt;
  if (doubt) fields["doubt"] = *doubt;
  globals.print(fields, fmt::format("{}: {} version {}, {} x {} pixels from {} extents of level {}",
                                    arguments.output, scan.name, scan.version, slice.width, slice.height,
                                    slice.stats.extents, slice.level));
  if (doubt) remark("warning: {}\n", *doubt);
  if (slice.coarse) {
    remark("note: the slab is coarse: its {} samples of level {} do not take in every stored layer\n",
           request.samples, slice.level);
  }
  if (slice.stats.inside_pixels == 0)
    remark("note: the {} lies wholly outside the scan\n", request.curve ? "reformat" : "plane");
  return {};
}

void declare_plane(CLI::App& app, PlaneSpec& plane) {
  add_numbers(app, "--origin", "X,Y,Z", plane.origin,
              "The first pixel's position; needs --u, --v and --size");
  add_numbers(app, "--u", "X,Y,Z", plane.u, "The step to the next pixel in a row");
  add_numbers(app, "--v", "X,Y,Z", plane.v, "The step to the next row");
  add_numbers(app, "--normal", "X,Y,Z", plane.normal, "Or: the direction at right angles to the plane");
  add_numbers(app, "--centre,--center", "X,Y,Z", plane.centre, "The image's middle; the scan's by default");
  app.add_option("--view", plane.view, "Or: axial, coronal or sagittal");
  app.add_option("--position", plane.position, "The view's place along its axis, in LPS millimetres");
  app.add_flag("--mm", plane.mm, "Points and vectors are in millimetres: LPS, if the orientation is known");
  add_numbers(app, "--size", "WxH", plane.size, "In pixels; by default a normal or a view covers the scan");
  app.add_option("--pixel", plane.pixel,
                 "A pixel's side, in millimetres; in voxels if the spacing is unknown");
}

void declare_curve(CLI::App& app, Arguments& arguments) {
  PlaneSpec& plane = arguments.plane;
  app.add_option("--path", arguments.path, "Or: points along a curve to straighten, or a file of them")
      ->type_name("X,Y,Z,X,Y,Z...|FILE");
  app.add_option("--width", plane.width, "How much to show across the path, in the unit of --pixel");
  app.add_option("--angle", plane.angle, "Turns the image round the path, in degrees");
  app.add_option("--start", plane.start, "How far along the path the first row is");
  app.add_option("--offset", plane.offset, "How far to the right of the path the image's middle is");
}

void declare_sampling(CLI::App& app, PlaneSpec& plane) {
  app.add_option("--interp", plane.interp,
                 "linear, nearest, or auto: nearest for labels, and otherwise linear")
      ->capture_default_str();
  const auto set_level = [&plane](const std::string& text) {
    const auto number = parse_numbers<std::uint16_t, 1>(text);
    if (!number && text != "auto") throw CLI::ValidationError("--level", "expected a whole number or auto");
    plane.level = number ? (*number)[0] : kAutoLevel;
  };
  app.add_option_function<std::string>("--level", set_level,
                                       "The resolution level: 0 is full, and auto suits the step")
      ->type_name("N|auto");
  app.add_option("--time", plane.time, "The time point, from 0");
  app.add_option("--channel", plane.channel, "The channel, from 0");
  app.add_option("--slab", plane.slab,
                 "Reduce several planes: max, min or mean; by default through the whole scan");
  app.add_option("--samples", plane.samples, "The slab's planes, centred on the plane; needs --w");
  add_numbers(app, "--w", "X,Y,Z", plane.w, "The step between the slab's planes");
  app.add_option("--thickness", plane.thickness, "Or: the slab's full thickness, in millimetres");
  app.add_option("--thickness-voxels", plane.thickness_voxels, "Or: the same in voxels");
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("name", arguments->name, "The scan")->required();
  add_expected_version(app, arguments->expected_version);
  app.add_option("-o,--output", arguments->output, "A .png, .tif, .nii, .nii.gz, .nrrd, .npy or .raw file")
      ->required();
  declare_plane(app, arguments->plane);
  app.add_option("--like", arguments->like, "Use the grid that these options give in that other scan");
  declare_curve(app, *arguments);
  declare_sampling(app, arguments->plane);
  app.add_option("--fill", arguments->plane.fill,
                 "The stored value outside the scan; by default 0, or black in a PNG");
  add_numbers(app, "--window", "CENTRE,WIDTH", arguments->window,
              "The real values that a PNG shows; the scan's by default");
  app.add_option("--trace", arguments->trace, "Also write a timeline of the slice, in Chrome's trace format");
  return [arguments](const Globals& globals) { return cut_slice(*arguments, globals); };
}

const Command kSlice("slice", "Cut a plane, a slab or a curved reformat from a scan", declare);

}  // namespace
}  // namespace microtome::cli
