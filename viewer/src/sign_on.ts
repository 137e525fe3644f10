// Single sign-on. The page leaves for the provider, and comes back with a code in its address. What it needs to
// redeem that code waits in this tab's session storage, so a code that another person fetched is of no use here.

/** A sign-on that has begun. */
interface Attempt {
  url: string;
  state: string;
  verifier: string;
}

const KEY = "microtome-attempt";
const SIGNED_OUT_KEY = "microtome-signed-out"; // In local storage, until the provider has asked who is there.

const home = (): string => new URL(".", location.href).href;

/** Unlike the errors of scans, the gateway's own words are shown, since it may be the provider that fails. */
async function post<T>(path: string, form: Record<string, string>, token = ""): Promise<T> {
  const headers: HeadersInit = token ? { Authorization: `Bearer ${token}` } : {};
  const request = { method: "POST", headers, body: new URLSearchParams(form), keepalive: true };
  const answer = await fetch(path, request)
    .then((response) => response.json() as Promise<T & { message?: string }>)
    .catch(() => Promise.reject(new Error("the gateway cannot be reached")));
  if (answer.message !== undefined) throw new Error(answer.message);
  return answer;
}

const signOn = <T>(form: Record<string, string>): Promise<T> => post<T>("v1/sign-on", form);

export const isOffered = (): Promise<boolean> =>
  signOn<{ offered: boolean }>({}).then(
    ({ offered }) => offered,
    () => false,
  );

/** The provider must then ask who is there, or it would let the next person at this computer in as the last. */
export function signOut(token: string): Promise<unknown> {
  localStorage.setItem(SIGNED_OUT_KEY, "");
  return post("v1/sign-out", {}, token);
}

export async function leaveForProvider(): Promise<void> {
  const attempt = await signOn<Attempt>({ step: "begin", redirect_uri: home() });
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
  return signOn<{ token: string }>({
    step: "finish",
    code,
    verifier: attempt.verifier,
    redirect_uri: home(),
  }).then(({ token }) => {
    localStorage.removeItem(SIGNED_OUT_KEY);
    return token;
  });
}
