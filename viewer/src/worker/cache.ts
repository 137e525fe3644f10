// The latest slices of one version, by their requests.

import type { Slice } from "./stream";

const MAX_BYTES = 256 << 20;
const ENTRY_BYTES = 1 << 10; // The key and the objects, which bound the number of tiny slices.

export const weight = (slice: Slice): number =>
  slice.pixels.byteLength +
  slice.inside.byteLength +
  (slice.labels ? weight(slice.labels) : ENTRY_BYTES) +
  (slice.further ?? []).reduce((sum, each) => sum + weight(each), 0);

export class Cache {
  private readonly slices = new Map<string, Slice>(); // The least recently used comes first.
  private bytes = 0;

  get(key: string): Slice | undefined {
    const slice = this.slices.get(key);
    if (slice) this.put(key, slice);
    return slice;
  }

  put(key: string, slice: Slice): void {
    this.remove(key);
    this.slices.set(key, slice);
    this.bytes += weight(slice);
    for (const oldest of this.slices.keys()) {
      if (this.bytes <= MAX_BYTES) break;
      this.remove(oldest);
    }
  }

  clear(): void {
    this.slices.clear();
    this.bytes = 0;
  }

  private remove(key: string): void {
    const slice = this.slices.get(key);
    if (slice) this.bytes -= weight(slice);
    this.slices.delete(key);
  }
}
