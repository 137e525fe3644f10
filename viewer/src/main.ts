// Joins the parts of the page, and keeps the address bar in step with the view.

import { Comparison } from "./comparison";
import { Controls } from "./controls";
import { find } from "./dom";
import { Elsewhere } from "./elsewhere";
import { FrameTools } from "./frame_tools";
import { ScanList } from "./list";
import { Login } from "./login";
import { listenToPointer } from "./pointer";
import { sentence } from "./text";
import { Viewer, type ViewerEvents } from "./viewer";

const SAVE_LINK_MS = 500; // Browsers limit how often a page may change its address.
const MIN_LIFE_MS = 2000; // While gateways of two releases take turns, a page may have to reload again.

const events: ViewerEvents = {
  connected: () => {
    login.admitted();
    list.refresh();
  },
  denied: (reason) => login.refused(sentence(reason)),
  described: (scan) => list.describe(scan),
  outdated: () => {
    saveLink();
    setTimeout(() => location.reload(), MIN_LIFE_MS - performance.now());
  },
  changing: (each) => comparison.changing(each),
  drawn: () => {
    for (const tools of [controls, frameTools, comparison]) tools.refresh();
  },
};
const viewer = new Viewer(events, find("panes", HTMLElement));
const comparison = new Comparison(viewer, { ...events, connected: () => null, described: () => null });
const login: Login = new Login({
  began: (token) => {
    forget(true);
    comparison.signIn(token);
    viewer.signIn(token);
  },
  ended: forget, // A reader who mistypes a token still gets to where the link led.
});
const list = new ScanList(login, {
  leaving: saveLink,
  listed: (scan) => viewer.saw(scan),
  overlay: (scan) => viewer.toggleLabels(scan),
  beside: (name) => comparison.open(name),
});
const controls = new Controls(() => comparison.focused, saveLink);
const frameTools = new FrameTools(() => comparison.focused);
const elsewhere = new Elsewhere(login, () => viewer.open?.space.scan);

/** Takes all that a token has brought off the page. */
function forget(keepLink: boolean): void {
  const link = new URLSearchParams(keepLink ? comparison.fragment() : "");
  elsewhere.clear();
  list.clear();
  list.select(link.get("scan"));
  comparison.signIn("");
  comparison.show(link);
  viewer.signOut(link);
  saveLink();
}

/** A page cannot delete entries of its history, so each records the visit to which it belongs. */
function saveLink(): void {
  const fragment = comparison.fragment();
  if (fragment !== location.hash.slice(1) || history.state !== login.visit)
    history.replaceState(login.visit, "", `#${fragment}`);
}

/** Shows what the address names, unless an earlier visit left it. With `starting`, it always signs in. */
function openAddress(starting: boolean): void {
  const own = (history.state ?? login.visit) === login.visit;
  const link = new URLSearchParams(own ? location.hash.slice(1) : "");
  const [token, opener] = [link.get("token"), link.get("opener")];
  link.delete("token");
  link.delete("opener");
  list.select(link.get("scan"));
  comparison.show(link);
  viewer.show(link);
  saveLink();
  if (token) login.accept(token);
  else if (starting) login.resume(opener);
}

listenToPointer(viewer);
addEventListener("popstate", () => openAddress(false));
// A browser may keep a page that the reader has left, and show it again before any script can run.
addEventListener("pagehide", () => forget(true));
addEventListener("pageshow", (event) => {
  if (event.persisted) openAddress(true);
});
setInterval(saveLink, SAVE_LINK_MS);
openAddress(true);
