// A rectangle of a slice, as a slice.

import { clamp } from "../vector";
import { ARRAYS } from "./merger";
import type { Slice } from "./stream";

export function crop(slice: Slice, left: number, top: number, width: number, height: number): Slice {
  const channels = slice.pixels.length / (slice.width * slice.height);
  const pixels = new ARRAYS[slice.voxel_type](channels * width * height);
  for (let row = 0; row < height; row++) {
    const start = channels * ((top + row) * slice.width + left);
    pixels.set(slice.pixels.subarray(start, start + channels * width), channels * width * row);
  }
  const inside = slice.inside
    .slice(2 * top, 2 * (top + height))
    .map((column) => clamp(column - left, 0, width));
  return {
    ...slice,
    pixels,
    inside,
    width,
    height,
    further: slice.further?.map((each) => crop(each, left, top, width, height)),
    labels: slice.labels && crop(slice.labels, left, top, width, height),
  };
}
