// All the slices that the worker keeps. They are of one version of a scan and of its labels, and are shown only
// while the gateway stands by those versions.

import type { AnyRequest, Scan } from "../api";
import type { Order, Removal } from "../messages";
import { PREVIEW, type Quality } from "../quality";
import { Cache } from "./cache";
import { Stacks } from "./stacks";
import type { Slice } from "./stream";

export const keyOf = (request: AnyRequest): string => JSON.stringify(request);

export class Kept {
  readonly recent = new Cache();
  readonly stacks = new Stacks();
  private scans: Scan[] = [];
  private readonly versions = new Map<string, number>(); // As the present connection has described them.

  /** False from the loss of a connection until the next has named the same versions. */
  get trusted(): boolean {
    return this.scans.every(({ name, version }) => this.versions.get(name) === version);
  }

  /** Forgets every slice, unless these are the versions that were open. */
  open(scans: Scan[]): void {
    const identity = (all: Scan[]): string => JSON.stringify(all.map(({ name, version }) => [name, version]));
    if (identity(scans) !== identity(this.scans)) this.clear();
    this.scans = scans;
  }

  described({ name, version }: Scan): void {
    this.versions.set(name, version);
    if (this.scans.some((scan) => scan.name === name && scan.version !== version)) this.clear();
  }

  disconnected(): void {
    this.versions.clear();
  }

  removed({ scan, version }: Removal): void {
    if ((this.versions.get(scan) ?? 0) <= version) this.versions.delete(scan);
    if (this.scans.some((each) => each.name === scan && each.version <= version)) this.clear();
  }

  find({ stack, qualities }: Order, quality: Quality): Slice | undefined {
    if (!this.trusted) return undefined;
    const key = keyOf(qualities[quality]);
    const stacked =
      stack && key === keyOf(qualities[PREVIEW]) ? this.stacks.find(stack, qualities[PREVIEW]) : undefined;
    return stacked ?? this.recent.get(key);
  }

  clear(): void {
    this.recent.clear();
    this.stacks.clear();
  }
}
