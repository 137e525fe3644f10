// The opacity curve as a graph whose points can be dragged, and as fields for the chosen point.

import { context2d, find, resize, showNumber } from "../dom";
import { stroke } from "../pen";
import type { Point } from "../shot";
import { short } from "../text";
import { clamp, vec, type Vec } from "../vector";
import { endsOf, withKnot, withNewKnot, withoutKnot, type Knot } from "./look";

const PAD = 8;
const AXIS = 14; // Room for the numbers below.
const REACH = 12;
const MARGIN = 0.35; // Of the curve's width, at each end.

const hex = (colour: Vec): string =>
  `#${colour
    .map((part) =>
      Math.round(255 * part)
        .toString(16)
        .padStart(2, "0"),
    )
    .join("")}`;

export class CurveEditor {
  private readonly canvas = find("curve", HTMLCanvasElement);
  private readonly pen = context2d(this.canvas, true);
  private readonly colour = find("knot-colour", HTMLInputElement);
  private readonly remove = find("remove-knot", HTMLButtonElement);
  private curve: readonly Knot[] = [];
  private rangeOnly = false; // A maximum has only a black and a white value.
  private range: [number, number] = [0, 1];
  private chosen = 0;
  private dragging = false;
  private drawnKey = "";

  constructor(private readonly edited: (curve: Knot[]) => void) {
    const { canvas } = this;
    canvas.onpointerdown = this.press.bind(this);
    canvas.onpointermove = (event) => {
      if (this.dragging) this.change(this.knotAt(event));
    };
    canvas.onlostpointercapture = () => (this.dragging = false);
    canvas.onkeydown = this.onKey.bind(this);
    for (const field of ["value", "opacity"] as const) {
      const input = find(`knot-${field}`, HTMLInputElement);
      input.onchange = () => this.change({ [field]: input.valueAsNumber });
    }
    this.colour.oninput = () =>
      this.change({ colour: vec((i) => parseInt(this.colour.value.slice(1 + 2 * i, 3 + 2 * i), 16) / 255) });
    this.remove.onclick = () => this.edit(withoutKnot(this.curve, this.chosen));
  }

  show(curve: readonly Knot[], rangeOnly: boolean): void {
    [this.curve, this.rangeOnly] = [curve, rangeOnly];
    this.chosen = clamp(this.chosen, 0, Math.max(0, curve.length - 1));
    const [low, high] = endsOf(curve);
    if (!this.dragging) this.range = [low - MARGIN * (high - low), high + MARGIN * (high - low)];
    const knot = curve[this.chosen];
    for (const field of ["value", "opacity"] as const)
      showNumber(`knot-${field}`, knot ? short(knot[field]) : "");
    const key = JSON.stringify([curve, rangeOnly, this.range, this.chosen, this.size, devicePixelRatio]);
    if (key === this.drawnKey) return;
    this.drawnKey = key;
    this.colour.value = hex(knot?.colour ?? [0, 0, 0]);
    this.colour.disabled = find("knot-opacity", HTMLInputElement).disabled = rangeOnly;
    this.remove.disabled = curve.length <= 2;
    this.draw();
  }

  private get size(): Point {
    return [this.canvas.clientWidth, this.canvas.clientHeight];
  }

  /** The height is the opacity's square root, since a haze is made of opacities near zero. */
  private placeOf({ value, opacity }: Omit<Knot, "colour">): Point {
    const [[low, high], [width, height]] = [this.range, this.size];
    const [across, up] = [(value - low) / (high - low), Math.sqrt(opacity)];
    return [PAD + across * (width - 2 * PAD), PAD + (1 - up) * (height - 2 * PAD - AXIS)];
  }

  private knotAt({ offsetX, offsetY }: MouseEvent): Omit<Knot, "colour"> {
    const [[low, high], [width, height]] = [this.range, this.size];
    const across = clamp((offsetX - PAD) / (width - 2 * PAD), 0, 1);
    const up = clamp(1 - (offsetY - PAD) / (height - 2 * PAD - AXIS), 0, 1);
    const step = 10 ** Math.floor(Math.log10((high - low) / width));
    const value = Number((step * Math.round((low + across * (high - low)) / step)).toPrecision(12));
    return { value, opacity: Number((up * up).toPrecision(2)) };
  }

  /** Takes hold of the nearest point, or adds one. */
  private press(event: PointerEvent): void {
    const far = this.curve.map((knot) => {
      const [x, y] = this.placeOf(knot);
      return Math.hypot(x - event.offsetX, y - event.offsetY);
    });
    const { value, opacity } = this.knotAt(event);
    const curve =
      Math.min(...far) <= REACH || this.rangeOnly ? null : withNewKnot(this.curve, value, opacity);
    if (far.length === 0 || curve?.length === far.length) return;
    this.chosen = curve
      ? curve.findIndex((knot) => !this.curve.includes(knot))
      : far.indexOf(Math.min(...far));
    this.dragging = true;
    this.canvas.setPointerCapture(event.pointerId);
    if (curve) this.edit(curve);
  }

  private onKey(event: KeyboardEvent): void {
    const [turn, knot] = [{ ArrowLeft: -1, ArrowRight: 1 }[event.key], this.curve[this.chosen]];
    if (turn) this.chosen += turn;
    else if (["Delete", "Backspace"].includes(event.key)) this.remove.click();
    else if (event.key === "Enter" && knot && !this.rangeOnly)
      this.edit(withNewKnot(this.curve, knot.value, knot.opacity));
    else return;
    event.preventDefault();
    event.stopPropagation();
  }

  private change(change: Partial<Knot>): void {
    const { value = this.curve[this.chosen]?.value } = change;
    if (this.curve.length > 0)
      this.edit(withKnot(this.curve, this.chosen, this.rangeOnly ? { value } : change));
  }

  private edit(curve: Knot[]): void {
    this.edited((this.curve = curve));
  }

  private draw(): void {
    const { pen, curve, range } = this;
    const [width, height] = this.size;
    resize(this.canvas, Math.round(width * devicePixelRatio), Math.round(height * devicePixelRatio));
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, width, height);
    const [first, last] = [curve[0], curve.at(-1)];
    if (!first || !last) return;
    // The curve goes on level beyond its ends.
    const knots = [{ ...first, value: range[0] }, ...curve, { ...last, value: range[1] }];
    const line = knots.map(this.placeOf.bind(this));
    const floor = range.map((value) => this.placeOf({ value, opacity: 0 })).reverse();
    const shades = pen.createLinearGradient(0, 0, width, 0);
    for (const knot of knots)
      shades.addColorStop(clamp(this.placeOf(knot)[0] / width, 0, 1), `${hex(knot.colour)}90`);
    stroke(pen, "#46535f", 1, ...line, ...floor);
    pen.fillStyle = shades;
    pen.fill();
    stroke(pen, "#d3dce6", 1, ...line);
    for (const [i, knot] of curve.entries()) {
      pen.beginPath();
      pen.arc(...this.placeOf(knot), i === this.chosen ? 5.5 : 4, 0, 2 * Math.PI);
      [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [
        hex(knot.colour),
        i === this.chosen ? "#5cb3f5" : "#fff",
        1.5,
      ];
      pen.fill();
      pen.stroke();
    }
    [pen.font, pen.fillStyle, pen.textAlign] = ["11px Inter, system-ui, sans-serif", "#8c9bab", "center"];
    for (const knot of [first, last]) pen.fillText(short(knot.value), this.placeOf(knot)[0], height - 3);
  }
}
