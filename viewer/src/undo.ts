// The earlier states of a view's rulers and path.

import { unplaced } from "./path";
import type { View } from "./view";

type Marks = Pick<View, "rulers" | "path" | "chosen">;

const MAX_STEPS = 200;

const copyOf = ({ rulers, path, chosen }: Marks): Marks => structuredClone({ rulers, path, chosen });
/** Going to a ruler changes the order of the rulers, and that is no edit. */
const keyOf = ({ rulers, path }: Marks): string => JSON.stringify([rulers.map(String).sort(), path]);

export class History {
  private readonly states: Marks[];
  private now = 0;

  constructor(readonly view: View) {
    this.states = [copyOf(view)];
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
    if (!this.settled || keyOf(this.view) === keyOf(this.states[this.now] ?? this.view)) return;
    this.states.splice(this.now + 1, Infinity, copyOf(this.view));
    if (this.states.length > MAX_STEPS) this.states.shift();
    this.now = this.states.length - 1;
  }

  /** Goes back a step with -1, and forward again with 1. */
  step(by: -1 | 1): void {
    this.record();
    const state = this.states[this.now + by];
    if (!state || !this.settled) return;
    this.now += by;
    Object.assign(this.view, copyOf(state));
  }
}
