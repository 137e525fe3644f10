// Shades the part of a slice that has come, to be drawn over its coarse preview.

import type { Patch } from "../messages";
import type { Quality } from "../quality";
import { crop } from "./crop";
import { ARRAYS, BLANK_BYTE } from "./merger";
import type { Slice, Unfinished } from "./stream";

/** `slice` has the pixels of Merger.unfinished. One whose value happens to be the blank one stays coarse too. */
export function patchOf(
  slice: Unfinished,
  quality: Quality,
  shade: (part: Slice, out: Uint32Array) => void,
): Patch | null {
  const { pixels, width, height } = slice;
  const [blank] = new ARRAYS[slice.voxel_type](new Uint8Array(4).fill(BLANK_BYTE).buffer);
  const channels = pixels.length / (width * height);
  const inside = new Int32Array(2 * height);
  let [left, top, right, bottom] = [width, height, 0, 0];
  for (let row = 0; row < height; row++) {
    let [first, end] = [0, width];
    while (first < end && pixels[channels * (row * width + first)] === blank) first++;
    while (first < end && pixels[channels * (row * width + end - 1)] === blank) end--;
    if (first === end) continue;
    inside.set([first, end], 2 * row);
    [left, top, right, bottom] = [Math.min(left, first), Math.min(top, row), Math.max(right, end), row + 1];
  }
  if (left >= right) return null;
  const part = crop({ ...slice, inside }, left, top, right - left, bottom - top);
  const out = new Uint32Array(part.width * part.height);
  shade(part, out);
  const values = part.pixels;
  for (let i = 0; i < out.length; i++) if (values[channels * i] === blank) out[i] = 0;
  return { quality, left, top, width: part.width, rgba: out.buffer };
}
