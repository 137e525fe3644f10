// What the page knows of each scan. Descriptions come from listings, the stream and single requests, in any
// order, and all that the page says of a scan is taken from here.

import type { Scan } from "./api";
import { shownAttributes } from "./attributes";

/** Release 0.6 gives no epoch, and then the description that came last counts as the later. */
function isOlder(a: Scan, b: Scan): boolean {
  return a.version === b.version ? (a.layout_epoch ?? NaN) < (b.layout_epoch ?? NaN) : a.version < b.version;
}

function differingKeys(a: Scan, b: Scan): string[] {
  const keys = new Set([a, b].flatMap(shownAttributes).map(([key]) => key));
  return [...keys].filter((key) => a.attributes[key] !== b.attributes[key]);
}

export class Scans {
  private readonly byName = new Map<string, Scan>();

  /** `changed` is told of a new version of a known scan, and of the keys that a known version has had retagged. */
  constructor(private readonly changed: (scan: Scan, retagged: string[]) => void) {}

  /** Returns the newest description. A version has one object, which follows its tags for whoever holds it. */
  learn(scan: Scan): Scan {
    const known = this.byName.get(scan.name);
    if (known && isOlder(scan, known)) return known;
    if (known?.version !== scan.version) {
      const own = { ...scan };
      this.byName.set(scan.name, own);
      if (known) this.changed(own, []);
      return own;
    }
    const retagged = differingKeys(known, scan);
    Object.assign(known, scan);
    if (retagged.length > 0) this.changed(known, retagged);
    return known;
  }

  named(name: string): Scan | undefined {
    return this.byName.get(name);
  }

  newest(scan: Scan): Scan {
    return this.byName.get(scan.name) ?? scan;
  }

  /** Whether the scan has another version or other attributes by now. */
  hasChanged(scan: Scan): boolean {
    const newest = this.newest(scan);
    return newest.version !== scan.version || differingKeys(scan, newest).length > 0;
  }

  /** The newest version that the reader has been told of. No older one is shown from then on. */
  floor(name: string): number {
    return this.byName.get(name)?.version ?? 0;
  }

  floors(): Map<string, number> {
    return new Map([...this.byName].map(([name, { version }]) => [name, version]));
  }

  clear(): void {
    this.byName.clear();
  }
}
