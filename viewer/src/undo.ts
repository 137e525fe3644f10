// The earlier states of a view's unsaved marks and path, in order with the reader's changes to stored marks.

import { unplaced } from "./path";
import type { View } from "./view";

/** Undoes a change that is kept elsewhere with -1, and makes it again with 1. It gives false if it may be tried again. */
export type Deed = (by: -1 | 1) => Promise<boolean>;

type State = Pick<View, "unsaved" | "path" | "chosen">;

const MAX_STEPS = 200;

const copyOf = ({ unsaved, path, chosen }: State): State => ({
  unsaved,
  path: structuredClone(path),
  chosen,
});
const keyOf = ({ unsaved, path }: State): string => JSON.stringify([unsaved, path]);

export class History {
  private readonly steps: { state: State; deed?: Deed }[];
  private now = 0;
  private waiting = false; // For a deed.

  constructor(readonly view: View) {
    this.steps = [{ state: copyOf(view) }];
  }

  get canUndo(): boolean {
    return this.now > 0;
  }

  /** A point whose depth is still being read is half an edit. */
  private get settled(): boolean {
    return !this.view.path.some((point) => unplaced.has(point));
  }

  /** Takes whatever has changed since the last call as one step. */
  record(): void {
    if (this.settled && keyOf(this.view) !== keyOf(this.steps[this.now]?.state ?? this.view)) this.add();
  }

  add(deed?: Deed): void {
    this.steps.splice(this.now + 1, Infinity, { state: copyOf(this.view), deed });
    if (this.steps.length > MAX_STEPS) this.steps.shift();
    this.now = this.steps.length - 1;
  }

  /** Goes back a step with -1, and forward again with 1. */
  step(by: -1 | 1): void {
    this.record();
    const [from, to] = [this.steps[this.now], this.steps[this.now + by]];
    if (!from || !to || !this.settled || this.waiting) return;
    const arrive = (): void => {
      this.now += by;
      Object.assign(this.view, copyOf(to.state));
    };
    const { deed } = by < 0 ? from : to;
    this.waiting = !!deed;
    if (!deed) arrive();
    void deed?.(by).then((ended) => {
      this.waiting = false;
      if (ended && this.steps[this.now] === from) arrive();
    });
  }
}
