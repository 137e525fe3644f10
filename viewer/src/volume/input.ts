// What the mouse, a pen or fingers do in the 3-D pane.

import { toPlane, type Point } from "../shot";
import type { Vec } from "../vector";
import { pan, zoomAbout } from "../view";
import type { Viewer } from "../viewer";
import { orbit } from "./camera";
import { endsOf, shifted } from "./look";

const CLICK_SLOP = 3;
const RADIANS_PER_PIXEL = Math.PI / 400;
const WHEEL_NOTCH = 40;
const PIXELS_PER_CURVE = 600; // A drag so long slides a curve by its own width.

type Kind = "turn" | "spin" | "pan" | "zoom" | "window";

function kindOf(event: PointerEvent, { tool }: Viewer): Kind {
  if (event.button === 2) return "window";
  if (event.button === 1 || event.shiftKey) return "pan";
  if (tool === "pan" || tool === "zoom" || tool === "window") return tool;
  return event.ctrlKey || event.metaKey ? "spin" : "turn";
}

export class VolumeInput {
  private readonly fingers = new Map<number, Point>();
  private held: { kind: Kind; start: Point; last: Point; dragged: boolean } | null = null;
  private cursors: (Vec | undefined)[] = []; // Where the crosshair was before each of the last two presses.

  constructor(private readonly viewer: Viewer) {
    const { element } = viewer.volume;
    const acting =
      <E extends MouseEvent>(act: (event: E) => void) =>
      (event: E): void => {
        viewer.pointer = null; // The status bar tells of the crosshair, since a ray has no one value.
        act(event);
        viewer.changed(event.timeStamp);
      };
    element.onpointerdown = acting(this.down.bind(this));
    element.onpointermove = acting(this.move.bind(this));
    element.ondblclick = acting(this.enlarge.bind(this));
    element.oncontextmenu = () => false;
    element.addEventListener("wheel", acting(this.wheel.bind(this)), { passive: false });
    // A pane that is hidden under a finger never hears it lift, so the page listens.
    for (const type of ["pointerup", "pointercancel"] as const) addEventListener(type, this.up.bind(this));
  }

  private locate({ clientX, clientY }: MouseEvent): Point {
    const box = this.viewer.volume.element.getBoundingClientRect();
    return [clientX - box.left, clientY - box.top];
  }

  private activate(): void {
    this.viewer.active = this.viewer.panes.find(({ name }) => name === "oblique");
  }

  private down(event: PointerEvent): void {
    const { viewer, fingers } = this;
    const start = this.locate(event);
    fingers.set(event.pointerId, start);
    this.held = fingers.size > 1 ? null : { kind: kindOf(event, viewer), start, last: start, dragged: false };
    this.cursors = [this.cursors.at(-1), viewer.open?.view.cursor];
    viewer.volume.element.setPointerCapture(event.pointerId);
    this.activate();
  }

  private move(event: PointerEvent): void {
    const { fingers, held } = this;
    const [from, at] = [fingers.get(event.pointerId), this.locate(event)];
    if (!from) return;
    fingers.set(event.pointerId, at);
    const other = [...fingers].find(([id]) => id !== event.pointerId)?.[1];
    if (other) {
      const [before = 0, after = 0] = [from, at].map(([x, y]) => Math.hypot(x - other[0], y - other[1]));
      if (before > 0) this.zoom([(from[0] + other[0]) / 2, (from[1] + other[1]) / 2], after / before);
      this.drag("pan", from, [(at[0] - from[0]) / 2, (at[1] - from[1]) / 2]);
    }
    if (!held) return;
    const step: Point = [at[0] - held.last[0], at[1] - held.last[1]];
    if (!held.dragged && Math.hypot(...step) < CLICK_SLOP) return;
    [held.last, held.dragged] = [at, true];
    this.drag(held.kind, held.start, step);
  }

  private drag(kind: Kind, start: Point, [dx, dy]: Point): void {
    const { open, volume: pane } = this.viewer;
    const volume = open?.view.volume;
    if (!volume) return;
    const [pitch, curve] = [pane.plan?.pitch ?? 0, pane.curveOf(open.view)];
    if (kind === "turn") orbit(volume.camera, dx * RADIANS_PER_PIXEL, dy * RADIANS_PER_PIXEL);
    if (kind === "spin") orbit(volume.camera, 0, 0, dx * RADIANS_PER_PIXEL);
    if (kind === "pan") pan(volume.camera, dx * pitch, dy * pitch);
    if (kind === "zoom") this.zoom(start, Math.exp(-dy / 150));
    if (kind === "window" && curve) {
      const [low, high] = endsOf(curve);
      volume.curve = shifted(curve, (dy * (high - low)) / PIXELS_PER_CURVE);
    }
  }

  private up(event: PointerEvent): void {
    const { held, viewer } = this;
    if (!this.fingers.delete(event.pointerId)) return;
    this.held = null;
    if (held?.kind === "turn" && !held.dragged && event.type === "pointerup" && viewer.open)
      viewer.volume.pointAt(viewer.open.view, held.start);
    viewer.changed(event.timeStamp);
  }

  private wheel(event: WheelEvent): void {
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_NOTCH);
    this.zoom(this.locate(event), Math.exp(-pixels / 500));
    this.activate();
  }

  private zoom(about: Point, factor: number): void {
    const [camera, plan] = [this.viewer.open?.view.volume?.camera, this.viewer.volume.plan];
    if (camera) zoomAbout(camera, plan ? toPlane(plan, about) : camera.centre, factor);
  }

  /** A double click is only known as one after its first click may have moved the crosshair. */
  private enlarge(): void {
    const view = this.viewer.open?.view;
    if (!view) return;
    this.viewer.volume.forgetClicks();
    view.cursor = this.cursors[0] ?? view.cursor;
    view.only = view.only ? null : "oblique";
  }
}
