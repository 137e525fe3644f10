// The side bar's facts about the chosen mark, and the field for its text.

import { timePoints, timeText } from "../frames";
import { find, setText } from "../dom";
import { sentence } from "../text";
import { isStored, type Mark, type StoredMark } from "./mark";
import type { Marks } from "./marks";
import { changedText, extremesText, lineOf, madeText } from "./words";

/** What the reader has typed and not saved, and the text that they began from. */
interface Typed {
  text: string;
  base: string;
  note: string;
}

function factsOf(mark: Mark, marks: Marks): string {
  const { space } = marks.open;
  const statistics = marks.statisticsOf(mark);
  const stored = isStored(mark) ? mark : null;
  return [
    statistics && extremesText(statistics),
    mark.time !== undefined && timePoints(space.scan) > 1 && timeText(space.scan, mark.time),
    stored && `By ${madeText(stored)}`,
    stored && stored.revision > 1 && `Changed by ${changedText(stored)}`,
  ]
    .filter(Boolean)
    .join("\n");
}

export class Editor {
  private readonly field = find("mark-text", HTMLTextAreaElement);
  private marks: Marks | null = null;
  private mark: Mark | undefined;
  /** By id. It outlasts choosing another mark, so no typing is lost to a click. */
  private typed = new Map<string, Typed>();
  private readonly typedIn = new WeakMap<Marks, Map<string, Typed>>();
  private readonly busy = new Set<string>(); // The ids whose texts are being saved.

  constructor(private readonly changed: () => void) {
    this.field.oninput = () => {
      const { mark, field } = this;
      if (mark)
        this.typed.set(mark.id, {
          base: mark.text ?? "",
          note: "",
          ...this.typed.get(mark.id),
          text: field.value,
        });
      changed();
    };
    this.field.onkeydown = (event) => {
      if (event.key === "Escape") this.field.blur();
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.field.blur();
    };
    // Leaving the field saves, but only the button puts a text in place of one that another reader wrote meanwhile.
    this.field.onblur = () => {
      if (this.mark && !this.rival(this.mark)) void this.save();
    };
    find("save-mark", HTMLButtonElement).onclick = () => {
      if (this.mark && this.marks?.isUnsaved(this.mark)) this.marks.save(this.mark);
      else void this.save();
      changed();
    };
    find("drop-text", HTMLButtonElement).onclick = () => {
      this.typed.delete(this.mark?.id ?? "");
      changed();
    };
    find("delete-mark", HTMLButtonElement).onclick = () => {
      if (this.mark) this.marks?.remove(this.mark);
      changed();
    };
  }

  show(marks: Marks | null): void {
    if (marks !== this.marks || marks?.chosenId !== this.mark?.id) this.field.blur();
    this.typed = (marks && this.typedIn.get(marks)) ?? new Map<string, Typed>();
    if (marks) this.typedIn.set(marks, this.typed);
    // A mark that another reader has deleted stays here for as long as it has unsaved text.
    const id = marks?.chosenId ?? "";
    const mark = marks?.chosen ?? (this.typed.has(id) ? marks?.book?.find(id) : undefined);
    [this.marks, this.mark] = [marks, mark];
    find("mark-editor", HTMLElement).hidden = !mark;
    const typed = this.typed.get(id);
    const text = typed?.text ?? mark?.text ?? "";
    if (this.field.value !== text) this.field.value = text;
    setText("mark-facts", mark && marks ? factsOf(mark, marks) : "");
    setText("mark-note", mark && marks ? this.noteOn(mark, marks) : "");
    if (!mark || !marks) return;
    const [unsaved, own, rival] = [marks.isUnsaved(mark), marks.mayChange(mark), this.rival(mark)];
    this.field.readOnly = unsaved || (!own && !marks.isSaving(mark));
    this.field.hidden = this.field.readOnly && text === "";
    const stuck = !!rival || !!typed?.note;
    setText("save-mark", rival ? "Save mine instead" : "Save");
    find("save-mark", HTMLElement).hidden = !(unsaved ? marks.mayMark : stuck);
    find("drop-text", HTMLElement).hidden = !stuck;
    find("delete-mark", HTMLElement).hidden = !own || stuck;
  }

  /** The mark, if another reader has changed its text or deleted it since this one began to type. */
  private rival(mark: Mark): StoredMark | null {
    const typed = this.typed.get(mark.id);
    return typed && !this.busy.has(mark.id) && isStored(mark) && (mark.removed || mark.text !== typed.base)
      ? mark
      : null;
  }

  private noteOn(mark: Mark, marks: Marks): string {
    const rival = this.rival(mark);
    if (rival) {
      const deed = rival.removed ? "deleted it" : `wrote “${lineOf(rival.text)}”`;
      return `Your text is not saved. While you typed, ${lineOf(rival.changed_by)} ${deed}.`;
    }
    if (!isStored(mark))
      return marks.isSaving(mark) ? "Saving…" : "Unsaved. It is only in this page and its link.";
    const place = marks.hasPlace(mark) ? "It may not fit this one." : "It has no place in this one.";
    return (
      this.typed.get(mark.id)?.note ||
      (mark.outdated ? `It was set on version ${mark.version}. ${place}` : "")
    );
  }

  private async save(): Promise<void> {
    const { mark, marks, typed: all } = this;
    const typed = all.get(mark?.id ?? "");
    if (!mark || !marks || !typed || this.busy.has(mark.id)) return;
    this.busy.add(mark.id);
    try {
      if (!isStored(mark)) throw new Error("the mark itself is not saved yet");
      if (typed.text !== mark.text || mark.removed) await marks.setText(mark, typed.text);
      const later = all.get(mark.id);
      if (later && later.text !== typed.text)
        Object.assign(later, { base: typed.text, note: "What you added is not saved yet." });
      else all.delete(mark.id);
    } catch (error) {
      (all.get(mark.id) ?? typed).note = `Your text is not saved. ${sentence(error as Error)}.`;
      if (this.mark?.id !== mark.id)
        marks.events.notify(`Your text “${lineOf(typed.text)}” is not saved. ${sentence(error as Error)}.`);
    }
    this.busy.delete(mark.id);
    this.changed();
  }
}
