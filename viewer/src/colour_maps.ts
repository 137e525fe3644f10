// The colour maps of an overlay of values.

import type { Scan } from "./api";
import { onCurve } from "./curve";
import { isPet } from "./suv";

type Stop = readonly [share: number, red: number, green: number, blue: number, opacity: number];

/** Straight lines join the stops. None ends in white, which would look like the image's own greys. */
// prettier-ignore
export const COLOUR_MAPS = {
  heat: { name: "Heat", stops: [[0, 0.45, 0, 0, 1], [0.29, 0.91, 0, 0, 1], [0.34, 1, 0.08, 0, 1], [1, 1, 1, 0, 1]] },
  glow: { name: "Glow", stops: [[0, 0.3, 0, 0.2, 0], [0.25, 0.75, 0.05, 0.1, 0.8], [0.6, 1, 0.5, 0, 1], [1, 1, 1, 0.2, 1]] },
  spectrum: { name: "Spectrum", stops: [[0, 0, 0, 0.6, 0], [0.2, 0, 0.3, 1, 1], [0.45, 0, 0.9, 0.3, 1], [0.7, 1, 1, 0, 1], [1, 1, 0, 0, 1]] },
  ice: { name: "Ice", stops: [[0, 0, 0, 0.4, 0], [0.3, 0, 0.25, 1, 0.9], [1, 0.2, 1, 1, 1]] },
} satisfies Record<string, { name: string; stops: Stop[] }>;

export type ColourMap = keyof typeof COLOUR_MAPS;

export const SHADES = 256;

export const colourMapNamed = (name: string | null): ColourMap | null =>
  (Object.keys(COLOUR_MAPS) as ColourMap[]).find((each) => each === name) ?? null;

/** A PET is nowhere quite zero, so its faintest values fade out. */
export const colourMapOf = (scan: Scan, chosen: ColourMap | null): ColourMap =>
  chosen ?? (isPet(scan) ? "glow" : "heat");

/** From the lowest value to the highest, each as 0xAABBGGRR. */
export function shadesOf(map: ColourMap): Uint32Array {
  const stops: Stop[] = COLOUR_MAPS[map].stops;
  const curves = ([1, 2, 3, 4] as const).map((part) => stops.map((stop) => [stop[0], stop[part]] as const));
  return Uint32Array.from({ length: SHADES }, (_, shade) =>
    curves.reduce(
      (sum, curve, i) => sum + 256 ** i * Math.round(255 * onCurve(curve, shade / (SHADES - 1))),
      0,
    ),
  );
}
