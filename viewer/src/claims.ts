// What a token says of itself. Only the cluster can tell whether that is true.

interface Claims {
  jti?: string;
  sub?: string;
  exp?: number;
  begun_by?: string;
  prefix?: string;
  link?: number;
}

/** Text that is no JSON Web Token has none. */
export function claimsOf(token: string): Claims {
  try {
    const bytes = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const text = new TextDecoder().decode(Uint8Array.from(bytes, (each) => each.charCodeAt(0)));
    return { ...(JSON.parse(text) as object) };
  } catch {
    return {};
  }
}

/** If the token is a presentation's, a link to its scan. */
export function presentedScan(token: string): URLSearchParams | null {
  const { jti, prefix = "", link } = claimsOf(token);
  return String(jti).startsWith("p-") ? new URLSearchParams({ scan: prefix, version: String(link) }) : null;
}
