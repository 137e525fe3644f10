// The previews that scrolling a pane leads to, described so that the worker can ask for any of them.

import type { SliceRequest } from "./api";
import type { Plan } from "./quality";
import { toFixedPoint } from "./preview";
import { AXES, add, along, cross, dot, largest, length, subtract, vec, type Vec } from "./vector";

export interface Stack {
  key: string; // The same from each of its slices.
  index: number; // Of the slice in view.
  count: number;
  /** Slice i is `first`, moved by i times `step`, rounded to the cut's fixed point, and moved by `offset`. */
  first: SliceRequest;
  step: Vec;
  offset: Vec;
  whole: boolean; // Its slices are whole stored layers, of which a pane's preview is a rectangle.
  eager: boolean; // It is loaded before the reader has scrolled it.
}

const MAX_WHOLE_VOXELS = 1 << 20;
const MAX_PIXELS = 1 << 21;
const MAX_SAMPLES = 1 << 24;
const HAIR = 1e-6;

export function sliceOf({ first, step, offset }: Stack, index: number): SliceRequest {
  return { ...first, origin: add(toFixedPoint(along(first.origin, step, index)), offset) };
}

function keyed(stack: Omit<Stack, "key">): Stack | null {
  const { first, step, offset, index, count } = stack;
  const rough = (a: Vec): Vec => vec((i) => Math.round(a[i] * 1009)); // Rounding errors must not change the key.
  const key = JSON.stringify([{ ...first, origin: rough(add(first.origin, offset)) }, rough(step)]);
  return index >= 0 && index < count ? { ...stack, key } : null;
}

/**
 * `request` is the pane's slice before rounding, with so many `planes`, and one notch of the wheel moves it by
 * `step`. Returns null where slices cost the cluster too much to be cut in their hundreds on a guess.
 */
export function planStack(
  request: SliceRequest,
  planes: number,
  step: Vec,
  plan: Plan,
  dims: Vec,
): Stack | null {
  const [exact, preview] = plan.qualities;
  if ("path" in preview) return null;
  const across = cross(preview.u, preview.v);
  const axis = AXES.find((i) => Math.abs(across[i]) > (1 - HAIR * HAIR) * length(across));
  const face = [dot(dims, preview.u), dot(dims, preview.v)] as const;
  if (plan.stored && axis !== undefined && face[0] * face[1] <= MAX_WHOLE_VOXELS) {
    const first: SliceRequest = { ...preview, origin: [0, 0, 0], viewport: face };
    const place = { index: preview.origin[axis], count: dims[axis] };
    return keyed({
      ...place,
      first,
      step: vec((i) => Number(i === axis)),
      offset: [0, 0, 0],
      whole: true,
      eager: true,
    });
  }

  const pixels = preview.viewport[0] * preview.viewport[1];
  // In a sheared scan, the box of voxels under the pane is another in each layer.
  const drifts =
    preview !== exact && preview.origin.every(Number.isInteger) && length(step) > largest(step) + HAIR * HAIR;
  if (pixels > MAX_PIXELS || pixels * planes > MAX_SAMPLES || drifts) return null;
  const stepsTo = (sign: number): number => {
    const corner = vec((i) => (sign * across[i] * dot(across, step) > 0 ? dims[i] - 1 : 0));
    return Math.floor((sign * dot(subtract(corner, request.origin), across)) / dot(step, across) + HAIR);
  };
  const index = stepsTo(-1);
  return keyed({
    index,
    count: index + 1 + stepsTo(1),
    first: { ...preview, origin: along(request.origin, step, -index) },
    step,
    offset: subtract(preview.origin, toFixedPoint(request.origin)),
    whole: false,
    eager: axis !== undefined && !request.slab,
  });
}
