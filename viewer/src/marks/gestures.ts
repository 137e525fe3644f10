// What a press of the measuring tools means: it drags a mark that is there, or else draws one.

import { toast } from "../dom";
import { nearest } from "../path_picking";
import { toPane, toWorld, type Point, type Shot } from "../shot";
import { add, along, clamp, dot, scale, subtract, type Vec } from "../vector";
import { handlesOf, marksIn } from "./drawing";
import { centreOf, ellipse, isWhole, moved, newMark, pointOf, type Kind, type Mark } from "./mark";
import type { Marks } from "./marks";
import { holds, outlineOf } from "./seen";

interface Press {
  shot: Shot; // What was on screen when it began.
  start: Point;
  reach: number;
}

/** The points of the mark when the pointer is at this place. */
type Shape = (to: Vec) => readonly Vec[];

function distanceToLine([x, y]: Point, from: Point, to: Point): number {
  const [dx, dy] = [to[0] - from[0], to[1] - from[1]];
  const share = clamp(((x - from[0]) * dx + (y - from[1]) * dy) / (dx * dx + dy * dy || 1), 0, 1);
  return Math.hypot(x - from[0] - share * dx, y - from[1] - share * dy);
}

/** The mark whose outline is pressed. The newest lies on top. */
function pressedOutline({ shot, start, reach }: Press, marks: Mark[]): Mark | undefined {
  const near = (at: Point, i: number, all: Point[]): boolean =>
    distanceToLine(start, all[i - 1] ?? at, at) <= reach;
  return marks.filter((mark) => outlineOf(shot, mark).some(near)).at(-1);
}

/** Chooses the mark that is pressed, or none. Returns whether one is. */
export function choosePressed(press: Press, marks: Marks): boolean {
  marks.chosenId = pressedOutline(press, marksIn(press.shot, marks).outlined)?.id ?? null;
  return marks.chosenId !== null;
}

/** A handle moves its point, or stretches a round region. A region's outline moves all of it. */
function grip(press: Press, marks: Marks): { mark: Mark; shape: Shape } | null {
  const { shot, start, reach } = press;
  const from = toWorld(shot, start);
  const own = marksIn(shot, marks).outlined.filter((mark) => marks.mayChange(mark));
  const handles = own.flatMap((mark) =>
    handlesOf(shot, mark).map((index, place, all) => ({ mark, index, place, all })),
  );
  const places = handles.map(({ mark, index }) => toPane(shot, pointOf(mark, index)));
  const handle = handles[nearest(places, start, reach)];
  if (!handle) {
    const mark = pressedOutline(
      press,
      own.filter(({ kind, id }) => kind === "region" && id === marks.chosenId),
    );
    return mark ? { mark, shape: (to) => mark.points.map((point) => add(point, subtract(to, from))) } : null;
  }
  const { mark, index, place, all } = handle;
  if (all.length === mark.points.length)
    return {
      mark,
      shape: (to) => mark.points.map((at, i) => (i === index ? add(at, subtract(to, from)) : at)),
    };
  const [side, centre] = [place === 0 ? shot.right : shot.down, centreOf(mark)];
  const out = (point: Vec): number => dot(subtract(point, centre), side);
  const growth = (to: Vec): number => dot(subtract(to, from), side) / out(pointOf(mark, index));
  return { mark, shape: (to) => mark.points.map((point) => along(point, side, out(point) * growth(to))) };
}

/** An angle's first drag leads from one end to the vertex. */
function shapeOf(kind: Kind, { right, down }: Shot, from: Vec): Shape {
  return (to) => {
    const half = scale(subtract(to, from), 0.5);
    const axis = (side: Vec): Vec => scale(side, Math.abs(dot(half, side)));
    if (kind === "region") return ellipse(add(from, half), axis(right), axis(down));
    return { point: [to], ruler: [from, to], angle: [from, to, to] }[kind];
  };
}

export class MarkPress {
  private readonly mark: Mark | null = null;
  private readonly before: Mark | undefined; // Of a mark that is moved.
  private readonly shape: Shape = () => [];
  private readonly goesOn: boolean = false; // An angle then lacks its second arm.
  private dragged = false;

  constructor(
    private readonly press: Press,
    private readonly marks: Marks,
    kind: Kind,
  ) {
    const { shot, start } = press;
    const { draft } = marks;
    const gripped = draft ? null : grip(press, marks);
    if (shot.line) {
      toast("A reformat bends distances. Measure in a flat pane.");
    } else if (draft && holds(shot, draft.points)) {
      [this.mark, this.shape] = [draft, (to) => [...draft.points.slice(0, 2), to]];
    } else if (gripped) {
      [this.mark, this.before, this.shape] = [gripped.mark, gripped.mark, gripped.shape];
    } else {
      this.shape = shapeOf(kind, shot, toWorld(shot, start));
      [this.mark, this.goesOn, marks.draft] = [newMark(kind, [toWorld(shot, start)]), kind === "angle", null];
    }
  }

  /** The mark follows the pointer only while the pane shows the slice in which it lies. */
  drag(at: Point, _: Point, shot: Shot): void {
    if (!this.mark || !holds(shot, this.mark.points)) return;
    const points = this.shape(toWorld(shot, at));
    if (holds(shot, points)) [this.marks.draft, this.dragged] = [moved(this.mark, points), true];
  }

  /** A click finishes an angle, chooses a mark, or sets a point. */
  release(): void {
    const { marks, press, mark, before } = this;
    if (!mark) return;
    if (!this.dragged) {
      if (!marks.draft && (choosePressed(press, marks) || mark.kind !== "point")) return;
      this.drag(press.start, press.start, press.shot);
    }
    const { draft, hindrance } = marks;
    if (this.goesOn && draft) {
      toast("Now click the end of the angle's second arm.");
      return;
    }
    marks.draft = null;
    if (!before && hindrance) toast(hindrance);
    else if (draft && isWhole(draft, press.shot.pitch / 2)) marks.put(draft, before);
  }
}

/** Lets an angle's second arm follow a pointer that is not pressed. */
export function hover(marks: Marks, shot: Shot, at: Point): void {
  const { draft } = marks;
  if (draft?.kind !== "angle") return;
  const points = [...draft.points.slice(0, 2), toWorld(shot, at)];
  if (holds(shot, points)) marks.draft = moved(draft, points);
}
