// The stored marks of one version of a scan, as the cluster last gave them, and the changes that this page makes.

import { Refusal } from "../api";
import type { Change, StoredMark } from "./mark";
import type { Listing, Routes } from "./routes";

const TRIES = 3; // A repeated change does no harm.
const RETRY_MS = 500;

export const isPassing = (error: unknown): boolean =>
  !(error instanceof Refusal) || ["unavailable", "overloaded"].includes(error.code);

export class Book {
  /** Null until the cluster has answered. */
  listing: Omit<Listing, "marks"> | null = null;
  /** Why the marks may be out of date. */
  problem: Error | null = null;
  private known = new Map<string, StoredMark>(); // Removed ones too, so that no late answer brings one back.
  private standing: StoredMark[] | null = null;
  private last: Promise<unknown> = Promise.resolve();
  private refreshing = false;

  constructor(
    readonly routes: Pick<Routes, "list" | "change">,
    private readonly version: number,
    private readonly changed: () => void,
  ) {}

  /** The oldest first. It is a new array after any change. */
  get marks(): StoredMark[] {
    return (this.standing ??= [...this.known.values()].filter(({ removed }) => !removed));
  }

  find(id: string): StoredMark | undefined {
    return this.known.get(id);
  }

  mayChange({ author }: StoredMark): boolean {
    return !!this.listing?.may_mark && (this.listing.may_change_all || author === this.listing.you);
  }

  refresh(): void {
    if (this.refreshing) return;
    this.refreshing = true;
    void this.inTurn(() => this.read()).finally(() => (this.refreshing = false));
  }

  /** `make` is called when the earlier changes have ended. After a failure, the marks are read again first. */
  change(make: () => Change): Promise<StoredMark | undefined> {
    return this.inTurn(async () => {
      const change = make();
      for (let tries = 1; ; tries++) {
        try {
          const marks = await this.routes.change(change);
          this.take(marks);
          return marks[0];
        } catch (error) {
          if (!isPassing(error)) await this.read();
          if (!isPassing(error) || tries === TRIES) throw error;
          await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
        }
      }
    });
  }

  /** Requests never overlap, so a whole list cannot undo a later change. */
  private inTurn<T>(work: () => Promise<T>): Promise<T> {
    const result = this.last.then(work);
    this.last = result.catch(() => null);
    return result;
  }

  private async read(): Promise<void> {
    try {
      const { marks, ...listing } = await this.routes.list(this.listing?.cursor);
      // They may be another patient's.
      if (listing.version !== this.version) throw new Error("the scan has another version now");
      if (listing.whole) [this.known, this.standing] = [new Map<string, StoredMark>(), null];
      [this.listing, this.problem] = [listing, null];
      this.take(marks);
    } catch (error) {
      this.problem = error as Error;
      this.changed();
    }
  }

  private take(marks: StoredMark[]): void {
    for (const mark of marks) {
      if (mark.revision <= (this.known.get(mark.id)?.revision ?? 0)) continue;
      this.known.set(mark.id, mark);
      this.standing = null;
    }
    this.changed();
  }
}
