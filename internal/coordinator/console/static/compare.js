// Comparing two windows, as in compare.go of the Go package display.
import { isComparable } from "./earlier.js";
import { amount, counted, grouped, moment } from "./format.js";

// isUnproven reports whether every branch answered, and some are listed only because they leave a ranking by rise open.
export const isUnproven = ({ missing }) => Boolean(missing[0]?.unproven);

// change compares an item's rates in the two windows, or else those at the branches that answered, which is marked.
export function change(answer, item) {
  const { by, before: earlier } = answer;
  const some = answer.missing.length > 0 && !isUnproven(answer);
  if (!isComparable(answer) || some && !item.answered) return "unknown";
  const [now, before] = (some ? [item.answered.values[by], item.answered.before] : [(item.now ?? item).lower, item.before.lower]).map(Number);
  const mark = some ? "≈ " : "";
  if (before === 0) return now === 0 ? "unknown" : `${mark}new`;
  const factor = (now * earlier.length_ratio) / before;
  const percent = Math.round(100 * factor) - 100;
  return mark + (factor >= 10 ? `×${grouped(Math.min(Math.round(factor), 1e15))}` : `${percent < 0 ? "" : "+"}${percent}%`);
}

export function earlierNote({ before: { since, until, length_ratio }, sort }) {
  const longer = ` That is ${(Math.round(10 * length_ratio) / 10).toFixed(1)} times as long, since branches keep no finer times. The change allows for that${sort ? ", but the rise does not" : ""}.`;
  return `Before is from ${moment(since)} to ${moment(until)}.${length_ratio >= 1.05 ? longer : ""}`;
}

export const riseOutlook = ({ items, k, by, unlisted_upper }) =>
  `Each row's rise is exact, and ${grouped(items.filter((item) => item.certain).length)} of ${counted(items.length, "row is", "rows are")} certain to be in the top ${grouped(k)}.`
  + ` A key that is not listed may have risen by up to ${amount(by, unlisted_upper, "up")}.`;
