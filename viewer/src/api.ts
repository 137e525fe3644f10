// The gateway's messages, as docs/http-api.md defines them.

import type { Vec } from "./vector";

export type VoxelType = "uint8" | "int16" | "uint16" | "uint32" | "float32" | "rgb8";
export type SlabMode = "none" | "max" | "min" | "mean";
type AffineRow = readonly [number, number, number, number];

export interface DisplayWindow {
  centre: number;
  width: number;
}

export interface Scan {
  name: string;
  version: number;
  dims: Vec;
  type: VoxelType;
  slope: number;
  intercept: number;
  unit: string | null; // Of real values.
  affine: readonly [AffineRow, AffineRow, AffineRow, AffineRow] | null;
  spacing_mm: Vec | null;
  origin_mm: Vec | null;
  window: DisplayWindow | null;
  inverted: boolean;
  labels: boolean;
  source: string;
  doubts: string[];
  attributes: Record<string, string>;
  levels: number;
  space: string | null; // What the affine leads to, if not the scanner.
}

// The limits of docs/slice-definition.md. That on pixels is a slab's.
export const MAX_SIDE = 1 << 14;
export const MAX_PIXELS = 1 << 24;
export const MAX_SLAB_PLANES = 1 << 10;
export const MAX_SLAB_SAMPLES = 1 << 30;

interface Sampling {
  viewport: readonly [number, number];
  interp: "auto" | "nearest";
  level: number | "auto";
  slab?: SlabMode;
  thickness?: number;
  thickness_voxels?: number;
}

export interface SliceRequest extends Sampling {
  origin: Vec;
  u: Vec;
  v: Vec;
}

export interface CurveRequest extends Sampling {
  path: Vec[];
  pixel: number;
  angle: number;
  start: number;
  offset: number;
}

export type AnyRequest = SliceRequest | CurveRequest;

export type Pixels = Uint8Array | Int16Array | Uint16Array | Uint32Array | Float32Array;

/** `error` is one of the gateway's error names. */
export interface Failure {
  error: string;
  message: string;
  id?: number;
  pane?: number;
}

export interface ScanPage {
  scans: Scan[];
  more: boolean;
}

async function get<T>(token: string, path: string): Promise<T> {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(15_000),
  });
  const body: unknown = await response.json();
  if (!response.ok) throw new Error((body as Failure).message);
  return body as T;
}

export function describeScan(token: string, name: string): Promise<Scan> {
  return get(token, `v1/scans/${encodeURIComponent(name)}`);
}

export function listScans(token: string, where: string[], after: string, limit: number): Promise<ScanPage> {
  const query = new URLSearchParams({ after, limit: String(limit) });
  for (const condition of where) query.append("where", condition);
  return get(token, `v1/scans?${query.toString()}`);
}
