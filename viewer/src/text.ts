// Numbers and failures in the words that the viewer shows.

import { hasOwnColours, type DisplayWindow, type Failure, type Scan } from "./api";
import { labelId, labelName, storedAt } from "./label_ids";
import { suvFactor } from "./suv";
import { clamp } from "./vector";

const VALUE_DIGITS = [7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17];
// Spaces that cannot be seen or counted, and characters that are blank, invisible or reorder their neighbours.
const UNSEEN_SPACES = /^ +| +$| {2,}/g;
const UNSEEN_CHARACTERS = /[\p{Cc}\p{Bidi_Control}\u00ad\u200b\u2060]|[^\S ]/gu;

/** A scan's name, written so that it does not look like another. */
export function nameText(name: string): string {
  return name
    .replace(UNSEEN_SPACES, (spaces) => "␣".repeat(spaces.length))
    .replace(UNSEEN_CHARACTERS, (each) => `\\u${each.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** Up to `digits` significant digits, and every digit before the point. A tiny number gets an exponent. */
export function short(x: number, digits = 4): string {
  const size = Math.abs(x);
  const rounded = size >= 10 ** digits && size < 1e15 ? Math.round(x) : Number(x.toPrecision(digits));
  return size > 0 && size < 1e-3 ? rounded.toExponential() : String(rounded);
}

/** The centre has enough digits to place a window that is narrow beside it. */
export function windowText({ centre, width }: DisplayWindow): { centre: string; width: string } {
  const digits = clamp(3 + Math.ceil(Math.log10(Math.abs(centre) / width)), 4, 15);
  return { centre: short(centre, digits), width: short(width) };
}

export function distance(amount: number, unit: "mm" | "voxels"): string {
  return unit === "mm" && amount > 0 && amount < 1
    ? `${short(amount * 1000, 3)} µm`
    : `${short(amount, amount < 100 ? 3 : 4)} ${unit}`;
}

/** The id comes first, so that a long name cannot push it out of sight. */
export function labelText(scan: Scan, stored: ArrayLike<number>): string {
  const id = labelId(scan, storedAt(scan, stored));
  return `${id} ${labelName(scan, id)}`.trim();
}

/** A range of real values, in SUV if that is known. */
export function rangeText(scan: Scan, from: number, to: number): string {
  const factor = suvFactor(scan);
  if (factor) return `SUV ${short(from * factor, 3)} to ${short(to * factor, 3)}`;
  return `${short(from)} to ${short(to)} ${scan.unit ?? ""}`.trimEnd();
}

/** With enough digits that no other stored value reads the same. */
export function realValue(scan: Scan, stored: ArrayLike<number>): string {
  if (scan.type === "rgb8") return `RGB ${Array.from(stored).join(", ")}`;
  if (hasOwnColours(scan)) return labelText(scan, stored);
  const [voxel, round] = [stored[0] ?? NaN, scan.type === "float32" ? Math.fround : Math.round];
  const texts = VALUE_DIGITS.map((digits) => short(voxel * scan.slope + scan.intercept, digits));
  const value =
    texts.find((text) => round((Number(text) - scan.intercept) / scan.slope) === voxel) ?? texts[0] ?? "";
  const [factor, real] = [suvFactor(scan), voxel * scan.slope + scan.intercept];
  if (factor) return `SUV ${(real * factor).toFixed(2)} (${`${short(real)} ${scan.unit ?? ""}`.trimEnd()})`;
  return scan.unit ? `${value} ${scan.unit}` : value;
}

export const dimensions = (scan: Scan): string => scan.dims.join(" × ");

export function sentence({ message }: Pick<Failure, "message">): string {
  return message.charAt(0).toUpperCase() + message.slice(1);
}
