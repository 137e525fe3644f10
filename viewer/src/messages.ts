// What the page and its worker say to each other.

import type { AnyRequest, DisplayWindow, Failure, Pixels, Scan, SliceRequest } from "./api";
import type { Vec } from "./vector";

/**
 * The slices that can stand for one view of a pane, best first: the exact one, a preview with at most one
 * pixel a voxel, and previews of a half and a quarter of that resolution. Neighbours may be equal.
 */
export type Qualities = readonly [AnyRequest, AnyRequest, AnyRequest, AnyRequest];
export type Quality = 0 | 1 | 2 | 3;
export const EXACT = 0;
export const PREVIEW = 1;

export interface Plan {
  qualities: Qualities;
  /** If the preview is stored voxels that hold all that the exact slice samples, the size of their box. */
  stored: Vec | null;
}

export interface Order extends Plan {
  id: number;
  pane: number;
  ahead: Qualities[]; // The views that will probably follow, nearest first.
}

export interface Greys {
  window: DisplayWindow;
  invert: boolean;
  opacity: number; // Of the labels.
}

/** A shaded slice. The worker sends a pane no other until the page has said `drawn`. */
export interface Picture {
  id: number; // Of the order.
  pane: number;
  quality: Quality;
  version: number;
  level: number;
  coarse: boolean; // A slab does not take in every stored layer.
  labels: { name: string; version: number; level: number } | null;
  greys: Greys;
  rgba: ArrayBuffer;
  crc32: number | null; // Of the pixels before shading, if asked for.
}

export interface Reading {
  id: number;
  version: number;
  pixels: Pixels;
  labels: Pixels | null;
}

/** The versions of a scan up to `version` no longer exist. */
export interface Removal {
  scan: string;
  version: number;
  reason: Failure;
}

export type ToWorker =
  | { type: "connect"; token: string; floors: Map<string, number> }
  | { type: "open"; scan: Scan | null; labels: Scan | null } // Forgets every order and slice.
  | { type: "order"; order: Order }
  | { type: "clear"; pane: number }
  | { type: "greys"; greys: Greys }
  | { type: "drawn"; pane: number; spare: ArrayBuffer | null }
  | { type: "probe"; id: number; scan: string; minVersion: number; request: SliceRequest; labelVoxel: Vec }
  | { type: "checksums" };

export type FromWorker =
  | { type: "ready" }
  | { type: "lost"; reason: Failure } // Orders so far will get no answer.
  | { type: "silence"; reason: Failure | null } // The gateway may be lost, although the connection is open.
  | { type: "scan"; scan: Scan }
  | { type: "removed"; removal: Removal }
  | { type: "picture"; picture: Picture }
  | { type: "reading"; reading: Reading }
  | { type: "labelsFailed"; failure: Failure } // Orders so far may get no answer.
  | { type: "failure"; failure: Failure };

// The flat panes are 0 to 3.
export const PROBE_PANE = 4;
export const CURVED_PANE = 5;

export const SILENT: Failure = { error: "unavailable", message: "the gateway is not answering" };
export const SILENT_AFTER_MS = 5000;
export const MAX_SILENCE_MS = 30_000; // A dead link takes TCP minutes to notice.
