// A scan's attributes as the viewer shows them, and searches them.

import type { Scan } from "./api";

/** Lines that say what this is a scan of. They go into saved pictures, so they never name the patient. */
export function description({ attributes }: Scan): string[] {
  const { modality, body_part, study_date, series_date, study_description, series_description } = attributes;
  const kind = [modality, body_part, series_date ?? study_date].filter(Boolean).join(" · ");
  return [kind, series_description ?? study_description ?? ""].filter(Boolean);
}

/** All but those that `microtome import` keeps for itself. */
export function shownAttributes({ attributes }: Scan): [string, string][] {
  return Object.entries(attributes).filter(([key]) => !key.startsWith("import_"));
}

export const plainQuotes = (text: string): string => text.replace(/[“”„‟«»＂]/g, '"');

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
