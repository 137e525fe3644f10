// Where a scan's voxels lie in the world. The world is LPS millimetres if the scan has an affine,
// millimetres along the voxel axes if it has only a spacing, and otherwise voxels.

import type { Scan } from "./api";
import { AXES, add, along, clamp, cross, dot, largest, scale, subtract, unit, vec, type Vec } from "./vector";

type Matrix = readonly [Vec, Vec, Vec]; // Rows.

const apply = (matrix: Matrix, a: Vec): Vec => vec((i) => dot(matrix[i], a));

function invert([a, b, c]: Matrix): Matrix {
  const columns = [cross(b, c), cross(c, a), cross(a, b)] as const;
  const row = (i: 0 | 1 | 2): Vec => vec((j) => columns[j][i] / dot(a, columns[0]));
  return [row(0), row(1), row(2)];
}

function linearPart({ affine, spacing_mm }: Scan): Matrix {
  const row = (i: 0 | 1 | 2): Vec => vec((j) => affine?.[i][j] ?? (i === j ? (spacing_mm?.[i] ?? 1) : 0));
  return [row(0), row(1), row(2)];
}

const MICROSCOPIC_MM = 5; // Positions in a smaller scan are given in micrometres.

const PATIENT_LETTERS = [
  ["R", "L"],
  ["A", "P"],
  ["I", "S"],
] as const;

export class Space {
  readonly oriented: boolean;
  readonly unit: "mm" | "voxels";
  /** The corners of the world box that holds every voxel centre. */
  readonly low: Vec;
  readonly high: Vec;
  /** The lengths of a voxel's sides. */
  readonly spacing: Vec;
  private readonly forward: Matrix;
  private readonly backward: Matrix;
  private readonly offset: Vec;

  constructor(readonly scan: Scan) {
    this.oriented = scan.affine !== null;
    this.unit = (scan.affine ?? scan.spacing_mm) ? "mm" : "voxels";
    this.forward = linearPart(scan);
    this.backward = invert(this.forward);
    this.spacing = vec((j) => Math.hypot(...this.forward.map((row) => row[j])));
    this.offset = vec((i) => scan.affine?.[i][3] ?? scan.origin_mm?.[i] ?? 0);
    const corners = [0, 1, 2, 3, 4, 5, 6, 7].map((bits) =>
      this.toWorld(vec((i) => ((bits >> i) & 1) * (scan.dims[i] - 1))),
    );
    this.low = vec((i) => Math.min(...corners.map((corner) => corner[i])));
    this.high = vec((i) => Math.max(...corners.map((corner) => corner[i])));
  }

  toWorld(voxel: Vec): Vec {
    return add(apply(this.forward, voxel), this.offset);
  }

  toVoxel(point: Vec): Vec {
    return this.directionToVoxels(subtract(point, this.offset));
  }

  directionToVoxels(direction: Vec): Vec {
    return apply(this.backward, direction);
  }

  /** From one voxel to the next on each axis. */
  steps(): Vec[] {
    return AXES.map((axis) => vec((i) => this.forward[i][axis]));
  }

  /** How many full-resolution voxels one voxel of a level spans on each axis. */
  levelFactors(level: number): Vec {
    const halved = Array.from({ length: level }, (_, done) => this.scan.halved_axes?.[done] ?? "xyz");
    return vec((i) => 2 ** halved.filter((axes) => axes.includes("xyz".charAt(i))).length);
  }

  /** The distance along `direction` that crosses one layer of voxels. */
  step(direction: Vec): number {
    return 1 / largest(this.directionToVoxels(direction));
  }

  /** The length of a square that holds the whole scan along any world axis. */
  span(): number {
    return largest(subtract(this.high, this.low)) + this.step([1, 0, 0]);
  }

  centre(): Vec {
    return scale(add(this.low, this.high), 0.5);
  }

  middleVoxel(): Vec {
    return this.toWorld(vec((i) => Math.floor(this.scan.dims[i] / 2)));
  }

  confine(point: Vec): Vec {
    return vec((i) => clamp(point[i], this.low[i], this.high[i]));
  }

  /** The index of the voxel that holds `point`, or null outside the scan. */
  voxelAt(point: Vec): Vec | null {
    return this.nearestVoxel(this.toVoxel(point));
  }

  /** The same for a place that is given in voxels. */
  nearestVoxel(voxel: Vec): Vec | null {
    const index = vec((i) => Math.floor(voxel[i] + 0.5));
    return AXES.every((i) => index[i] >= 0 && index[i] < this.scan.dims[i]) ? index : null;
  }

  /** The unit normal of the layers across z, which for a series of images are the images. */
  stackNormal(): Vec {
    return unit(this.backward[2]);
  }

  /** The voxel axis whose layers are parallel to planes with this normal, if there is one. */
  layerAxis(normal: Vec): 0 | 1 | 2 | undefined {
    return AXES.find((i) => Math.abs(dot(unit(this.backward[i]), normal)) > 1 - 1e-9);
  }

  /**
   * Moves a point along `normal` to the nearest stored layer, and then by whole layers, stopping at the
   * first and the last. Returns null if no layers lie at right angles to `normal`.
   */
  onLayer(point: Vec, normal: Vec, layers = 0): Vec | null {
    const axis = this.layerAxis(normal);
    if (axis === undefined) return null;
    const [at, rate] = [this.toVoxel(point)[axis], this.directionToVoxels(normal)[axis]];
    const nearest = Math.floor(at + 0.5);
    // A plane outside the scan stays there until it is moved.
    const layer =
      layers === 0 ? nearest : clamp(nearest + layers * Math.sign(rate), 0, this.scan.dims[axis] - 1);
    return along(point, normal, (layer - at) / rate);
  }

  /** Where a direction points, main component first: "L", "AS", or "+x" with no orientation. */
  letters(direction: Vec): string {
    return AXES.filter((i) => Math.abs(direction[i]) > 0.25)
      .sort((a, b) => Math.abs(direction[b]) - Math.abs(direction[a]))
      .map((i) => this.letter(i, direction[i]))
      .join("");
  }

  /** Some of a point's coordinates as a reader says them: "L 12.5   P 3.0 mm". */
  position(point: Vec, axes: readonly (0 | 1 | 2)[] = AXES): string {
    const microscopic = this.unit === "mm" && this.span() < MICROSCOPIC_MM;
    const factor = microscopic ? 1000 : 1;
    // No two layers may read the same.
    const finest = Math.min(this.span() / 1000, ...this.spacing.map((side) => side / 2));
    const digits = clamp(-Math.floor(Math.log10(finest * factor)), 1, 12);
    const coordinates = axes.map((axis) => {
      const value = point[axis] * factor;
      if (!this.oriented) return `${"xyz".charAt(axis)} ${value.toFixed(digits)}`;
      return `${this.letter(axis, value)} ${Math.abs(value).toFixed(digits)}`;
    });
    return `${coordinates.join("   ")} ${microscopic ? "µm" : this.unit}`;
  }

  private letter(axis: 0 | 1 | 2, sign: number): string {
    if (this.oriented) return PATIENT_LETTERS[axis][sign < 0 ? 0 : 1];
    return (sign < 0 ? "−" : "+") + "xyz".charAt(axis);
  }
}
