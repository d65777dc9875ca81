// The key spaces, which count the same requests by something other than their objects.
import * as address from "./address.js";
import { el, set } from "./dom.js";
import { windowOf } from "./window.js";

const titles = { "": "Objects", status: "Statuses", type: "Types", origin: "Origins", client: "Clients", agent: "Agents" };

export const spaceTitle = (of = "") => (Object.hasOwn(titles, of) ? titles[of] : of);

// serverErrors is the question about the paths that fail, or false in a fleet that does not count them.
export const serverErrors = ({ counters, spaces = [] }) => spaces.includes("status") && counters.includes("errors_5xx") && { of: "status", by: "errors_5xx", prefix: "5" };

// A prefix or a filter speaks of one space's keys, and means nothing in another.
const anyKey = { prefix: "", depth: "", group: "", contains: [], exclude: [], suffix: [], key: "" };

// spaceLinks lead from an answer to the same branches and window in each other space.
export function spaceLinks(fleet, question, answer) {
  // These keys go on with a host, so their first part is a level of its own.
  const start = (of) => ({ of, depth: ["status", "origin", "client"].includes(of) ? "1" : "" });
  const link = (text, target) => {
    const changes = { ...anyKey, ...windowOf(answer), ...target };
    return [" ", set(el("a", text), { href: address.link(changes), onclick: (event) => address.follow(event, changes) })];
  };
  const errors = serverErrors(fleet);
  return fleet.spaces?.length > 0 && ["The same branches and times by",
    ["", ...fleet.spaces].filter((of) => of !== question.of).map((of) => link(spaceTitle(of).toLowerCase(), start(of))),
    errors && question.prefix !== errors.prefix && link("server errors", errors)];
}
