// Starts the page, and shows whichever view the address names.
import * as address from "./address.js";
import { askForToken, keepFresh, peek, poll, Unanswered } from "./api.js";
import { byId, fill, set } from "./dom.js";
import { leaveFleet, showFleet } from "./fleet.js";
import { showOverview } from "./overview.js";
import { showReport } from "./report.js";
import { offerSignIn } from "./session.js";
import { leaveTop, showTop } from "./top.js";
import { fleetTimes } from "./window.js";

// How soon a page that has not started tries its coordinator again.
const retryMillis = 3000;
// How often an open page learns of a change to the fleet's settings, such as its zone.
const renewMillis = 15_000;

function setTheme(theme) {
  if (theme) document.documentElement.dataset.theme = theme;
  const dark = theme ? theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  const other = dark ? "light" : "dark";
  fill(byId("theme"), dark ? "Light" : "Dark").onclick = () => {
    localStorage.setItem("theme", other);
    setTheme(other);
  };
  byId("theme").ariaLabel = `Switch to the ${other} theme`;
}

let fleet;
let leave = new AbortController();

const report = (error) => (fill(byId("problem"), error.message).hidden = false);

function takeTimes({ hour_seconds, step_seconds, zone, earlier_zones }) {
  for (const target of [fleet, fleetTimes]) set(target, { hour_seconds, step_seconds, zone, earlier_zones });
}

async function show() {
  leave.abort();
  const { signal } = (leave = new AbortController());
  const state = address.read();
  const view = address.viewOf(state);
  if (view !== "top") leaveTop();
  if (view !== "fleet") leaveFleet();
  if (byId(`${view}-view`).hidden) scrollTo(0, 0);
  if (fleet) byId("problem").hidden = true;
  for (const name of ["overview", "top", "fleet", "report"]) {
    byId(`${name}-view`).hidden = name !== view || !fleet;
    byId(`to-${name}`).ariaCurrent = name === view ? "page" : null;
  }
  const isNew = !fleet;
  try {
    fleet ??= await poll("fleet", signal, report);
    byId("problem").hidden = true;
  } catch (error) {
    if (!signal.aborted) report(error);
    if (error instanceof Unanswered) setTimeout(() => signal.aborted || show(), retryMillis);
    return;
  }
  if (signal.aborted) return;
  takeTimes(fleet);
  // The views report a coordinator that does not answer.
  keepFresh(signal, renewMillis, ({ first }) => first && isNew || peek("fleet", signal).then(takeTimes, () => {}));
  byId(`${view}-view`).hidden = false;
  if (view === "fleet") showFleet(fleet, state, signal);
  else if (view === "overview") showOverview(fleet, state, signal);
  else if (view === "report") showReport(state, signal);
  else showTop(fleet, state, signal);
}

for (const view of ["overview", "top", "fleet", "report"]) byId(`to-${view}`).onclick = (event) => address.follow(event, { view, key: "" });
byId("token-open").onclick = async () => (await askForToken()) && show();
addEventListener("popstate", show);
// The Back button may bring a page out of the browser's memory, just as it was left.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  leaveTop();
  leaveFleet();
  show();
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || document.activeElement.matches("input, select") || document.querySelector("dialog[open]")) return;
  event.preventDefault();
  const field = document.querySelector("main > section:not([hidden]) [aria-keyshortcuts]");
  if (field instanceof HTMLInputElement) field.select();
});
setTheme(localStorage.getItem("theme"));
offerSignIn();
show();
