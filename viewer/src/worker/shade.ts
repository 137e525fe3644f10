// Window and level: turns full-depth pixels into screen colours.

import { hasOwnColours, type Curve, type Scan } from "../api";
import { onCurve } from "../curve";
import { storedAt } from "../label_ids";
import type { Greys } from "../messages";
import { overlayColours, type Tint } from "../palette";
import { clamp } from "../vector";
import type { Slice } from "./stream";

const BLACK = 0xff000000;

function opaqueGrey(level: number): number {
  return BLACK | (level * 0x010101);
}

/** Mixes an overlay's colours into a picture. */
export function tint(
  scan: Scan,
  { pixels, inside, width, height }: Slice,
  chosen: Tint & Pick<Greys, "opacity">,
  out: Uint32Array,
): void {
  const colourOf = overlayColours(scan, chosen);
  // Red and blue are mixed in one multiplication, and green in another.
  let [low, high, redBlue, green, kept] = [NaN, NaN, 0, 0, 256];
  const wide = scan.type === "uint64" ? 1 : 0;
  for (let row = 0; row < height; row++) {
    for (
      let i = row * width + (inside[2 * row] ?? 0), end = row * width + (inside[2 * row + 1] ?? 0);
      i < end;
      i++
    ) {
      if (pixels[i << wide] !== low || pixels[(i << wide) + wide] !== high) {
        low = pixels[i << wide] ?? 0;
        high = pixels[(i << wide) + wide] ?? 0;
        const colour = colourOf(storedAt(scan, pixels, i)) ?? 0;
        const share = Math.round((chosen.opacity * (colour >>> 24) * 256) / 255);
        kept = 256 - share;
        redBlue = (colour & 0xff00ff) * share;
        green = (colour & 0xff00) * share;
      }
      if (kept === 256) continue;
      const under = out[i] ?? 0;
      out[i] =
        BLACK |
        (((redBlue + (under & 0xff00ff) * kept) >>> 8) & 0xff00ff) |
        (((green + (under & 0xff00) * kept) >>> 8) & 0xff00);
    }
  }
}

export class Shader {
  readonly table = new Uint32Array(1 << 16); // By the bits of a stored value.
  private gain = NaN; // grey = stored * gain + bias
  private bias = NaN;
  private curve: Curve | undefined; // If set, that sum is a real value, and this gives its brightness.
  private invert = false;
  private signed = false;
  private lowest = BLACK; // The shade of the lowest values, which NaN has too.

  /** The scan's own window is shown with its curve. Any other is a straight line. */
  configure(scan: Scan, { window, invert }: Pick<Greys, "window" | "invert">): void {
    const perUnit = (invert ? -255 : 255) / window.width;
    const own = scan.window?.centre === window.centre && scan.window.width === window.width;
    const curve = own && scan.type !== "rgb8" ? scan.window?.curve : undefined;
    const [gain, bias] = curve
      ? [scan.slope, scan.intercept]
      : [scan.slope * perUnit, 127.5 + (scan.intercept - window.centre) * perUnit];
    const signed = scan.type === "int16";
    this.lowest = opaqueGrey(invert ? 255 : 0);
    const sameCurve = curve === this.curve && invert === this.invert;
    if (sameCurve && gain === this.gain && bias === this.bias && signed === this.signed) return;
    [this.gain, this.bias, this.signed, this.curve, this.invert] = [gain, bias, signed, curve, invert];
    for (let bits = 0; bits < this.table.length; bits++)
      this.table[bits] = this.colour(signed ? (bits << 16) >> 16 : bits);
  }

  /** Pixels outside the scan are black whatever the window, so that they never look like tissue. */
  shade(scan: Scan, slice: Slice, out: Uint32Array): void {
    if (hasOwnColours(scan)) {
      tint(scan, slice, { opacity: 1, heat: null, colourMap: null }, out.fill(BLACK));
      return;
    }
    const { pixels, inside, width, height } = slice;
    const bits = pixels instanceof Int16Array ? new Uint16Array(pixels.buffer, pixels.byteOffset) : pixels;
    for (let row = 0; row < height; row++) {
      const [first, end] = [inside[2 * row] ?? 0, inside[2 * row + 1] ?? 0];
      const [from, to] = [row * width + first, row * width + end];
      out.fill(BLACK, row * width, from).fill(BLACK, to, (row + 1) * width);
      if (bits instanceof Float32Array || bits instanceof Uint32Array) this.shadeWide(bits, out, from, to);
      else if (scan.type === "rgb8") this.shadeColours(bits, out, from, to);
      else this.shadeIntegers(bits, out, from, to);
    }
  }

  private colour(stored: number): number {
    if (Number.isNaN(stored)) return this.lowest;
    let level = stored * this.gain + this.bias;
    if (this.curve) level = 255 * Math.abs(Number(this.invert) - onCurve(this.curve, level));
    return opaqueGrey((clamp(level, 0, 255) + 0.5) | 0);
  }

  private shadeIntegers(bits: Uint8Array | Uint16Array, out: Uint32Array, from: number, to: number): void {
    const table = this.table;
    for (let i = from; i < to; i++) out[i] = table[bits[i] ?? 0] ?? 0;
  }

  private shadeWide(values: Float32Array | Uint32Array, out: Uint32Array, from: number, to: number): void {
    for (let i = from; i < to; i++) out[i] = this.colour(values[i] ?? 0);
  }

  private shadeColours(channels: Uint8Array | Uint16Array, out: Uint32Array, from: number, to: number): void {
    const level = (at: number): number => (this.table[channels[at] ?? 0] ?? 0) & 255;
    for (let i = from; i < to; i++)
      out[i] = BLACK | level(3 * i) | (level(3 * i + 1) << 8) | (level(3 * i + 2) << 16);
  }
}
