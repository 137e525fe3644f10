// Adds up a picture's channels, each in its own colour and window.

import type { Scan } from "../api";
import type { Ink } from "../frames";
import { Shader } from "./shade";
import type { Slice } from "./stream";

/** Each pixel's place in a table of light, and that table. */
type Indexed = [Uint8Array | Uint16Array, Uint32Array];

const OPAQUE = 0xff000000;
const DARK = new Uint32Array(1 << 16);

/** One channel's light for each stored value. Red, green and blue have ten bits each, so four add up with no carry. */
class Lamp {
  private readonly shader = new Shader();
  private readonly byGrey = new Uint32Array(256);
  private readonly byBits = new Uint32Array(1 << 16);
  private setting = "";

  light(scan: Scan, slice: Slice, ink: Ink, invert: boolean, scratch: Uint32Array): Indexed {
    this.shader.configure(scan, { window: ink.window, invert });
    if (this.setting !== (this.setting = JSON.stringify([scan.name, scan.version, ink, invert]))) {
      const [red = 0, green = 0, blue = 0] = [1, 3, 5].map(
        (at) => parseInt(ink.colour.slice(at, at + 2), 16) / 255,
      );
      for (let grey = 0; grey < 256; grey++)
        this.byGrey[grey] =
          Math.round(red * grey) | (Math.round(green * grey) << 10) | (Math.round(blue * grey) << 20);
      this.shader.table.forEach((shade, bits) => (this.byBits[bits] = this.byGrey[shade & 255] ?? 0));
    }
    const { pixels } = slice;
    if (pixels instanceof Int16Array)
      return [new Uint16Array(pixels.buffer, pixels.byteOffset, pixels.length), this.byBits];
    if (pixels instanceof Uint8Array || pixels instanceof Uint16Array) return [pixels, this.byBits];
    this.shader.shade(scan, slice, scratch);
    return [new Uint8Array(scratch), this.byGrey]; // The lowest byte of a shade is its grey.
  }
}

function addUp(first: Indexed, further: Indexed[], out: Uint32Array, from: number, to: number): void {
  const none: Indexed = [first[0], DARK];
  const [[a, inA], [b, inB] = none, [c, inC] = none, [d, inD] = none] = [first, ...further];
  for (let i = from; i < to; i++) {
    const sum =
      ((inA[a[i] ?? 0] ?? 0) + (inB[b[i] ?? 0] ?? 0) + (inC[c[i] ?? 0] ?? 0) + (inD[d[i] ?? 0] ?? 0)) | 0;
    const full = sum | ((((sum >> 8) | (sum >> 9)) & 0x100401) * 255);
    out[i] = OPAQUE | (full & 0xff) | ((full >> 2) & 0xff00) | ((full >> 4) & 0xff0000);
  }
}

export class Mixer {
  private readonly lamps: Lamp[] = [];

  /** `inks` has one for the slice, and one for each of its further channels. */
  mix(scan: Scan, slice: Slice, inks: Ink[], invert: boolean, out: Uint32Array): void {
    const slices = [slice, ...(slice.further ?? [])];
    const [first, ...further] = inks.map((ink, k) =>
      (this.lamps[k] ??= new Lamp()).light(scan, slices[k] ?? slice, ink, invert, out),
    );
    const { inside, width, height } = slice;
    for (let row = 0; first && row < height; row++) {
      const [from, to] = [row * width + (inside[2 * row] ?? 0), row * width + (inside[2 * row + 1] ?? 0)];
      out.fill(OPAQUE, row * width, from).fill(OPAQUE, to, (row + 1) * width);
      addUp(first, further, out, from, to);
    }
  }
}
