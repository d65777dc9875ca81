// A month's report: totals by day, group and branch, and the top objects.
import * as address from "./address.js";
import { get, watched } from "./api.js";
import { banner, byId, el, fill, paged, percent, set, styled, tally } from "./dom.js";
import { amount, counted, grouped, safe, sentence, words } from "./format.js";
import { coverageNotes, unverifiedNote, whoIsMissing } from "./verdict.js";

const [month, against, notes] = ["report-month", "report-against", "report-notes"].map(byId);
const pageRows = 25;

month.onchange = against.onchange = () => address.go({ month: month.value, against: against.value });
byId("report-print").onclick = () => window.print();

export async function showReport(state, signal) {
  const question = { month: state.month, compare: state.against };
  const fail = (error) => signal.aborted || fill(notes, banner("problem", "No answer", error.message));
  [month.value, against.value] = [state.month, state.against];
  byId("report-export").disabled = true;
  fill(notes, banner("waiting", "Asking", "Waiting for the branches…"));
  for (const id of ["report", "report-scope"]) fill(byId(id));
  fill(byId("report-title"), "Report");
  try {
    const report = await watched("report", question, signal, fail);
    month.value = question.month = report.month;
    address.replace({ month: report.month });
    draw(report);
    set(byId("report-export"), { disabled: false, onclick: () => download(question, signal).catch(fail) });
  } catch (error) {
    fail(error);
  }
}

async function download(question, signal) {
  // Without the byte order mark, some spreadsheets misread UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", await get("report", { ...question, format: "csv" }, signal)], { type: "text/csv" }));
  set(el("a"), { href, download: `treetop-report-${question.month}.csv` }).click();
  URL.revokeObjectURL(href);
}

const isShort = (row, counter) => Boolean(row.missing || row.partly_counted?.includes(counter));
const isUnknown = (row, counter) => !row || row.counts[counter] === "0" && (isShort(row, counter) || row.late_start === row.branches);

function figure(row, counter) {
  if (isUnknown(row, counter)) return "unknown";
  return isShort(row, counter) ? `≥ ${amount(counter, row.counts[counter], "down")}` : amount(counter, row.counts[counter]);
}

const ratio = (row, name) => (row[name] === undefined ? "unknown" : `${row.missing ? "≈ " : ""}${(100 * row[name]).toFixed(1)}%`);

// change is marked if the two months are not of the same branches, all counted in full.
function change({ top: { by }, under_way }, now, before) {
  if (under_way || isUnknown(now, by) || isUnknown(before, by) || before.counts[by] === "0") return "unknown";
  const mark = [now, before].some((row) => isShort(row, by) || row.late_start) || now.branches !== before.branches ? "≈ " : "";
  const rise = Math.round((100 * now.counts[by]) / before.counts[by]) - 100;
  return `${mark}${rise < 0 ? "" : "+"}${rise}%`;
}

function verdict(report) {
  const { total, missing, unverified } = report;
  const text = [
    `${report.month} is summed over ${counted(total.branches, "branch", "branches")}.`,
    total.stored && `The figures of ${grouped(total.stored)} are those that headquarters has stored.`,
    total.late_start && `${counted(total.late_start, "was", "were")} not counting yet when it began.`,
    whoIsMissing(missing, total.branches, new Date()), unverifiedNote(unverified, new Date()), ...coverageNotes(report, total.branches),
  ].filter(Boolean).join(" ");
  if (missing.length > 0 || unverified) return banner("incomplete", "Incomplete", text);
  return total.stored ? banner("enough", "Stored", text) : banner("exact", "Exact", text);
}

function draw(report) {
  const { total, before, top } = report;
  const counters = report.counters.filter((counter) => counter === top.by || !isUnknown(total, counter));
  fill(byId("report-title"), `Report for ${report.month}${report.under_way ? ", so far" : ""}`);
  fill(byId("report-scope"), `Days start at midnight ${report.zone}.`);
  fill(notes, verdict(report), before && verdict(before));
  fill(byId("report"),
    el("div.tallies", tally(sentence(words(top.by)), figure(total, top.by)),
      before && tally(`Since ${before.month}`, change(report, total, before.total)),
      tally("Hit ratio", ratio(total, "hit_ratio")), tally("Byte hit ratio", ratio(total, "byte_hit_ratio")),
      counters.filter((counter) => counter !== top.by && /^(requests|errors_)/.test(counter)).map((counter) => tally(sentence(words(counter)), figure(total, counter)))),
    report.days.length > 0 && dayChart(report),
    report.groups.length > 0 && totalsCard(report, counters, report.group, "groups"),
    objectsCard(top),
    totalsCard(report, counters, "branch", "branches"));
}

const card = (title, note, ...body) => el("section.card", el("header", el("div", el("h2", title), note && el("p.note", note))), body);
const bar = (value, largest) => el("td", el("div.bar", Number(value) > 0 && styled(el("div.known"), { width: percent(value, largest) })));
const largestOf = (rows, by) => rows.reduce((most, row) => Math.max(most, Number(row.counts[by])), 0);

function dayChart({ days, top: { by } }) {
  const largest = largestOf(days, by);
  const column = (day) => {
    const text = safe(`${day.name}: ${figure(day, by)}`);
    const known = day.counts[by] !== "0" && styled(el("div.known"), { height: percent(day.counts[by], 1.1 * largest) });
    return set(el(isShort(day, by) ? "div.column.unsure" : "div.column", known), { role: "img", ariaLabel: text, title: text });
  };
  const note = ["From the totals that headquarters has stored.", largest > 0 && `The tallest is ${amount(by, BigInt(largest))}.`,
    days.some((day) => isShort(day, by)) && "Hatching marks the days of which it lacks some."];
  return card(`${sentence(words(by))} by day`, note.filter(Boolean).join(" "),
    el("div.history", el("div.chart", days.map(column)), el("p.note.axis", el("span", days[0].name), el("span", days.at(-1).name))));
}

function tableCard(title, note, head, entries, row) {
  const footer = el("footer", el("button"));
  return card(title, note, el("div.scroll", el("table", el("thead", el("tr", head)), paged(el("tbody"), footer, entries, row, pageRows))), footer);
}

// totalsCard shows the report's groups or its branches.
function totalsCard(report, counters, heading, list) {
  const { before, top: { by } } = report;
  const [rows, earlier] = [report[list], new Map(before?.[list].map((row) => [row.name, row]))];
  const largest = largestOf(rows, by);
  const marks = (row) => [[row.stored, "stored"], [row.missing, "incomplete"], [row.removed, "removed"]]
    .filter(([n]) => n).map(([n, word]) => (list === "groups" ? `${grouped(n)} ${word}` : word)).join(", ");
  const columns = [
    [words(by), (row) => figure(row, by)],
    ...(before ? [[`since ${before.month}`, (row) => change(report, row, earlier.get(row.name))]] : []),
    ["hit ratio", (row) => ratio(row, "hit_ratio")],
    ...counters.filter((counter) => counter !== by && counter !== "misses").map((counter) => [words(counter), (row) => figure(row, counter)]),
  ];
  return tableCard(`By ${heading}`, rows.length > pageRows && `The largest of ${grouped(rows.length)} come first.`,
    [el("th", sentence(heading)), el("th"), columns.map(([title]) => el("th.number", sentence(title)))], rows,
    (row) => el("tr", el("td", row.name || "(none)", " ", el("span.soft", marks(row))), bar(row.counts[by], largest), columns.map(([, text]) => el("td.number", text(row)))));
}

function objectsCard({ status, by, objects }) {
  const note = {
    exact: "These are the proven top.",
    stored: "These are as headquarters stored them, and were not asked for again.",
    incomplete: "The figures are lower bounds, and others may belong among them.",
  }[status];
  const value = (object) => (status === "incomplete" ? `≥ ${amount(by, object.value, "down")}` : amount(by, object.value));
  return tableCard("Top objects", note, [el("th", "Object"), el("th"), el("th.number", sentence(words(by))), el("th", "From")], objects,
    (object) => el("tr", el("td.key", object.key), bar(object.value, objects[0].value), el("td.number", value(object)), el("td.soft", object.stored ? "stored" : "branches")));
}
