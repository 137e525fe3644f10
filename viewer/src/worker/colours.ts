// Pictures that are made of several slices: channels that add up, and one scan washed over another.

import type { DisplayWindow, Scan } from "../api";
import type { Ink } from "../frames";
import { clamp } from "../vector";
import { Shader, type Indexed } from "./shade";
import type { Slice } from "./stream";

const OPAQUE = 0xff000000;
const NO_INK = new Uint32Array(1 << 16);

const palette = (colour: (level: number) => number): Uint32Array =>
  Uint32Array.from({ length: 256 }, (_, level) => colour(level));

/** From red through yellow to white. The top byte is its weight, so that the lowest values hide nothing. */
const HEAT = palette((level) => {
  const [weight = 0, green = 0, blue = 0] = [0, 255, 510].map((from) => clamp(3 * level - from, 0, 255));
  return 255 | (green << 8) | (blue << 16) | (weight << 24);
});

/** Red, green and blue have ten bits each, so that four channels can be added without a carry. */
function shadesOf(colour: string): Uint32Array {
  const part = (at: number, level: number): number =>
    Math.round((parseInt(colour.slice(at, at + 2), 16) * level) / 255);
  return palette((level) => part(1, level) | (part(3, level) << 10) | (part(5, level) << 20));
}

function addUp(first: Indexed, further: Indexed[], out: Uint32Array, from: number, to: number): void {
  const none: Indexed = [first[0], NO_INK];
  const [[a, inA], [b, inB] = none, [c, inC] = none, [d, inD] = none] = [first, ...further];
  for (let i = from; i < to; i++) {
    const sum =
      ((inA[a[i] ?? 0] ?? 0) + (inB[b[i] ?? 0] ?? 0) + (inC[c[i] ?? 0] ?? 0) + (inD[d[i] ?? 0] ?? 0)) | 0;
    const full = sum | ((((sum >> 8) | (sum >> 9)) & 0x100401) * 255);
    out[i] = OPAQUE | (full & 0xff) | ((full >> 2) & 0xff00) | ((full >> 4) & 0xff0000);
  }
}

export class Colours {
  private readonly inks: { colour: string; shader: Shader }[] = [];
  private heat: Shader | undefined;
  private room = new Uint32Array();

  mix(scan: Scan, slices: Slice[], inks: Ink[], invert: boolean, out: Uint32Array): void {
    const shaders = inks.map(({ colour, window }, k) => {
      const kept = this.inks[k];
      const { shader } = (this.inks[k] =
        kept?.colour === colour ? kept : { colour, shader: new Shader(shadesOf(colour), 0) });
      shader.configure(scan, { window, invert });
      return shader;
    });
    const [first, ...further] = slices.flatMap(({ pixels }, k) =>
      shaders[k] ? [shaders[k].indexed(pixels)] : [],
    );
    if (!first || !slices[0]) return;
    const { inside, width, height } = slices[0];
    for (let row = 0; row < height; row++) {
      const [from, to] = [row * width + (inside[2 * row] ?? 0), row * width + (inside[2 * row + 1] ?? 0)];
      out.fill(OPAQUE, row * width, from).fill(OPAQUE, to, (row + 1) * width);
      addUp(first, further, out, from, to);
    }
  }

  wash(scan: Scan, slice: Slice, window: DisplayWindow, opacity: number, out: Uint32Array): void {
    this.heat ??= new Shader(HEAT, 0);
    this.heat.configure(scan, { window, invert: false });
    const colours = this.roomFor(out);
    this.heat.shade(scan, slice, colours);
    for (let i = 0; i < out.length; i++) {
      const over = colours[i] ?? 0;
      const under = out[i] ?? 0;
      const share = Math.round(((over >>> 24) * opacity * 256) / 255);
      const redBlue = ((over & 0xff00ff) * share + (under & 0xff00ff) * (256 - share)) >>> 8;
      const green = ((over & 0xff00) * share + (under & 0xff00) * (256 - share)) >>> 8;
      out[i] = OPAQUE | (redBlue & 0xff00ff) | (green & 0xff00);
    }
  }

  private roomFor(picture: Uint32Array): Uint32Array {
    if (this.room.length < picture.length) this.room = new Uint32Array(picture.length);
    return this.room;
  }
}
