// The gateway's routes for marks, as docs/marks.md defines them.

import { ask, call, pathOf, type Scan } from "../api";
import type { Change, Mark, Statistics, StoredMark } from "./mark";

export interface Listing {
  version: number;
  cursor: string;
  whole: boolean; // Otherwise it has only the marks that have changed.
  marks: StoredMark[];
  you: string;
  may_mark: boolean;
  may_change_all: boolean;
  incomplete: boolean;
}

export class Routes {
  private readonly path: string;

  constructor(
    private readonly token: string,
    private readonly scan: Scan,
  ) {
    this.path = `${pathOf(scan.name)}/marks`;
  }

  list(since: string | undefined): Promise<Listing> {
    return ask(this.token, this.path, new URLSearchParams(since ? { since } : {}));
  }

  async change(change: Change): Promise<StoredMark[]> {
    return (await this.post<{ marks: StoredMark[] }>("change", { changes: JSON.stringify([change]) })).marks;
  }

  measure({ points }: Mark, time: number, channel: number): Promise<Statistics> {
    return this.post("measure", {
      points: JSON.stringify(points),
      time: String(time),
      channel: String(channel),
    });
  }

  async file(format: "json" | "csv"): Promise<Blob> {
    const kind = format === "csv" ? "text/csv" : "application/json";
    return (await call(this.token, this.path, new URLSearchParams({ format }), kind)).blob();
  }

  private post<T>(end: string, fields: Record<string, string>): Promise<T> {
    const form = new URLSearchParams({ ...fields, version: String(this.scan.version) });
    return ask(this.token, `${this.path}/${end}`, form);
  }
}
