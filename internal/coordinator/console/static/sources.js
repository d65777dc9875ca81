// Which regions and branches carry the most of a selection.
import * as address from "./address.js";
import { el, fill, paged, set, shareFigure } from "./dom.js";
import { atBranch, grouped, hasAnswered, regionAmong, trafficFigure } from "./format.js";
import { bar } from "./ranking.js";
import { windowOf } from "./window.js";

const rowsAtFirst = 8;
const rowsPerPage = 50;

// groupLabel returns the label by which a fleet's branches are grouped: their region, any other, or else their name.
export function groupLabel({ labels }) {
  return regionAmong(Object.keys(labels)) ?? Object.keys(labels).sort()[0] ?? "name";
}

// answered is the traffic of the branches that answered, from the sources of any one label.
export const answered = (sources) => sources.reduce((sum, source) => sum + source.traffic, 0);

// sourceTable lists one label's values. Each links to the question, narrowed to those branches.
export function sourceTable(question, answer, label, shown = rowsAtFirst) {
  const sources = answer.sources[label];
  const [whole, times] = [answered(sources), windowOf(answer)];
  // The answer does not have the labels of a branch that answered with a lack, so it may be in any source.
  const lacks = (value) => answer.missing.some((m) => hasAnswered(m) && (label !== "name" || m.branch === value));
  const row = ({ value, missing, traffic }) => {
    const changes = { ...question, ...times, view: "top", key: "", where: [...question.where.filter((w) => !w.toLowerCase().startsWith(`${label.toLowerCase()}=`)), `${label}=${value}`] };
    const sum = BigInt(Math.round(traffic));
    const name = value ? set(el("a", value), { href: address.link(changes), onclick: (event) => address.follow(event, changes) }) : "(none)";
    return el("tr",
      el("td", name, missing > 0 && [" ", el("span.tag", label === "name" ? "missing" : `${grouped(missing)} missing`)]),
      el("td.plot", bar(sum, sum, sources[0].traffic)),
      el("td.number", trafficFigure(traffic, missing === 0 && !lacks(value), label === "name" ? atBranch(answer, value) : answer)),
      el("td.number", shareFigure(traffic, whole, answer.by, answer)));
  };
  const more = el("footer", el("button.quiet"));
  return [el("table.sources", paged(el("tbody"), more, sources, row, rowsPerPage, shown)), more];
}

// showSources fills a card with a tab for each label of the answer.
export function showSources(card, question, answer) {
  const labels = Object.keys(answer.sources ?? {}).sort((a, b) => Number(a === "name") - Number(b === "name"));
  card.hidden = labels.length === 0 || answer.items.length === 0;
  const body = el("div");
  const buttons = labels.map((label) => set(el("button.quiet", label === "name" ? "branch" : label), { value: label, onclick: () => show(label) }));
  function show(label) {
    for (const button of buttons) button.ariaPressed = String(button.value === label);
    fill(body, sourceTable(question, answer, label));
  }
  if (labels.length > 0) show(labels[0]);
  fill(card, el("header.tabs", el("h2", "Where it is"), buttons), body);
}
