import assert from "node:assert/strict";
import { test } from "node:test";
import { planShot } from "../src/shot";
import { sliceOf } from "../src/stack";
import { PANES, alignWithStack, initialView, pan, scrub, turn } from "../src/view";
import { Stacks } from "../src/worker/stacks";
import { ct, random } from "./support";

test("a stack has just the previews that scrolling leads to, in any direction", () => {
  const next = random(7);
  const kinds = new Set();
  for (let round = 0; round < 200; round++) {
    const space = ct({ dims: [next() < 0.3 ? 1500 : 300, 800, 90], shear: next() < 0.3 ? 0.4 : 0 });
    const [view, pane] = [initialView(space), PANES[round % 4]];
    if (next() < 0.3) alignWithStack(view, space);
    else turn(view, [0.6, 0, 0.8], 6 * next());
    view.cameras[pane].zoom = 0.5 + 4 * next();
    view.slab = next() < 0.2 ? "max" : "none";
    const plan = () => planShot(view, space, pane, [700, 500], 1);
    const { stack } = plan();
    if (!stack) continue;
    kinds.add(`${stack.whole} ${stack.eager}`);
    for (let far = 1; far <= 30; far++) {
      scrub(view, space, pane, round % 3 ? 1 : -1);
      const { stack: here, qualities } = plan();
      assert.deepEqual([here.key, Math.abs(here.index - stack.index)], [stack.key, far]);
      const axis = stack.step.indexOf(1);
      if (stack.whole) assert.equal(sliceOf(stack, here.index).origin[axis], qualities[1].origin[axis]);
      else assert.equal(JSON.stringify(sliceOf(stack, here.index)), JSON.stringify(qualities[1]));
    }
  }
  assert.equal(kinds.size, 3);
});

test("a stack of stored slices outlasts zooming, panning and resizing, and a huge scan has none", () => {
  const [space, view] = [ct(), initialView(ct())];
  const { key, count } = planShot(view, space, "axial", [1600, 1100], 1).stack;
  view.cameras.axial.zoom = 5;
  pan(view.cameras.axial, 20, -30);
  assert.deepEqual([planShot(view, space, "axial", [400, 300], 2).stack.key, count], [key, 324]);
  const huge = ct({ dims: [4000, 4000, 4000] });
  assert.equal(planShot(initialView(huge), huge, "axial", [900, 700], 1).stack, null);
});

const layers = (key, index) => ({
  key,
  index,
  count: 100,
  whole: true,
  step: [0, 0, 1],
  offset: [0, 0, 0],
  first: { origin: [0, 0, 0], u: [1, 0, 0], v: [0, 1, 0], viewport: [4, 2] },
});
const layer = () => ({
  pixels: Uint8Array.of(0, 1, 2, 3, 4, 5, 6, 7),
  inside: Int32Array.of(0, 4, 0, 2),
  width: 4,
  height: 2,
  voxel_type: "uint8",
});
const LAYER_BYTES = 1024 + 24;

function fill(stacks, stack, stride = 0) {
  const loaded = [];
  stacks.read(stack);
  for (
    let index;
    ([index] = stacks.lacking(stack, stride)) && index !== undefined && loaded.push(index) < 1000;
  )
    stacks.put(stack, index, layer());
  return loaded;
}

test("stacks load outwards, each slice once, within their memory", () => {
  const stacks = new Stacks(7.5 * LAYER_BYTES);
  const held = (key) => [...Array(100).keys()].filter((index) => stacks.has(layers(key, 0), index));
  assert.deepEqual(fill(stacks, layers("a", 50)), [50, 51, 49, 52, 48, 53, 47]);
  assert.deepEqual(fill(stacks, layers("a", 52)), [54, 55]);
  assert.deepEqual(held("a"), [49, 50, 51, 52, 53, 54, 55]);
  assert.deepEqual(fill(stacks, layers("b", 98), -2), [96, 94, 97, 95, 93, 98, 99]);
  assert.deepEqual([held("a"), stacks.progress(layers("b", 98))], [[], { loaded: 7, wanted: 7 }]);
});

test("a zoomed pane gets its rectangle of a whole layer and of its labels", () => {
  const [stacks, stack] = [new Stacks(), layers("a", 9)];
  stacks.read(stack);
  stacks.put(stack, 9, { ...layer(), labels: layer() });
  const found = stacks.find(stack, { ...stack.first, origin: [1, 1, 9], viewport: [2, 1] });
  for (const { pixels, inside } of [found, found.labels])
    assert.deepEqual([...pixels, ...inside], [5, 6, 0, 1]);
});
