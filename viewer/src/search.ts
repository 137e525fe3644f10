// Asks the gateway for what the search box means.

import { listScans, type Filter, type ScanPage } from "./api";
import { conditions, plainQuotes } from "./attributes";

const MAX_PAGE = 1000;
const MAX_CONDITIONS = 16;

async function firstScans(token: string, filter: Filter, count: number): Promise<ScanPage> {
  const all: ScanPage = { scans: [], more: true };
  while (all.more && all.scans.length < count) {
    const limit = Math.min(MAX_PAGE, count - all.scans.length);
    const { scans, more } = await listScans(token, filter, all.scans.at(-1)?.name ?? "", limit);
    all.scans.push(...scans);
    all.more = more;
  }
  return all;
}

/** A pasted name is always found, even if it has an equals sign, quotes or very many words. */
export async function findScans(token: string, search: string, count: number): Promise<ScanPage> {
  const where = conditions(search);
  const byName = (): Promise<ScanPage> => firstScans(token, { contains: search.trim() }, count);
  if (where.length > MAX_CONDITIONS) return byName();
  const byWords = firstScans(token, { where }, count);
  if (!/["=]/.test(plainQuotes(search)) || (await byWords.catch(() => null))?.scans.length) return byWords;
  const named = await byName();
  return named.scans.length > 0 ? named : byWords;
}
