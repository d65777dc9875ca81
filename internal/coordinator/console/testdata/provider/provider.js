// Runs a certified OpenID Connect provider on a free port, and prints its issuer.
// Its own sign-in page takes any password. The argument is the client's redirect URL.
import { createServer } from "node:http";
import Provider from "oidc-provider";

const people = {
  maria: { email: "maria@example.com", email_verified: true, groups: ["staff", "cache-operators"] },
  noor: { email: "noor@example.com", email_verified: true, groups: [] },
  guest: { email: "guest@example.com", email_verified: true, groups: ["staff"] },
  mallory: { email: "noor@example.com", email_verified: false, groups: ["noor@example.com"] },
};

const server = createServer().listen(0, "127.0.0.1", () => {
  const issuer = `http://localhost:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [{ client_id: "treetop", client_secret: "sesame", redirect_uris: [process.argv[2]] }],
    claims: { email: ["email", "email_verified"], profile: ["groups"] },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...people[sub] }) }),
    pkce: { required: () => true },
  });
  // Its pages name a font on the internet, which a test must not fetch.
  provider.use(async (context, next) => {
    await next();
    context.set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'");
    if (typeof context.body === "string") context.body = context.body.replace(/@import url\([^)]*\);/, "");
  });
  server.on("request", provider.callback());
  console.log(`issuer ${issuer}`);
});
// The test's end closes this, however it comes.
process.stdin.on("end", () => process.exit()).resume();
