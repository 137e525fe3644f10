// The dialog that makes an expiring link to the open scan, for Neuroglancer and for readers of OME-Zarr.

import { linkToScan, type Link, type Scan } from "./api";
import { find, setText } from "./dom";
import type { Login } from "./login";
import { nameText, sentence } from "./text";

export class Elsewhere {
  private readonly dialog = find("elsewhere", HTMLDialogElement);
  private readonly life = find("link-life", HTMLSelectElement);
  private readonly url = find("zarr-url", HTMLInputElement);
  private scan: Scan | null = null; // As it was when the dialog opened.
  private latestRequest = 0;

  constructor(
    private readonly login: Pick<Login, "token">,
    openScan: () => Scan | undefined,
  ) {
    find("open-elsewhere", HTMLButtonElement).onclick = () => {
      this.clear();
      this.scan = openScan() ?? null;
      if (!this.scan) return;
      setText("elsewhere-name", `${nameText(this.scan.name)}, version ${this.scan.version}`);
      this.dialog.showModal();
    };
    find("make-link", HTMLButtonElement).onclick = () => void this.make();
    this.url.onfocus = () => this.url.select();
  }

  /** Closes it, and forgets the link and any that is on its way. */
  clear(): void {
    this.latestRequest++;
    this.scan = null;
    this.dialog.close();
    setText("elsewhere-name", "");
    this.show(null, "");
  }

  private async make(): Promise<void> {
    if (!this.scan) return;
    const request = ++this.latestRequest;
    try {
      const link = await linkToScan(this.login.token, this.scan, this.life.value);
      const until = new Date(1000 * link.expires_unix_s).toLocaleString();
      if (request === this.latestRequest) this.show(link, `It works until ${until}.`);
    } catch (error) {
      if (request === this.latestRequest) this.show(null, `No link was made. ${sentence(error as Error)}.`);
    }
  }

  private show(link: Link | null, note: string): void {
    const page = link?.neuroglancer_url ?? "";
    const textContent = page && `Open in Neuroglancer at ${new URL(page).host}`;
    Object.assign(find("neuroglancer", HTMLAnchorElement), { href: page, textContent, hidden: !page });
    this.url.value = link?.url ?? "";
    find("zarr-link", HTMLElement).hidden = !link;
    setText("elsewhere-note", note);
  }
}
