// What the reader has chosen to look at, and the ways to change it. A link saves exactly this.

import type { DisplayWindow, Scan, SlabMode } from "./api";
import { channelCount, initialFrames, stepTime, type Frames } from "./frames";
import type { ColourMap } from "./colour_maps";
import type { Mark } from "./marks/mark";
import type { Space } from "./space";
import { SUV_RANGE, suvFactor } from "./suv";
import {
  add,
  along,
  clamp,
  cross,
  dot,
  length,
  rotate,
  scale,
  subtract,
  unit,
  vec,
  type Vec,
} from "./vector";
import type { Knot, Preset } from "./volume/look";

export const PANES = ["axial", "coronal", "sagittal", "oblique"] as const;
/** The curved pane's camera moves over the straightened image, and not through the world. */
export const ALL_PANES = [...PANES, "curved"] as const;
export type PaneName = (typeof ALL_PANES)[number];

/** Unit world vectors towards the screen's right and bottom. */
export interface Basis {
  right: Vec;
  down: Vec;
}

export interface Camera extends Basis {
  centre: Vec; // Its projection onto the plane is in the middle of the pane.
  zoom: number; // At 1 the whole scan fits.
}

/** What the 3-D pane shows. */
export interface Volume {
  camera: Camera;
  preset: Preset;
  curve: Knot[] | null; // In place of the preset's.
  cuts: number[]; // The voxels that are taken off the low and the high end of x, then of y and of z.
}

export interface View extends Frames {
  cursor: Vec; // All four planes pass through it.
  cameras: Record<PaneName, Camera>;
  invert: boolean;
  smooth: boolean;
  crosshair: boolean;
  fullResolution: boolean;
  slab: SlabMode;
  thickness: number;
  only: PaneName | null; // The pane that fills the window.
  unsaved: Mark[]; // The marks that are not stored. A change replaces the array.
  path: Vec[];
  chosen: number; // The point of the path that the keys act on.
  angle: number; // Of the curved pane round the path, in degrees.
  labels: string | null; // The scan that is drawn in colour over this one.
  labelsVersion: number; // The one that the reader, or the maker of the link, last saw. 0 if none.
  opacity: number;
  heat: [number, number] | null; // The range of an overlay of values, if the reader has chosen one.
  colourMap: ColourMap | null; // Likewise.
  volume: Volume | null; // If set, the 3-D pane stands in for the oblique one.
}

/** A scan on screen. */
export interface Open {
  space: Space;
  view: View;
}

export const DEFAULT_OPACITY = 0.4;
export const MIN_ZOOM = 0.1;
export const MAX_ZOOM = 100_000;
const DEGREES_PER_LAYER = 2;
const MARGIN = 1.14; // Room for the orientation letters.

// The radiological convention: the patient's left is on the screen's right, and a sagittal plane faces left.

const BASES: Record<PaneName, Basis> = {
  axial: { right: [1, 0, 0], down: [0, 1, 0] },
  coronal: { right: [1, 0, 0], down: [0, 0, -1] },
  sagittal: { right: [0, 1, 0], down: [0, 0, -1] },
  oblique: squared([1, 0, 0.25], [0, 1, -0.5]),
  curved: { right: [1, 0, 0], down: [0, 1, 0] },
};

export const normalOf = (basis: Basis): Vec => cross(basis.right, basis.down);

/** The mean of two labels is a third, which the scan may not even have. */
export const slabModes = ({ labels, type }: Scan): SlabMode[] =>
  type === "uint64" ? ["none"] : labels ? ["none", "max", "min"] : ["none", "max", "min", "mean"];

export function defaultWindow(scan: Scan, channel = 0): DisplayWindow {
  const factor = suvFactor(scan);
  if (factor) return { centre: SUV_RANGE / factor / 2, width: SUV_RANGE / factor };
  const own = (channelCount(scan) > 1 ? scan.channel_info?.[channel]?.window : null) ?? scan.window;
  if (own && scan.type !== "rgb8") return { centre: own.centre, width: own.width };
  const [low, high] = {
    uint8: [0, 255],
    rgb8: [0, 255],
    int16: [-1024, 3071],
    uint16: [0, 4095],
    uint32: [0, 4095],
    uint64: [0, 4095],
    float32: [0, 1],
  }[scan.type] as [number, number];
  return {
    centre: ((low + high) / 2) * scan.slope + scan.intercept,
    width: (high - low) * Math.abs(scan.slope),
  };
}

export function initialView(space: Space): View {
  const camera = (pane: PaneName): Camera => ({ ...BASES[pane], centre: space.centre(), zoom: 1 });
  return {
    cursor: space.middleVoxel(),
    cameras: {
      axial: camera("axial"),
      coronal: camera("coronal"),
      sagittal: camera("sagittal"),
      oblique: camera("oblique"),
      curved: { ...camera("curved"), centre: [0, 0, 0] },
    },
    ...initialFrames(space.scan, defaultWindow(space.scan)),
    invert: space.scan.inverted,
    smooth: !space.scan.labels,
    crosshair: true,
    fullResolution: false,
    slab: "none",
    thickness: Number((space.span() / 25).toPrecision(1)),
    only: null,
    unsaved: [],
    path: [],
    chosen: 0,
    angle: 0,
    labels: null,
    labelsVersion: 0,
    opacity: DEFAULT_OPACITY,
    heat: null,
    colourMap: null,
    volume: null,
  };
}

/** The view of another version: the same place, but none of the marks, labels or greys chosen for the old pixels. */
export function carriedOver(old: View, space: Space): View {
  const { cursor, cameras, crosshair, fullResolution, thickness, only } = structuredClone(old);
  const slab = slabModes(space.scan).includes(old.slab) ? old.slab : "none";
  const kept = { cursor, cameras, crosshair, fullResolution, slab, thickness };
  return { ...initialView(space), ...kept, only: only === "curved" ? null : only };
}

/** What `carriedOver` leaves behind that the reader will miss, as in "rulers and labels". */
export function marksOf({ unsaved, path, labels }: View): string {
  const drawn = unsaved.every(({ kind }) => kind === "ruler") ? "rulers" : "unsaved marks";
  const marks = [path.length > 0 && "path", unsaved.length > 0 && drawn, labels !== null && "labels"];
  return marks.filter(Boolean).join(" and ");
}

/** Turns the curved pane round the path. */
export function turnRoundPath(view: View, degrees: number): void {
  view.angle = (Math.round((((view.angle + degrees) % 360) + 360) * 100) % 36_000) / 100;
}

/** A point of a pane's plane. A plane that runs along stored layers shows the one nearest to the crosshair. */
export function planePoint(view: View, space: Space, pane: PaneName): Vec {
  return space.onLayer(view.cursor, normalOf(view.cameras[pane])) ?? view.cursor;
}

/** Moves a pane's plane by whole layers of voxels, and stops at the edge of the scan. The curved one turns. */
export function scrub(view: View, space: Space, pane: PaneName, layers: number): void {
  if (pane === "curved") {
    turnRoundPath(view, layers * DEGREES_PER_LAYER);
    return;
  }
  const normal = normalOf(view.cameras[pane]);
  const stored = space.onLayer(view.cursor, normal, layers);
  if (stored) {
    view.cursor = stored;
    return;
  }
  const [forward, step] = [scale(normal, Math.sign(layers)), space.step(normal)];
  const outside = (point: Vec): number => length(subtract(space.confine(point), point));
  for (let left = Math.abs(layers); left > 0; left--) {
    const next = along(view.cursor, forward, step);
    const free = outside(next) <= outside(view.cursor) + step / 100;
    view.cursor = free ? next : (slide(space, view.cursor, forward, step) ?? view.cursor);
  }
}

/** Advances a plane whose point has met the side of the scan, by moving that point along the side. */
function slide(space: Space, from: Vec, forward: Vec, distance: number): Vec | null {
  let at = space.confine(from);
  const left = (): number => distance - dot(subtract(at, from), forward);
  for (let sides = 0; sides < 3 && left() > 0; sides++) {
    const free = vec((i) => (at[i] === (forward[i] > 0 ? space.high : space.low)[i] ? 0 : forward[i]));
    if (length(free) > 0) at = space.confine(along(at, free, left() / dot(free, forward)));
  }
  return Math.abs(left()) <= distance / 100 ? at : null;
}

/**
 * The views that will probably follow one whose crosshair was last at `from`: further the same way if a pane's
 * plane was scrolled or time was stepped, and on both sides if the scan has just been opened.
 */
export function viewsAhead(view: View, space: Space, pane: PaneName, from: Vec | null): View[] {
  if (view.timeStep !== 0) {
    return [1, 2, 3].map((steps) => {
      const next = { ...view };
      stepTime(next, space.scan, steps * view.timeStep);
      return next;
    });
  }
  if (pane === "curved") return [];
  const normal = normalOf(view.cameras[pane]);
  const moved = subtract(view.cursor, from ?? view.cursor);
  const layers = Math.round(dot(moved, normal) / space.step(normal));
  const scrolled = layers !== 0 && length(cross(unit(moved), normal)) < 1e-6;
  const steps = !from ? [1, -1, 2, -2] : scrolled ? [1, 2, 3, 4, 5, 6].map((count) => count * layers) : [];
  return steps.map((step) => {
    const next = { ...view };
    scrub(next, space, pane, step);
    return next;
  });
}

/** Moves the crosshair within a pane. Other planes land on stored layers where they run along them. */
export function pointAt(view: View, space: Space, pane: PaneName, point: Vec): void {
  const camera = view.cameras[pane];
  const normal = normalOf(camera);
  let cursor = space.confine(point);
  if (pane === "curved") {
    view.cursor = cursor;
    return;
  }
  for (const direction of pane === "oblique" ? [] : [camera.right, camera.down]) {
    cursor = space.onLayer(cursor, direction) ?? cursor;
  }
  // Back to the plane, and within the scan if the plane meets it.
  const gap = dot(subtract(view.cursor, cursor), normal);
  view.cursor =
    slide(space, cursor, scale(normal, Math.sign(gap)), Math.abs(gap)) ?? along(cursor, normal, gap);
}

/** Zooms a pane, keeping the world point `fixed` where it is on the screen. */
export function zoomAbout(camera: Camera, fixed: Vec, factor: number): void {
  const zoom = clamp(camera.zoom * factor, MIN_ZOOM, MAX_ZOOM);
  camera.centre = along(fixed, subtract(camera.centre, fixed), camera.zoom / zoom);
  camera.zoom = zoom;
}

/** World units in a CSS pixel of a flat pane. */
export function pitchOf({ zoom }: Camera, space: Space, size: readonly [number, number]): number {
  return (space.span() * MARGIN) / Math.min(...size) / zoom;
}

/** Centres a zoomed pane on a crosshair that has moved out of it, along the side on which it did. */
export function keepInView(
  view: View,
  space: Space,
  pane: PaneName,
  from: Vec,
  size: readonly [number, number],
): void {
  const camera = view.cameras[pane];
  if (camera.zoom <= 1) return;
  const pitch = pitchOf(camera, space, size);
  for (const [side, pixels] of [
    [camera.right, size[0]],
    [camera.down, size[1]],
  ] as const) {
    const off = dot(subtract(view.cursor, camera.centre), side);
    const moved = Math.abs(dot(subtract(view.cursor, from), side)) > pitch / 100;
    if (moved && Math.abs(off) >= (pitch * pixels) / 2) camera.centre = along(camera.centre, side, off);
  }
}

/** Moves a pane's picture by world units towards the screen's right and bottom. */
export function pan(camera: Camera, across: number, down: number): void {
  camera.centre = along(along(camera.centre, camera.right, -across), camera.down, -down);
}

/** Lays the oblique plane along the stored slices, turned like the standard pane that is nearest to them. */
export function alignWithStack(view: View, space: Space): void {
  const stack = space.stackNormal();
  const closeness = (basis: Basis): number => Math.abs(dot(normalOf(basis), stack));
  const nearest = [BASES.axial, BASES.coronal, BASES.sagittal].reduce((a, b) =>
    closeness(b) > closeness(a) ? b : a,
  );
  const flattened = (direction: Vec): Vec => along(direction, stack, -dot(direction, stack));
  Object.assign(view.cameras.oblique, squared(flattened(nearest.right), flattened(nearest.down)), {
    centre: space.centre(),
  });
}

/** Turns the oblique plane about an axis through the crosshair. */
export function turn(view: View, axis: Vec, radians: number): void {
  const camera = view.cameras.oblique;
  Object.assign(camera, squared(rotate(camera.right, axis, radians), rotate(camera.down, axis, radians)));
  camera.centre = add(view.cursor, rotate(subtract(camera.centre, view.cursor), axis, radians));
}

/** The orthonormal basis nearest to two vectors, so that rounding never shears a plane. */
export function squared(right: Vec, down: Vec): Basis {
  const first = unit(right);
  return { right: first, down: unit(along(down, first, -dot(down, first))) };
}
