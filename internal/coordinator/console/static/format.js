// Figures and text for people, as in the Go package display. Counts stay
// strings or BigInts, since they pass 2^53.
import { compared } from "./earlier.js";

// safe spells out every character that would not simply show as itself.
export const safe = (text) =>
  String(text).replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu, (found) =>
    found.split("").map((unit) => "\\u" + unit.charCodeAt(0).toString(16).padStart(4, "0")).join(""));

export const grouped = (n) => BigInt(n).toLocaleString("en-US");

export const counted = (n, one, many) => `${grouped(n)} ${n === 1 ? one : many}`;

// hasAnswered reports whether a missing branch counts with what it has.
export const hasAnswered = (m) => !m.silent && Boolean(m.full || m.gap || m.lost || m.unproven);

// someNames joins the names of the first few branches of a list.
export const someNames = (list, most, between) =>
  list.slice(0, most).map((entry) => entry.branch).join(between) + (list.length > most ? ` and ${grouped(list.length - most)} more` : "");

// regionAmong returns a roster's spelling of the label region, if it has one.
export const regionAmong = (labels) => labels.find((label) => label.toLowerCase() === "region");

export const leftOutAsClosed = "Left out as closed: ";

// isOffAndClosed reports whether a branch of the fleet's list is down while it is closed, which is no trouble.
export const isOffAndClosed = (b) => Boolean(b.closed) && b.state === "down";

export const words = (name) => name.replaceAll("_", " ");

export const sentence = (text) => text.replace(/^./, (first) => first.toUpperCase());

// amount writes a counter's value. Pass "down" for a lower bound and "up" for an upper one.
export const amount = (counter, n, rounding) => (counter.includes("bytes") ? size(n, rounding) : grouped(n));

export const isPartly = (counter, { partly_counted = {} }) => Object.hasOwn(partly_counted, counter);

export const hasLoss = ({ written_off = [] }) => written_off.length > 0;

// mayBeShort reports whether a counter's sums may be below the traffic of the branches that answered.
export const mayBeShort = (counter, coverage) => isPartly(counter, coverage) || hasLoss(coverage);

// atBranch returns an answer without the other branches' losses, which cannot change this one's figures.
export const atBranch = (answer, branch) => ({ ...answer, written_off: answer.written_off?.filter((w) => w.branch === branch) });

// lateStarters is how many branches began to count late. One that has lost its early batches did not.
export const lateStarters = ({ late_start: late }) => (late ? late.branches - (late.written_off ?? 0) : 0);

// figure writes a counter's bounds beside a key. If the counter was only partly counted, or counts were
// written off, the sum is no more than a lower bound on the traffic, and 0 says nothing at all.
export function figure(counter, { lower, upper }, coverage, rounding = "nearest") {
  const short = mayBeShort(counter, coverage);
  if (short && BigInt(lower) === 0n || coverage.late_start?.nothing_counted) return "unknown";
  return short || upper !== lower ? `≥ ${amount(counter, lower, "down")}` : amount(counter, lower, rounding);
}

// trafficFigure is figure for a sum over all selected keys, of which only the first seven digits are known.
export function trafficFigure(sum, whole, answer) {
  const lower = BigInt(Math.round(sum));
  const short = sum.toLocaleString("en-US", { notation: "compact", compactDisplay: "long", maximumSignificantDigits: 4, roundingMode: whole ? "halfExpand" : "trunc" });
  // An estimate is no lower bound either.
  const text = answer.traffic_is_estimate ? `≈ ${figure(answer.by, { lower, upper: lower }, { by: answer.by })}` : figure(answer.by, { lower, upper: whole ? lower : null }, answer);
  return sum < 1e6 ? text : text.replace(grouped(lower), short);
}

export function size(count, rounding = "nearest") {
  const n = BigInt(count);
  if (n < 1000n) return `${n} B`;
  let exponent = String(n).length - 1;
  const step = 10n ** BigInt(exponent - 3);
  let digits = (n + { down: 0n, nearest: step / 2n, up: step - 1n }[rounding]) / step;
  if (digits === 10000n) [digits, exponent] = [1000n, exponent + 1];
  const point = (exponent % 3) + 1;
  return `${String(digits).slice(0, point)}.${String(digits).slice(point)} ${"kMGTPE"[Math.floor(exponent / 3) - 1]}B`;
}

export function share(part, whole) {
  if (!(whole > 0)) return "-";
  const ratio = Math.min(1, Number(part) / Number(whole));
  return ratio > 0 && ratio < 0.0001 ? "<0.01%" : `${(100 * ratio).toFixed(2)}%`;
}

// shareOf writes a part of an answer's sum. Unless the sum is all of the traffic, the true share may be larger or smaller, and a part of 0 says nothing.
export function shareOf(part, sum, counter, answer) {
  if (answer.status === "exact" && !mayBeShort(counter, answer) && !answer.traffic_is_estimate) return share(part, sum);
  return part > 0 && sum > 0 ? `≈ ${share(part, sum)}` : "unknown";
}

export const ratios = [
  { title: "Hit ratio", field: "hit_ratio", counters: ["requests", "misses"] },
  { title: "Byte hit ratio", field: "byte_hit_ratio", counters: ["bytes_saved", "bytes_missed"] },
];

export function age(seconds) {
  if (seconds < 90) return `${Math.max(0, seconds).toFixed(0)} s`;
  if (seconds < 90 * 60) return `${(seconds / 60).toFixed(0)} min`;
  if (seconds < 48 * 3600) return `${(seconds / 3600).toFixed(0)} h`;
  return `${(seconds / 86400).toFixed(0)} days`;
}

export const ageOf = (time, now = new Date()) => age((+now - +new Date(time)) / 1000);

export const rate = (kbps) => (kbps < 1000 ? `${kbps.toFixed(0)} Kb/s` : `${(kbps / 1000).toFixed(1)} Mb/s`);

export function moment(text) {
  const time = new Date(text);
  return time.toLocaleString("en-GB", {
    weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", timeZoneName: "short",
    year: time.getFullYear() === new Date().getFullYear() ? undefined : "numeric",
    second: time.getSeconds() ? "2-digit" : undefined,
  }).replaceAll(",", "").replace(/\s/g, " ");
}

// takenAt returns the time of an answer's snapshots, or else the present. It goes by the middle one, since a branch may have a wrong clock.
export function takenAt({ snapshots, missing }) {
  const away = new Set(missing?.filter((m) => !hasAnswered(m)).map((m) => m.branch));
  const times = Object.entries(snapshots ?? {}).filter(([name]) => !away.has(name)).map(([, s]) => Date.parse(s.taken_at)).sort((a, b) => a - b);
  return new Date(times[times.length >> 1] ?? Date.now());
}

export const asOf = (time) => `as of ${time.toLocaleTimeString("en-GB")}`;

// windowUsed describes the window that an answer says it covers.
export function windowUsed(answer, question) {
  const { kept_since, since = kept_since, until } = answer;
  const end = until && `${moment(until)}${new Date(until) > takenAt(answer) ? " so far" : ""}`;
  const kept = since && !question.since && !question.last ? " (all that is kept)" : "";
  if (since && until) return `from ${moment(since)} to ${end}${kept}`;
  if (since) return `since ${moment(since)}${kept}`;
  return until ? `until ${end}` : "all time";
}

// measure names what an answer ranks by.
export const measure = ({ by, sort }) => (sort ? `rise in ${by}` : by);

// csv gives the same file as `treetop top --output csv`.
export function csv(given, also, askedAt) {
  const answer = compared(given);
  const stamp = (time) => (time ? new Date(time).toISOString().replace(/\.\d+/, "") : "");
  const about = [answer.status, measure(answer), stamp(answer.since ?? answer.kept_since), stamp(answer.until), stamp(askedAt - 1000 * answer.age_seconds), Object.keys(answer.partly_counted ?? {}).sort().join(" "), answer.not_fed?.length ?? 0];
  const fields = also.length > 0 ? ratios.map((ratio) => ratio.field) : [];
  const more = [...also.flatMap((counter) => [`${counter}_lower`, `${counter}_upper`]), ...fields];
  const rows = answer.items.map((item) => [item.rank, item.key, item.total, item.lower, item.upper, item.certain, ...about,
    ...also.flatMap((counter) => [item.also[counter].lower, Object.hasOwn(given.partly_counted ?? {}, counter) ? null : item.also[counter].upper]), ...fields.map((field) => item[field])]);
  if (rows.length === 0 && (answer.status !== "exact" || hasLoss(answer))) rows.push([...Array(6).fill(""), ...about, ...more.map(() => "")]);
  const caveats = [answer.unverified?.reason, answer.missing?.filter((m) => m.gap && !m.not_counted).length ?? 0, answer.bytes_served?.branches ?? 0];
  const { answered } = answer;
  const turnout = [answer.branches, answered?.branches ?? answer.branches, someNames(answer.missing ?? [], 20, " "), answered && Math.round(1e6 * answered.others_share_estimate) / 1e6];
  const own = (item) => {
    const { lower, upper } = item.among_answered ?? item;
    return [lower === upper ? lower : "", item.certain_among_answered, item.needed_to_displace];
  };
  rows.forEach((row, i) => row.push(...caveats, ...(answer.items[i] ? own(answer.items[i]) : ["", "", ""]), ...turnout));
  rows.unshift(["rank", "key", "total", "lower", "upper", "certain", "status", "by", "since", "until", "asked_at", "partly_counted", "not_fed", ...more, "unverified", "gaps", "bytes_served",
    "answered_total", "certain_among_answered", "needed_to_displace", "branches", "answered_branches", "missing", "others_share_estimate"]);
  const losses = ({ written_off = [] }) => written_off.map((w) => w.branch).join(" ");
  if (answer.before) {
    const pair = (bounds) => [bounds?.lower, bounds?.upper];
    rows[0].push("now_lower", "now_upper", "before_lower", "before_upper", "before_since", "before_until", "before_partly_counted", "before_late_start", "before_bytes_served");
    const { since, until, partly_counted: partly = {}, late_start: late, bytes_served: served } = answer.before;
    rows.slice(1).forEach((row, i, _, item = answer.items[i]) => row.push(...pair(item?.now ?? item), ...pair(item?.before),
      stamp(since), stamp(until), Object.keys(partly).sort().join(" "), late?.branches ?? 0, served?.branches ?? 0));
  }
  rows.forEach((row, i) => row.push(...(i === 0 ? ["late_start", "written_off", "removed"] : [answer.late_start?.branches ?? 0, losses(answer), someNames(answer.removed ?? [], 20, " ")])));
  if (answer.before) rows.forEach((row, i) => row.push(i === 0 ? "before_written_off" : losses(answer.before)));
  rows.forEach((row, i, _, item = answer.items[i - 1]) => row.push(i === 0 ? "counted" : (item?.among_answered ?? item)?.lower));
  const closures = [answer.closed ?? [], (answer.closed_but_counting ?? []).map((branch) => ({ branch }))].map((list) => someNames(list, 20, " "));
  rows.forEach((row, i) => row.push(...(i === 0 ? ["closed", "closed_but_counting"] : closures)));
  const cell = (value) => {
    const text = safe(value ?? "").replace(/(^|;)([ "]*[=+\-@＝＋－＠])/g, "$1'$2");
    return /^ |[",]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
  };
  return rows.map((row) => row.map(cell).join(",") + "\n").join("");
}
