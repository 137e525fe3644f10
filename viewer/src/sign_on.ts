// Single sign-on. The page leaves for the provider, and comes back with a code in its address. What it needs to
// redeem that code waits in this tab's session storage, so a code that another person fetched is of no use here.

import { signOn, type Attempt } from "./api";

const KEY = "microtome-attempt";
const SIGNED_OUT_KEY = "microtome-signed-out"; // In local storage, until the provider has asked who is there.

const home = (): string => new URL(".", location.href).href;

export const isOffered = (): Promise<boolean> =>
  signOn<{ offered: boolean }>({}).then(
    ({ offered }) => offered,
    () => false,
  );

/** Otherwise the provider would let the next person at this computer in as the last one. */
export function askAgainWhoIsThere(): void {
  localStorage.setItem(SIGNED_OUT_KEY, "");
}

export async function leaveForProvider(): Promise<void> {
  const attempt = await signOn<Attempt>({ redirect_uri: home() });
  sessionStorage.setItem(KEY, JSON.stringify({ ...attempt, view: location.hash }));
  location.assign(attempt.url + (SIGNED_OUT_KEY in localStorage ? "&prompt=login" : ""));
}

/** If the address holds the provider's answer, puts the reader's view back there and gives the session's token. */
export function returnFromProvider(): Promise<string> | null {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return null;
  const attempt = JSON.parse(sessionStorage.getItem(KEY) ?? "null") as (Attempt & { view: string }) | null;
  sessionStorage.removeItem(KEY);
  history.replaceState(null, "", home() + (attempt?.view ?? ""));
  if (attempt?.state !== answer.get("state"))
    return Promise.reject(new Error("that sign-in did not begin in this tab"));
  const code = answer.get("code");
  if (code === null) return Promise.reject(new Error(`the provider answered "${answer.get("error") ?? ""}"`));
  return signOn<{ token: string }>({ code, verifier: attempt.verifier, redirect_uri: home() }).then(
    ({ token }) => {
      localStorage.removeItem(SIGNED_OUT_KEY);
      return token;
    },
  );
}
