// Keeps a WebSocket to some gateway. Silence alone cannot tell a dead gateway or path from a slow link, so a
// silent socket is not given up: another is opened beside it, and whichever answers first is kept.

import { forReaders, type Failure } from "../api";
import { MAX_SILENCE_MS, SILENT, SILENT_AFTER_MS } from "../messages";

export interface ConnectionEvents {
  greeting(): object[]; // The messages that start each socket.
  ready(tileFormat: number | undefined): void;
  message(data: string | ArrayBuffer): void;
  lost(reason: Failure): void; // Nothing that has been sent will be answered.
  silence(reason: Failure | null): void;
}

type Greeting = { type: "ready"; tiles?: number } | ({ type: "error" } & Failure);

const LOST: Failure = { error: "unavailable", message: "the gateway cannot be reached" };
const REPLACED: Failure = { error: "superseded", message: "another connection is ready" };
const MAX_UNSENT_BYTES = 1 << 20;
const PING_WHEN_WAITING_MS = 250;
const PING_WHEN_IDLE_MS = 2000;
const PATIENCE_MS = 600; // For the answer to a ping, before a second socket is opened.
// Browsers make one handshake at a time, so one that a balancer has given to a frozen gateway must be abandoned.
// This is longer than the manual's nginx needs to pass over such a gateway by itself.
const HANDSHAKE_MS = 700;
const MAX_HANDSHAKE_MS = 8000;
const GREETING_MS = 5000; // The gateway may need 2 s to check the token.
const FIRST_RETRY_MS = 100;
const MAX_RETRY_MS = 2000;
const UNKNOWN_ROUND_TRIP_MS = 300;

export class Connection {
  /** The least that the present socket, or else the last, has shown. */
  roundTripMs = UNKNOWN_ROUND_TRIP_MS;
  private socket: WebSocket | null = null;
  private attempt: { socket: WebSocket; untilMs: number } | null = null;
  private failures = 0; // Attempts since a socket was last ready.
  private dialAtMs = 0;
  private patienceMs = PATIENCE_MS;
  private readyMs = 0;
  private quietSinceMs = 0;
  private idleMs = 0; // When no answer was last due.
  private awaitedSinceMs: number | null = null; // The first ping or attempt since anything was heard.
  private pingedMs: number | null = null; // The first ping since the last pong.
  private silent = false;

  constructor(
    private readonly open: () => WebSocket,
    private readonly events: ConnectionEvents,
  ) {
    this.dial();
  }

  send(message: object): void {
    // A socket is closing for a while before it says so, and the browser logs an error for each send then.
    if (this.socket && this.socket.readyState === this.socket.OPEN) this.socket.send(JSON.stringify(message));
  }

  ponged(): void {
    this.roundTripMs = Math.min(this.roundTripMs, performance.now() - (this.pingedMs ?? -Infinity));
    this.pingedMs = null;
  }

  /** Ends the socket. It connects again unless the token was refused. */
  hangUp(reason: Failure): void {
    discard(this.socket);
    this.socket = this.awaitedSinceMs = null;
    this.silent = false;
    if (reason.error === "denied") this.abandon(Infinity);
    this.events.lost(reason);
  }

  /** Call it about every 100 ms. `waiting` means that some request has not been answered. */
  tick(waiting: boolean): void {
    const now = performance.now();
    if (!waiting) this.idleMs = now;
    const silentMs = now - (this.awaitedSinceMs ?? now);
    if (this.socket && (silentMs > MAX_SILENCE_MS || this.socket.bufferedAmount > MAX_UNSENT_BYTES)) {
      this.hangUp(LOST);
      return;
    }
    if (this.silent !== silentMs > Math.max(SILENT_AFTER_MS, 2 * this.patienceMs)) {
      this.silent = !this.silent;
      this.events.silence(this.silent ? SILENT : null);
    }
    const overdue = now - Math.max(this.quietSinceMs, this.idleMs) > PING_WHEN_WAITING_MS;
    if (
      this.socket &&
      this.awaitedSinceMs === null &&
      (overdue || now - this.quietSinceMs > PING_WHEN_IDLE_MS)
    )
      this.ping();
    if (this.attempt && now > this.attempt.untilMs) this.abandon(0);
    const doubted = !this.socket || silentMs > this.patienceMs + 2 * this.roundTripMs;
    if (doubted && !this.attempt && now >= this.dialAtMs) this.dial();
  }

  private ping(): void {
    this.awaitedSinceMs = performance.now();
    this.pingedMs ??= this.awaitedSinceMs;
    this.send({ type: "ping" });
  }

  private dial(): void {
    const socket = this.open();
    let openedMs = performance.now();
    const allowedMs = (HANDSHAKE_MS + 4 * this.roundTripMs) * 1.3 ** this.failures++;
    const attempt = (this.attempt = { socket, untilMs: openedMs + Math.min(allowedMs, MAX_HANDSHAKE_MS) });
    this.awaitedSinceMs ??= openedMs;
    socket.binaryType = "arraybuffer";
    const greet = (): void => {
      openedMs = performance.now();
      attempt.untilMs += GREETING_MS;
      for (const message of this.events.greeting()) socket.send(JSON.stringify(message));
    };
    if (socket.readyState === socket.OPEN) greet();
    else socket.onopen = greet;
    socket.onmessage = ({ data }: MessageEvent<string>) => {
      const greeting = JSON.parse(data) as Greeting;
      if (greeting.type === "ready") this.adopt(socket, performance.now() - openedMs, greeting.tiles);
      else this.refused(forReaders(greeting));
    };
    socket.onclose = () => this.refused(LOST);
  }

  private abandon(pauseMs: number): void {
    discard(this.attempt?.socket ?? null);
    this.attempt = null;
    this.dialAtMs = performance.now() + pauseMs;
  }

  /** The pause is partly random, so that a gateway's viewers do not all return at once. */
  private refused(reason: Failure): void {
    this.abandon(Math.min(FIRST_RETRY_MS * 2 ** this.failures, MAX_RETRY_MS) * (0.5 + Math.random() / 2));
    if (!this.socket || reason.error === "denied") this.hangUp(reason);
  }

  private adopt(socket: WebSocket, roundTripMs: number, tileFormat: number | undefined): void {
    const now = performance.now();
    // If one socket after another falls silent, the link may be too slow for some message, which needs more time.
    const again = this.socket !== null && now - this.readyMs < 10 * this.patienceMs;
    this.patienceMs = again ? 2 * this.patienceMs : PATIENCE_MS;
    if (this.socket) this.hangUp(REPLACED);
    [this.socket, this.attempt, this.failures, this.pingedMs] = [socket, null, 0, null];
    [this.readyMs, this.quietSinceMs, this.roundTripMs] = [now, now, roundTripMs];
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      [this.quietSinceMs, this.awaitedSinceMs, this.failures] = [performance.now(), null, 0];
      if (this.attempt) this.abandon(0);
      this.events.message(data);
    };
    socket.onclose = () => this.hangUp(LOST);
    this.ping();
    this.events.ready(tileFormat);
  }
}

function discard(socket: WebSocket | null): void {
  if (socket) socket.onopen = socket.onclose = socket.onmessage = null;
  socket?.close();
}
