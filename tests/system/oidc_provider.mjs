// npm's oidc-provider on loopback, over TLS, with its own pages. Any password is right, and the login
// `ann+lab+ward` is ann, in two groups. It prints its issuer. Each line of input is a redirect URI, for which
// it starts afresh with a new key, and then prints a line.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createInterface } from "node:readline";

const [modules, tls, client_id, client_secret] = process.argv.slice(2);
console.info = console.warn;
const { default: Provider } = await import(`${modules}/oidc-provider/lib/index.js`);

let handle;
const identity = { cert: readFileSync(`${tls}/server.pem`), key: readFileSync(`${tls}/server-key.pem`) };
const server = createServer(identity, (request, response) => {
  response.setHeader("Content-Security-Policy", "default-src 'self' 'unsafe-inline'"); // Its pages name a font's site.
  handle(request, response);
});
await once(server.listen(0, "127.0.0.1"), "listening");
const issuer = `https://localhost:${server.address().port}`;
console.log(issuer);

for await (const redirect of createInterface(process.stdin)) {
  const key = generateKeyPairSync("ec", { namedCurve: "P-256" }).privateKey.export({ format: "jwk" });
  const client = {
    redirect_uris: [redirect],
    grant_types: ["authorization_code", "urn:ietf:params:oauth:grant-type:device_code"],
    id_token_signed_response_alg: "ES256",
  };
  handle = new Provider(issuer, {
    clients: [
      { ...client, client_id, client_secret },
      { ...client, client_id: "public", token_endpoint_auth_method: "none" },
    ],
    jwks: { keys: [{ ...key, kid: randomUUID() }] },
    cookies: { keys: ["for tests"] },
    pkce: { required: () => true },
    features: { deviceFlow: { enabled: true } },
    claims: { openid: ["sub"], profile: ["preferred_username", "groups"] },
    findAccount: (_, sub) => {
      const [preferred_username, ...groups] = sub.split("+");
      return { accountId: sub, claims: () => ({ sub, preferred_username, groups }) };
    },
  }).callback();
  console.log("ready");
}
process.exit();
