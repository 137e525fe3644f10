// A point, ruler, angle or region, and what it measures. docs/marks.md defines the stored ones.

import { add, along, cross, dot, length, scale, subtract, type Vec } from "../vector";

export const KINDS = ["ruler", "angle", "region", "point"] as const;
export type Kind = (typeof KINDS)[number];

export interface Statistics {
  voxels: number;
  mean: number | null;
  deviation: number | null;
  min: number | null;
  max: number | null;
  unit: string | null;
}

/** It is never changed in place. One without a `time` is drawn at every time point. */
export interface Mark {
  readonly id: string;
  readonly kind: Kind;
  readonly points: readonly Vec[];
  readonly time?: number;
  readonly channel?: number;
  readonly text?: string;
  readonly statistics?: Statistics | null;
}

export interface StoredMark extends Mark {
  readonly revision: number;
  readonly coordinates: "lps_mm" | "scan_mm" | "voxels";
  readonly text: string;
  readonly author: string;
  readonly created_unix_ms: number;
  readonly changed_by: string;
  readonly changed_unix_ms: number;
  readonly version: number;
  readonly outdated: boolean;
  readonly removed: boolean;
}

export type Change =
  | ({ do: "add" } & Mark)
  | { do: "edit"; id: string; revision: number; points?: readonly Vec[]; text?: string }
  | { do: "remove" | "undo"; id: string; revision: number };

export const MAX_UNSAVED = 20;
export const ELLIPSE_CORNERS = 48;
const ORIGIN: Vec = [0, 0, 0];

export const isKind = (tool: string): boolean => KINDS.some((kind) => kind === tool);
export const isStored = (mark: Mark): mark is StoredMark => "revision" in mark;

export function newMark(kind: Kind, points: readonly Vec[]): Mark {
  const words = [...crypto.getRandomValues(new Uint32Array(2))];
  return { id: words.map((word) => word.toString(16).padStart(8, "0")).join(""), kind, points };
}

/** The same mark at other points. It has no revision or statistics until those are stored. */
export function moved({ id, kind, time, channel, text }: Mark, points: readonly Vec[]): Mark {
  return { id, kind, time, channel, text, points };
}

export const pointOf = ({ points }: Mark, index: number): Vec => points[index] ?? ORIGIN;
export const centreOf = ({ points }: Mark): Vec => scale(points.reduce(add), 1 / points.length);

/** `first` and `second` lead from the centre to the ends of its axes. */
export function ellipse(centre: Vec, first: Vec, second: Vec): Vec[] {
  return Array.from({ length: ELLIPSE_CORNERS }, (_, corner) => {
    const turned = (2 * Math.PI * corner) / ELLIPSE_CORNERS;
    return along(along(centre, first, Math.cos(turned)), second, Math.sin(turned));
  });
}

/** At right angles to the polygon of its points, and as long as that polygon's area. */
export function areaOf(mark: Mark): Vec {
  const spokes = mark.points.map((point) => subtract(point, pointOf(mark, 0)));
  const sum = spokes.reduce((sum, spoke, i) => add(sum, cross(spokes[i - 1] ?? ORIGIN, spoke)), ORIGIN);
  return scale(sum, 0.5);
}

export function degreesOf(mark: Mark): number {
  const [a, b] = [subtract(pointOf(mark, 0), pointOf(mark, 1)), subtract(pointOf(mark, 2), pointOf(mark, 1))];
  return (Math.atan2(length(cross(a, b)), dot(a, b)) * 180) / Math.PI;
}

/** Whether it has the extent that its kind needs. `least` is a length. */
export function isWhole(mark: Mark, least: number): boolean {
  if (mark.kind === "region") return length(areaOf(mark)) > least ** 2;
  return mark.points.every((point, i) => i === 0 || length(subtract(point, pointOf(mark, i - 1))) > least);
}
