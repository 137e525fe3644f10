// Which scan of a patient belongs over or under another.

import type { Scan } from "./api";
import { shareAFrame } from "./pairing";
import { kinship } from "./patients";
import { Space } from "./space";
import { suvFactor } from "./suv";

export interface Fusion {
  under: Scan;
  over: Scan;
}

const FUNCTIONAL: Partial<Record<string, string>> = { PT: "PET", NM: "SPECT", RTDOSE: "dose" };
const ANATOMICAL: Partial<Record<string, string>> = { CT: "CT", MR: "MR" };

const kindIn = (kinds: typeof FUNCTIONAL, { attributes, labels, type, dims }: Scan): string | undefined =>
  labels || type === "rgb8" || dims[2] === 1 ? undefined : kinds[attributes.modality ?? ""];

export const kindOf = (scan: Scan): string => kindIn({ ...FUNCTIONAL, ...ANATOMICAL }, scan) ?? "";

/**
 * The scan with its best partner among `scans`, which must be of the same patient and frame of reference. A PET
 * with SUVs goes before one that is not corrected, and then the one with most voxels goes first.
 */
export function fusionFor(scan: Scan, scans: Scan[]): Fusion | undefined {
  const over = kindIn(FUNCTIONAL, scan) !== undefined;
  if (!kindOf(scan)) return undefined;
  const fits = (other: Scan): boolean =>
    kindIn(over ? ANATOMICAL : FUNCTIONAL, other) !== undefined &&
    !kinship(scan, other).doubt &&
    shareAFrame(new Space(scan), new Space(other));
  const voxels = ({ dims }: Scan): number => dims[0] * dims[1] * dims[2];
  const measured = (each: Scan): number => Number(suvFactor(each) !== null);
  const [best] = scans.filter(fits).sort((a, b) => measured(b) - measured(a) || voxels(b) - voxels(a));
  return best && (over ? { under: best, over: scan } : { under: scan, over: best });
}
