// Joins the parts of the page, and keeps the address bar in step with the view.

import { Controls } from "./controls";
import { Elsewhere } from "./elsewhere";
import { ScanList } from "./list";
import { Login } from "./login";
import { listenToPointer } from "./pointer";
import { Scans } from "./scans";
import { sentence } from "./text";
import { Viewer } from "./viewer";

const SAVE_LINK_MS = 500; // Browsers limit how often a page may change its address.
const MIN_LIFE_MS = 2000; // While gateways of two releases take turns, a page may have to reload again.

const scans: Scans = new Scans((scan, retagged) => {
  viewer.revised(scan, retagged);
  list.renderSoon();
});
const viewer: Viewer = new Viewer(scans, {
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
  drawn: () => controls.refresh(),
});
const login: Login = new Login({
  began: (token) => {
    forget(true);
    viewer.signIn(token);
  },
  ended: forget, // A reader who mistypes a token still gets to where the link led.
});
const list = new ScanList(login, scans, {
  leaving: saveLink,
  overlay: (scan) => viewer.toggleLabels(scan),
});
const controls = new Controls(viewer, saveLink);
const elsewhere = new Elsewhere(login, () => viewer.open?.space.scan);

/** Takes all that a token has brought off the page. */
function forget(keepLink: boolean): void {
  const link = new URLSearchParams(keepLink ? viewer.fragment() : "");
  elsewhere.clear();
  list.clear();
  list.select(link.get("scan"));
  viewer.signOut(link);
  saveLink();
}

/** A page cannot delete entries of its history, so each records the visit to which it belongs. */
function saveLink(): void {
  const fragment = viewer.fragment();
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
