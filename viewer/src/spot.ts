// The point that the status bar describes. In a pane it is the one that the pixel under the pointer was cut at,
// rounded as the cut rounds, since a plane often lies just between two layers of a coarser label scan.

import type { SliceRequest } from "./api";
import { planeOfLabels } from "./label_request";
import { EXACT } from "./quality";
import { toFixedPoint } from "./preview";
import { toWorld, type Point, type Shot } from "./shot";
import type { Space } from "./space";
import { along, type Vec } from "./vector";

export interface Spot {
  point: Vec;
  labelVoxel: Vec | null; // Null outside the label scan, or without one.
}

function sampled({ origin, u, v }: SliceRequest, [column, row]: Point): Vec {
  return along(along(toFixedPoint(origin), toFixedPoint(u), column), toFixedPoint(v), row);
}

export function spotInWorld(point: Vec, labels: Space | null): Spot {
  return { point, labelVoxel: labels?.nearestVoxel(toFixedPoint(labels.toVoxel(point))) ?? null };
}

export function spotInPane(shot: Shot, at: Point, labels: Space | null): Spot {
  const request = shot.qualities[EXACT];
  const [across, down] = [shot.size[0] / request.viewport[0], shot.size[1] / request.viewport[1]];
  const pixel: Point = [Math.floor(at[0] / across), Math.floor(at[1] / down)];
  const point = toWorld(shot, [(pixel[0] + 0.5) * across, (pixel[1] + 0.5) * down]);
  if ("path" in request || !labels) return spotInWorld(point, labels);
  const cut = planeOfLabels(request, { image: shot.space, labels });
  return { point, labelVoxel: labels.nearestVoxel(sampled(cut, pixel)) };
}
