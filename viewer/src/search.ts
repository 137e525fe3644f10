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
