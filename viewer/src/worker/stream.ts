// The WebSocket to the gateway, which merges each slice's tiles as they come. It reconnects by itself, and
// carries the version floor across.

import type { AnyRequest, Failure, Scan, VoxelType } from "../api";
import { MAX_SILENCE_MS, SILENT, SILENT_AFTER_MS, type Removal } from "../messages";
import { Bandwidth } from "./bandwidth";
import { MergeError, type Merged, type Merger } from "./merger";

export interface SliceHeader {
  id: number;
  pane: number;
  scan: string;
  version: number;
  level: number;
  coarse: boolean;
  curved?: boolean;
  width: number;
  height: number;
  voxel_type: VoxelType;
  tile_bytes: number;
  cut_bytes: number;
}

export type Slice = SliceHeader & Merged & { labels?: Slice };

export interface StreamEvents {
  ready(): void;
  lost(reason: Failure): void; // Requests in flight will get no answer.
  silence(reason: Failure | null): void;
  scan(scan: Scan): void; // Comes before the first slice of each version.
  removed(removal: Removal): void; // Whichever request showed it, and however old that is.
  progress(header: SliceHeader, bytesLeft: number): void;
  slice(slice: Slice): void;
  failure(failure: Failure): void;
}

type Notice =
  { type: "ready" } | { type: "pong" } | { type: "scan"; scan: Scan } | ({ type: "error" } & Failure);
type PartHeader = (SliceHeader | { id: number; pane: number }) & { last: boolean };

const LOST: Failure = { error: "unavailable", message: "the gateway cannot be reached" };
const TILE_FORMAT = 2;
const MAX_UNSENT_BYTES = 1 << 20;
const WATCH_MS = 250;
const PING_MS = 1000;
// A browser shows nothing of a message until it is whole. Small parts measure a slow link, keep it from
// being taken for a dead one, and let a cancel bite soon.
const PART_BYTES = 1 << 16;
const MIN_TIMED_BYTES = 1 << 11; // The wait for a smaller message says nothing of the link.
const CREDIT = 16;
const CREDIT_BATCH = 4;

export class Stream {
  bandwidth = new Bandwidth();
  ready = false;
  private socket: WebSocket | null = null;
  private merger: Merger | null = null;
  private retryMs = 250;
  private nextId = 1;
  private creditOwed = 0;
  private pingedMs = -Infinity;
  private awaitedSince: number | null = null; // The first ping since anything was heard.
  private silent = false;
  private idleSinceMs = 0;
  /** The requests that have not ended, by id. `seen` is the newest version that was known to exist by then. */
  private readonly asked = new Map<number, { atMs: number; scan: string; seen: number }>();
  private readonly arriving = new Map<number, { header: SliceHeader; merge: number; left: number }>();

  /** It connects while the module loads, and is ready when both are. */
  constructor(
    private readonly token: string,
    private readonly floors: Map<string, number>,
    private readonly loading: Promise<Merger>,
    private readonly events: StreamEvents,
  ) {
    this.connect();
    setInterval(this.watch.bind(this), WATCH_MS);
  }

  /** Asks for a slice, in place of any that still waits for the gateway's pane. Returns its id. */
  request(
    pane: number,
    scan: string,
    request: AnyRequest,
    { background = false, minVersion = 0 } = {},
  ): number {
    const id = this.nextId++;
    const seen = this.floors.get(scan) ?? 0;
    if (this.ready) this.asked.set(id, { atMs: performance.now(), scan, seen });
    const min_version = Math.max(seen, minVersion);
    this.send({ type: "slice", id, pane, scan, min_version, tiles: TILE_FORMAT, background, ...request });
    return id;
  }

  /** The slice may come all the same. */
  cancel(id: number): void {
    this.send({ type: "cancel", id });
  }

  private connect(): void {
    const url = new URL("v1/stream", location.href);
    url.protocol = url.protocol.replace("http", "ws");
    const socket = (this.socket = new WebSocket(url));
    let reason = LOST;
    this.awaitedSince = performance.now();
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      socket.send(JSON.stringify({ type: "hello", token: this.token, part_bytes: PART_BYTES }));
    };
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      this.awaitedSince = null;
      if (typeof data === "string") reason = this.onNotice(JSON.parse(data) as Notice) ?? reason;
      else if (this.merger) this.onPart(this.merger, data);
    };
    socket.onclose = () => this.hangUp(reason);
  }

  private hangUp(reason: Failure): void {
    if (this.socket) this.socket.onclose = this.socket.onmessage = null;
    this.socket?.close();
    this.socket = this.awaitedSince = null;
    this.ready = this.silent = false;
    for (const id of this.asked.keys()) this.drop(id);
    this.bandwidth = new Bandwidth();
    if (reason.error !== "denied") {
      setTimeout(this.connect.bind(this), this.retryMs);
      this.retryMs = Math.min(this.retryMs * 2, 4000);
    }
    this.events.lost(reason);
  }

  /** Pings the gateway, and connects again if that has long been silent. */
  private watch(): void {
    const now = performance.now();
    const silentMs = now - (this.awaitedSince ?? now);
    if (silentMs > MAX_SILENCE_MS || (this.socket?.bufferedAmount ?? 0) > MAX_UNSENT_BYTES) {
      this.hangUp(LOST);
      return;
    }
    if (this.silent !== silentMs > SILENT_AFTER_MS) {
      this.silent = !this.silent;
      this.events.silence(this.silent ? SILENT : null);
    }
    if (this.ready && now - this.pingedMs > PING_MS) {
      this.pingedMs = now;
      this.awaitedSince ??= now;
      this.send({ type: "ping" });
    }
  }

  private send(message: object): void {
    // A socket is closing for a while before it says so, and the browser logs an error for each send then.
    if (this.ready && this.socket?.readyState === WebSocket.OPEN) this.socket.send(JSON.stringify(message));
  }

  /** Returns the reason, if the gateway is about to hang up. */
  private onNotice(notice: Notice): Failure | null {
    if (notice.type === "ready") {
      void this.onReady();
    } else if (notice.type === "pong") {
      this.bandwidth.echoed(performance.now() - this.pingedMs);
    } else if (notice.type === "scan") {
      this.floors.set(notice.scan.name, notice.scan.version);
      this.events.scan(notice.scan);
    } else {
      if (notice.id === undefined) return notice;
      const asked = this.asked.get(notice.id);
      if (asked && notice.error === "not_found")
        this.events.removed({ scan: asked.scan, version: asked.seen, reason: notice });
      this.drop(notice.id);
      this.events.failure(notice);
    }
    return null;
  }

  private async onReady(): Promise<void> {
    const { socket } = this;
    this.merger = await this.loading;
    if (socket !== this.socket) return;
    [this.ready, this.retryMs, this.creditOwed, this.pingedMs] = [true, 250, 0, -Infinity];
    this.send({ type: "credit", slices: CREDIT });
    this.watch();
    this.events.ready();
  }

  private onPart(merger: Merger, message: ArrayBuffer): void {
    const end = 4 + new DataView(message).getUint32(0, true);
    const part = JSON.parse(new TextDecoder().decode(new Uint8Array(message, 4, end - 4))) as PartHeader;
    this.time(part, message.byteLength);
    if (part.last && ++this.creditOwed === CREDIT_BATCH) {
      this.send({ type: "credit", slices: CREDIT_BATCH });
      this.creditOwed = 0;
    }
    try {
      this.mergePart(merger, part, new Uint8Array(message, end));
    } catch (error) {
      if (!(error instanceof MergeError)) throw error;
      this.drop(part.id);
      this.events.failure({ error: "damaged", message: error.message, id: part.id, pane: part.pane });
    }
    if (message.byteLength >= MIN_TIMED_BYTES) this.idleSinceMs = performance.now();
  }

  /**
   * The gateway starts to send a slice only when it has all of it, so the wait for a later part is the link's.
   * The wait for the first is partly the cluster's, and counts only in a small slice, which has little else.
   */
  private time(part: PartHeader, bytes: number): void {
    const opensLarge = this.arriving.size === 0 && "tile_bytes" in part && part.tile_bytes > 2 * PART_BYTES;
    if (bytes < MIN_TIMED_BYTES || opensLarge) return;
    const dueMs = (this.asked.get(part.id)?.atMs ?? 0) + this.bandwidth.roundTripMs;
    this.bandwidth.received(bytes, Math.max(0, performance.now() - Math.max(this.idleSinceMs, dueMs)));
  }

  private mergePart(merger: Merger, part: PartHeader, payload: Uint8Array): void {
    let tiles = payload;
    if ("cut_bytes" in part) {
      const merge = merger.begin(payload.subarray(0, part.cut_bytes), part.curved ?? false);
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
