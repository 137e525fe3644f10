// Decides what the 3-D pane asks for. One request is in flight at most, and the next is always for the newest view.

/** `key` is the same for two plans of one picture. */
export interface Keyed {
  key: string;
}

export interface Carrier<Plan, Picture> {
  fetch(plan: Plan, coarse: boolean, signal: AbortSignal): Promise<Picture>;
  /** Whether asking again could help. */
  mayPass(error: Error): boolean;
  changed(): void;
}

type Errand = (signal: AbortSignal) => Promise<void>;

export const REST_MS = 150; // A view that has not changed for so long is at rest.
export const RETRY_MS = 1000;

export class Lane<Plan extends Keyed, Picture> {
  shown: { plan: Plan; coarse: boolean; picture: Picture } | null = null;
  failure: { error: Error; key: string; atMs: number } | null = null;
  /** When the first change was made that the picture does not show. */
  behindMs = Infinity;

  private wanted: Plan | null = null;
  private movedMs = -Infinity;
  private nextBehindMs = Infinity; // The same for the picture in flight.
  private errand: Errand | null = null;
  private flight: { stop: AbortController; atRest: boolean } | null = null;

  constructor(private readonly carrier: Carrier<Plan, Picture>) {}

  /** Whether the exact picture of the newest view is shown. */
  get final(): boolean {
    return this.shown?.coarse === false && this.shown.plan.key === this.wanted?.key;
  }

  /** It is called often, and sends whatever is due. */
  want(plan: Plan): void {
    const now = performance.now();
    if (plan.key !== this.wanted?.key) {
      // An exact picture may take seconds. A coarse one is let finish, or a steady drag would show nothing.
      if (this.flight?.atRest) this.flight.stop.abort();
      if (this.wanted) this.movedMs = now;
      this.wanted = plan;
      this.behindMs = Math.min(this.behindMs, now);
      this.nextBehindMs = Math.min(this.nextBehindMs, now);
    }
    if (this.flight) return;
    const { errand, failure } = this;
    const coarse = now - this.movedMs < REST_MS;
    const drawn = plan.key === this.shown?.plan.key;
    if (drawn) this.behindMs = Infinity;
    if (this.final) this.failure = null;
    const held =
      failure &&
      (this.carrier.mayPass(failure.error) ? now - failure.atMs < RETRY_MS : failure.key === plan.key);
    if (errand) {
      this.errand = null;
      void this.fly(errand, false);
    } else if (!this.final && !(drawn && coarse) && !held) {
      this.nextBehindMs = Infinity;
      void this.fly(this.fetch.bind(this, plan, coarse), !coarse);
    }
  }

  /** Has another request made before the next picture's, in place of any that still waits. It must not reject. */
  send(errand: Errand): void {
    this.errand = errand;
  }

  /** Nothing that was asked for so far is shown from now on. */
  clear(): void {
    this.flight?.stop.abort();
    this.shown = this.wanted = this.failure = this.errand = null;
    [this.behindMs, this.movedMs] = [Infinity, -Infinity];
  }

  private async fly(errand: Errand, atRest: boolean): Promise<void> {
    const stop = new AbortController();
    this.flight = { stop, atRest };
    await errand(stop.signal);
    this.flight = null;
    this.carrier.changed();
  }

  private async fetch(plan: Plan, coarse: boolean, signal: AbortSignal): Promise<void> {
    try {
      const picture = await this.carrier.fetch(plan, coarse, signal);
      if (signal.aborted) return;
      [this.shown, this.failure, this.behindMs] = [{ plan, coarse, picture }, null, this.nextBehindMs];
    } catch (error) {
      if (!signal.aborted) this.failure = { error: error as Error, key: plan.key, atMs: performance.now() };
    }
  }
}
