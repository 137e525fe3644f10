// The side bar's list of the open scan's marks. Only the rows in view exist, since there may be thousands.

import { download, find, make, setText, toast } from "../dom";
import { sentence } from "../text";
import type { Viewer } from "../viewer";
import { Editor } from "./editor";
import { isKind, isStored, type Mark } from "./mark";
import type { Marks } from "./marks";
import { goTo } from "./seen";
import { kindText, lineOf, madeText, sizeText, spreadText } from "./words";

const ROW_PIXELS = 40; // As in style.css.
const FEW = 10; // So many need no search, and all have rows, so that Tab reaches them.

function noteOn({ book, mayMark }: Marks): string {
  if (!book) return "A guest can measure, but not save.";
  if (book.problem)
    return `Stored marks ${book.listing ? "may be out of date" : "cannot be read"}. ${sentence(book.problem)}.`;
  if (book.listing?.incomplete)
    return "Some of this scan's marks are lost. Ask an administrator to restore them.";
  return mayMark || !book.listing ? "" : "You may measure, but not save: that needs the role mark.";
}

export class MarkPanel {
  private readonly section = find("marks", HTMLElement);
  private readonly scroller = find("mark-list", HTMLElement);
  private readonly search = find("mark-search", HTMLInputElement);
  private readonly editor = new Editor(() => this.comparison.focused.changed());
  private marks: Marks | null = null;
  private opened: boolean | null = null; // Null until the reader has opened or closed the list.
  private found: { from: Mark[] | undefined; search: string; marks: Mark[] } = {
    from: [],
    search: "",
    marks: [],
  };
  private shown: unknown[] = [];
  private chosenId: string | null | undefined;

  constructor(private readonly comparison: { focused: Viewer }) {
    find("toggle-marks", HTMLButtonElement).onclick = () => {
      this.opened = !this.section.classList.contains("open");
      this.refresh();
    };
    this.scroller.onscroll = this.search.oninput = this.refresh.bind(this);
    this.scroller.onclick = ({ target }) => {
      const id = (target as HTMLElement).closest("button")?.value;
      this.visit(this.found.marks.find((mark) => mark.id === id));
    };
    find("next-ruler", HTMLButtonElement).onclick = () => {
      const { marks } = this.found;
      this.visit(marks[(marks.findIndex(({ id }) => id === this.marks?.chosenId) + 1) % marks.length]);
    };
    for (const format of ["json", "csv"] as const)
      find(`marks-${format}`, HTMLButtonElement).onclick = () => void this.saveFile(format);
  }

  /** Makes the side bar show the marks of the scan that has the tools. */
  refresh(): void {
    const { marks, tool } = this.comparison.focused;
    if (marks !== this.marks) [this.marks, this.search.value] = [marks, ""];
    const [all, search] = [marks?.all, this.search.value.trim().toLowerCase()];
    if (all !== this.found.from || search !== this.found.search) {
      const words = (mark: Mark): string =>
        [mark.kind, mark.text, isStored(mark) ? mark.author : "unsaved"].join(" ");
      const matching = all?.filter((mark) => !search || words(mark).toLowerCase().includes(search));
      this.found = { from: all, search, marks: matching ?? [] };
    }
    const [count, measuring] = [all?.length ?? 0, isKind(tool)];
    const wanted = measuring || (count > 0 && !marks?.open.view.volume); // The 3-D tools need its room.
    const open = this.opened ?? (wanted && matchMedia("(min-width: 901px)").matches);
    this.section.hidden = !marks;
    this.section.classList.toggle("open", open);
    find("toggle-marks", HTMLElement).ariaExpanded = String(open);
    const warned = !!marks?.book?.problem || !!marks?.book?.listing?.incomplete;
    setText("toggle-marks", `Marks (${warned && count === 0 ? "?" : count.toLocaleString()})`);
    setText("marks-note", marks ? noteOn(marks) : "");
    find("mark-files", HTMLElement).hidden = !marks?.book?.marks.length;
    this.search.hidden = count < FEW && !search;
    find("ruler-tools", HTMLElement).hidden = !measuring && count === 0;
    find("clear-rulers", HTMLElement).hidden = !marks?.open.view.unsaved.length;
    this.editor.show(marks);
    this.fill(marks);
  }

  private fill(marks: Marks | null): void {
    const { scroller, found } = this;
    const list = find("mark-rows", HTMLElement);
    list.style.height = `${found.marks.length * ROW_PIXELS}px`;
    if (this.chosenId !== (this.chosenId = marks?.chosenId)) {
      const top = ROW_PIXELS * found.marks.findIndex(({ id }) => id === this.chosenId);
      if (top >= 0)
        scroller.scrollTop = Math.min(
          top,
          Math.max(scroller.scrollTop, top + ROW_PIXELS - scroller.clientHeight),
        );
    }
    const first = found.marks.length > FEW ? Math.max(0, Math.floor(scroller.scrollTop / ROW_PIXELS) - 1) : 0;
    const count = Math.max(FEW, Math.ceil(innerHeight / 2 / ROW_PIXELS) + 3); // The list has under half of the page.
    const shown = [found, first, count, this.chosenId];
    if (shown.every((each, i) => each === this.shown[i])) return;
    this.shown = shown;
    const focused = list.querySelector<HTMLButtonElement>(":focus")?.value;
    const rows = marks ? found.marks.slice(first, first + count).map((mark) => this.row(mark, marks)) : [];
    list.style.paddingTop = `${first * ROW_PIXELS}px`;
    list.replaceChildren(...rows);
    rows.find(({ value }) => value === focused)?.focus({ preventScroll: true });
  }

  private row(mark: Mark, marks: Marks): HTMLButtonElement {
    const { space } = marks.open;
    const [statistics, outdated] = [marks.statisticsOf(mark), isStored(mark) && mark.outdated];
    const size = statistics
      ? spreadText(statistics, space, outdated, marks.channelOf(mark))
      : marks.hasPlace(mark)
        ? sizeText(mark, space)
        : "";
    const standing = isStored(mark) ? madeText(mark) : marks.isSaving(mark) ? "Saving…" : "Unsaved";
    const from = isStored(mark) && outdated ? `From version ${mark.version} · ` : "";
    const row = make(
      "button",
      outdated || marks.isUnsaved(mark) ? "doubted" : "",
      make("span", "name", [lineOf(mark.text) || kindText(mark), size].filter(Boolean).join(" · ")),
      make("span", "summary", from + standing),
    );
    return Object.assign(row, {
      type: "button",
      value: mark.id,
      ariaCurrent: String(mark.id === marks.chosenId),
    });
  }

  private visit(mark: Mark | undefined): void {
    const viewer = this.comparison.focused;
    const { marks } = viewer;
    if (!mark || !marks) return;
    marks.chosenId = mark.id;
    if (marks.hasPlace(mark)) {
      const holder = goTo(marks.open.view, marks.open.space, mark);
      viewer.active = viewer.panes.find(({ name }) => name === holder);
    }
    viewer.changed();
  }

  private async saveFile(format: "json" | "csv"): Promise<void> {
    if (!this.marks) return;
    const name = `${this.marks.open.space.scan.name}-marks.${format}`;
    try {
      const url = URL.createObjectURL(await this.marks.routes.file(format));
      download(name, url);
      URL.revokeObjectURL(url);
    } catch (error) {
      toast(`No file was made. ${sentence(error as Error)}.`);
    }
  }
}
