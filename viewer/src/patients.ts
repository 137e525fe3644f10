// Whose scans are whose, and which of them belong together.

import type { Scan } from "./api";
import { PATIENT_KEYS, differ, otherNames, otherPatients } from "./attributes";
import { nameText } from "./text";

export const NOBODY = "Patient not recorded";

/** `doubt` is empty only if the two are known to be of one patient. */
export interface Kinship {
  strangers: boolean;
  doubt: string;
}

export function kinship(a: Scan, b: Scan): Kinship {
  if (otherPatients(a, b)) return { strangers: true, doubt: "DIFFERENT PATIENTS" };
  const oneId = a.name === b.name || PATIENT_KEYS.some((key) => differ(a, b, key) === false);
  // Two hospitals may give out one id.
  const doubt = !oneId ? "Not known to be one patient" : otherNames(a, b) ? "One id, but two names" : "";
  return { strangers: false, doubt };
}

/** All that the scan says of its patient. DICOM's SMITH^JOHN^A reads as SMITH, JOHN A. */
export function whose({ attributes: { patient_name, patient_id, pseudonym } }: Scan): string {
  const name = patient_name?.replace(/\^+/, ", ").replace(/\^+/g, " ");
  const id = patient_id ? `ID ${patient_id}` : pseudonym && `Patient ${pseudonym}`;
  return nameText([name, id].filter(Boolean).join(" · ")) || NOBODY;
}

export const dateOf = ({ attributes }: Scan): string => attributes.study_date ?? attributes.series_date ?? "";

const studyOf = (scan: Scan): string => scan.attributes.study_uid ?? dateOf(scan);

/** The scans study by study: the latest first and those with no date last, each in the order of its series. */
export function byStudy(scans: Scan[]): Scan[][] {
  const number = ({ attributes }: Scan): number => Number(attributes.series_number) || Number.MAX_VALUE;
  const studies = new Map<string, Scan[]>();
  for (const scan of [...scans].sort((a, b) => dateOf(b).localeCompare(dateOf(a)) || number(a) - number(b)))
    studies.set(studyOf(scan), [...(studies.get(studyOf(scan)) ?? []), scan]);
  return [...studies.values()];
}

/** Of one patient's scans, the latest earlier one of the same modality and body part. A like series goes first. */
export function priorOf(scan: Scan, scans: Scan[]): Scan | undefined {
  const comparable = (other: Scan): boolean =>
    dateOf(other) !== "" &&
    dateOf(other) < dateOf(scan) &&
    other.labels === scan.labels &&
    !["modality", "body_part"].some((key) => differ(scan, other, key));
  const [study = []] = byStudy(scans.filter(comparable));
  const voxels = ({ dims }: Scan): number => dims[0] * dims[1] * dims[2];
  const alike = (other: Scan): number => Number(differ(scan, other, "series_description") === false);
  return study.sort((a, b) => alike(b) - alike(a) || voxels(b) - voxels(a))[0];
}
