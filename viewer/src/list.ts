// The side bar: the searchable list of scans, and the facts about the open one.

import { listScans, type Scan, type ScanPage } from "./api";
import { conditions, description, shownAttributes } from "./attributes";
import { find, make, setText } from "./dom";
import { channelCount, timePoints } from "./frames";
import { mayOverlay } from "./labels";
import type { Login } from "./login";
import { dimensions, nameText, sentence, short } from "./text";
import { clamp } from "./vector";

const TYPING_PAUSE_MS = 150;
const REFRESH_MS = 15_000;
// A listing costs the cluster more than all else that an idle viewer does, so it gets rarer while nobody is there.
const MAX_REFRESH_MS = 600_000;
const SIGNS_OF_A_READER = ["pointermove", "pointerdown", "keydown", "wheel", "focus", "visibilitychange"];
const RETRY_MS = 2000;
const PAGE = 100;
const MAX_PAGE = 1000;
const MAX_CONDITIONS = 16;

export interface ListEvents {
  leaving(): void; // A row is about to open another scan.
  listed(scan: Scan): void;
  overlay(scan: Scan): void; // The reader wants this scan drawn over the open one, or taken off it.
  beside(name: string): void;
}

export class ScanList {
  private readonly search = find("search", HTMLInputElement);
  private readonly rows = find("scans", HTMLUListElement);
  private readonly more = find("more", HTMLButtonElement);
  private scans: Scan[] = [];
  private readonly newest = new Map<string, Scan>(); // By name. Answers can come in any order.
  private selected: string | null = null;
  private latestLoad = 0;
  private renderedKey = "";
  private loadedMs = 0; // When the latest load began or failed.
  private failed = false;

  constructor(
    private readonly login: Pick<Login, "token" | "visit">,
    private readonly events: ListEvents,
  ) {
    let pause = 0;
    this.search.oninput = () => {
      clearTimeout(pause);
      pause = setTimeout(this.reload.bind(this), TYPING_PAUSE_MS);
    };
    this.search.onkeydown = ({ key, isComposing }) => {
      if (key !== "Enter" || isComposing) return;
      clearTimeout(pause);
      void this.openSoleMatch();
    };
    this.more.onclick = () => void this.load(this.scans);
    find("refresh", HTMLButtonElement).onclick = this.reload.bind(this);
    let inputMs = 0;
    const refreshIfDue = (): void => {
      const now = performance.now();
      const usualMs = clamp((now - inputMs) / 4, REFRESH_MS, MAX_REFRESH_MS);
      if (!document.hidden && now - this.loadedMs >= (this.failed ? RETRY_MS : usualMs)) this.refresh();
    };
    const attended = (): void => {
      inputMs = performance.now();
      refreshIfDue();
    };
    for (const type of SIGNS_OF_A_READER) addEventListener(type, attended, { passive: true, capture: true });
    setInterval(refreshIfDue, RETRY_MS / 2);
  }

  /** Brings the rows up to date, and keeps as many as are shown. */
  refresh(): void {
    const shown = Math.max(PAGE, this.scans.length);
    if (shown <= MAX_PAGE) void this.load([], { limit: shown, keep: true });
  }

  /** Forgets the scans, and any that are on their way. */
  clear(): void {
    this.latestLoad++;
    this.scans = [];
    this.newest.clear();
    this.search.value = "";
    this.more.hidden = true;
    setText("list-note", "");
    this.select(null);
  }

  select(name: string | null): void {
    this.selected = name;
    find("details", HTMLElement).hidden = true;
    for (const id of ["details-name", "facts", "doubts"]) find(id, HTMLElement).replaceChildren();
    this.render();
  }

  describe(scan: Scan): void {
    this.learn(scan);
    this.render();
    const spacing = scan.spacing_mm?.map((side) => short(side, 3)).join(" × ");
    const facts = {
      Version: String(scan.version),
      Voxels: `${dimensions(scan)}, ${scan.type}`,
      ...(timePoints(scan) > 1 && { "Time points": String(timePoints(scan)) }),
      ...(channelCount(scan) > 1 && { Channels: String(channelCount(scan)) }),
      Spacing: spacing === undefined ? "unknown" : `${spacing} mm`,
      ...(scan.unit && { Unit: scan.unit }),
      ...(scan.space && { Coordinates: scan.space }),
      Levels: String(scan.levels),
      Source: scan.source || "unknown",
    };
    const rows = Object.entries(facts).flatMap(([term, fact]) => [
      make("dt", "", term),
      make("dd", "", fact),
    ]);
    for (const [key, value] of shownAttributes(scan))
      rows.push(make("dt", "wide", key), make("dd", "wide", value));
    setText("details-name", nameText(scan.name));
    find("facts", HTMLElement).replaceChildren(...rows);
    find("doubts", HTMLElement).replaceChildren(...scan.doubts.map((doubt) => make("li", "", doubt)));
    find("details", HTMLElement).hidden = false;
  }

  private learn(scan: Scan): void {
    if (scan.version >= (this.newest.get(scan.name)?.version ?? 0)) this.newest.set(scan.name, scan);
  }

  private reload(): void {
    void this.load([]);
  }

  /** The rows on screen may be those of an earlier search, so it searches first. */
  private async openSoleMatch(): Promise<void> {
    const search = this.search.value;
    const page = await this.load([]);
    const [scan, other] = page?.scans ?? [];
    if (!scan || other || page?.more || search !== this.search.value || !this.login.token) return;
    this.search.blur();
    if (scan.name === this.selected) return;
    this.events.leaving();
    location.hash = this.linkTo(scan);
  }

  private linkTo({ name }: Scan): string {
    return `#${new URLSearchParams({ scan: name, opener: this.login.visit }).toString()}`;
  }

  /** A pasted name is always found, even if it has an equals sign, quotes or very many words. */
  private async find(after: string, limit: number): Promise<ScanPage> {
    const { token } = this.login;
    const [where, contains] = [conditions(this.search.value), this.search.value.trim()];
    const page = where.length <= MAX_CONDITIONS ? await listScans(token, { where }, after, limit) : null;
    const settled = page && (page.scans.length > 0 || !/["=]/.test(contains));
    return settled ? page : listScans(token, { contains }, after, limit);
  }

  /** Fetches the page that follows `before`. With `keep`, a failure leaves the rows as they are. */
  private async load(before: Scan[], { limit = PAGE, keep = false } = {}): Promise<ScanPage | null> {
    if (!this.login.token) return null;
    const load = ++this.latestLoad;
    [this.loadedMs, this.failed] = [performance.now(), false];
    let page: ScanPage | null = null;
    try {
      page = await this.find(before.at(-1)?.name ?? "", limit);
      if (load !== this.latestLoad) return page;
      this.scans = [...before, ...page.scans];
      for (const scan of page.scans) {
        this.learn(scan);
        this.events.listed(scan);
      }
      this.more.hidden = !page.more;
      const nothing = this.search.value ? "No scan matches." : "No scans yet. Add one with microtome ingest.";
      setText("list-note", this.scans.length > 0 ? "" : nothing);
    } catch (error) {
      if (load !== this.latestLoad) return null;
      [this.loadedMs, this.failed] = [performance.now(), true];
      if (!keep) this.scans = before;
      setText("list-note", `The scans could not be listed. ${sentence(error as Error)}`);
    }
    this.render();
    return page;
  }

  private render(): void {
    const row = (scan: Scan): HTMLElement => {
      const what = description(scan).join(" · ") || `${dimensions(scan)} · ${scan.type}`;
      const summary = `${what} · v${scan.version}`;
      const link = make("a", "", make("span", "name", nameText(scan.name)), make("span", "summary", summary));
      link.href = this.linkTo(scan);
      link.title = scan.name;
      link.ariaCurrent = String(scan.name === this.selected);
      link.onclick = (event) => {
        if (scan.name === this.selected && !event.ctrlKey && !event.metaKey) event.preventDefault();
        this.events.leaving();
      };
      if (this.selected === null) return make("li", "", link);
      const beside = make("button", "beside", "Beside");
      beside.title = beside.ariaLabel = `Show ${nameText(scan.name)} beside the open scan`;
      beside.onclick = () => this.events.beside(scan.name);
      if (!mayOverlay(scan)) return make("li", "", link, beside);
      const button = make("button", scan.labels ? "overlay labels" : "overlay", "Overlay");
      button.title = button.ariaLabel = `Draw ${nameText(scan.name)} in colour over the open scan`;
      button.onclick = () => this.events.overlay(scan);
      return make("li", "", link, button, beside);
    };
    // Rows that stay keep the keyboard's focus.
    const scans = this.scans.map((scan) => this.newest.get(scan.name) ?? scan);
    const key = JSON.stringify([
      this.selected,
      scans.map(({ name, version, attributes }) => [name, version, attributes]),
    ]);
    if (key !== this.renderedKey) this.rows.replaceChildren(...scans.map(row));
    this.renderedKey = key;
  }
}
