// What the page and its worker say to each other.

import type { Failure, Pixels, Scan, SliceRequest } from "./api";
import type { Inks } from "./frames";
import type { Tint } from "./palette";
import type { Plan, Qualities, Quality } from "./quality";
import type { Stack } from "./stack";
import type { Vec } from "./vector";

export interface Order extends Plan {
  id: number;
  pane: number;
  ahead: Qualities[]; // The views that will probably follow, nearest first.
  stack: Stack | null;
  scrolled: boolean; // It differs from the pane's last order only by a move along the normal.
  focus: Vec; // The voxel that the reader is probably looking at.
}

export interface Greys extends Inks, Tint {
  invert: boolean;
  opacity: number; // Of the overlay.
}

/** A rectangle of a slice that is still coming. It is transparent where its pixels have not come. */
export interface Patch {
  quality: Quality;
  left: number;
  top: number;
  width: number;
  rgba: ArrayBuffer;
}

export interface Status {
  busy: boolean; // The cluster is past its capacity.
  /** Of the active pane's slices: how many are loaded, how many there is room for, and how many there are. */
  stack: { loaded: number; wanted: number; count: number } | null;
}

/** A shaded slice. The worker sends a pane no other until the page has said `drawn`. */
export interface Picture {
  id: number; // Of the order.
  pane: number;
  quality: Quality;
  version: number;
  level: number;
  coarse: boolean; // A slab does not take in every stored layer.
  labels: { scan: Scan; level: number } | null;
  greys: Greys;
  rgba: ArrayBuffer;
  patch: Patch | null;
  crc32: number | null; // Of the pixels before shading, if asked for.
}

export interface Reading {
  id: number;
  version: number;
  pixels: Pixels[]; // Of each channel that was asked for.
  labels: Pixels | null;
  confirmed: boolean; // The cluster has lately told the gateway that both scans are current.
}

/** The versions of a scan up to `version` no longer exist. */
export interface Removal {
  scan: string;
  version: number;
  reason: Failure;
}

export type ToWorker =
  | { type: "module"; compiled: WebAssembly.Module }
  | { type: "connect"; token: string; floors: Map<string, number> }
  | { type: "open"; scan: Scan | null; labels: Scan | null } // Forgets every order, and any other version's slices.
  | { type: "order"; order: Order }
  | { type: "activate"; pane: number | null } // The pane whose stack is to be loaded.
  | { type: "clear"; pane: number }
  | { type: "greys"; greys: Greys }
  | { type: "drawn"; pane: number; spare: ArrayBuffer | null }
  | { type: "probe"; id: number; scan: string; minVersion: number; request: SliceRequest; labelVoxel: Vec }
  | { type: "checksums" };

export type FromWorker =
  | { type: "ready"; answering: boolean } // With `answering`, a probe that came before it will be answered.
  | { type: "outdated" } // The gateway's tiles need another release of the page.
  | { type: "status"; status: Status }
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
