import type { Curve } from "./api";

/** The curve goes on level at both ends. */
export function onCurve(curve: Curve, x: number): number {
  let [next, end] = [0, curve.length];
  while (next < end) {
    const middle = (next + end) >> 1;
    if ((curve[middle]?.[0] ?? 0) < x) next = middle + 1;
    else end = middle;
  }
  const [from, to] = [curve[next - 1], curve[next]];
  if (!from || !to) return (from ?? to)?.[1] ?? 0;
  return from[1] + ((to[1] - from[1]) * (x - from[0])) / (to[0] - from[0]);
}
