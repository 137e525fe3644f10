// A region is the disc that has a ruler for its diameter. Its figures come from a slice of its own, of the nearest
// voxels at full resolution, since the picture is interpolated and may be coarser.

import type { Scan } from "./api";
import type { Space } from "./space";
import { short } from "./text";
import { add, along, cross, length, scale, subtract, unit, type Vec } from "./vector";

const MOST_SAMPLES_ACROSS = 1024;
const RETRY_MS = 2000;
const ARRAYS = {
  uint8: Uint8Array,
  int16: Int16Array,
  uint16: Uint16Array,
  uint32: Uint32Array,
  float32: Float32Array,
};

/** A square of samples round the disc, in voxels. */
interface Lattice {
  origin: Vec;
  u: Vec;
  v: Vec;
  side: number;
}

function latticeOf(space: Space, [from, to]: readonly [Vec, Vec], normal: Vec): Lattice {
  const diameter = subtract(to, from);
  const finest = Math.min(...space.steps().map(length));
  const side = Math.min(Math.ceil((2 * length(diameter)) / finest), MOST_SAMPLES_ACROSS);
  const u = scale(diameter, 1 / side);
  const v = scale(unit(cross(normal, u)), length(u));
  const origin = space.toVoxel(along(scale(add(from, to), 0.5), add(u, v), (1 - side) / 2));
  return { origin, u: space.directionToVoxels(u), v: space.directionToVoxels(v), side };
}

function describe(scan: Scan, { origin, u, v, side }: Lattice, pixels: ArrayLike<number>): string {
  const middle = (side - 1) / 2;
  let [count, mean, squares] = [0, 0, 0];
  for (let i = 0; i < pixels.length; i++) {
    const [column, row, value] = [i % side, Math.floor(i / side), pixels[i] ?? NaN];
    if (Math.hypot(column - middle, row - middle) > side / 2 || !Number.isFinite(value)) continue;
    const voxel = along(along(origin, u, column), v, row);
    if (voxel.some((at, axis) => at < -0.5 || at >= (scan.dims[axis] ?? 0) - 0.5)) continue;
    const change = value - mean;
    mean += change / ++count;
    squares += change * (value - mean);
  }
  if (count === 0) return "no values";
  const deviation = Math.sqrt(squares / count) * Math.abs(scan.slope);
  return `mean ${short(mean * scan.slope + scan.intercept, 4)} ± ${short(deviation, 3)} ${scan.unit ?? ""}`.trim();
}

/** It reads one region at a time, so a drag skips the sizes that pass meanwhile. */
class Regions {
  /** The viewers that are signed in, with their tokens. */
  readonly viewers = new Map<{ changed(): void }, string>();
  /** It rises whenever some figures have to be drawn again. */
  changes = 0;
  private readonly known = new WeakMap<object, { url: string; text: string }>();
  private reading = false;

  figures(space: Space, ruler: readonly [Vec, Vec], normal: Vec): string {
    const { name, version, type } = space.scan;
    if (type === "rgb8" || length(subtract(...ruler)) === 0) return "";
    const frames = space.scan as { time_points?: number; channels?: number };
    if ((frames.time_points ?? 1) * (frames.channels ?? 1) > 1) return "no mean with time points or channels";
    const lattice = latticeOf(space, ruler, normal);
    const { origin, u, v, side } = lattice;
    const fields = Object.entries({ origin, u, v, viewport: [side, side], interp: "nearest", version });
    const query = new URLSearchParams(fields.map(([key, value]) => [key, String(value)]));
    const url = `v1/scans/${encodeURIComponent(name)}/slice?${query.toString()}`;
    const known = this.known.get(ruler);
    if (known?.url === url) return known.text;
    if (!this.reading)
      void this.read(ruler, url, (bytes) => describe(space.scan, lattice, new ARRAYS[type](bytes)));
    return "…";
  }

  private changed(): void {
    this.changes++;
    for (const viewer of this.viewers.keys()) viewer.changed();
  }

  private async read(ruler: object, url: string, text: (bytes: ArrayBuffer) => string): Promise<void> {
    this.reading = true;
    try {
      const headers = { Authorization: `Bearer ${[...this.viewers.values()][0] ?? ""}` };
      const response = await fetch(url, { headers, signal: AbortSignal.timeout(15_000) });
      if (!response.ok) throw new Error(response.statusText);
      this.known.set(ruler, { url, text: text(await response.arrayBuffer()) });
    } catch {
      this.known.set(ruler, { url, text: "cannot be measured now" });
      setTimeout(() => {
        this.known.delete(ruler);
        this.changed();
      }, RETRY_MS);
    }
    this.reading = false;
    this.changed();
  }
}

export const regions = new Regions();
