// The 3-D pane, which takes the oblique one's place. The cluster casts the rays, and this shows the picture.

import { Refusal, type Failure } from "../api";
import { context2d, make, resize, toast } from "../dom";
import { drawWarning, type Warning } from "../overlay";
import { UNCONFIRMED, failureWarning, type Standing } from "../pane";
import type { Point } from "../shot";
import { sentence } from "../text";
import type { Open, View } from "../view";
import { annotate } from "./drawing";
import { Lane } from "./lane";
import type { Knot } from "./look";
import { planVolume, type Plan } from "./plan";
import { pick, render, type Rendering } from "./render";

interface Owner {
  readonly token: string;
  changed(): void;
}

const STALE_AFTER_MS = 1000; // A picture is the work of several slices.
const PATIENCE_MS = 60_000; // The first view of a scan may read all of it from the disks.

const failureOf = (error: Error): Failure => ({
  error: error instanceof Refusal ? error.code : "",
  message: error.message,
});

function withPatience(signal: AbortSignal): AbortSignal {
  const either = new AbortController();
  for (const each of [signal, AbortSignal.timeout(PATIENCE_MS)]) each.onabort = () => either.abort();
  return either.signal;
}

export class VolumePane {
  readonly canvas = make("canvas", "");
  readonly element = make("section", "pane volume", this.canvas);

  private readonly pen = context2d(this.canvas);
  private readonly unscaled = context2d(make("canvas", ""));
  private readonly lane = new Lane<Plan, Rendering>({
    fetch: ({ space, exact, moving }, coarse, signal) =>
      render(this.owner.token, space.scan, coarse ? moving : exact, withPatience(signal)),
    mayPass: (error) => failureOf(error).error !== "invalid",
    changed: () => this.owner.changed(),
  });
  private size: Point = [0, 0];
  private drawn: { key: string; picture?: Rendering } = { key: "" };
  private clicks = 0; // Only the latest click's answer counts.

  constructor(private readonly owner: Owner) {
    this.element.hidden = true;
    this.canvas.role = "img";
    new ResizeObserver(() => {
      this.measure();
      owner.changed();
    }).observe(this.element);
  }

  get visible(): boolean {
    return !this.element.hidden && Math.min(...this.size) > 0;
  }

  /** Of the picture on screen. */
  get plan(): Plan | undefined {
    return this.lane.shown?.plan;
  }

  /** The view's curve. That of a preset is known once a picture has been made with it. */
  curveOf({ volume }: View): Knot[] | null {
    const { plan, picture } = this.lane.shown ?? {};
    const fits = plan?.volume.preset === volume?.preset && !plan?.volume.curve;
    return volume?.curve ?? ((fits && picture?.curve) || null);
  }

  measure(): void {
    this.size = [this.element.clientWidth, this.element.clientHeight];
  }

  hide(hidden: boolean): void {
    if (hidden && !this.element.hidden) this.clear();
    this.element.hidden = hidden;
  }

  ask({ view, space }: Open): void {
    if (this.visible && view.volume && this.owner.token && !document.hidden)
      this.lane.want(planVolume(view, view.volume, space, this.size, devicePixelRatio));
  }

  /** Moves the crosshair to what the picture shows at a place, unless the reader has moved it meanwhile. */
  pointAt(view: View, [x, y]: Point): void {
    const { plan } = this;
    if (!plan) return;
    const { space, exact, size, pitch } = plan;
    const [click, before] = [++this.clicks, view.cursor];
    const place = (at: number, i: 0 | 1): number =>
      ((at - size[i] / 2) * pitch) / exact.pixel + (exact.viewport[i] - 1) / 2;
    this.lane.send(async (signal) => {
      const counts = (): boolean => click === this.clicks && view.cursor === before && !signal.aborted;
      try {
        const voxel = await pick(
          this.owner.token,
          space.scan,
          exact,
          [place(x, 0), place(y, 1)],
          withPatience(signal),
        );
        if (counts() && voxel) view.cursor = space.confine(space.toWorld(voxel));
        else if (counts()) toast("The picture shows nothing solid there.");
      } catch (error) {
        if (counts()) toast(`The crosshair was not moved. ${sentence(error as Error)}.`);
      }
    });
  }

  forgetClicks(): void {
    this.clicks++;
  }

  clear(): void {
    if (this.drawn.key === "" && this.lane.behindMs === Infinity && !this.lane.shown) return;
    this.lane.clear();
    this.drawn = { key: "" };
    for (const { canvas } of [this.pen, this.unscaled]) resize(canvas, 0, 0);
    [this.element.dataset.state, this.canvas.ariaLabel] = ["empty", "3-D view"];
  }

  draw(view: View | null, { trouble, confirmed, ...remarks }: Standing): void {
    if (!this.visible) return;
    const { shown, final } = this.lane;
    const warning = this.warning(trouble) ?? (shown && !confirmed ? UNCONFIRMED : null);
    const state = warning?.state ?? (!shown ? "empty" : final ? "current" : "updating");
    if (this.element.dataset.state !== state) this.element.dataset.state = state;
    const marks = view && [view.cursor, view.crosshair, view.labels, shown?.plan.space.scan.attributes];
    const key = JSON.stringify([this.size, devicePixelRatio, warning, marks, remarks]);
    if (key === this.drawn.key && shown?.picture === this.drawn.picture) return;

    const [width, height] = this.size;
    resize(this.canvas, Math.round(width * devicePixelRatio), Math.round(height * devicePixelRatio));
    Object.assign(this.canvas.style, { width: `${width}px`, height: `${height}px` });
    this.pen.setTransform(this.canvas.width / width, 0, 0, this.canvas.height / height, 0, 0);
    this.pen.fillStyle = "#000";
    this.pen.fillRect(0, 0, width, height);
    if (shown) this.drawPicture(shown.plan, shown.picture);
    const parts = ["3-D view", ...(shown && view ? annotate(this.pen, shown, view, remarks) : [])];
    if (warning) drawWarning(this.pen, this.size, warning);
    if (warning) parts.push(`${warning.title}: ${warning.detail} ${warning.cause ?? ""}`.trimEnd());
    this.canvas.ariaLabel = parts.join(", ");
    this.drawn = { key, picture: shown?.picture };
  }

  private drawPicture({ size, pitch }: Plan, picture: Rendering): void {
    const { image, pixel } = picture;
    if (picture !== this.drawn.picture) {
      resize(this.unscaled.canvas, image.width, image.height);
      this.unscaled.putImageData(image, 0, 0);
    }
    const [width, height] = [(image.width * pixel) / pitch, (image.height * pixel) / pitch];
    this.pen.drawImage(this.unscaled.canvas, (size[0] - width) / 2, (size[1] - height) / 2, width, height);
  }

  private warning(trouble: Failure | null): Warning | null {
    const { shown, failure, behindMs } = this.lane;
    const cause = trouble ?? (failure && failureOf(failure.error));
    if (cause) return failureWarning(cause, shown !== null);
    if (performance.now() - behindMs < STALE_AFTER_MS) return null;
    return { state: "stale", title: shown ? "Out of date" : "Loading", detail: "Waiting for the 3-D view" };
  }
}
