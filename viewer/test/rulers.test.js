import assert from "node:assert/strict";
import { test } from "node:test";
import { readMarks, writeMarks } from "../src/marks/links";
import { ellipse, newMark } from "../src/marks/mark";
import { goTo, shows } from "../src/marks/seen";
import { sizeText } from "../src/marks/words";
import { planShot, toWorld } from "../src/shot";
import { PANES, initialView, scrub, turn } from "../src/view";
import { ct, random } from "./support";

for (const [kind, corners] of Object.entries({ ruler: 2, angle: 3, region: 5, point: 1 })) {
  test(`every ${kind} can be brought back into view`, () => {
    const [next, space] = [random(3), ct({ shear: 0.3 })];
    const view = initialView(space);
    const shot = (pane) => planShot(view, space, pane, [600, 400], 1);
    const marks = Array.from({ length: 200 }, (_, count) => {
      const pane = PANES[count % 4];
      turn(view, view.cameras.oblique[count % 3 ? "right" : "down"], 3 * next());
      scrub(view, space, pane, Math.round(20 * next() - 10));
      return newMark(
        kind,
        Array.from({ length: corners }, () => toWorld(shot(pane), [600 * next(), 400 * next()])),
      );
    });
    marks.forEach((mark, count) => {
      const pane = goTo(view, space, mark);
      assert.deepEqual([pane, shows(shot(pane), mark)], [kind === "point" ? pane : PANES[count % 4], true]);
    });
  });
}

test("a link keeps every kind of mark, with its size, and drops malformed ones", () => {
  const [o, x, y] = [
    [0, 0, 0],
    [3, 0, 0],
    [0, 4, 0],
  ];
  const shapes = [
    ["point", [x]],
    ["ruler", [x, y]],
    ["angle", [x, o, y]],
    ["region", [x, o, y]],
    ["region", ellipse(x, x, y)],
  ];
  const link = new URLSearchParams("ruler=1,2,3&point=1,2,NaN&constructor=1,2,3");
  writeMarks(
    link,
    shapes.map((shape) => newMark(...shape)),
  );
  assert.equal(link.getAll("ellipse").length, 1);
  assert.deepEqual(
    readMarks(link).map((mark) => sizeText(mark, ct())),
    ["", "5 mm", "90.0°", "6 mm²", "37.59 mm²"],
  );
});
