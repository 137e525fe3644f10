// Drawing lines on a pane's canvas.

import type { Point } from "./shot";

export type Pen = CanvasRenderingContext2D;

export function stroke(pen: Pen, colour: string, width: number, ...points: Point[]): void {
  pen.beginPath();
  for (const point of points) pen.lineTo(...point);
  pen.strokeStyle = colour;
  pen.lineWidth = width;
  pen.stroke();
}
