// Turns a view into the slice that one pane needs, and maps between that pane's points and the world.

import {
  MAX_PIXELS,
  MAX_SIDE,
  MAX_SLAB_PLANES,
  MAX_SLAB_SAMPLES,
  type AnyRequest,
  type CurveRequest,
  type SlabMode,
  type SliceRequest,
} from "./api";
import { coarsened, type Plan } from "./quality";
import { frameOf } from "./frames";
import type { Centreline } from "./path";
import { planQualities } from "./preview";
import type { Space } from "./space";
import { planStack, type Stack } from "./stack";
import { add, along, cross, dot, length, scale, subtract, type Vec } from "./vector";
import { normalOf, pitchOf, planePoint, type Basis, type PaneName, type View } from "./view";

/** CSS pixels from a pane's top left corner. */
export type Point = readonly [number, number];

/** Where a picture lies in the world. */
export interface Placed extends Basis {
  space: Space;
  size: Point;
  middle: Vec; // The point of the plane in the middle of the pane.
  pitch: number; // World units in a CSS pixel.
}

/** A slice and where it lies. Annotations are drawn from the shot on screen, so they match its pixels. */
export interface Shot extends Placed, Plan {
  line: Centreline | null; // Of the curved pane. Any other's plane is in the world's own coordinates.
  angle: number;
  zoom: number;
  slab: SlabMode;
  thickness: number;
  stretched: boolean; // No slice can have as many pixels as the pane, so even the best is enlarged.
  stack: Stack | null;
}

const CURVED_MARGIN = 1.25; // Room for the captions.
const SMALL_PLANE_VOXELS = 1 << 21;
const SMALL_STACK_VOXELS = 1 << 23;
const PLANES_AT_THE_ENDS = 3; // The most that a slab has beyond one for each voxel of its thickness.

/**
 * A coarser level also merges slices. A scan that is cheap to cut whole is spared that, and so is a stack of
 * thick slices, which are read one by one, up to a larger size.
 */
function keepsSlicesApart(space: Space, normal?: Vec): boolean {
  const { spacing, scan } = space;
  const face = (depth: number): number => (scan.dims[0] * scan.dims[1] * scan.dims[2]) / depth;
  const axis = normal && space.layerAxis(normal);
  const thick = axis !== undefined && spacing[axis] > Math.SQRT2 * Math.min(...spacing);
  return (
    face(Math.min(...scan.dims)) <= SMALL_PLANE_VOXELS ||
    (thick && face(scan.dims[axis]) <= SMALL_STACK_VOXELS)
  );
}

/** The screen's own pixels, or as many as a slice of so many planes may have. */
function viewportFor(screen: Point, planes: number): Point {
  const most = Math.min(MAX_PIXELS, MAX_SLAB_SAMPLES / Math.min(planes, MAX_SLAB_PLANES));
  const share = Math.min(1, Math.sqrt(most / (screen[0] * screen[1])), MAX_SIDE / Math.max(...screen));
  return [Math.max(1, Math.floor(screen[0] * share)), Math.max(1, Math.floor(screen[1] * share))];
}

function sampling(
  view: View,
  space: Space,
  normal?: Vec,
): Pick<AnyRequest, "interp" | "level" | "time" | "channels"> {
  return {
    ...frameOf(space.scan, view),
    interp: view.smooth && !space.scan.labels ? "auto" : "nearest",
    level: view.fullResolution || keepsSlicesApart(space, normal) ? 0 : "auto",
  };
}

/** A loop never rests, so it would never sharpen. It slows down instead. */
const mayCoarsen = ({ fullResolution, playing }: View): boolean => !fullResolution && !playing;

/** At a zoom of 1, the whole path fits. */
export function planCurvedShot(
  view: View,
  space: Space,
  line: Centreline,
  size: Point,
  density: number,
): Shot {
  const { right, down, centre: middle, zoom } = view.cameras.curved;
  const voxel = Math.min(...space.steps().map(length));
  const pitch = (Math.max(line.length, voxel) * CURVED_MARGIN) / size[1] / zoom;
  const path = line.knots.voxels;
  const request = (pixel: number): CurveRequest => {
    const side = (css: number): number => Math.max(1, Math.ceil((css * pitch) / pixel - 0.5));
    const viewport = [side(size[0]), side(size[1])] as const;
    const start = middle[1] + (line.length - pixel * (viewport[1] - 1)) / 2;
    return { path, viewport, pixel, angle: view.angle, start, offset: middle[0], ...sampling(view, space) };
  };
  const screen: Point = [Math.round(size[0] * density), Math.round(size[1] * density)];
  const [columns, rows] = viewportFor(screen, 1);
  const stretched = columns < screen[0] || rows < screen[1];
  const exact = pitch / (stretched ? Math.min(columns / size[0], rows / size[1]) : density);
  const preview = (factor: number): CurveRequest =>
    request(Math.max(exact, voxel) * (mayCoarsen(view) ? factor : 1));
  const place = { space, size, right, down, line, angle: view.angle, middle, pitch, zoom };
  const qualities = [request(exact), preview(1), ...coarsened(preview)] as const;
  return { ...place, slab: "none", thickness: 0, stretched, qualities, stored: null, stack: null };
}

export function planShot(view: View, space: Space, pane: PaneName, size: Point, density: number): Shot {
  const { slab, thickness, cameras } = view;
  const { right, down, centre, zoom } = cameras[pane];
  const normal = normalOf({ right, down });
  const pitch = pitchOf(cameras[pane], space, size);
  const middle = along(centre, normal, dot(subtract(planePoint(view, space, pane), centre), normal));

  const planes =
    slab === "none" ? 1 : thickness * length(space.directionToVoxels(normal)) + PLANES_AT_THE_ENDS;
  const screen: Point = [Math.round(size[0] * density), Math.round(size[1] * density)];
  const [width, height] = viewportFor(screen, planes);
  const u = scale(right, (pitch * size[0]) / width);
  const v = scale(down, (pitch * size[1]) / height);
  const request: SliceRequest = {
    origin: space.toVoxel(along(along(middle, u, (1 - width) / 2), v, (1 - height) / 2)),
    u: space.directionToVoxels(u),
    v: space.directionToVoxels(v),
    viewport: [width, height],
    ...sampling(view, space, normal),
    ...(slab !== "none" && { slab, [space.unit === "mm" ? "thickness" : "thickness_voxels"]: thickness }),
  };
  const plan = planQualities(request, space.scan.dims, mayCoarsen(view));
  const [axis, forward] = [space.layerAxis(normal), space.directionToVoxels(normal)];
  const step = scale(forward, axis === undefined ? space.step(normal) : 1 / Math.abs(forward[axis]));
  return {
    space,
    line: null,
    angle: 0,
    size,
    right,
    down,
    middle,
    pitch,
    zoom,
    slab,
    thickness,
    stretched: width < screen[0] || height < screen[1],
    ...plan,
    // Each time point has a stack of its own, which is not worth loading for a reader who is passing through time.
    stack:
      view.timeStep === 0 && keepsSlicesApart(space, normal)
        ? planStack(request, planes, step, plan, space.scan.dims)
        : null,
    // The labels' voxels may be finer than the image's, so the exact slice cannot be made from the preview.
    ...(view.labels !== null && { stored: null }),
  };
}

/** Whether the plane has moved along its normal, and in no other way. */
export function isScroll(from: Shot, to: Shot): boolean {
  const moved = subtract(to.middle, from.middle);
  const setting = (shot: Shot): string => JSON.stringify([shot.right, shot.down, shot.pitch, shot.size]);
  return setting(from) === setting(to) && length(cross(moved, normalOf(to))) < 1e-6 * length(moved);
}

/** The last point of a line that is in the pane, if any is. */
export function lastInPane(from: Point, to: Point, size: Point): Point | null {
  let [enters, leaves] = [0, 1];
  for (const i of [0, 1] as const) {
    const edges = [0, size[i]].map((edge) => (edge - from[i]) / (to[i] - from[i] || Number.MIN_VALUE));
    [enters, leaves] = [Math.max(enters, Math.min(...edges)), Math.min(leaves, Math.max(...edges))];
  }
  return enters > leaves
    ? null
    : [from[0] + leaves * (to[0] - from[0]), from[1] + leaves * (to[1] - from[1])];
}

/** How far a point of the world is from a flat pane's plane, with a sign. */
export const depthOf = (shot: Shot, point: Vec): number => dot(subtract(point, shot.middle), normalOf(shot));

/** Whether a point is nearer to this slice than to the next or, with `orSlab`, is within its slab. */
export function inSlice(shot: Shot, point: Vec, orSlab = false): boolean {
  const slab = orSlab && shot.slab !== "none" ? shot.thickness : 0;
  return !!shot.line || Math.abs(depthOf(shot, point)) <= Math.max(shot.space.step(normalOf(shot)), slab) / 2;
}

/** Where a request's first pixel is in the pane, and then the next in its row and in its column. */
export function placePixels(shot: Shot, request: AnyRequest): [Point, Point, Point] {
  const place = (i: number, j: number): Point => {
    if (!("path" in request))
      return toPane(shot, shot.space.toWorld(add(request.origin, along(scale(request.u, i), request.v, j))));
    const { offset, start, pixel, viewport } = request;
    const top = start - (shot.line?.length ?? 0) / 2;
    return toPane(shot, [offset + pixel * (i - (viewport[0] - 1) / 2), top + pixel * j, 0]);
  };
  return [place(0, 0), place(1, 0), place(0, 1)];
}

/** The world's direction towards the right of the pane, in its middle row. */
export function rightOf({ line, right, middle }: Placed & Pick<Shot, "line">): Vec {
  return line ? subtract(line.toWorld(add(middle, right)), line.toWorld(middle)) : right;
}

export function toWorld(shot: Shot, at: Point): Vec {
  return shot.line?.toWorld(toPlane(shot, at)) ?? toPlane(shot, at);
}

export function toPlane(shot: Placed, [x, y]: Point): Vec {
  const across = along(shot.middle, shot.right, (x - shot.size[0] / 2) * shot.pitch);
  return along(across, shot.down, (y - shot.size[1] / 2) * shot.pitch);
}

/** The inverse of `toPlane`. */
export function toPane(shot: Placed, point: Vec): Point {
  const offset = scale(subtract(point, shot.middle), 1 / shot.pitch);
  return [shot.size[0] / 2 + dot(offset, shot.right), shot.size[1] / 2 + dot(offset, shot.down)];
}
