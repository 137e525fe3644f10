// Marks, as each pane shows them.

import { AMBER, write } from "../overlay";
import type { Pen } from "../pen";
import { lastInPane, toPane, type Point, type Shot } from "../shot";
import { isStored, pointOf, type Mark } from "./mark";
import type { Marks } from "./marks";
import { inPlane, isInside, outlineOf, shows } from "./seen";
import { lineOf, sizeText, spreadText } from "./words";

const COLOUR = "#7dfbe0";
const MAX_OUTLINED = 300; // Of more in one pane, each is a dot.
const MAX_LABELLED = 20; // Of more, only the chosen one has its size written,
const MAX_WITH_TEXT = 8; // and likewise its text.
const MAX_CHARACTERS = 32;
const CELLS_ACROSS = 1 << 14;
const LINE = 16;
const MOST_CORNERS = 12; // A region with more is stretched as a whole.

const colourOf = (mark: Mark): string => (isStored(mark) && mark.outdated ? AMBER : COLOUR);

/** The indices of the points that can be dragged. Those of a round region are its rightmost and its lowest. */
export function handlesOf(shot: Shot, mark: Mark): number[] {
  const places = mark.points.map((point) => toPane(shot, point));
  if (places.length <= MOST_CORNERS) return [...places.keys()];
  return ([0, 1] as const).map((axis) => {
    const values = places.map((place) => place[axis]);
    return values.indexOf(Math.max(...values));
  });
}

/** Those that a pane has room to outline, with the draft in place of its original, and the dots for the rest. */
export function marksIn(shot: Shot, marks: Marks): { outlined: Mark[]; dots: Point[] } {
  const { draft, chosenId } = marks;
  const here = inPlane(shot, marks.all).filter((mark) => mark.id !== draft?.id && marks.hasPlace(mark));
  let [few, dots]: [Mark[], Point[]] = [here, []];
  if (here.length > MAX_OUTLINED) {
    const places = here.map((mark) => toPane(shot, pointOf(mark, 0)));
    dots = places.filter((at) => isInside(shot, at));
    if (dots.length <= MAX_OUTLINED) dots = [];
    few = here.filter(
      ({ id }, i) => id === chosenId || (dots.length === 0 && isInside(shot, places[i] ?? [-1, -1])),
    );
  }
  return { outlined: [...few, ...(draft ? [draft] : [])].filter((mark) => shows(shot, mark)), dots };
}

function drawShape(pen: Pen, shot: Shot, mark: Mark, chosen: boolean): void {
  const outline = outlineOf(shot, mark);
  pen.beginPath();
  for (const at of outline) {
    if (mark.kind === "point") pen.arc(...at, 6, 0, 2 * Math.PI);
    else pen.lineTo(...at);
  }
  for (const [colour, width] of [
    ["#000a", 3.5],
    [colourOf(mark), 1.5],
  ] as const) {
    [pen.strokeStyle, pen.lineWidth] = [colour, width + Number(chosen)];
    pen.stroke();
  }
  if (mark.kind === "point") return; // A handle would hide what it points at.
  pen.fillStyle = colourOf(mark);
  const side = chosen ? 7 : 5;
  for (const index of handlesOf(shot, mark)) {
    const [x = 0, y = 0] = outline[index] ?? [];
    pen.fillRect(x - side / 2, y - side / 2, side, side);
  }
}

function labelOf(shot: Shot, mark: Mark, marks: Marks, withText: boolean): string[] {
  const outdated = isStored(mark) && mark.outdated;
  const statistics = marks.statisticsOf(mark);
  const channel = marks.channelOf(mark);
  // What a slab shows at a mark's points may lie at different depths.
  const onSlab = shot.slab === "none" ? "" : mark.kind === "region" ? "of the middle plane" : "projected";
  const size = sizeText(mark, shot.space);
  const standing = outdated ? `from version ${mark.version}` : marks.isUnsaved(mark) && "unsaved";
  const text = Array.from(withText ? lineOf(mark.text) : "");
  return [
    [size, size && onSlab, standing, marks.isSaving(mark) && "saving…"].filter(Boolean).join(", "),
    statistics
      ? spreadText(statistics, shot.space, outdated, channel)
      : statistics === null
        ? "Not measured"
        : "",
    text.length > MAX_CHARACTERS ? `${text.slice(0, MAX_CHARACTERS).join("")}…` : text.join(""),
  ].filter(Boolean);
}

/** The rightmost place of the outline that is in the pane. */
function anchorOf(shot: Shot, mark: Mark): Point | undefined {
  const ends = outlineOf(shot, mark).map((to, i, all) => {
    const from = all[i - 1] ?? to;
    return from[0] > to[0] ? lastInPane(to, from, shot.size) : lastInPane(from, to, shot.size);
  });
  return ends
    .filter((end) => end !== null)
    .sort((a, b) => a[0] - b[0])
    .at(-1);
}

/** Returns what it has written. */
export function drawMarks(pen: Pen, shot: Shot, marks: Marks): string[] {
  const { outlined, dots } = marksIn(shot, marks);
  pen.fillStyle = COLOUR;
  // Dots that fall on one place are drawn once.
  const cells = new Set(dots.map(([x, y]) => (x >> 1) + (y >> 1) * CELLS_ACROSS));
  for (const cell of cells)
    pen.fillRect(2 * (cell % CELLS_ACROSS), 2 * Math.floor(cell / CELLS_ACROSS), 2, 2);
  const isChosen = (mark: Mark): boolean => mark.id === marks.chosenId || mark === marks.draft;
  for (const mark of outlined) drawShape(pen, shot, mark, isChosen(mark));
  const written = dots.length > 0 ? [`${dots.length} marks, shown as dots`] : [];
  for (const text of written)
    write(pen, text, [shot.size[0] / 2, shot.size[1] - 40], { colour: COLOUR, align: "center" });
  for (const mark of outlined.length > MAX_LABELLED ? outlined.filter(isChosen) : outlined) {
    const [x = 0, y = 0] = anchorOf(shot, mark) ?? [];
    const lines = labelOf(shot, mark, marks, isChosen(mark) || outlined.length <= MAX_WITH_TEXT);
    const top = Math.max(LINE / 2, Math.min(y - 10, shot.size[1] - LINE * (lines.length - 0.5)));
    lines.forEach((line, i) =>
      write(pen, line, [x + 9, top + LINE * i], { colour: colourOf(mark), size: 13, bold: i === 0 }),
    );
    written.push(`${mark.kind} ${lines.join(" ")}`.trimEnd());
  }
  return written;
}
