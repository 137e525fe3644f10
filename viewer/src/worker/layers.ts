// Asks for all that one picture needs, at the same pixels, and gives it as one slice: its channels, and the scan
// that is drawn over it. So a picture never has parts of two planes, or of two versions.

import type { AnyRequest, Failure, Scan } from "../api";
import { curveOfLabels, planeOfLabels, timeOfLabels, type Spaces } from "../label_request";
import { Space } from "../space";
import type { Bandwidth } from "./bandwidth";
import type { Merger } from "./merger";
import { Stream, type RequestOptions, type Slice, type StreamEvents, type Unfinished } from "./stream";

const LANES = 16; // The overlay and each further channel have so many of their own.

interface Group {
  ids: number[]; // The channels', and then the overlay's.
  overlay: Scan | undefined;
  slices: Map<number, Slice | null>;
  failed: boolean;
}

export class Layers {
  private readonly stream: Stream;
  private spaces: Spaces | null = null;
  private merger: Merger | null = null; // There before the stream is ready.
  private readonly groups = new Map<number, Group>(); // By each of their ids, until all have ended.

  constructor(
    token: string,
    private readonly floors: Map<string, number>,
    loading: Promise<Merger>,
    private readonly events: StreamEvents & { labelsFailed(failure: Failure): void },
  ) {
    loading.then((merger) => (this.merger = merger), reportError);
    this.stream = new Stream(token, floors, loading, {
      ...events,
      slice: this.onSlice.bind(this),
      failure: this.onFailure.bind(this),
      lost: (reason) => {
        this.groups.clear();
        events.lost(reason);
      },
    });
  }

  get ready(): boolean {
    return this.stream.ready;
  }

  get bandwidth(): Bandwidth {
    return this.stream.bandwidth;
  }

  get roundTripMs(): number {
    return this.stream.roundTripMs;
  }

  open(image: Scan | null, labels: Scan | null): void {
    this.spaces = image && labels && { image: new Space(image), labels: new Space(labels) };
    if (labels) this.floors.set(labels.name, Math.max(labels.version, this.floors.get(labels.name) ?? 0));
  }

  /** As Stream.request. `ofLabels` is the labels' request, if that is not for the same pixels. */
  request(
    lane: number,
    scan: string,
    request: AnyRequest,
    options: RequestOptions,
    ofLabels?: AnyRequest,
  ): number {
    const { channels = [undefined], ...plane } = request;
    const ids = channels.map((channel, k) =>
      this.stream.request(lane + (k && k + 1) * LANES, scan, { ...plane, channel }, options),
    );
    const { spaces, merger } = this;
    const overlaid = this.ready && spaces && merger;
    if (overlaid) {
      const cut =
        ofLabels ?? ("path" in plane ? curveOfLabels(plane, spaces, merger) : planeOfLabels(plane, spaces));
      const other = { ...cut, time: timeOfLabels(plane.time, spaces.labels) };
      ids.push(
        this.stream.request(LANES + lane, spaces.labels.scan.name, other, { urgency: options.urgency }),
      );
    }
    const group: Group = {
      ids,
      overlay: overlaid ? spaces.labels.scan : undefined,
      slices: new Map(),
      failed: false,
    };
    if (ids.length > 1) for (const id of ids) this.groups.set(id, group);
    return ids[0] ?? 0;
  }

  cancel(id: number): void {
    for (const each of this.groups.get(id)?.ids ?? [id]) this.stream.cancel(each);
  }

  hurry(id: number): void {
    for (const each of this.groups.get(id)?.ids ?? [id]) this.stream.hurry(each);
  }

  /** As Stream.unfinished, but nothing where the pixels would lack their labels or channels. */
  unfinished(id: number): Unfinished | undefined {
    return this.spaces || this.groups.has(id) ? undefined : this.stream.unfinished(id);
  }

  private onSlice(slice: Slice): void {
    const group = this.ended(slice.id, slice);
    if (!group) {
      this.events.slice(slice);
      return;
    }
    const slices = group.ids.flatMap((id) => group.slices.get(id) ?? []);
    if (slices.length < group.ids.length) return;
    const labels = group.overlay && slices.pop();
    const [first = slice, ...further] = slices;
    // The page has heard of any other version, and is about to ask again.
    const { name, version } = this.spaces?.labels.scan ?? {};
    if (labels && (labels.scan !== name || labels.version !== version)) return;
    if (further.every((each) => each.version === first.version))
      this.events.slice({ ...first, further, labels });
  }

  /** A group fails as one. */
  private onFailure(failure: Failure): void {
    const group = this.ended(failure.id ?? 0, null);
    if (!group) {
      this.events.failure(failure);
      return;
    }
    if (group.failed) return;
    group.failed = true;
    for (const id of group.ids) this.stream.cancel(id);
    const ofOverlay = group.overlay && failure.id === group.ids.at(-1);
    if (!ofOverlay || ["superseded", "overloaded"].includes(failure.error))
      this.events.failure({ ...failure, id: group.ids[0], pane: failure.pane && failure.pane % LANES });
    else if (group.overlay === this.spaces?.labels.scan) this.events.labelsFailed(failure);
  }

  private ended(id: number, slice: Slice | null): Group | undefined {
    const group = this.groups.get(id);
    if (group && group.slices.set(id, slice).size === group.ids.length)
      for (const each of group.ids) this.groups.delete(each);
    return group;
  }
}
