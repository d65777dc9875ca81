// A month's report: totals by day, group and branch, and the top objects.
import * as address from "./address.js";
import { watched } from "./api.js";
import { reportCSV } from "./csv.js";
import { banner, byId, caveat, el, fill, paged, percent, saveCSV, set, styled, tally } from "./dom.js";
import { changeBetween, estimated, exact, figure, ofReport, shortPercentage } from "./figure.js";
import { asOf, counted, grouped, safe, sentence, words } from "./format.js";
import { incomplete } from "./lead.js";
import { coverageNotes, unverifiedNote, whoIsMissing } from "./verdict.js";
import { zoneNote } from "./window.js";

const [month, against, notes] = ["report-month", "report-against", "report-notes"].map(byId);
const pageRows = 25;
const namedBranches = 3;

month.onchange = against.onchange = () => address.go({ month: month.value, against: against.value });
byId("report-print").onclick = () => window.print();
addEventListener("beforeprint", () => byId("report").querySelectorAll("tbody").forEach((body) => body.showUpTo(Infinity)));

export async function showReport(state, signal) {
  const question = { month: state.month, compare: state.against };
  const fail = (error) => signal.aborted || fill(notes, banner("problem", "No answer", error.message));
  [month.value, against.value] = [state.month, state.against];
  byId("report-export").disabled = true;
  fill(notes, banner("waiting", "Asking", "Waiting for the branches…"));
  for (const id of ["report", "report-scope"]) fill(byId(id));
  setTitle("Report");
  try {
    let report = await watched("report", question, signal, fail);
    // A fleet that began to count in this month has nothing to show of the last.
    if (!state.month && hasNotBegun(report)) report = await watched("report", { ...question, month: monthAfter(report.month) }, signal, fail);
    month.value = report.month;
    address.replace({ month: report.month });
    draw(report);
    set(byId("report-export"), { disabled: false, onclick: () => saveCSV(`treetop-report-${report.month}.csv`, reportCSV(report)) });
  } catch (error) {
    fail(error);
  }
}

const hasNotBegun = ({ total }) => total.late_start === total.branches && Object.values(total.counts).every((n) => n === "0");

const monthAfter = (name) => new Date(Date.parse(name) + 32 * 86_400_000).toISOString().slice(0, 7);

function setTitle(title) {
  fill(byId("report-title"), title);
  document.title = `${title} · Treetop`;
}

const count = (report, row, counter) => figure(counter, ofReport.count(report, row, counter));
const ratio = (report, row, name) => shortPercentage(ofReport.ratio(report, row, row[name]));

// change is an estimate unless the two months are of as many branches, all counted in full.
function change(report, row, earlier) {
  const [now, before] = [ofReport.count(report, row, report.top.by), ofReport.count(report.before, earlier, report.top.by)];
  if (report.under_way || before.kind !== exact && Number(before.value) === 0) return "unknown";
  return changeBetween(now.value, before.value, 1, Math.min(now.kind, before.kind, row.branches === earlier.branches ? exact : estimated));
}

// shownCounters leaves out those that no log gives.
const shownCounters = ({ counters, total, top }) => counters.filter((counter) => counter === top.by || total.counts[counter] !== "0" || !total.partly_counted?.includes(counter));

// coverageOf has all that a month's figures lack, in the form that other answers have it.
function coverageOf(report) {
  const partial = (counter) => {
    const rows = report.branches.filter((row) => row.partly_counted?.includes(counter));
    return [counter, { branches: rows.length, never: rows.filter((row) => row.counts[counter] === "0").length, examples: rows.slice(0, namedBranches).map((row) => row.name) }];
  };
  return { ...report, partly_counted: Object.fromEntries(shownCounters(report).filter((counter) => report.total.partly_counted?.includes(counter)).map(partial)) };
}

function verdict(report, now) {
  const { total, missing, unverified } = report;
  const text = [
    `${report.month} is summed over ${counted(total.branches, "branch", "branches")}, ${asOf(now)}.`,
    total.stored && `The figures of ${grouped(total.stored)} are those that headquarters has stored.`,
    total.late_start && `${counted(total.late_start, "was", "were")} not counting yet when it began.`,
    whoIsMissing(missing, total.branches, now), unverifiedNote(unverified, now),
  ].filter(Boolean).join(" ");
  const status = missing.length > 0 || unverified ? incomplete(report, total.branches, "", text) : total.stored ? banner("enough", "Stored", text) : banner("exact", "Exact", text);
  return [status, caveat(coverageNotes(coverageOf(report), total.branches))];
}

function draw(report) {
  const { total, before, top } = report;
  const [counters, now] = [shownCounters(report), new Date()];
  setTitle(`Report for ${report.month}${report.under_way ? ", so far" : ""}`);
  fill(byId("report-scope"), zoneNote(report.zone, [report.since, report.until]));
  fill(notes, verdict(report, now), before && verdict(before, now));
  fill(byId("report"),
    el("div.tallies", tally(sentence(words(top.by)), count(report, total, top.by)),
      before && [tally(`In ${before.month}`, count(before, before.total, top.by)), tally(`Since ${before.month}`, change(report, total, before.total))],
      tally("Hit ratio", ratio(report, total, "hit_ratio")), tally("Byte hit ratio", ratio(report, total, "byte_hit_ratio")),
      counters.filter((counter) => counter !== top.by && /^(requests|misses|errors_)/.test(counter)).map((counter) => tally(sentence(words(counter)), count(report, total, counter)))),
    report.days.length > 0 && dayChart(report),
    report.groups.length > 0 && totalsCard(report, counters, report.group, "groups"),
    objectsCard(report),
    totalsCard(report, counters, "branch", "branches"));
}

const card = (title, note, ...body) => el("section.card", el("header", el("div", el("h2", title), note && el("p.note", note))), body);
const bar = (value, largest) => el("td.plot", el("div.bar", Number(value) > 0 && styled(el("div.known"), { width: percent(value, largest) })));
const largestOf = (rows, by) => rows.reduce((most, row) => Math.max(most, Number(row.counts[by])), 0);

function dayChart(report) {
  const { days, top: { by } } = report;
  const largest = largestOf(days, by);
  const isWhole = (day) => ofReport.count(report, day, by).kind === exact;
  const column = (day) => {
    const text = safe(`${day.name}: ${count(report, day, by)}`);
    const known = day.counts[by] !== "0" && styled(el("div.known"), { height: percent(day.counts[by], 1.1 * largest) });
    return set(el(isWhole(day) ? "div.column" : "div.column.unsure", known), { role: "img", ariaLabel: text, title: text });
  };
  const note = ["From the totals that headquarters has stored.", largest > 0 && `The tallest is ${count(report, days.find((day) => Number(day.counts[by]) === largest), by)}.`,
    !days.every(isWhole) && "Hatching marks the days of which it lacks some."];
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
  const marks = (row) => [[row.stored, "stored"], [row.missing, "incomplete"], [row.late_start, "began late"], [row.removed, "removed"]]
    .filter(([n]) => n).map(([n, word]) => (list === "groups" ? `${grouped(n)} ${word}` : word)).join(", ");
  const columns = [
    [words(by), (row) => count(report, row, by)],
    ...(before ? [[`in ${before.month}`, (row) => count(before, earlier.get(row.name), by)], ["change", (row) => change(report, row, earlier.get(row.name))]] : []),
    ["hit ratio", (row) => ratio(report, row, "hit_ratio")],
    ...counters.filter((counter) => counter !== by).map((counter) => [words(counter), (row) => count(report, row, counter)]),
  ];
  return tableCard(`By ${heading}`, rows.length > pageRows && `The largest of ${grouped(rows.length)} come first.`,
    [el("th", sentence(heading)), el("th.plot"), columns.map(([title]) => el("th.number", sentence(title)))], rows,
    (row) => el("tr", el("td", row.name || "(none)", " ", el("span.soft", marks(row))), bar(row.counts[by], largest), columns.map(([, text]) => el("td.number", text(row)))));
}

function objectsCard(report) {
  const { status, by, objects } = report.top;
  if (objects.length === 0) return card("Top objects", `No object is known to have any ${words(by)} in this month.`);
  const note = objects.some((object) => ofReport.object(report, object).kind !== exact) ? "The figures are lower bounds, and others may belong among them."
    : status === "stored" ? "These are as headquarters stored them, and were not asked for again." : "These are the proven top.";
  return tableCard("Top objects", note, [el("th", "Object"), el("th.plot"), el("th.number", sentence(words(by))), el("th.from", "From")], objects,
    (object) => el("tr", el("td.key", object.key), bar(object.value, objects[0].value), el("td.number", figure(by, ofReport.object(report, object))), el("td.soft.from", object.stored ? "stored" : "branches")));
}
