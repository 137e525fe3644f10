// The request that cuts a label scan at the very points at which another request cuts the image.

import type { AnyRequest, CurveRequest, SliceRequest } from "./api";
import { timePoints } from "./frames";
import type { Space } from "./space";
import { dot, subtract, vec, type Vec } from "./vector";
import { MergeError, type Merger } from "./worker/merger";

export interface Spaces {
  image: Space;
  labels: Space;
}

const moved = ({ image, labels }: Spaces, voxel: Vec): Vec => labels.toVoxel(image.toWorld(voxel));

/** An overlay has one time point, which serves for all of the image's, or as many as the image. */
export const timeOfLabels = (time: number | undefined, { scan }: Space): number | undefined =>
  timePoints(scan) > 1 ? time : undefined;

/** Labels are never blended. The levels of an overlay of values are averages, which dim a small hot spot. */
function sampling(
  { viewport, level, interp }: AnyRequest,
  { scan }: Space,
): Pick<AnyRequest, "viewport" | "interp" | "level"> {
  return scan.labels ? { viewport, interp: "nearest", level } : { viewport, interp, level: 0 };
}

/** The labels of a slab are its middle plane's. */
export function planeOfLabels(request: SliceRequest, spaces: Spaces): SliceRequest {
  const step = (voxels: Vec): Vec => subtract(moved(spaces, voxels), moved(spaces, [0, 0, 0]));
  const { origin, u, v } = request;
  return { ...sampling(request, spaces.labels), origin: moved(spaces, origin), u: step(u), v: step(v) };
}

/**
 * Where an angle of 0 points depends on the path's main axis, and on a diagonal each grid's rounding may choose
 * another. So the labels are turned by whatever brings their direction across onto the image's.
 */
export function curveOfLabels(request: CurveRequest, spaces: Spaces, merger: Merger): CurveRequest {
  const path = request.path.map((voxel) => moved(spaces, voxel));
  const curve = { ...request, ...sampling(request, spaces.labels), path };
  const across = (space: Space, points: Vec[], turn: number): Vec => {
    const stations = merger.trace(space.steps(), points, request.angle + turn);
    return vec((i) => stations[3 + i] ?? 0);
  };
  try {
    const wanted = across(spaces.image, request.path, 0);
    const share = (turn: number): number => dot(wanted, across(spaces.labels, path, turn));
    const degrees = (Math.atan2(share(90), share(0)) * 180) / Math.PI;
    return { ...curve, angle: request.angle + Number(degrees.toFixed(3)) };
  } catch (error) {
    if (error instanceof MergeError) return curve; // The gateway refuses it too, and says why.
    throw error;
  }
}
