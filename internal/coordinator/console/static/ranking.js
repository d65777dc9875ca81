// The ranked bars. Solid is what a key is known to have; hatched is what it may have.
import * as address from "./address.js";
import { change, earlierNote } from "./compare.js";
import { arrowKeys, byId, el, fill, paged, percent, set, shareFigure, styled } from "./dom.js";
import { figure, ofTop, percentage, unknown } from "./figure.js";
import { amount, grouped, hasAnswered, isUnproven, measure, ratios, safe, sentence, windowUsed, words } from "./format.js";
import { isEnough } from "./lead.js";
import { spaceTitle } from "./spaces.js";
import { whyEmpty } from "./verdict.js";
import { wasWidened, windowOf } from "./window.js";

const rowsPerPage = 200;
const keyTail = 16;

export function bar(lower, upper, scale) {
  const gap = upper === null ? null : BigInt(upper) - BigInt(lower);
  return el("div.bar",
    lower > 0 && styled(el("div.known"), { width: percent(lower, scale) }),
    gap === null ? set(el("div.possible.unbounded"), { title: "Nothing bounds what the missing branches add" }) : gap > 0n && styled(el("div.possible"), { width: percent(gap, scale) }));
}

// keyLink lets a long key lose its middle, since both ends of a URL tell more.
function keyLink(key, href, first) {
  const letters = [...key];
  const parts = [letters.slice(0, -keyTail), letters.slice(-keyTail)].map((part) => el("span", part.join("")));
  return set(el("a.key", parts), { href, title: safe(key), ariaLabel: safe(key), tabIndex: first ? 0 : -1 });
}

// ratioOf returns an item's ratio, or false. It explains one that is over the branches that answered.
function ratioOf(answer, item, field) {
  const f = ofTop.ratio(answer, item[field], item.answered?.[field]);
  if (f.kind === unknown) return false;
  return item[field] !== undefined && answer.missing.every(hasAnswered) ? percentage(f) : set(el("span", percentage(f)), { title: "Over the branches that answered" });
}

// figureColumns returns the columns after the key and its bar. A brief table keeps only the totals and the ratios, and no column that says the same in every row.
/** @returns {{title: string, of: Function, rest?: Function}[]} */
function figureColumns({ also }, answer, brief) {
  const { by, sort, before } = answer;
  const exact = answer.status === "exact";
  const answered = answer.answered?.branches > 0 && !isUnproven(answer) && answer.answered;
  const ranked = (item) => ofTop.ranked(answer, item);
  const saysMore = ({ lower, upper, among_answered }) => lower !== among_answered.lower || (upper ?? lower) !== lower;
  const bounds = !exact && !sort && (answered ? !brief && answer.items.some(saysMore) : !(brief && answer.unlisted_upper === null));
  const certainty = (item) => (item.certain ? soft("certain") : item.certain_among_answered ? soft("among answered") : el("span.tag", "unsure"));
  const soft = (text) => el("span.soft", text);
  // An upper bound holds only for what was counted.
  const atMost = (upper, sign = "") => (upper === null ? soft("unbounded") : ofTop.ranked(answer, { lower: "0", upper }).upper === null ? soft("unknown") : sign + amount(by, upper, "up"));
  const others = [...new Set(also)].filter((counter) => counter !== by);
  const asked = [by, ...others];
  const shown = ({ counters, field }) => counters.every((counter) => asked.includes(counter)) && (!brief || answer.items.some((item) => ratioOf(answer, item, field)));
  return [
    // Beside a lower bound it is rounded as that is, or the part could look larger than the whole.
    answered && !brief && { title: "Answered", of: (item) => figure(by, ofTop.answered(answer, item), bounds ? "down" : "nearest"), rest: () => atMost(answered.unlisted_upper, "≤ ") },
    answered && !brief && !sort && { title: "Share", of: (item) => shareFigure(ofTop.answered(answer, item), ofTop.traffic(answer)) },
    (!answered || brief) && !bounds && { title: sentence(sort ?? words(by)), of: (item) => figure(by, ranked(item)), rest: (upper) => atMost(upper, "≤ ") },
    bounds && { title: "At least", of: (item) => amount(by, item.lower, "down") },
    bounds && { title: "At most", of: (item) => atMost(item.upper), rest: atMost },
    // The rows of an incomplete answer may hold a missing branch's counts where its sum over all keys does not.
    !brief && exact && !sort && { title: "Share", of: (item) => shareFigure(ranked(item), ofTop.traffic(answer)) },
    sort && { title: "Now", of: (item) => figure(by, ofTop.count(answer, by, item.now)) },
    before && [{ title: "Before", of: (item) => figure(by, ofTop.earlier(answer, item)) }, { title: "Change", of: (item) => change(answer, item) }],
    !brief && others.map((counter) => ({ title: sentence(words(counter)), of: (item) => figure(counter, ofTop.count(answer, counter, item.also[counter])) })),
    ratios.filter(shown).map(({ title, field }) => ({ title, of: (item) => ratioOf(answer, item, field) || soft("unknown") })),
    (answered ? answer.items.some((item) => !item.certain_among_answered || !brief && item.certain) : bounds || sort && !exact) && { title: `In top ${grouped(answer.k)}`, of: certainty },
  ].flat().filter(Boolean);
}

// ratioNote explains the mark on some answers' ratios, or is empty.
export const ratioNote = (...answers) => (answers.some((a) => a.items.some((item) => item.answered?.before && !isUnproven(a) || ratios.some(({ field }) => ratioOf(a, item, field) instanceof Node)))
  ? " A ratio with ≈ is over the branches that answered." : "");

// isGroup reports whether an item stands for all the keys that start with its text.
const isGroup = ({ prefix = "", depth }, key) => depth > 0 && key.slice(prefix.length).split("/").length > depth;

// opening returns what a click on a row changes: it goes one level down in a group, in the same times, or opens a key or a path.
const opening = (question, times, key) => (isGroup(question, key) ? { ...times, prefix: key, depth: "1", key: "" } : { key });

// drawRanking fills a table. Each row links to the address with some changes, and with that row opened.
function drawRanking(table, more, question, answer, { brief = false, changes = {} }) {
  const { items } = answer;
  // With a branch missing, only the others' rises are known.
  const partial = answer.sort && answer.answered;
  const [rest, plotted] = [(partial || answer).unlisted_upper, (item) => (partial ? item.among_answered : item)];
  const [columns, times] = [figureColumns(question, answer, brief), windowOf(answer)];
  // A narrow screen has no room for the header, so each figure carries its column's title.
  const cell = ({ title }, content) => {
    const td = el("td.number.figure", content);
    if (content) td.dataset.title = title;
    return td;
  };
  // Unbounded bars need room in which to fade out.
  const scale = Math.max(...items.map(plotted).map((item) => Number(item.upper ?? 1.15 * item.lower)), Number(rest));
  const row = (item) => {
    const target = { ...changes, ...opening(question, times, item.key) };
    return set(el("tr",
      el("td.number.soft.rank", String(item.rank)),
      el("td.name", keyLink(item.key, address.link({ ...target, ...times }), item === items[0])),
      !brief && el("td.plot", bar(plotted(item).lower, plotted(item).upper, scale)),
      columns.map((column) => cell(column, column.of(item))),
    ), { onclick: (event) => address.follow(event, target) });
  };
  const body = paged(el("tbody"), more, items, row, rowsPerPage);
  if (items.length === 0) return fill(table, fill(body, el("tr", el("td.empty", whyEmpty(question, answer)))));

  const noun = question.group ? "path" : "key";
  const head = el("thead", el("tr", el("th.number", "#"), el("th.name", answer.of ? sentence(answer.of) : question.depth ? `Directory or ${noun}` : sentence(noun)), !brief && el("th.plot"), columns.map(({ title }) => el("th.number", title))));
  const restBar = bar(0, rest, scale);
  restBar.classList.add("rest");
  const foot = !brief && rest !== "0" && el("tfoot", el("tr.soft",
    el("td.rank"), el("td.name", question.depth ? "Any other" : `Any other ${noun}`), el("td.plot", restBar), columns.map((column) => cell(column, column.rest?.(rest)))));
  return fill(table, head, body, foot);
}

// rankingTable returns a brief table for the overview.
export function rankingTable(question, answer, changes) {
  const table = el("table.ranking.brief");
  arrowKeys(table, "a");
  return drawRanking(table, el("footer", el("button")), question, answer, { brief: true, changes: { ...changes, ...windowOf(answer) } });
}

export function showRanking(question, answer) {
  fill(byId("ranking-title"), `Top ${grouped(answer.k)}${answer.of ? ` ${spaceTitle(answer.of).toLowerCase()}` : ""} by ${words(measure(answer))}`);
  fill(byId("ranking-scope"), [
    question.prefix ? `Keys under ${question.prefix}` : "All keys",
    question.contains.length > 0 && `containing ${question.contains.join(" and ")}`,
    question.exclude.length > 0 && `without ${question.exclude.join(" or ")}`,
    question.suffix.length > 0 && `ending in ${question.suffix.join(" or ")}`,
    question.group && "by path",
    question.depth && `grouped at depth ${question.depth}`,
    question.where.join(", ") || "all branches",
    windowUsed(answer, question),
    wasWidened(question, answer) && "widened to times that branches still keep",
  ].filter(Boolean).join(" · "), answer.before && [el("br"), earlierNote(answer)]);
  set(byId("up"), { hidden: !question.depth || !question.prefix, onclick: () => address.go({ prefix: question.prefix.replace(/[^/]*\/?$/, "") }) });
  byId("ranking").classList.toggle("enough", isEnough(answer, answer.branches));
  drawRanking(byId("ranking"), byId("ranking-more"), question, answer, {});
}

arrowKeys(byId("ranking"), "a");
