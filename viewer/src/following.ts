// A guest's side of a presentation: it shows the presenter's views until the guest changes one, and again on request.

import { claimsOf } from "./claims";
import { ClassSocket } from "./class_socket";
import { find, setText } from "./dom";
import { followLink } from "./link";
import type { Mark } from "./marks/mark";
import { nameText } from "./text";
import type { Viewer } from "./viewer";

export class Following {
  private readonly bar = find("following", HTMLElement);
  private readonly rejoin = find("rejoin", HTMLButtonElement);
  private socket: ClassSocket | null = null;
  private presenter = "";
  private latest = { number: 0, view: "" };
  private live: boolean | null = null; // Null while no gateway has said.
  private following = true;
  /** The last view that was taken over, and the viewer's own link just after. Another link is the guest's doing. */
  private taken: { number: number; fragment: string } | null = null;

  constructor(private readonly viewer: Viewer) {
    this.rejoin.onclick = () => this.setFollowing(true);
    document.addEventListener("keydown", ({ key }) => {
      if (key === "Escape" && !this.following && !document.querySelector("dialog[open]"))
        this.setFollowing(true);
    });
  }

  start(token: string): void {
    this.presenter = nameText(String(claimsOf(token).sub));
    this.socket = new ClassSocket(
      token,
      { type: "follow", following: true },
      {
        news: (news) => {
          if (news.type !== "view") return;
          this.live = news.live;
          if (news.number > this.latest.number) this.latest = news;
          this.refresh();
        },
        lost: () => (this.live = null), // The viewer's own socket tells of the token's end.
      },
    );
    this.refresh();
  }

  stop(): void {
    this.socket?.close();
    [this.socket, this.live, this.taken, this.following, this.presenter] = [null, null, null, true, ""];
    this.latest = { number: 0, view: "" };
    this.refresh();
  }

  /** Call it whenever the view may have changed. */
  refresh(): void {
    const { viewer, socket, live } = this;
    document.body.classList.toggle("guest", socket !== null);
    this.bar.hidden = !socket;
    if (!viewer.open) this.taken = null;
    if (this.following && this.taken && this.taken.fragment !== viewer.fragment()) this.setFollowing(false);
    if (this.following && this.latest.number > (this.taken?.number ?? 0)) this.take();
    this.bar.classList.toggle("paused", !this.following || !live);
    this.rejoin.hidden = this.following;
    setText(
      "following-what",
      !socket ? "" : this.following ? `Following ${this.presenter}` : "Looking round",
    );
    const usual = this.following
      ? "Change the view to look round by yourself."
      : `${this.presenter} is presenting.`;
    const note = live === null ? "Connecting…" : live ? usual : "The presenter is not connected.";
    setText("following-note", socket ? note : "");
  }

  private setFollowing(following: boolean): void {
    [this.following, this.taken] = [following, null];
    this.socket?.say({ type: "follow", following });
    this.refresh();
  }

  private take(): void {
    const { viewer } = this;
    if (!viewer.open) return;
    const { view, space } = viewer.open;
    const link = new URLSearchParams(this.latest.view);
    const next = followLink(link, space).view;
    // The direction of a step in time lets the viewer fetch the next time points ahead.
    const timeStep = next.time === view.time ? view.timeStep : next.time === view.time - 1 ? -1 : 1;
    // A mark that has not changed keeps its statistics.
    const same = (mark: Mark): Mark =>
      view.unsaved.find(({ points }) => String(points) === String(mark.points)) ?? mark;
    next.unsaved = next.unsaved.map(same);
    Object.assign(view, next, { timeStep, labels: null });
    viewer.active = viewer.panes.find(({ name }) => name === link.get("active")) ?? viewer.panes[0];
    viewer.changed();
    this.taken = { number: this.latest.number, fragment: viewer.fragment() };
  }
}
