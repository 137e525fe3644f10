// The parts of one picture, as they come from a gateway in any order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Layers } from "../src/worker/layers";
import { Mixer } from "../src/worker/mixer";

function askForChannels() {
  const seen = { lanes: [], slices: [], failures: [] };
  const layers = Object.assign(Object.create(Layers.prototype), {
    groups: new Map(),
    spaces: null,
    stream: { ready: true, request: (lane) => seen.lanes.push(lane), cancel() {} },
    events: { slice: (slice) => seen.slices.push(slice), failure: (failure) => seen.failures.push(failure) },
  });
  layers.request(2, "a", { channels: [5, 0, 3] }, {});
  return [layers, seen];
}

test("channels come as one slice, in the order asked", () => {
  const [layers, seen] = askForChannels();
  for (const id of [3, 1, 2]) layers.onSlice({ id, version: 1 });
  assert.equal(new Set(seen.lanes).size, 3);
  assert.deepEqual(
    seen.slices.map((slice) => [slice, ...slice.further].map(({ id }) => id)),
    [[1, 2, 3]],
  );
});

test("channels of two versions make no picture", () => {
  const [layers, seen] = askForChannels();
  for (const id of [1, 2, 3]) layers.onSlice({ id, version: id === 3 ? 2 : 1 });
  assert.deepEqual(seen.slices, []);
});

test("a picture fails once, and its other channels are not shown", () => {
  const [layers, seen] = askForChannels();
  for (const id of [2, 3]) layers.onFailure({ id, pane: seen.lanes[id - 1], error: "unavailable" });
  layers.onSlice({ id: 1, version: 1 });
  assert.deepEqual(
    [seen.failures, seen.slices, layers.groups.size],
    [[{ id: 1, pane: 2, error: "unavailable" }], [], 0],
  );
});

test("four full channels saturate without spilling into another colour", () => {
  for (const [type, Pixels] of Object.entries({
    uint8: Uint8Array,
    int16: Int16Array,
    float32: Float32Array,
  })) {
    const slice = { pixels: Pixels.of(255, 20, 255), inside: Int32Array.of(0, 2), width: 3, height: 1 };
    const inks = Array(4).fill({ colour: "#ff0080", window: { centre: 127.5, width: 255 } });
    const out = new Uint32Array(3);
    new Mixer().mix(
      { type, slope: 1, intercept: 0 },
      { ...slice, further: Array(3).fill(slice) },
      inks,
      false,
      out,
    );
    assert.deepEqual([...out], [0xffff00ff, 0xff280050, 0xff000000], type);
  }
});
