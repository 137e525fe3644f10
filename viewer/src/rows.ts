// A scan's row, in the list of all scans or of a patient's studies.

import type { Scan } from "./api";
import { make } from "./dom";
import type { Login } from "./login";
import { nameText } from "./text";

export interface RowEvents {
  leaving(): void; // A row is about to open another scan.
  overlay(scan: Scan): void; // The reader wants this scan drawn over the open one, or taken off it.
  beside(scan: Scan): void;
}

export class Rows {
  /** The name of the open scan. */
  selected: string | null = null;

  constructor(
    private readonly login: Pick<Login, "visit">,
    private readonly events: RowEvents,
  ) {}

  open(scan: Scan, view: Record<string, string> = {}): void {
    if (scan.name === this.selected) return;
    this.events.leaving();
    location.hash = this.linkTo(scan, view);
  }

  make(scan: Scan, title: string, summary: string): HTMLElement {
    const name = nameText(scan.name);
    const link = make("a", "", make("span", "name", title), make("span", "summary", summary));
    link.href = this.linkTo(scan);
    link.title = scan.name;
    link.ariaCurrent = String(scan.name === this.selected);
    link.onclick = (event) => {
      if (scan.name === this.selected && !event.ctrlKey && !event.metaKey) event.preventDefault();
      this.events.leaving();
    };
    const row = make("li", "", link);
    const offer = (className: string, text: string, label: string, act: () => void): void => {
      const button = row.appendChild(make("button", className, text));
      [button.title, button.ariaLabel, button.onclick] = [label, label, act];
    };
    if (this.selected !== null) {
      const [className, kind] = scan.labels
        ? ["overlay labels", "labels"]
        : ["overlay", "a map of its values"];
      if (scan.type !== "rgb8")
        offer(className, "Overlay", `Draw ${name} over the open scan, as ${kind}`, () =>
          this.events.overlay(scan),
        );
      offer("beside", "Beside", `Show ${name} beside the open scan`, () => this.events.beside(scan));
    }
    for (const part of row.children) (part as HTMLElement).dataset.key = `${part.className}/${scan.name}`;
    return row;
  }

  /** Gives a list new rows. The keyboard keeps its place among them. */
  fill(list: HTMLElement, rows: HTMLElement[]): void {
    const key = list.querySelector<HTMLElement>(":focus")?.dataset.key;
    list.replaceChildren(...rows);
    const parts = [...list.querySelectorAll<HTMLElement>("[data-key]")];
    parts.find(({ dataset }) => dataset.key === key)?.focus({ preventScroll: true });
  }

  private linkTo({ name, version }: Scan, view: Record<string, string> = {}): string {
    const link = { scan: name, listed: String(version), opener: this.login.visit, ...view };
    return `#${new URLSearchParams(link).toString()}`;
  }
}
