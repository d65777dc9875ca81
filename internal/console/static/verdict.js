// The sentences of the Go package display, which say how far an answer can be trusted.
import { age, ageOf, counted, grouped, share, words } from "./format.js";

const namedMissing = 3;

export function absence(missing, now) {
  if (missing.reason !== "unreachable") return words(missing.reason);
  return missing.last_contact ? `unreachable for ${ageOf(missing.last_contact, now)}` : "unreachable, not heard from";
}

export const longestSilentFirst = (missing) => missing.toSorted((a, b) => new Date(a.last_contact ?? 0) - new Date(b.last_contact ?? 0));

export function whoIsMissing(missing, of, now) {
  const sorted = longestSilentFirst(missing);
  const names = sorted.slice(0, namedMissing).map((m) => `${m.branch} (${absence(m, now)})`);
  const rest = sorted.slice(namedMissing);
  const reasons = [...Map.groupBy(rest, (m) => m.reason)];
  const others = reasons.map(([reason, list]) => (reasons.length > 1 ? `${grouped(list.length)} ` : "") + words(reason)).sort();
  const more = rest.length ? ` and ${grouped(rest.length)} more (${others.join(", ")})` : "";
  return `${grouped(missing.length)} of ${counted(of, "branch", "branches")} ${missing.length === 1 ? "is" : "are"} missing: ${names.join(", ")}${more}.`;
}

export function outlook({ items, missing, k, unlisted_upper }) {
  if (unlisted_upper === null) return "There is no upper bound on what is missing, so the ranking could change.";
  const start = `Going by snapshots up to ${age(Math.max(0, ...missing.map((m) => m.snapshot_age_seconds ?? 0)))} old, `;
  const certain = items.filter((item) => item.certain).length;
  if (certain < items.length) return `${start}the ranking could change, with ${grouped(certain)} of ${counted(items.length, "row", "rows")} certain to stay in it.`;
  if (items.length < k && unlisted_upper !== "0") return `${start}the ranking could change: other keys may belong in it.`;
  if (items.some((item, i) => i > 0 && (item.upper === null || BigInt(item.upper) >= BigInt(items[i - 1].lower)))) {
    return `${start}these are the right keys, but their order could change.`;
  }
  return `${start}the ranking is proven; only traffic since then could change it.`;
}

// doubts is all that must be said of an incomplete answer.
export function doubts(answer, now) {
  const estimate = answer.uncounted_share_estimate > 0 ? ` An estimated ${share(answer.uncounted_share_estimate, 1)} of traffic is uncounted.` : "";
  return `${whoIsMissing(answer.missing, answer.branches, now)} ${outlook(answer)}${estimate}`;
}
