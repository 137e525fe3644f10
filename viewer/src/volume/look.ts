// How a 3-D view turns values into colour and opacity, and the ways to edit that.

import { clamp, type Vec } from "../vector";

export const PRESETS = ["bone", "skin", "translucent", "maximum"] as const;
export type Preset = (typeof PRESETS)[number];

/** A point of an opacity curve. The value is real, and the rest go from 0 to 1. */
export interface Knot {
  value: number;
  opacity: number;
  colour: Vec;
}

export const MAX_KNOTS = 16;
const EACH = 5;

export const curveText = (curve: readonly Knot[]): string =>
  curve.flatMap(({ value, opacity, colour }) => [value, opacity, ...colour]).join();

/** Null unless the gateway would take it. */
export function parseCurve(text: string | null): Knot[] | null {
  const numbers = text?.split(",").map(parseFloat) ?? [];
  const count = numbers.length / EACH;
  if (!Number.isInteger(count) || count < 2 || count > MAX_KNOTS) return null;
  if (!numbers.every((x, i) => (i % EACH === 0 ? Number.isFinite(x) : x >= 0 && x <= 1))) return null;
  const curve = Array.from({ length: count }, (_, i): Knot => {
    const [value = 0, opacity = 0, red = 0, green = 0, blue = 0] = numbers.slice(EACH * i);
    return { value, opacity, colour: [red, green, blue] };
  });
  const [low, high] = endsOf(curve);
  return low < high && curve.every(({ value }, i) => value >= (curve[i - 1]?.value ?? low)) ? curve : null;
}

export const endsOf = (curve: readonly Knot[]): [number, number] => [
  curve[0]?.value ?? 0,
  curve.at(-1)?.value ?? 0,
];

/** A point stays between its neighbours, and the two ends never meet. */
export function withKnot(curve: readonly Knot[], index: number, change: Partial<Knot>): Knot[] {
  const changed = curve.map((knot, i) => {
    if (i !== index) return knot;
    const { value, opacity, colour } = { ...knot, ...change };
    const [low = -Infinity, high = Infinity] = [curve[i - 1]?.value, curve[i + 1]?.value];
    return { value: clamp(value, low, high), opacity: clamp(opacity, 0, 1), colour };
  });
  return parseCurve(curveText(changed)) ?? [...curve];
}

/** A new point has the colour of its nearest neighbour. */
export function withNewKnot(curve: readonly Knot[], value: number, opacity: number): Knot[] {
  const [nearest] = [...curve].sort((a, b) => Math.abs(a.value - value) - Math.abs(b.value - value));
  if (!nearest || curve.length === MAX_KNOTS) return [...curve];
  return [...curve, { value, opacity, colour: nearest.colour }].sort((a, b) => a.value - b.value);
}

export const withoutKnot = (curve: readonly Knot[], index: number): Knot[] =>
  parseCurve(curveText(curve.filter((_, i) => i !== index))) ?? [...curve];

export const shifted = (curve: readonly Knot[], by: number): Knot[] =>
  curve.map((knot) => ({ ...knot, value: knot.value + by }));
