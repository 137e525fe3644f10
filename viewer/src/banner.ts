// The line above a scan's panes that says whose scan it is. It is no part of a saved picture.

import type { Scan } from "./api";
import { make } from "./dom";
import { NOBODY, dateOf, whose } from "./patients";
import { nameText } from "./text";

export class Banner {
  readonly element = make("header", "banner");
  private shown = "";

  show(scan: Scan | undefined): void {
    const { modality, series_description } = scan?.attributes ?? {};
    const unknown = scan && whose(scan) === NOBODY;
    const parts = scan ? [unknown && NOBODY, dateOf(scan), modality, series_description] : [];
    const study = parts.filter(Boolean).join(" · ");
    const patient = !scan ? "" : unknown ? nameText(scan.name) : whose(scan);
    if (this.shown === (this.shown = `${patient}\n${study}`)) return;
    this.element.title = this.shown.trim();
    this.element.replaceChildren(make("b", "", patient), make("span", "", study));
  }
}
