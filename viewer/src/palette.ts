// Each label's name and colour. Without one in the scan's table, the colour depends on the id alone.

import type { Scan } from "./api";

const GOLDEN = 0.6180339887498949; // Hues this far apart stay distinct for neighbouring ids.

const entryOf = (scan: Scan, id: number): { name: string; colour: string } | undefined =>
  scan.label_table?.[(id - scan.intercept) / scan.slope];

export const labelText = (scan: Scan, id: number): string => `${id} ${entryOf(scan, id)?.name ?? ""}`.trim();

/** As 0xBBGGRR. */
export function labelColour(scan: Scan, id: number): number {
  const rgb = parseInt(entryOf(scan, id)?.colour.slice(1) ?? "", 16);
  if (rgb >= 0) return (rgb >> 16) | (rgb & 0xff00) | ((rgb & 255) << 16);
  const hue = 6 * ((Math.abs(id) * GOLDEN) % 1);
  const top = [255, 215, 235][Math.abs(Math.round(id)) % 3] ?? 255;
  const channel = (turn: number): number => {
    const at = (hue + turn) % 6;
    return Math.round(top * (1 - 0.85 * Math.max(0, Math.min(at, 4 - at, 1))));
  };
  return channel(5) | (channel(3) << 8) | (channel(1) << 16);
}
