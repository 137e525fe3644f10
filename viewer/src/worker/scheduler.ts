// Chooses which slices to ask for. While the reader moves: the best preview that the link can carry. At rest:
// the exact slice. With what is left of the link: the active pane's stack, or the previews that will probably be next.

import type { AnyRequest, Failure, Scan } from "../api";
import { CURVED_PANE, type Order, type Removal, type Status } from "../messages";
import { EXACT, PREVIEW, QUALITIES, type Qualities, type Quality } from "../quality";
import { sliceOf, type Stack } from "../stack";
import { clamp, subtract } from "../vector";
import { Kept, keyOf } from "./kept";
import type { Layers } from "./layers";
import type { Merger } from "./merger";
import { FRAME_MS, Pace, finestPreview } from "./pace";
import type { Painter } from "./painter";
import type { RequestOptions, Slice, SliceHeader } from "./stream";

interface Pane {
  order: Order | null; // Null once it has failed, until the page orders again.
  bytesPerPixel: number; // Of its last slice, as tiles.
  pace: Pace;
  scrolledStack: string | null; // The key of the last stack that the reader has scrolled.
  stride: number; // Of the last move in it.
}

/** A request that the gateway has not finished answering. */
interface Flight extends RequestOptions {
  id: number;
  lane: number; // The gateway's pane.
  key: string;
  pane: Pane;
  order: Order | null; // Null while no order wants it.
  bytesLeft: number; // An estimate until the first part has come.
  place?: { stack: Stack; index: number };
}

export interface SchedulerEvents {
  failure(failure: Failure): void;
  status(status: Status): void;
}

const REST_MS = 100; // The reader has stopped when no pane has moved for this long,
const STEADY_STEP_MS = 250; // or, if steps have been at most this far apart, when the next is overdue.
const SAME_MOVE_MS = 10; // One move's orders for several panes come within this time.
const HEADING_MS = 1000; // For this long after a step, the stack loads only the way that it went.
const QUEUE_MS = 15; // Bytes beyond a round trip's worth keep the link busy, and delay the next slice.
const ASSUMED_BYTES_PER_PIXEL = 0.7; // As in a CT, until a pane has had a slice.
const FIRST_PICTURE_BYTES = 14_000; // TCP needs a further round trip for each doubling, however fast the link.
const MAX_FLIGHTS = 7; // The gateway holds eight slices for a WebSocket beside bulk ones, and the probe needs one.
const MAX_BULK_FLIGHTS = 12;
const MAX_AHEAD_BYTES = 1 << 19; // Larger slices cost the cluster too much to cut on a guess.
const SHARPEN_MS = 150; // Between pictures of a slice that is still coming.
const BUSY_MS = 2000; // The cluster counts as busy for this long after it has said so.
const OUT_OF_TURN: Quality = 3; // The finest preview while other viewers have their turn.
const TURN_MS = 5000; // What a slice said of the turn is believed for this long.
const RETRY_BUSY_MS = 250;
const RETRY_BULK_MS = 2000;
// A pane's previews use its own number, so that the gateway can follow its motion and read ahead.
const FIRST_REST_LANE = CURVED_PANE + 1;
const AHEAD_LANES = [12, 13, 14];
const STACK_LANE = 15;

const isRestLane = (lane: number): boolean =>
  lane >= FIRST_REST_LANE && lane <= FIRST_REST_LANE + CURVED_PANE;
/** Each flight is so many of the gateway's slices. */
const channelsOf = (pane: Pane): number => pane.order?.qualities[EXACT].channels?.length ?? 1;
const estimate = (pane: Pane, { viewport }: AnyRequest): number =>
  pane.bytesPerPixel * channelsOf(pane) * viewport[0] * viewport[1];
const isEnlarged = ({ qualities }: Order): boolean => keyOf(qualities[EXACT]) !== keyOf(qualities[PREVIEW]);
/** A scan that is loaded whole costs little, and a reader may have turned coarse previews off. */
const takesTurns = ({ qualities, stack }: Order): boolean =>
  !stack?.whole && keyOf(qualities[OUT_OF_TURN]) !== keyOf(qualities[PREVIEW]);

/** Equal requests count as the best of their qualities. */
function qualityOf(qualities: Qualities, key: string): Quality {
  return QUALITIES.find((quality) => keyOf(qualities[quality]) === key) ?? 5;
}

export class Scheduler {
  private scan: Scan | null = null;
  private readonly panes = new Map<number, Pane>(); // The one that was served longest ago comes first.
  private active: number | null = null;
  private readonly kept = new Kept();
  private flights: Flight[] = [];
  private resting = false;
  private restTimer = 0;
  private restMs = REST_MS;
  private movedMs = -Infinity;
  private busyUntilMs = 0;
  private outOfTurnUntilMs = 0;
  private askAfterMs = 0;
  private loadAfterMs = 0;
  private told = "";

  constructor(
    private readonly stream: Layers,
    private readonly merger: Merger,
    private readonly painter: Painter,
    private readonly events: SchedulerEvents,
  ) {}

  /** Forgets every order, and the slices of any other version. */
  open(scan: Scan | null, labels: Scan | null = null): void {
    this.cancel(() => true);
    this.scan = scan;
    this.panes.clear();
    this.kept.open([scan, labels].filter((each) => each !== null));
    this.stream.open(scan, labels);
    this.painter.open(scan, labels);
    this.loadAfterMs = 0;
    this.advance();
  }

  /** A slice of an older version may still be on its way. */
  described(scan: Scan): void {
    this.kept.described(scan);
    if (scan.name === this.scan?.name && scan.version !== this.scan.version) this.open(null);
    else this.advance();
  }

  /** A scan has been removed or, without `removal`, some request has been denied. */
  withdrawn(removal?: Removal): void {
    if (removal) this.kept.removed(removal);
    else this.kept.clear();
    this.cancel((flight) => !flight.order);
    this.tell();
  }

  disconnected(): void {
    this.flights = [];
    this.panes.clear();
    this.kept.disconnected();
    this.tell();
  }

  /** Names the pane whose stack is to be loaded, if any is. */
  activate(pane: number | null): void {
    this.active = pane;
    this.advance();
  }

  order(order: Order): void {
    const now = performance.now();
    const known = this.panes.get(order.pane);
    const pane = known ?? {
      order,
      bytesPerPixel: ASSUMED_BYTES_PER_PIXEL,
      pace: new Pace(),
      scrolledStack: null,
      stride: 0,
    };
    const [before, { stack }] = [pane.order?.stack, order];
    pane.stride = stack && stack.key === before?.key ? stack.index - before.index : 0;
    if (stack && pane.stride !== 0) pane.scrolledStack = stack.key;
    pane.pace.moved(order.scrolled, now);
    pane.order = order;
    this.panes.set(order.pane, pane);
    this.cancel((flight) => isRestLane(flight.lane));

    const sinceMs = now - this.movedMs;
    if (sinceMs > SAME_MOVE_MS)
      this.restMs = order.scrolled && sinceMs < STEADY_STEP_MS ? Math.max(REST_MS, 1.5 * sinceMs) : REST_MS;
    [this.movedMs, this.resting] = [now, false];
    clearTimeout(this.restTimer);
    const rest = (): void => {
      this.resting = true;
      this.advance();
    };
    this.restTimer = setTimeout(rest, known ? this.restMs : SAME_MOVE_MS);
    this.advance();
  }

  clear(number: number): void {
    this.cancel((flight) => flight.pane === this.panes.get(number));
    this.panes.delete(number);
    this.painter.clear(number);
    this.tell();
  }

  progress(header: SliceHeader, bytesLeft: number): void {
    const flight = this.flights.find(({ id }) => id === header.id);
    if (!flight) return;
    flight.bytesLeft = bytesLeft + (channelsOf(flight.pane) - 1) * header.tile_bytes;
    const { order, key } = flight;
    // An enlarged slice codes in fewer bits a pixel than any preview.
    if (!order || key !== keyOf(order.qualities[EXACT]) || !isEnlarged(order))
      flight.pane.bytesPerPixel = header.tile_bytes / (header.width * header.height);
    if (flight.urgency !== "bulk" && bytesLeft > 0) this.advance();
  }

  receive(slice: Slice): void {
    const flight = this.landed(slice.id);
    if (!flight || slice.scan !== this.scan?.name || slice.version !== this.scan.version) return;
    const { order, key, place } = flight;
    if (slice.busy && order) this.noteBusy();
    if (flight.takesTurns) this.outOfTurnUntilMs = slice.out_of_turn ? performance.now() + TURN_MS : 0;
    if (this.kept.trusted && place) this.kept.stacks.put(place.stack, place.index, slice);
    else if (this.kept.trusted) this.kept.recent.put(key, slice);
    if (order) this.painter.show({ order, quality: qualityOf(order.qualities, key), slice });
    this.advance();
  }

  fail(failure: Failure): void {
    const flight = this.landed(failure.id);
    if (!flight) return;
    if (failure.error === "overloaded" && flight.order) {
      this.noteBusy();
      this.askAfterMs = this.advanceAfter(RETRY_BUSY_MS);
    } else if (failure.error !== "superseded" && flight.order) {
      if (flight.pane.order === flight.order) flight.pane.order = null;
      this.events.failure({ ...failure, id: flight.order.id, pane: flight.order.pane });
    }
    if (flight.place) this.loadAfterMs = this.advanceAfter(RETRY_BULK_MS);
    if (flight.pane.order) flight.pane.order.ahead = [];
    this.advance();
  }

  private noteBusy(): void {
    this.busyUntilMs = this.advanceAfter(BUSY_MS);
  }

  /** Returns a time that will have passed by then. */
  private advanceAfter(ms: number): number {
    setTimeout(this.advance.bind(this), ms + SAME_MOVE_MS);
    return performance.now() + ms;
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
    if (this.scan && this.stream.ready) {
      const served = [...this.panes.values()].map((pane) => !pane.order || this.serve(pane, pane.order));
      if (!this.loadStack() && served.every(Boolean) && performance.now() >= this.busyUntilMs)
        this.fetchAhead();
    }
    this.tell();
  }

  private tell(): void {
    const { stack } = this.loading() ?? {};
    const status = {
      busy: performance.now() < this.busyUntilMs,
      stack: stack ? { ...this.kept.stacks.progress(stack), count: stack.count } : null,
    };
    if (this.told !== (this.told = JSON.stringify(status))) this.events.status(status);
  }

  /** Shows what is at hand, and asks for what is lacking. Returns false while the pane needs the link. */
  private serve(pane: Pane, order: Order): boolean {
    const shown = this.showKept(order);
    const finest = order.stored ? PREVIEW : EXACT; // The exact slice is made here from stored voxels.
    const mayAsk = performance.now() >= this.askAfterMs;
    if (shown === undefined && !(mayAsk && this.askPreview(pane, order))) return false;
    if (!this.resting || shown === EXACT) return true;
    if (shown === finest) {
      this.enlarge(order);
      return true;
    }
    // A new connection's first picture shows how large its messages may be.
    if (shown === undefined && !this.stream.bandwidth.measured) return false;
    if (mayAsk && !this.adopt(order, finest)) {
      const request = order.qualities[finest];
      const slow = this.costMs(pane, request) > SHARPEN_MS / 2;
      this.ask(FIRST_REST_LANE + order.pane, pane, order, request, {
        urgency: "background",
        focus: slow && !request.slab ? order.focus : undefined,
      });
    }
    return false;
  }

  /** Returns the quality in which the order is now shown, if it is. */
  private showKept(order: Order): Quality | undefined {
    const shown = this.painter.shown(order.pane);
    for (const quality of QUALITIES) {
      if (shown?.order === order && shown.quality === quality) return quality;
      const slice = this.kept.find(order, quality);
      // A coarse preview that was fetched at a faster pace is not good enough for a slower one.
      const pane = this.panes.get(order.pane);
      if (
        !slice ||
        (quality > PREVIEW && order.stack && pane && this.choosePreview(pane, order.qualities) === PREVIEW)
      )
        continue;
      this.painter.show({ order, quality, slice });
      return quality;
    }
    return undefined;
  }

  /** Returns whether some picture for the order is now on its way. */
  private askPreview(pane: Pane, order: Order): boolean {
    if (this.flights.some((flight) => flight.order === order)) return true;
    const quality = this.choosePreview(pane, order.qualities);
    const request = order.qualities[quality];
    const full = quality === PREVIEW && order.stack !== null;
    const adopt = (bulk: boolean): boolean =>
      QUALITIES.some((each) => (each <= PREVIEW || !full) && this.adopt(order, each, bulk));
    if (adopt(false)) return true;
    // At a pace that the link can carry, a slice that is late does not cost the next one its turn.
    if (!this.hasRoom(pane, order.pane, full && pane.pace.allows(this.costMs(pane, request), 2)))
      return false;
    // A new connection carries one first picture in its first round trip, which is for the active pane.
    const yields = this.isOpening(order) && order.pane !== (this.active ?? order.pane);
    if (quality !== PREVIEW || !adopt(true))
      this.ask(order.pane, pane, order, request, yields ? { urgency: "background" } : { takesTurns: takesTurns(order) });
    return true;
  }

  private enlarge(order: Order): void {
    const voxels = this.painter.shown(order.pane)?.slice;
    const [exact, box] = order.qualities;
    if (!voxels || !order.stored || "path" in exact || "path" in box) return;
    const request = { ...exact, origin: subtract(exact.origin, box.origin) };
    const [[width, height], stored] = [exact.viewport, order.stored];
    const enlarged = (slice: Slice): Slice => {
      const merged = this.merger.resample(slice.pixels, slice.voxel_type, stored, request);
      return { ...slice, ...merged, width, height, further: slice.further?.map(enlarged) };
    };
    this.painter.show({ order, quality: EXACT, slice: enlarged(voxels) });
  }

  /** Shows what has come of a slow slice, again and again, unless the rest is about to. */
  private sharpenLater(flight: Flight, shownLeft: number): void {
    setTimeout(() => {
      const { id, order, key, bytesLeft } = flight;
      if (!order || !this.flights.includes(flight)) return;
      const worthwhile =
        bytesLeft !== shownLeft && bytesLeft > (this.stream.bandwidth.bytesPerMs * SHARPEN_MS) / 2;
      const unfinished = worthwhile && this.stream.unfinished(id);
      const shown = unfinished && this.painter.sharpen(order, qualityOf(order.qualities, key), unfinished);
      this.sharpenLater(flight, shown ? bytesLeft : shownLeft);
    }, SHARPEN_MS);
  }

  private costMs(pane: Pane, request: AnyRequest): number {
    return estimate(pane, request) / this.stream.bandwidth.bytesPerMs;
  }

  private isOpening(order: Order): boolean {
    return !this.stream.bandwidth.measured && !this.painter.shown(order.pane);
  }

  private choosePreview(pane: Pane, qualities: Qualities): Quality {
    const costMs = (quality: Quality): number => this.costMs(pane, qualities[quality]);
    if (pane.order && this.isOpening(pane.order))
      return finestPreview((quality) => estimate(pane, qualities[quality]) <= FIRST_PICTURE_BYTES);
    // Scrolling one pane moves the oblique one too, which must leave the link to the slices being read.
    const yields = pane.order?.pane !== this.active && this.runsDry();
    const quality = pane.pace.choose(costMs, FRAME_MS / (yields ? 4 : 1), !yields && !!pane.order?.stack);
    const now = performance.now();
    if (quality < OUT_OF_TURN && now < this.outOfTurnUntilMs && pane.order && takesTurns(pane.order)) return OUT_OF_TURN;
    return quality === PREVIEW && !yields && !pane.order?.stack && now < this.busyUntilMs ? 2 : quality;
  }

  /** Whether the reader is scrolling towards slices of the stack that have not been loaded. */
  private runsDry(): boolean {
    const loading = this.loading();
    if (!loading || loading.pane.stride === 0) return false;
    const { pane, stack } = loading;
    return [1, 2, 3].some(
      (far) => !this.kept.stacks.has(stack, clamp(stack.index + far * pane.stride, 0, stack.count - 1)),
    );
  }

  /** Whether the link would fall idle before a request sent later could fill it. With `queue`, it need not. */
  private hasRoom(pane: Pane, lane: number, queue = false): boolean {
    const { bandwidth, roundTripMs } = this.stream;
    const flights = this.flights.filter(({ urgency }) => urgency !== "bulk");
    const bytes = flights.reduce((sum, flight) => sum + flight.bytesLeft, 0);
    // Where the merge is slower than the link, more slices than these would only wait for it.
    const depth = (queue ? 4 : 2) + roundTripMs / 25;
    const inLane = flights.filter(
      (flight) => flight.lane === lane || (flight.place && flight.pane === pane),
    ).length;
    return (
      flights.length < Math.max(2, Math.floor(MAX_FLIGHTS / channelsOf(pane))) &&
      inLane + 1 <= depth &&
      (queue || bytes <= bandwidth.bytesPerMs * (roundTripMs + QUEUE_MS))
    );
  }

  /** Returns whether the slice is on its way already, and if so has it shown when it comes. */
  private adopt(order: Order, quality: Quality, evenIfBulk = true): boolean {
    const key = keyOf(order.qualities[quality]);
    const pane = this.panes.get(order.pane);
    const flight = this.flights.find((each) => each.key === key && each.pane === pane);
    if (!flight || (flight.urgency === "bulk" && !evenIfBulk)) return false;
    if (!flight.order) {
      this.stream.hurry(flight.id);
      flight.urgency = "foreground";
    }
    flight.order = order;
    return true;
  }

  private ask(
    lane: number,
    pane: Pane,
    order: Order | null,
    request: AnyRequest,
    options: RequestOptions,
  ): Flight {
    const id = this.stream.request(lane, this.scan?.name ?? "", request, options);
    const [key, bytesLeft] = [keyOf(request), estimate(pane, request)];
    const flight = { ...options, id, lane, key, pane, order, bytesLeft };
    this.flights.push(flight);
    if (flight.focus) this.sharpenLater(flight, NaN);
    if (order && this.panes.delete(order.pane)) this.panes.set(order.pane, pane);
    return flight;
  }

  /** The stack that is being loaded, or has been. */
  private loading(): { pane: Pane; stack: Stack } | null {
    const pane = this.active === null ? undefined : this.panes.get(this.active);
    const stack = pane?.order?.stack;
    return pane && stack && this.kept.trusted && (stack.eager || stack.key === pane.scrolledStack)
      ? { pane, stack }
      : null;
  }

  /** Keeps the gateway supplied with requests for the stack. Returns whether that takes the place of `fetchAhead`. */
  private loadStack(): boolean {
    const loading = this.loading();
    this.cancel(({ urgency, place }) => urgency === "bulk" && place?.stack.key !== loading?.stack.key);
    if (!loading) return false;
    const { pane, stack } = loading;
    const { stacks, recent } = this.kept;
    stacks.read(stack);
    const now = performance.now();
    // A reader who outruns the link needs coarse previews ahead, and one who pans or zooms is about to leave this stack.
    const useful =
      this.resting || (pane.stride === 0 ? stack.whole : pane.pace.preview === PREVIEW || !this.runsDry());
    if (!useful || now < this.loadAfterMs || !this.painter.shown(this.active ?? 0)) return false;

    const windowBytes = this.stream.bandwidth.windowBytes(this.stream.roundTripMs);
    const depth = Math.min(
      MAX_BULK_FLIGHTS / channelsOf(pane),
      2 + Math.round(windowBytes / estimate(pane, stack.first)),
    );
    const next: number[] = [];
    for (const index of stacks.lacking(stack, now - this.movedMs < HEADING_MS ? pane.stride : 0)) {
      const slice = recent.get(keyOf(sliceOf(stack, index)));
      if (slice) stacks.put(stack, index, slice);
      else if (next.push(index) === depth + MAX_BULK_FLIGHTS) break;
    }
    this.cancel(
      ({ urgency, place }) =>
        urgency === "bulk" && place?.index !== stack.index && !next.includes(place?.index ?? -1),
    );
    for (const index of next.slice(0, depth)) {
      if (index === stack.index && !this.resting) continue; // At rest it is asked for with a focus.
      const request = sliceOf(stack, index);
      const key = keyOf(request);
      const bulk = this.flights.filter(({ urgency }) => urgency === "bulk");
      if (bulk.length < depth && !this.flights.some((flight) => flight.key === key))
        this.ask(STACK_LANE, pane, null, request, { urgency: "bulk" }).place = { stack, index };
    }
    return next.length > 0;
  }

  private fetchAhead(): void {
    for (;;) {
      const lane = AHEAD_LANES.find((each) => !this.flights.some((flight) => flight.lane === each));
      const pane = [...this.panes.values()].reduce<Pane | null>(
        (a, b) => ((b.order?.ahead.length ?? 0) > (a?.order?.ahead.length ?? 0) ? b : a),
        null,
      );
      if (!pane?.order || lane === undefined || !this.hasRoom(pane, lane)) return;
      if (this.isOpening(pane.order)) return; // These would be as coarse as a first picture, on any link.
      if (pane === this.loading()?.pane && !this.runsDry()) pane.order.ahead = [];
      const next = pane.order.ahead.shift();
      if (!next) continue;
      const request = next[this.choosePreview(pane, next)];
      const key = keyOf(request);
      const known =
        this.kept.recent.get(key) !== undefined || this.flights.some((flight) => flight.key === key);
      if (!known && !request.slab && estimate(pane, request) <= MAX_AHEAD_BYTES)
        this.ask(lane, pane, null, request, { urgency: "background" });
    }
  }
}
