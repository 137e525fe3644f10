// A second scan beside the open one. Each has a viewer of its own, and a move in either is made in the other.

import { ofTwoPatients } from "./attributes";
import { find, make, setText, setValue } from "./dom";
import { numbers } from "./link";
import { listenToPointer } from "./pointer";
import type { Space } from "./space";
import { short } from "./text";
import { AXES, add, scale, subtract, vec, type Vec } from "./vector";
import { PANES, type View } from "./view";
import { Viewer, type ViewerEvents } from "./viewer";

interface Open {
  space: Space;
  view: View;
}

const placeOf = ({ cursor, cameras, only }: View): string => JSON.stringify([cursor, cameras, only]);

/** Gives `to` the same planes, at the same millimetres to a pixel. */
export function follow(from: Open, to: Open, offset: Vec): void {
  to.view.cursor = add(from.view.cursor, offset);
  if (from.view.only !== "curved") to.view.only = from.view.only;
  for (const pane of PANES) {
    const camera = from.view.cameras[pane];
    const zoom = (camera.zoom * to.space.span()) / from.space.span();
    Object.assign(to.view.cameras[pane], camera, { centre: add(camera.centre, offset), zoom });
  }
}

const shareAWorld = (a: Space, b: Space): boolean => a.unit === b.unit && a.oriented === b.oriented;

export class Comparison {
  private second: Viewer | null = null; // Made when it is first needed.
  private readonly grid = make("div", "panes");
  private readonly inputs = AXES.map((axis) => find(`offset-${axis}`, HTMLInputElement));
  private readonly button = find("linked", HTMLButtonElement);
  private token = "";
  private waiting: URLSearchParams | null = null; // To be shown once the first scan is open.
  private offset: Vec | null = null; // From a point of the first scan to the same in the second.
  private linked = true;
  private places = new WeakMap<View, string>(); // As they were after the last move.

  constructor(
    private readonly first: Viewer,
    private readonly events: ViewerEvents,
  ) {
    for (const input of this.inputs) {
      input.onchange = () => {
        const typed = (axis: 0 | 1 | 2): number | undefined =>
          this.inputs[axis] === input ? input.valueAsNumber || 0 : this.offset?.[axis];
        [this.offset, this.places] = [vec((axis) => typed(axis) ?? 0), new WeakMap()];
        first.changed();
      };
    }
    this.button.onclick = () => {
      const [a, b] = [first.open, this.second?.open];
      this.linked = !this.linked;
      if (a && b) this.offset = subtract(b.view.cursor, a.view.cursor);
      first.changed();
    };
    find("close-beside", HTMLButtonElement).onclick = () => this.show(new URLSearchParams());
    for (const type of ["pointerdown", "wheel"]) {
      find("grids", HTMLElement).addEventListener(
        type,
        ({ target }) => this.focus(this.grid.contains(target as Node)),
        true,
      );
    }
  }

  /** The one that the toolbar, the keys and the status bar are for. */
  get focused(): Viewer {
    return this.second?.focused ? this.second : this.first;
  }

  signIn(token: string): void {
    this.token = token;
  }

  /** Shows the second scan of a link, or none. It takes its own parts out of the link. */
  show(link: URLSearchParams): void {
    this.second?.signOut(new URLSearchParams());
    this.grid.remove();
    this.focus(false);
    this.waiting = link.has("beside") ? new URLSearchParams(link.get("beside") ?? "") : null;
    this.waiting?.delete("labels");
    const offset = numbers(link.get("offset"), 3);
    this.offset = offset && vec((axis) => offset[axis] ?? 0);
    this.linked = !link.has("unlinked");
    for (const key of ["beside", "offset", "unlinked"]) link.delete(key);
  }

  open(scan: string): void {
    this.show(new URLSearchParams({ beside: new URLSearchParams({ scan }).toString() }));
  }

  /** The fragment that restores both scans. */
  fragment(): string {
    const beside = this.grid.isConnected ? this.second?.fragment() : this.waiting?.toString();
    if (beside === undefined) return this.first.fragment();
    const more = {
      beside,
      ...(this.offset && { offset: this.offset.join() }),
      ...(!this.linked && { unlinked: "" }),
    };
    return `${this.first.fragment()}&${new URLSearchParams(more).toString()}`;
  }

  /** Called before either viewer orders its slices. */
  changing(viewer: Viewer): void {
    const { first, second } = this;
    if (this.waiting && first.open) this.start(this.waiting);
    const [a, b] = [first.open, second?.open];
    const company = a && b ? (ofTwoPatients(a.space.scan, b.space.scan) ? "stranger" : "some") : "none";
    for (const each of [a, b]) if (each) each.view.company = company;
    if (!a || !b || !second || !this.linked || !shareAWorld(a.space, b.space)) return;
    // Scanners start their coordinates anew for each visit.
    this.offset ??= b.space.voxelAt(a.space.centre())
      ? [0, 0, 0]
      : subtract(b.space.centre(), a.space.centre());
    const moved = ({ view }: Open): boolean => this.places.get(view) !== placeOf(view);
    if (!moved(a) && !moved(b)) return;
    if (moved(a) || !this.places.has(b.view)) follow(a, b, this.offset);
    else follow(b, a, scale(this.offset, -1));
    for (const { view } of [a, b]) this.places.set(view, placeOf(view));
    (viewer === first ? second : first).changed();
  }

  refresh(): void {
    find("beside-tools", HTMLElement).hidden = !this.grid.isConnected;
    const [a, b] = [this.first.open, this.second?.open];
    const apart = !!a && !!b && !shareAWorld(a.space, b.space);
    setText(
      "beside-problem",
      apart ? "The scans are not linked: the spacing or orientation of one is unknown." : "",
    );
    if (!this.grid.isConnected) return;
    this.button.ariaPressed = String(this.linked && !apart);
    this.inputs.forEach((input, axis) => setValue(input, short(this.offset?.[axis] ?? 0)));
  }

  private start(link: URLSearchParams): void {
    this.waiting = null;
    if (!this.second) listenToPointer((this.second = new Viewer(this.events, this.grid)));
    find("grids", HTMLElement).append(this.grid);
    this.second.focus(false);
    this.second.show(link);
    this.second.signIn(this.token);
  }

  private focus(onSecond: boolean): void {
    const { tool } = this.focused;
    this.first.focus(!onSecond);
    this.second?.focus(onSecond);
    this.focused.tool = tool;
  }
}
