// The tools, of which the chosen one decides what a drag in a pane does.

import type { Kind } from "./marks/mark";

export const TOOLS = ["navigate", "scroll", "window", "pan", "zoom", "ruler", "path"] as const;
/** The ruler's button stands for every kind of mark. */
export type Tool = (typeof TOOLS)[number] | Kind;
