// A scan's attributes as the viewer shows them, and searches them.

import type { Scan } from "./api";

/** Lines that say what this is a scan of. They go into saved pictures, so they never name the patient. */
export function description({ attributes }: Scan): string[] {
  const { modality, body_part, study_date, series_date, study_description, series_description } = attributes;
  const kind = [modality, body_part, series_date ?? study_date].filter(Boolean).join(" · ");
  return [kind, series_description ?? study_description ?? ""].filter(Boolean);
}

export const differIn = (key: string, ...scans: Scan[]): boolean =>
  new Set(scans.flatMap(({ attributes }) => attributes[key] ?? [])).size > 1;

export const ofTwoPatients = (a: Scan, b: Scan): boolean =>
  differIn("pseudonym", a, b) || differIn("patient_id", a, b);

export function dateText({ attributes, created_unix_ms }: Scan): string {
  const taken = attributes.series_date ?? attributes.study_date;
  return taken ? `Taken ${taken}` : `Stored ${new Date(created_unix_ms).toISOString().slice(0, 10)}`;
}

/** All but those that `microtome import` keeps for itself. */
export function shownAttributes({ attributes }: Scan): [string, string][] {
  return Object.entries(attributes).filter(([key]) => !key.startsWith("import_"));
}

/**
 * Each word must be in the name or in an attribute, and quotes join words. A word KEY=VALUE that
 * does not start with a quote is a condition on that attribute.
 */
export function conditions(search: string): string[] {
  const words = search.match(/(?:"[^"]*"?|[^\s"])+/g) ?? [];
  return words.map((word) => {
    const bare = word.replaceAll('"', "");
    return /^[\w.-]+=/.test(word) ? bare : `*=*${bare}*`;
  });
}
