// Asks the gateway for what the search box means.

import { listScans, type Filter, type Scan, type ScanPage } from "./api";
import { conditions, plainQuotes } from "./attributes";

const MAX_PAGE = 1000;
const MAX_CONDITIONS = 16;

/** The cluster's order of names. JavaScript's own differs beyond U+FFFF. */
function byBytes(one: Scan, other: Scan): number {
  const [a, b] = [new TextEncoder().encode(one.name), new TextEncoder().encode(other.name)];
  const at = a.findIndex((byte, index) => byte !== b[index]);
  return at < 0 ? a.length - b.length : (a[at] ?? 0) - (b[at] ?? -1);
}

async function firstScans(token: string, filter: Filter, count: number): Promise<ScanPage> {
  const all: ScanPage = { scans: [], more: true };
  let after = "";
  let since: number | undefined;
  while (all.more && all.scans.length < count) {
    const page = await listScans(token, filter, after, Math.min(MAX_PAGE, count - all.scans.length), since);
    const revised = new Map(Object.entries(page.revised ?? {}));
    if (revised.size > 0) {
      const kept = all.scans.filter(({ name }) => !revised.has(name));
      all.scans = kept.concat(...revised.values()).sort(byBytes);
    }
    all.scans.push(...page.scans);
    [all.more, after, since] = [page.more, page.scans.at(-1)?.name ?? after, page.since];
  }
  return all;
}

/**
 * The first reading of the search that finds anything counts. Curly quotes may join words or be part of the text,
 * and a pasted name is always found, even if it has an equals sign, quotes or very many words.
 */
export async function findScans(token: string, search: string, count: number): Promise<ScanPage> {
  const readings: Filter[] = [...new Set([plainQuotes(search), search])]
    .map((text) => ({ where: conditions(text) }))
    .filter(({ where }) => where.length <= MAX_CONDITIONS);
  if (readings.length === 0 || /["=]/.test(plainQuotes(search))) readings.push({ contains: search.trim() });
  const failures: unknown[] = [];
  for (const filter of readings) {
    try {
      const page = await firstScans(token, filter, count);
      if (page.scans.length > 0) return page;
    } catch (error) {
      failures.push(error);
    }
  }
  if (failures.length > 0) throw failures[0];
  return { scans: [], more: false };
}
