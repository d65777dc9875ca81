// The one line that an incomplete answer opens with, as in lead.go of the Go package display.
import { banner, el, set } from "./dom.js";
import { age, counted, grouped, hasAnswered, isUnproven } from "./format.js";

// lead says what a ranking proves. It is empty if there is no such short account.
export function lead(answer) {
  const { answered, items, missing, k } = answer;
  if (!answered?.branches || items.length === 0 || isUnproven(answer) || answer.unverified) return "";
  const certain = items.filter((item) => item.certain_among_answered).length;
  const proof = answered.proven ? "Top" : `${grouped(certain)} of ${counted(items.length, "row", "rows")} proven to be in the top`;
  return `${proof} ${grouped(k)} of ${whoAnswered(missing, answer.branches, answered.others_share_estimate)}.`;
}

// sumsLead is lead for figures that add branches up.
export const sumsLead = ({ missing, unverified }, of, estimate) =>
  (missing.length === 0 || absent(missing).length === of || unverified ? "" : `Sums of ${whoAnswered(missing, of, estimate)}.`);

const absent = (missing) => missing.filter((m) => !hasAnswered(m));

function whoAnswered(missing, of, estimate) {
  const away = absent(missing);
  const partly = missing.length > away.length ? `, ${grouped(missing.length - away.length)} of them only in part` : "";
  const who = `the ${counted(of - away.length, "branch", "branches")} that answered${partly}`;
  if (away.length === 0) return who;
  const state = away.every((m) => m.reason === "unreachable") ? "away" : "missing";
  return `${who}; ${counted(away.length, "is", "are")} ${state}${estimate === undefined ? "" : `, ${roughly(estimate)} of traffic`}`;
}

export function roughly(part) {
  const tenths = Math.round(1000 * part);
  return tenths < 1 ? "under 0.1%" : tenths < 10 ? `about 0.${tenths}%` : `about ${Math.round(100 * part)}%`;
}

// covers says how much of a missing branch's traffic the bounds of its answer hold.
export function covers(m) {
  if (hasAnswered(m)) return "all that it has";
  if (m.snapshot_age_seconds === undefined) return "nothing";
  return m.window_share === undefined ? `until ${age(m.snapshot_age_seconds)} ago` : `${Math.floor(100 * m.window_share)}% of the window`;
}

// isMet reports whether so many branches are enough for a min-coverage, which may be undefined.
export const isMet = (minCoverage, covered, of) => covered > 0 && (100 * covered) / of >= parseFloat(minCoverage);

// isEnough reports whether an incomplete answer meets the fleet's min-coverage.
export const isEnough = ({ min_coverage, missing, unverified }, of) => Boolean(min_coverage) && !unverified && isMet(min_coverage, of - missing.length, of);

// The overview draws its banner again with each answer, so the reader's choice is kept here.
let showsDetails = false;

// incomplete is the banner of an incomplete answer over so many branches. With a first line, the rest is one click away.
// It is grey, and not amber, if the answer meets the fleet's min-coverage.
export function incomplete(answer, of, first, ...rest) {
  const kind = isEnough(answer, of) ? "incomplete.enough" : "incomplete";
  if (!first) return banner(kind, "Incomplete", rest);
  const details = el("details", el("summary", el("span.proven", first), " ", el("span.opener", "Details")), el("p", rest));
  set(details, { open: showsDetails, ontoggle: () => { showsDetails = details.open; } });
  return banner(kind, "Incomplete", details);
}
