// The gateway's messages, as docs/http-api.md defines them.

import type { Vec } from "./vector";

export type VoxelType = "uint8" | "int16" | "uint16" | "uint32" | "uint64" | "float32" | "rgb8";
export type SlabMode = "none" | "max" | "min" | "mean";
type AffineRow = readonly [number, number, number, number];

export interface DisplayWindow {
  centre: number;
  width: number;
}

/** Real values with their brightnesses from 0 to 1. Straight lines join them. */
export type Curve = readonly (readonly [number, number])[];

export interface Scan {
  name: string;
  version: number;
  layout_epoch?: number; // Rises when the version's tags change.
  digest: string;
  dims: Vec;
  type: VoxelType;
  slope: number;
  intercept: number;
  unit: string | null; // Of real values.
  affine: readonly [AffineRow, AffineRow, AffineRow, AffineRow] | null;
  spacing_mm: Vec | null;
  origin_mm: Vec | null;
  window: (DisplayWindow & { curve?: Curve }) | null;
  inverted: boolean;
  labels: boolean;
  label_table?: Partial<Record<string, { name?: string; colour?: string }>>; // By id.
  source: string;
  doubts: string[];
  attributes: Record<string, string>;
  levels: number;
  halved_axes?: string[]; // For levels 1, 2 and so on, such as "xy". One that is not listed halves all three.
  space: string | null; // What the affine leads to, if not the scanner.
  time_points?: number;
  times?: number[];
  time_step?: number | null;
  time_unit?: string | null;
  channels?: number;
  channel_info?: { name?: string; colour?: string; window?: DisplayWindow | null }[];
}

/** Greys would hide the colours of a table of labels, and could not tell ids of 64 bits apart. */
export const hasOwnColours = ({ type, label_table }: Scan): boolean => type === "uint64" || !!label_table;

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
  time?: number;
  channel?: number;
  channels?: number[]; // The worker makes a request of each.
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

/** A pixel of rgb8 is three elements, and one of uint64 is two: its low half and its high half. */
export type Pixels = Uint8Array | Int16Array | Uint16Array | Uint32Array | Float32Array;

/** `error` is one of the gateway's error names. */
export interface Failure {
  error: string;
  message: string;
  id?: number;
  pane?: number;
}

/** The cluster's account of an outage is for its administrators, and may advise a command that discards data. */
export function forReaders(failure: Failure): Failure {
  if (failure.error !== "unavailable") return failure;
  return { ...failure, message: "some of the cluster's nodes are not answering" };
}

export interface ScanPage {
  scans: Scan[];
  more: boolean;
  since?: number; // For the next page.
  revised?: Record<string, Scan[]>; // The present rows of earlier pages' names that a rename has touched.
}

/** An expiring link to one version, for other programs. */
export interface Link {
  url: string;
  neuroglancer_url: string | null;
  expires_unix_s: number;
}

const UNREACHABLE = "the gateway cannot be reached";

/** The gateway has refused a request. `code` is one of its error names. */
export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

export const unreachable = (): Promise<never> => Promise.reject(new Error(UNREACHABLE));

/** The answer, which must be of the media type `kind`. */
export async function call(
  token: string,
  path: string,
  form: URLSearchParams | null,
  kind: string,
  signal = AbortSignal.timeout(15_000),
): Promise<Response> {
  const response = await fetch(path, {
    method: form ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    body: form,
    signal,
  }).catch(unreachable);
  if (!response.headers.get("Content-Type")?.startsWith(response.ok ? kind : "application/json"))
    throw new Error(`${UNREACHABLE} (status ${response.status})`);
  if (response.ok) return response;
  const body = (await response.json().catch(unreachable)) as object;
  const { error, message } = forReaders({ error: "", message: UNREACHABLE, ...body });
  throw new Refusal(error, message);
}

export async function ask<T>(token: string, path: string, form: URLSearchParams | null = null): Promise<T> {
  return (await (await call(token, path, form, "application/json")).json().catch(unreachable)) as T;
}

export const pathOf = (name: string): string => `v1/scans/${encodeURIComponent(name)}`;

export const formOf = (fields: object): URLSearchParams =>
  new URLSearchParams(Object.entries(fields).map(([key, value]) => [key, String(value)]));

export function describeScan(token: string, name: string): Promise<Scan> {
  return ask(token, pathOf(name));
}

/** The bare pixels of one slice of exactly this version, outside the stream. */
export async function readSlice(token: string, scan: Scan, request: object): Promise<ArrayBuffer> {
  const accept = "application/octet-stream";
  const form = formOf({ ...request, version: scan.version, accept });
  const response = await call(token, `${pathOf(scan.name)}/slice`, form, accept);
  return response.arrayBuffer().catch(unreachable);
}

export function linkToScan(token: string, { name, version }: Scan, seconds: string): Promise<Link> {
  const parameters = {
    version: String(version),
    expires_s: seconds,
    gateway: new URL(".", location.href).href,
  };
  return ask(token, `${pathOf(name)}/link`, new URLSearchParams(parameters));
}

/** Guests get the token. The key lets the presenter steer it and end it. */
export interface Presentation {
  name: string;
  version: number;
  token: string;
  key: string;
  expires_unix_s: number;
}

export function beginPresentation(
  token: string,
  { name, version }: Scan,
  seconds: string,
): Promise<Presentation> {
  return ask(
    token,
    `${pathOf(name)}/present`,
    new URLSearchParams({ version: String(version), expires_s: seconds }),
  );
}

export function endPresentation({ token, key }: Presentation): Promise<object> {
  return ask(token, "v1/presentation/end", new URLSearchParams({ key }));
}

/** Conditions on attributes, or text that the name must contain or start with. */
export interface Filter {
  where?: string[];
  contains?: string;
  prefix?: string;
}

export function listScans(
  token: string,
  { where = [], contains = "", prefix = "" }: Filter,
  after: string,
  limit: number,
  since?: number,
): Promise<ScanPage> {
  const parameters = new URLSearchParams({ contains, after, limit: String(limit) });
  if (prefix) parameters.set("prefix", prefix);
  if (since !== undefined) parameters.set("since", String(since));
  for (const condition of where) parameters.append("where", condition);
  // Proxies log URLs, and a search may name a patient.
  const searches = where.length > 0 || contains + prefix !== "";
  return searches ? ask(token, "v1/scans", parameters) : ask(token, `v1/scans?${parameters.toString()}`);
}
