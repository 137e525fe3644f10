// Asks the gateway for what the search box means.

import { Refusal, listScans, type Filter, type Scan } from "./api";
import { plainQuotes, termsOf, type Term } from "./query";

export interface Found {
  scans: Scan[];
  more: boolean;
}

/** One meaning of a search. */
type Reading = Filter & { terms?: Term[] };

const MAX_PAGE = 1000;
const MAX_CONDITIONS = 16;
const MAX_ROWS_DROPPED = 20_000;

/** The cluster's order of names. JavaScript's own differs beyond U+FFFF. */
function byBytes(one: Scan, other: Scan): number {
  const [a, b] = [new TextEncoder().encode(one.name), new TextEncoder().encode(other.name)];
  const at = a.findIndex((byte, index) => byte !== b[index]);
  return at < 0 ? a.length - b.length : (a[at] ?? 0) - (b[at] ?? -1);
}

async function firstScans(token: string, { terms = [], ...filter }: Reading, count: number): Promise<Found> {
  const checks = terms.flatMap(({ fits }) => fits ?? []);
  const fit = (scan: Scan): boolean => checks.every((fits) => fits(scan));
  const where = terms.map((term) => term.where);
  const all: Found = { scans: [], more: true };
  let [after, listed] = ["", 0];
  let since: number | undefined;
  while (all.more && all.scans.length < count) {
    if (listed - all.scans.length >= MAX_ROWS_DROPPED)
      throw new Error(
        "too many scans are near misses of a star or a date in this search, so add a word to it",
      );
    const limit = checks.length > 0 ? MAX_PAGE : Math.min(MAX_PAGE, count - all.scans.length);
    const page = await listScans(token, { ...filter, where }, after, limit, since);
    const revised = new Map(Object.entries(page.revised ?? {}));
    if (revised.size > 0) {
      const kept = all.scans.filter(({ name }) => !revised.has(name));
      all.scans = kept.concat([...revised.values()].flat().filter(fit)).sort(byBytes);
    }
    all.scans.push(...page.scans.filter(fit));
    listed += page.scans.length;
    [all.more, after, since] = [page.more, page.scans.at(-1)?.name ?? after, page.since];
  }
  return all;
}

/** Curly quotes may join words or be part of the text, and text with quotes or an equals sign may be part of a name. */
function readingsOf(search: string): Reading[] {
  const readings: Reading[] = [...new Set([plainQuotes(search), search])]
    .map((text) => ({ terms: termsOf(text) }))
    .filter(({ terms }) => terms.length <= MAX_CONDITIONS);
  if (readings.length === 0 || /["=]/.test(plainQuotes(search))) readings.push({ contains: search.trim() });
  return readings;
}

/** The scan whose very name the search is. A pasted name may have brought spaces with it. */
export function namedBy(search: string, scans: Scan[]): Scan | undefined {
  return scans.find(({ name }) => name === search) ?? scans.find(({ name }) => name === search.trim());
}

/** What any reading of the search finds, in the order of names, but with the scan of that very name first. */
export async function findScans(token: string, search: string, count: number): Promise<Found> {
  let refusal = null as Refusal | null;
  const read = (reading: Reading, most: number): Promise<Found> =>
    firstScans(token, reading, most).catch((error: unknown) => {
      // A name need not be a sound condition. Any other failure would leave out rows.
      if (!(error instanceof Refusal && error.code === "invalid")) throw error;
      refusal ??= error;
      return { scans: [], more: false };
    });
  const pages = await Promise.all(readingsOf(search).map((reading) => read(reading, count)));
  const byName = new Map(pages.flatMap((page) => page.scans).map((scan) => [scan.name, scan]));
  if (byName.size === 0 && refusal) throw refusal;
  const all = [...byName.values()];
  if (pages.length > 1) all.sort(byBytes);
  const more = all.length > count || pages.some((page) => page.more);
  const named =
    namedBy(search, all) ??
    (more && search.trim() ? namedBy(search, (await read({ prefix: search.trim() }, 1)).scans) : undefined);
  const scans = all.slice(0, count).filter((scan) => scan !== named);
  return { scans: named ? [named, ...scans] : scans, more };
}
