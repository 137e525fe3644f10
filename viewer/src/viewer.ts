// The open scan and its panes. Input changes `view` and calls `changed`; orders leave at once,
// and drawing waits for the browser's next frame.

import type { Failure, Scan } from "./api";
import { find, notify, setText } from "./dom";
import { Labels, holdsValues } from "./labels";
import { encodeLink, followLink, versionOf } from "./link";
import { PROBE_PANE, type Greys, type Removal } from "./messages";
import { labelColour, labelText } from "./palette";
import { Pane, greysOf, sameGreys } from "./pane";
import type { Tool } from "./pointer";
import { Probe } from "./probe";
import { regions } from "./regions";
import { toWorld, type Point } from "./shot";
import { Source } from "./source";
import { Space } from "./space";
import { drawStatus } from "./status";
import { nameText } from "./text";
import type { Vec } from "./vector";
import { ALL_PANES, carriedOver, defaultWindow, initialView, marksOf, viewsAhead, type View } from "./view";

export interface ViewerEvents {
  connected(): void;
  denied(reason: Failure): void;
  described(scan: Scan): void;
  changing(viewer: Viewer): void; // Its view may still be changed.
  drawn(): void;
  outdated(): void; // The gateway has been upgraded, and needs its own release of the page.
}

const TICK_MS = 100; // How often lateness is checked while nothing happens.

/** The view with which a new version opens in place of the one on screen. It may be of another patient. */
function succeed(
  old: { space: Space; view: View },
  space: Space,
  removed: boolean,
): { view: View; notice: string } {
  const [before, after] = [old.space.scan, space.scan];
  const place = (scan: Scan): string =>
    JSON.stringify([scan.dims, scan.affine, scan.spacing_mm, scan.origin_mm]);
  const news = removed
    ? `Version ${before.version} was removed. Version ${after.version} is a new scan under the same name.`
    : `Version ${after.version} has replaced version ${before.version}.`;
  const marks = marksOf(old.view);
  return {
    view: !removed && place(before) === place(after) ? carriedOver(old.view, space) : initialView(space),
    notice: marks ? `${news} The ${marks} ${marks === "path" ? "was" : "were"} removed.` : news,
  };
}

export class Viewer {
  private readonly source = new Source({
    ready: this.onReady.bind(this),
    outdated: () => this.events.outdated(),
    lost: this.onLost.bind(this),
    scan: (scan) => {
      this.labels.described(scan);
      if (this.open) this.openScan(scan);
    },
    current: (scans) => this.probe.announced(scans, [this.open?.space.scan, this.labels.space?.scan]),
    removed: this.onRemoved.bind(this),
    failure: this.onFailure.bind(this),
    labelsFailed: (failure) => this.labels.fail(failure),
    picture: (picture) => {
      this.numbered(picture.pane)?.receive(picture);
      this.changed();
    },
    reading: (reading) => {
      // Only the answer to a request made for this link shows that a description is still true.
      const { described } = this.source;
      if (this.probe.receive(reading) && !this.open && described) this.openScan(described);
      this.changed();
    },
  });
  readonly panes: Pane[] = ALL_PANES.map((name) => new Pane(name, this.source, this.changed.bind(this)));
  /** Null until the gateway has described the scan. */
  open: { space: Space; view: View } | null = null;
  active = this.panes[0];
  tool: Tool = "navigate";
  pointer: { pane: Pane; at: Point } | null = null;

  focused = true; // The status bar is of this one, and not of one beside it.

  private readonly first: boolean;
  private readonly probe = new Probe();
  private readonly labels = new Labels(this.askAgain.bind(this));
  private greys: Greys | null = null; // As the worker has them.
  private activated: number | null | undefined; // Likewise.
  private cursor: Vec | null = null; // Where it was at the last change.
  private name: string | null = null;
  private link = new URLSearchParams();
  private linkedVersion = 0; // Asked for first, although the link may be wrong and the cluster never had it.
  private lost: Failure | null = null;
  private removed: Failure | null = null; // The open scan has been removed, so the next of its name is another scan.
  private layout = "";
  private drawing = false;

  constructor(
    private readonly events: ViewerEvents,
    private readonly grid: HTMLElement,
  ) {
    this.first = grid.id === "panes";
    if (!this.first) for (const { element } of this.panes) element.id = `beside-${element.id}`;
    this.grid.append(...this.panes.map((pane) => pane.element));
    setInterval(() => {
      if (!document.hidden) this.changed();
    }, TICK_MS);
    document.addEventListener("visibilitychange", () => this.changed());
  }

  get overlay(): Scan | undefined {
    return this.labels.space?.scan;
  }

  signIn(token: string): void {
    this.labels.token = token;
    regions.viewers.set(this, token);
    this.source.connect(token);
    this.changed();
  }

  /** Ends the connection, and takes all that it brought off the screen. `link` is shown after signing in. */
  signOut(link: URLSearchParams): void {
    this.source.close();
    this.labels.token = "";
    regions.viewers.delete(this);
    this.lost = null;
    this.show(link);
  }

  /** Shows the scan that a link names, as the link describes it. */
  show(link: URLSearchParams): void {
    [this.name, this.link, this.open] = [link.get("scan"), link, null];
    for (const pane of this.panes) pane.clear();
    this.reopen();
    this.probe.reset();
    [this.removed, this.linkedVersion] = [null, versionOf(link) ?? 0];
    this.notify("");
    this.grid.classList.toggle("idle", this.name === null);
    if (this.first) document.title = this.name === null ? "Microtome" : `${nameText(this.name)} – Microtome`;
    this.changed();
  }

  /** The reader has been told of this version, and is shown no older one from now on. */
  saw(scan: Scan): void {
    this.source.saw(scan);
    this.labels.described(scan);
    const shown = this.open?.space.scan;
    // A change of attributes makes no new version.
    if (
      shown?.name === scan.name &&
      shown.version === scan.version &&
      JSON.stringify(shown.attributes) !== JSON.stringify(scan.attributes)
    ) {
      shown.attributes = scan.attributes;
      this.events.described(shown);
    }
    if (this.superseded()) this.changed();
  }

  focus(focused: boolean): void {
    this.focused = focused;
    this.grid.classList.toggle("unfocused", !focused);
  }

  /** Draws a scan over the open one, or takes it off if it is there. */
  toggleLabels(scan: Scan): void {
    const view = this.open?.view;
    if (!view) return;
    [view.labels, view.labelsVersion] = [view.labels === scan.name ? null : scan.name, 0];
    view.wash = holdsValues(scan) ? defaultWindow(scan) : null;
    this.changed();
  }

  /** The fragment that restores what is on screen. */
  fragment(): string {
    return this.open
      ? encodeLink(this.open.space.scan, this.open.view, this.active?.name)
      : this.link.toString();
  }

  changed(inputMs = performance.now()): void {
    this.events.changing(this);
    this.labels.want(this.open);
    if (this.open) {
      const { view, space } = this.open;
      if (!this.greys || !sameGreys(this.greys, view)) {
        this.greys = structuredClone(greysOf(view));
        this.source.send({ type: "greys", greys: this.greys });
      }
      const from = this.cursor;
      const next = (): View[] => viewsAhead(view, space, view.only ?? this.active?.name ?? "axial", from);
      this.cursor = view.cursor;
      const curved = this.tool === "path" || view.path.length > 0;
      if (!curved && view.only === "curved") view.only = null;
      if (!curved && this.active?.name === "curved") this.active = this.panes[0];
      this.active = this.panes.find(({ name }) => name === view.only) ?? this.active;
      // A hidden tab loads nothing ahead, since it shares its link with the one that is being read.
      const loading = document.hidden ? null : (this.active?.number ?? null);
      if (loading !== this.activated)
        this.source.send({ type: "activate", pane: (this.activated = loading) });
      this.arrange(view.only, curved);
      for (const pane of this.panes) {
        pane.element.classList.toggle("active", pane === this.active);
        if (!this.superseded())
          pane.ask(view, space, inputMs, next, this.pointer?.pane === pane ? this.pointer.at : null);
        else if (pane.wanted) pane.clear();
      }
    }
    if (this.name !== null) {
      const minVersion = Math.max(this.linkedVersion, this.source.floor(this.name));
      this.probe.ask(
        this.source,
        this.name,
        minVersion,
        this.open?.space ?? null,
        this.labels.space,
        this.probed(),
        this.open?.view,
      );
    }
    if (this.drawing) return;
    this.drawing = true;
    requestAnimationFrame(this.draw.bind(this));
  }

  /** The panes are measured at once, so that none orders a slice of its former size. */
  private arrange(only: View["only"], curved: boolean): void {
    if (this.layout === (this.layout = JSON.stringify([only, curved]))) return;
    this.grid.classList.toggle("curved", curved);
    this.grid.classList.toggle("single", only !== null);
    for (const pane of this.panes)
      pane.hide(only === null ? pane.name === "curved" && !curved : only !== pane.name);
    for (const pane of this.panes) pane.measure();
  }

  /** Whether the reader has been told of a newer version than the open one, which is then shown no more. */
  private superseded(): boolean {
    const scan = this.open?.space.scan;
    return scan !== undefined && scan.version < this.source.floor(scan.name);
  }

  /** Has the worker forget its orders, and work on the scan that is now open. */
  private reopen(): void {
    this.source.send({
      type: "open",
      scan: this.open?.space.scan ?? null,
      labels: this.labels.space?.scan ?? null,
    });
    this.greys = this.cursor = null;
    this.activated = undefined;
  }

  private askAgain(): void {
    this.reopen();
    this.probe.askAgain();
    for (const pane of this.panes) pane.askAgain();
  }

  private drawLabels(point: Vec | null): void {
    const { space } = this.labels;
    const id = space && point && this.probe.label(space, point);
    setText("label", !space || !point ? "–" : id === 0 ? "none" : id ? labelText(space.scan, id) : "…");
    const colour = id ? labelColour(space.scan, id) : null;
    const swatch =
      colour === null ? "transparent" : `rgb(${colour & 255} ${(colour >> 8) & 255} ${colour >> 16})`;
    find("label", HTMLElement).style.borderColor = swatch;
  }

  private notify(text: string): void {
    if (this.first) notify(text);
    else if (text) notify(`${nameText(this.name ?? "")}: ${text}`);
  }

  private numbered(number: number | undefined): Pane | undefined {
    return this.panes.find((pane) => pane.number === number);
  }

  private probed(): View["cursor"] | null {
    if (this.superseded()) return null;
    const shot = this.pointer?.pane.shown?.shot;
    return this.pointer && shot ? toWorld(shot, this.pointer.at) : (this.open?.view.cursor ?? null);
  }

  private draw(): void {
    this.drawing = false;
    const { view = null, space } = this.open ?? {};
    const lost = this.lost ?? this.source.silence;
    const trouble = this.removed ?? lost ?? this.probe.trouble(view !== null && !this.superseded());
    for (const pane of this.panes) pane.draw(view, trouble);
    this.grid.dataset.tool = this.tool;
    if (this.first) setText("labels-problem", this.labels.problem);
    this.events.drawn();
    if (!this.focused) return;

    const point = this.probed();
    const reading = space && point && !trouble ? this.probe.describe(space, point) : null;
    for (const field of ["position", "voxel", "value"] as const) setText(field, reading?.[field] ?? "–");
    this.drawLabels(trouble ? null : point);
    drawStatus(this.source.ready && !lost, this.source.status);
  }

  private onReady(answering: boolean): void {
    this.lost = null;
    if (this.open || !answering) this.askAgain();
    this.events.connected();
    this.changed();
  }

  private onLost(reason: Failure): void {
    if (reason.error === "superseded") return; // `onReady` follows at once.
    this.lost = reason;
    for (const pane of this.panes) pane.fail(reason);
    if (reason.error === "denied") this.events.denied(reason);
  }

  private openScan(scan: Scan): void {
    if (scan.name !== this.name || scan.version === this.open?.space.scan.version) return;
    const space = new Space(scan);
    const { view, notice } = this.open
      ? succeed(this.open, space, this.removed !== null)
      : followLink(this.link, space);
    if (!this.open)
      this.active = this.panes.find(({ name }) => name === this.link.get("active")) ?? this.panes[0];
    for (const pane of this.panes) pane.clear();
    this.notify(notice);
    [this.open, this.removed] = [{ space, view }, null];
    this.reopen();
    this.events.described(scan);
    this.changed();
  }

  private onRemoved({ scan, version, reason }: Removal): void {
    if (scan === this.name && this.open && this.open.space.scan.version <= version) this.removed = reason;
  }

  private onFailure(failure: Failure): void {
    if (failure.pane !== PROBE_PANE) {
      this.numbered(failure.pane)?.fail(failure);
    } else if (this.probe.fail(failure) && this.linkedVersion > 0) {
      this.linkedVersion = 0;
      this.probe.reset();
    }
    this.changed();
  }
}
