// The 3-D pane's part of a view: how it starts, turns and is kept in a link.

import type { Scan } from "../api";
import type { Space } from "../space";
import { AXES, cross, rotate, scale, vec, type Vec } from "../vector";
import { squared, type Basis, type Camera, type Volume } from "../view";
import type { Preset } from "./look";

/** Where the eye can be put with one click: the patient's front, back, right, left, head and feet. */
export const SIDES: readonly Vec[] = [
  [0, -1, 0],
  [0, 1, 0],
  [-1, 0, 0],
  [1, 0, 0],
  [0, 0, 1],
  [0, 0, -1],
];

export const canRender = ({ type, dims }: Scan): boolean =>
  type !== "rgb8" && type !== "uint64" && Math.min(...dims) > 1;

/** The head is at the top, or else the front. */
export function seenFrom(side: Vec): Basis {
  const down: Vec = side[2] === 0 ? [0, 0, -1] : [0, 1, 0];
  return { right: cross(down, scale(side, -1)), down };
}

function presetFor({ unit, attributes }: Scan): Preset {
  return unit === "HU" ? "bone" : attributes.modality === "MR" ? "skin" : "maximum";
}

/** A patient is seen from the front, and a scan with no orientation as its slices are. */
export function initialVolume(space: Space): Volume {
  const basis = seenFrom(space.oriented ? [0, -1, 0] : [0, 0, -1]);
  const camera = { ...basis, centre: space.centre(), zoom: 1 };
  return { camera, preset: presetFor(space.scan), curve: null, cuts: [0, 0, 0, 0, 0, 0] };
}

/** The near side of the scan moves right and down, and spins clockwise, by so many radians. */
export function orbit(camera: Camera, across: number, down: number, round = 0): void {
  const turns = [
    [camera.down, across],
    [camera.right, -down],
    [cross(camera.right, camera.down), -round],
  ] as const;
  const turned = (direction: Vec): Vec => turns.reduce((a, [axis, by]) => rotate(a, axis, by), direction);
  Object.assign(camera, squared(turned(camera.right), turned(camera.down)));
}

/** Takes voxels off one face. The faces are numbered low x, high x, low y and so on. Two layers always remain. */
export function cut({ cuts }: Volume, { dims }: Scan, face: number, voxels: number): void {
  const most = (dims[face >> 1] ?? 0) - 2 - (cuts[face ^ 1] ?? 0);
  cuts[face] = Math.max(0, Math.min(Math.round(voxels), most));
}

export function clipBox({ cuts }: Volume, { dims }: Scan): { start: Vec; size: Vec } {
  const start = vec((i) => cuts[2 * i] ?? 0);
  return { start, size: vec((i) => dims[i] - start[i] - (cuts[2 * i + 1] ?? 0)) };
}

/** The twelve edges of the clip box, in the world. */
export function clipEdges(volume: Volume, space: Space): [Vec, Vec][] {
  const { start, size } = clipBox(volume, space.scan);
  const corner = (bits: number): Vec =>
    space.toWorld(vec((i) => start[i] + ((bits >> i) & 1) * (size[i] - 1)));
  return [0, 1, 2, 3, 4, 5, 6, 7].flatMap((bits) =>
    AXES.filter((i) => !(bits & (1 << i))).map((i): [Vec, Vec] => [corner(bits), corner(bits | (1 << i))]),
  );
}
