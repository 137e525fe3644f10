// The open scan and its panes. Input changes `view` and calls `changed`; orders leave at once,
// and drawing waits for the browser's next frame.

import type { Failure, Scan } from "./api";
import { sameSubject } from "./attributes";
import { Banner } from "./banner";
import { clearNotices, make, notify } from "./dom";
import { Labels } from "./labels";
import { encodeLink, followLink, versionOf } from "./link";
import { Marks } from "./marks/marks";
import { PROBE_PANE, type Greys, type Removal } from "./messages";
import { heatRange } from "./palette";
import { Pane, greysOf, sameGreys, type Standing } from "./pane";
import type { Kinship } from "./patients";
import { Probe } from "./probe";
import type { Scans } from "./scans";
import type { Point } from "./shot";
import { Source } from "./source";
import { Space } from "./space";
import { spotInPane, spotInWorld, type Spot } from "./spot";
import type { Report } from "./status";
import { nameText } from "./text";
import type { Tool } from "./tool";
import { History } from "./undo";
import type { Vec } from "./vector";
import {
  ALL_PANES,
  DEFAULT_OPACITY,
  carriedOver,
  initialView,
  keepInView,
  marksOf,
  viewsAhead,
  type Open,
  type PaneName,
  type View,
} from "./view";
import { VolumePane } from "./volume/pane";

export interface ViewerEvents {
  connected(): void;
  denied(reason: Failure): void;
  described(): void; // A scan has opened, or its description has changed.
  changing(viewer: Viewer, inputMs: number): void; // Its view may still be changed.
  drawn(): void;
  outdated(): void; // The gateway has been upgraded, and needs its own release of the page.
}

const TICK_MS = 100; // How often lateness is checked while nothing happens.

/** The view with which a new version opens in place of the one on screen. It may be of another patient. */
function succeed(old: Open, space: Space, removed: boolean): { view: View; notice: string } {
  const [before, after] = [old.space.scan, space.scan];
  const returned =
    before.digest === after.digest
      ? `The same voxels are back as version ${after.version}.`
      : `Version ${after.version} is another scan under the same name.`;
  const news = removed
    ? `Version ${before.version} was removed. ${returned}`
    : `Version ${after.version} has replaced version ${before.version}.`;
  const only = old.view.only === "curved" ? null : old.view.only;
  const marks = marksOf(old.view);
  return {
    view: sameSubject(before, after) ? carriedOver(old.view, space) : { ...initialView(space), only },
    notice: marks ? `${news} The ${marks} ${marks === "path" ? "was" : "were"} removed.` : news,
  };
}

export class Viewer {
  readonly panes: Pane[];
  /** Null until the gateway has described the scan. */
  open: Open | null = null;
  active: Pane | undefined;
  tool: Tool = "navigate";
  pointer: MouseEvent | null = null; // Its last move over the panes.
  dragged: Pane | null = null; // While a button or a finger is down.
  history: History | null = null;
  marks: Marks | null = null;
  company: Kinship | null = null; // With the scan beside this one.
  readonly grid = make("div", "panes idle");
  readonly volume = new VolumePane(this);

  private readonly banner = new Banner();
  private readonly probe = new Probe();
  private readonly source: Source;
  readonly labels: Labels;
  private spot: Spot | null = null; // What the probe was last asked about.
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

  /** The ids of its elements start with `prefix`, which is empty for the page's first scan. */
  constructor(
    private readonly scans: Scans,
    readonly element: HTMLElement,
    private readonly prefix: string,
    private readonly events: ViewerEvents,
  ) {
    this.labels = new Labels(scans, this.askAgain.bind(this), (text) => this.notify("labels", text));
    this.source = new Source(scans, {
      ready: this.onReady.bind(this),
      outdated: () => events.outdated(),
      lost: this.onLost.bind(this),
      scan: (scan) => {
        if (this.open) this.openScan(scan);
      },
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
    this.panes = ALL_PANES.map((name) => new Pane(name, this.source, this.changed.bind(this)));
    this.active = this.panes[0];
    for (const { element, name } of this.panes) element.id = prefix + name;
    this.grid.id = `${prefix}panes`;
    element.append(this.banner.element, this.grid);
    this.volume.element.id = `${prefix}volume`;
    this.grid.append(...[...this.panes, this.volume].map((pane) => pane.element));
    setInterval(() => {
      if (!document.hidden) this.changed();
    }, TICK_MS);
    document.addEventListener("visibilitychange", () => this.changed());
  }

  get token(): string {
    return this.labels.token;
  }

  /** The range of the overlay's colours, if it is one of values. */
  get heat(): [number, number] | null {
    const scan = this.labels.space?.scan;
    return scan && !scan.labels && this.open ? heatRange(scan, this.open.view.heat) : null;
  }

  /** Whether the keys and the toolbar act on the 3-D pane. */
  get inVolume(): boolean {
    return this.active?.name === "oblique" && !!this.open?.view.volume;
  }

  signIn(token: string): void {
    this.labels.token = token;
    this.source.connect(token);
    this.changed();
  }

  signOut(): void {
    this.source.stop();
    this.labels.token = "";
    this.lost = null;
  }

  /** Shows the scan that a link names, as the link describes it. */
  show(link: URLSearchParams): void {
    [this.name, this.link, this.open, this.history, this.marks] = [link.get("scan"), link, null, null, null];
    for (const pane of [...this.panes, this.volume]) pane.clear();
    this.reopen();
    this.probe.reset();
    [this.removed, this.linkedVersion] = [null, versionOf(link) ?? 0];
    clearNotices(`${this.prefix}/`);
    this.banner.show(undefined);
    this.grid.classList.toggle("idle", this.name === null);
    if (!this.prefix)
      document.title = this.name === null ? "Microtome" : `${nameText(this.name)} – Microtome`;
    this.changed();
  }

  /** As the callback of `Scans`. */
  revised(scan: Scan, retagged: string[]): void {
    this.labels.described(scan, retagged);
    if (scan.name !== this.name) return;
    if (retagged.length > 0) {
      this.notify("attributes", `This scan's attributes have been changed: ${retagged.join(", ")}.`);
      if (scan === this.open?.space.scan) this.events.described();
    }
    if (this.superseded()) this.changed();
  }

  /** Draws a scan's labels over the open one, or takes them off if they are there. */
  toggleLabels({ name, version }: Scan): void {
    const view = this.open?.view;
    if (!view) return;
    [view.labels, view.labelsVersion] = view.labels === name ? [null, 0] : [name, version];
    view.heat = view.colourMap = null;
    view.opacity ||= DEFAULT_OPACITY;
    this.changed();
  }

  /** A pane as a PNG's data URL. It has every warning, and does not name the patient. */
  snapshot(pane: Pane | VolumePane): string {
    pane.draw(
      this.open?.view ?? null,
      {
        ...this.standing(),
        caution: this.labels.fullCaution,
        company: null,
      },
      this.marks,
    );
    return pane.canvas.toDataURL("image/png");
  }

  report(): Report {
    const { trouble, confirmed } = this.standing();
    const [spot, scan] = [trouble ? null : this.spot, this.labels.space?.scan];
    return {
      connected: this.source.ready && !this.lost && !this.source.silence,
      confirmed: confirmed || trouble !== null,
      status: this.source.status,
      reading: this.open && spot && this.probe.describe(this.open.space, spot.point),
      overlay:
        scan && spot && this.open
          ? { scan, tint: this.open.view, stored: spot.labelVoxel && this.probe.overlaid }
          : null,
    };
  }

  /** The fragment that restores what is on screen. */
  fragment(): string {
    return this.open
      ? encodeLink(this.open.space.scan, this.open.view, this.active?.name)
      : this.link.toString();
  }

  changed(inputMs = performance.now()): void {
    if (this.open) this.afterInput(this.open);
    this.events.changing(this, inputMs);
    this.labels.want(this.open);
    if (this.open) {
      const { view, space } = this.open;
      if (!this.greys || !sameGreys(this.greys, view)) {
        this.greys = structuredClone(greysOf(view));
        this.source.send({ type: "greys", greys: this.greys });
      }
      const from = this.cursor;
      if (from && String(from) !== String(view.cursor) && !view.playing) view.timeStep = 0;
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
      this.arrange(view, curved);
      if (this.superseded()) this.volume.clear();
      else this.volume.ask(this.open);
      this.volume.element.classList.toggle("active", this.inVolume);
      const pointed = this.pointed();
      for (const pane of this.panes) {
        pane.element.classList.toggle("active", pane === this.active);
        if (!this.superseded())
          pane.ask(view, space, inputMs, next, pointed?.pane === pane ? pointed.at : null);
        else if (pane.wanted) pane.clear();
      }
    }
    this.spot = this.probed();
    if (this.name !== null) {
      const minVersion = Math.max(this.linkedVersion, this.scans.floor(this.name));
      this.probe.ask(this.source, this.name, minVersion, this.open, this.labels.space, this.spot);
    }
    if (this.drawing) return;
    this.drawing = true;
    requestAnimationFrame(this.draw.bind(this));
  }

  private afterInput(open: Open): void {
    const { view, space } = open;
    if (this.history?.view !== view) {
      const { token } = this;
      this.history = new History(view);
      const marks: Marks = (this.marks = new Marks(open, token, this.history, {
        changed: () => this.changed(),
        // The reader must hear of a failure even after leaving the scan, unless they have signed out.
        notify: (text, ifLeft = text) =>
          this.token === token &&
          this.notify("marks", marks === this.marks ? text : `${nameText(space.scan.name)}: ${ifLeft}`),
      }));
    }
    this.marks?.tick();
    if (this.marks?.draft && !this.dragged && this.tool !== "angle") this.marks.draft = null;
    if (!this.dragged) this.history.record();
    // Beside a linked scan, the pane that the reader moved has decided for both.
    if (!this.cursor || this.cursor === view.cursor || !this.element.classList.contains("focused")) return;
    for (const pane of this.panes) {
      const size: Point = pane.visible ? pane.size : [this.grid.clientWidth / 2, this.grid.clientHeight / 2];
      if (pane !== this.dragged && pane.name !== "curved")
        keepInView(view, space, pane.name, this.cursor, size);
    }
  }

  /** The panes are measured at once, so that none orders a slice of its former size. */
  private arrange({ only, volume }: View, curved: boolean): void {
    if (this.layout === (this.layout = JSON.stringify([only, curved, !volume]))) return;
    this.grid.classList.toggle("tracing", curved);
    this.grid.classList.toggle("single", only !== null);
    const room = (name: PaneName): boolean => (only === null ? name !== "curved" || curved : only === name);
    for (const pane of this.panes) pane.hide(!room(pane.name) || (pane.name === "oblique" && !!volume));
    this.volume.hide(!room("oblique") || !volume);
    for (const pane of [...this.panes, this.volume]) pane.measure();
  }

  /** Whether the reader has been told of a newer version than the open one, which is then shown no more. */
  private superseded(): boolean {
    const scan = this.open?.space.scan;
    return scan !== undefined && scan.version < this.scans.floor(scan.name);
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

  private notify(topic: string, text: string): void {
    notify(`${this.prefix}/${topic}`, text && this.prefix ? `${nameText(this.name ?? "")}: ${text}` : text);
  }

  private numbered(number: number | undefined): Pane | undefined {
    return this.panes.find((pane) => pane.number === number);
  }

  /** Panes come and go under a pointer that lies still, so this is worked out each time. */
  private pointed(): { pane: Pane; at: Point } | null {
    if (!this.pointer) return null;
    for (const pane of this.panes) {
      const at = pane.locate(this.pointer);
      if (pane.visible && Math.min(...at) >= 0 && at[0] < pane.size[0] && at[1] < pane.size[1])
        return { pane, at };
    }
    return null;
  }

  private probed(): Spot | null {
    if (!this.open || this.superseded()) return null;
    const pointed = this.pointed();
    const shot = pointed?.pane.shown?.shot;
    return pointed && shot
      ? spotInPane(shot, pointed.at, this.labels.space)
      : spotInWorld(this.open.view.cursor, this.labels.space);
  }

  private standing(): Standing {
    const opened = this.open !== null && !this.superseded();
    const trouble = this.removed ?? this.lost ?? this.source.silence ?? this.probe.trouble(opened);
    const { company, labels } = this;
    return { trouble, confirmed: !this.open || this.probe.confirmed, caution: labels.caution, company };
  }

  private draw(): void {
    this.drawing = false;
    const standing = this.standing();
    for (const pane of [...this.panes, this.volume]) pane.draw(this.open?.view ?? null, standing, this.marks);
    this.banner.show(this.open?.space.scan);
    this.events.drawn();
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

  private openScan(described: Scan): void {
    const newest = this.scans.newest(described);
    const scan = newest.version === described.version ? newest : described; // The worker has no later one yet.
    if (scan.name !== this.name || scan.version === this.open?.space.scan.version) return;
    const space = new Space(scan);
    const { view, notice } = this.open
      ? succeed(this.open, space, this.removed !== null)
      : followLink(this.link, space);
    if (!this.open)
      this.active = this.panes.find(({ name }) => name === this.link.get("active")) ?? this.panes[0];
    for (const pane of [...this.panes, this.volume]) pane.clear();
    if (this.open) clearNotices(`${this.prefix}/`);
    this.notify("version", notice);
    [this.open, this.removed] = [{ space, view }, null];
    this.reopen();
    this.events.described();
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
