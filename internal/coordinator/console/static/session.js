// Signing in and out through the company's provider. The coordinator keeps the session in a cookie.
import { byId, fill } from "./dom.js";

// offerSignIn shows the buttons, if the coordinator has a provider.
export async function offerSignIn() {
  const reply = await fetch("auth/session").catch(() => null);
  if (reply?.status !== 200) return;
  const { name } = await reply.json();
  byId("sign-in").hidden = false;
  byId("sign-in").onclick = () => {
    sessionStorage.removeItem("token");
    location.assign(`auth/sign-in${location.search}`);
  };
  fill(byId("sign-out"), `Sign out ${name}`).hidden = !name;
  byId("sign-out").onclick = async () => {
    await fetch("auth/sign-out", { method: "POST" });
    location.reload();
  };
}
