// How deep in a slab lies what one of its pixels shows. A path that is traced on a MIP would otherwise be flat.

import { MAX_SIDE, readSlice, type SliceRequest } from "./api";
import { depthOf, type Shot } from "./shot";
import { along, length, scale, type Vec } from "./vector";
import { normalOf } from "./view";
import { ARRAYS } from "./worker/merger";

const AIM_PIXELS = 2; // A click may miss a thin vessel by so much.
const SAMPLES_PER_VOXEL = 2;
const RANGES = {
  uint8: [0, 255],
  rgb8: [0, 255],
  int16: [-32_768, 32_767],
  uint16: [0, 65_535],
  uint32: [0, 2 ** 32 - 1],
  uint64: [0, 0], // It has no slabs.
  float32: ["nan", "nan"],
} as const;

/**
 * The middle of the highest peak, as an index with a fraction: the run of samples that are over half way from the
 * median up to it. Of equal peaks, the one nearest to the middle counts. Null if all samples are alike. NaN is no sample.
 */
export function middleOfPeak(samples: number[]): number | null {
  const sorted = samples.filter(Number.isFinite).sort((a, b) => a - b);
  const [median = 0, top = 0] = [sorted[sorted.length >> 1], sorted.at(-1)];
  if (sorted.every((each) => each === top)) return null;
  const fromMiddle = (at: number): number => Math.abs(at - (samples.length - 1) / 2);
  const tops = [...samples.keys()].filter((at) => samples[at] === top);
  let first = tops.reduce((a, b) => (fromMiddle(b) < fromMiddle(a) ? b : a));
  let last = first;
  const high = (at: number): boolean => (samples[at] ?? NaN) >= (median + top) / 2;
  while (high(first - 1)) first--;
  while (high(last + 1)) last++;
  return (first + last) / 2;
}

/** The part of the line through `middle` that is in both the slab and the scan, as distances along the normal. */
function reach({ space, thickness }: Shot, middle: Vec, normal: Vec): [number, number] {
  const [at, rate] = [space.toVoxel(middle), space.directionToVoxels(normal)];
  let [from, to] = [-thickness / 2, thickness / 2];
  for (const i of [0, 1, 2] as const) {
    const ends = [-0.5, space.scan.dims[i] - 0.5].map(
      (edge) => (edge - at[i]) / (rate[i] || Number.MIN_VALUE),
    );
    [from, to] = [Math.max(from, Math.min(...ends)), Math.min(to, Math.max(...ends))];
  }
  return [from, to];
}

/** Moves a point along the normal of a MIP or MinIP, onto what the slab shows there. Null if nothing stands out. */
export async function findInSlab(
  token: string,
  shot: Shot,
  point: Vec,
  frame: Pick<SliceRequest, "time" | "channel">,
): Promise<Vec | null> {
  const { space, slab, right, down } = shot;
  const normal = normalOf(shot);
  const middle = along(point, normal, -depthOf(shot, point));
  const [from, to] = reach(shot, middle, normal);
  if (!(from < to)) return null;
  const count = (far: number, way: Vec): number =>
    Math.ceil(far * SAMPLES_PER_VOXEL * length(space.directionToVoxels(way)));
  const rows = Math.min(MAX_SIDE, count(to - from, normal));
  const [step, aim] = [(to - from) / rows, AIM_PIXELS * shot.pitch];
  const side = Math.min(16, count(aim, right));
  // Each row is one depth: its pixels go across the pane, and its slab goes down the pane.
  const request: SliceRequest = {
    origin: space.toVoxel(along(along(middle, normal, from + step / 2), right, -aim)),
    u: space.directionToVoxels(scale(right, aim / side)),
    v: space.directionToVoxels(scale(normal, step)),
    viewport: [2 * side + 1, rows],
    interp: "nearest",
    level: 0,
    slab,
    ...frame,
  };
  const layers = { samples: 2 * side + 1, w: space.directionToVoxels(scale(down, aim / side)) };
  const sign = Math.sign(space.scan.slope) * (slab === "min" ? -1 : 1);
  const fill = RANGES[space.scan.type][sign > 0 ? 0 : 1]; // So what lies beside the scan never stands out.
  const pixels = new ARRAYS[space.scan.type](
    await readSlice(token, space.scan, { ...request, ...layers, fill }),
  );
  const width = pixels.length / rows;
  const samples = Array.from({ length: rows }, (_, row) =>
    Math.max(
      ...Array.from(pixels.subarray(row * width, (row + 1) * width), (x) => sign * x).filter(Number.isFinite),
    ),
  );
  const peak = middleOfPeak(samples);
  return peak === null ? null : along(middle, normal, from + (peak + 0.5) * step);
}
