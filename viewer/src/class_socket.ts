// The WebSocket that carries a presentation's views. It is not the one for slices, so no view waits behind pixels.

import type { Failure } from "./api";
import { streamUrl } from "./launch";
import { Connection } from "./worker/connection";

export type News =
  | { type: "view"; number: number; view: string; live: boolean }
  | { type: "attendance"; joined: number; following: number };

export interface ClassEvents {
  news(news: News): void;
  lost(reason: Failure): void; // It keeps trying, unless the reason is `denied`.
}

const TICK_MS = 100;

export class ClassSocket {
  private readonly connection: Connection;
  private readonly timer: number;
  private closed = false;

  /** `said` is repeated to each new gateway, until `say` replaces it. */
  constructor(
    token: string,
    private said: object,
    events: ClassEvents,
  ) {
    this.connection = new Connection(() => new WebSocket(streamUrl()), {
      greeting: () => [{ type: "hello", token }],
      ready: () => this.say(this.said),
      message: (data) => {
        const message = JSON.parse(data as string) as News | { type: "pong" } | ({ type: "error" } & Failure);
        if (message.type === "pong") this.connection.ponged();
        else if (message.type === "error") this.connection.hangUp(message);
        else events.news(message);
      },
      lost: (reason) => {
        if (!this.closed) events.lost(reason);
      },
      silence: () => null,
    });
    // A view may always be on its way, so a gateway that falls silent is left within a second.
    this.timer = setInterval(() => this.connection.tick(true), TICK_MS);
  }

  say(message: object): void {
    this.connection.send((this.said = message));
  }

  close(): void {
    this.closed = true;
    clearInterval(this.timer);
    this.connection.hangUp({ error: "denied", message: "closed" });
  }
}
