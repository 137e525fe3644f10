// The scan of labels or values that is drawn over the open one: finding it, and whether the two lie in one world.

import { describeScan, type Failure, type Scan } from "./api";
import { differ, otherNames, otherPatients } from "./attributes";
import { channelCount, timePoints } from "./frames";
import type { Scans } from "./scans";
import { Space } from "./space";
import { dimensions, nameText, sentence } from "./text";
import { AXES, length, subtract } from "./vector";
import type { Open } from "./view";

const RETRY_MS = 2000;
const RETRY_SLICES_MS = 15_000; // Each try holds up the image until the labels fail again.
const SPACE_NAMES: Record<string, string> = { mni: "MNI", talairach: "Talairach", template: "a template's" };

function sameGrid(a: Space, b: Space): boolean {
  const { dims } = a.scan;
  const near = (corner: number): boolean => {
    const voxel = [0, 1, 2].map((i) => (i === corner ? dims[i] : 0)) as [number, number, number];
    return length(subtract(b.toVoxel(a.toWorld(voxel)), voxel)) < 0.01;
  };
  return AXES.every((i) => dims[i] === b.scan.dims[i]) && [-1, ...AXES].every(near);
}

/** Why the labels cannot be laid over the image, if that is so. */
function mismatch(image: Space, labels: Space): string | null {
  if (labels.scan.type === "rgb8") return "it holds colours, and a label is one number";
  if (channelCount(labels.scan) > 1) return `it has ${channelCount(labels.scan)} channels`;
  if (![1, timePoints(image.scan)].includes(timePoints(labels.scan)))
    return `it has ${timePoints(labels.scan)} time points, and the image has ${timePoints(image.scan)}`;
  const one = (has: boolean): string => (has ? "the image" : "the label scan");
  if (image.unit !== labels.unit) return `the spacing of ${one(image.unit === "voxels")} is unknown`;
  if (image.oriented !== labels.oriented) return `the orientation of ${one(!image.oriented)} is unknown`;
  if (sameGrid(image, labels)) return null;
  if (image.unit === "voxels")
    return `neither has a spacing, and the image is ${dimensions(image.scan)} but the labels are ${dimensions(labels.scan)}`;
  const reach = (space: Space, i: 0 | 1 | 2): number =>
    Math.max(...space.steps().map((s) => Math.abs(s[i]))) / 2;
  const gap = (i: 0 | 1 | 2): number =>
    Math.max(image.low[i] - labels.high[i], labels.low[i] - image.high[i]) -
    reach(image, i) -
    reach(labels, i);
  return AXES.some((i) => gap(i) >= 0) ? "the two scans do not overlap anywhere" : null;
}

/** Labels are drawn from their image, but two scans may be anybody's. A template's coordinates suit all. */
function unrelated({ scan: image }: Space, { scan: values }: Space): string {
  const template = image.space === values.space && image.space !== null && image.space in SPACE_NAMES;
  if (!template && differ(image, values, "frame_of_reference_uid") === undefined)
    return "Nothing shows that the two share a frame of reference.";
  return otherNames(image, values) ? "It has another patient's name." : "";
}

/** What the match takes on trust, if anything. Files often misname their coordinates, so that is no reason to refuse. */
function doubt(image: Space, labels: Space): string {
  if (otherPatients(image.scan, labels.scan)) return "It is of another patient.";
  if (differ(image.scan, labels.scan, "frame_of_reference_uid")) return "It has another frame of reference.";
  if (sameGrid(image, labels)) return "";
  if (!image.oriented && !(image.scan.origin_mm && labels.scan.origin_mm))
    return "It is placed by its spacing alone, since a file does not say where its first voxel is.";
  const [a, b] = [image.scan.space, labels.scan.space];
  // NIfTI's "aligned" does not say to what.
  if (a === b || a === "aligned" || b === "aligned")
    return labels.scan.labels ? "" : unrelated(image, labels);
  const name = (space: string | null): string => SPACE_NAMES[space ?? ""] ?? "the scanner's";
  return `It is in ${name(b)} coordinates, and the image is in ${name(a)} coordinates.`;
}

export class Labels {
  /** Null unless they are drawn. */
  space: Space | null = null;
  token = "";
  private refusal = ""; // Why they are not drawn.
  private dismissed = "";
  private name: string | null = null;
  private open: Open | null = null;
  private retryMs = Infinity;
  private latestLoad = 0;

  /** `changed` is called when `space` has. */
  constructor(
    private readonly scans: Scans,
    private readonly changed: () => void,
    private readonly notify: (text: string) => void,
  ) {}

  /** Why they are not drawn, or why they may be misplaced. It is empty if neither is so, or the reader has dismissed it. */
  get problem(): string {
    const reason = this.doubt();
    const problem = reason ? `${nameText(this.name ?? "")} may not line up. ${reason}` : this.refusal;
    if (this.space && !reason) this.dismissed = "";
    return problem === this.dismissed ? "" : problem;
  }

  /** The same in brief, for the panes. */
  get caution(): string {
    return this.problem && (this.refusal ? "Overlay not drawn" : "Overlay may not line up");
  }

  /** For a saved picture, whose reader has not seen the page. */
  get fullCaution(): string {
    const reason = this.doubt();
    return reason ? `The overlay may not line up. ${reason}` : this.refusal && "The overlay is not drawn.";
  }

  dismiss(): void {
    this.dismissed = this.problem || this.dismissed;
  }

  /** Follows the view's choice of labels. It is called often, and tries again when that is due. */
  want(open: Open | null): void {
    const name = open?.view.labels ?? null;
    if (name !== this.name || open !== this.open) {
      [this.name, this.open, this.dismissed] = [name, open, ""];
      this.settle(null, "", name === null ? Infinity : 0);
    }
    if (performance.now() >= this.retryMs) void this.load();
  }

  /** Some scan has a new description. The worker colours by its own copy, which must follow the SUV's factor. */
  described(scan: Scan, retagged: string[]): void {
    if (scan.name !== this.name || !this.space) return;
    const recoloured = retagged.some((key) => ["suv_factor", "modality"].includes(key));
    if (recoloured || scan.version > this.space.scan.version) this.match(scan);
  }

  fail(failure: Failure): void {
    if (this.space) this.refuse(failure.message, failure.error === "not_found" ? RETRY_MS : RETRY_SLICES_MS);
  }

  private doubt(): string {
    return this.open && this.space ? doubt(this.open.space, this.space) : "";
  }

  private async load(): Promise<void> {
    const load = ++this.latestLoad;
    this.retryMs = Infinity;
    try {
      const scan = await describeScan(this.token, this.name ?? "");
      if (load === this.latestLoad) this.match(this.scans.learn(scan));
    } catch (error) {
      if (load === this.latestLoad) this.refuse((error as Error).message, RETRY_MS);
    }
  }

  private match(scan: Scan): void {
    if (!this.open) return;
    const { space: image, view } = this.open;
    const space = new Space(scan);
    const problem = mismatch(image, space);
    if (view.labelsVersion > 0 && view.labelsVersion !== scan.version)
      this.notify(
        `Version ${scan.version} of the ${scan.labels ? "labels" : "overlay"} has replaced version ${view.labelsVersion}.`,
      );
    view.labelsVersion = scan.version;
    if (problem) this.refuse(problem, RETRY_MS);
    else this.settle(space, "", Infinity);
  }

  private refuse(message: string, retryAfterMs: number): void {
    this.settle(null, `${nameText(this.name ?? "")} is not drawn. ${sentence({ message })}.`, retryAfterMs);
  }

  private settle(space: Space | null, refusal: string, retryAfterMs: number): void {
    const before = this.space;
    if (space && space !== before) this.dismissed = ""; // It may be another version.
    this.latestLoad++;
    this.space = space;
    this.refusal = refusal;
    this.retryMs = performance.now() + retryAfterMs;
    if (space !== before) this.changed();
  }
}
