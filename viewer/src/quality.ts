// The qualities in which a pane's slice can come.

import type { AnyRequest } from "./api";
import type { Vec } from "./vector";

/**
 * The slices that can stand for one view of a pane, best first: the exact one, a preview with at most one
 * pixel a voxel, and previews whose pixels are larger than that by each of COARSENINGS. Neighbours may be equal.
 */
export type Qualities = readonly [AnyRequest, AnyRequest, ...Coarse<AnyRequest>];
type Coarse<T> = readonly [T, T, T, T];
export type Quality = (typeof QUALITIES)[number];
export const QUALITIES = [0, 1, 2, 3, 4, 5] as const;
export const EXACT = 0;
export const PREVIEW = 1;
export const COARSENINGS = [2, 4, 6, 12] as const;

export function coarsened(by: (factor: number) => AnyRequest): Coarse<AnyRequest> {
  const [a, b, c, d] = COARSENINGS;
  return [by(a), by(b), by(c), by(d)];
}

export interface Plan {
  qualities: Qualities;
  /** If the preview is stored voxels that hold all that the exact slice samples, the size of their box. */
  stored: Vec | null;
}
