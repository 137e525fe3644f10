// The presenter's side of a presentation: beginning and ending it, and sending each view of its scan.

import { Refusal, beginPresentation, endPresentation, type Presentation, type Scan } from "./api";
import { ClassSocket } from "./class_socket";
import { find, setText, toast } from "./dom";
import { encodeLink } from "./link";
import type { Login } from "./login";
import { isStored, type Mark } from "./marks/mark";
import type { Marks } from "./marks/marks";
import { nameText, sentence } from "./text";
import type { Viewer } from "./viewer";

/** It outlasts a reload of the tab, and ends with the sign-in. */
type Kept = Presentation & { visit: string; number: number };

const KEY = "microtome-presentation";
const MAX_VIEW_BYTES = 12 * 1024;

/** Guests may not read stored marks, so they are sent the shape of the one that the presenter is drawing or has chosen. */
function shownMarks(marks?: Marks | null): Mark[] {
  if (!marks) return [];
  const { unsaved, time } = marks.open.view;
  const one = marks.draft ?? marks.chosen;
  const fits = one && (one.time ?? time) === time && marks.hasPlace(one) && !(isStored(one) && one.outdated);
  return fits ? [one, ...unsaved.filter(({ id }) => id !== one.id)] : unsaved;
}

export class Presenting {
  private readonly dialog = find("presentation", HTMLDialogElement);
  private readonly url = find("class-url", HTMLInputElement);
  private readonly begin = find("begin-presentation", HTMLButtonElement);
  private kept: Kept | null = null;
  private socket: ClassSocket | null = null;
  private sent = "";
  private attendance: string | null = null; // Null while no gateway has said.
  private chosen: Scan | undefined; // The scan that the dialog offers.

  constructor(
    private readonly login: Pick<Login, "token" | "visit">,
    private readonly comparison: { focused: Viewer; viewers: Viewer[] },
  ) {
    for (const id of ["present", "show-class-link"])
      find(id, HTMLButtonElement).onclick = () => {
        this.chosen = comparison.focused.open?.space.scan;
        this.describe();
        this.dialog.showModal();
      };
    this.begin.onclick = () => void this.start();
    find("end-presentation", HTMLButtonElement).onclick = () => void this.end();
    this.url.onfocus = () => this.url.select();
    find("copy-class-link", HTMLButtonElement).onclick = () =>
      navigator.clipboard.writeText(this.url.value).then(
        () => setText("presentation-note", "The link is copied."),
        () => this.url.focus(),
      );
  }

  /** Goes on with this sign-in's presentation, and ends one that an earlier sign-in left. */
  resume(): void {
    const kept = JSON.parse(sessionStorage.getItem(KEY) ?? "null") as Kept | null;
    if (kept && kept.visit !== this.login.visit) {
      sessionStorage.removeItem(KEY);
      endPresentation(kept).catch(() => null); // It still expires.
    } else {
      this.kept = kept;
    }
  }

  /** Takes it off the page, and leaves it to be resumed. */
  pause(): void {
    this.socket?.close();
    [this.kept, this.socket, this.sent, this.attendance, this.chosen] = [null, null, "", null, undefined];
    this.dialog.close();
    this.describe();
    this.refresh();
  }

  /** Call it whenever the view may have changed. */
  refresh(): void {
    const { kept, comparison } = this;
    const bar = find("presenting", HTMLElement);
    bar.hidden = !kept;
    setText("presenting-what", kept ? `Presenting ${nameText(kept.name)}` : "");
    if (!kept) return;
    const shows = ({ open }: Viewer): boolean =>
      open?.space.scan.name === kept.name && open.space.scan.version === kept.version;
    const viewer = [comparison.focused, ...comparison.viewers].find(shows);
    const open = viewer?.open;
    // An overlay is another scan, of which guests must not even learn the name. A 3-D view would be cast anew for
    // each of them.
    const shared = { labels: null, volume: null, unsaved: shownMarks(viewer?.marks) };
    const view = open && encodeLink(open.space.scan, { ...open.view, ...shared }, viewer.active?.name);
    const fits = !!view && view.length <= MAX_VIEW_BYTES;
    if (fits && view !== this.sent) this.send(kept, view);
    const replaced = comparison.viewers.some(
      ({ open }) => open?.space.scan.name === kept.name && open.space.scan.version > kept.version,
    );
    const hindrance = !view
      ? replaced
        ? `Guests cannot see this new version. Choose End, and present it again.`
        : `Paused until you open version ${kept.version} of that scan again.`
      : !fits
        ? "Paused, since this view has too many points to send."
        : this.attendance === null && "Connecting…";
    const unseen = (open?.view.labels ?? null) !== null || comparison.viewers.length > 1;
    bar.classList.toggle("paused", !!hindrance);
    const notes = [
      this.attendance,
      unseen && "They see only this scan.",
      open?.view.volume && "They see no 3-D view.",
    ];
    setText("attendance", hindrance || notes.filter(Boolean).join(" "));
  }

  /** Numbers follow the clock, so that a copy of this tab can take over, and never fall if the clock does. */
  private send(kept: Kept, view: string): void {
    [this.sent, kept.number] = [view, Math.max(kept.number + 1, Date.now())];
    sessionStorage.setItem(KEY, JSON.stringify(kept));
    const message = { type: "present", key: kept.key, number: kept.number, view };
    this.socket?.say(message);
    this.socket ??= new ClassSocket(kept.token, message, {
      news: (news) => {
        if (news.type !== "attendance") return;
        const away = news.joined - news.following;
        this.attendance = `${news.following} following${away > 0 ? `, ${away} looking round` : ""}.`;
      },
      lost: (reason) => {
        this.attendance = null;
        if (reason.error === "denied") this.ended(`The presentation is over. ${sentence(reason)}.`);
      },
    });
  }

  private async start(): Promise<void> {
    const { visit, token } = this.login;
    if (!this.chosen) return;
    this.begin.disabled = true;
    try {
      const made = await beginPresentation(
        token,
        this.chosen,
        find("presentation-life", HTMLSelectElement).value,
      );
      sessionStorage.setItem(KEY, JSON.stringify({ ...made, visit, number: 0 }));
      this.resume();
      this.describe();
    } catch (error) {
      setText("presentation-note", `Nothing was started. ${sentence(error as Error)}.`);
    }
    this.begin.disabled = false;
  }

  private async end(): Promise<void> {
    try {
      if (this.kept) await endPresentation(this.kept);
    } catch (error) {
      if (!(error instanceof Refusal && error.code === "denied")) {
        toast(`The presentation may not have ended, so try again. ${sentence(error as Error)}.`);
        return;
      }
    }
    this.ended("The presentation is over, and its link works no more.");
  }

  private ended(remark: string): void {
    sessionStorage.removeItem(KEY);
    this.pause();
    toast(remark);
  }

  private describe(): void {
    const { kept } = this;
    const scan = kept ?? this.chosen;
    setText("presentation-name", scan ? `Present ${nameText(scan.name)}, version ${scan.version}` : "");
    find("presentation-start", HTMLElement).hidden = !!kept;
    find("class-link", HTMLElement).hidden = !kept;
    this.url.value = kept ? new URL(`.#token=${kept.token}`, location.href).href : "";
    const until = kept && new Date(1000 * kept.expires_unix_s).toLocaleString();
    setText("presentation-note", until ? `It works until ${until} at the latest.` : "");
  }
}
