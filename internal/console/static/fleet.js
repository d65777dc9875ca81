// The fleet: every branch in a cell, grouped by a label, above a list that puts trouble first.
import { poll } from "./api.js";
import { arrowKeys, byId, el, fill, option, paged, set, styled, tally } from "./dom.js";
import { ageOf, counted, grouped, rate, safe, regionAmong } from "./format.js";
import { splitWhere } from "./terms.js";

const refreshMillis = 10_000;
const rowsPerPage = 50;
// A group of more cells than this takes the whole width of the map.
const largeGroup = 150;
// The map is to be taken in at a glance. In a larger fleet a cell stands for several branches.
const mostCells = 2500;
const mostGroups = 250;

const conditions = ["down", "behind", "warned", "up"];
const condition = (b) => (b.state === "up" && b.warnings?.length ? "warned" : b.state);
const kbps = (b) => b.measured_kbps || b.kbps;

// Each scale shades from 0 to 1, and the worse link is the stronger colour.
const scales = {
  rate: { of: kbps, text: rate, stops: [2000, 1000, 512, 256, 128], shade: (v) => Math.log(2000 / v) / Math.log(2000 / 128) },
  rtt: { of: (b) => b.rtt_ms, text: (v) => `${v} ms`, stops: [200, 300, 400, 500, 600], shade: (v) => (v - 200) / 400 },
};

const group = byId("fleet-group");
const colour = byId("fleet-colour");
const filter = byId("fleet-filter");
let branches = [];
let knownLabels = {};

export async function showFleet(fleet, signal) {
  document.title = "Fleet · Treetop";
  knownLabels = fleet.labels;
  if (group.length === 0) {
    const labels = Object.keys(fleet.labels).filter((label) => label !== "name");
    fill(group, labels.map((label) => option(label)), option("", "Nothing"));
    group.value = regionAmong(labels) ?? group.value;
  }
  while (!signal.aborted) {
    try {
      ({ branches } = await poll("branches", signal, showOutdated));
      byId("problem").hidden = true;
      drawTallies();
      drawMap();
      drawList(byId("branches").tBodies[0]?.rows.length);
    } catch (error) {
      if (!signal.aborted) showOutdated(error);
    }
    await new Promise((wake) => setTimeout(wake, refreshMillis));
  }
}

function showOutdated(error) {
  fill(byId("problem"), `${error.message} What is shown may be out of date.`).hidden = false;
  // The times since the last contacts go on growing.
  if (branches.length > 0) drawList(byId("branches").tBodies[0]?.rows.length);
}

function drawTallies() {
  const count = (label, kind, test) => {
    const n = branches.filter(test).length;
    return tally(label, grouped(n), n > 0 && kind);
  };
  fill(byId("tallies"),
    tally("Branches", grouped(branches.length)),
    count("Up", "up", (b) => b.state === "up"),
    count("Down", "down", (b) => b.state === "down"),
    count("Behind", "behind", (b) => b.state === "behind"),
    count("With warnings", "warned", (b) => b.warnings?.length));
}

const shaded = (scale, value) => styled(el("span.cell.shaded"), { "--shade": Math.max(0, Math.min(1, scale.shade(value))) });

// cellsOf divides a group into lists of at most size. A list never mixes conditions, so one branch in trouble still shows.
function cellsOf(members, size, scale) {
  if (size === 1) return members.map((b) => [b]);
  const alike = Map.groupBy(scale ? members.toSorted((a, b) => scale.shade(scale.of(b)) - scale.shade(scale.of(a))) : members, condition);
  return conditions.map((c) => alike.get(c) ?? [])
    .flatMap((list) => Array.from({ length: Math.ceil(list.length / size) }, (_, i) => list.slice(i * size, (i + 1) * size)));
}

const countOut = (members) => members.filter((b) => b.state !== "up").length;

function drawMap() {
  const scale = scales[colour.value];
  const size = Math.ceil(branches.length / mostCells);
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  const all = [...Map.groupBy(branches, (b) => b.labels?.[group.value] ?? "")].map(([value, members]) => ({ value, members, out: countOut(members) }));
  const groups = all.sort((a, b) => b.out - a.out).slice(0, mostGroups).sort((a, b) => byName(a.value, b.value));
  const entry = (cell, text) => el("span", cell, text);
  fill(byId("legend"),
    scale ? scale.stops.map((v) => entry(shaded(scale, v), scale.text(v))) : [entry(el("span.cell"), "up"), entry(el("span.cell.warned"), "warning")],
    entry(el("span.cell.behind"), "behind"), entry(el("span.cell.down"), "down"),
    size > 1 && el("span", `A cell is up to ${size} branches that are alike.`),
    all.length > groups.length && el("span", `Of ${grouped(all.length)} groups, these ${groups.length} have the most branches out.`));

  const cell = ([b, ...others]) => set(scale && b.state === "up" ? shaded(scale, scale.of(b)) : el(`span.cell.${condition(b)}`), {
    title: safe([b, ...others].map((m) => `${m.name}: ${m.state}, ${rate(kbps(m))}, ${m.rtt_ms.toFixed(0)} ms`).join("; ")),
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
  const labelsOf = (b) => Object.entries({ ...b.labels, name: b.name }).map(([label, value]) => `${label}=${value}`.toLowerCase());
  if (text.includes("=")) {
    const wanted = [...Map.groupBy(splitWhere(text.toLowerCase(), knownLabels), (term) => term.split("=")[0]).values()];
    return (b) => wanted.every((terms) => /^[^=]*!=/.test(terms[0]) !== labelsOf(b).some((label) => terms.some((term) => term.replace(/^([^=]*)!=/, "$1=") === label)));
  }
  const typed = text.toLowerCase().split(/\s*,\s*/).filter(Boolean);
  return (b) => {
    const terms = [b.state, b.version?.toLowerCase() ?? "", ...labelsOf(b).map((label) => label.replace(/^name=/, "")), ...(b.warnings ?? []).map((w) => w.code)];
    return typed.length === 0 || typed.some((word) => terms.some((term) => term.includes(word)));
  };
}

function drawList(shown = 0) {
  const found = branches.filter(matcher(filter.value.trim()))
    .sort((a, b) => conditions.indexOf(condition(a)) - conditions.indexOf(condition(b)));
  const row = (b) => el("tr",
    el("td", b.name),
    el("td", el(`span.tag.${b.state}`, b.state)),
    el("td.soft", Object.values(b.labels ?? {}).filter((value) => value !== b.name).join(", ")),
    el("td.number", b.last_contact ? `${ageOf(b.last_contact)} ago` : "never"),
    el("td.number", rate(b.kbps)),
    el("td.number", b.measured_kbps ? rate(b.measured_kbps) : "-"),
    el("td.number", b.rtt_ms ? `${b.rtt_ms.toFixed(0)} ms` : "-"),
    el("td.number", b.rtt_ms ? `${(100 * b.loss).toFixed(1)}%` : "-"),
    el("td.soft", b.version ?? "-"),
    el("td", (b.warnings ?? []).map((w) => el("div", el("span.tag", w.code), " ", el("span.note", w.advice)))));
  const head = el("thead", el("tr",
    ["Name", "State", "Labels"].map((name) => el("th", name)),
    ["Last contact", "Link", "Measured", "Round trip", "Loss"].map((name) => el("th.number", name)),
    el("th", "Version"), el("th", "Warnings")));
  fill(byId("list-title"), counted(found.length, "branch", "branches"));
  fill(byId("branches"), head, paged(el("tbody"), byId("branches-more"), found, row, rowsPerPage, Math.max(shown, rowsPerPage)));
}

group.onchange = colour.onchange = drawMap;
filter.oninput = () => {
  markChosenGroup();
  drawList();
};
arrowKeys(byId("map"), "button");
