// Everything drawn over a pane's pixels. It goes on the same canvas, so a saved PNG carries it too.

import { hasOwnColours, type AnyRequest, type Scan } from "./api";
import { description } from "./attributes";
import { wrap } from "./caption";
import { colourMapOf, shadesOf } from "./colour_maps";
import { channelName, inkOf, timePoints, timeText, type Inks } from "./frames";
import type { Picture } from "./messages";
import { COARSENINGS, EXACT, PREVIEW } from "./quality";
import { cssColour, heatRange } from "./palette";
import { PATH_COLOUR, drawPath } from "./path_drawing";
import { whose, type Kinship } from "./patients";
import { stroke, type Pen } from "./pen";
import { rightOf, toPane, type Placed, type Point, type Shot } from "./shot";
import { isPet, suvFactor } from "./suv";
import { distance, nameText, rangeText, short, windowText } from "./text";
import { AXES, along, clamp, cross, dot, largest, length, scale, subtract, unit, type Vec } from "./vector";
import { PANES, normalOf, planePoint, type PaneName, type View } from "./view";

export interface Warning {
  state: "failed" | "stale";
  title: string;
  detail: string;
  cause?: string;
}

/** What a pane says that its picture does not tell. */
export interface Remarks {
  caution: string; // As Labels.caution.
  company: Kinship | null; // With the scan beside this one.
}

const COLOURS = {
  axial: "#f0705f",
  coronal: "#62c27e",
  sagittal: "#e8c94f",
  oblique: "#5cb3f5",
  curved: PATH_COLOUR,
};
const VOXEL_PLANES = { axial: "XY", coronal: "XZ", sagittal: "YZ", oblique: "OBLIQUE", curved: "CURVED" };
const SLAB_NAMES = { max: "MIP", min: "MinIP", mean: "Mean" };
const ACROSS = ["sagittal", "coronal", "axial"] as const; // The plane across each world axis.
const TEXT = "#c9d4df";
export const AMBER = "#ffc14d";
const RED = "#ff6b6b";
const EDGE = 12;
const LINE = 17;
const FULL_SIZE_ROOM = [340, 280] as const; // A smaller pane has smaller captions.
const LEAST_SCALE = 0.65;
const WARNING_LINES = 4;
const LETTER_ROOM = 44; // The crosshair stops short of the orientation letters.

type Framed = Placed & Pick<Shot, "line">;

interface TextStyle {
  align?: "left" | "center" | "right";
  colour?: string;
  size?: number;
  bold?: boolean;
  name?: boolean; // It holds a scan's name, in which every space counts.
}

function setFont(pen: Pen, { bold, size = 12 }: TextStyle): void {
  pen.font = `${bold ? "600 " : ""}${size}px Inter, system-ui, sans-serif`;
}

/** The text in at most `lines` lines, each of at most `width` CSS pixels. */
function fit(pen: Pen, text: string, width: number, lines: number, style: TextStyle = {}): string[] {
  const spell = style.name ? nameText : (line: string): string => line.trimEnd();
  setFont(pen, style);
  return wrap(text, { fits: (line) => pen.measureText(spell(line)).width <= width, lines }).map(spell);
}

/** Text that would cross an edge of the pane is moved inside it. */
export function write(pen: Pen, text: string, at: Point, style: TextStyle = {}): void {
  setFont(pen, style);
  pen.textBaseline = "middle";
  const { width } = pen.measureText(text);
  const { a: across, d: down } = pen.getTransform();
  const left = at[0] - width * { left: 0, center: 0.5, right: 1 }[style.align ?? "left"];
  const x = Math.max(2, Math.min(left, pen.canvas.width / across - width - 2));
  const y = clamp(at[1], LINE / 2, pen.canvas.height / down - LINE / 2);
  pen.lineWidth = 3;
  pen.lineJoin = "round";
  pen.strokeStyle = "#000c";
  pen.strokeText(text, x, y);
  pen.fillStyle = style.colour ?? TEXT;
  pen.fillText(text, x, y);
}

/** Where each other plane cuts this one, in that plane's colour, with a gap that leaves the point in view. */
function drawCrosshair(pen: Pen, pane: PaneName, shot: Shot, view: View): void {
  const normal = normalOf(shot);
  const cursor = along(view.cursor, normal, dot(subtract(shot.middle, view.cursor), normal));
  pen.save();
  pen.beginPath();
  pen.rect(LETTER_ROOM, LETTER_ROOM, shot.size[0] - 2 * LETTER_ROOM, shot.size[1] - 2 * LETTER_ROOM);
  pen.clip();
  pen.globalAlpha = 0.7;
  for (const other of PANES) {
    const facing = normalOf(view.cameras[other]);
    const line = cross(normal, facing);
    if (other === pane || (other === "oblique" && view.volume) || length(line) < 1e-3) continue;
    const gap = dot(subtract(planePoint(view, shot.space, other), cursor), facing);
    const [x, y] = toPane(shot, along(cursor, cross(line, normal), gap / dot(line, line)));
    const reach = Math.hypot(x, y) + Math.hypot(...shot.size);
    const [dx, dy] = [dot(unit(line), shot.right), dot(unit(line), shot.down)];
    const at = (far: number): Point => [x + dx * far, y + dy * far];
    pen.setLineDash(other === "oblique" ? [6, 5] : []);
    for (const side of [-1, 1]) stroke(pen, COLOURS[other], 1, at(side * 16), at(side * reach));
  }
  pen.restore();
}

/** Marks the row that is nearest to the crosshair, with a gap at the path. */
function drawLevel(pen: Pen, shot: Shot, place: Vec): void {
  const [x, y] = toPane(shot, [0, place[1], 0]);
  for (const edge of [LETTER_ROOM, shot.size[0] - LETTER_ROOM])
    stroke(pen, `${TEXT}b0`, 1, [x + 24 * Math.sign(edge - x), y], [edge, y]);
}

function drawScaleBar(pen: Pen, shot: Placed): void {
  const most = Math.min(160, shot.size[0] / 4) * shot.pitch;
  const decade = 10 ** Math.floor(Math.log10(most));
  const amount = decade * ([5, 2].find((factor) => factor * decade <= most) ?? 1);
  const [right, y] = [shot.size[0] - EDGE - 0.5, shot.size[1] - EDGE - 0.5];
  const left = right - amount / shot.pitch;
  const bar: Point[] = [
    [left, y - 5],
    [left, y],
    [right, y],
    [right, y - 5],
  ];
  stroke(pen, "#000c", 3, ...bar);
  stroke(pen, TEXT, 1, ...bar);
  write(pen, distance(amount, shot.space.unit), [(left + right) / 2, y - 12], { align: "center" });
}

/** The colours of an overlay of values, above the scale bar. Returns what it has written. */
function drawLegend(pen: Pen, { size }: Placed, { labels, greys }: Picture): string[] {
  if (!labels || labels.scan.labels) return [];
  const { scan } = labels;
  const shades = shadesOf(colourMapOf(scan, greys.colourMap));
  const [width, right, y] = [96, size[0] - EDGE, size[1] - EDGE - 2 * LINE - 2];
  pen.fillStyle = "#000";
  pen.fillRect(right - width, y, width, 8);
  for (let x = 0; x < width; x++) {
    const shade = shades[Math.round((x * (shades.length - 1)) / (width - 1))] ?? 0;
    [pen.fillStyle, pen.globalAlpha] = [cssColour(shade), (shade >>> 24) / 255];
    pen.fillRect(right - width + x, y, 1, 8);
  }
  pen.globalAlpha = 1;
  const lines = [rangeText(scan, ...heatRange(scan, greys.heat))];
  if (isPet(scan) && !suvFactor(scan)) lines.push("No SUV");
  for (const [i, text] of lines.entries())
    write(pen, text, [right, y - 9 - i * LINE], { align: "right", colour: i > 0 ? AMBER : TEXT });
  return lines;
}

/** A reformat's directions change from row to row, so its letters are those of the row that they stand in. */
function drawLetters(pen: Pen, shot: Framed): void {
  const { space, down } = shot;
  const [width, height] = shot.size;
  const right = rightOf(shot);
  const style = { colour: "#f2f6fa", size: 15, bold: true };
  write(pen, space.letters(scale(right, -1)), [EDGE, height / 2], style);
  write(pen, space.letters(right), [width - EDGE, height / 2], { ...style, align: "right" });
  if (shot.line) return;
  write(pen, space.letters(scale(down, -1)), [width / 2, EDGE + 6], { ...style, align: "center" });
  write(pen, space.letters(down), [width / 2, height - EDGE - 6], { ...style, align: "center" });
}

/** A line of a corner. Amber ones warn that the picture is not what it may be taken for. */
export type Caption = [text: string, style?: TextStyle];

/** A corner ends before the orientation letters, but always has room for a checksum. */
const cornerWidth = ([width]: Point): number => Math.max(width / 2 - 32, 80);

const overlayKind = ({ labels }: Scan): string => (labels ? "Labels" : "Overlay");

const planeName = (shot: Shot, pane: PaneName): string => (shot.space.oriented ? pane : VOXEL_PLANES[pane]);

/** The plane's place, or its angle to the nearest standard plane. */
function placeOf(shot: Shot): string {
  const normal = normalOf(shot);
  const axis = AXES.reduce((a, b) => (Math.abs(normal[b]) > Math.abs(normal[a]) ? b : a));
  if (Math.abs(normal[axis]) > 1 - 1e-9) return shot.space.position(shot.middle, [axis]);
  const degrees = (Math.acos(Math.abs(normal[axis])) * 180) / Math.PI;
  return `${degrees < 0.1 ? short(degrees, 1) : degrees.toFixed(1)}° from ${planeName(shot, ACROSS[axis])}`;
}

function planeCaptions(
  pane: PaneName,
  shot: Shot,
  { level, labels, greys: { invert } }: Picture,
  view: View,
): Caption[] {
  const { space, slab } = shot;
  const lines: Caption[] = [[planeName(shot, pane).toUpperCase(), { colour: COLOURS[pane], bold: true }]];
  if (timePoints(space.scan) > 1) lines.push([timeText(space.scan, shot.qualities[EXACT].time ?? 0)]);
  if (shot.line) {
    lines.push([`Length ${distance(shot.line.length, space.unit)}`], [`Turned ${short(shot.angle, 4)}°`]);
    if (view.slab !== "none") lines.push(["Thin slice: no slab", { colour: AMBER }]);
    return lines;
  }
  lines.push([placeOf(shot)]);
  const axis = space.layerAxis(normalOf(shot));
  if (axis !== undefined) {
    const layer = Number((space.toVoxel(shot.middle)[axis] + 1).toFixed(1));
    const count = space.scan.dims[axis];
    lines.push([layer >= 1 && layer <= count ? `Slice ${layer} of ${count}` : "Outside the scan"]);
    if (space.levelFactors(level)[axis] > 1 && count > 1)
      lines.push(["Merged with its neighbours", { colour: AMBER }]);
  }
  if (slab !== "none") lines.push([`${SLAB_NAMES[slab]} ${distance(shot.thickness, space.unit)}`]);
  if (slab !== "none" && labels)
    lines.push([`${overlayKind(labels.scan)} of the middle plane`, { colour: AMBER }]);
  if (invert && slab === "max") lines.push(["Highest values, shown darkest", { colour: AMBER }]);
  if (invert && slab === "min") lines.push(["Lowest values, shown brightest", { colour: AMBER }]);
  return lines;
}

/** What the pane is of. It must end above the orientation letter, and warnings and names have first claim on the room. */
function scanCaptions(
  pen: Pen,
  { space: { scan, oriented }, size }: Placed,
  labels: Picture["labels"],
  { caution, company }: Remarks,
): Caption[] {
  const width = cornerWidth(size);
  const lines = (text: string, most: number, style: TextStyle = {}): Caption[] =>
    fit(pen, text, width, most, style).map((line) => [line, style]);
  const doubts: Caption[] = oriented ? [] : [["Orientation unknown", { colour: AMBER }]];
  if (caution) doubts.push(...lines(caution, Infinity, { colour: AMBER }));
  const colour = company?.strangers ? RED : AMBER;
  const patient = company
    ? lines(whose(scan), 3, { bold: true, colour: company.strangers ? RED : "#fff" })
    : [];
  if (company?.doubt) patient.push(...lines(company.doubt, 2, { colour, bold: true }));
  const free = Math.floor((size[1] / 2 - EDGE - LINE / 2) / LINE) - 1 - doubts.length - patient.length;
  const name = lines(scan.name, labels ? free - 2 : free, { name: true, bold: true });
  const overlaid = labels
    ? lines(`${overlayKind(labels.scan)}: ${labels.scan.name} v${labels.scan.version}`, free - name.length, {
        name: true,
      })
    : [];
  const facts: Caption[] = [];
  for (const text of description(scan)) {
    const left = free - name.length - overlaid.length - facts.length;
    const more = lines(text, left + 1);
    if (more.length <= left) facts.push(...more);
  }
  return [...patient, ...name, [`Version ${scan.version}`], ...facts, ...overlaid, ...doubts];
}

/** A maximum or minimum is searched for small things, and those can lie between pixels that are far apart. */
function skipsVoxels(request: AnyRequest): boolean {
  if ("path" in request) return false;
  const { slab, u, v } = request;
  return (slab === "max" || slab === "min") && Math.max(largest(u), largest(v)) > 1;
}

/** The bold one is that of the window below. A dark colour is lightened, so that it can be read on black. */
function channelCaptions({ space: { scan }, qualities }: Shot, greys: Inks): Caption[] {
  return (qualities[EXACT].channels ?? []).map((channel) => {
    const parts = inkOf(scan, greys, channel).colour.match(/\w\w/g) ?? [];
    const colour = `rgb(${parts.map((part) => 90 + (165 * parseInt(part, 16)) / 255).join(" ")})`;
    return [
      channelName(scan, channel),
      { colour: greys.mixed ? colour : TEXT, bold: channel === greys.channel },
    ];
  });
}

function displayCaptions(shot: Shot, { level, coarse, quality, greys, labels }: Picture): Caption[] {
  const { width, centre } = windowText(greys.window);
  const lines: Caption[] = [
    ...channelCaptions(shot, greys),
    [
      hasOwnColours(shot.space.scan)
        ? "Labels in colour"
        : `W ${width}  L ${centre}${greys.invert ? "  Inverted" : ""}`,
    ],
    [`Zoom ${short(shot.zoom, 3)}×`],
  ];
  if (suvFactor(shot.space.scan)) {
    const { centre: middle, width: range } = greys.window;
    lines.splice(-1, 0, [rangeText(shot.space.scan, middle - range / 2, middle + range / 2)]);
  }
  const coarsening = COARSENINGS[quality - PREVIEW - 1];
  if (coarsening) lines.push([`Coarse preview: 1/${coarsening} of the detail`, { colour: AMBER }]);
  if (level > 0) lines.push([`Level ${level}: 1/${2 ** level} resolution`, { colour: AMBER }]);
  if (labels?.level)
    lines.push([`${overlayKind(labels.scan)} at 1/${2 ** labels.level} resolution`, { colour: AMBER }]);
  if (shot.stretched) lines.push(["Enlarged from fewer pixels", { colour: AMBER }]);
  if (coarse || skipsVoxels(shot.qualities[EXACT]))
    lines.push(["Coarse slab: may miss thin features", { colour: AMBER }]);
  else if (level === 0 && quality <= PREVIEW && !shot.stretched)
    lines.push([quality === EXACT || shot.stored ? "Full resolution" : "Preview"]);
  return lines;
}

/** Returns what it has written in the corners. */
export function drawAnnotations(
  pen: Pen,
  pane: PaneName,
  shot: Shot,
  picture: Picture,
  view: View,
  remarks: Remarks,
): string[] {
  if (view.crosshair && shot.line) drawLevel(pen, shot, shot.line.toPlane(view.cursor));
  else if (view.crosshair) drawCrosshair(pen, pane, shot, view);
  drawPath(pen, shot, view);
  const corners = {
    plane: planeCaptions(pane, shot, picture, view),
    display: displayCaptions(shot, picture),
  };
  const written = drawCaptions(pen, shot, corners, picture, remarks);
  return written;
}

/** Draws the letters, the scale and the four corners, and returns the corners' text. */
export function drawCaptions(
  pen: Pen,
  whole: Framed,
  { plane, display }: Record<"plane" | "display", Caption[]>,
  picture: Picture | null,
  remarks: Remarks,
): string[] {
  const { size, pitch } = whole;
  const share = clamp(Math.min(size[0] / FULL_SIZE_ROOM[0], size[1] / FULL_SIZE_ROOM[1]), LEAST_SCALE, 1);
  const shot: Framed = { ...whole, size: [size[0] / share, size[1] / share], pitch: pitch * share };
  pen.save();
  pen.scale(share, share);
  drawLetters(pen, shot);
  drawScaleBar(pen, shot);
  const [width, height] = shot.size;
  const top = EDGE + 6;
  const wrapped = (captions: Caption[]): Caption[] =>
    captions.flatMap(([text, style = {}]) =>
      fit(pen, text, cornerWidth(shot.size), Infinity, style).map((line): Caption => [line, style]),
    );
  const corner = (lines: Caption[], [x, y]: Point, common: TextStyle = {}): void => {
    for (const [i, [text, style]] of lines.entries())
      write(pen, text, [x, y + LINE * i], { ...common, ...style });
  };
  const [scan, below] = [scanCaptions(pen, shot, picture?.labels ?? null, remarks), wrapped(display)];
  corner(wrapped(plane), [EDGE, top]);
  corner(scan, [width - EDGE, top], { align: "right" });
  corner(below, [EDGE, height - top - LINE * (below.length - 1)]);
  const legend = picture ? drawLegend(pen, shot, picture) : [];
  pen.restore();
  return [...legend, ...[...plane, ...scan, ...display].map(([text]) => text)];
}

/** Dims and frames the whole pane, so that it cannot be taken for a current image. */
export function drawWarning(pen: Pen, [width, height]: Point, warning: Warning): void {
  const colour = warning.state === "failed" ? RED : AMBER;
  pen.fillStyle = warning.state === "failed" ? "#000b" : "#0008";
  pen.fillRect(0, 0, width, height);
  pen.fillStyle = "#14181de6";
  const lines = (text: string | undefined, style: TextStyle): Caption[] =>
    text ? fit(pen, text, width - 2 * EDGE, WARNING_LINES, style).map((line) => [line, style]) : [];
  const reasons = [...lines(warning.detail, {}), ...lines(warning.cause, { colour: "#8c9bab", size: 11 })];
  pen.fillRect(0, height / 2 - 32, width, 47 + LINE * reasons.length);
  pen.strokeStyle = colour;
  pen.lineWidth = 4;
  pen.strokeRect(2, 2, width - 4, height - 4);
  write(pen, warning.title, [width / 2, height / 2 - 10], { align: "center", colour, size: 16, bold: true });
  reasons.forEach(([text, style], i) => {
    write(pen, text, [width / 2, height / 2 + 13 + LINE * i], { ...style, align: "center" });
  });
}
