// What the text in the search box means. The cluster's conditions take every star for any text, and have no "or".
// So a term sends a condition that finds too much where it must, and the page drops the rows that do not fit.

import type { Scan } from "./api";

export interface Term {
  where: string;
  fits: ((scan: Scan) => boolean) | null; // Null if `where` is exact.
  said: string; // For the reader.
}

const WORD = /(?:"[^"]*"?|[^\s"])+/g;
const CONDITION = /^([\w.-]+|\*)=(.*)$/s;
const DAY = /^((?:19|20)\d\d)(?:(0[1-9]|1[0-2])([0-3]\d)|([-/.])(\d\d?)\4(\d\d?))$/;
const NAME_PARTS = /\^|[,;](?!\d)|(?<!\d)[,;]/; // As in "Smith, John" and "SMITH^JOHN", but not "1,5".
const TELLING_LENGTH = 12; // As in src/base/attributes.cpp: shorter text is found in UIDs by chance.

export const plainQuotes = (text: string): string => text.replace(/[“”„‟«»＂]/g, '"');

/** Removes differences of case and accents, as src/base/fold_case.cpp does. */
export function fold(text: string): string {
  return text
    .normalize("NFKD")
    .toLowerCase()
    .toUpperCase()
    .replace(/[\u0300-\u036f]|\p{Default_Ignorable_Code_Point}/gu, "")
    .replace(/[ØŁĐĦ‘’]/g, (letter) => "OLDH''".charAt("ØŁĐĦ‘’".indexOf(letter))); // Unicode does not decompose these.
}

function textsOf({ name, attributes }: Scan, sought: string): string[] {
  const telling = ([key]: [string, string]): boolean =>
    sought.length >= TELLING_LENGTH || !/_uid$|^import_/.test(key);
  const values = Object.entries(attributes).filter(telling);
  return [name, ...values.map(([, value]) => value)].map(fold);
}

/** Text that must be in the name or an attribute, in one of its spellings. `pattern` finds them all. */
function anywhere(pattern: string, spellings: string[]): Term {
  const fits = (scan: Scan): boolean =>
    spellings.some((one) => textsOf(scan, one).some((text) => text.includes(fold(one))));
  return { where: `*=*${pattern}*`, fits: pattern.includes("*") ? fits : null, said: `“${spellings[0]}”` };
}

/** A day is found however it is written, since DICOM's 20240303 is stored as 2024-03-03. */
function wordTerm(word: string): Term {
  const day = DAY.exec(word);
  if (!day) return anywhere(word, [word]);
  const [month = "", date = ""] = day[2] ? day.slice(2) : day.slice(5);
  const parts = [day[1], month.padStart(2, "0"), date.padStart(2, "0")];
  const spellings = ["", "-", "_", "/", "."].map((mark) => parts.join(mark));
  return anywhere([day[1], month, date].join("*"), [word, ...spellings]);
}

/** Whether the text is the pieces in turn, with any text between them. */
function matches(text: string, [first = "", ...rest]: string[]): boolean {
  const last = rest.pop();
  if (last === undefined || !text.startsWith(first)) return text === first;
  let at = first.length;
  for (const piece of rest) {
    at = text.indexOf(piece, at);
    if (at < 0) return false;
    at += piece.length;
  }
  return text.slice(at).endsWith(last);
}

/** A star in the value stands for any text, unless it is in quotes. */
function conditionTerm(key: string, value: string): Term {
  const pieces = [""];
  for (const [at, part] of value.split('"').entries()) {
    const [first = "", ...rest] = at % 2 ? [part] : part.split("*");
    pieces.push(`${pieces.pop() ?? ""}${first}`, ...rest);
  }
  const fits = (scan: Scan): boolean =>
    (key === "*" ? textsOf(scan, value) : [fold(scan.attributes[key.toLowerCase()] ?? "")]).some((text) =>
      matches(text, pieces.map(fold)),
    );
  return {
    where: `${key}=${pieces.join("*")}`,
    fits: pieces.join("").includes("*") ? fits : null,
    said: value ? `${key}=${value}` : `no ${key}`,
  };
}

/** Makes one word of `KEY = VALUE` and `KEY =VALUE`. `KEY= WORD` stays two, since `KEY=` is a condition. */
function wordsOf(search: string): string[] {
  const words: string[] = search.match(WORD) ?? [];
  for (let at = 1; at < words.length; at++) {
    if (!words[at]?.startsWith("=") || !/^[\w.-]+$/.test(words[at - 1] ?? "")) continue;
    const parts = words.slice(at - 1, words[at] === "=" ? at + 2 : at + 1);
    words.splice(at - 1, parts.length, parts.join(""));
  }
  return words;
}

/** All of the terms must hold. A word is sought as it is written, quotes join words, and KEY=VALUE is a condition. */
export function termsOf(search: string): Term[] {
  return wordsOf(search).flatMap((word) => {
    const [, key, value = ""] = CONDITION.exec(word) ?? [];
    if (key) return conditionTerm(key, value);
    const bare = word.replaceAll('"', "");
    const parts = bare === word ? word.split(NAME_PARTS).filter(Boolean).map(wordTerm) : [];
    return parts.length > 0 ? parts : anywhere(bare, [bare]);
  });
}

const ADVICE: [RegExp, string][] = [
  [
    /(^|\s)[^\s="]*\*/,
    "A star is sought as it is. It stands for any text only in a condition, as in *=rat*ctrl*.",
  ],
  [/\b\d\d?[-/.]\d\d?[-/.]\d{2,4}\b/, "Write a date with the year first, as in 2024-03-01."],
  [/(^|\s)[\d/-]*\.\.[\d/-]*(\s|$)/, "A range of dates needs its key, as in study_date=2024..2025."],
  [/\w(:|==|= |\s*[<>!])/, "Write a condition as in modality=CT, or study_date=2024.. for a range."],
  [/=/, "A condition is about the whole value. For a part, write KEY=*PART*."],
  [/[,^]/, "A patient's name is stored only for scans that were added with --keep-patient."],
];

/** How a search that found nothing was read, and what the reader may have meant. */
export function hintFor(search: string): string {
  const text = plainQuotes(search);
  const said = termsOf(text).map((term) => term.said);
  const advice = ADVICE.find(([sign]) => sign.test(text))?.[1] ?? "";
  return `It looked for ${said.join(" and ")} in names and attributes. ${advice}`.trimEnd();
}
