// Reads the stored voxel under the pointer, as a slice of one pixel. The picture cannot tell: it is
// interpolated, and may be of a coarser level. Repeating the read is also how a viewer at rest learns of
// a new version or a removed scan, be it the image or its labels. That is put off for as long as the gateway
// announces that their versions stand.

import type { Failure } from "./api";
import { frameOf } from "./frames";
import type { Reading, Version } from "./messages";
import type { Source } from "./source";
import type { Space } from "./space";
import { realValue } from "./text";
import type { Vec } from "./vector";
import type { View } from "./view";

const REPEAT_MS = 1000;
const ANNOUNCED_MS = 1500; // The gateway announces once a second.
const OUTSIDE: Vec = [-2, -2, -2]; // A slice here reads no extent.

export class Probe {
  private id = 0;
  private key = "";
  private repeatAtMs = -Infinity;
  private toldMs = -Infinity; // When the gateway last named the version.
  private unanswered = false;
  private bypassing = false; // The latest request is only for the version.
  private answer: Reading | null = null;
  private failure: Failure | null = null;

  ask(
    source: Source,
    scan: string,
    minVersion: number,
    space: Space | null,
    labels: Space | null,
    point: Vec | null,
    view?: View,
  ): void {
    const voxel = (point && space?.voxelAt(point)) ?? OUTSIDE;
    const label = (point && labels?.voxelAt(point)) ?? OUTSIDE;
    const frame = space && view && frameOf(space.scan, view.time, [view.channel]);
    const key = JSON.stringify([
      scan,
      minVersion,
      space?.scan.version,
      voxel,
      labels?.scan.name,
      labels?.scan.version,
      label,
      frame,
    ]);
    const now = performance.now();
    if (key !== this.key) this.answer = null;
    const due = !this.unanswered && now > this.repeatAtMs;
    if (
      !(source.ready || source.greeting) ||
      (key === this.key && !due) ||
      (this.bypassing && this.unanswered)
    )
      return;
    // A read that fails or is overtaken tells no version, so one of no voxel then comes between.
    const untold = (this.unanswered || this.failure !== null) && now - this.toldMs > REPEAT_MS;
    this.bypassing = untold && voxel !== OUTSIDE && !this.bypassing;
    this.key = this.bypassing && key !== this.key ? "" : key;
    this.repeatAtMs = now + REPEAT_MS;
    this.unanswered = true;
    const [origin, labelVoxel] = this.bypassing ? [OUTSIDE, OUTSIDE] : [voxel, label];
    const plane = { origin, u: [1, 0, 0], v: [0, 1, 0], viewport: [1, 1] } as const;
    this.id = source.newId();
    source.send({
      type: "probe",
      id: this.id,
      scan,
      minVersion,
      labelVoxel,
      request: { ...plane, ...(origin !== OUTSIDE && frame), interp: "nearest", level: 0 },
    });
  }

  /** This and `fail` return whether the latest request was the one answered. */
  receive(reading: Reading): boolean {
    this.toldMs = performance.now();
    return this.bypassing
      ? this.settle(reading.id, null, this.failure)
      : this.settle(reading.id, reading, null);
  }

  fail(failure: Failure): boolean {
    return this.settle(failure.id, null, failure);
  }

  /** Puts off the next read if all of the open scans are `current`, and otherwise makes it due. */
  announced(current: Version[], open: (Version | undefined)[]): void {
    if (!this.answer || this.unanswered) return;
    const stands = (scan?: Version): boolean =>
      !scan || current.some(({ name, version }) => name === scan.name && version === scan.version);
    const settled = this.answer.version === open[0]?.version && open.every(stands);
    if (settled) this.toldMs = performance.now();
    this.repeatAtMs = settled ? this.toldMs + ANNOUNCED_MS : -Infinity;
  }

  /** A failure stands until the new request is answered. */
  askAgain(): void {
    [this.key, this.id, this.unanswered] = ["", 0, false];
  }

  reset(): void {
    this.askAgain();
    this.answer = this.failure = null;
  }

  /** Why nothing on screen can be trusted to be current, if that is so. */
  trouble(opened: boolean): Failure | null {
    return !opened || this.failure?.error === "denied" ? this.failure : null;
  }

  describe(space: Space, point: Vec): { position: string; voxel: string; value: string } {
    const position = space.position(point);
    const voxel = space.voxelAt(point);
    if (!voxel) return { position, voxel: "outside the scan", value: "–" };
    const current = this.answer?.version === space.scan.version ? this.answer : null;
    const value = current ? realValue(space.scan, current.pixels) : (this.failure?.error ?? "…");
    return { position, voxel: voxel.join(", "), value };
  }

  /** The id of the label at the point, which is 0 where there is none. Null until it is known. */
  label(labels: Space, point: Vec): number | null {
    const stored = this.answer?.labels?.[0];
    if (!labels.voxelAt(point)) return 0;
    return stored === undefined ? null : stored * labels.scan.slope + labels.scan.intercept;
  }

  private settle(id: number | undefined, answer: Reading | null, failure: Failure | null): boolean {
    if (id !== this.id) return false;
    [this.answer, this.failure, this.unanswered] = [answer, failure, false];
    return true;
  }
}
