// How fast a reader scrolls one pane, and which preview its link can carry at that pace.

import { PREVIEW, QUALITIES, type Quality } from "../quality";

export const FRAME_MS = 1000 / 15;
const FINER_MARGIN = 0.75; // A finer preview must fit with room to spare, so that a pane does not flicker.
const COARSE_SHARE = 0.7; // Of the link. With the rest, a pane catches up and then fetches ahead.
const STEPS = 6; // A short flick of the wheel is not a pace.
const PACE_MARGIN = 0.7; // The link's rate is only an estimate, and a needless blur is worse than a short lag.
const MAX_WAIT_MS = 600; // For a slice that takes longer, a coarse one comes first at any pace.

export class Pace {
  preview: Quality = PREVIEW;
  private stepsMs: number[] = [];

  /** Notes a new view. Any move but a scroll ends the pace. */
  moved(scrolled: boolean, nowMs: number): void {
    this.stepsMs = scrolled ? [...this.stepsMs.slice(1 - STEPS), nowMs] : [];
  }

  /** Whether the reader is scrolling, and has left time for each of the latest slices to take the link for so long. */
  allows(sliceMs: number, steps = STEPS): boolean {
    const [first = -Infinity, last] = [this.stepsMs.at(-steps), this.stepsMs.at(-1)];
    return last !== undefined && sliceMs <= Math.min(MAX_WAIT_MS, (last - first) / (steps - 1) / PACE_MARGIN);
  }

  /** The finest preview that takes at most `frameMs`. With `everySlice`, the full one if the pace allows it. */
  choose(costMs: (quality: Quality) => number, frameMs: number, everySlice: boolean): Quality {
    if (everySlice && this.allows(costMs(PREVIEW))) return (this.preview = PREVIEW);
    const share = (quality: Quality): number =>
      (quality < this.preview ? FINER_MARGIN : 1) * (quality > PREVIEW ? COARSE_SHARE : 1);
    return (this.preview = finestPreview((quality) => costMs(quality) <= frameMs * share(quality)));
  }
}

/** The coarsest if none fits. */
export function finestPreview(fits: (quality: Quality) => boolean): Quality {
  return QUALITIES.slice(PREVIEW).reduce((best, next) => (fits(best) ? best : next));
}
