import assert from "node:assert/strict";
import { test } from "node:test";
import { patchOf } from "../src/worker/patch";

test("a patch holds the pixels that have come, and is clear between them", () => {
  const pixels = new Int16Array(20).fill(0xa5a5);
  const patch = () =>
    patchOf({ pixels, width: 5, height: 4, voxel_type: "int16" }, 0, (part, out) => out.set(part.pixels));
  assert.equal(patch(), null);
  [pixels[7], pixels[13]] = [11, 22];
  const { left, top, width, rgba } = patch();
  assert.deepEqual([left, top, width, [...new Uint32Array(rgba)]], [2, 1, 2, [11, 0, 0, 22]]);
});
