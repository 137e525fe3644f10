// What a press of the Path tool means. A flat pane shows the whole path in projection, but only what lies in its
// slice is there to be clicked: a vessel that crosses the slices is at the same place in each.

import { between, centreline } from "./path";
import { handles } from "./path_drawing";
import { depthOf, inSlice, toPane, toPlane, toWorld, type Point, type Shot } from "./shot";
import type { Vec } from "./vector";
import type { View } from "./view";

export interface Press {
  view: View;
  start: Point;
  shot: Shot; // What was on screen when it began.
  reach: number; // How near to a point of the path counts as on it.
}

/** The index of the nearest place, if it is within reach. */
export function nearest(places: (Point | null)[], [x, y]: Point, reach: number): number {
  const gaps = places.map((place) => (place ? Math.hypot(place[0] - x, place[1] - y) : Infinity));
  return gaps.indexOf(Math.min(reach, ...gaps));
}

/** The index of the point that is pressed, or -1. One in the slice goes before one `atAnyDepth`. */
export function pressedPoint({ view, shot, start, reach }: Press, atAnyDepth: boolean): number {
  const places = handles(shot, view).slice(0, view.path.length);
  const here = places.map((place, i) => (inSlice(shot, view.path[i] ?? shot.middle) ? place : null));
  const found = nearest(here, start, reach);
  return found < 0 && atAnyDepth ? nearest(places, start, reach) : found;
}

/** Where a line passes through a flat pane's plane. */
function crossings(shot: Shot, points: Vec[]): Vec[] {
  return points.flatMap((to, i) => {
    const from = points[i - 1] ?? to;
    const [a, b] = [depthOf(shot, from), depthOf(shot, to)];
    return a * b < 0 ? [between(from, to, a / (a - b))] : [];
  });
}

/** Where in the path a new point goes: between two others if it is on the line, and otherwise at the end. */
export function placeInPath(press: Press): { index: number; point: Vec } {
  const { view, shot, start, reach } = press;
  const line = shot.line ?? centreline(view, shot.space);
  const point = toWorld(shot, start);
  if (typeof line === "string") return { index: view.path.length, point };
  const before = (y: number): number => line.distances().filter((each) => each < y).length;
  if (shot.line) return { index: before(toPlane(shot, start)[1]), point };
  // In a slab, a press over another slice's point carries the path on, although the line is in view there.
  const orSlab = pressedPoint(press, true) < 0;
  const onLine = [
    ...line.points().filter((each) => inSlice(shot, each, orSlab)),
    ...crossings(shot, line.points()),
  ];
  const places = onLine.map((each) => toPane(shot, each));
  const found = onLine[nearest(places, start, reach / 2)];
  return found ? { index: before(line.toPlane(found)[1]), point: found } : { index: view.path.length, point };
}
