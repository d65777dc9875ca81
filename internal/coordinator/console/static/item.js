// The drawer that shows where the counts of one key, or of one path, come from.
import * as address from "./address.js";
import { get, watched } from "./api.js";
import { historySection } from "./chart.js";
import { banner, byId, caveat, el, fill, paged, set, shareFigure, tally } from "./dom.js";
import { figure, ofItem, ofTop, percentage, plus } from "./figure.js";
import { asOf, counted, hasAnswered, hasLoss, ratios, regionAmong, sentence, takenAt, windowUsed, words } from "./format.js";
import { bar } from "./ranking.js";
import { incomplete, sumsLead } from "./lead.js";
import { coverageNotes, lackNotes, unverifiedNote, whoIsMissing } from "./verdict.js";
import { windowOf } from "./window.js";

const dialog = byId("item");
const rowsPerPage = 8;

byId("item-close").onclick = () => dialog.close();
// A click on the backdrop is a click on the dialog, to the left of its box.
dialog.onclick = (event) => event.target === dialog && event.offsetX < 0 && dialog.close();
dialog.onclose = () => !dialog.open && address.read().key && address.closeKey();

export const closeItem = () => dialog.close();

// showItem looks up a row of the list that asking has asked for, in the same branches and window.
export async function showItem(fleet, key, question, asking, signal) {
  fill(byId("item-key"), key);
  fill(byId("item-body"), banner("waiting", "Asking", "Waiting for the branches…"));
  if (!dialog.open) dialog.showModal();
  const late = (error) => fill(byId("item-body"), banner("problem", "No answer yet", error.message));
  try {
    // Only the list's answer tells which window it has.
    const list = await asking.answer;
    if (signal.aborted) return;
    const answer = await watched("item", { key, group: question.group, also: question.by, ...asking.scope }, signal, late);
    fill(byId("item-key"), answer.key);
    fill(byId("item-body"), describe(answer, list, question, fleet, signal));
  } catch (error) {
    if (!signal.aborted) fill(byId("item-body"), banner("problem", "No answer", error.message));
  }
}

// keysOfPath says what a path's totals add up, and leads to those keys.
function keysOfPath(answer) {
  // A key that starts with a question mark is a path by itself.
  if (!answer.by_path || answer.key.startsWith("?")) return false;
  const changes = { ...windowOf(answer), prefix: `${answer.key}?`, depth: "", group: "", contains: [], exclude: [], suffix: [], sort: "", key: "" };
  return el("p.note", "This adds up the path with any query or none. ",
    set(el("a", "List its keys"), { href: address.link(changes), onclick: (event) => address.follow(event, changes) }));
}

// rowNote explains why the row has another figure. A lookup takes snapshots of its own.
function rowNote(answer, list) {
  const row = list?.items.find((item) => item.key === answer.key);
  const listed = row && (row.now ?? row.among_answered ?? row);
  return Boolean(listed) && listed.lower !== answer.lower[list.by] && el("p.note",
    `The list has ${figure(list.by, ofTop.count(list, list.by, listed))}, ${asOf(takenAt(list))}. These figures are from newer snapshots.`);
}

const total = (counter, answer) => figure(counter, ofItem.count(answer, counter));

// showBarePath completes a list of one path's keys. Their prefix ends in the question mark, which leaves out the key that has no query.
export async function showBarePath({ prefix, by }, scope, signal) {
  const key = /^([^?]+)\?$/.exec(prefix)?.[1];
  const line = set(byId("bare-path"), { hidden: !key });
  if (!key) return;
  const link = set(el("a", key), { href: address.link({ key }), onclick: (event) => address.follow(event, { key }) });
  const show = (text) => signal.aborted || fill(line, "Beside these, ", link, " without a query: ", el("strong", text));
  show("…");
  try {
    show(total(by, await get("item", { key, also: by, ...scope }, signal)));
  } catch (error) {
    show(`unknown. ${error.message}`);
  }
}

function describe(answer, list, question, { counters }, signal) {
  const { holders, missing } = answer;
  const exact = answer.status === "exact";
  const covered = new Set([...Object.keys(answer.snapshots), ...missing.map((m) => m.branch)]).size;
  const labels = [...new Set(holders.flatMap((h) => Object.keys(h.labels ?? {})))].filter((label) => label !== "name").sort();
  const group = regionAmong(labels) ?? labels[0];
  const groupOf = (h) => h.labels?.[group] || "(none)";
  return [
    el("p.note", `Counted at ${exact && !hasLoss(answer) ? "" : "≥ "}${counted(holders.length, "branch", "branches")} · ${windowUsed(answer, question)}`),
    keysOfPath(answer),
    exact
      ? banner("exact", "Exact", `Summed over ${counted(covered, "branch", "branches")}, ${asOf(takenAt(answer))}.`)
      : incomplete(answer, covered, sumsLead(answer, covered),
        missing.length > 0 && `${whoIsMissing(missing, covered)} ${missing.some(hasAnswered) ? "Some of their" : "Their"} counts are left out, so the true totals may be higher.`,
        lackNotes(missing), unverifiedNote(answer.unverified)),
    caveat(coverageNotes(answer, covered)),
    el("div.tallies",
      counters.map((counter) => tally(sentence(words(counter)), total(counter, answer))),
      ratios.map(({ title, field }) => answer[field] !== undefined && tally(title, percentage(ofItem.ratio(answer, answer[field]))))),
    rowNote(answer, list),
    historySection({ key: answer.key, group: question.group }, question, signal, { first: "hour" }),
    group && breakdown(group, answer, true, question.by, groupOf, (members) => counted(members.length, "branch", "branches")),
    holders.length > 0 && breakdown("branch", answer, false, question.by, (h) => h.branch, ([h]) => group && groupOf(h)),
  ];
}

// breakdown ranks the sums of the holders that share a name. A group may also have branches that are no holders.
function breakdown(heading, answer, isGroup, by, nameOf, remark) {
  const sumOf = (members) => members.map((h) => ofItem.holder(answer, h, by)).concat(isGroup ? ofItem.rest(answer, by) : []).reduce(plus);
  const sources = [...Map.groupBy(answer.holders, nameOf)].map(([name, members]) => ({ name, members, sum: sumOf(members) }))
    .sort((a, b) => Number(BigInt(b.sum.value) - BigInt(a.sum.value)));
  const row = ({ name, members, sum }) => el("tr",
    el("td", name), el("td.soft", remark(members)), el("td.plot", bar(sum.value, sum.value, sources[0].sum.value)),
    el("td.number", figure(by, sum)), el("td.number", shareFigure(sum, ofItem.count(answer, by))));
  const more = el("footer", el("button.quiet"));
  return el("section", el("h3", `${sentence(words(by))} by ${heading}`), el("table", paged(el("tbody"), more, sources, row, 100, rowsPerPage)), more);
}
