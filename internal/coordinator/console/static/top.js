// The question form, and the asking of its question.
import * as address from "./address.js";
import { get, poll, Refused } from "./api.js";
import { historySection } from "./chart.js";
import { csv } from "./csv.js";
import { banner, byId, caveat, el, fill, option, saveCSV, set } from "./dom.js";
import { age, asOf, counted, grouped, isUnproven, size, takenAt, words } from "./format.js";
import { closeItem, showBarePath, showItem } from "./item.js";
import { ratioNote, showRanking } from "./ranking.js";
import { showMissing, showRounds } from "./rounds.js";
import { groupLabel, showSources } from "./sources.js";
import { spaceLinks, spaceTitle } from "./spaces.js";
import { joinTexts, splitTexts, splitWhere } from "./terms.js";
import { outsiders, turnout } from "./turnout.js";
import { incomplete, lead } from "./lead.js";
import { coverageNotes, doubts } from "./verdict.js";
import { anchored, inLocalTime, resolve, widerWindows, windowOf } from "./window.js";

const form = byId("question");
const fields = ["k", "of", "by", "prefix", "depth", "group", "last", "compare", "sort", "wait"];
const ends = ["since", "until"];
const filters = ["contains", "exclude", "suffix"];

// The question last put, kept so that opening a row does not ask it again.
let current;
// The fleet that the form was filled for.
let formFleet;

// leaveTop forgets the answer. On a return it would pass for the present state of the fleet.
export function leaveTop() {
  current?.cancel.abort();
  current = undefined;
  closeItem();
  byId("answer").hidden = true;
  fill(byId("verdict"));
}

export function showTop(fleet, state, signal) {
  const question = address.questionOf(state);
  question.k ||= "100";
  question.by ||= fleet.counters.includes("bytes_saved") ? "bytes_saved" : fleet.counters[0];
  document.title = `Top ${question.k} by ${words(question.by)} · Treetop`;
  const id = JSON.stringify(question);
  if (id !== current?.id) {
    fillForm(fleet, question);
    if ("fromElsewhere" in document.body.dataset) {
      fill(byId("verdict"), banner("waiting", "Shared question", "This link came from another site. Look it over, then press Ask."));
      form.querySelector("button.primary").focus();
      return;
    }
    current?.cancel.abort();
    current = { id, cancel: new AbortController(), answer: undefined };
    current.answer = ask(fleet, question, current);
  }
  if (current.scope && state.key) showItem(fleet, state.key, question, current, signal);
  else closeItem();
}

function fillForm(fleet, question) {
  formFleet = fleet;
  fill(form.elements.by, fleet.counters.map((counter) => option(counter, words(counter))));
  const spaces = new Set(["", ...(fleet.spaces ?? []), question.of]);
  fill(form.elements.of, [...spaces].map((of) => option(of, spaceTitle(of))));
  fill(byId("labels"), Object.entries(fleet.labels).flatMap(([label, values]) => values.slice(0, 200).map((value) => option(`${label}=${value}`))));
  const choices = new Map([["", "Nothing"], [fleet.counters.join(), "Every counter"], ...fleet.counters.map((counter) => [counter, words(counter)])]);
  if (!choices.has(question.also.join())) choices.set(question.also.join(), words(question.also.join(", ")));
  fill(form.elements.also, [...choices].map(([value, text]) => option(value, text)));
  form.elements.also.value = question.also.join();
  for (const name of fields) form.elements[name].value = question[name];
  for (const name of ends) form.elements[name].value = inLocalTime(question[name]);
  for (const name of filters) form.elements[name].value = joinTexts(question[name]);
  form.elements.where.value = question.where.join(", ");
}

function submit(changes) {
  // A link from elsewhere may also name a row to open.
  const key = "fromElsewhere" in document.body.dataset ? address.read().key : "";
  delete document.body.dataset.fromElsewhere;
  if (current) current.id = null;
  address.go({ ...changes, view: "top", key });
}

form.onsubmit = (event) => {
  event.preventDefault();
  const text = (name) => (name === "prefix" ? form.elements[name].value : form.elements[name].value.trim());
  // A text that came in a link may hold anything, and stays whole until it is edited.
  const given = address.read();
  const texts = (name) => (form.elements[name].value === joinTexts(given[name]) ? given[name] : splitTexts(text(name)));
  const values = [...fields.map((name) => [name, text(name)]), ...filters.map((name) => [name, texts(name)])];
  const times = ends.map((name) => (text(name) === inLocalTime(given[name]) ? given[name] : text(name)));
  submit({ ...Object.fromEntries(values), ...anchored(...times, new Date(), formFleet), also: text("also").split(","), where: splitWhere(text("where"), formFleet.labels) });
};

// A window either has its times or is the last so long, so writing one clears the other.
form.elements.since.oninput = () => (form.elements.last.value = "");
form.elements.last.oninput = () => (form.elements.since.value = form.elements.until.value = "");
// A prefix or a filter speaks of one space's keys.
form.elements.of.onchange = () => {
  for (const name of ["prefix", "depth", "group", ...filters]) form.elements[name].value = "";
};
// A rise needs two windows.
form.elements.sort.onchange = () => {
  const { sort, compare, last, since } = form.elements;
  if (!sort.value) return;
  compare.value ||= "1h";
  if (!since.value) last.value ||= "15m";
};
byId("more-fields").onclick = ({ currentTarget: button }) => (button.ariaExpanded = String(button.ariaExpanded !== "true"));

// getSoFar asks about a window that has yet to end as about an open one, which has the same counts.
// The coordinator is likelier to have reports on that, and those bound the branches that are away.
async function getSoFar(values, signal) {
  const end = Date.parse(values.until);
  if (values.since && end > Date.now()) {
    const answer = await get("top", { ...values, until: "" }, signal);
    // The window may have ended meanwhile, or this browser's clock may be slow.
    if (Object.values(answer.snapshots ?? {}).every((s) => Date.parse(s.taken_at) < end)) return { ...answer, until: values.until };
  }
  return get("top", values, signal);
}

// getTop asks a question. A rise needs the same times in both windows, and branches keep ever fewer of the
// earlier one's. So a list or a link that has grown too old for its own times gets the narrowest that will do.
async function getTop(values, signal) {
  const wider = values.sort === "rise" && values.since ? widerWindows(values) : [];
  let refusal;
  for (const times of [{}, ...wider]) {
    try {
      return await getSoFar({ ...values, ...times }, signal);
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      refusal ??= error;
    }
  }
  throw refusal;
}

// ask resolves to the answer, if there is one. It sets asking.scope, which an item's question shares, before it first waits.
async function ask(fleet, question, asking) {
  const { signal } = asking.cancel;
  const askedAt = new Date();
  const focused = document.activeElement;
  const tag = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const answered = new AbortController();
  fill(byId("verdict"), banner("waiting", "Asking", "Waiting for the branches…"));
  byId("answer").ariaBusy = "true";
  byId("export").disabled = byId("copy-link").disabled = true;
  followProgress(tag, AbortSignal.any([signal, answered.signal]));
  let answer;
  try {
    asking.scope = { of: question.of, where: question.where, wait: question.wait, last: question.last, widen: "true", ...resolve(question.since, question.until, askedAt, fleet) };
    answer = await getTop({ ...question, ...asking.scope, sources: question.sort !== "rise" && [groupLabel(fleet), "name"], explain: "true", tag }, signal);
    set(asking.scope, windowOf(answer));
    showAnswer(question, answer, askedAt, signal);
    fill(byId("other-spaces"), spaceLinks(fleet, question, answer));
    restoreFocus(focused);
    showBarePath(question, asking.scope, signal);
    // A key that ends in a slash, as a client's does, looks like a group until it turns out to have nothing below it.
    if (question.depth && answer.items.length === 1 && answer.items[0].key === question.prefix && !address.read().key) address.go({ key: question.prefix });
  } catch (error) {
    if (signal.aborted) return;
    const problem = banner("problem", "No answer", error.message);
    if (error instanceof Refused && question.sort === "rise") problem.append(set(el("button", "Sort by total"), { onclick: () => submit({ sort: "" }) }));
    fill(byId("verdict"), problem);
    byId("answer").hidden = true;
    asking.id = null;
  } finally {
    answered.abort();
  }
  byId("answer").ariaBusy = "false";
  return answer;
}

// restoreFocus gives the first row the focus, if the link or button that asked has gone with the last answer.
function restoreFocus(asker) {
  if (asker === document.body || asker.checkVisibility() || ![asker, document.body].includes(document.activeElement)) return;
  (byId("ranking").querySelector("a") ?? form.elements.prefix).focus({ preventScroll: true });
}

async function followProgress(tag, signal) {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, 1000));
    if (signal.aborted) return;
    if (byId("token").open) continue;
    // The question itself will report any failure.
    const list = await poll("questions", signal, (error) => fill(byId("verdict"), banner("problem", "No answer yet", error.message))).catch(() => null);
    const p = list?.questions.find((other) => other.tag === tag);
    if (!p || signal.aborted) continue;
    const line = banner("waiting", `Round ${p.round}`,
      `${grouped(p.answered)} of ${counted(p.asked, "branch has", "branches have")} answered after ${age(p.seconds)}, with ${size(p.bytes_received)}.`);
    line.append(set(el("progress"), { max: p.asked || 1, value: p.answered }));
    fill(byId("verdict"), line);
  }
}

// exportName has all of the question, since the file's columns have only its counter and window.
function exportName(question, answer) {
  const terms = ["of", "prefix", ...filters, "depth", "group", "where", "last", "since", "until", "compare", "sort"].flatMap((name) => [question[name]].flat().filter(Boolean).map((value) => `${name}-${value}`));
  const scope = terms.join("-").replaceAll("!=", "-not-").replace(/[^\p{L}\p{N}_.]+/gu, "-").replace(/-$/, "");
  // A file's name may have 255 bytes, and a character four.
  return `${["top", answer.k, answer.by, [...scope].slice(0, /^[ -~]*$/.test(scope) ? 160 : 40).join(""), answer.status].filter(Boolean).join("-")}.csv`;
}

function showAnswer(question, answer, askedAt, signal) {
  const verdict = answer.status === "exact"
    ? banner("exact", "Exact", `Proven over ${counted(answer.branches, "branch", "branches")} in ${counted(answer.rounds, "round", "rounds")}, ${asOf(takenAt(answer))}.`)
    : incomplete(answer, answer.branches, lead(answer), answer.answered && `${turnout(answer)} `,
      doubts(answer, new Date()), answer.outsiders && ` ${outsiders(answer)}`, ratioNote(answer));
  if (answer.missing.some((m) => m.closed)) {
    verdict.append(set(el("button", "Leave out closed branches"), { onclick: () => address.go({ where: [...question.where, "open=now"] }) }));
  }
  if (answer.wait_needed_seconds) {
    const wait = Math.min(10 * Math.ceil((1.5 * answer.wait_needed_seconds) / 10), 3600);
    verdict.append(set(el("button", `Wait up to ${age(wait)} for the proof`), { onclick: () => submit({ wait: `${wait}s` }) }));
  }
  fill(byId("verdict"), verdict, caveat(coverageNotes(answer, answer.branches)),
    answer.before && caveat(coverageNotes(answer.before, answer.branches).map((note) => `In the earlier window: ${note}`)));
  showRanking(question, answer);
  byId("sources").hidden = Boolean(answer.sort);
  if (!answer.sort) showSources(byId("sources"), question, answer);
  showRounds(answer);
  showMissing(isUnproven(answer) ? { ...answer, missing: [] } : answer);
  fill(byId("over-time"), historySection({ prefix: question.prefix }, question, signal)).hidden = filters.some((name) => question[name].length > 0);
  byId("answer").hidden = false;
  // A reader who came from far down the last list would otherwise start in the middle of this one.
  if (byId("verdict").getBoundingClientRect().top < 0) byId("verdict").scrollIntoView();
  byId("export").disabled = byId("copy-link").disabled = false;
  byId("copy-link").onclick = () => copyLink(answer);
  byId("export").onclick = () => saveCSV(exportName(question, answer), csv(answer, question.also, askedAt));
}

async function copyLink(answer) {
  const [button, { href }] = [byId("copy-link"), new URL(address.link(windowOf(answer)), location.href)];
  fill(button, await navigator.clipboard.writeText(href).then(() => "Copied", () => "Copy it from the address bar"));
  setTimeout(() => fill(button, "Copy link"), 2000);
}
