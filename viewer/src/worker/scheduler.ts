// Chooses which slices to ask for. While the reader moves: the best preview that the link can carry. At rest:
// the exact slice. On an idle link: the previews that will probably be next.

import type { AnyRequest, Failure, Scan } from "../api";
import { CURVED_PANE, EXACT, PREVIEW, type Order, type Qualities, type Quality } from "../messages";
import { subtract } from "../vector";
import { Cache } from "./cache";
import type { Layers } from "./layers";
import type { Merger } from "./merger";
import type { Painter } from "./painter";
import type { Slice, SliceHeader } from "./stream";

interface Pane {
  order: Order | null; // Null once it has failed, until the page orders again.
  bytesPerPixel: number; // Of its last slice, as tiles.
  preview: Quality;
}

/** A request that the gateway has not finished answering. */
interface Flight {
  id: number;
  lane: number; // The gateway's pane.
  key: string;
  pane: Pane;
  order: Order | null; // Null while no order wants it.
  bytesLeft: number; // An estimate until the first part has come.
}

const QUALITIES = [0, 1, 2, 3] as const;
const REST_MS = 100; // The reader has stopped when no pane has moved for this long.
const FRAME_MS = 1000 / 15; // A preview may take the link for this long.
const FINER_MARGIN = 0.75; // A finer preview must fit with room to spare, so that a pane does not flicker.
const QUEUE_MS = 15; // Bytes beyond a round trip's worth keep the link busy, and delay the next slice.
const ASSUMED_BYTES_PER_PIXEL = 0.7; // As in a CT, until a pane has had a slice.
const MAX_FLIGHTS = 7; // The gateway holds eight slices for a WebSocket, and the probe needs one.
const MAX_AHEAD_BYTES = 1 << 19; // Larger slices cost the cluster too much to cut on a guess.
// A pane's previews use its own number, so that the gateway can follow its motion and read ahead.
const FIRST_REST_LANE = CURVED_PANE + 1;
const AHEAD_LANES = [12, 13, 14];

const keyOf = (request: AnyRequest): string => JSON.stringify(request);
const estimate = (pane: Pane, { viewport }: AnyRequest): number =>
  pane.bytesPerPixel * viewport[0] * viewport[1];

/** Equal requests count as the best of their qualities. */
function qualityOf(qualities: Qualities, key: string): Quality {
  return QUALITIES.find((quality) => keyOf(qualities[quality]) === key) ?? 3;
}

export class Scheduler {
  private scan: Scan | null = null;
  private readonly panes = new Map<number, Pane>(); // The one that was served longest ago comes first.
  private readonly cache = new Cache();
  private flights: Flight[] = [];
  private resting = false;
  private restTimer = 0;

  constructor(
    private readonly stream: Layers,
    private readonly merger: Merger,
    private readonly painter: Painter,
    private readonly report: (failure: Failure) => void,
  ) {}

  /** Forgets every order and slice. */
  open(scan: Scan | null, labels: Scan | null = null): void {
    this.cancel(() => true);
    this.scan = scan;
    this.panes.clear();
    this.cache.clear();
    this.stream.open(scan, labels);
    this.painter.open(scan, labels);
  }

  /** A slice of an older version may still be on its way, or in the cache. */
  described(scan: Scan): void {
    if (scan.name === this.scan?.name && scan.version !== this.scan.version) this.open(null);
  }

  /** The scan may have been removed or replaced, so no slice may be shown without asking the gateway. */
  distrust(): void {
    this.cache.clear();
  }

  disconnected(): void {
    this.flights = [];
    this.panes.clear();
    this.distrust();
  }

  order(order: Order): void {
    const pane = this.panes.get(order.pane) ?? {
      order,
      bytesPerPixel: ASSUMED_BYTES_PER_PIXEL,
      preview: PREVIEW,
    };
    pane.order = order;
    this.panes.set(order.pane, pane);
    this.cancel((flight) => flight.lane >= FIRST_REST_LANE && !AHEAD_LANES.includes(flight.lane));
    this.resting = false;
    clearTimeout(this.restTimer);
    this.restTimer = setTimeout(() => {
      this.resting = true;
      this.advance();
    }, REST_MS);
    this.advance();
  }

  clear(number: number): void {
    this.cancel((flight) => flight.pane === this.panes.get(number));
    this.panes.delete(number);
    this.painter.clear(number);
  }

  progress(header: SliceHeader, bytesLeft: number): void {
    const flight = this.flights.find(({ id }) => id === header.id);
    if (!flight) return;
    flight.bytesLeft = bytesLeft;
    // An enlarged slice codes in fewer bits a pixel than any preview.
    if (!flight.order || flight.key !== keyOf(flight.order.qualities[EXACT]) || !isEnlarged(flight.order))
      flight.pane.bytesPerPixel = header.tile_bytes / (header.width * header.height);
    this.advance();
  }

  receive(slice: Slice): void {
    const flight = this.landed(slice.id);
    if (!flight || slice.scan !== this.scan?.name || slice.version !== this.scan.version) return;
    this.cache.put(flight.key, slice);
    const { order, key } = flight;
    if (order) this.painter.show({ order, quality: qualityOf(order.qualities, key), slice });
    this.advance();
  }

  fail(failure: Failure): void {
    const flight = this.landed(failure.id);
    if (flight?.order && failure.error !== "superseded") {
      if (flight.pane.order === flight.order) flight.pane.order = null;
      this.report({ ...failure, id: flight.order.id, pane: flight.order.pane });
    }
    if (flight?.pane.order) flight.pane.order.ahead = [];
    this.advance();
  }

  private landed(id: number | undefined): Flight | undefined {
    const landed = this.flights.find((flight) => flight.id === id);
    this.flights = this.flights.filter((flight) => flight !== landed);
    return landed;
  }

  private cancel(chosen: (flight: Flight) => boolean): void {
    for (const flight of this.flights.filter(chosen)) this.stream.cancel(flight.id);
    this.flights = this.flights.filter((flight) => !chosen(flight));
  }

  private advance(): void {
    if (!this.scan || !this.stream.ready) return;
    const served = [...this.panes.values()].map((pane) => !pane.order || this.serve(pane, pane.order));
    if (served.every(Boolean)) this.fetchAhead();
  }

  /** Shows what is at hand, and asks for what is lacking. Returns false while the pane needs the link. */
  private serve(pane: Pane, order: Order): boolean {
    const shown = this.showCached(order);
    const finest = order.stored ? PREVIEW : EXACT; // The exact slice is made here from stored voxels.
    if (shown === undefined) {
      const coming = QUALITIES.some((quality) => this.adopt(order, quality));
      const request = order.qualities[this.choosePreview(pane, order.qualities)];
      if (!coming && !this.hasRoom(order.pane)) return false;
      if (!coming) this.ask(order.pane, pane, order, request);
    }
    if (!this.resting || shown === EXACT) return true;
    if (shown === finest) {
      this.enlarge(order);
      return true;
    }
    if (!this.adopt(order, finest))
      this.ask(FIRST_REST_LANE + order.pane, pane, order, order.qualities[finest]);
    return false;
  }

  /** Returns the quality in which the order is now shown, if it is. */
  private showCached(order: Order): Quality | undefined {
    const shown = this.painter.shown(order.pane);
    if (shown?.order === order) return shown.quality;
    for (const quality of QUALITIES) {
      const slice = this.cache.get(keyOf(order.qualities[quality]));
      if (!slice) continue;
      this.painter.show({ order, quality, slice });
      return quality;
    }
    return undefined;
  }

  private enlarge(order: Order): void {
    const voxels = this.painter.shown(order.pane)?.slice;
    const [exact, box] = order.qualities;
    if (!voxels || !order.stored || "path" in exact || "path" in box) return;
    const request = { ...exact, origin: subtract(exact.origin, box.origin) };
    const merged = this.merger.resample(voxels.pixels, voxels.voxel_type, order.stored, request);
    const [width, height] = exact.viewport;
    this.painter.show({ order, quality: EXACT, slice: { ...voxels, ...merged, width, height } });
  }

  private choosePreview(pane: Pane, qualities: Qualities): Quality {
    const room = this.stream.bandwidth.bytesPerMs * FRAME_MS;
    const fits = (quality: Quality): boolean =>
      estimate(pane, qualities[quality]) <= room * (quality < pane.preview ? FINER_MARGIN : 1);
    return (pane.preview = ([1, 2] as const).find(fits) ?? 3);
  }

  /** Whether the link would fall idle before a request sent later could fill it. */
  private hasRoom(lane: number): boolean {
    const { bytesPerMs, roundTripMs } = this.stream.bandwidth;
    const bytes = this.flights.reduce((sum, flight) => sum + flight.bytesLeft, 0);
    // Where the merge is slower than the link, more slices than these would only wait for it.
    const depth = 2 + roundTripMs / 25;
    const inLane = this.flights.filter((flight) => flight.lane === lane).length;
    return (
      this.flights.length < MAX_FLIGHTS &&
      inLane + 1 <= depth &&
      bytes <= bytesPerMs * (roundTripMs + QUEUE_MS)
    );
  }

  /** Returns whether the slice is on its way already, and if so has it shown when it comes. */
  private adopt(order: Order, quality: Quality): boolean {
    const key = keyOf(order.qualities[quality]);
    const pane = this.panes.get(order.pane);
    const flight = this.flights.find((each) => each.key === key && each.pane === pane);
    if (flight) flight.order = order;
    return flight !== undefined;
  }

  private ask(lane: number, pane: Pane, order: Order | null, request: AnyRequest): void {
    const id = this.stream.request(lane, this.scan?.name ?? "", request, { background: order === null });
    this.flights.push({ id, lane, key: keyOf(request), pane, order, bytesLeft: estimate(pane, request) });
    if (order && this.panes.delete(order.pane)) this.panes.set(order.pane, pane);
  }

  private fetchAhead(): void {
    for (;;) {
      const lane = AHEAD_LANES.find((each) => !this.flights.some((flight) => flight.lane === each));
      const pane = [...this.panes.values()].reduce<Pane | null>(
        (a, b) => ((b.order?.ahead.length ?? 0) > (a?.order?.ahead.length ?? 0) ? b : a),
        null,
      );
      if (lane === undefined || !this.hasRoom(lane)) return;
      const next = pane?.order?.ahead.shift();
      if (!pane || !next) return;
      const request = next[this.choosePreview(pane, next)];
      const key = keyOf(request);
      const known = this.cache.get(key) !== undefined || this.flights.some((flight) => flight.key === key);
      if (!known && !request.slab && estimate(pane, request) <= MAX_AHEAD_BYTES)
        this.ask(lane, pane, null, request);
    }
  }
}

function isEnlarged({ qualities }: Order): boolean {
  return keyOf(qualities[EXACT]) !== keyOf(qualities[PREVIEW]);
}
