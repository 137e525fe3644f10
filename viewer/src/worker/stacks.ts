// The slices that have been loaded ahead, within a bound on their memory, and which to load next.

import type { AnyRequest } from "../api";
import { sliceOf, type Stack } from "../stack";
import { clamp, dot } from "../vector";
import { weight } from "./cache";
import { crop } from "./crop";
import type { Slice } from "./stream";

const MAX_BYTES = 512 << 20; // A thousand slices of a CT.
const STRIDES_AHEAD = 8;

interface Held {
  slices: Map<number, Slice>; // By index.
  sliceBytes: number;
  stack: Stack; // As it was last read.
}

export class Stacks {
  private readonly held = new Map<string, Held>(); // The one that was read longest ago comes first.
  private readonly requests = new WeakMap<Slice, string>(); // Stacks with one key may differ in the last bit.
  private bytes = 0;

  constructor(private readonly maxBytes = MAX_BYTES) {}

  /** Notes the reader's place. Only a stack that has been read takes slices. */
  read(stack: Stack): void {
    const held = this.held.get(stack.key) ?? { slices: new Map<number, Slice>(), sliceBytes: 1 };
    for (const [key, { slices }] of this.held)
      if (key === stack.key || slices.size === 0) this.held.delete(key);
    this.held.set(stack.key, { ...held, stack });
  }

  has(stack: Stack, index: number): boolean {
    return this.held.get(stack.key)?.slices.has(index) ?? false;
  }

  /** The slice that a request for `preview`, at the stack's index, would give. */
  find(stack: Stack, preview: AnyRequest): Slice | undefined {
    const held = this.held.get(stack.key);
    const slice = held?.slices.get(stack.index);
    if (!slice || "path" in preview) return undefined;
    if (this.requests.get(slice) === JSON.stringify(preview)) return slice;
    const { origin, u, v, viewport } = preview;
    return stack.whole ? crop(slice, dot(origin, u), dot(origin, v), ...viewport) : undefined;
  }

  /** Beyond the bound, slices go from the stack that was read longest ago, the furthest from its reader first. */
  put(stack: Stack, index: number, slice: Slice): void {
    const held = this.held.get(stack.key);
    if (!held || held.slices.has(index)) return;
    held.slices.set(index, slice);
    this.requests.set(slice, JSON.stringify(sliceOf(stack, index)));
    this.bytes += held.sliceBytes = weight(slice);
    for (const each of this.held.values()) {
      if (this.bytes <= this.maxBytes) break;
      const [from, to] = this.reach(each.stack);
      const distance = (at: number): number => Math.abs(at - (from + to - 1) / 2);
      const excess = Math.ceil((this.bytes - this.maxBytes) / each.sliceBytes);
      for (const at of [...each.slices.keys()].sort((a, b) => distance(b) - distance(a)).slice(0, excess)) {
        each.slices.delete(at);
        this.bytes -= each.sliceBytes;
      }
    }
  }

  /**
   * The indices that are still to be loaded, in order: outwards from the reader's place. A reader who is moving
   * by `stride` gets the next strides first, and then all of that side.
   */
  *lacking(stack: Stack, stride: number): Generator<number> {
    const [from, to] = this.reach(stack);
    const given = new Set<number>();
    for (const offset of offsets(stride, to - from)) {
      const index = stack.index + offset;
      if (index < from || index >= to || this.has(stack, index) || given.has(index)) continue;
      given.add(index);
      yield index;
    }
  }

  /** How many slices are loaded, of those that there is room for. */
  progress(stack: Stack): { loaded: number; wanted: number } {
    const [from, to] = this.reach(stack);
    const indices = [...(this.held.get(stack.key)?.slices.keys() ?? [])];
    return { loaded: indices.filter((index) => index >= from && index < to).length, wanted: to - from };
  }

  clear(): void {
    this.held.clear();
    this.bytes = 0;
  }

  /** The first index round the reader's place that there is room for, and the one after the last. */
  private reach({ key, index, count }: Stack): [number, number] {
    const room = Math.min(count, Math.floor(this.maxBytes / (this.held.get(key)?.sliceBytes ?? 1)));
    const from = clamp(index - (room >> 1), 0, count - room);
    return [from, from + room];
  }
}

function* offsets(stride: number, count: number): Generator<number> {
  for (let far = 1; stride !== 0 && far <= STRIDES_AHEAD; far++) yield far * stride;
  for (let far = 1; stride !== 0 && far < count; far++) yield far * Math.sign(stride);
  for (let far = 0; far < count; far++) yield* [far, -far];
}
