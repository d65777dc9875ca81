// The first page: a few standard questions, asked unprompted and kept fresh.
import * as address from "./address.js";
import { get, keepFresh, poll } from "./api.js";
import { historySection } from "./chart.js";
import { banner, byId, caveat, el, fill, refill, set, tally } from "./dom.js";
import { marked, ofTop, trafficFigure } from "./figure.js";
import { age, asOf, counted, grouped, hasAnswered, isOffAndClosed, isPartly, sentence, takenAt, windowUsed, words } from "./format.js";
import { incomplete, isEnough, isMet, sumsLead } from "./lead.js";
import { rankingTable, ratioNote } from "./ranking.js";
import { answered, groupLabel, sourceTable } from "./sources.js";
import { serverErrors } from "./spaces.js";
import { allClosures, allLosses, coverageNotes, lackNotes, unverifiedNote, whoIsMissing } from "./verdict.js";

const rows = "8";
const worstBranches = 3;
const refreshMillis = 30_000;
// An answer up to this old is shown at once, until the fresh one arrives.
const recent = "10m";
// Later askings accept one this old, so that all the open consoles share their answers.
const shared = "25s";

const standardPanels = [
  { title: "Top objects", by: "bytes_saved", also: ["requests", "misses"] },
  { title: "Top misses", by: "misses", also: ["requests"] },
  { title: "Most requested", by: "requests", also: ["misses"] },
  // A key starts with its host or with a slash, so the second slash ends a top directory.
  { title: "Top directories", by: "bytes_saved", also: ["requests", "misses"], depth: "2", otherwise: "requests" },
];

// The hit ratio needs both its counters at the same snapshots, and so from one answer. At depth 1 the
// keys fall into one group for each host, so a few rows hold all of the traffic.
const ratioQuestion = { by: "requests", also: ["misses"], depth: "1", k: "100" };

// choosePanels leaves out what a fleet does not count. One with counters of its own gets the first two.
function choosePanels({ counters }) {
  // A fleet whose logs have no cache status may still count the bytes that were served.
  const served = (p) => (p.by === "bytes_saved" && !counters.includes(p.by) ? { ...p, by: "bytes" } : p);
  const panels = standardPanels.map(served).filter((p) => counters.includes(p.by)).map((p) => ({ ...p, also: p.also.filter((c) => counters.includes(c)) }));
  return panels.length > 0 ? panels : counters.slice(0, 2).map((by) => ({ title: `Top by ${words(by)}`, by, also: [] }));
}

const period = byId("period");
period.onchange = () => {
  delete document.body.dataset.fromElsewhere;
  address.go({ period: period.value });
};

export function showOverview(fleet, state, signal) {
  document.title = "Overview · Treetop";
  for (const option of period.options) option.hidden = fleet.retention_seconds > 0 && 3600 * option.dataset.hours > fleet.retention_seconds;
  period.value = state.period;
  if (!period.value) period.value = "1h";
  if ("fromElsewhere" in document.body.dataset) {
    const waiting = banner("waiting", "Shared link", "This link came from another site. The overview asks every branch a few questions.");
    waiting.append(set(el("button.primary", "Show the overview"), { onclick: period.onchange }));
    fill(byId("overview-notes"), waiting);
    return;
  }
  const label = groupLabel(fleet);
  const last = period.value === "all" ? "" : period.value;
  const panels = choosePanels(fleet).map(({ title, otherwise, ...question }) => ({ title, otherwise, question: { ...question, k: rows, last, where: [] }, card: el("section.card") }));
  // The fleet's list, and why it could not be renewed, come later.
  const page = { label, panels, ratio: undefined, branches: undefined, outdated: undefined, sources: el("section.card"), standing: set(el("section.card"), { hidden: true }) };
  if (["requests", "misses"].every((counter) => fleet.counters.includes(counter))) page.ratio = { question: { ...ratioQuestion, last } };
  // The errors' answer is about other keys, and may be incomplete by itself, so the summary leaves it out.
  const errors = serverErrors(fleet) ? [{ title: "Server errors", question: { ...serverErrors(fleet), also: [], k: rows, last, where: [] }, card: el("section.card.errors") }] : [];
  fill(byId("panels"), panels.map((panel) => panel.card), page.sources,
    el("section.card.over-time", historySection({}, { by: fleet.counters.includes("bytes_missed") ? "bytes_missed" : fleet.counters[0] }, signal, { renews: true })), page.standing);
  panels.forEach(drawPanel);
  drawSummary(page);
  // The questions leave together, so they share their calls to each branch, and mostly their snapshots.
  keepFresh(signal, refreshMillis, ({ first, slept }) => Promise.all(panels.concat(page.ratio ?? [], errors).map(async (panel) => {
    if (slept && panel.card) drawPanel(set(panel, { updating: true }));
    await ask(panel, page, first ? recent : shared, signal);
    if (panel.updating) await ask(panel, page, "", signal);
  })));
  // A question may wait for ever, and must not keep the fleet's health from being renewed.
  keepFresh(signal, refreshMillis, ({ slept }) => {
    if (slept) drawSummary(set(page, { branches: undefined }));
    return askOfFleet(page, signal);
  });
}

async function askOfFleet(page, signal) {
  const show = (branches, questions, outdated) => {
    if (signal.aborted) return;
    drawStanding(page.standing, questions);
    drawSummary(set(page, { branches, outdated }));
    return !outdated;
  };
  const fail = (error) => show(undefined, [], error);
  return Promise.all([poll("branches", signal, fail), poll("standing", signal, fail)]).then(([{ branches }, { questions }]) => show(branches, questions), fail);
}

async function ask(panel, page, max_age, signal) {
  const { question, otherwise } = panel;
  const askedAt = Date.now();
  try {
    const answer = await get("top", { ...question, sources: question.of ? "name" : page.label, max_age }, signal);
    // A log without a cache status still has directories.
    if (answer.items.length === 0 && isPartly(question.by, answer) && question.also.includes(otherwise)) {
      set(panel, { otherwise: null, question: { ...question, by: otherwise } });
      return ask(panel, page, max_age, signal);
    }
    set(panel, { answer, firstAsked: new Date(askedAt - 1000 * answer.age_seconds), error: null, updating: max_age === recent && answer.age_seconds > 0 });
  } catch (error) {
    set(panel, { error, updating: false });
  }
  if (signal.aborted) return;
  if (panel.card) drawPanel(panel);
  drawSummary(page);
}

function status({ answer, firstAsked, updating, error }) {
  if (!answer) return [];
  const when = updating || error ? `${age((Date.now() - firstAsked) / 1000)} old${updating ? ", updating…" : ""}` : asOf(takenAt(answer));
  return [el("span.note", when), answer.status === "exact" ? el("span.tag.up", "exact") : el(isEnough(answer, answer.branches) ? "span.tag.enough" : "span.tag", "incomplete")];
}

// linkTo returns the address of a panel's question in full.
const linkTo = (question) => address.afresh({ ...question, view: "top", k: "" });

function drawPanel(panel) {
  const { title, question, answer, error, card } = panel;
  const changes = linkTo(question);
  const heading = set(el("a", title), { href: address.link(changes), onclick: (event) => address.follow(event, changes) });
  panel.hadErrors ||= question.of && answer?.items.length > 0;
  card.classList.toggle("nothing", answer?.items.length === 0 && !panel.hadErrors);
  card.ariaBusy = String(!answer && !error);
  // The errors come first, while there are any. A branch that has gone silent may still have some, so its absence is no cure.
  const away = answer?.missing.filter((m) => !hasAnswered(m)) ?? [];
  if (question.of && !answer?.items.length && away.length === 0) return set(panel, { hadErrors: false }).card.remove();
  if (panel.hadErrors && byId("panels").firstChild !== card) byId("panels").prepend(card);
  else if (question.of && !card.isConnected) byId("panels").append(card);
  refill(card,
    el("header", el("h2", heading), status(panel)),
    error && banner("problem", answer ? "No new answer" : "No answer", error.message),
    answer ? rankingTable(question, answer, changes) : !error && el("p.empty", "Waiting for the branches…"),
    question.of && away.length > 0 && el("p.note.unheard", `Not known for all. ${whoIsMissing(away, answer.branches, new Date())}`),
    question.of && answer.items.length > 0 && el("div", el("h3", "Where they are"),
      sourceTable(changes, { ...answer, sources: { name: answer.sources.name.filter((source) => source.traffic > 0) } }, "name", worstBranches)));
}

function traffic({ answer, error }) {
  if (!answer) return error ? "unknown" : "…";
  return trafficFigure(answer.by, ofTop.traffic(answer));
}

// hitRatio is over the branches that answered. Requests in no row may have been hits or misses, and if they are many it is a range.
function hitRatio({ answer, error }) {
  const card = (figure) => tally("Hit ratio", figure);
  if (!answer) return card(error ? "unknown" : "…");
  const absent = answer.missing.filter((m) => !hasAnswered(m)).length;
  // While a branch is absent, a row's lower bounds may hold its earlier counts.
  const rows = answer.items.map((item) => (absent > 0 ? item.answered?.values : { requests: item.lower, misses: item.also.misses.lower })).filter(Boolean);
  const [listed, missed] = ["requests", "misses"].map((counter) => rows.reduce((sum, row) => sum + Number(row[counter]), 0));
  const all = Math.max(listed, answered(Object.values(answer.sources)[0]));
  if (isPartly("requests", answer) || isPartly("misses", answer) || missed > listed || 2 * listed <= all) return card("unknown");
  const [least, most] = [(listed - missed) / all, 1 - missed / all].map((ratio) => 1000 * ratio);
  const percent = (tenths) => `${(tenths / 10).toFixed(1)}%`;
  const ratio = most - least < 0.5 ? percent(least) : `${percent(Math.floor(least))} to ${percent(Math.ceil(most))}`;
  const figure = card(marked(ofTop.ratio(answer, least, least).kind, ratio));
  if (absent > 0) figure.append(el("span.note", `at ${grouped(answer.branches - absent)} of ${counted(answer.branches, "branch", "branches")}`));
  if (error) figure.append(el("span.note", "from an earlier answer"));
  return figure;
}

// missingNow returns an answer's missing branches. The answer and the fleet's list differ in age, so where
// they disagree the newer one holds: a branch that has been heard from since is no longer called unreachable.
function missingNow(answer, branches = []) {
  const heard = new Map(branches.filter((b) => b.state !== "down").map((b) => [b.name, Date.parse(b.last_contact)]));
  const asked = takenAt(answer);
  const isBack = (m) => m.reason === "unreachable" && heard.get(m.branch) > Math.max(+asked, +new Date(m.last_contact ?? 0));
  return answer.missing.map((m) => (isBack(m) ? { ...m, reason: "unreachable when asked, but back now" } : m));
}

function health(all, missing, outdated, minCoverage) {
  const branches = all?.filter((b) => !isOffAndClosed(b));
  const unreachable = new Set(missing.filter((m) => m.reason === "unreachable").map((m) => m.branch));
  const up = branches?.filter((b) => b.state === "up" && !unreachable.has(b.name)).length;
  const warned = branches?.filter((b) => b.warnings?.length).length;
  const tooFew = up < branches?.length && !isMet(minCoverage, up, branches.length);
  const card = tally("Branches up", branches ? `${grouped(up)} of ${grouped(branches.length)}` : outdated ? "unknown" : "…", tooFew ? "down" : warned > 0 && "warned");
  const changes = { view: "fleet" };
  const text = warned > 0 ? counted(warned, "has a warning", "have warnings") : "See the fleet";
  card.append(set(el("a.note", text), { href: address.link(changes), onclick: (event) => address.follow(event, changes) }));
  return card;
}

// leastCounted returns all that any of some answers says was not counted. They may differ in age, and several
// have the same counter, on which one sentence is enough: that of the answer with the most branches concerned.
function leastCounted(answers) {
  const most = (of) => answers.filter(of).sort((a, b) => of(b).branches - of(a).branches)[0];
  const coverage = { partly_counted: {}, counted_since: {}, late_start: most((a) => a.late_start)?.late_start, bytes_served: most((a) => a.bytes_served)?.bytes_served };
  for (const counter of new Set(answers.flatMap((a) => Object.keys(a.partly_counted ?? {})))) {
    const { partly_counted, counted_since = {} } = most((a) => isPartly(counter, a) && a.partly_counted[counter]);
    coverage.partly_counted[counter] = partly_counted[counter];
    if (Object.hasOwn(counted_since, counter)) coverage.counted_since[counter] = counted_since[counter];
  }
  return { ...coverage, ...allClosures(answers), written_off: allLosses(answers), removed: answers.find((a) => a.removed)?.removed, not_fed: [...new Set(answers.flatMap((a) => a.not_fed ?? []))].sort() };
}

function drawSummary({ panels, ratio, label, sources, branches, outdated }) {
  const byCounter = new Map(panels.filter((panel) => !panel.question.depth).map((panel) => [panel.question.by, panel]));
  const requests = byCounter.get("requests");
  const answers = panels.map((panel) => panel.answer).filter(Boolean);
  // The lists differ in how far they are proven, so the banner speaks only of who is missing.
  const worst = answers.filter((a) => a.status !== "exact").sort((a, b) => b.missing.length - a.missing.length)[0];
  const missing = worst ? missingNow(worst, branches) : [];
  const shown = { ...worst, unverified: answers.find((a) => a.unverified)?.unverified };
  refill(byId("summary"),
    [...byCounter].sort(([a], [b]) => Number(b === "requests") - Number(a === "requests")).map(([by, panel]) => tally(sentence(words(by)), traffic(panel))),
    ratio && hitRatio(ratio),
    health(branches, missing, outdated, worst?.min_coverage));

  const notes = coverageNotes(leastCounted(answers), answers[0]?.branches);
  fill(byId("overview-notes"),
    outdated && banner("problem", "Out of date", `${outdated.message} What is shown may be out of date.`),
    worst && incomplete(shown, worst.branches, sumsLead(shown, worst.branches, worst.answered?.others_share_estimate),
      whoIsMissing(missing, worst.branches, new Date()),
      worst.missing.length > 0 && " The true figures may be higher, and their order may differ.", lackNotes(worst.missing),
      unverifiedNote(shown.unverified), ratioNote(...answers)),
    caveat(notes));
  fill(byId("overview-window"), answers[0] && sentence(windowUsed(answers[0], panels[0].question)));

  const { question, answer, error } = requests ?? panels[0];
  if (answer && sources.shows === answer) return;
  sources.shows = answer;
  refill(sources,
    el("header", el("h2", `${sentence(words(question.by))} by ${label === "name" ? "branch" : label}`)),
    answer ? sourceTable(linkTo(question), answer, label) : el("p.empty", error ? "No answer." : "Waiting for the branches…"));
}

function drawStanding(card, questions) {
  const row = ({ name, query, status, age_seconds, error }) => el("tr",
    el("td", set(el("a", name), { href: query.startsWith("traffic?") ? "?view=fleet&colour=link_share" : `?view=top&${query}` }), error && el("div.note", error)),
    el("td.number.soft", status && `${age(age_seconds)} old`),
    el("td.number", el(status === "exact" ? "span.tag.up" : "span.tag", status ?? "no answer")));
  refill(card, el("header", el("h2", "Standing questions")), el("table.sources", el("tbody", questions.map(row)))).hidden = questions.length === 0;
}
