// Shades each pane's latest slice and hands it to the page, no faster than the page draws.

import type { Scan } from "../api";
import { crc32 } from "../crc32";
import type { Greys, Order, Picture, Quality } from "../messages";
import { Shader, tint } from "./shade";
import type { Slice } from "./stream";

export interface Shown {
  order: Order;
  quality: Quality;
  slice: Slice;
}

interface Easel {
  shown: Shown | null;
  due: boolean; // The page has not had `shown` in the present greys.
  undrawn: boolean; // The page has not drawn the last picture.
  spare: ArrayBuffer | null; // A picture that the page is done with. A fresh one costs as much as shading it.
}

export class Painter {
  checksums = false;
  private readonly easels = new Map<number, Easel>();
  private readonly shader = new Shader();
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
    [easel.shown, easel.due] = [next, true];
    this.paint(easel);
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
    const easel = this.easels.get(pane) ?? { shown: null, due: false, undrawn: false, spare: null };
    this.easels.set(pane, easel);
    return easel;
  }

  private paint(easel: Easel): void {
    const { scan, greys } = this;
    if (!easel.due || easel.undrawn || !easel.shown || !scan || !greys) return;
    const { order, quality, slice } = easel.shown;
    const { version, level, coarse } = slice;
    const bytes = 4 * slice.width * slice.height;
    const rgba = easel.spare?.byteLength === bytes ? easel.spare : new ArrayBuffer(bytes);
    this.shader.configure(scan, greys);
    this.shader.shade(scan, slice, new Uint32Array(rgba));
    const labels = slice.labels && this.labels;
    if (labels && slice.labels) tint(labels, slice.labels, greys.opacity, new Uint32Array(rgba));
    [easel.due, easel.undrawn, easel.spare] = [false, true, null];
    const crc = this.checksums ? crc32(new Uint8Array(slice.pixels.buffer)) : null;
    this.deliver({
      id: order.id,
      pane: order.pane,
      quality,
      version,
      level,
      coarse,
      labels:
        labels && slice.labels
          ? { name: labels.name, version: labels.version, level: slice.labels.level }
          : null,
      greys,
      rgba,
      crc32: crc,
    });
  }
}
