// Asks for the labels of each slice too, at the same pixels, and gives the two as one. So a picture never has
// the labels of another plane.

import type { AnyRequest, Failure, Scan } from "../api";
import { curveOfLabels, planeOfLabels, type Spaces } from "../label_request";
import { Space } from "../space";
import type { Bandwidth } from "./bandwidth";
import type { Merger } from "./merger";
import { Stream, type RequestOptions, type Slice, type StreamEvents, type Unfinished } from "./stream";

const FIRST_LABEL_LANE = 16;

interface Pair {
  ids: [image: number, labels: number];
  scan: Scan; // Of the labels.
  image?: Slice;
  labels?: Slice;
}

export class Layers {
  private readonly stream: Stream;
  private spaces: Spaces | null = null;
  private merger: Merger | null = null; // There before the stream is ready.
  private readonly pairs = new Map<number, Pair>(); // By each of their ids, until its request has ended.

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
        this.pairs.clear();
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
    const id = this.stream.request(lane, scan, request, options);
    if (!this.spaces || !this.merger || !this.ready) return id;
    const { labels } = this.spaces;
    const other =
      ofLabels ??
      ("path" in request
        ? curveOfLabels(request, this.spaces, this.merger)
        : planeOfLabels(request, this.spaces));
    const pair: Pair = {
      scan: labels.scan,
      ids: [
        id,
        this.stream.request(FIRST_LABEL_LANE + lane, labels.scan.name, other, { urgency: options.urgency }),
      ],
    };
    for (const each of pair.ids) this.pairs.set(each, pair);
    return id;
  }

  cancel(id: number): void {
    for (const each of this.pairs.get(id)?.ids ?? [id]) this.stream.cancel(each);
  }

  hurry(id: number): void {
    for (const each of this.pairs.get(id)?.ids ?? [id]) this.stream.hurry(each);
  }

  /** As Stream.unfinished, but nothing where the pixels would lack their labels. */
  unfinished(id: number): Unfinished | undefined {
    return this.spaces ? undefined : this.stream.unfinished(id);
  }

  private onSlice(slice: Slice): void {
    const pair = this.pairs.get(slice.id);
    if (!pair) {
      this.events.slice(slice);
      return;
    }
    pair[slice.id === pair.ids[0] ? "image" : "labels"] = slice;
    const { image, labels } = pair;
    if (!image || !labels) return;
    for (const id of pair.ids) this.pairs.delete(id);
    // The page has heard of any other version, and is about to ask again.
    const { name, version } = this.spaces?.labels.scan ?? {};
    if (labels.scan === name && labels.version === version) this.events.slice({ ...image, labels });
  }

  /** A pair fails as one. Whatever comes of its other request has an id that nobody waits for. */
  private onFailure(failure: Failure): void {
    const pair = this.pairs.get(failure.id ?? 0);
    if (!pair) {
      this.events.failure(failure);
      return;
    }
    const [id, labelsId] = pair.ids;
    this.cancel(id);
    for (const each of pair.ids) this.pairs.delete(each);
    if (failure.id !== labelsId || ["superseded", "overloaded"].includes(failure.error))
      this.events.failure({ ...failure, id });
    else if (pair.scan === this.spaces?.labels.scan) this.events.labelsFailed(failure);
  }
}
