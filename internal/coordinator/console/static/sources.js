// Which regions and branches carry the most of a selection.
import * as address from "./address.js";
import { el, fill, paged, set, shareFigure } from "./dom.js";
import { ofTop, trafficFigure } from "./figure.js";
import { grouped, regionAmong } from "./format.js";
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
  const [whole, times] = [ofTop.traffic(answer), windowOf(answer)];
  const row = (source) => {
    const { value, missing, traffic } = source;
    const changes = { ...question, ...times, view: "top", key: "", where: [...question.where.filter((w) => !w.toLowerCase().startsWith(`${label.toLowerCase()}=`)), `${label}=${value}`] };
    const [sum, part] = [BigInt(Math.round(traffic)), ofTop.source(answer, label, source)];
    const name = value ? set(el("a", value), { href: address.link(changes), onclick: (event) => address.follow(event, changes) }) : "(none)";
    return el("tr",
      el("td", name, missing > 0 && [" ", el("span.tag", label === "name" ? "missing" : `${grouped(missing)} missing`)]),
      el("td.plot", bar(sum, sum, sources[0].traffic)),
      el("td.number", trafficFigure(answer.by, part)),
      el("td.number", shareFigure(part, whole)));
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
