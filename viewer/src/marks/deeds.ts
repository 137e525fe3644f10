// Makes changes to stored marks so that they can be undone. Undoing is itself a change, with a new revision, and
// names the revision that this reader's own change left. So it fails if another reader has changed the mark since.

import type { Deed } from "../undo";
import { isPassing, type Book } from "./book";
import type { Change } from "./mark";

export class Deeds {
  private readonly returned = new Map<string, number>(); // By id and revision: a later revision with that state.

  constructor(
    private readonly book: Pick<Book, "change">,
    private readonly refused: (error: Error) => void,
  ) {}

  /** `made` fails as the change does. The deed then does nothing. */
  make(change: Change): { made: Promise<unknown>; deed: Deed } {
    const { id } = change;
    const before = change.do === "add" ? 0 : change.revision;
    const made = this.book.change(() => change);
    const redo = (revision: number): Change =>
      change.do === "add" ? { do: "edit", id, revision, points: change.points } : { ...change, revision };
    const deed: Deed = async (by) => {
      const after = (await made.catch(() => null))?.revision;
      if (after === undefined) return true;
      const [from, to] = by < 0 ? [after, before] : [before, after];
      try {
        const mark = await this.book.change(() =>
          by < 0 ? { do: "undo", id, revision: this.latest(id, from) } : redo(this.latest(id, from)),
        );
        if (mark) this.returned.set(`${id} ${this.latest(id, to)}`, mark.revision);
        return true;
      } catch (error) {
        this.refused(error as Error);
        return !isPassing(error);
      }
    };
    return { made, deed };
  }

  private latest(id: string, revision: number): number {
    const later = this.returned.get(`${id} ${revision}`) ?? 0;
    return later > revision ? this.latest(id, later) : revision;
  }
}
