// The first page: a few standard questions, asked unprompted and kept fresh.
import * as address from "./address.js";
import { get } from "./api.js";
import { banner, byId, caveat, el, fill, set, tally } from "./dom.js";
import { age, counted, grouped, sentence, trafficFigure, windowUsed, words } from "./format.js";
import { rankingTable } from "./ranking.js";
import { answered, groupLabel, sourceTable } from "./sources.js";
import { coverageNotes, doubts } from "./verdict.js";

const rows = "8";
const refreshMillis = 30_000;
// An answer up to this old is shown at once, until the fresh one arrives.
const recent = "10m";
// Later askings accept one this old, so that all the open consoles share their answers.
const shared = "25s";
// Two answers make a ratio only if their snapshots are this close.
const sameMomentMillis = 30_000;

const standardPanels = [
  { title: "Top objects", by: "bytes_saved", also: ["requests", "misses"] },
  { title: "Top misses", by: "misses", also: ["requests"] },
  { title: "Most requested", by: "requests", also: ["misses"] },
];

// choosePanels leaves out what a fleet does not count. One with counters of its own gets the first two.
function choosePanels({ counters }) {
  const panels = standardPanels.filter((p) => counters.includes(p.by)).map((p) => ({ ...p, also: p.also.filter((c) => counters.includes(c)) }));
  return panels.length > 0 ? panels : counters.slice(0, 2).map((by) => ({ title: `Top by ${words(by)}`, by, also: [] }));
}

const period = byId("period");
period.onchange = () => {
  delete document.body.dataset.fromElsewhere;
  address.go({ period: period.value });
};

export function showOverview(fleet, state, signal) {
  document.title = "Overview · Treetop";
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
  const panels = choosePanels(fleet).map(({ title, ...question }) => ({ title, question: { ...question, k: rows, last, where: [] }, card: el("section.card") }));
  const page = { label, panels, sources: el("section.card"), standing: set(el("section.card"), { hidden: true }) };
  fill(byId("panels"), panels.map((panel) => panel.card), page.sources, page.standing);
  for (const panel of panels) {
    drawPanel(panel);
    keepAsking(panel, page, signal);
  }
  drawSummary(page);
  keepFresh(signal, async () => {
    const [{ branches }, { questions }] = await Promise.all([get("branches", {}, signal), get("standing", {}, signal)]).catch(() => [{}, { questions: [] }]);
    if (signal.aborted) return;
    page.branches = branches;
    drawStanding(page.standing, questions);
    drawSummary(page);
  });
}

// keepFresh calls refresh now, and then every so often while the page can be seen.
async function keepFresh(signal, refresh) {
  for (let first = true; !signal.aborted; first = false) {
    if (first || !document.hidden) await refresh(first);
    await new Promise((wake) => setTimeout(wake, refreshMillis));
  }
}

function keepAsking(panel, page, signal) {
  const ask = async (max_age, provisional) => {
    const askedAt = Date.now();
    try {
      const answer = await get("top", { ...panel.question, sources: page.label, max_age }, signal);
      set(panel, { answer, asOf: new Date(askedAt - 1000 * answer.age_seconds), error: null, updating: provisional && answer.age_seconds > 0 });
    } catch (error) {
      set(panel, { error, updating: false });
    }
    if (signal.aborted) return;
    drawPanel(panel);
    drawSummary(page);
  };
  keepFresh(signal, async (first) => {
    await ask(first ? recent : shared, first);
    if (panel.updating) await ask("", false);
  });
}

function status({ answer, asOf, updating, error }) {
  if (!answer) return [];
  const when = updating || error ? `${age((Date.now() - asOf) / 1000)} old${updating ? ", updating…" : ""}` : `as of ${asOf.toLocaleTimeString("en-GB")}`;
  return [el("span.note", when), answer.status === "exact" ? el("span.tag.up", "exact") : el("span.tag", "incomplete")];
}

function drawPanel(panel) {
  const { title, question, answer, error, card } = panel;
  const changes = { ...question, view: "top", period: "", k: "" };
  const heading = set(el("a", title), { href: address.link(changes), onclick: (event) => address.follow(event, changes) });
  card.ariaBusy = String(!answer && !error);
  fill(card,
    el("header", el("h2", heading), status(panel)),
    error && banner("problem", answer ? "No new answer" : "No answer", error.message),
    answer ? rankingTable(question, answer, changes) : !error && el("p.empty", "Waiting for the branches…"));
}

function traffic({ answer, error }) {
  if (!answer) return error ? "unknown" : "…";
  return trafficFigure(answer.all_traffic, answer.status === "exact", answer);
}

// hitRatio compares two answers, each at its own snapshots, so it is only approximate. It is unknown
// unless both counted everything in one window, and is of the branches that answered both.
function hitRatio(requests, misses, label) {
  if (!requests.answer || !misses.answer || Math.abs(requests.asOf - misses.asOf) > sameMomentMillis) return requests.error || misses.error ? "unknown" : "…";
  const [a, b] = [requests.answer, misses.answer];
  const absent = ({ missing }) => missing.map((m) => m.branch).join();
  const partly = ({ by, partly_counted = {} }) => Object.hasOwn(partly_counted, by);
  const [all, missed] = [a, b].map(({ sources }) => answered(sources[label]));
  if (partly(a) || partly(b) || a.since !== b.since || absent(a) !== absent(b) || all === 0 || missed > all) return "unknown";
  return `≈ ${(100 * (1 - missed / all)).toFixed(0)}%`;
}

function health(branches) {
  const up = branches?.filter((b) => b.state === "up").length;
  const warned = branches?.filter((b) => b.warnings?.length).length;
  const card = tally("Branches up", branches ? `${grouped(up)} of ${grouped(branches.length)}` : "…", up < branches?.length ? "down" : warned > 0 && "warned");
  const changes = { view: "fleet" };
  const text = warned > 0 ? counted(warned, "has a warning", "have warnings") : "See the fleet";
  card.append(set(el("a.note", text), { href: address.link(changes), onclick: (event) => address.follow(event, changes) }));
  return card;
}

function drawSummary({ panels, label, sources, branches }) {
  const byCounter = new Map(panels.map((panel) => [panel.question.by, panel]));
  const [requests, misses] = [byCounter.get("requests"), byCounter.get("misses")];
  fill(byId("summary"),
    [...byCounter].sort(([a], [b]) => (b === "requests") - (a === "requests")).map(([by, panel]) => tally(sentence(words(by)), traffic(panel))),
    requests && misses && tally("Hit ratio", hitRatio(requests, misses, label)),
    health(branches));

  const answers = panels.map((panel) => panel.answer).filter(Boolean);
  const worst = answers.filter((a) => a.status !== "exact").sort((a, b) => b.missing.length - a.missing.length)[0];
  // Several panels have the same counter, and one sentence on each is enough.
  const merged = (field) => Object.assign({}, ...answers.map((a) => a[field]));
  const notes = coverageNotes({ partly_counted: merged("partly_counted"), counted_since: merged("counted_since") }, answers[0]?.branches);
  fill(byId("overview-notes"), worst && banner("incomplete", "Incomplete", doubts(worst, new Date())), caveat(notes));
  fill(byId("overview-window"), answers[0] && sentence(windowUsed(answers[0], panels[0].question)));

  const { question, answer, error } = requests ?? panels[0];
  if (answer && sources.shows === answer) return;
  sources.shows = answer;
  fill(sources,
    el("header", el("h2", `${sentence(words(question.by))} by ${label === "name" ? "branch" : label}`)),
    answer ? sourceTable({ ...question, period: "", k: "" }, answer, label) : el("p.empty", error ? "No answer." : "Waiting for the branches…"));
}

function drawStanding(card, questions) {
  const row = ({ name, query, status, age_seconds, error }) => el("tr",
    el("td", set(el("a", name), { href: `?view=top&${query}` }), error && el("div.note", error)),
    el("td.number.soft", status && `${age(age_seconds)} old`),
    el("td.number", el(status === "exact" ? "span.tag.up" : "span.tag", status ?? "no answer")));
  fill(card, el("header", el("h2", "Standing questions")), el("table.sources", el("tbody", questions.map(row)))).hidden = questions.length === 0;
}
