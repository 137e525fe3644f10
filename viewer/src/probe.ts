// Reads the stored voxel under the pointer, as a slice of one pixel. The picture cannot tell: it is
// interpolated, and may be of a coarser level. Repeating the read is also how a viewer at rest learns of
// a new version or a removed scan, be it the image or its labels.

import type { Failure, Pixels } from "./api";
import { frameOf } from "./frames";
import { SILENT_AFTER_MS, type Reading } from "./messages";
import type { Source } from "./source";
import type { Space } from "./space";
import type { Spot } from "./spot";
import { realValue } from "./text";
import type { Vec } from "./vector";
import type { Open } from "./view";

const REPEAT_MS = 1000;
const TRUSTED_MS = SILENT_AFTER_MS + REPEAT_MS; // A reading's word on the version lasts this long.
const ANSWER_MS = 2000; // The gateway may first check an idle scan, for over a second.
const OUTSIDE: Vec = [-2, -2, -2]; // A slice here reads no extent.

export class Probe {
  private id = 0;
  private key = "";
  private askedMs = -Infinity;
  private toldMs = -Infinity; // When a reading last named the version.
  private waitingMs: number | null = null; // When the first request since then was made.
  private vouched = false; // The cluster stood behind that reading.
  private unanswered = false;
  private bypassing = false; // The latest request is only for the version.
  private answer: Reading | null = null;
  private failure: Failure | null = null;

  /**
   * Whether the cluster has lately called the open versions current. A hidden page asks nothing, so its first
   * request is given time for an answer.
   */
  get confirmed(): boolean {
    const now = performance.now();
    const justAsked = this.waitingMs !== null && now - this.waitingMs < ANSWER_MS;
    return this.vouched && (now - this.toldMs < TRUSTED_MS || justAsked);
  }

  ask(
    source: Source,
    scan: string,
    minVersion: number,
    open: Open | null,
    labels: Space | null,
    spot: Spot | null,
  ): void {
    const [space, frame] = [open?.space, open && frameOf(open.space.scan, open.view)];
    const voxel = (spot && space?.voxelAt(spot.point)) ?? OUTSIDE;
    const label = spot?.labelVoxel ?? OUTSIDE;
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
    const due = !this.unanswered && now - this.askedMs > REPEAT_MS;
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
    this.askedMs = now;
    this.waitingMs ??= now;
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
    [this.toldMs, this.waitingMs, this.vouched] = [performance.now(), null, reading.confirmed];
    return this.bypassing
      ? this.settle(reading.id, null, this.failure)
      : this.settle(reading.id, reading, null);
  }

  fail(failure: Failure): boolean {
    return this.settle(failure.id, null, failure);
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
    const values = current?.pixels.map((each) => realValue(space.scan, each));
    const value = values?.join(", ") ?? this.failure?.error ?? "…";
    return { position, voxel: voxel.join(", "), value };
  }

  /** The overlay's stored value at the spot. It is undefined until it is known. */
  get overlaid(): Pixels | undefined {
    return this.answer?.labels ?? undefined;
  }

  private settle(id: number | undefined, answer: Reading | null, failure: Failure | null): boolean {
    if (id !== this.id) return false;
    [this.answer, this.failure, this.unanswered] = [answer, failure, false];
    return true;
  }
}
