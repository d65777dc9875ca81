// The sentences of the Go package display, which say how far an answer can be trusted.
import { riseOutlook } from "./compare.js";
import { age, ageOf, counted, grouped, hasAnswered, hasLoss, isUnproven, lateStarters, leftOutAsClosed, moment, someNames, words } from "./format.js";

const namedMissing = 3;

const whyMissing = (m) => (m.not_counted ? "not_counted" : m.gap ? "gap" : m.unproven ? "unproven" : m.full ? "full" : m.lost && !m.silent ? "loss" : m.reason);

export function absence(missing, now) {
  if (missing.reason !== "unreachable") return words(whyMissing(missing));
  if (missing.closed) return "closed, but may have counted in this time";
  return missing.last_contact ? `unreachable for ${ageOf(missing.last_contact, now)}` : "unreachable, not heard from";
}

export const longestSilentFirst = (missing) => missing.toSorted((a, b) => +new Date(a.last_contact ?? 0) - +new Date(b.last_contact ?? 0));

export function whoIsMissing(missing, of, now) {
  if (missing.length === 0) return "";
  const sorted = longestSilentFirst(missing);
  const names = sorted.slice(0, namedMissing).map((m) => `${m.branch} (${absence(m, now)})`);
  const rest = sorted.slice(namedMissing);
  const reasons = [...Map.groupBy(rest, whyMissing)];
  const others = reasons.map(([reason, list]) => (reasons.length > 1 ? `${grouped(list.length)} ` : "") + words(reason)).sort();
  const more = rest.length ? ` and ${grouped(rest.length)} more (${others.join(", ")})` : "";
  return `${grouped(missing.length)} of ${counted(of, "branch", "branches")} ${missing.length === 1 ? "is" : "are"} missing: ${names.join(", ")}${more}.`;
}

// unverifiedNote starts with a space, or is empty.
export const unverifiedNote = (unverified, now) => (unverified
  ? ` Unverified for ${ageOf(unverified.since, now)}: ${unverified.reason}. A branch may have been added or revoked, or have lost data, unnoticed.` : "");

export function outlook(answer) {
  const { items, missing, k, unlisted_upper, unverified } = answer;
  if (unlisted_upper === null) return "There is no upper bound on what is missing, so the ranking could change.";
  if (unverified) return "No row is certain.";
  if (answer.sort) return riseOutlook(answer);
  const start = `Going by snapshots up to ${age(Math.max(0, ...missing.map((m) => m.snapshot_age_seconds ?? 0)))} old, `;
  const certain = items.filter((item) => item.certain).length;
  if (certain < items.length) return `${start}the ranking could change, with ${grouped(certain)} of ${counted(items.length, "row", "rows")} certain to stay in it.`;
  if (items.length < k && unlisted_upper !== "0") return `${start}the ranking could change: other keys may belong in it.`;
  if (items.some((item, i) => i > 0 && (item.upper === null || BigInt(item.upper) >= BigInt(items[i - 1].lower)))) {
    return `${start}these are the right keys, but their order could change.`;
  }
  if (missing.some((m) => m.lost)) return `${start}the ranking is proven for all that is left.`;
  return `${start}the ranking is proven; only traffic since then could change it.`;
}

// lackNotes explains the missing branches that lack counts: the first that is full, the first
// with each kind of gap, and the first few with a loss. It starts with a space, or is empty.
export function lackNotes(missing) {
  const full = missing.find((m) => m.full);
  return (full ? ` Asking again will not help with a full branch (${full.branch}: ${full.detail}).` : "")
    + flawNotes(missing.filter((m) => !m.silent), "with a gap counts with what it has", "with a loss counts with all that it still has")
    + flawNotes(missing.filter((m) => m.silent), "that is left out has a gap", "that is left out has a loss");
}

const whenLost = ({ since, until }) => `${since ? `between ${moment(since)} and` : "before"} ${moment(until)}`;

function flawNotes(missing, ofGap, ofLoss) {
  const gaps = [...Map.groupBy(missing.filter((m) => m.gap), (m) => m.detail ?? "")].slice(0, namedMissing).map(([detail, [m]]) => `${m.branch}: ${detail}`);
  const losses = missing.filter((m) => m.lost).slice(0, namedMissing).map(({ branch, lost }) => `${branch}: batches from ${whenLost(lost)} were written off`);
  return (gaps.length > 0 ? ` A branch ${ofGap} (${gaps.join("; ")}).` : "")
    + (losses.length > 0 ? ` A branch ${ofLoss} (${losses.join("; ")}).` : "");
}

// doubts is all that must be said of an incomplete answer.
export function doubts(answer, now) {
  const who = isUnproven(answer) ? `Every branch answered, but the small rises at ${grouped(answer.missing.length)} are too many to rule out.`
    : whoIsMissing(answer.missing, answer.branches, now);
  return `${who}${unverifiedNote(answer.unverified, now)} ${outlook(answer)}${lackNotes(answer.missing)}`.trim();
}

// coverageNotes has some sentences on what was not counted. Counters of which the same is to be said share one.
export function coverageNotes(coverage, of) {
  const { partly_counted = {}, counted_since = {}, late_start: late, not_fed = [], bytes_served: served, written_off = [], removed = [] } = coverage;
  const who = (n, examples) => `${grouped(n)} of ${counted(of, "branch", "branches")} (${examples.join(", ")}${n > examples.length ? ", …" : ""})`;
  const how = (counter, { branches, never, unknown }) => {
    if (unknown === branches) return "not known to be counted";
    if (Object.hasOwn(counted_since, counter)) return `counted in full only since ${moment(counted_since[counter])}`;
    return never === branches ? "not counted" : "only partly counted";
  };
  const endingOf = (counter, partial = partly_counted[counter]) => `${how(counter, partial).replace("counted", coverage.of ? `counted by ${coverage.of}` : "counted")} at ${who(partial.branches, partial.examples)}.`;
  const notes = [...Map.groupBy(Object.keys(partly_counted).sort(), (counter) => endingOf(counter))].map(([ending, counters]) =>
    (counters.length > 1 ? `${counters.slice(0, -1).join(", ")} and ${counters.at(-1)} were ${ending}` : `${counters[0]} was ${ending}`));
  const losses = written_off.slice(0, namedMissing).map((w) => `${w.branch} ${whenLost(w)}`);
  if (losses.length > 0) notes.push(`Counts were lost and written off at ${who(written_off.length, losses)}, so the figures may be too low.`);
  if (removed.length > 0) {
    notes.push(`This lacks the counts of ${counted(removed.length, "branch that was", "branches that were")} taken off the roster (${someNames(removed, namedMissing, ", ")}).`);
  }
  if (lateStarters(coverage) > 0) notes.push(`Counting ${late.never === late.branches ? "had not begun" : "began only after the window's start"} at ${who(lateStarters(coverage), late.examples)}.`);
  if (not_fed.length > 0) notes.push(`A shipper has stopped or is far behind at ${who(not_fed.length, not_fed.slice(0, namedMissing))}, so the counts from there are old.`);
  if (served) notes.push(`Bytes are those served, and not those fetched, at ${who(served.branches, served.examples)}, whose logs do not say what was fetched.`);
  return [...notes, ...closureNotes(coverage)];
}

function closureNotes({ closed = [], closed_but_counting: counting = [] }) {
  const names = (list) => someNames(list, namedMissing, ", ");
  const connected = closed.filter((c) => c.connected);
  return [
    closed.length > 0 && `${leftOutAsClosed}${names(closed)}.`,
    connected.length > 0 && `Closed but connected, so perhaps counting: ${names(connected)}.`,
    counting.length > 0 && `Closed but counting, and so included: ${names(counting.map((branch) => ({ branch })))}. 'treetop reopen' ends a closure.`,
  ].filter(Boolean);
}

// allClosures lists the closed branches of some answers, each once.
export const allClosures = (answers) => ({
  closed: [...new Map(answers.flatMap((a) => a.closed ?? []).map((c) => [c.branch, c])).values()],
  closed_but_counting: [...new Set(answers.flatMap((a) => a.closed_but_counting ?? []))].sort(),
});

// allLosses lists the write-offs of some answers, with one for each branch that spans all of its own.
export function allLosses(answers) {
  const byBranch = Map.groupBy(answers.flatMap((a) => a.written_off ?? []), (w) => w.branch);
  return [...byBranch.keys()].sort().map((branch) => {
    const times = (end) => byBranch.get(branch).map((w) => w[end] ?? "").sort();
    return { branch, since: times("since")[0], until: times("until").at(-1) };
  });
}

const cacheCounters = ["bytes_saved", "misses", "bytes_missed"];

// whyEmpty says why an answer lists no keys, and what to try.
export function whyEmpty(question, answer) {
  const [missing, branches] = [answer.missing.filter((m) => !hasAnswered(m)), answer.branches];
  if (missing.length === branches) return `No keys are listed, because no branch answered${missing[0]?.detail ? ` (${missing[0].branch}: ${missing[0].detail})` : ""}.`;
  const why = whyNoKeys(question, answer);
  if (missing.length > 0) return `At the branches that answered, ${why}`;
  return answer.missing.length > 0 || answer.unverified || hasLoss(answer) ? `As far as is known, ${why}` : why[0].toUpperCase() + why.slice(1);
}

// whyNoKeys speaks only of the branches that answered. It starts in lower case.
function whyNoKeys(question, { by, sort, since, until, missing, late_start, partly_counted = {}, written_off = [] }) {
  if (late_start?.nothing_counted && written_off.length > 0) return `no counts are left${since || until ? " in this window" : ""}: they were lost and written off.`;
  if (late_start?.nothing_counted) {
    return until ? "nothing had been counted by the end of this window." : "nothing has been counted yet. Feed each branch its cache's log, with 'treetop ship'.";
  }
  const any = `has any ${by}${since || until ? " in this window" : ""}`;
  if (missing.some((m) => m.not_counted)) return `no ${question.of} ${any}, but some branches have not counted by ${question.of}.`;
  if (question.of && !sort && !Object.hasOwn(partly_counted, by)) {
    return `no such ${question.of} ${any}. Errors count only as errors_4xx and errors_5xx, and origins have only what they were asked for.`;
  }
  if (Object.hasOwn(partly_counted, by) && partly_counted[by].never > 0) {
    const advice = cacheCounters.includes(by) ? " A log without a cache status counts only requests: rank by those, or add the status to the log's format." : "";
    return `no key has any ${by}, which some branches do not count.${advice}`;
  }
  if (Object.hasOwn(partly_counted, by)) return `no such key is known to have any ${by}${since || until ? " in this window" : ""}.`;
  if (sort) return `no such key was found to have more ${by} than in the earlier window.`;
  if (["contains", "exclude", "suffix"].some((name) => question[name]?.length > 0)) {
    return `no key that passes the filters ${any}. Filters match the whole ${question.group ? "path" : "key"}, and are case-sensitive.`;
  }
  if (question.prefix) return `no key that starts with ${question.prefix} ${any}. A key from a log with hosts starts with its host, as in shop.example/img/.`;
  if (since || until) return `no key has any ${by} in this window. Try a longer one.`;
  return `no key has any ${by} yet. See that the branches are being fed.`;
}
