// Fits text into a pane. Two scans may differ only in the middle of their names, so no part is dropped unmarked.

import { crc32 } from "./crc32";

export interface Room {
  fits(line: string): boolean;
  lines: number;
}

const CHARACTER = /\P{M}\p{M}*|\p{M}+/gu; // With its accents.
const BREAKS_AFTER = [/\s/, /[_.,-]/]; // The best first, so that a date stays whole.

/** How many of the characters go on the first line. It ends after a separator if one is in its second half. */
function lineLength(characters: string[], room: Room): number {
  let count = 1;
  for (let most = characters.length; count < most;) {
    const middle = Math.ceil((count + most) / 2);
    if (room.fits(characters.slice(0, middle).join(""))) count = middle;
    else most = middle - 1;
  }
  if (count === characters.length) return count;
  for (const separator of BREAKS_AFTER)
    for (let end = count; end > count / 2; end--) if (separator.test(characters[end - 1] ?? "")) return end;
  return count;
}

/**
 * The whole text, in lines. If there is no room for so many, the last that fits is replaced by a checksum of the
 * whole text, so that it still reads differently from any other.
 */
export function wrap(text: string, room: Room): string[] {
  if (room.fits(text)) return [text];
  const characters: string[] = text.match(CHARACTER) ?? [];
  const lines: string[] = [];
  while (characters.length > 0 && lines.length < Math.max(2, room.lines))
    lines.push(characters.splice(0, lineLength(characters, room)).join(""));
  if (characters.length === 0) return lines;
  const checksum = crc32(new TextEncoder().encode(text)).toString(16).padStart(8, "0");
  return [...lines.slice(0, -1), `…#${checksum}`];
}
