// The reader's path, as each pane shows it.

import { centreline } from "./path";
import { stroke, type Pen } from "./pen";
import { inSlice, toPane, type Point, type Shot } from "./shot";
import type { View } from "./view";

export const PATH_COLOUR = "#e58cf5";

/** Where the path's points are in a pane. The curved pane has them down its middle. */
export function handles(shot: Shot, view: View): Point[] {
  if (!shot.line) return view.path.map((point) => toPane(shot, point));
  return shot.line.distances().map((y) => toPane(shot, [0, y, 0]));
}

/** What lies outside the slice is faint and hollow. */
export function drawPath(pen: Pen, shot: Shot, view: View): void {
  pen.save();
  const line = shot.line ? "" : centreline(view, shot.space); // It would hide the vessel that it straightens.
  const points = typeof line === "string" ? [] : line.points();
  pen.globalAlpha = 0.55;
  stroke(pen, PATH_COLOUR, 1, ...points.map((point) => toPane(shot, point)));
  pen.globalAlpha = 1;
  let run: Point[] = [];
  for (const point of [...points, null]) {
    if (point && inSlice(shot, point, true)) {
      run.push(toPane(shot, point));
    } else if (run.length > 0) {
      stroke(pen, PATH_COLOUR, 2, ...run);
      run = [];
    }
  }
  handles(shot, view).forEach(([x, y], i) => {
    pen.beginPath();
    pen.arc(x, y, i === view.chosen ? 5 : 3.5, 0, 2 * Math.PI);
    pen.fillStyle = pen.strokeStyle = i === view.chosen ? "#fff" : PATH_COLOUR;
    pen.lineWidth = 1.25;
    pen.stroke();
    if (!shot.line && inSlice(shot, view.path[i] ?? shot.middle)) pen.fill();
  });
  pen.restore();
}
