// From a pixel to the id and the name of its label.

import type { Scan } from "./api";

const MOST_OFF = 0.05; // As in statistics.

/** A number cannot hold every id of uint64. */
export type Stored = number | bigint;

/** Pixel `at` of a scan that is not of colours. */
export function storedAt({ type }: Scan, pixels: ArrayLike<number>, at = 0): Stored {
  if (type !== "uint64") return pixels[at] ?? NaN;
  return (BigInt(pixels[2 * at + 1] ?? 0) << 32n) | BigInt(pixels[2 * at] ?? 0);
}

/** A writer that scales a mask into 8 or 16 bits leaves each label a little off its number. */
export function labelId({ type, slope, intercept }: Scan, stored: Stored): Stored {
  if (typeof stored === "bigint") return stored;
  const real = stored * slope + intercept;
  const rounding = type === "float32" ? 0 : Math.min(MOST_OFF, 0.51 * Math.abs(slope));
  return Math.abs(real - Math.round(real)) <= rounding ? Math.round(real) : real;
}

export const labelName = (scan: Scan, id: Stored): string => scan.label_table?.[String(id)]?.name ?? "";
