// The slices that stand in for a pane's exact one while the reader moves. None has more than one pixel a voxel.

import { MAX_SIDE, type SliceRequest } from "./api";
import { coarsened, type Plan } from "./quality";
import { AXES, along, clamp, cross, length, scale, vec, type Vec } from "./vector";

type Axis = (typeof AXES)[number];

const FIXED_POINT = 2 ** 24;
const HAIR = 1e-3; // In voxels.

/** Rounds as the cut will, so that a plane that is reached twice has the same numbers and is found in the cache. */
export const toFixedPoint = (a: Vec): Vec => vec((i) => Math.round(a[i] * FIXED_POINT) / FIXED_POINT);

function rounded(request: SliceRequest): SliceRequest {
  return {
    ...request,
    origin: toFixedPoint(request.origin),
    u: toFixedPoint(request.u),
    v: toFixedPoint(request.v),
  };
}

/** The same rectangle in pixels that are `across` and `down` times as large. */
function widened(request: SliceRequest, across: number, down: number): SliceRequest {
  const { origin, u, v, viewport } = request;
  return rounded({
    ...request,
    origin: along(along(origin, u, (across - 1) / 2), v, (down - 1) / 2),
    u: scale(u, across),
    v: scale(v, down),
    viewport: [Math.ceil(viewport[0] / across), Math.ceil(viewport[1] / down)],
  });
}

/** The least and the greatest coordinate of a request's pixels. */
function reach({ origin, u, v, viewport }: SliceRequest, axis: Axis): [number, number] {
  const [across, down] = [u[axis] * (viewport[0] - 1), v[axis] * (viewport[1] - 1)];
  const corners = [0, across, down, across + down].map((offset) => origin[axis] + offset);
  return [Math.min(...corners), Math.max(...corners)];
}

/** If a plane is a stored layer: the plane laid exactly on it, and the box of voxels that it samples. */
function storedLayer(
  request: SliceRequest,
  dims: Vec,
): { exact: SliceRequest; voxels: SliceRequest; size: Vec } | null {
  const layer = vec((i) => Math.round(request.origin[i]));
  const normal = AXES.find((i) => reach(request, i).every((at) => Math.abs(at - layer[i]) < HAIR));
  if (normal === undefined || Math.abs(cross(request.u, request.v)[normal]) === 0) return null;
  const laid = (a: Vec, value: number): Vec => vec((i) => (i === normal ? value : a[i]));
  const { origin, u, v } = request;
  const exact = { ...request, origin: laid(origin, layer[normal]), u: laid(u, 0), v: laid(v, 0) };
  const first = vec((i) => Math.max(0, Math.floor(reach(exact, i)[0])));
  const size = vec((i) => Math.min(dims[i] - 1, Math.ceil(reach(exact, i)[1])) - first[i] + 1);
  if (Math.min(...size) < 1 || Math.max(...size) > MAX_SIDE) return null;
  const [a, b] = AXES.filter((i) => i !== normal) as [Axis, Axis];
  const step = (axis: Axis): Vec => vec((i) => Number(i === axis));
  return {
    exact,
    voxels: { ...exact, origin: first, u: step(a), v: step(b), viewport: [size[a], size[b]] },
    size,
  };
}

const pixels = ({ viewport }: SliceRequest): number => viewport[0] * viewport[1];

/** `mayCoarsen` allows previews with less than one pixel a voxel. */
export function planQualities(request: SliceRequest, dims: Vec, mayCoarsen: boolean): Plan {
  let exact = rounded(request);
  let preview = exact;
  let stored: Vec | null = null;
  const [across, down] = [exact.u, exact.v].map((side) => Math.max(1, 1 / length(side))) as [number, number];
  // Where slices are thick, u and v can be far from square in voxels, and cover less than their lengths suggest.
  const skew = Math.max(1, 1 / Math.sqrt(length(cross(exact.u, exact.v)) * across * down));
  if (across * down * skew > 1 + HAIR) {
    const layer = storedLayer(exact, dims);
    if (layer && pixels(layer.voxels) <= pixels(exact)) {
      [exact, preview] = [layer.exact, layer.voxels];
      // Pixels as large as these voxels would let an automatic level merge layers that are finer.
      if (!exact.slab)
        [exact, preview, stored] = [{ ...exact, level: 0 }, { ...preview, level: 0 }, layer.size];
    } else {
      const [width, height] = exact.viewport;
      preview = widened(exact, clamp(across * skew, 1, width), clamp(down * skew, 1, height));
    }
  }
  const coarse = coarsened((factor) => (mayCoarsen ? widened(preview, factor, factor) : preview));
  return { qualities: [exact, preview, ...coarse], stored };
}
