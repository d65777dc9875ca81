// The fleet: every branch in a cell, grouped by a label, above a list that puts trouble first.
import * as address from "./address.js";
import { get, keepFresh, poll } from "./api.js";
import { arrowKeys, banner, byId, caveat, el, fill, option, paged, refill, set, styled, tally } from "./dom.js";
import { ageOf, asOf, counted, grouped, isOffAndClosed, rate, safe, regionAmong, takenAt, windowUsed } from "./format.js";
import { splitWhere } from "./terms.js";
import { trafficScales } from "./traffic.js";
import { incomplete, sumsLead } from "./lead.js";
import { coverageNotes, lackNotes, unverifiedNote, whoIsMissing } from "./verdict.js";

const refreshMillis = 10_000;
// Traffic is asked of every branch, and only while the fleet is coloured by it.
const trafficMillis = 60_000;
const rowsPerPage = 50;
// A group of more cells than this takes the whole width of the map.
const largeGroup = 150;
// The map is to be taken in at a glance. In a larger fleet a cell stands for several branches.
const mostCells = 2500;
const mostGroups = 250;

// noLabel stands in the address for a map without groups.
const noLabel = "(none)";

const conditions = ["down", "behind", "warned", "up", "closed"];
const stateOf = (b) => (isOffAndClosed(b) ? "closed" : b.state);
const condition = (b) => (b.state === "up" && b.warnings?.length ? "warned" : stateOf(b));
const kbps = (b) => b.measured_kbps || b.kbps;

// Each scale shades from 0 to 1, and the worse link is the stronger colour.
const linkScales = {
  rate: { of: kbps, text: rate, stops: [2000, 1000, 512, 256, 128], shade: (v) => Math.log(2000 / v) / Math.log(2000 / 128) },
  rtt: { of: (b) => b.rtt_ms, text: (v) => `${v} ms`, stops: [200, 300, 400, 500, 600], shade: (v) => (v - 200) / 400 },
};

const group = byId("fleet-group");
const colour = byId("fleet-colour");
const filter = byId("fleet-filter");
let branches = [];
let knownLabels = {};
const period = byId("fleet-period");
// traffic has each branch's by name, and figures has the scales of that.
let traffic = new Map();
let figures = {};
let trafficIsExact = false;
const scaleInUse = () => linkScales[colour.value] ?? figures[colour.value];

// leaveFleet forgets the branches. On a return they would pass for the present state of the fleet.
export function leaveFleet() {
  branches = [];
  for (const id of ["tallies", "legend", "map", "branches"]) fill(byId(id));
  fill(byId("list-title"), "Waiting for the coordinator…");
  byId("branches-more").hidden = true;
}

export function showFleet(fleet, state, signal) {
  document.title = "Fleet · Treetop";
  knownLabels = fleet.labels;
  const labels = Object.keys(fleet.labels).filter((label) => label !== "name");
  if (group.length === 0) fill(group, labels.map((label) => option(label)), option("", "Nothing"));
  group.value = state.label === noLabel ? "" : labels.find((label) => label === state.label) ?? regionAmong(labels) ?? labels[0] ?? "";
  filter.value = state.filter;
  setTraffic(fleet);
  if (byId("fleet-figures").children.length === 0) fill(byId("fleet-figures"), Object.entries(figures).map(([value, { title }]) => option(value, title)));
  for (const [select, value] of [[colour, state.colour], [period, state.period]]) select.selectedIndex = Math.max(0, [...select.options].findIndex((o) => o.value === value));
  period.parentElement.hidden = !figures[colour.value];
  if (branches.length > 0) draw();
  else leaveFleet();
  let following;
  const followAnew = () => {
    following?.abort();
    following = new AbortController();
    trafficIsExact = false;
    followTraffic(fleet, AbortSignal.any([signal, following.signal]));
  };
  if (figures[colour.value]) followAnew();
  else fill(byId("fleet-notes"));
  keepFresh(signal, refreshMillis, async ({ slept }) => {
    if (slept) showOutdated(new Error("Asking the coordinator again."));
    try {
      const list = await poll("branches", signal, showOutdated);
      ({ branches } = list);
      fill(byId("problem"), unverifiedNote(list.unverified)).hidden = !list.unverified;
      if (trafficIsExact && countOut(branches) > 0) followAnew();
      draw();
    } catch (error) {
      if (!signal.aborted) showOutdated(error);
      return false;
    }
  });
}

function setTraffic({ counters }, answer) {
  trafficIsExact = answer?.status === "exact";
  traffic = new Map(answer?.groups.map((g) => [g.name, g]));
  figures = trafficScales(counters, answer, (b) => traffic.get(b.name));
}

function followTraffic(fleet, signal) {
  const notes = byId("fleet-notes");
  if ("fromElsewhere" in document.body.dataset) {
    const waiting = banner("waiting", "Shared link", "This link came from another site. Traffic is asked of every branch.");
    waiting.append(set(el("button.primary", "Show the traffic"), { onclick: period.onchange }));
    fill(notes, waiting);
    return;
  }
  fill(notes, banner("waiting", "Asking", "Waiting for the branches…"));
  keepFresh(signal, trafficMillis, async () => {
    try {
      const question = { last: period.value };
      const answer = await get("traffic", question, signal);
      const all = answer.total.branches;
      setTraffic(fleet, answer);
      fill(notes,
        answer.status === "exact"
          ? banner("exact", "Exact", `Traffic ${windowUsed(answer, question)}, ${asOf(takenAt(answer))}.`)
          : incomplete(answer, all, sumsLead(answer, all), `Traffic ${windowUsed(answer, question)}. `, whoIsMissing(answer.missing, all, new Date()), lackNotes(answer.missing), unverifiedNote(answer.unverified)),
        caveat(coverageNotes(answer, all)),
        figures.link_share && el("p.note", "A download may count only when it ends, so a low share of a link does not prove it idle."));
    } catch (error) {
      if (signal.aborted) return;
      setTraffic(fleet);
      fill(notes, banner("problem", "No answer", error.message));
    }
    if (branches.length > 0) draw();
  });
}

function draw() {
  drawTallies();
  drawMap();
  drawList(true);
}

function showOutdated(error) {
  fill(byId("problem"), `${error.message} What is shown may be out of date.`).hidden = false;
  // The times since the last contacts go on growing.
  if (branches.length > 0) drawList(true);
}

function drawTallies() {
  const count = (label, kind, test) => {
    const n = branches.filter(test).length;
    return tally(label, grouped(n), n > 0 && kind);
  };
  fill(byId("tallies"),
    tally("Branches", grouped(branches.length)),
    count("Up", "up", (b) => b.state === "up"),
    count("Down", "down", (b) => stateOf(b) === "down"),
    branches.some((b) => b.closed) && count("Closed", "", (b) => b.closed),
    count("Behind", "behind", (b) => b.state === "behind"),
    count("With warnings", "warned", (b) => b.warnings?.length));
}

// worstFirst puts last the branches of which a scale knows nothing.
const worstFirst = (scale) => {
  const shade = (b) => (scale.of(b) === undefined ? -Number.MAX_VALUE : scale.shade(scale.of(b)));
  return (a, b) => shade(b) - shade(a);
};

const shaded = (scale, value) => value === undefined ? el("span.cell.unknown") : styled(el("span.cell.shaded"), { "--shade": Math.max(0, Math.min(1, scale.shade(value))) });

// cellsOf divides a group into lists of at most size. A list never mixes conditions, so one branch in trouble still shows.
function cellsOf(members, size, scale) {
  if (size === 1) return members.map((b) => [b]);
  const alike = Map.groupBy(scale ? members.toSorted(worstFirst(scale)) : members, condition);
  return conditions.map((c) => alike.get(c) ?? [])
    .flatMap((list) => Array.from({ length: Math.ceil(list.length / size) }, (_, i) => list.slice(i * size, (i + 1) * size)));
}

const figureOf = (scale, b) => (traffic.has(b.name) ? scale.cell(traffic.get(b.name)) : "unknown");

// topKeysOf leads to a branch's top keys, in the counter and the window that explain its colour.
function topKeysOf(b) {
  const by = figures[colour.value]?.by;
  return address.afresh({ view: "top", where: [`name=${b.name}`], ...(by && { by, last: period.value }) });
}

const countOut = (members) => members.filter((b) => b.state !== "up" && !isOffAndClosed(b)).length;

function drawMap() {
  const scale = scaleInUse();
  const size = Math.ceil(branches.length / mostCells);
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  const all = [...Map.groupBy(branches, (b) => b.labels?.[group.value] ?? "")].map(([value, members]) => ({ value, members, out: countOut(members) }));
  const groups = all.sort((a, b) => b.out - a.out).slice(0, mostGroups).sort((a, b) => byName(a.value, b.value));
  const entry = (cell, text) => el("span", cell, text);
  fill(byId("legend"),
    scale ? scale.stops.map((v) => entry(shaded(scale, v), scale.text(v))) : [entry(el("span.cell"), "up"), entry(el("span.cell.warned"), "warning")],
    scale?.cell && entry(el("span.cell.unknown"), "unknown"),
    entry(el("span.cell.behind"), "behind"), entry(el("span.cell.down"), "down"), branches.some(isOffAndClosed) && entry(el("span.cell.closed"), "closed"),
    size > 1 && el("span", `A cell is up to ${size} branches that are alike.`),
    all.length > groups.length && el("span", `Of ${grouped(all.length)} groups, these ${groups.length} have the most branches out.`));

  const cell = ([b, ...others]) => set(scale && b.state === "up" ? shaded(scale, scale.of(b)) : el(`span.cell.${condition(b)}`), {
    title: safe([b, ...others].map((m) => `${m.name}: ${stateOf(m)}${m.closed && !isOffAndClosed(m) ? " but closed" : ""}, ${rate(kbps(m))}, ${m.rtt_ms.toFixed(0)} ms${scale?.cell ? `, ${figureOf(scale, m)}` : ""}`).join("; ")),
    onclick(event) {
      if (!scale?.by || others.length > 0) return;
      event.stopPropagation();
      address.go(topKeysOf(b));
    },
  });
  const map = byId("map");
  const focused = [...map.children].indexOf(document.activeElement);
  fill(map, groups.map(({ value, members, out }, i) => {
    const term = group.value && `${group.value}=${value}`;
    const name = value || (group.value ? "(none)" : "All");
    const caption = el("span.caption", el("span", name), out > 0 && el("span.trouble", `${grouped(out)} of ${grouped(members.length)} out`));
    const cells = cellsOf(members, size, scale);
    return set(el(cells.length > largeGroup ? "button.large" : "button", caption, el("span.cells", cells.map(cell))), {
      value: term,
      tabIndex: i === 0 ? 0 : -1,
      ariaLabel: safe(`${name}: ${members.length - out} of ${members.length} up`),
      onclick() {
        filter.value = filter.value === term ? "" : term;
        filter.oninput();
        byId("branches").closest(".card").scrollIntoView({ block: "nearest" });
      },
    });
  }));
  markChosenGroup();
  map.children[focused]?.focus({ preventScroll: true });
}

function markChosenGroup() {
  for (const button of byId("map").children) button.ariaPressed = String(button.value !== "" && button.value === filter.value);
}

// matcher reads the filter. Labels go as in a question, and of other words with commas between, any one will do.
function matcher(text) {
  const labelsOf = (b) => Object.entries({ ...(!b.closed && { open: "now" }), ...b.labels, name: b.name }).map(([label, value]) => `${label}=${value}`.toLowerCase());
  if (text.includes("=")) {
    const wanted = [...Map.groupBy(splitWhere(text.toLowerCase(), knownLabels), (term) => term.split("=")[0]).values()];
    return (b) => wanted.every((terms) => /^[^=]*!=/.test(terms[0]) !== labelsOf(b).some((label) => terms.some((term) => term.replace(/^([^=]*)!=/, "$1=") === label)));
  }
  const typed = text.toLowerCase().split(/\s*,\s*/).filter(Boolean);
  return (b) => {
    const terms = [stateOf(b), b.closed ? "closed" : "", b.version?.toLowerCase() ?? "", ...labelsOf(b).map((label) => label.replace(/^name=/, "")), ...(b.warnings ?? []).map((w) => w.code)];
    return typed.length === 0 || typed.some((word) => terms.some((term) => term.includes(word)));
  };
}

// drawList has the traffic's columns while the fleet is coloured by one of them, and then sorts those in each state by that. If again, it is as long as before.
function drawList(again = false) {
  const chosen = figures[colour.value];
  const urgency = (b) => conditions.indexOf(chosen ? stateOf(b) : condition(b));
  const found = branches.filter(matcher(filter.value.trim())).sort((a, b) => urgency(a) - urgency(b) || (chosen ? worstFirst(chosen)(a, b) : 0));
  const link = (b) => set(el("a", b.name), { href: address.link(topKeysOf(b)), onclick: (event) => address.follow(event, topKeysOf(b)) });
  const row = (b) => el("tr",
    el("td", link(b)),
    el("td", el(`span.tag.${stateOf(b)}`, stateOf(b)), b.closed && !isOffAndClosed(b) && [" ", el("span.tag.closed", "closed")]),
    el("td.soft", Object.values(b.labels ?? {}).filter((value) => value !== b.name).join(", ")),
    chosen ? Object.values(figures).map((scale) => el(scale === chosen ? "td.number.chosen" : "td.number", figureOf(scale, b))) : healthCells(b));
  const sortBy = ([value, { title }]) => set(el("th.number", set(el("button.quiet", title), { onclick: () => choose(value) })), { ariaSort: value === colour.value ? "other" : null });
  const head = el("thead", el("tr",
    ["Name", "State", "Labels"].map((name) => el("th", name)),
    chosen ? Object.entries(figures).map(sortBy) : [["Last contact", "Link", "Measured", "Round trip", "Loss"].map((name) => el("th.number", name)), el("th", "Transport"), el("th", "Version"), el("th", "Warnings")]));
  byId("branches").classList.toggle("traffic", Boolean(chosen));
  fill(byId("list-title"), counted(found.length, "branch", "branches"));
  (again ? refill : fill)(byId("branches"), head, paged(el("tbody"), byId("branches-more"), found, row, rowsPerPage));
}

function healthCells(b) {
  return [
    el("td.number", b.last_contact ? `${ageOf(b.last_contact)} ago` : "never"),
    el("td.number", rate(b.kbps)),
    el("td.number", b.measured_kbps ? rate(b.measured_kbps) : "-"),
    el("td.number", b.rtt_ms ? `${b.rtt_ms.toFixed(0)} ms` : "-"),
    el("td.number", b.rtt_ms ? `${(100 * b.loss).toFixed(1)}%` : "-"),
    el("td.soft", b.transport ?? "-"),
    el("td.soft", b.version ?? "-"),
    el("td", (b.warnings ?? []).map((w) => el("div", el("span.tag", w.code), " ", el("span.note", w.advice)))),
  ];
}

function choose(value) {
  colour.value = value;
  const changes = { colour: value, period: period.value };
  // Another figure of the same window needs no new answer.
  if (traffic.size > 0 && figures[value] && period.value === (address.read().period || period.options[0].value)) {
    address.replace(changes);
    draw();
    return;
  }
  delete document.body.dataset.fromElsewhere;
  address.go(changes);
}

group.onchange = () => {
  address.replace({ label: group.value || noLabel });
  if (branches.length > 0) drawMap();
};
colour.onchange = period.onchange = () => choose(colour.value);
filter.oninput = () => {
  address.replace({ filter: filter.value });
  markChosenGroup();
  if (branches.length > 0) drawList();
};
arrowKeys(byId("map"), "button");
