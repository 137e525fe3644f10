// The cluster's own geometry code, as WebAssembly. wasm/merge.cpp is the other side.

import type { Pixels, SliceRequest, VoxelType } from "../api";
import type { Vec } from "../vector";

interface Exports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  problem(): number;
  reserve(bytes: number): number;
  begin(curved: number, blank: number): number;
  trace(angle: number): number;
  stations(): number;
  resample(...numbers: number[]): number;
  add(merge: number): number;
  finish(merge: number): number;
  pixels(merge: number): number;
  pixelBytes(merge: number): number;
  inside(merge: number): number;
  end(merge: number): void;
}

export interface Merged {
  pixels: Pixels;
  inside: Int32Array; // For each row, the first column inside the scan and the one after the last.
}

/** The tiles or the path are wrong. Any other error means that the module itself is broken. */
export class MergeError extends Error {}

// In the order of the C++ enumeration.
export const ARRAYS = {
  uint8: Uint8Array,
  int16: Int16Array,
  uint16: Uint16Array,
  float32: Float32Array,
  rgb8: Uint8Array,
  uint32: Uint32Array,
  uint64: Uint32Array,
};
export const BLANK_BYTE = 0xa5;
const NO_SUCH_CALL = 52; // WASI's ENOSYS. The module makes system calls only to report that it is aborting.

/** A merge is named by a number, from `begin` until `end`. */
export class Merger {
  private constructor(private readonly wasm: Exports) {
    wasm._initialize();
  }

  static async load(compiled: WebAssembly.Module): Promise<Merger> {
    const system = new Proxy({}, { get: () => () => NO_SUCH_CALL });
    const instance = await WebAssembly.instantiate(compiled, {
      wasi_snapshot_preview1: system,
    });
    return new Merger(instance.exports as unknown as Exports);
  }

  /** A merge must be `watched` for `unfinished` to be called on it. */
  begin(cut: Uint8Array, curved: boolean, watched: boolean): number {
    this.write(cut);
    return this.check(this.wasm.begin(Number(curved), watched ? BLANK_BYTE : 0));
  }

  add(merge: number, tiles: Uint8Array): void {
    this.write(tiles);
    this.check(this.wasm.add(merge));
  }

  /** The pixels so far, until the next call. Each byte of those that have not come is BLANK_BYTE. */
  unfinished(merge: number, type: VoxelType): Pixels {
    const count = this.wasm.pixelBytes(merge) / ARRAYS[type].BYTES_PER_ELEMENT;
    return new ARRAYS[type](this.wasm.memory.buffer, this.wasm.pixels(merge) >>> 0, count);
  }

  /** Fails unless the tiles held every sample of the slice. */
  finish(merge: number, type: VoxelType, height: number): Merged {
    this.check(this.wasm.finish(merge));
    const copy = (start: number, bytes: number): ArrayBuffer =>
      this.wasm.memory.buffer.slice(start >>> 0, (start >>> 0) + bytes);
    return {
      pixels: new ARRAYS[type](copy(this.wasm.pixels(merge), this.wasm.pixelBytes(merge))),
      inside: new Int32Array(copy(this.wasm.inside(merge), 8 * height)),
    };
  }

  end(merge: number): void {
    this.wasm.end(merge);
  }

  /** Cuts a slice from a box of voxels, in whose coordinates the request is given. */
  resample(voxels: Pixels, type: VoxelType, dims: Vec, request: SliceRequest): Merged {
    const { origin, u, v, viewport, interp } = request;
    this.write(new Uint8Array(voxels.buffer));
    const numbers = [Object.keys(ARRAYS).indexOf(type), ...dims, ...origin, ...u, ...v, ...viewport];
    const merge = this.check(this.wasm.resample(...numbers, Number(interp === "nearest")));
    try {
      return this.finish(merge, type, viewport[1]);
    } finally {
      this.end(merge);
    }
  }

  /** The line through a path in voxels: for each station its point, its direction across and its distance. */
  trace(steps: Vec[], path: Vec[], angle: number): Float64Array {
    this.write(new Uint8Array(Float64Array.from([...steps, ...path].flat()).buffer));
    const count = this.check(this.wasm.trace(angle));
    return new Float64Array(this.wasm.memory.buffer, this.wasm.stations() >>> 0, 7 * count).slice();
  }

  private write(bytes: Uint8Array): void {
    const start = this.wasm.reserve(bytes.length) >>> 0; // This may replace the memory's buffer.
    new Uint8Array(this.wasm.memory.buffer).set(bytes, start);
  }

  private check(result: number): number {
    if (result !== 0) return result;
    const text = new Uint8Array(this.wasm.memory.buffer, this.wasm.problem() >>> 0);
    throw new MergeError(new TextDecoder().decode(text.subarray(0, text.indexOf(0))));
  }
}
