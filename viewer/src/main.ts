// Joins the parts of the page, and keeps the address bar in step with the view.

import { presentedScan } from "./claims";
import { Comparison } from "./comparison";
import { Controls } from "./controls";
import { find, setText } from "./dom";
import { Elsewhere } from "./elsewhere";
import { Following } from "./following";
import { FrameTools } from "./frame_tools";
import { FusionTools, fuse } from "./fusion_tools";
import { ScanList } from "./list";
import { Login } from "./login";
import { MarkPanel } from "./marks/panel";
import { Presenting } from "./presenting";
import { Rows } from "./rows";
import { Scans } from "./scans";
import { drawStatus } from "./status";
import { Studies } from "./studies";
import { sentence } from "./text";
import { VolumeTools } from "./volume/tools";

const SAVE_LINK_MS = 500; // Browsers limit how often a page may change its address.
const MIN_LIFE_MS = 2000; // While gateways of two releases take turns, a page may have to reload again.

const scans: Scans = new Scans((scan, retagged) => {
  for (const viewer of comparison.viewers) viewer.revised(scan, retagged);
  list.renderSoon();
  studies.render();
});
const comparison: Comparison = new Comparison(
  scans,
  {
    connected: () => {
      login.admitted();
      list.refresh();
    },
    denied: (reason) => login.refused(sentence(reason)),
    described: () => {
      describeFocused();
      studies.show(comparison.first.open?.space.scan ?? null);
    },
    outdated: () => {
      saveLink();
      setTimeout(() => location.reload(), MIN_LIFE_MS - performance.now());
    },
    drawn: () => {
      controls.refresh();
      frameTools.refresh();
      fusionTools.refresh();
      volumeTools.refresh();
      markPanel.refresh();
      comparison.refresh();
      presenting.refresh();
      following.refresh();
      drawStatus(comparison.pointed.report());
      const problems = comparison.viewers.map(({ labels }) => labels.problem);
      setText("labels-problem", problems.join(" ").trim());
    },
  },
  describeFocused,
);
const login: Login = new Login({
  began: (token) => {
    forget(true);
    const presented = presentedScan(token);
    if (presented) {
      comparison.show(presented);
      following.start(token);
    }
    presenting.resume();
    comparison.signIn(token);
  },
  ended: (mistyped) => {
    presenting.resume();
    forget(mistyped); // A reader who mistypes a token still gets to where the link led.
  },
});
const openBeside = comparison.openBeside.bind(comparison);
const rows = new Rows(login, {
  leaving: saveLink,
  overlay: (scan) => comparison.focused.toggleLabels(scan),
  beside: openBeside,
});
const list = new ScanList(login.lister, scans, rows);
const studies = new Studies(login.lister, scans, rows, openBeside, (fusion) =>
  fuse(fusion, comparison.first, rows),
);
const controls = new Controls(comparison, saveLink);
const frameTools = new FrameTools(comparison);
const fusionTools = new FusionTools(comparison);
const volumeTools = new VolumeTools(comparison);
const markPanel = new MarkPanel(comparison);
const elsewhere = new Elsewhere(login, () => comparison.focused.open?.space.scan);
const presenting = new Presenting(login, comparison);
const following = new Following(comparison.first);

function describeFocused(): void {
  list.describe(comparison.focused.open?.space.scan);
}

/** Takes all that a token has brought off the page. */
function forget(keepLink: boolean): void {
  const link = new URLSearchParams(keepLink ? comparison.fragment() : "");
  elsewhere.clear();
  presenting.pause();
  following.stop();
  list.clear();
  studies.show(null);
  list.select(link.get("scan"));
  comparison.signOut(link);
  markPanel.refresh();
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
  studies.show(scans.named(link.get("scan") ?? "") ?? null);
  comparison.show(link);
  saveLink();
  if (token) login.accept(token);
  else if (starting) login.resume(opener);
}

find("labels-problem", HTMLElement).onclick = () => {
  for (const viewer of comparison.viewers) {
    viewer.labels.dismiss();
    viewer.changed();
  }
};
addEventListener("popstate", () => openAddress(false));
// A browser may keep a page that the reader has left, and show it again before any script can run.
addEventListener("pagehide", () => forget(true));
addEventListener("pageshow", (event) => {
  if (event.persisted) openAddress(true);
});
setInterval(saveLink, SAVE_LINK_MS);
openAddress(true);
