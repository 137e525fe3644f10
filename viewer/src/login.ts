// The reader's token. It lives in this tab's session storage: never in a cookie, which a browser would
// attach to other sites' requests, and never in the address bar for longer than it takes to read it.
//
// A tab that is frozen or on another site hears no message, so signing out cannot rely on one. All tabs
// share a random id in local storage, a token counts only beside the id under which it was accepted, and
// signing out removes the id.
//
// A new tab is lent a token by the tab whose link opened it. Any other tab may lend one only if no second
// token has been used since the last sign-out, so that there is no doubt whose the new tab is.

import { claimsOf, presentedScan } from "./claims";
import { find, setText } from "./dom";
import { isOffered, leaveForProvider, returnFromProvider, signOut } from "./sign_on";
import { sentence } from "./text";

const KEY = "microtome-token";
const SIGN_IN_KEY = "microtome-sign-in";
const USED_KEY = "microtome-used"; // In local storage: a mark for each token of this sign-in.
const ON_TRIAL = "?"; // Ends such a mark until the cluster has taken the token. A mistyped one then leaves none.
const VISIT_KEY = "microtome-visit";
const ADMITTED_KEY = "microtome-admitted-until"; // Set once the cluster has taken the token.
const ENDED_KEY = "microtome-ended"; // Somebody has lost access in this tab, so it borrows no token.
const ASK_OTHER_TABS_MS = 200;
const CHECK_MS = 500;
const MAX_TOKEN_LENGTH = 8000; // No node reads a longer one.

type TabMessage =
  | { type: "ask"; asker: string; opener: string | null }
  | { type: "offer"; asker: string; token: string; signIn: string | null }
  | { type: "refused"; token: string; reason: string };

export interface LoginEvents {
  began(token: string): void;
  /** Nothing that the token brought may stay on screen. `mistyped` means that it never brought anything. */
  ended(mistyped: boolean): void;
}

const randomId = (): string => crypto.getRandomValues(new Uint32Array(4)).join("-");
/** Tells tokens apart, and is too short to stand for one. */
const markOf = (token: string): string => token.slice(-8);
const usedMarks = (): string[] => JSON.parse(localStorage.getItem(USED_KEY) ?? "[]") as string[];

function changeMarks(added: string[], removed?: string): void {
  const marks = new Set([...usedMarks().filter((mark) => mark !== removed), ...added]);
  localStorage.setItem(USED_KEY, JSON.stringify([...marks]));
}

function isCurrent(signIn: string | null): boolean {
  return signIn !== null && signIn === localStorage.getItem(SIGN_IN_KEY);
}

export class Login {
  /** Empty while nobody is signed in. */
  token = "";
  private readonly dialog = find("login", HTMLDialogElement);
  private readonly tabs = new BroadcastChannel(KEY); // Reaches only tabs of this origin.
  private asker: string | null = null; // Names this tab's request for a token, while that stands.
  private returning = returnFromProvider();

  constructor(private readonly events: LoginEvents) {
    const input = find("token", HTMLInputElement);
    find("login-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      const text = input.value.trim();
      input.value = "";
      this.accept(new URLSearchParams(text.split("#")[1]).get("token") ?? text); // A whole link will do.
    };
    find("sign-on", HTMLButtonElement).onclick = () => leaveForProvider().catch(this.failed.bind(this));
    this.dialog.oncancel = () => false;
    // Browsers close a dialog on a second Esc, whatever the page says.
    this.dialog.onclose = () => {
      if (!this.token) this.dialog.showModal();
    };
    this.tabs.onmessage = ({ data }: MessageEvent<TabMessage>) => {
      this.hear(data);
    };
    find("sign-out", HTMLButtonElement).onclick = () => {
      if (ADMITTED_KEY in sessionStorage && claimsOf(this.token).begun_by && !presentedScan(this.token))
        signOut(this.token).catch(this.failed.bind(this));
      for (const key of [SIGN_IN_KEY, USED_KEY]) localStorage.removeItem(key);
      this.end("");
    };
    addEventListener("storage", this.check.bind(this));
    document.addEventListener("visibilitychange", this.check.bind(this));
    setInterval(this.check.bind(this), CHECK_MS);
  }

  /** The token with which to list scans. A presentation's guest has none. */
  get lister(): Pick<Login, "token"> {
    const token = (): string => (presentedScan(this.token) ? "" : this.token);
    return {
      get token() {
        return token();
      },
    };
  }

  /** Names one token's time in this tab. It changes whenever access ends or passes to another token. */
  get visit(): string {
    const visit = sessionStorage.getItem(VISIT_KEY) ?? randomId();
    sessionStorage.setItem(VISIT_KEY, visit);
    return visit;
  }

  accept(token: string): void {
    if (sessionStorage.getItem(KEY) !== token) this.endVisit();
    const signIn = localStorage.getItem(SIGN_IN_KEY) ?? randomId();
    localStorage.setItem(SIGN_IN_KEY, signIn);
    sessionStorage.setItem(SIGN_IN_KEY, signIn);
    sessionStorage.setItem(KEY, token);
    [this.token, this.asker] = [token, null];
    if (token.length > MAX_TOKEN_LENGTH) {
      this.end("That is too long to be a token.");
      return;
    }
    changeMarks([markOf(token) + ON_TRIAL]);
    this.dialog.close();
    this.events.began(token);
  }

  /** Signs in as the provider says, as before a reload or as another tab lends, or else asks. `opener` is that tab's visit. */
  resume(opener: string | null): void {
    this.token = "";
    const token = sessionStorage.getItem(KEY);
    const lapse = this.lapse();
    if (this.returning) {
      this.returning.then(this.accept.bind(this), this.failed.bind(this));
      this.returning = null;
    } else if (token && lapse === null) {
      this.accept(token);
    } else if (token) {
      this.end(lapse ?? "");
    } else if (ENDED_KEY in sessionStorage) {
      this.prompt("");
    } else {
      this.tell({ type: "ask", asker: (this.asker = randomId()), opener });
      setTimeout(() => {
        if (!this.token) this.prompt("");
      }, ASK_OTHER_TABS_MS);
    }
  }

  /**
   * The cluster has taken the token. It may be out of reach when the token expires, so this computer's clock
   * decides too, unless the cluster has just shown that clock to be wrong.
   */
  admitted(): void {
    changeMarks([markOf(this.token)], markOf(this.token) + ON_TRIAL);
    const until = (claimsOf(this.token).exp ?? Infinity) * 1000;
    sessionStorage.setItem(ADMITTED_KEY, String(until > Date.now() ? until : Infinity));
  }

  /** The cluster does not take the token, so no tab may go on with it. */
  refused(reason: string): void {
    changeMarks([], markOf(this.token) + ON_TRIAL);
    this.tell({ type: "refused", token: this.token, reason });
    this.end(reason);
  }

  /** What to tell the reader, if the stored token no longer counts. */
  private lapse(): string | null {
    if (!isCurrent(sessionStorage.getItem(SIGN_IN_KEY))) return "";
    return Date.now() > Number(sessionStorage.getItem(ADMITTED_KEY) ?? Infinity)
      ? "The token has expired."
      : null;
  }

  private check(): void {
    const lapse = this.lapse();
    if (this.token && lapse !== null) this.end(lapse);
  }

  private hear(message: TabMessage): void {
    this.check();
    if (message.type === "refused") {
      if (message.token === this.token) this.end(message.reason);
    } else if (message.type === "offer") {
      if (message.asker === this.asker && isCurrent(message.signIn)) this.accept(message.token);
    } else if (this.token && this.lendsTo(message.opener)) {
      const signIn = sessionStorage.getItem(SIGN_IN_KEY);
      this.tell({ type: "offer", asker: message.asker, token: this.token, signIn });
    }
  }

  private lendsTo(opener: string | null): boolean {
    return opener === null
      ? usedMarks().every((mark) => mark.startsWith(markOf(this.token)))
      : opener === this.visit;
  }

  private end(reason: string): void {
    const guest = presentedScan(this.token) !== null && reason !== "";
    const mistyped = !guest && reason !== "" && !(ADMITTED_KEY in sessionStorage);
    this.token = "";
    this.endVisit();
    this.events.ended(mistyped);
    this.prompt(guest ? `This presentation is over. ${reason}` : reason);
  }

  private endVisit(): void {
    for (const key of [KEY, VISIT_KEY, ADMITTED_KEY]) sessionStorage.removeItem(key);
    sessionStorage.setItem(ENDED_KEY, "");
  }

  private prompt(reason: string): void {
    setText("login-reason", reason);
    if (!this.dialog.open) this.dialog.showModal();
    void isOffered().then((offered) => (find("sign-on-offer", HTMLElement).hidden = !offered));
  }

  private failed(error: unknown): void {
    if (!this.token) this.prompt(sentence(error as Error));
  }

  private tell(message: TabMessage): void {
    this.tabs.postMessage(message);
  }
}
