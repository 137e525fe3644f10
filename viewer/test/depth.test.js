import assert from "node:assert/strict";
import { test } from "node:test";
import { middleOfPeak } from "../src/depth";

test("a point goes to the middle of what stands out", () => {
  for (const [samples, middle] of [
    [[0, 0, 0, 0, 0, 9, 8, 7, 0], 6],
    [[-1000, -1000, 40, 40, 40, 300, 310, 40, 40], 5.5],
    [[9, 0, 0, 0, 0, 9, 0, 0, 0], 5],
    [[0, 5, 5, 5, 5, 5, 5], 3.5],
    [[NaN, 3, 1, 1, -Infinity], 1],
    [[4, 4, NaN], null],
    [[NaN], null],
  ])
    assert.equal(middleOfPeak(samples), middle, String(samples));
});
