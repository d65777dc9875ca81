// The ranked bars. Solid is what a key is known to have; hatched is what it may have.
import * as address from "./address.js";
import { arrowKeys, byId, el, fill, paged, percent, set, styled } from "./dom.js";
import { amount, grouped, safe, share, windowUsed, words } from "./format.js";
import { whyEmpty } from "./verdict.js";

const rowsPerPage = 200;
const keyTail = 16;

export function bar(lower, upper, scale) {
  const gap = upper === null ? null : BigInt(upper) - BigInt(lower);
  return el("div.bar",
    lower > 0 && styled(el("div.known"), { width: percent(lower, scale) }),
    gap === null ? el("div.possible.unbounded") : gap > 0n && styled(el("div.possible"), { width: percent(gap, scale) }));
}

// keyLink lets a long key lose its middle, since both ends of a URL tell more.
function keyLink(key, first) {
  const letters = [...key];
  const parts = [letters.slice(0, -keyTail), letters.slice(-keyTail)].map((part) => el("span", part.join("")));
  return set(el("a.key", parts), { href: address.link({ key }), title: safe(key), ariaLabel: safe(key), tabIndex: first ? 0 : -1 });
}

export function showRanking(question, answer) {
  const { by, items, unlisted_upper: rest } = answer;
  const exact = answer.status === "exact";
  fill(byId("ranking-title"), `Top ${grouped(answer.k)} by ${words(by)}`);
  fill(byId("ranking-scope"), [
    question.prefix ? `Keys under ${question.prefix}` : "All keys",
    question.where.join(", ") || "all branches",
    windowUsed(answer, question.since),
  ].join(" · "));

  // Unbounded bars need room in which to fade out.
  const scale = Math.max(...items.map((item) => Number(item.upper ?? 1.15 * item.lower)), Number(rest));
  const atMost = (upper) => el("td.number", upper === null ? el("span.soft", "unbounded") : amount(by, upper, "up"));
  const row = (item) => set(el("tr",
    el("td.number.soft", String(item.rank)),
    el("td.name", keyLink(item.key, item === items[0])),
    el("td.plot", bar(item.lower, item.upper, scale)),
    el("td.number", amount(by, item.lower, exact ? "nearest" : "down")),
    !exact && atMost(item.upper),
    el("td.number.soft.share", share(item.lower, answer.all_traffic)),
    !exact && el("td", item.certain ? el("span.soft", "certain") : el("span.tag", "unsure")),
  ), { onclick: (event) => address.follow(event, { key: item.key }) });

  const head = el("thead", el("tr",
    el("th.number", "#"), el("th", "Key"), el("th.plot"), el("th.number", exact ? "Total" : "At least"),
    !exact && el("th.number", "At most"), el("th.number.share", "Share"), !exact && el("th", `In top ${grouped(answer.k)}`)));
  const restBar = bar(0, rest, scale);
  restBar.classList.add("rest");
  const foot = rest !== "0" && el("tfoot", el("tr.soft",
    el("td"), el("td", "Any other key"), el("td.plot", restBar),
    exact ? el("td.number", `≤ ${amount(by, rest, "up")}`) : [el("td"), atMost(rest)], el("td.share"), !exact && el("td")));
  const body = paged(el("tbody"), byId("ranking-more"), items, row, rowsPerPage);
  if (items.length === 0) body.append(el("tr", set(el("td.empty", whyEmpty(question, answer)), { colSpan: 7 })));
  fill(byId("ranking"), head, body, foot);
}

arrowKeys(byId("ranking"), "a");
