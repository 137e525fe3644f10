// The side bar's list of the open scan's patient: all their scans, study by study, and the ways to the prior and to a fusion.

import { listScans, type Scan } from "./api";
import { PATIENT_KEYS, differ, otherPatients } from "./attributes";
import { find, make, setText } from "./dom";
import { fusionFor, kindOf, type Fusion } from "./fusion";
import type { Login } from "./login";
import { byStudy, dateOf, kinship, priorOf } from "./patients";
import type { Rows } from "./rows";
import type { Scans } from "./scans";
import { dimensions, nameText, sentence } from "./text";

const MAX_SCANS = 1000;
const REFRESH_MS = 120_000; // A search costs the cluster more than the plain list does.

export class Studies {
  private scan: Scan | null = null;
  private ids: string[] = []; // The conditions that find its patient.
  private found: Scan[] = [];
  private note = "";
  private latestLoad = 0;

  constructor(
    private readonly login: Pick<Login, "token">,
    private readonly scans: Scans,
    private readonly rows: Rows,
    private readonly openBeside: (scan: Scan) => void,
    private readonly fuse: (fusion: Fusion) => void,
  ) {
    find("refresh", HTMLElement).addEventListener("click", () => void this.load());
    setInterval(() => {
      if (!document.hidden) void this.load();
    }, REFRESH_MS);
  }

  /** Lists this scan's patient, or nobody. */
  show(scan: Scan | null): void {
    const before = this.ids;
    this.scan = scan;
    this.ids = PATIENT_KEYS.flatMap((key) => (scan?.attributes[key] ? `${key}=${scan.attributes[key]}` : []));
    if (String(this.ids) !== String(before) || !this.found.some(({ name }) => name === scan?.name)) {
      [this.found, this.note] = [[], ""];
      void this.load();
    }
    this.render();
  }

  /** Rows come from the newest descriptions, so a scan that has passed to another patient leaves at once. */
  render(): void {
    const { scan } = this;
    const own = this.found
      .map((each) => this.scans.newest(each))
      .filter((each) => scan && sharesAnId(scan, each));
    const studies = byStudy(own);
    find("studies", HTMLElement).hidden = own.length < 2 && !this.note;
    setText("studies-title", `This patient: ${studies.length} ${studies.length === 1 ? "study" : "studies"}`);
    setText("studies-note", this.note);
    this.rows.fill(
      find("study-rows", HTMLElement),
      studies.flatMap((study) => [heading(study), ...study.map((each) => this.row(each))]),
    );
    const prior = scan && priorOf(scan, own);
    const button = find("open-prior", HTMLButtonElement);
    button.hidden = !prior;
    button.textContent = prior ? `Compare with ${dateOf(prior)}` : "";
    button.onclick = prior ? () => this.openBeside(prior) : null;
    const fusion = scan ? fusionFor(scan, own) : undefined;
    const partner = fusion && (fusion.over === scan ? fusion.under : fusion.over);
    Object.assign(find("fuse", HTMLButtonElement), {
      hidden: !fusion,
      textContent: partner ? `Fuse with ${kindOf(partner)}` : "",
      title: fusion ? `Draw ${nameText(fusion.over.name)} over ${nameText(fusion.under.name)}` : "",
      onclick: fusion ? () => this.fuse(fusion) : null,
    });
  }

  private row(scan: Scan): HTMLElement {
    const { modality, series_description } = scan.attributes;
    const what = [modality, series_description].filter(Boolean).join(" · ") || dimensions(scan);
    const doubt = this.scan && kinship(this.scan, scan).doubt;
    return this.rows.make(
      scan,
      doubt ? `${what} (${doubt})` : what,
      `${nameText(scan.name)} · v${scan.version}`,
    );
  }

  private async load(): Promise<void> {
    const load = ++this.latestLoad;
    if (this.ids.length === 0 || !this.login.token) return;
    try {
      const pages = await Promise.all(
        this.ids.map((id) => listScans(this.login.token, { where: [id] }, "", MAX_SCANS)),
      );
      if (load !== this.latestLoad) return;
      this.found = [...new Set(pages.flatMap((page) => page.scans.map((scan) => this.scans.learn(scan))))];
      this.note = pages.some(({ more }) => more) ? `Only the first ${MAX_SCANS} scans are listed.` : "";
    } catch (error) {
      if (load !== this.latestLoad) return;
      this.note = `Studies may be missing, since they could not be listed. ${sentence(error as Error)}.`;
    }
    this.render();
  }
}

/** The cluster's search ignores case, and takes a star in an id for any text. */
const sharesAnId = (a: Scan, b: Scan): boolean =>
  PATIENT_KEYS.some((key) => differ(a, b, key) === false) && !otherPatients(a, b);

function heading([scan]: Scan[]): HTMLElement {
  const parts = scan ? [dateOf(scan) || "No date", scan.attributes.study_description] : [];
  return make("li", "study", parts.filter(Boolean).join(" · "));
}
