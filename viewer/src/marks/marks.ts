// The marks of one viewer's scan: the stored ones, those on their way there, and the unsaved ones of its view.

import { isAttended } from "../attention";
import { presentedScan } from "../claims";
import type { Space } from "../space";
import { sentence } from "../text";
import type { History } from "../undo";
import type { Open } from "../view";
import { Book } from "./book";
import { Deeds } from "./deeds";
import {
  MAX_UNSAVED,
  isStored,
  moved,
  newMark,
  type Change,
  type Mark,
  type Statistics,
  type StoredMark,
} from "./mark";
import { Routes } from "./routes";

const REFRESH_MS = 4000;
const UNATTENDED_REFRESH_MS = 60_000; // A refresh costs a read of the catalog.

const coordinatesOf = ({ oriented, unit }: Space): StoredMark["coordinates"] =>
  oriented ? "lps_mm" : unit === "mm" ? "scan_mm" : "voxels";

export interface MarksEvents {
  changed(): void;
  notify(text: string, ifLeft?: string): void; // `ifLeft` takes its place once the reader has left the scan.
}

/** Each open version has its own, so no late answer can reach another scan. */
export class Marks {
  readonly routes: Routes;
  /** Null for a presentation's guest, who may not read them. */
  readonly book: Book | null;
  /** The one that is being drawn or dragged. It stands in for any other with its id. */
  draft: Mark | null = null;
  chosenId: string | null = null;
  private readonly deeds: Deeds | null;
  private readonly saving = new Map<string, Mark>();
  private readonly measured = new WeakMap<Mark, { frame: string; statistics: Statistics | null }>();
  private measuring = false;
  private refreshedMs = -Infinity;
  private edition = 0;
  private listed: { from: unknown[]; marks: Mark[] } = { from: [], marks: [] };

  constructor(
    readonly open: Open,
    token: string,
    private readonly history: History,
    readonly events: MarksEvents,
  ) {
    this.routes = new Routes(token, open.space.scan);
    this.book = presentedScan(token)
      ? null
      : new Book(this.routes, open.space.scan.version, () => events.changed());
    this.deeds =
      this.book &&
      new Deeds(this.book, (error) => events.notify(`That step was not made. ${sentence(error)}.`));
  }

  get mayMark(): boolean {
    return !!this.book?.listing?.may_mark;
  }

  /** The oldest first, and the unsaved last. It is a new array whenever they would be drawn differently. */
  get all(): Mark[] {
    const [stored = [], { unsaved }] = [this.book?.marks, this.open.view];
    const from = [this.book?.marks, unsaved, this.edition];
    if (from.some((each, i) => each !== this.listed.from[i])) {
      const added = [...this.saving.values()].filter(({ id }) => !this.book?.find(id));
      const marks = [...stored.map((mark) => this.saving.get(mark.id) ?? mark), ...added, ...unsaved];
      this.listed = { from, marks };
    }
    return this.listed.marks;
  }

  get chosen(): Mark | undefined {
    return this.chosenId === null ? undefined : this.all.find(({ id }) => id === this.chosenId);
  }

  isUnsaved({ id }: Mark): boolean {
    return this.open.view.unsaved.some((each) => each.id === id);
  }

  isSaving({ id }: Mark): boolean {
    return this.saving.has(id);
  }

  mayChange(mark: Mark): boolean {
    return isStored(mark) ? !!this.book?.mayChange(mark) : this.isUnsaved(mark);
  }

  /** An earlier version may have had another kind of coordinates. */
  hasPlace(mark: Mark): boolean {
    return !isStored(mark) || mark.coordinates === coordinatesOf(this.open.space);
  }

  /** Why no mark can be begun, if that is so. */
  get hindrance(): string {
    return this.open.view.unsaved.length >= MAX_UNSAVED
      ? `A view holds ${MAX_UNSAVED} unsaved marks. J goes to each in turn, and Delete removes the one in view.`
      : "";
  }

  /** Call it often. It learns of other readers' changes. */
  tick(): void {
    const now = performance.now();
    if (document.hidden || now - this.refreshedMs < (isAttended() ? REFRESH_MS : UNATTENDED_REFRESH_MS))
      return;
    this.refreshedMs = now;
    this.book?.refresh();
    for (const mark of this.open.view.unsaved)
      if (this.measured.get(mark)?.statistics === null && this.measured.delete(mark)) this.edition++;
    // A mark whose storing was never confirmed may have been stored all the same.
    const { view } = this.open;
    const stored = ({ id }: Mark): boolean => this.book?.find(id)?.removed === false;
    if (view.unsaved.some(stored)) view.unsaved = view.unsaved.filter((mark) => !stored(mark));
  }

  /** The channel that `statisticsOf` is of. */
  channelOf(mark: Mark): number {
    return this.isUnsaved(mark) ? this.open.view.channel : (mark.channel ?? 0);
  }

  /** An unsaved region is measured in the frame on screen. It is undefined until then, and null if that fails. */
  statisticsOf(mark: Mark): Statistics | null | undefined {
    if (mark.kind !== "region" || mark === this.draft || !this.isUnsaved(mark)) return mark.statistics;
    const { time, channel, playing } = this.open.view;
    const [frame, known] = [String([time, channel]), this.measured.get(mark)];
    if (known?.frame === frame) return known.statistics;
    if (playing || this.measuring) return undefined; // Its answer has the panes drawn again, and the next asked for.
    this.measuring = true;
    void this.routes
      .measure(mark, time, channel)
      .catch(() => null)
      .then((statistics) => {
        this.measuring = false;
        this.measured.set(mark, { frame, statistics });
        this.touch();
      });
    return undefined;
  }

  /** Keeps a mark that has been drawn, or that has been moved from `before`. */
  put(mark: Mark, before?: Mark): void {
    const { view } = this.open;
    this.chosenId = mark.id;
    if (before && isStored(before)) {
      const { id, revision } = before;
      this.store(mark, { do: "edit", id, revision, points: mark.points }, newMark(mark.kind, []).id);
    } else if (before) {
      view.unsaved = view.unsaved.map((each) => (each.id === mark.id ? mark : each));
    } else if (this.mayMark) {
      this.save(mark);
    } else {
      view.unsaved = [...view.unsaved, mark];
    }
  }

  /** Stores a new or unsaved mark, on the frame that is shown unless it has one. */
  save(mark: Mark): void {
    const { view } = this.open;
    const { id, kind, points, text, time = view.time, channel = view.channel } = mark;
    const placed = { id, kind, points, text, time, channel };
    // One that has been saved and then undone is a removed mark.
    const fresh = this.book?.find(id) ? { ...placed, id: newMark(kind, points).id } : placed;
    this.chosenId = fresh.id;
    if (this.isUnsaved(mark)) this.events.notify("");
    view.unsaved = view.unsaved.filter((each) => each.id !== id);
    this.store(fresh, { do: "add", ...fresh }, fresh.id);
  }

  /** Fails as the change does. */
  async setText({ id, revision }: StoredMark, text: string): Promise<void> {
    await this.make({ do: "edit", id, revision, text });
  }

  remove(mark: Mark): void {
    const { view } = this.open;
    if (!isStored(mark)) {
      view.unsaved = view.unsaved.filter(({ id }) => id !== mark.id);
      return;
    }
    this.make({ do: "remove", id: mark.id, revision: mark.revision }).catch((error: unknown) =>
      this.events.notify(`The mark may not have been deleted. ${sentence(error as Error)}.`),
    );
  }

  private async make(change: Change): Promise<void> {
    if (!this.deeds) return;
    const { made, deed } = this.deeds.make(change);
    this.history.add(deed);
    await made;
  }

  /** What cannot be stored becomes an unsaved mark with the id `spare`, so it is neither lost nor put over another's. */
  private store(mark: Mark, change: Change, spare: string): void {
    const { view } = this.open;
    this.saving.set(mark.id, mark);
    this.edition++;
    this.make(change)
      .catch((error: unknown) => {
        view.unsaved = [...view.unsaved, { ...moved(mark, mark.points), id: spare }];
        const why = `${sentence(error as Error)}.`;
        this.events.notify(
          `Your ${mark.kind} is kept unsaved. ${why}`,
          `Your last ${mark.kind} may be lost. ${why}`,
        );
      })
      .finally(() => {
        this.saving.delete(mark.id);
        this.touch();
      });
  }

  private touch(): void {
    this.edition++;
    this.events.changed();
  }
}
