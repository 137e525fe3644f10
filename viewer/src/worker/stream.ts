// Asks a gateway for slices, and merges their tiles as they come. It carries the version floor from one
// connection to the next.

import { forReaders, type AnyRequest, type Failure, type Scan, type VoxelType } from "../api";
import type { Removal } from "../messages";
import type { Vec } from "../vector";
import { Bandwidth } from "./bandwidth";
import { Connection } from "./connection";
import { dial } from "./dial";
import { MergeError, type Merged, type Merger } from "./merger";

export interface SliceHeader {
  id: number;
  pane: number;
  scan: string;
  version: number;
  level: number;
  coarse: boolean;
  curved?: boolean;
  busy?: boolean; // The cluster is past its capacity.
  out_of_turn?: boolean; // It is other viewers' turn for exact slices.
  unconfirmed?: boolean; // The cluster has not said for some seconds that this version is current.
  width: number;
  height: number;
  voxel_type: VoxelType;
  tile_bytes: number;
  cut_bytes: number;
}

export type Slice = SliceHeader & Merged & { labels?: Slice; further?: Slice[] }; // `further` channels.

export type Unfinished = Omit<Slice, "inside">;

export interface RequestOptions {
  urgency?: "foreground" | "background" | "bulk"; // As in docs/http-api.md.
  takesTurns?: boolean; // The page asks for coarse previews while slices say `out_of_turn`.
  minVersion?: number;
  focus?: Vec; // The tiles nearest to this voxel come first, and `unfinished` can show them.
}

export interface StreamEvents {
  ready(answering: boolean): void; // With `answering`, the requests made before it will be answered.
  outdated(): void; // The gateway's tiles need another release of this page.
  lost(reason: Failure): void; // Requests in flight will get no answer.
  silence(reason: Failure | null): void;
  scan(scan: Scan): void; // Comes before the first slice of each version.
  removed(removal: Removal): void; // Whichever request showed it, and however old that is.
  progress(header: SliceHeader, bytesLeft: number): void;
  slice(slice: Slice): void;
  failure(failure: Failure): void;
}

type Notice = { type: "pong" } | { type: "scan"; scan: Scan } | ({ type: "error" } & Failure);
type PartHeader = (SliceHeader | { id: number; pane: number }) & { last: boolean };

interface Asked extends RequestOptions {
  atMs: number;
  scan: string;
  seen: number; // The newest version that was known to exist by then.
}

const TILE_FORMAT = 3;
const TICK_MS = 100;
const MIN_TIMED_BYTES = 1 << 11; // The wait for a smaller message says nothing of the link.
const SMALL_SLICE_BYTES = 1 << 17;
const CREDIT = 48;
const CREDIT_BATCH = 16;

export class Stream {
  bandwidth = new Bandwidth();
  ready = false;
  private readonly connection: Connection;
  private merger: Merger | null = null;
  /** Requests that follow the first hello without waiting for its answer, which saves a round trip. */
  private early: object[] | null = [];
  private greeted = 0; // How many of those were made in time for that.
  /** What has come while the module was still loading. */
  private unread: (string | ArrayBuffer)[] = [];
  private nextId = 1;
  private creditOwed = 0;
  private receivedBytes = 0;
  private allowedBytes = 0;
  private idleSinceMs = 0;
  private readonly asked = new Map<number, Asked>(); // The requests that have not ended, by id.
  private readonly arriving = new Map<number, { header: SliceHeader; merge: number; left: number }>();

  /** It connects while the module loads, and is ready when both are. */
  constructor(
    token: string,
    private readonly floors: Map<string, number>,
    private readonly loading: Promise<Merger>,
    private readonly events: StreamEvents,
  ) {
    this.connection = new Connection(dial, {
      greeting: () => {
        this.greeted = this.early?.length ?? 0;
        return [
          { type: "hello", token, tiles: TILE_FORMAT },
          { type: "credit", slices: CREDIT },
          ...(this.early ?? []),
        ];
      },
      ready: (format = TILE_FORMAT) => {
        if (format === TILE_FORMAT) void this.onReady();
        else events.outdated();
      },
      message: this.onMessage.bind(this),
      lost: this.onLost.bind(this),
      silence: (reason) => events.silence(reason),
    });
    setInterval(() => this.connection.tick(this.asked.size > 0), TICK_MS);
  }

  get roundTripMs(): number {
    return this.connection.roundTripMs;
  }

  /** Asks for a slice. Unless it is bulk, it replaces any that still waits for the gateway's pane. Returns its id. */
  request(
    pane: number,
    scan: string,
    request: AnyRequest,
    { urgency = "foreground", minVersion = 0, focus, takesTurns }: RequestOptions,
  ): number {
    const id = this.nextId++;
    if (!this.ready && !this.early) return id;
    const seen = this.floors.get(scan) ?? 0;
    this.asked.set(id, { atMs: performance.now(), scan, seen, urgency, focus });
    const message = {
      type: "slice",
      id,
      pane,
      scan,
      min_version: Math.max(seen, minVersion),
      tiles: TILE_FORMAT,
      part_bytes: this.bandwidth.partBytes,
      background: urgency !== "foreground",
      ...(urgency === "bulk" && { bulk: true }),
      ...(takesTurns && { when_busy: "tell" }),
      focus,
      ...request,
    };
    this.openWindow();
    if (this.early) this.early.push(message);
    else this.connection.send(message);
    return id;
  }

  /** The slice may come all the same. */
  cancel(id: number): void {
    this.connection.send({ type: "cancel", id });
  }

  /** Moves a request to the foreground. */
  hurry(id: number): void {
    this.connection.send({ type: "hurry", id });
  }

  /** As Merger.unfinished, for a request with a focus. */
  unfinished(id: number): Unfinished | undefined {
    const arriving = this.arriving.get(id);
    if (!arriving || !this.merger) return undefined;
    return { ...arriving.header, pixels: this.merger.unfinished(arriving.merge, arriving.header.voxel_type) };
  }

  /** Lets the gateway send more of what is not urgent, as what it has sent arrives. */
  private openWindow(): void {
    const window = this.bandwidth.windowBytes(this.roundTripMs);
    if (this.allowedBytes - this.receivedBytes > (window * 15) / 16) return;
    if ([...this.asked.values()].every(({ urgency }) => urgency === "foreground")) return;
    this.allowedBytes = this.receivedBytes + window;
    this.connection.send({ type: "credit", until_bytes: this.allowedBytes });
  }

  private async onReady(): Promise<void> {
    const { unread } = this;
    const answering = this.greeted > 0 && this.greeted === this.early?.length;
    const nextId = this.nextId;
    if (!answering) this.asked.clear();
    this.early = null;
    this.merger = await this.loading;
    if (unread !== this.unread) return; // The connection has been lost meanwhile.
    this.ready = true;
    this.events.ready(answering && nextId === this.nextId);
    for (const data of unread.splice(0)) this.onMessage(data);
  }

  private onLost(reason: Failure): void {
    for (const id of this.asked.keys()) this.drop(id);
    [this.ready, this.early, this.unread, this.bandwidth] = [false, null, [], new Bandwidth()];
    this.creditOwed = this.receivedBytes = this.allowedBytes = 0;
    this.events.lost(reason);
  }

  private onMessage(data: string | ArrayBuffer): void {
    const notice = typeof data === "string" ? (JSON.parse(data) as Notice) : null;
    if (notice?.type === "pong") {
      this.connection.ponged();
    } else if (notice?.type === "error" && notice.id === undefined) {
      this.connection.hangUp(forReaders(notice));
    } else if (!this.ready || !this.merger) {
      this.unread.push(data);
    } else if (notice?.type === "scan") {
      this.floors.set(notice.scan.name, notice.scan.version);
      this.events.scan(notice.scan);
    } else if (notice) {
      this.onFailure(notice);
    } else {
      this.onPart(this.merger, data as ArrayBuffer);
    }
  }

  private onFailure(failure: Failure): void {
    const asked = this.asked.get(failure.id ?? 0);
    if (asked && failure.error === "not_found")
      this.events.removed({ scan: asked.scan, version: asked.seen, reason: failure });
    this.drop(failure.id ?? 0);
    this.events.failure(forReaders(failure));
  }

  private onPart(merger: Merger, message: ArrayBuffer): void {
    const end = 4 + new DataView(message).getUint32(0, true);
    const part = JSON.parse(new TextDecoder().decode(new Uint8Array(message, 4, end - 4))) as PartHeader;
    this.time(part, message.byteLength);
    this.receivedBytes += message.byteLength;
    this.openWindow();
    if (part.last && ++this.creditOwed === CREDIT_BATCH) {
      this.connection.send({ type: "credit", slices: CREDIT_BATCH });
      this.creditOwed = 0;
    }
    try {
      this.mergePart(merger, part, new Uint8Array(message, end));
    } catch (error) {
      if (!(error instanceof MergeError)) throw error;
      this.drop(part.id);
      this.events.failure({ error: "damaged", message: error.message, id: part.id, pane: part.pane });
    }
    if (Math.max(message.byteLength, "tile_bytes" in part ? part.tile_bytes : 0) >= MIN_TIMED_BYTES)
      this.idleSinceMs = performance.now();
  }

  /**
   * The gateway starts to send a slice only when it has all of it, so the wait for a later part is the link's.
   * The wait for the first is partly the cluster's, and counts only in a small slice, which has little else.
   * Bulk work may wait for the cluster for any time.
   */
  private time(part: PartHeader, bytes: number): void {
    const asked = this.asked.get(part.id);
    const opens = this.arriving.size === 0 && "tile_bytes" in part;
    if (
      bytes < MIN_TIMED_BYTES ||
      (opens && (part.tile_bytes > SMALL_SLICE_BYTES || asked?.urgency === "bulk"))
    )
      return;
    const dueMs = (asked?.atMs ?? 0) + this.roundTripMs;
    this.bandwidth.received(bytes, Math.max(0, performance.now() - Math.max(this.idleSinceMs, dueMs)));
  }

  private mergePart(merger: Merger, part: PartHeader, payload: Uint8Array): void {
    let tiles = payload;
    if ("cut_bytes" in part) {
      const merge = merger.begin(
        payload.subarray(0, part.cut_bytes),
        part.curved ?? false,
        !!this.asked.get(part.id)?.focus,
      );
      this.arriving.set(part.id, { header: part, merge, left: part.tile_bytes });
      tiles = payload.subarray(part.cut_bytes);
    }
    const arriving = this.arriving.get(part.id);
    if (!arriving) return;
    const { header, merge } = arriving;
    merger.add(merge, tiles);
    this.events.progress(header, (arriving.left -= tiles.length));
    if (!part.last) return;
    const merged = merger.finish(merge, header.voxel_type, header.height);
    this.drop(part.id);
    this.events.slice({ ...header, ...merged });
  }

  private drop(id: number): void {
    const arriving = this.arriving.get(id);
    if (arriving) this.merger?.end(arriving.merge);
    this.arriving.delete(id);
    this.asked.delete(id);
  }
}
