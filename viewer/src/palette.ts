// The colours of an overlay. Only a scan that says it holds labels gets a colour for each id. Any other may be a PET
// or a dose, so its colours rise with its values.

import type { Scan } from "./api";
import { clamp } from "./vector";
import { defaultWindow, type View } from "./view";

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

/** From dark red to yellow, for a share from 0 to 1. White would look like the image's own greys. */
export function heatColour(share: number): number {
  const channel = (level: number): number => Math.round(255 * clamp(level, 0, 1));
  return channel(0.45 + 1.6 * share) | (channel(1.4 * share - 0.4) << 8);
}

/**
 * The real values at the two ends of the colours. A scan's own window leaves out its faintest and its brightest
 * voxels, so the range starts at zero and goes twice as far, and a hot spot differs from ordinary tissue.
 */
export function heatRange(scan: Scan, chosen: View["heat"]): [number, number] {
  const { centre, width } = defaultWindow(scan);
  const from = Math.min(0, centre - width / 2);
  return chosen ?? [from, from + 2 * (centre + width / 2 - from)];
}

/** From a stored value to its colour, or to null where the image is left as it is. */
export function overlayColours(scan: Scan, heat: View["heat"]): (stored: number) => number | null {
  const [from, to] = heatRange(scan, heat);
  return (stored) => {
    const value = scan.labels ? labelId(scan, stored) : stored * scan.slope + scan.intercept;
    if (!value) return null;
    if (scan.labels) return labelColour(value);
    return value > from ? heatColour((value - from) / (to - from)) : null;
  };
}

export const cssColour = (colour: number): string =>
  `rgb(${colour & 255} ${(colour >> 8) & 255} ${colour >> 16})`;
