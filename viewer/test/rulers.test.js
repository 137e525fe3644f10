import assert from "node:assert/strict";
import { test } from "node:test";
import { goToRuler } from "../src/rulers";
import { planShot, shows, toWorld } from "../src/shot";
import { PANES, initialView, scrub, turn } from "../src/view";
import { ct, random } from "./support";

test("every ruler can be brought back into view", () => {
  const [next, space] = [random(3), ct({ shear: 0.3 })];
  const view = initialView(space);
  const shot = (pane) => planShot(view, space, pane, [600, 400], 1);
  const rulers = Array.from({ length: 200 }, (_, count) => {
    const pane = PANES[count % 4];
    turn(view, view.cameras.oblique[count % 3 ? "right" : "down"], 3 * next());
    scrub(view, space, pane, Math.round(20 * next() - 10));
    return [0, 1].map(() => toWorld(shot(pane), [600 * next(), 400 * next()]));
  });
  rulers.forEach((ruler, count) => {
    const pane = goToRuler(view, space, ruler);
    assert.deepEqual([pane, shows(shot(pane), ruler)], [PANES[count % 4], true]);
  });
});
