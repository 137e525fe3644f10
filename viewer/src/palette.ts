// Each label's id, and its colour, which depends on that alone.

import type { Scan } from "./api";

const GOLDEN = 0.6180339887498949; // Hues this far apart stay distinct for neighbouring ids.

const MOST_OFF = 0.05; // As in statistics.

/** A writer that scales a mask into 8 or 16 bits leaves each label a little off its number. */
export function labelId({ type, slope, intercept }: Scan, stored: number): number {
  const real = stored * slope + intercept;
  const rounding = type === "float32" ? 0 : Math.min(MOST_OFF, 0.51 * Math.abs(slope));
  return Math.abs(real - Math.round(real)) <= rounding ? Math.round(real) : real;
}

/** As 0xBBGGRR. */
export function labelColour(id: number): number {
  const hue = 6 * ((Math.abs(id) * GOLDEN) % 1);
  const top = [255, 215, 235][Math.abs(Math.round(id)) % 3] ?? 255;
  const channel = (turn: number): number => {
    const at = (hue + turn) % 6;
    return Math.round(top * (1 - 0.85 * Math.max(0, Math.min(at, 4 - at, 1))));
  };
  return channel(5) | (channel(3) << 8) | (channel(1) << 16);
}
