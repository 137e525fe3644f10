// A scan's attributes as the viewer shows them.

import type { Scan } from "./api";
import { fold } from "./query";

export const PATIENT_KEYS = ["pseudonym", "patient_id"];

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

/** Undefined unless both have the key. */
export function differ({ attributes: a }: Scan, { attributes: b }: Scan, key: string): boolean | undefined {
  return key in a && key in b ? a[key] !== b[key] : undefined;
}

function nameWords({ attributes }: Scan): string[] {
  return fold(attributes.patient_name ?? "").match(/[\p{L}\p{M}\p{N}]+/gu) ?? [];
}

/** Each few words in a row, written as one, as in "VANDERBERG". Numbers stay apart. */
function runsOf(words: string[]): { text: string; first: number; end: number }[] {
  const LONGEST_RUN = 4;
  const runs = [];
  for (let first = 0; first < words.length; first++) {
    let text = "";
    for (const [at, word] of words.slice(first, first + LONGEST_RUN).entries()) {
      if (at > 0 && /^\d/.test(word)) break;
      text += word;
      runs.push({ text, first, end: first + at + 1 });
    }
  }
  return runs;
}

/** The words of one name that the other lacks, however that divides its own. */
function unshared(one: Scan, other: Scan): string[] {
  const known = new Set(runsOf(nameWords(other)).map(({ text }) => text));
  const words = nameWords(one);
  for (const { text, first, end } of runsOf(words)) if (known.has(text)) words.fill("", first, end);
  return words.filter(Boolean);
}

const areInitials = (words: string[], of: string[]): boolean =>
  words.every((word) => /^[A-Z]$/.test(word) && of.some((whole) => whole.startsWith(word)));

/** A name agrees with one that has all its words. */
export function otherNames(a: Scan, b: Scan): boolean {
  const [first, second] = [unshared(a, b), unshared(b, a)];
  return !areInitials(first, second) && !areInitials(second, first);
}

/** As in src/client/pairing.cpp: ids decide, and without them names do. */
export function otherPatients(a: Scan, b: Scan): boolean {
  const verdicts = PATIENT_KEYS.flatMap((key) => differ(a, b, key) ?? []);
  return verdicts.length > 0 ? verdicts.includes(true) : otherNames(a, b);
}

/** Whether two versions of a name are known to show one body in one place. A name can pass to anyone's scan. */
export function sameSubject(a: Scan, b: Scan): boolean {
  const place = (scan: Scan): string =>
    JSON.stringify([scan.dims, scan.affine, scan.spacing_mm, scan.origin_mm]);
  const shared = ["series_uid", "frame_of_reference_uid"].some((key) => differ(a, b, key) === false);
  return place(a) === place(b) && !otherPatients(a, b) && (shared || a.digest === b.digest);
}
