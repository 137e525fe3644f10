// The tools, of which the chosen one decides what a drag in a pane does.

export const TOOLS = ["navigate", "scroll", "window", "pan", "zoom", "ruler", "path"] as const;
export type Tool = (typeof TOOLS)[number];
