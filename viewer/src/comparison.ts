// The open scan, and perhaps a second beside it. Each has a viewer of its own, and a move in one is made in the other.

import type { Scan } from "./api";
import { find, make, setText } from "./dom";
import { numbers, vectorAt, versionOf } from "./link";
import { follow, placeOf, shareAFrame, whyApart } from "./pairing";
import { kinship, type Kinship } from "./patients";
import { listenToPointer } from "./pointer";
import type { Scans } from "./scans";
import { scale, subtract, type Vec } from "./vector";
import { marksOf, type Open, type View } from "./view";
import { Viewer, type ViewerEvents } from "./viewer";
import { VolumeInput } from "./volume/input";

/** The reader's word on how the two line up. It holds only for the versions at which they looked. */
interface Match {
  offset: Vec | null; // From a point of the first to the same in the second. Null to move them one by one.
  versions: string;
}

const LINK_KEYS = ["beside", "match"];
const OVERLAY_KEYS = ["heat", "colours"]; // They suit only the overlay for which they were chosen.

export class Comparison {
  readonly first: Viewer;
  /** The one that the toolbar and the keys act on. */
  focused: Viewer;
  private second: Viewer | null = null; // Made when it is first needed.
  private besideLink: URLSearchParams | null = null; // Null while one scan is shown.
  private match: Match | null = null;
  private followed = { offset: "", places: new WeakMap<View, string>() }; // As at the last move.
  private readonly left = new Map<string, URLSearchParams>(); // The view in which each scan was left, by name.
  private readonly events: ViewerEvents;

  constructor(
    private readonly scans: Scans,
    events: Omit<ViewerEvents, "changing">,
    private readonly refocused: () => void,
  ) {
    this.events = { ...events, changing: this.changing.bind(this) };
    this.first = this.focused = this.makeViewer("");
    find("sides", HTMLElement).append(this.first.element);
    find("together", HTMLButtonElement).onclick = this.toggleTogether.bind(this);
    find("use-frame", HTMLButtonElement).onclick = () => this.setMatch(null);
    find("other-scan", HTMLButtonElement).onclick = () =>
      this.focus(this.viewers.find((each) => each !== this.focused) ?? this.first);
    find("close-beside", HTMLButtonElement).onclick = () => this.showBeside(null);
  }

  get viewers(): Viewer[] {
    return this.second && this.besideLink ? [this.first, this.second] : [this.first];
  }

  /** The one that the status bar is of. */
  get pointed(): Viewer {
    return this.viewers.find(({ pointer }) => pointer) ?? this.focused;
  }

  signIn(token: string): void {
    for (const viewer of this.viewers) viewer.signIn(token);
  }

  /** Ends the connections, and takes all that they brought off the screen. `link` is shown after signing in. */
  signOut(link: URLSearchParams): void {
    this.first.signOut();
    this.scans.clear();
    this.show(new URLSearchParams());
    this.left.clear();
    this.show(link);
  }

  /** A link from the list leaves the second scan where it is, if the patient stays the same. */
  show(whole: URLSearchParams): void {
    const link = new URLSearchParams(whole);
    for (const key of LINK_KEYS) link.delete(key);
    const [next, kept] = [this.scans.named(link.get("scan") ?? ""), this.viewers[1]?.open?.space.scan];
    const stays = link.has("listed") && next && kept && next !== kept && !kinship(next, kept).doubt;
    const beside = whole.has("beside") ? new URLSearchParams(whole.get("beside") ?? "") : null;
    if (!stays) this.showBeside(null);
    this.focus(this.first);
    this.leave(this.first);
    this.first.show(this.resumed(link));
    if (beside && link.has("scan")) this.showBeside(beside);
    const offset = numbers(whole.get("match"), 3);
    const versions = String([versionOf(link), beside && versionOf(beside)]);
    this.match = whole.has("match") ? { offset: offset && vectorAt(offset, 0), versions } : null;
  }

  /** Two scans start with one large pane each. */
  openBeside({ name, version }: Scan): void {
    const view = this.first.open?.view;
    if (view && !this.besideLink) view.only = this.first.active?.name ?? "axial";
    this.showBeside(new URLSearchParams({ scan: name, listed: String(version) }));
  }

  /** The fragment that restores both scans. */
  fragment(): string {
    const [first, second] = this.viewers.map((viewer) => viewer.fragment());
    if (second === undefined) return first ?? "";
    const more = new URLSearchParams({ beside: second });
    if (this.match) more.set("match", this.match.offset?.join() ?? "none");
    return `${first}&${more.toString()}`;
  }

  /** Makes the bar above the two scans say how they stand. */
  refresh(): void {
    const pair = this.pair();
    const { strangers = false, doubt = "" } = this.first.company ?? {};
    find("comparison", HTMLElement).hidden = !this.besideLink;
    find("reading-room", HTMLElement).classList.toggle("strangers", strangers);
    setText("kinship", pair ? doubt || "Same patient" : "");
    find("kinship", HTMLElement).classList.toggle("doubted", doubt !== "");
    const apart = pair && whyApart(pair[0].space, pair[1].space);
    const together = this.offset() !== null;
    const how = this.match ? "from the point that was matched" : "by their frame of reference";
    const ask = "Not linked. Click the same point in both, then choose Link here.";
    setText(
      "pairing",
      !pair ? "" : apart ? `Cannot be linked: ${apart}.` : together ? `Linked ${how}.` : ask,
    );
    setText("together", together ? "Unlink" : "Link here");
    find("together", HTMLButtonElement).disabled = apart !== "";
    find("use-frame", HTMLElement).hidden =
      !pair || !this.match || !shareAFrame(pair[0].space, pair[1].space);
  }

  private makeViewer(prefix: string): Viewer {
    const viewer = new Viewer(this.scans, make("div", "side"), prefix, this.events);
    listenToPointer(viewer);
    new VolumeInput(viewer);
    for (const type of ["pointerdown", "wheel"])
      viewer.element.addEventListener(type, () => this.focus(viewer), { capture: true, passive: true });
    return viewer;
  }

  private showBeside(link: URLSearchParams | null): void {
    if (this.second) this.leave(this.second);
    [this.besideLink, this.match] = [null, null];
    this.second?.signOut();
    this.second?.show(new URLSearchParams());
    this.second?.element.remove();
    this.focus(this.first);
    if (link) {
      this.second ??= this.makeViewer("beside-");
      this.besideLink = link;
      find("sides", HTMLElement).append(this.second.element);
      this.second.show(this.resumed(link));
      if (this.first.token) this.second.signIn(this.first.token);
    }
    this.first.changed();
  }

  private leave(viewer: Viewer): void {
    if (!viewer.open) return;
    const { view, space } = viewer.open;
    // A scan may be on both sides, and then the one with marks counts.
    const twin = this.viewers.find((each) => each !== viewer && each.open?.space.scan === space.scan);
    const kept = twin && !marksOf(view) ? twin : viewer;
    this.left.set(space.scan.name, new URLSearchParams(kept.fragment()));
  }

  /** A row of the list returns to the view in which its scan was left, with its unsaved marks and path. */
  private resumed(link: URLSearchParams): URLSearchParams {
    const [view, listed] = [this.left.get(link.get("scan") ?? ""), link.get("listed")];
    if (!view || listed !== view.get("version")) return link;
    const left = link.has("labels") ? [...view].filter(([key]) => !OVERLAY_KEYS.includes(key)) : [...view];
    return new URLSearchParams([...link, ...left]);
  }

  private focus(viewer: Viewer): void {
    const moved = viewer !== this.focused;
    this.focused = viewer;
    for (const each of [this.first, this.second]) each?.element.classList.toggle("focused", each === viewer);
    // The two scans may need different tools, and a toolbar that shrank again would move the panes under each click.
    const tools = find("tools", HTMLElement);
    tools.style.minHeight = this.besideLink ? `${tools.offsetHeight}px` : "";
    if (!moved) return;
    this.refocused();
    viewer.changed();
  }

  private pair(): [Open, Open] | null {
    const [a, b] = this.viewers.map(({ open }) => open);
    return a && b ? [a, b] : null;
  }

  private versions(): string {
    return String(this.pair()?.map(({ space }) => space.scan.version));
  }

  private offset(): Vec | null {
    const pair = this.pair();
    if (!pair || whyApart(pair[0].space, pair[1].space)) return null;
    if (this.match) return this.match.offset;
    return shareAFrame(pair[0].space, pair[1].space) ? [0, 0, 0] : null;
  }

  private toggleTogether(): void {
    const pair = this.pair();
    if (!pair) return;
    const offset = this.offset() ? null : subtract(pair[1].view.cursor, pair[0].view.cursor);
    this.setMatch({ offset, versions: this.versions() });
  }

  private setMatch(match: Match | null): void {
    this.match = match;
    this.first.changed();
  }

  /** Called before either viewer orders its slices. */
  private changing(viewer: Viewer, inputMs: number): void {
    const [pair, other] = [this.pair(), this.viewers.find((each) => each !== viewer)];
    const company: Kinship | null = pair && kinship(pair[0].space.scan, pair[1].space.scan);
    for (const each of this.viewers) [each.company, each.tool] = [company, this.focused.tool];
    if (!pair || !other) return;
    if (this.match?.versions !== this.versions()) this.match = null;
    const changes = [this.alignPanes(pair), this.alignPlaces(pair)];
    if (changes.includes(true)) other.changed(inputMs);
  }

  /** The two show the same panes, linked or not. This and the next return whether a view has changed. */
  private alignPanes([a, b]: [Open, Open]): boolean {
    const { places } = this.followed;
    const secondLeads = places.has(b.view) && (!places.has(a.view) || this.focused !== this.first);
    const [{ only }, follower] = secondLeads ? [b.view, a.view] : [a.view, b.view];
    if (only === "curved" || only === follower.only) return false;
    follower.only = only;
    return true;
  }

  private alignPlaces([a, b]: [Open, Open]): boolean {
    const offset = this.offset();
    const relinked = this.followed.offset !== (this.followed.offset = String(offset));
    const { places } = this.followed;
    const moved = ({ view }: Open): boolean => places.get(view) !== placeOf(view);
    if (!relinked && !moved(a) && !moved(b)) return false;
    // A scan that has just opened goes to where the reader is in the other.
    const secondLeads = places.has(b.view) && (!places.has(a.view) || (!moved(a) && moved(b)));
    if (offset && secondLeads) follow(b, a, scale(offset, -1));
    else if (offset) follow(a, b, offset);
    for (const { view } of [a, b]) places.set(view, placeOf(view));
    return offset !== null;
  }
}
