// Which marks a pane shows, and how to bring one into view.

import { chooseChannel, channelCount, timePoints } from "../frames";
import { inSlice, lastInPane, toPane, type Point, type Shot } from "../shot";
import type { Space } from "../space";
import { along, dot, length, scale, subtract, unit, type Vec } from "../vector";
import { PANES, normalOf, planePoint, squared, type Basis, type PaneName, type View } from "../view";
import { areaOf, centreOf, pointOf, type Mark } from "./mark";

const MAX_SLOPE = 1e-3;
const FLAT = 1e-6;

const liesFlat = (points: readonly Vec[], normal: Vec, slope: number): boolean =>
  points.every((point) => {
    const line = subtract(point, points[0] ?? point);
    return Math.abs(dot(line, normal)) <= slope * length(line);
  });

/** Whether the points lie flat in the slice, so that they are drawn at their true distances. */
export function holds(shot: Shot, points: readonly Vec[]): boolean {
  return !shot.line && inSlice(shot, points[0] ?? shot.middle) && liesFlat(points, normalOf(shot), MAX_SLOPE);
}

/** Where it is drawn. A region's first corner is repeated at the end. */
export function outlineOf(shot: Shot, mark: Mark): Point[] {
  return (mark.kind === "region" ? [...mark.points, pointOf(mark, 0)] : mark.points).map((point) =>
    toPane(shot, point),
  );
}

export const isInside = ({ size }: Shot, at: Point): boolean =>
  at[0] >= 0 && at[1] >= 0 && at[0] < size[0] && at[1] < size[1];

const isOfTime = ({ qualities }: Shot, { time }: Mark): boolean =>
  time === undefined || time === (qualities[0].time ?? 0);

/** Whether any of it can be seen in the pane. */
export function shows(shot: Shot, mark: Mark): boolean {
  if (!isOfTime(shot, mark) || !holds(shot, mark.points)) return false;
  if (isInside(shot, toPane(shot, pointOf(mark, 0)))) return true;
  return outlineOf(shot, mark).some((at, i, all) => lastInPane(all[i - 1] ?? at, at, shot.size) !== null);
}

/** The first points of a list's marks, side by side. Thousands are searched for each pane's picture. */
const firstPoints = new WeakMap<Mark[], Float64Array>();

/** Those whose first points are in the slice, at its time. The list must never change. */
export function inPlane(shot: Shot, marks: Mark[]): Mark[] {
  const firsts = firstPoints.get(marks) ?? Float64Array.from(marks.flatMap((mark) => pointOf(mark, 0)));
  firstPoints.set(marks, firsts);
  const normal = normalOf(shot);
  const [[x, y, z], depth, reach] = [normal, dot(shot.middle, normal), shot.space.step(normal) / 2];
  const near = (_: Mark, i: number): boolean =>
    Math.abs(
      x * (firsts[3 * i] ?? 0) + y * (firsts[3 * i + 1] ?? 0) + z * (firsts[3 * i + 2] ?? 0) - depth,
    ) <= reach;
  return shot.line ? [] : marks.filter(near).filter((mark) => isOfTime(shot, mark));
}

/** The nearest to `basis` whose plane is parallel to the mark. */
function turnedTo({ right, down }: Basis, mark: Mark): Basis {
  const without = (direction: Vec, removed: Vec): Vec => along(direction, removed, -dot(direction, removed));
  const [area, line] = [areaOf(mark), subtract(pointOf(mark, 1), pointOf(mark, 0))];
  if (length(area) > FLAT * length(line) ** 2) {
    const [a, b] = [without(right, unit(area)), without(down, unit(area))];
    // One side may be at right angles to the mark's plane, and the old normal then takes its place.
    const spare = without(normalOf({ right, down }), unit(area));
    return length(a) < FLAT ? squared(spare, b) : squared(a, length(without(b, unit(a))) < FLAT ? spare : b);
  }
  // The side of the pane that is nearer to the line's direction is laid along it.
  const [across, downwards] = [dot(line, right), dot(line, down)];
  const side = (sign: number): Vec => scale(unit(line), sign < 0 ? -1 : 1);
  return Math.abs(across) >= Math.abs(downwards)
    ? squared(side(across), down)
    : squared(without(right, unit(line)), side(downwards));
}

/** Moves the planes so that one holds the mark, and returns its pane. The oblique plane turns only if it must. */
export function goTo(view: View, space: Space, mark: Mark): PaneName {
  view.cursor = centreOf(mark);
  const { time = view.time, channel = view.channel } = mark;
  if (time < timePoints(space.scan)) view.time = time;
  if (channel !== view.channel && channel < channelCount(space.scan))
    chooseChannel(view, space.scan, channel);
  const parallel = PANES.filter((pane) => liesFlat(mark.points, normalOf(view.cameras[pane]), FLAT));
  const passesThrough = (pane: PaneName): boolean => {
    const normal = normalOf(view.cameras[pane]);
    return (
      Math.abs(dot(subtract(planePoint(view, space, pane), view.cursor), normal)) <= FLAT * space.step(normal)
    );
  };
  const pane = parallel.find((each) => each === view.only) ?? parallel.find(passesThrough) ?? parallel[0];
  const camera = view.cameras[pane ?? "oblique"];
  if (!pane) Object.assign(camera, turnedTo(camera, mark));
  const aside = (point: Vec): number =>
    Math.max(
      ...[camera.right, camera.down].map((side) => Math.abs(dot(subtract(point, camera.centre), side))),
    );
  if (mark.points.some((point) => aside(point) > space.span() / camera.zoom / 2)) camera.centre = view.cursor;
  view.only &&= pane ?? "oblique";
  if ((pane ?? "oblique") === "oblique") view.volume = null; // The 3-D pane takes its place, and shows no marks.
  return pane ?? "oblique";
}
