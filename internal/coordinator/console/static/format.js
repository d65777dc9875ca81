// Figures and text for people, as in the Go package display. Counts stay
// strings or BigInts, since they pass 2^53.

// safe spells out every character that would not simply show as itself.
export const safe = (text) =>
  String(text).replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu, (found) =>
    found.split("").map((unit) => "\\u" + unit.charCodeAt(0).toString(16).padStart(4, "0")).join(""));

export const grouped = (n) => BigInt(n).toLocaleString("en-US");

export const counted = (n, one, many) => `${grouped(n)} ${n === 1 ? one : many}`;

// hasAnswered reports whether a missing branch counts with what it has.
export const hasAnswered = (m) => !m.silent && Boolean(m.full || m.gap || m.lost || m.unproven);

// isUnproven reports whether every branch answered, and some are listed only because they leave a ranking by rise open.
export const isUnproven = ({ missing }) => Boolean(missing?.[0]?.unproven);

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

// lateStarters is how many branches began to count late. One that has lost its early batches did not.
export const lateStarters = ({ late_start: late }) => (late ? late.branches - (late.written_off ?? 0) : 0);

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
