// What one connection to the gateway can carry. Bytes a millisecond are kilobytes a second.

import { clamp } from "../vector";

const ASSUMED_BYTES_PER_MS = 6000; // A home link, until it has been measured.
const SAMPLE_BYTES = 1 << 20; // A sample spans enough bytes or time to even out bursts.
const SAMPLE_MS = 100;
const MIN_SAMPLES = 4; // The first two may be of slow start.
const SAMPLES = 8;
const PART_MS = 4;
const MIN_PART_BYTES = 1 << 12;
const MAX_PART_BYTES = 1 << 18;
const FIRST_WINDOW_BYTES = 1 << 16;
const QUEUE_MS = 50;

export class Bandwidth {
  private readonly samples: { bytes: number; ms: number }[] = [];
  private bytes = 0;
  private ms = 0;

  get measured(): boolean {
    return this.samples.length > 0;
  }

  /**
   * The second best of the recent samples. TCP's slow start and a busy machine make many samples too low, and
   * the burst that follows a lost packet makes one too high.
   */
  get bytesPerMs(): number {
    const measured = this.samples.map(({ bytes, ms }) => bytes / ms).sort((a, b) => b - a)[1] ?? 0;
    return this.samples.length < MIN_SAMPLES ? Math.max(measured, ASSUMED_BYTES_PER_MS) : measured;
  }

  /**
   * The size of a message. A browser shows nothing of one until it is whole, so small ones measure a slow link
   * and keep it from being taken for a dead one. Large ones save CPU on a fast link.
   */
  get partBytes(): number {
    return clamp(Math.min(this.carriedIn(PART_MS), this.sum("bytes") >> 1), MIN_PART_BYTES, MAX_PART_BYTES);
  }

  /**
   * How much that is not urgent may be on its way. What exceeds a round trip's worth keeps the link busy while a
   * lost packet is sent again, and is also what an urgent slice must wait for.
   */
  windowBytes(roundTripMs: number): number {
    const least = this.measured ? 2 * MIN_PART_BYTES : FIRST_WINDOW_BYTES;
    return Math.max(least, Math.min(this.carriedIn(roundTripMs + QUEUE_MS), 2 * this.sum("bytes")));
  }

  /** Counts a message, and the time for which it was awaited. */
  received(bytes: number, waitedMs: number): void {
    this.bytes += bytes;
    this.ms += waitedMs;
    if (this.bytes < SAMPLE_BYTES && this.ms < SAMPLE_MS) return;
    if (this.samples.push({ bytes: this.bytes, ms: Math.max(this.ms, 0.1) }) > SAMPLES) this.samples.shift();
    this.bytes = this.ms = 0;
  }

  /** At the mean rate. The first few bytes may have come in a burst, so callers also go by how many there were. */
  private carriedIn(ms: number): number {
    return Math.round((ms * this.sum("bytes")) / Math.max(this.sum("ms"), 0.1));
  }

  private sum(field: "bytes" | "ms"): number {
    return this.samples.reduce((total, each) => total + each[field], this[field]);
  }
}
