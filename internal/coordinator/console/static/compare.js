// Comparing two windows, as in compare.go of the Go package display.
import { isComparable } from "./earlier.js";
import { changeBetween, ofTop } from "./figure.js";
import { amount, counted, grouped, isUnproven, moment } from "./format.js";

// change compares an item's rates in the two windows, or else those at the branches that answered, which is marked.
export function change(answer, item) {
  const { by, before: earlier } = answer;
  const some = answer.missing.length > 0 && !isUnproven(answer);
  if (!isComparable(answer) || answer.missing.length > 0 && !item.answered) return "unknown";
  const [now, before] = some ? [item.answered.values[by], item.answered.before] : [(item.now ?? item).lower, item.before.lower];
  return changeBetween(now, before, earlier.length_ratio, Math.min(ofTop.count(answer, by, item.now ?? item).kind, ofTop.earlier(answer, item).kind));
}

export function earlierNote({ before: { since, until, length_ratio }, sort }) {
  const longer = ` That is ${(Math.round(10 * length_ratio) / 10).toFixed(1)} times as long, since branches keep no finer times. The change allows for that${sort ? ", but the rise does not" : ""}.`;
  return `Before is from ${moment(since)} to ${moment(until)}.${length_ratio >= 1.05 ? longer : ""}`;
}

export const riseOutlook = ({ items, k, by, unlisted_upper }) =>
  `Each row's rise is exact, and ${grouped(items.filter((item) => item.certain).length)} of ${counted(items.length, "row is", "rows are")} certain to be in the top ${grouped(k)}.`
  + ` A key that is not listed may have risen by up to ${amount(by, unlisted_upper, "up")}.`;
