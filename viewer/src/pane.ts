// One of the four planes, or the curved reformat. It holds one picture, and knows whether that is still the one wanted.

import type { AnyRequest, Failure } from "./api";
import { context2d, make, resize } from "./dom";
import { drawMarks } from "./marks/drawing";
import type { Marks } from "./marks/marks";
import { CURVED_PANE, type Greys, type Picture } from "./messages";
import { EXACT } from "./quality";
import { drawAnnotations, drawWarning, type Remarks, type Warning } from "./overlay";
import { canTrace, centreline } from "./path";
import {
  isScroll,
  toWorld,
  placePixels,
  planCurvedShot,
  planShot,
  rightOf,
  type Point,
  type Shot,
} from "./shot";
import type { Source } from "./source";
import type { Space } from "./space";
import { sentence } from "./text";
import { PANES, type PaneName, type View } from "./view";

interface Asked {
  id: number;
  key: string; // The same for an order that is only repeated.
  shot: Shot;
  inputMs: number; // When the reader did what led to it.
}

/** What concerns every pane. */
export interface Standing extends Remarks {
  trouble: Failure | null;
  confirmed: boolean; // As Probe.confirmed.
}

export const UNCONFIRMED: Warning = {
  state: "stale",
  title: "Not confirmed",
  detail: "The cluster is not answering, so this scan may have been changed or replaced.",
};
const STALE_AFTER_MS = 300;
const RETRY_AFTER_MS = 1000;
const MAX_ASKED = 4096;
const PASSING_FAILURES: Record<string, string> = {
  unavailable: "The scan cannot be reached.",
  overloaded: "The service is busy.",
};

export function failureWarning(failure: Failure, pictured: boolean): Warning {
  const warning = { state: "failed", title: pictured ? "Not current" : "No image" } as const;
  const plain = PASSING_FAILURES[failure.error];
  if (!plain) return { ...warning, detail: sentence(failure) };
  return { ...warning, detail: `${plain} The viewer keeps trying.`, cause: sentence(failure) };
}

export class Pane {
  readonly canvas = make("canvas", "");
  readonly element = make("section", "pane", this.canvas);
  size: Point = [0, 0]; // Zero while hidden.
  /** The latest plan, which may be ahead of the screen. */
  wanted: Shot | null = null;
  shown: (Asked & { picture: Picture }) | null = null;

  private readonly pen = context2d(this.canvas);
  private readonly unscaled = context2d(make("canvas", "")); // A picture that is not of the canvas's size.
  private readonly translucent = context2d(make("canvas", ""), true); // Its patch.
  private asked: Asked[] = []; // Newer than what is shown, oldest first.
  private askedId = 0;
  private askedKey = "";
  /** `id` and `key` are those of the order that failed. */
  private failure: (Failure & { id: number; key: string; atMs: number }) | null = null;
  private emptiedMs = 0;
  private fresh = false; // `shown` has not been drawn yet.
  private spare: ArrayBuffer | null = null; // The picture before it, for the worker to use again.
  private drawnKey = "";
  private drawnViewKey = "";
  private drawnMarks: unknown[] = [];

  constructor(
    readonly name: PaneName,
    private readonly source: Source,
    onResize: () => void,
  ) {
    this.element.classList.add(name);
    this.element.hidden = name === "curved";
    this.canvas.role = "img";
    new ResizeObserver(() => {
      this.measure();
      onResize();
    }).observe(this.element);
  }

  get number(): number {
    return this.name === "curved" ? CURVED_PANE : PANES.indexOf(this.name);
  }

  get visible(): boolean {
    return !this.element.hidden && Math.min(...this.size) > 0;
  }

  /** Whether it has drawn all that it has ordered. */
  get caughtUp(): boolean {
    return !this.visible || (this.source.ready && this.asked.length === 0 && !this.fresh && !this.failure);
  }

  measure(): void {
    this.size = [this.element.clientWidth, this.element.clientHeight];
  }

  locate({ clientX, clientY }: MouseEvent): Point {
    const box = this.element.getBoundingClientRect();
    return [clientX - box.left, clientY - box.top];
  }

  /** A hidden pane gets no slices, so it keeps none that could be old when it is shown again. */
  hide(hidden: boolean): void {
    if (hidden && !this.element.hidden) this.clear();
    this.element.hidden = hidden;
  }

  /** Orders the slice that the view now needs, unless it has done so already. `next` gives the likely next views, and
   * `pointer` is where the reader points in the pane. */
  ask(view: View, space: Space, inputMs: number, next: () => View[], pointer: Point | null): void {
    if (!this.visible) return;
    const line = this.name === "curved" ? centreline(view, space) : null;
    if (typeof line === "string") {
      this.explain(line);
      return;
    }
    const plan = (each: View): Shot =>
      line
        ? planCurvedShot(each, space, line, this.size, devicePixelRatio)
        : planShot(each, space, this.name, this.size, devicePixelRatio);
    if (line && !this.wanted) this.element.dataset.hint = this.element.ariaLabel = "";
    const shot = (this.wanted = plan(view));
    const { qualities, stored, stack } = shot;
    const key = JSON.stringify([qualities, shot.size]);
    const { failure } = this;
    const retry = failure?.id === this.askedId && performance.now() - failure.atMs > RETRY_AFTER_MS;
    if (!this.source.ready || (key === this.askedKey && !retry)) return;
    this.askedKey = key;
    const id = (this.askedId = this.source.newId());
    const ahead = next().map((each) => plan(each).qualities);
    const last = (this.asked.at(-1) ?? this.shown)?.shot;
    const scrolled = last !== undefined && isScroll(last, shot);
    const focus = space.toVoxel(pointer ? toWorld(shot, pointer) : view.cursor);
    this.source.send({
      type: "order",
      order: { id, pane: this.number, qualities, stored, ahead, stack, scrolled, focus },
    });
    if (this.asked.push({ id, key, shot, inputMs }) > MAX_ASKED) this.asked.splice(MAX_ASKED / 2, 1);
  }

  receive(picture: Picture): void {
    const again = picture.id === this.shown?.id; // It is finer than the last, or in other greys.
    const asked = again ? this.shown : this.settle(picture.id);
    // A newer version may lie differently in the world, so a picture planned for another is useless.
    if (asked?.shot.space.scan.version !== picture.version) {
      this.source.send({ type: "drawn", pane: this.number, spare: null });
      return;
    }
    // When an order is repeated, a preview from the cache does not show that its failure has passed.
    const { failure } = this;
    if (failure && picture.id > failure.id && (asked.key !== failure.key || picture.quality === EXACT))
      this.failure = null;
    this.spare = this.shown?.picture.rgba ?? null;
    this.shown = { ...asked, picture };
    this.fresh = true;
  }

  fail(failure: Failure): void {
    if (failure.id === undefined) this.askAgain();
    const { id = this.source.newId() } = failure;
    const order = id === this.shown?.id ? this.shown : this.settle(id);
    if (order || failure.id === undefined)
      this.failure = { ...failure, id, key: order?.key ?? "", atMs: performance.now() };
  }

  askAgain(): void {
    this.asked = [];
    this.askedKey = "";
  }

  /** Blanks the canvas at once, since a pane that is not visible now is not drawn before it is next seen. */
  clear(): void {
    this.askAgain();
    this.shown = this.wanted = this.failure = this.spare = null;
    this.source.send({ type: "clear", pane: this.number });
    [this.drawnKey, this.emptiedMs] = ["", performance.now()];
    for (const { canvas } of [this.pen, this.unscaled, this.translucent]) resize(canvas, 0, 0);
    this.element.dataset.state = "empty";
    this.describe([], null);
  }

  draw(view: View | null, { trouble, confirmed, ...remarks }: Standing, marks: Marks | null): void {
    if (!this.visible) {
      this.emptiedMs = performance.now();
      return;
    }
    const warning = this.warning(trouble ?? this.failure) ?? (this.shown && !confirmed ? UNCONFIRMED : null);
    const state =
      warning?.state ?? (!this.shown || !view ? "empty" : this.isFinal(view) ? "current" : "updating");
    if (this.element.dataset.state !== state) this.element.dataset.state = state;
    const [key, viewKey] = [
      JSON.stringify([this.size, devicePixelRatio, warning]),
      JSON.stringify([view, canTrace(), this.shown?.shot.space.scan.attributes, remarks]),
    ];
    // Drawing a large pane takes as long as merging its slice, so the crosshair waits for a picture that is due.
    const drawnMarks = [marks?.all, marks?.draft, marks?.chosenId];
    const same = viewKey === this.drawnViewKey && drawnMarks.every((each, i) => each === this.drawnMarks[i]);
    const viewDrawn = same || (this.asked.length > 0 && !warning);
    if (key === this.drawnKey && viewDrawn && !this.fresh) return;
    [this.drawnKey, this.drawnViewKey, this.drawnMarks] = [key, viewKey, drawnMarks];

    const [width, height] = this.size;
    resize(this.canvas, Math.round(width * devicePixelRatio), Math.round(height * devicePixelRatio));
    Object.assign(this.canvas.style, { width: `${width}px`, height: `${height}px` });
    this.pen.setTransform(this.canvas.width / width, 0, 0, this.canvas.height / height, 0, 0);
    this.drawPicture();
    const { shown } = this;
    const captions =
      view && shown ? drawAnnotations(this.pen, this.name, shown.shot, shown.picture, view, remarks) : [];
    if (marks && shown) captions.push(...drawMarks(this.pen, shown.shot, marks));
    if (warning) drawWarning(this.pen, this.size, warning);
    this.describe(captions, warning);
    if (this.fresh) this.announce();
  }

  /** Says why there is nothing to show, in place of a picture. */
  private explain(message: string): void {
    if (this.wanted) this.clear();
    const hint = sentence({ message });
    if (this.element.dataset.hint !== hint) this.element.dataset.hint = this.element.ariaLabel = hint;
  }

  private isFinal(view: View): boolean {
    const picture = this.shown?.picture;
    return this.asked.length === 0 && picture?.quality === EXACT && sameGreys(picture.greys, view);
  }

  /** Forgets the requests up to `id`, which the worker will never answer, and returns that one. */
  private settle(id: number): Asked | undefined {
    const asked = this.asked.find((each) => each.id === id);
    this.asked = this.asked.filter((each) => each.id > id);
    return asked;
  }

  private warning(failure: Failure | null): Warning | null {
    if (failure) return failureWarning(failure, this.shown !== null);
    const waiting = !this.shown && this.source.started;
    const sinceMs = waiting ? this.emptiedMs : (this.asked[0]?.inputMs ?? Infinity);
    if (performance.now() - sinceMs < STALE_AFTER_MS) return null;
    const detail = this.source.status.busy
      ? "The service is busy. Waiting for the slice"
      : "Waiting for the slice";
    return { state: "stale", title: this.shown ? "Out of date" : "Loading", detail };
  }

  private drawPicture(): void {
    const { pen, canvas, shown } = this;
    const request = shown?.shot.qualities[shown.picture.quality];
    const image =
      shown && request && new ImageData(new Uint8ClampedArray(shown.picture.rgba), ...request.viewport);
    if (shown?.picture.quality === EXACT && image?.width === canvas.width && image.height === canvas.height) {
      pen.putImageData(image, 0, 0);
      return;
    }
    pen.fillStyle = "#000";
    pen.fillRect(0, 0, ...this.size);
    if (!shown || !request || !image) return;
    this.place(shown.shot, request, image, this.unscaled, [0, 0]);
    const { patch } = shown.picture;
    if (!patch) {
      resize(this.translucent.canvas, 0, 0);
      return;
    }
    const sharp = new ImageData(new Uint8ClampedArray(patch.rgba), patch.width);
    this.place(shown.shot, shown.shot.qualities[patch.quality], sharp, this.translucent, [
      patch.left,
      patch.top,
    ]);
  }

  /** Draws a request's pixels from `first` on, by way of a canvas of their own size. */
  private place(
    shot: Shot,
    request: AnyRequest,
    image: ImageData,
    via: CanvasRenderingContext2D,
    first: Point,
  ): void {
    const { pen } = this;
    resize(via.canvas, image.width, image.height);
    via.putImageData(image, 0, 0);
    const [[x, y], across, down] = placePixels(shot, request);
    pen.save();
    pen.transform(across[0] - x, across[1] - y, down[0] - x, down[1] - y, x, y);
    pen.imageSmoothingEnabled = request.interp !== "nearest" && request.viewport[0] !== this.canvas.width;
    pen.drawImage(via.canvas, first[0] - 0.5, first[1] - 0.5);
    pen.restore();
  }

  /** Tells the worker, and any test or benchmark that listens, that the picture has been drawn. */
  private announce(): void {
    this.source.send({ type: "drawn", pane: this.number, spare: this.spare });
    [this.fresh, this.spare] = [false, null];
    if (!this.shown) return;
    const { inputMs, shot, picture } = this.shown;
    const { id, quality, version, level, crc32 } = picture;
    const request = shot.qualities[quality];
    const detail = {
      id,
      pane: this.name,
      inputMs,
      request,
      quality,
      stored: !!shot.stored,
      version,
      level,
      crc32,
    };
    this.element.dispatchEvent(new CustomEvent("frame", { bubbles: true, detail }));
  }

  /** Says in words what the canvas shows, for screen readers. */
  private describe(captions: string[], warning: Warning | null): void {
    const parts = [`${this.name} plane`];
    if (this.shown) {
      const { shot, picture } = this.shown;
      parts.push(`version ${picture.version}`, `level ${picture.level}`);
      parts.push(`right is ${shot.space.letters(rightOf(shot))}`);
      if (!shot.line) parts.push(`down is ${shot.space.letters(shot.down)}`);
    }
    parts.push(...captions);
    if (warning) parts.push(`${warning.title}: ${warning.detail} ${warning.cause ?? ""}`.trimEnd());
    this.canvas.ariaLabel = parts.join(", ");
  }
}

export function greysOf({ window, invert, opacity, heat, colourMap, channel, inks, mixed }: Greys): Greys {
  return { window, invert, opacity, heat, colourMap, channel, inks, mixed };
}

export const sameGreys = (a: Greys, b: Greys): boolean =>
  JSON.stringify(greysOf(a)) === JSON.stringify(greysOf(b));
