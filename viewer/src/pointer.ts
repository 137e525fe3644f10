// What the mouse, a pen or a finger does in a pane.

import { MarkPress, choosePressed, hover } from "./marks/gestures";
import { KINDS, type Kind } from "./marks/mark";
import type { Marks } from "./marks/marks";
import type { Pane } from "./pane";
import { PathPress, type Placing } from "./path_editing";
import type { Press } from "./path_picking";
import { toPlane, toWorld, type Point, type Shot } from "./shot";
import type { Space } from "./space";
import type { Tool } from "./tool";
import type { Vec } from "./vector";
import { normalOf, pan, pointAt, scrub, turn, turnRoundPath, zoomAbout, type View } from "./view";
import type { Viewer } from "./viewer";

interface Grip extends Press, Placing {
  space: Space;
  pane: Pane;
  marks: Marks;
}

/** Called for each movement of a drag, with the place, the step that led there and what is now on screen. */
type Drag = ((at: Point, step: Point, shot: Shot) => void) & { end?: () => void };

const CLICK_SLOP = 3;
const RADIANS_PER_PIXEL = Math.PI / 600;
const WHEEL_NOTCH = 40;
const PIXELS_PER_LAYER = 6;

const DEGREES_PER_PIXEL = 0.6;
const MOUSE_REACH = 8;
const FINGER_REACH = 22;

function pressPath(grip: Grip): Drag {
  const press = new PathPress(grip);
  return Object.assign(press.drag.bind(press), { end: press.release.bind(press) });
}

const pressMark =
  (kind: Kind) =>
  (grip: Grip): Drag => {
    const press = new MarkPress(grip, grip.marks, kind);
    return Object.assign(press.drag.bind(press), { end: press.release.bind(press) });
  };

const DRAGS: Record<Tool | "tilt" | "spin" | "orbit", (grip: Grip) => Drag> = {
  navigate:
    ({ view, space, pane }) =>
    (at, _, shot) => {
      pointAt(view, space, pane.name, toWorld(shot, at));
    },
  scroll: ({ view, space, pane, start }) => {
    let moved = 0;
    return ([, y]) => {
      const layers = Math.trunc((start[1] - y) / PIXELS_PER_LAYER) - moved;
      if (layers !== 0) scrub(view, space, pane.name, layers);
      moved += layers;
    };
  },
  tilt:
    ({ view }) =>
    (_, [dx, dy]) => {
      turn(view, view.cameras.oblique.down, dx * RADIANS_PER_PIXEL);
      turn(view, view.cameras.oblique.right, -dy * RADIANS_PER_PIXEL);
    },
  spin:
    ({ view }) =>
    (_, [dx]) => {
      turn(view, normalOf(view.cameras.oblique), -dx * RADIANS_PER_PIXEL);
    },
  window:
    ({ view }) =>
    (_, [dx, dy]) => {
      const { centre, width } = view.window;
      view.window = { centre: centre + (dy * width) / 300, width: width * Math.exp(dx / 200) };
    },
  pan:
    ({ view, pane }) =>
    (_, [dx, dy], shot) => {
      pan(view.cameras[pane.name], dx * shot.pitch, dy * shot.pitch);
    },
  zoom:
    ({ view, pane, shot, start }) =>
    (_, [, dy]) => {
      zoomAbout(view.cameras[pane.name], toPlane(shot, start), Math.exp(-dy / 150));
    },
  orbit:
    ({ view }) =>
    (_, [dx]) => {
      turnRoundPath(view, dx * DEGREES_PER_PIXEL);
    },
  path: pressPath,
  ruler: pressMark("ruler"),
  angle: pressMark("angle"),
  region: pressMark("region"),
  point: pressMark("point"),
};

function pointAtPress(grip: Grip): void {
  const { view, space, pane, shot, start, marks } = grip;
  choosePressed(grip, marks);
  pointAt(view, space, pane.name, toWorld(shot, start));
}

// What a press does if it ends without a drag.
const CLICKS: Partial<Record<keyof typeof DRAGS, (grip: Grip) => void>> = {
  navigate: pointAtPress,
  tilt: pointAtPress,
  orbit: pointAtPress,
  path: (grip) => new PathPress(grip).release(),
  ...Object.fromEntries(KINDS.map((kind) => [kind, (grip: Grip) => pressMark(kind)(grip).end?.()])),
};

function chooseDrag(event: PointerEvent, pane: Pane, tool: Tool): keyof typeof DRAGS {
  if (event.button === 2) return "window";
  if (event.button === 1 || event.shiftKey) return "pan";
  if (pane.name === "curved" && tool === "navigate") return "orbit";
  if (tool !== "navigate" || pane.name !== "oblique") return tool;
  return event.ctrlKey || event.metaKey ? "spin" : "tilt";
}

/** Zooms and pans as one of two fingers moves, keeping the picture under both. */
function pinch(view: View, pane: Pane, from: Point, to: Point, other: Point): void {
  const [before, after] = [from, to].map(([x, y]) => Math.hypot(x - other[0], y - other[1]));
  if (!pane.wanted || !before || !after) return;
  const camera = view.cameras[pane.name];
  const { pitch } = pane.wanted;
  zoomAbout(
    camera,
    toPlane(pane.wanted, [(from[0] + other[0]) / 2, (from[1] + other[1]) / 2]),
    after / before,
  );
  pan(camera, ((to[0] - from[0]) / 2) * pitch, ((to[1] - from[1]) / 2) * pitch);
}

/** One gesture, in the pane where it began. A second finger makes it a pinch, on whichever pane it lands. */
class Gesture {
  private readonly fingers = new Map<number, Point>();
  private pane: Pane | null = null;
  private held: { grip: Grip; kind: keyof typeof DRAGS; last: Point; drag?: Drag } | null = null;

  private presses: { view: View; cursor: Vec }[] = []; // Where the crosshair was before each of the last two.

  constructor(private readonly viewer: Viewer) {}

  /** A double click is only known as one after its clicks have moved the crosshair. */
  undoClicks(): void {
    const [first] = this.presses;
    if (first) first.view.cursor = first.cursor;
  }

  down(touched: Pane, event: PointerEvent): void {
    const { open, tool, token, marks } = this.viewer;
    this.fingers.delete(event.pointerId);
    const pane = (this.pane = this.fingers.size > 0 && this.pane ? this.pane : touched);
    this.presses = open ? [...this.presses.slice(-1), { view: open.view, cursor: open.view.cursor }] : [];
    if (!open || !marks || !pane.shown) return;
    const start = pane.locate(event);
    const reach = event.pointerType === "touch" ? FINGER_REACH : MOUSE_REACH;
    const grip = { ...open, pane, start, shot: pane.shown.shot, reach, token, marks };
    this.fingers.set(event.pointerId, start);
    this.held?.drag?.end?.();
    this.held = this.fingers.size > 1 ? null : { grip, kind: chooseDrag(event, pane, tool), last: start };
    this.viewer.active = this.viewer.dragged = pane;
    touched.element.setPointerCapture(event.pointerId);
  }

  move(event: PointerEvent): void {
    const { pane, held, fingers, viewer } = this;
    const from = fingers.get(event.pointerId);
    if (!pane || !from) return;
    const at = pane.locate(event);
    const other = [...fingers].find(([id]) => id !== event.pointerId)?.[1];
    fingers.set(event.pointerId, at);
    if (other && viewer.open) pinch(viewer.open.view, pane, from, at, other);
    if (!held || !pane.shown) return;
    const step: Point = [at[0] - held.last[0], at[1] - held.last[1]];
    if (!held.drag && Math.hypot(...step) < CLICK_SLOP) return;
    (held.drag ??= DRAGS[held.kind](held.grip))(at, step, pane.shown.shot);
    held.last = at;
  }

  up(event: PointerEvent): void {
    const { held } = this;
    if (held?.drag) held.drag.end?.();
    else if (held && event.type === "pointerup") CLICKS[held.kind]?.(held.grip);
    this.held = this.viewer.dragged = null;
    this.fingers.delete(event.pointerId);
  }
}

function listenForDrags(viewer: Viewer, pane: Pane, gesture: Gesture): void {
  const { element } = pane;
  element.onpointerdown = (event) => gesture.down(pane, event);
  element.onpointerenter = (event) => (viewer.pointer = event);
  element.onpointermove = (event) => {
    viewer.pointer = event;
    gesture.move(event);
    if (viewer.marks && pane.shown && !viewer.dragged)
      hover(viewer.marks, pane.shown.shot, pane.locate(event));
    viewer.changed(event.timeStamp);
  };
}

function listenForWheel(viewer: Viewer, pane: Pane): void {
  let turned = 0; // A touchpad sends many small movements for one notch of a wheel.
  const onWheel = (event: WheelEvent): void => {
    event.preventDefault();
    if (!viewer.open || !pane.wanted) return;
    const { view, space } = viewer.open;
    const pixels =
      (event.deltaY || event.deltaX) * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_NOTCH);
    viewer.active = pane;
    if (event.ctrlKey || event.metaKey) {
      zoomAbout(view.cameras[pane.name], toPlane(pane.wanted, pane.locate(event)), Math.exp(-pixels / 500));
    } else if (Math.abs((turned += pixels)) >= WHEEL_NOTCH) {
      scrub(view, space, pane.name, -Math.sign(turned) * (event.shiftKey ? 10 : 1));
      turned = 0;
    }
    viewer.changed(event.timeStamp);
  };
  pane.element.addEventListener("wheel", onWheel, { passive: false });
}

export function listenToPointer(viewer: Viewer): void {
  const gesture = new Gesture(viewer);
  viewer.grid.onpointerleave = () => (viewer.pointer = null);
  // A pane that is hidden under a finger never hears it lift, so the page listens.
  for (const type of ["pointerup", "pointercancel"] as const) {
    addEventListener(type, (event) => {
      gesture.up(event);
      viewer.changed(event.timeStamp);
    });
  }
  for (const pane of viewer.panes) {
    listenForDrags(viewer, pane, gesture);
    listenForWheel(viewer, pane);
    pane.element.oncontextmenu = () => false;
    pane.element.ondblclick = () => {
      if (!viewer.open || ["path", "point", "angle"].includes(viewer.tool)) return;
      gesture.undoClicks();
      viewer.open.view.only = viewer.open.view.only ? null : pane.name;
      viewer.changed();
    };
  }
}
