// What is drawn over a 3-D picture.

import { channelCount, channelName, timePoints, timeText } from "../frames";
import { AMBER, drawCaptions, type Caption, type Remarks } from "../overlay";
import { stroke, type Pen } from "../pen";
import { toPane } from "../shot";
import { rangeText, sentence, short } from "../text";
import { scale } from "../vector";
import { normalOf, type View } from "../view";
import { clipEdges } from "./camera";
import { endsOf } from "./look";
import type { Plan } from "./plan";
import type { Rendering } from "./render";

export interface Shown {
  plan: Plan;
  coarse: boolean;
  picture: Rendering;
}

const COLOUR = "#5cb3f5";
const MARK = [4, 11] as const; // The crosshair's arms begin and end so far from its point.

const isClipped = ({ volume }: Plan): boolean => volume.cuts.some(Boolean);

function drawCrosshair(pen: Pen, plan: Plan, view: View): void {
  const [x, y] = toPane(plan, view.cursor);
  for (const [colour, width] of [["#000a", 3] as const, [COLOUR, 1.5] as const])
    for (const angle of [0, 1, 2, 3].map((quarter) => (quarter * Math.PI) / 2))
      stroke(
        pen,
        colour,
        width,
        ...MARK.map((far) => [x + far * Math.cos(angle), y + far * Math.sin(angle)] as const),
      );
}

function planeCaptions(plan: Plan, view: View): Caption[] {
  const { space, exact } = plan;
  const lines: Caption[] = [
    ["3-D", { colour: COLOUR, bold: true }],
    [`From ${space.letters(scale(normalOf(plan), -1))}`],
  ];
  if (timePoints(space.scan) > 1) lines.push([timeText(space.scan, exact.time)]);
  if (isClipped(plan)) lines.push(["Clipped", { colour: AMBER }]);
  if (view.labels !== null) lines.push(["No overlay in 3-D", { colour: AMBER }]);
  return lines;
}

function displayCaptions({ plan, coarse, picture: { level, curve } }: Shown): Caption[] {
  const { space, volume, exact } = plan;
  const lines: Caption[] = channelCount(space.scan) > 1 ? [[channelName(space.scan, exact.channel)]] : [];
  lines.push([sentence({ message: volume.curve ? `${volume.preset}, edited` : volume.preset })]);
  if (curve && volume.preset === "maximum") lines.push([rangeText(space.scan, ...endsOf(curve))]);
  lines.push([`Zoom ${short(volume.camera.zoom, 3)}×`]);
  if (coarse) lines.push(["Coarse preview", { colour: AMBER }]);
  else if (level > 0) lines.push([`Level ${level}: 1/${2 ** level} resolution`, { colour: AMBER }]);
  else if (!plan.stretched) lines.push(["Full resolution"]);
  if (plan.stretched) lines.push(["Enlarged from fewer pixels", { colour: AMBER }]);
  return lines;
}

/** Returns what it has written in the corners. */
export function annotate(pen: Pen, shown: Shown, view: View, remarks: Remarks): string[] {
  const { plan } = shown;
  if (isClipped(plan))
    for (const edge of clipEdges(plan.volume, plan.space))
      stroke(pen, `${AMBER}60`, 1, ...edge.map((end) => toPane(plan, end)));
  if (view.crosshair) drawCrosshair(pen, plan, view);
  const corners = { plane: planeCaptions(plan, view), display: displayCaptions(shown) };
  return drawCaptions(pen, { ...plan, line: null }, corners, null, { ...remarks, caution: "" });
}
