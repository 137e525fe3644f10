// A PET's standardised uptake values. The factor was computed at ingest, and this only reads it.

import type { Scan } from "./api";

/** SUVs are first shown from 0 to this, so that a shade means the same in every study. */
export const SUV_RANGE = 6;
const NUMBER = /^(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;

export const isPet = ({ attributes }: Scan): boolean =>
  attributes.modality === "PT" || "suv_factor" in attributes;

/** From real values to SUV. A tag may have put any text in its place. */
export function suvFactor({ attributes: { suv_factor = "" }, labels }: Scan): number | null {
  const factor = NUMBER.test(suv_factor) && !labels ? Number(suv_factor) : 0;
  return factor > 0 && Number.isFinite(factor) ? factor : null;
}

/** What the SUV rests on, or why there is none. It is empty unless the scan is a PET. */
export function suvNote(scan: Scan): string {
  if (!isPet(scan) || scan.labels) return "";
  const { suv_factor, suv_basis, suv_missing } = scan.attributes;
  if (suvFactor(scan)) return `SUV by body weight: ${suv_basis ?? "from the tag suv_factor"}`;
  if (suv_factor !== undefined) return "No SUV: its suv_factor is not a positive number";
  return `No SUV: ${suv_missing ?? "it was stored without weight, dose and time; ingest its DICOM files again"}`;
}
