// A figure is a number with how far it can be trusted. This file alone makes and writes them,
// as figure.go does in the Go packages client and display.
import { lacksBefore } from "./earlier.js";
import { amount, grouped, hasAnswered, hasLoss, isPartly, isUnproven, share } from "./format.js";

// The kinds of figure. A weaker one is smaller.
export const [unknown, estimated, bounded, exact] = [0, 1, 2, 3];

/** @type {(kind: number, value?: any, upper?: any) => {kind: number, value: any, upper: any}} */
const make = (kind, value = 0, upper = null) => ({ kind, value, upper });

// A shortfall is what may keep a sum below the traffic. Uncounted traffic is in no batch, so no upper bound
// holds and 0 says nothing. An unheard sum may lack some batches. With nothing, no branch has counted.
function count({ uncounted = false, unheard = false, nothing = false }, { lower, upper = null }) {
  if (nothing || uncounted && BigInt(lower) === 0n) return make(unknown);
  if (uncounted) return make(bounded, lower);
  return make(unheard || upper !== lower ? bounded : exact, lower, upper);
}

const sum = (shortfall, n) => count(shortfall, { lower: n, upper: shortfall.unheard ? null : n });

const ratio = ({ uncounted = false, unheard = false }, value) => (value === undefined ? make(unknown) : make(uncounted || unheard ? estimated : exact, value));

const shortfallOf = (coverage, counter, unheard) =>
  ({ uncounted: isPartly(counter, coverage) || hasLoss(coverage), unheard: Boolean(unheard), nothing: Boolean(coverage.late_start?.nothing_counted) });

// atBranch leaves out the other branches' losses, which cannot change this one's figures.
const atBranch = (answer, branch) => ({ ...answer, written_off: answer.written_off?.filter((w) => w.branch === branch) });

const isUnheard = (answer) => answer.status !== "exact" && (Boolean(answer.unverified) || !isUnproven(answer));

const hasPart = (m) => hasAnswered(m) && !m.unproven;

// plus adds two counts, and keeps the weaker kind. An unknown count is at least 0, so it leaves the other as a lower bound.
export function plus(f, g) {
  const [kind, value] = [Math.min(f.kind, g.kind), BigInt(f.value) + BigInt(g.value)];
  return make(kind === unknown && value > 0n ? Math.min(Math.max(f.kind, g.kind), bounded) : kind, value);
}

// shareOf divides two figures. Unless both are exact the truth may be larger or smaller, and a part of 0 says nothing.
export function shareOf(part, whole) {
  const kind = Math.min(part.kind, whole.kind);
  if (kind === unknown || Number(whole.value) === 0 || kind !== exact && Number(part.value) === 0) return make(unknown);
  return make(kind === exact ? exact : estimated, Number(part.value) / Number(whole.value));
}

function traffic(answer, value, shortfall) {
  const { kind } = sum(shortfall, BigInt(Math.round(value)));
  return answer.traffic_is_estimate ? make(estimated, value) : make(kind, kind === unknown ? 0 : value);
}

// These have the figures of each kind of answer. See the methods of the Go package client.
export const ofTop = {
  count: (answer, counter, bounds) => count(shortfallOf(answer, counter, isUnheard(answer)), bounds),
  ranked: (answer, item) => count(answer.sort ? { unheard: isUnheard(answer) } : shortfallOf(answer, answer.by, isUnheard(answer)), item),
  answered(answer, item, unheard = answer.missing.some(hasPart)) {
    return count(answer.sort ? { unheard } : shortfallOf(answer, answer.by, unheard), item.among_answered ?? item);
  },
  earlier(answer, item) {
    const shortfall = shortfallOf(answer.before, answer.by, isUnheard(answer));
    return count({ ...shortfall, uncounted: shortfall.uncounted || answer.missing.some(hasPart) }, lacksBefore(answer) ? { lower: item.before.lower } : item.before);
  },
  ratio: (answer, all, answered) =>
    (all === undefined || !answer.missing.every(hasAnswered) ? ratio({ unheard: true }, answered) : ratio(shortfallOf(answer, "", isUnheard(answer)), all)),
  traffic: (answer) => traffic(answer, answer.answered?.traffic ?? answer.all_traffic, shortfallOf(answer, answer.by, isUnheard(answer))),
  source(answer, label, source) {
    const unheard = source.missing > 0 || answer.missing.some((m) => hasPart(m) && (label !== "name" || m.branch === source.value)) || answer.unverified;
    return traffic(answer, source.traffic, shortfallOf(label === "name" ? atBranch(answer, source.value) : answer, answer.by, unheard));
  },
};

// A point of a history is such an answer too. An answer leaves out the counters that no branch counts.
export const ofItem = {
  count: (answer, counter) => (Object.hasOwn(answer.lower, counter) ? sum(shortfallOf(answer, counter, answer.status !== "exact"), answer.lower[counter]) : make(unknown)),
  ratio: (answer, value) => ratio(shortfallOf(answer, "", answer.status !== "exact"), value),
  holder: (answer, { branch, values }, counter) =>
    sum(shortfallOf(atBranch(answer, branch), counter, answer.missing.some((m) => m.branch === branch) || answer.unverified), values[counter] ?? "0"),
  rest: (answer, counter) => sum(shortfallOf(answer, counter, answer.status !== "exact"), "0"),
};

const groupShortfall = (answer, g, counter) => ({
  uncounted: Boolean(g.partly_counted?.includes(counter) || g.written_off), unheard: Boolean(g.missing || answer.unverified), nothing: Boolean(!g.answered || g.nothing_counted),
});

export const ofTraffic = {
  count: (answer, g, counter) => (g.counters[counter] ? count(groupShortfall(answer, g, counter), g.counters[counter]) : make(unknown)),
  ratio: (answer, g, value) => ratio({ ...groupShortfall(answer, g, ""), ...(g.late_start && { unheard: true }) }, value),
};

const rowShortfall = (report, row, counter) => ({ uncounted: Boolean(row.missing || row.partly_counted?.includes(counter)), unheard: Boolean(row.late_start || report.unverified) });

export const ofReport = {
  count: (report, row, counter) => (row ? sum(rowShortfall(report, row, counter), row.counts[counter] ?? "0") : make(unknown)),
  ratio: (report, row, value) => ratio(rowShortfall(report, row, ""), value),
  object: (report, { value }) => sum({ ...rowShortfall(report, report.total, report.top.by), ...(report.top.status === "incomplete" && { unheard: true }) }, value),
};

// marked gives a figure's text the mark of its kind.
export const marked = (kind, text) => (kind === unknown ? "unknown" : `${{ [estimated]: "≈ ", [bounded]: "≥ ", [exact]: "" }[kind]}${text}`);

// figure writes a count. The rounding is for all but a lower bound.
export const figure = (counter, { kind, value }, rounding = "nearest") => marked(kind, amount(counter, value, kind === bounded ? "down" : rounding));

// trafficFigure is figure for a sum over all selected keys, of which only the first seven digits are known.
export function trafficFigure(counter, { kind, value }) {
  if (value < 1e6 || counter.includes("bytes")) return figure(counter, { kind, value: BigInt(Math.round(value)) });
  return marked(kind, value.toLocaleString("en-US", { notation: "compact", compactDisplay: "long", maximumSignificantDigits: 4, roundingMode: kind === bounded ? "trunc" : "halfExpand" }));
}

export const percentage = ({ kind, value }) => marked(kind, share(value, 1));

// shortPercentage has one decimal. A link's share is above 1 after a download that began before the window, or if the roster's rate is too low.
export const shortPercentage = ({ kind, value }) => (value > 1 ? "over 100%" : marked(kind, `${(100 * value).toFixed(1)}%`));

// changeBetween compares two counts, of which the earlier is over lengthRatio times as long.
export function changeBetween(now, before, lengthRatio, weakest) {
  const kind = weakest === bounded ? estimated : weakest;
  if (Number(before) === 0) return Number(now) === 0 ? "unknown" : marked(kind, "new");
  const factor = (Number(now) * lengthRatio) / Number(before);
  const percent = Math.round(100 * factor) - 100;
  return marked(kind, factor >= 10 ? `×${grouped(Math.min(Math.round(factor), 1e15))}` : `${percent < 0 ? "" : "+"}${percent}%`);
}
