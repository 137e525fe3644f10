// A view as the fragment of a link. A fragment never reaches a server, and never holds the token.

import type { Scan } from "./api";
import { colourMapNamed } from "./colour_maps";
import { MAX_CHANNELS, channelCount, chooseChannel, inkOf, mayMix, timePoints, type Ink } from "./frames";
import { readMarks, writeMarks } from "./marks/links";
import { MAX_POINTS } from "./path";
import type { Space } from "./space";
import { clamp, length, subtract, type Vec } from "./vector";
import {
  ALL_PANES,
  MAX_ZOOM,
  MIN_ZOOM,
  PANES,
  carriedOver,
  initialView,
  marksOf,
  slabModes,
  squared,
  turnRoundPath,
  type Camera,
  type PaneName,
  type View,
  type Volume,
} from "./view";
import { canRender, cut, initialVolume } from "./volume/camera";
import { PRESETS, curveText, parseCurve } from "./volume/look";

const FLAGS = ["invert", "smooth", "crosshair", "fullResolution"] as const;

const SQUARE_WITHIN = 1e-14;

// Every digit counts: a crosshair can lie exactly between two layers.
const join = (...numbers: number[]): string => numbers.join(",");

export function encodeLink(scan: Scan, view: View, active: PaneName = "axial"): string {
  const link = new URLSearchParams({
    scan: scan.name,
    version: String(scan.version),
    at: join(...view.cursor),
  });
  link.set("window", join(view.window.centre, view.window.width));
  for (const pane of view.path.length > 0 ? ALL_PANES : PANES)
    link.set(pane, join(...view.cameras[pane].centre, view.cameras[pane].zoom));
  link.set("plane", join(...view.cameras.oblique.right, ...view.cameras.oblique.down));
  link.set("flags", FLAGS.filter((flag) => view[flag]).join(","));
  if (view.slab !== "none") {
    link.set("slab", view.slab);
    link.set("thickness", join(view.thickness));
  }
  if (view.only) link.set("only", view.only);
  else if (active !== "axial") link.set("active", active);
  writeMarks(link, view.unsaved);
  if (view.path.length > 0) {
    link.set("path", join(...view.path.flat()));
    link.set("angle", join(view.angle));
  }
  if (view.labels !== null) {
    link.set("labels", view.labels);
    if (view.labelsVersion > 0) link.set("labels_version", join(view.labelsVersion));
    link.set("opacity", join(view.opacity));
    if (view.heat) link.set("heat", join(...view.heat));
    if (view.colourMap) link.set("colours", view.colourMap);
  }
  if (view.volume) {
    const { camera, preset, curve, cuts } = view.volume;
    link.set("volume", preset);
    link.set("volume_view", join(...camera.centre, camera.zoom));
    link.set("volume_plane", join(...camera.right, ...camera.down));
    if (curve) link.set("curve", curveText(curve));
    if (cuts.some(Boolean)) link.set("cuts", join(...cuts));
  }
  if (view.time > 0) link.set("time", join(view.time));
  if (channelCount(scan) > 1) {
    link.set("channel", join(view.channel));
    for (const channel of view.mixed ? view.channels : []) {
      const { colour, window } = inkOf(scan, view, channel);
      link.append("mix", `${join(channel, window.centre, window.width)}_${colour.slice(1)}`);
    }
  }
  return link.toString().replaceAll("%2C", ",");
}

export function numbers(text: string | null, count: number): number[] | null {
  const parsed = text?.split(",").map(parseFloat);
  return parsed?.length === count && parsed.every(Number.isFinite) ? parsed : null;
}

export function vectorAt(list: number[], start: number): Vec {
  return [list[start] ?? 0, list[start + 1] ?? 0, list[start + 2] ?? 0];
}

/** The version for which a link was made, if it says. */
export function versionOf(link: URLSearchParams, key = "version"): number | undefined {
  return numbers(link.get(key), 1)?.find((version) => Number.isSafeInteger(version) && version > 0);
}

/** A link that names its channel shows it in grey, unless it has a `mix` too. */
function applyFrames(link: URLSearchParams, view: View, scan: Scan): void {
  const below = (count: number) => (index: number) => Number.isInteger(index) && index >= 0 && index < count;
  view.time = numbers(link.get("time"), 1)?.find(below(timePoints(scan))) ?? 0;
  const mix = new Map<number, Ink>();
  for (const text of mayMix(scan) ? link.getAll("mix").slice(0, MAX_CHANNELS) : []) {
    const [, list = null, colour = ""] = /^(.*)_([\da-f]{6})$/i.exec(text) ?? [];
    const [channel = -1, centre = 0, width = 0] = numbers(list, 3) ?? [];
    if (below(channelCount(scan))(channel) && width > 0)
      mix.set(channel, { colour: `#${colour}`, window: { centre, width } });
  }
  const chosen = numbers(link.get("channel"), 1)?.find(below(channelCount(scan))) ?? [...mix.keys()][0];
  if (chosen === undefined) return;
  [view.mixed, view.inks] = [mix.size > 0, Object.fromEntries(mix)];
  if (view.mixed) view.channels = [...mix.keys()];
  view.window = inkOf(scan, { ...view, channel: -1 }, view.channel).window;
  chooseChannel(view, scan, chosen);
}

function applyPlace(text: string | null, camera: Camera): void {
  const place = numbers(text, 4);
  if (place) [camera.centre, camera.zoom] = [vectorAt(place, 0), clamp(place[3] ?? 1, MIN_ZOOM, MAX_ZOOM)];
}

function applyPlane(text: string | null, camera: Camera): void {
  const plane = numbers(text, 6) ?? [];
  const given = { right: vectorAt(plane, 0), down: vectorAt(plane, 3) };
  const basis = squared(given.right, given.down);
  // Squaring a plane that is square already would change its last digits.
  const error = length(subtract(basis.right, given.right)) + length(subtract(basis.down, given.down));
  if (Number.isFinite(error)) Object.assign(camera, error < SQUARE_WITHIN ? given : basis);
}

function volumeOf(link: URLSearchParams, space: Space): Volume | null {
  const preset = PRESETS.find((each) => each === link.get("volume"));
  if (!preset || !canRender(space.scan)) return null;
  const volume = { ...initialVolume(space), preset, curve: parseCurve(link.get("curve")) };
  applyPlace(link.get("volume_view"), volume.camera);
  applyPlane(link.get("volume_plane"), volume.camera);
  numbers(link.get("cuts"), 6)?.forEach((voxels, face) => cut(volume, space.scan, face, voxels));
  return volume;
}

/** Changes `view` to what the link says. Parts that are missing or malformed stay as they are. */
function applyLink(link: URLSearchParams, view: View, scan: Scan): void {
  applyFrames(link, view, scan);
  const at = numbers(link.get("at"), 3);
  if (at) view.cursor = vectorAt(at, 0);
  const [centre = 0, width = 0] = numbers(link.get("window"), 2) ?? [];
  if (width > 0) view.window = { centre, width };
  for (const pane of ALL_PANES) applyPlace(link.get(pane), view.cameras[pane]);
  applyPlane(link.get("plane"), view.cameras.oblique);
  const flags = link.get("flags")?.split(",");
  if (flags) for (const flag of FLAGS) view[flag] = flags.includes(flag);
  view.slab = slabModes(scan).find((mode) => mode === link.get("slab")) ?? "none";
  const [thickness = 0] = numbers(link.get("thickness"), 1) ?? [];
  if (thickness > 0) view.thickness = thickness;
  view.only = ALL_PANES.find((pane) => pane === link.get("only")) ?? null;
  view.unsaved = readMarks(link);
  const count = Math.floor((link.get("path")?.split(",").length ?? 0) / 3);
  const path = count <= MAX_POINTS && numbers(link.get("path"), 3 * count);
  if (path) view.path = Array.from({ length: count }, (_, i) => vectorAt(path, 3 * i));
  view.chosen = Math.max(0, view.path.length - 1);
  turnRoundPath(view, numbers(link.get("angle"), 1)?.[0] ?? 0);
  view.labels = link.get("labels");
  view.labelsVersion = versionOf(link, "labels_version") ?? 0;
  view.opacity = clamp(numbers(link.get("opacity"), 1)?.[0] ?? view.opacity, 0, 1);
  const [from = 0, to = 0] = numbers(link.get("heat"), 2) ?? [];
  if (from < to) view.heat = [from, to];
  view.colourMap = colourMapNamed(link.get("colours"));
}

/** The view that a link asks for, and what the reader must be told if it was made for another version. */
export function followLink(link: URLSearchParams, space: Space): { view: View; notice: string } {
  const view = initialView(space);
  applyLink(link, view, space.scan);
  view.volume = volumeOf(link, space);
  const { version } = space.scan;
  const refused = link.has("path") && view.path.length === 0;
  const plain = refused
    ? `The link's path is not drawn: it must be at most ${MAX_POINTS} points, each of three finite numbers.`
    : "";
  const listed = Number(link.get("listed"));
  if (listed > 0 && listed !== version)
    return {
      view: initialView(space),
      notice: `The list showed version ${listed}. This is version ${version}, which may be of another patient.`,
    };
  const madeFor = versionOf(link);
  if (madeFor === undefined) {
    if (version === 1 || view.unsaved.length === 0) return { view, notice: plain };
    const notice = `This link does not say which version it measured, so its rulers are not drawn on version ${version}.`;
    return { view: { ...view, unsaved: [] }, notice };
  }
  if (madeFor === version) return { view, notice: plain };
  const marks = marksOf(view);
  const left = marks && ` Its ${marks} ${marks === "path" ? "is" : "are"} not drawn.`;
  return {
    view: space.voxelAt(view.cursor) ? carriedOver(view, space) : initialView(space),
    notice: `This link was made for version ${madeFor}, and this is version ${version}.${left}`,
  };
}
