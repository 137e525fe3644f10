// The page's side of the worker, which talks to the gateway, and merges, keeps and shades slices.
// Each sign-in has a worker of its own, so that no slice outlives its token.

import type { Failure, Scan } from "./api";
import { launch, shared } from "./launch";
import {
  MAX_SILENCE_MS,
  SILENT,
  SILENT_AFTER_MS,
  type FromWorker,
  type Picture,
  type Reading,
  type Removal,
  type Status,
  type ToWorker,
} from "./messages";
import type { Scans } from "./scans";

export interface SourceEvents {
  ready(answering: boolean): void; // As in FromWorker.
  outdated(): void;
  lost(reason: Failure): void; // Orders so far will get no answer.
  scan(scan: Scan): void; // Comes before the first picture of each version.
  removed(removal: Removal): void;
  picture(picture: Picture): void;
  reading(reading: Reading): void;
  failure(failure: Failure): void;
  labelsFailed(failure: Failure): void;
}

const RESTART_MS = 2000;
const IDLE: Status = { busy: false, stack: null };

export class Source {
  ready = false;
  /** The worker is making its first connection, and takes a probe already. */
  greeting = false;
  status = IDLE;
  /** The scan of the latest slice. The gateway describes a scan only when that changes. */
  described: Scan | null = null;
  /** Why the gateway may be lost, although the connection has not ended. */
  silence: Failure | null = null;
  private worker: Worker | null = null;
  private silenceTimer = 0; // Runs until the worker has said anything.
  private restartTimer = 0; // Runs until the worker is ready.
  private lastId = 0;

  constructor(
    private readonly scans: Scans,
    private readonly events: SourceEvents,
  ) {}

  get started(): boolean {
    return this.worker !== null;
  }

  /**
   * The worker watches its connection, but nothing else tells if its own files never arrive. Each try gets
   * twice the time of the last, so that a link that is only slow succeeds in the end.
   */
  connect(token: string, patienceMs = MAX_SILENCE_MS): void {
    this.stop();
    this.silenceTimer = setTimeout(() => this.events.lost(SILENT), SILENT_AFTER_MS);
    this.restartTimer = setTimeout(() => this.connect(token, 2 * patienceMs), patienceMs);
    const { worker, module } = shared.ahead ?? launch();
    [this.worker, shared.ahead] = [worker, null];
    const fail = (cause?: string): void => {
      this.stop();
      this.restartTimer = setTimeout(() => this.connect(token), RESTART_MS);
      this.events.lost({
        error: "unavailable",
        message: cause ? `the decoder failed: ${cause}` : "the gateway cannot be reached",
      });
    };
    worker.onmessage = ({ data }: MessageEvent<FromWorker>) => this.receive(data);
    worker.onerror = (event) => {
      event.preventDefault();
      fail(/NetworkError/.test(event.message) ? undefined : event.message);
    };
    void module.then((compiled) => {
      if (worker !== this.worker) return;
      if (compiled) this.send({ type: "module", compiled });
      else fail();
    });
    this.greeting = true;
    this.send({ type: "connect", token, floors: this.scans.floors() });
    if ("checksums" in sessionStorage) this.send({ type: "checksums" });
  }

  newId(): number {
    return ++this.lastId;
  }

  send(message: ToWorker): void {
    const transfer = message.type === "drawn" && message.spare ? [message.spare] : [];
    this.worker?.postMessage(message, transfer);
  }

  stop(): void {
    clearTimeout(this.silenceTimer);
    clearTimeout(this.restartTimer);
    if (this.worker) this.worker.onmessage = this.worker.onerror = null;
    this.worker?.terminate();
    this.worker = null;
    this.disconnected();
  }

  private disconnected(): void {
    this.ready = this.greeting = false;
    this.status = IDLE;
    this.described = this.silence = null;
  }

  private receive(message: FromWorker): void {
    clearTimeout(this.silenceTimer);
    switch (message.type) {
      case "ready":
        clearTimeout(this.restartTimer);
        [this.ready, this.greeting] = [true, false];
        this.events.ready(message.answering);
        break;
      case "outdated":
        this.events.outdated();
        break;
      case "status":
        this.status = message.status;
        break;
      case "lost":
        this.disconnected();
        this.events.lost(message.reason);
        break;
      case "silence":
        this.silence = message.reason;
        break;
      case "scan":
        this.scans.learn(message.scan);
        this.events.scan((this.described = message.scan));
        break;
      case "removed":
        this.events.removed(message.removal);
        break;
      case "picture":
        this.events.picture(message.picture);
        break;
      case "reading":
        this.events.reading(message.reading);
        break;
      case "failure":
      case "labelsFailed":
        this.events[message.type](message.failure);
    }
  }
}
