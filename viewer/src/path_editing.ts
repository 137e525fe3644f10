// Adding and moving the points of the path, by pointer or by key.

import { findInSlab } from "./depth";
import { toast } from "./dom";
import { MAX_POINTS, insertPoint, removePoint, unplaced } from "./path";
import { placeInPath, pressedPoint, type Press } from "./path_picking";
import { inSlice, toWorld, type Point, type Shot } from "./shot";
import { sentence } from "./text";
import { add, largest, subtract, type Vec } from "./vector";
import type { View } from "./view";

/** The pane in which the reader places a point. */
export interface Placing {
  view: View;
  shot: Shot;
  token: string;
}

const DELIBERATE_PIXELS = 24; // A click slips less far than this.

function mayPlace({ shot }: Placing): boolean {
  if (shot.slab === "mean") toast("A mean slab shows no depth. Trace in a thin slice, a MIP or a MinIP.");
  return shot.slab !== "mean";
}

/**
 * Gives a point that was placed in a slab the depth of what the slab shows there. If that cannot be read, the point
 * goes back to where it was `before`, or is removed if it is new.
 */
async function settle({ view, shot, token }: Placing, index: number, before?: Vec): Promise<void> {
  const point = view.path[index];
  if (!point || shot.slab === "none" || !inSlice(shot, point, true)) return;
  unplaced.add(point);
  const [{ time }, { channel }] = [shot.qualities[0], view];
  let found = before;
  try {
    found =
      (await findInSlab(token, shot, point, { ...(time && { time }), ...(channel && { channel }) })) ?? point;
    if (found === point)
      toast("Nothing stands out in the slab there, so check this point's depth in another pane.");
  } catch (error) {
    toast(`The point was not placed, since its depth could not be read. ${sentence(error as Error)}.`);
  }
  unplaced.delete(point);
  const at = view.path.indexOf(point);
  if (at < 0) return;
  const repeats = (other?: Vec): boolean =>
    !!other && !!found && largest(shot.space.directionToVoxels(subtract(other, found))) < 0.5;
  if (found && (before || ![view.path[at - 1], view.path[at + 1]].some(repeats))) view.path[at] = found;
  else removePoint(view, at);
}

/** Returns whether the path now has the point. */
function insert(placing: Placing, point: Vec, index: number): boolean {
  if (!mayPlace(placing)) return false;
  const added = insertPoint(placing.view, point, index);
  if (!added) toast(`A path holds ${MAX_POINTS} points. Delete removes one.`);
  return added;
}

export function addAtCrosshair(placing: Placing): void {
  const { view } = placing;
  const count = view.path.length;
  if (insert(placing, [...view.cursor], Math.min(view.chosen + 1, count)) && view.path.length > count)
    void settle(placing, view.chosen);
}

export function moveToCrosshair(placing: Placing): void {
  const { view } = placing;
  const before = view.path[view.chosen];
  if (!before || !mayPlace(placing)) return;
  view.path[view.chosen] = [...view.cursor];
  void settle(placing, view.chosen, before);
}

/**
 * One press of the Path tool. It takes the point under it in the slice, or else adds one. A point of another slice is
 * taken only by a drag that is too long to be a click that slipped, and keeps its depth, so two panes can place it.
 */
export class PathPress {
  private held: { index: number; from: Vec; added: boolean } | null = null;
  private taken = false;

  constructor(private readonly press: Press & Placing) {}

  drag(at: Point): void {
    const { view, shot, start } = this.press;
    const elsewhere = pressedPoint(this.press, false) < 0 && pressedPoint(this.press, true) >= 0;
    if (!this.taken && elsewhere && Math.hypot(at[0] - start[0], at[1] - start[1]) < DELIBERATE_PIXELS)
      return;
    this.take(true);
    if (this.held && this.held.index < view.path.length)
      view.path[this.held.index] = add(this.held.from, subtract(toWorld(shot, at), toWorld(shot, start)));
  }

  release(): void {
    this.take(false);
    if (!this.held) return;
    const { index, from, added } = this.held;
    if (added || this.press.view.path[index] !== from)
      void settle(this.press, index, added ? undefined : from);
  }

  private take(atAnyDepth: boolean): void {
    if (this.taken) return;
    this.taken = true;
    const { view } = this.press;
    const [count, pressed] = [view.path.length, pressedPoint(this.press, atAnyDepth)];
    if (pressed >= 0) {
      view.chosen = pressed;
    } else {
      const { point, index } = placeInPath(this.press);
      if (!insert(this.press, [...point], index)) return;
    }
    const from = view.path[view.chosen];
    if (from && mayPlace(this.press))
      this.held = { index: view.chosen, from, added: view.path.length > count };
  }
}
