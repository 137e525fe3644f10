// Shades each pane's latest slice and hands it to the page, no faster than the page draws.

import type { Scan } from "../api";
import { crc32 } from "../crc32";
import { inkOf } from "../frames";
import type { Greys, Order, Patch, Picture } from "../messages";
import { PREVIEW, type Quality } from "../quality";
import { Mixer } from "./mixer";
import { patchOf } from "./patch";
import { Shader, tint } from "./shade";
import type { Slice, Unfinished } from "./stream";

export interface Shown {
  order: Order;
  quality: Quality;
  slice: Slice;
}

/** A slice that was scrolled past before the page could draw it. */
type Passed = Shown & { atMs: number };

interface Easel {
  shown: Shown | null;
  passed: Passed[]; // They go before `shown`.
  due: boolean; // The page has not had `shown` in the present greys.
  paintedId: number; // The order of the last picture.
  undrawn: boolean; // The page has not drawn the last picture.
  spare: ArrayBuffer | null; // A picture that the page is done with. A fresh one costs as much as shading it.
}

// Steps and frames are not in time with each other, so even at the screen's rate some frames have several steps.
const BURST = 4;
const SCREEN_MS = 1000 / 60;
const MAX_BEHIND_MS = 250; // Any longer, and the pane would be marked as out of date.

/** Slices wait out dropped frames. They are skipped only if steps outrun the screen, or the pane is far behind. */
function enqueue(passed: Passed[], shown: Shown): void {
  const now = performance.now();
  passed.push({ ...shown, atMs: now });
  while (passed.length > BURST) {
    const waitedMs = now - (passed[0]?.atMs ?? now);
    if (waitedMs <= MAX_BEHIND_MS && passed.length <= BURST + waitedMs / SCREEN_MS) return;
    passed.shift();
  }
}

export class Painter {
  checksums = false;
  private readonly easels = new Map<number, Easel>();
  private readonly shader = new Shader();
  private readonly mixer = new Mixer();
  private scan: Scan | null = null;
  private labels: Scan | null = null;
  private greys: Greys | null = null;

  constructor(private readonly deliver: (picture: Picture) => void) {}

  open(scan: Scan | null, labels: Scan | null): void {
    [this.scan, this.labels, this.greys] = [scan, labels, null];
    this.easels.clear();
  }

  clear(pane: number): void {
    this.easels.delete(pane);
  }

  shown(pane: number): Shown | null {
    return this.easel(pane).shown;
  }

  /** Ignores a slice that is of an earlier order than the pane's, or is no better. */
  show(next: Shown): void {
    const easel = this.easel(next.order.pane);
    const lead = easel.shown ? next.order.id - easel.shown.order.id || easel.shown.quality - next.quality : 1;
    if (lead <= 0) return;
    const { shown, passed } = easel;
    if (!next.order.scrolled || !next.order.stack) passed.length = 0;
    else if (shown && easel.due && shown.order.id > easel.paintedId && shown.order !== next.order)
      enqueue(passed, shown);
    [easel.shown, easel.due] = [next, true];
    this.paint(easel);
  }

  /** Lays what has come of a finer slice over the order's coarse preview. Returns whether it could. */
  sharpen(order: Order, quality: Quality, unfinished: Unfinished): boolean {
    const [easel, { scan, greys }] = [this.easel(order.pane), this];
    if (easel.shown?.order !== order || easel.undrawn || !scan || !greys) return false;
    if (order.qualities[quality].channels) return false;
    if (easel.shown.quality <= PREVIEW || unfinished.version !== easel.shown.slice.version) return false;
    this.shader.configure(scan, greys);
    const patch = patchOf(unfinished, quality, (part, out) => this.shader.shade(scan, part, out));
    easel.due = patch !== null;
    this.paint(easel, patch);
    return true;
  }

  setGreys(greys: Greys): void {
    this.greys = greys;
    for (const easel of this.easels.values()) {
      easel.due = true;
      this.paint(easel);
    }
  }

  drawn(pane: number, spare: ArrayBuffer | null): void {
    const easel = this.easel(pane);
    [easel.undrawn, easel.spare] = [false, spare];
    this.paint(easel);
  }

  private easel(pane: number): Easel {
    const easel = this.easels.get(pane) ?? {
      shown: null,
      passed: [],
      paintedId: 0,
      due: false,
      undrawn: false,
      spare: null,
    };
    this.easels.set(pane, easel);
    return easel;
  }

  private paint(easel: Easel, patch: Patch | null = null): void {
    const { scan, greys } = this;
    if (!easel.due || easel.undrawn || !easel.shown || !scan || !greys) return;
    const passed = easel.passed.shift();
    const { order, quality, slice } = passed ?? easel.shown;
    const { version, level, coarse } = slice;
    const bytes = 4 * slice.width * slice.height;
    const rgba = easel.spare?.byteLength === bytes ? easel.spare : new ArrayBuffer(bytes);
    const inks = order.qualities[quality].channels?.map((channel) => inkOf(scan, greys, channel)) ?? [];
    if (inks.length > (greys.mixed ? 0 : 1)) {
      this.mixer.mix(scan, slice, inks, greys.invert, new Uint32Array(rgba));
    } else {
      this.shader.configure(scan, { ...greys, ...inks[0] });
      this.shader.shade(scan, slice, new Uint32Array(rgba));
    }
    const labels = slice.labels && this.labels;
    if (labels && slice.labels) tint(labels, slice.labels, greys, new Uint32Array(rgba));
    [easel.due, easel.undrawn, easel.spare, easel.paintedId] = [passed !== undefined, true, null, order.id];
    const crc = this.checksums ? crc32(new Uint8Array(slice.pixels.buffer)) : null;
    this.deliver({
      id: order.id,
      pane: order.pane,
      quality,
      version,
      level,
      coarse,
      labels: labels && slice.labels ? { scan: labels, level: slice.labels.level } : null,
      greys,
      rgba,
      patch,
      crc32: crc,
    });
  }
}
