// Each label's colour, which depends on its id alone.

const GOLDEN = 0.6180339887498949; // Hues this far apart stay distinct for neighbouring ids.

/** As 0xBBGGRR. */
export function labelColour(id: number): number {
  const hue = 6 * ((Math.abs(id) * GOLDEN) % 1);
  const top = [255, 215, 235][Math.abs(Math.round(id)) % 3] ?? 255;
  const channel = (turn: number): number => {
    const at = (hue + turn) % 6;
    return Math.round(top * (1 - 0.85 * Math.max(0, Math.min(at, 4 - at, 1))));
  };
  return channel(5) | (channel(3) << 8) | (channel(1) << 16);
}
