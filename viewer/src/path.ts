// The reader's path, and the line through it that the curved pane straightens. The cluster's own code traces
// that line, so what is drawn is what is cut.

import { fetchModule } from "./launch";
import type { Space } from "./space";
import { add, along, dot, length, subtract, unit, type Vec } from "./vector";
import type { View } from "./view";
import { MergeError, Merger } from "./worker/merger";

export const MAX_POINTS = 128;

export interface Station {
  point: Vec;
  across: Vec;
  distance: number; // From the middle of the path.
}

/** The places that the line goes through. Neighbouring points of the path that coincide share one. */
interface Knots {
  voxels: Vec[];
  ofPoints: number[];
}

const SAME_PLACE_VOXELS = 1e-3; // The direction between closer points would be that of their rounding.

function knotsOf(path: Vec[], space: Space): Knots {
  const voxels: Vec[] = [];
  const ofPoints = path.map((point) => {
    const [voxel, before] = [space.toVoxel(point), voxels.at(-1)];
    if (!before || length(subtract(voxel, before)) > SAME_PLACE_VOXELS) voxels.push(voxel);
    return voxels.length - 1;
  });
  return { voxels, ofPoints };
}

export const between = (a: Vec, b: Vec, t: number): Vec => along(a, subtract(b, a), t);

/** The curved pane's plane has x across the line and y along it, both from the middle of the path. */
export class Centreline {
  readonly length: number;
  private readonly stations: Station[] = []; // With one beyond each end of the path.

  /** `numbers` has seven for each station, as Merger.trace gives them for the `knots`. */
  constructor(
    numbers: Float64Array,
    space: Space,
    readonly knots: Knots,
  ) {
    const at = (i: number): Vec => [numbers[i] ?? 0, numbers[i + 1] ?? 0, numbers[i + 2] ?? 0];
    const origin = space.toWorld([0, 0, 0]);
    this.length = numbers.at(-8) ?? 0;
    for (let i = 0; i < numbers.length; i += 7) {
      const distance = (numbers[i + 6] ?? 0) - this.length / 2;
      this.stations.push({ point: add(origin, at(i)), across: at(i + 3), distance });
    }
  }

  /** From the path's first point to its last. */
  points(): Vec[] {
    return this.stations.slice(1, -1).map(({ point }) => point);
  }

  toWorld([x, y]: Vec): Vec {
    const next = this.stations.findIndex(({ distance }) => distance > y);
    const [from, to] = this.chord(next < 0 ? this.stations.length - 1 : Math.max(next, 1));
    const t = (y - from.distance) / (to.distance - from.distance);
    return along(between(from.point, to.point, t), unit(between(from.across, to.across, t)), x);
  }

  /** Where a point is, as seen from the nearest place between the path's ends. */
  toPlane(point: Vec): Vec {
    let best: Vec = [0, 0, 0];
    let least = Infinity;
    for (let next = 2; next < this.stations.length - 1; next++) {
      const [from, to] = this.chord(next);
      const way = subtract(to.point, from.point);
      const t = Math.min(Math.max(dot(subtract(point, from.point), way) / dot(way, way), 0), 1);
      const offset = subtract(point, between(from.point, to.point, t));
      if (!(length(offset) < least)) continue;
      least = length(offset);
      best = [dot(offset, from.across), from.distance + t * (to.distance - from.distance), 0];
    }
    return best;
  }

  /** How far along the line each of the path's own points is. */
  distances(): number[] {
    const chords = (this.stations.length - 3) / (this.knots.voxels.length - 1);
    return this.knots.ofPoints.map((knot) => this.stations[1 + knot * chords]?.distance ?? 0);
  }

  private chord(next: number): [Station, Station] {
    return this.stations.slice(next - 1, next + 1) as [Station, Station];
  }
}

/** Points that were placed in a slab, and whose depth is still being read. */
export const unplaced = new WeakSet<Vec>();

let tracer: Merger | "loading" | null = null;
let last: { key: string; space: Space; line: Centreline | string } | null = null;

/** Until this holds, a path is drawn without its line. */
export const canTrace = (): boolean => tracer instanceof Merger;

/** The view's line, or why it has none. */
export function centreline({ path, angle }: View, space: Space): Centreline | string {
  if (path.length < 2)
    return "Click points along a vessel or a spine, in any pane. D adds one at the crosshair.";
  if (path.some((point) => unplaced.has(point))) return "Finding the depth of a point";
  if (!tracer) {
    tracer = "loading";
    fetchModule()
      .then((compiled) => Merger.load(compiled))
      .then(
        (loaded) => (tracer = loaded),
        () => setTimeout(() => (tracer = null), 2000),
      );
  }
  if (tracer === "loading") return "Loading";
  const key = JSON.stringify([path, angle]);
  if (last?.key !== key || last.space !== space)
    last = { key, space, line: trace(tracer, path, angle, space) };
  return last.line;
}

function trace(merger: Merger, path: Vec[], angle: number, space: Space): Centreline | string {
  const knots = knotsOf(path, space);
  try {
    return new Centreline(merger.trace(space.steps(), knots.voxels, angle), space, knots);
  } catch (error) {
    if (error instanceof MergeError) return error.message;
    throw error;
  }
}

/** Adds a point before the one at `index`, and chooses it. Returns false if the path is full. */
export function insertPoint(view: View, point: Vec, index = view.path.length): boolean {
  const repeated = [index - 1, index].find((i) => view.path[i]?.every((x, axis) => x === point[axis]));
  if (repeated !== undefined) {
    view.chosen = repeated;
    return true;
  }
  if (view.path.length === MAX_POINTS) return false;
  view.path.splice(index, 0, point);
  view.chosen = index;
  return true;
}

export function removePoint(view: View, index = view.chosen): void {
  view.path.splice(index, 1);
  if (index < view.chosen) view.chosen--;
  view.chosen = Math.max(0, Math.min(view.chosen, view.path.length - 1));
}

/** Chooses another point, and takes the crosshair there. */
export function stepAlongPath(view: View, steps: number): void {
  if (view.path.length === 0) return;
  view.chosen = (view.chosen + steps + view.path.length) % view.path.length;
  view.cursor = view.path[view.chosen] ?? view.cursor;
}
