// Unsaved marks in the fragment of a link.

import { AXES, length, subtract, type Vec } from "../vector";
import {
  ELLIPSE_CORNERS,
  MAX_UNSAVED,
  centreOf,
  ellipse,
  newMark,
  pointOf,
  type Kind,
  type Mark,
} from "./mark";

// Each key's kind, with the fewest and the most vectors. The key `angle` is the curved pane's.
const KEYS: Record<string, [Kind, number, number] | undefined> = {
  point: ["point", 1, 1],
  ruler: ["ruler", 2, 2],
  angle_of: ["angle", 3, 3],
  region: ["region", 3, 256],
  ellipse: ["region", 3, 3],
};

/** The arguments of `ellipse` that give this region, if any do. They take a sixteenth of the text. */
function axesOf(mark: Mark): [Vec, Vec, Vec] | null {
  if (mark.points.length !== ELLIPSE_CORNERS) return null;
  const centre = centreOf(mark);
  const [first, second] = [pointOf(mark, 0), pointOf(mark, ELLIPSE_CORNERS / 4)];
  const axes: [Vec, Vec, Vec] = [centre, subtract(first, centre), subtract(second, centre)];
  const gaps = ellipse(...axes).map((corner, i) => length(subtract(corner, pointOf(mark, i))));
  return Math.max(...gaps) <= 1e-9 * length(axes[1]) ? axes : null;
}

export function writeMarks(link: URLSearchParams, marks: Mark[]): void {
  for (const mark of marks) {
    const axes = axesOf(mark);
    const key = axes ? "ellipse" : mark.kind === "angle" ? "angle_of" : mark.kind;
    link.append(key, (axes ?? mark.points).flat().join(","));
  }
}

/** Those that are malformed are left out. */
export function readMarks(link: URLSearchParams): Mark[] {
  const marks: Mark[] = [];
  for (const [key, text] of link) {
    const [kind, fewest = 0, most = 0] = (Object.hasOwn(KEYS, key) && KEYS[key]) || [];
    const numbers = kind ? text.split(",").map(parseFloat) : [];
    const count = numbers.length / AXES.length;
    if (
      !kind ||
      !Number.isInteger(count) ||
      count < fewest ||
      count > most ||
      !numbers.every(Number.isFinite)
    )
      continue;
    const at = (i: number): Vec => [numbers[3 * i] ?? 0, numbers[3 * i + 1] ?? 0, numbers[3 * i + 2] ?? 0];
    const points =
      key === "ellipse" ? ellipse(at(0), at(1), at(2)) : Array.from({ length: count }, (_, i) => at(i));
    if (marks.push(newMark(kind, points)) === MAX_UNSAVED) break;
  }
  return marks;
}
