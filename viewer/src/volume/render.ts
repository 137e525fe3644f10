// The gateway's route for 3-D views, as docs/http-api.md defines it.

import { call, formOf, pathOf, unreachable, type Scan } from "../api";
import type { Vec } from "../vector";
import { parseCurve, type Knot, type Preset } from "./look";

export interface RenderRequest {
  version: number;
  preset: Preset;
  curve?: string;
  from: Vec;
  up: Vec;
  viewport: readonly [number, number];
  centre: Vec;
  pixel: number;
  start: Vec;
  size: Vec;
  time: number;
  channel: number;
  coarse: boolean;
  level?: number;
}

export interface Rendering {
  image: ImageData;
  pixel: number; // The side of one of its pixels, in the world.
  level: number;
  curve: Knot[] | null; // The points that were used.
}

const RAW = "application/octet-stream";

export async function render(
  token: string,
  { name }: Scan,
  request: RenderRequest,
  signal: AbortSignal,
): Promise<Rendering> {
  const response = await call(
    token,
    `${pathOf(name)}/render`,
    formOf({ ...request, accept: RAW }),
    RAW,
    signal,
  );
  const header = (key: string): string | null => response.headers.get(`Microtome-${key}`);
  const bytes = new Uint8ClampedArray(await response.arrayBuffer().catch(unreachable));
  // The colours are already those seen against black.
  for (let alpha = 3; alpha < bytes.length; alpha += 4) bytes[alpha] = 255;
  const [width = 0, height = 0] = header("Size")?.split(",").map(Number) ?? [];
  return {
    image: new ImageData(bytes, width, height),
    pixel: Number(header("Pixel")),
    level: Number(header("Level")),
    curve: parseCurve(header("Curve")),
  };
}

/** The voxel that a pixel of the picture shows, if any. */
export async function pick(
  token: string,
  { name }: Scan,
  request: RenderRequest,
  pixel: readonly [number, number],
  signal: AbortSignal,
): Promise<Vec | null> {
  const form = formOf({ ...request, pick: pixel });
  const response = await call(token, `${pathOf(name)}/render`, form, "application/json", signal);
  return ((await response.json().catch(unreachable)) as { point: Vec | null }).point;
}
