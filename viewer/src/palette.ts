// The colours of an overlay. Only a scan that says it holds labels gets a colour for each id. Any other may be a PET
// or a dose, so its colours rise with its values.

import type { Scan } from "./api";
import { SHADES, colourMapOf, shadesOf } from "./colour_maps";
import { labelId, type Stored } from "./label_ids";
import { SUV_RANGE, suvFactor } from "./suv";
import { defaultWindow, type View } from "./view";

const GOLDEN = 0.6180339887498949; // Hues this far apart stay distinct for neighbouring ids.
const OPAQUE = 0xff000000;
const PRIME = 2n ** 32n - 5n; // Every bit of an id counts in its remainder.

/** As 0xBBGGRR. Without a colour in the scan's table, it depends on the id alone. */
export function labelColour(scan: Scan, label: Stored): number {
  const rgb = parseInt(scan.label_table?.[String(label)]?.colour?.slice(1) ?? "", 16);
  if (rgb >= 0) return (rgb >> 16) | (rgb & 0xff00) | ((rgb & 255) << 16);
  const id = typeof label === "bigint" ? Number(label % PRIME) : label;
  const hue = 6 * ((Math.abs(id) * GOLDEN) % 1);
  const top = [255, 215, 235][Math.abs(Math.round(id)) % 3] ?? 255;
  const channel = (turn: number): number => {
    const at = (hue + turn) % 6;
    return Math.round(top * (1 - 0.85 * Math.max(0, Math.min(at, 4 - at, 1))));
  };
  return channel(5) | (channel(3) << 8) | (channel(1) << 16);
}

/** What the reader has chosen for an overlay of values. Null leaves it to the scan. */
export type Tint = Pick<View, "heat" | "colourMap">;

/**
 * The real values at the two ends of the colours. A scan's own window leaves out its faintest and its brightest
 * voxels, so the range starts at zero and goes twice as far, and a hot spot differs from ordinary tissue.
 */
export function heatRange(scan: Scan, chosen: View["heat"]): [number, number] {
  const { centre, width } = defaultWindow(scan);
  const [from, factor] = [Math.min(0, centre - width / 2), suvFactor(scan)];
  return chosen ?? (factor ? [0, SUV_RANGE / factor] : [from, from + 2 * (centre + width / 2 - from)]);
}

/** From a stored value to its colour as 0xAABBGGRR, or to null where the image is left as it is. */
export function overlayColours(scan: Scan, { heat, colourMap }: Tint): (stored: Stored) => number | null {
  if (scan.labels) {
    return (stored) => {
      const id = labelId(scan, stored);
      return id ? labelColour(scan, id) | OPAQUE : null;
    };
  }
  const [from, to] = heatRange(scan, heat);
  const shades = shadesOf(colourMapOf(scan, colourMap));
  return (stored) => {
    const value = Number(stored) * scan.slope + scan.intercept;
    const shade = Math.round(Math.min(1, (value - from) / (to - from)) * (SHADES - 1));
    return value && value > from ? (shades[shade] ?? null) : null;
  };
}

export const cssColour = (colour: number): string =>
  `rgb(${colour & 255} ${(colour >> 8) & 255} ${(colour >> 16) & 255})`;
