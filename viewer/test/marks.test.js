import assert from "node:assert/strict";
import { test } from "node:test";
import { planShot, toPane } from "../src/shot";
import { History } from "../src/undo";
import { PANES, initialView, keepInView, pan, scrub } from "../src/view";
import { ct } from "./support";

test("edits are undone and redone in order, and a new one ends the redoing", () => {
  const view = initialView(ct());
  const history = new History(view);
  for (const x of [1, 2, 3]) {
    view.path.push([x, 0, 0]);
    history.record();
  }
  const after = (...steps) => steps.map((by) => (history.step(by), view.path.length));
  assert.deepEqual(after(-1, -1, -1, -1, 1, 1), [2, 1, 0, 0, 1, 2]);
  view.path = [];
  assert.deepEqual(after(1, -1), [0, 2]);
});

test("a zoomed pane follows the crosshair, but not along its own normal", () => {
  const space = ct();
  const view = initialView(space);
  const size = [500, 300];
  for (const pane of PANES) view.cameras[pane].zoom = 8;
  pan(view.cameras.axial, 100, 0);
  const panned = view.cameras.axial.centre;
  for (let step = 0; step < 100; step++) {
    const from = view.cursor;
    scrub(view, space, "axial", 1);
    for (const pane of PANES) keepInView(view, space, pane, from, size);
    for (const pane of PANES.slice(1)) {
      const at = toPane(planShot(view, space, pane, size, 1), view.cursor);
      assert.ok(at.every((x, i) => x > 0 && x < size[i]));
    }
  }
  assert.deepEqual(view.cameras.axial.centre, panned);
});
