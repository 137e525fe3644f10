// The side bar: the searchable list of scans, and the facts about the open one.

import type { Scan, ScanPage } from "./api";
import { isAttended } from "./attention";
import { description, shownAttributes } from "./attributes";
import { find, make, setText } from "./dom";
import { channelCount, timePoints } from "./frames";
import type { Login } from "./login";
import type { Rows } from "./rows";
import type { Scans } from "./scans";
import { hintFor } from "./query";
import { findScans, namedBy } from "./search";
import { dimensions, nameText, sentence, short } from "./text";

const TYPING_PAUSE_MS = 150;
const REFRESH_MS = 15_000;
const UNATTENDED_REFRESH_MS = 120_000; // A listing costs a gateway more than all else that an idle viewer does.
const RETRY_MS = 2000;
const PAGE = 100;
const NOTHING: ScanPage & { search: string } = { search: "", scans: [], more: false };

export class ScanList {
  private readonly search = find("search", HTMLInputElement);
  private readonly list = find("scans", HTMLUListElement);
  private readonly more = find("more", HTMLButtonElement);
  private asked = { search: "", count: PAGE }; // By the latest load.
  private found = NOTHING;
  private renderedKey = "";
  private renderDue = false;
  private loadedMs = 0; // When the latest load began or failed.
  private due = false; // It has failed, or a row may no longer match its search.

  constructor(
    private readonly login: Pick<Login, "token">,
    private readonly scans: Scans,
    private readonly rows: Rows,
  ) {
    let pause = 0;
    this.search.oninput = () => {
      clearTimeout(pause);
      pause = setTimeout(this.refresh.bind(this), TYPING_PAUSE_MS);
      this.render();
    };
    this.search.onkeydown = ({ key, isComposing }) => {
      if (key !== "Enter" || isComposing) return;
      clearTimeout(pause);
      void this.openMatch();
    };
    this.more.onclick = () => void this.load(PAGE);
    find("refresh", HTMLButtonElement).onclick = this.refresh.bind(this);
    setInterval(() => {
      const now = performance.now();
      const usualMs = isAttended() ? REFRESH_MS : UNATTENDED_REFRESH_MS;
      if (!document.hidden && now - this.loadedMs >= (this.due ? RETRY_MS : usualMs)) this.refresh();
    }, RETRY_MS / 2);
  }

  /** Brings the rows up to date, and keeps as many as are shown. */
  refresh(): void {
    void this.load();
  }

  /** One listing can change many scans, and the rows are made once for all of them. */
  renderSoon(): void {
    if (this.renderDue) return;
    this.renderDue = true;
    queueMicrotask(this.render.bind(this));
  }

  /** Forgets the scans, and any that are on their way. */
  clear(): void {
    [this.asked, this.found] = [{ search: "", count: PAGE }, NOTHING];
    this.search.value = "";
    setText("list-note", "");
    this.select(null);
  }

  select(name: string | null): void {
    this.rows.selected = name;
    this.describe(undefined);
    this.render();
  }

  describe(scan: Scan | undefined): void {
    find("details", HTMLElement).hidden = !scan;
    for (const id of ["details-name", "facts", "doubts"]) find(id, HTMLElement).replaceChildren();
    if (!scan) return;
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
  }

  /** Opens the scan that the search names, or its sole match. The rows on screen may be those of an earlier search, so it searches first. */
  private async openMatch(): Promise<void> {
    const search = this.search.value;
    const page = await this.load();
    const sole = page?.scans.length === 1 && !page.more ? page.scans[0] : undefined;
    const scan = namedBy(search, page?.scans ?? []) ?? sole;
    if (!scan || search !== this.search.value || !this.login.token) return;
    this.search.blur();
    this.rows.open(scan);
  }

  /** Lists what the search box asks for, from its first row. A search that has not changed gets `more` rows. */
  private async load(more = 0): Promise<ScanPage | null> {
    if (!this.login.token) return null;
    const search = this.search.value;
    const asked = (this.asked = { search, count: search === this.asked.search ? this.asked.count : PAGE });
    if (search === this.found.search) asked.count = Math.max(asked.count, this.found.scans.length + more);
    [this.loadedMs, this.due] = [performance.now(), false];
    let page: ScanPage | null = null;
    let note = "";
    try {
      page = await findScans(this.login.token, search, asked.count);
      if (asked !== this.asked) return page;
      this.found = { search, ...page };
      for (const scan of page.scans) this.scans.learn(scan);
      if (page.scans.length === 0)
        note = search.trim()
          ? `No scan matches. ${hintFor(search)}`
          : "No scans yet. Add one with microtome ingest.";
    } catch (error) {
      if (asked !== this.asked) return null;
      [this.loadedMs, this.due] = [performance.now(), true];
      if (search !== this.found.search) this.found = { ...NOTHING, search };
      const what = this.found.scans.length > 0 ? "These rows may be out of date. " : "";
      note = `${what}The scans could not be listed. ${sentence(error as Error)}`;
    }
    setText("list-note", note);
    find("list-note", HTMLElement).classList.toggle("failed", !page);
    this.render();
    return page;
  }

  private render(): void {
    this.renderDue = false;
    this.list.ariaBusy = String(this.search.value !== this.found.search);
    this.more.hidden = !this.found.more;
    const row = (scan: Scan): HTMLElement => {
      const what = description(scan).join(" · ") || `${dimensions(scan)} · ${scan.type}`;
      return this.rows.make(scan, nameText(scan.name), `${what} · v${scan.version}`);
    };
    // Only the cluster can tell whether a scan that has changed still matches.
    const { search, scans: listed } = this.found;
    const scans = listed
      .filter((scan) => !search || !this.scans.hasChanged(scan))
      .map((scan) => this.scans.newest(scan));
    this.due ||= scans.length < listed.length;
    const key = JSON.stringify([
      this.rows.selected,
      scans.map(({ name, version, attributes }) => [name, version, attributes]),
    ]);
    if (key !== this.renderedKey) this.rows.fill(this.list, scans.map(row));
    this.renderedKey = key;
  }
}
