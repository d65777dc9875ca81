// The twin of the Go package window, in the browser's time zone.
import { takenAt } from "./format.js";

const stepHours = 2;
const keptHours = 48;

// fleetTimes has the lengths of the fleet's hour and step, once the page has asked for them.
export const fleetTimes = { hour_seconds: 3600, step_seconds: 300 };

const stamp = (time) => (time === undefined ? "" : new Date(time).toISOString().replace(".000", ""));

const midnight = (time, days) => new Date(time.getFullYear(), time.getMonth(), time.getDate() + days);

function parse(text, now) {
  const named = new Map([["now", now], ["today", midnight(now, 0)], ["yesterday", midnight(now, -1)]]);
  if (named.has(text.toLowerCase())) return named.get(text.toLowerCase());
  let m;
  if ((m = /^(\d{1,4})d$/.exec(text))) return new Date(new Date(now).setDate(now.getDate() - Number(m[1])));
  if ((m = /^(?:([\d.]+)h)?(?:([\d.]+)m)?(?:([\d.]+)s)?$/.exec(text))) {
    const seconds = 3600 * Number(m[1] ?? 0) + 60 * Number(m[2] ?? 0) + Number(m[3] ?? 0);
    if (seconds > 0) return new Date(now - 1000 * seconds);
  }
  if ((m = /^([01]?\d|2[0-3]):([0-5]\d)$/.exec(text))) return new Date(new Date(now).setHours(Number(m[1]), Number(m[2]), 0, 0));
  if ((m = /^(\d{4}-\d\d-(\d\d))(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?(?:Z|[+-]\d\d:\d\d)?)?))?$/.exec(text))) {
    const time = new Date(`${m[1]}T${m[3] ?? "00:00"}`);
    // Date would take the 30th of February for a day in March.
    if (!isNaN(+time) && new Date(m[1]).getUTCDate() === Number(m[2])) return time;
  }
  throw new Error(`"${text}" is not a time: write today, yesterday, 3h, 7d, 09:00, 2027-01-04 or 2027-01-04 09:00`);
}

// resolve returns since and until in RFC 3339, widened to the times that a fleet keeps, or "" for an open end.
export function resolve(sinceText, untilText, now, { hour_seconds, step_seconds }) {
  const [hour, recentStep] = [1000 * hour_seconds, 1000 * step_seconds];
  const round = (time, text, widen) => {
    const old = time < (Math.floor(now / hour) - keptHours) * hour;
    const recent = time >= Math.ceil((now - stepHours * hour) / recentStep) * recentStep;
    const isMidnight = +time === +midnight(time, 0) && !text.endsWith("Z");
    const step = recent && !isMidnight ? recentStep : old ? 24 * hour : hour;
    const how = old || !isMidnight ? widen : Math.floor;
    return how(time / step) * step;
  };
  let since, until;
  if (sinceText) {
    const time = parse(sinceText, now);
    if (time > now) throw new Error(`the window starts in the future, at ${sinceText}`);
    since = round(time, sinceText, Math.floor);
  }
  if (untilText) {
    const time = parse(untilText, now);
    until = round(time, untilText, Math.ceil);
    if (until <= since || sinceText && time < parse(sinceText, now)) throw new Error("the window must end after it starts: all of yesterday is since yesterday, until today");
  }
  return { since: stamp(since), until: stamp(until) };
}

// windowOf returns the changes to an address that name the window of an answer, whenever and in whichever time zone
// they are read. An open end becomes the first time after the answer's snapshots that branches keep.
export function windowOf(answer) {
  const { since = "", until = "" } = answer;
  if (!since || until) return { since, until, last: "" };
  const step = 1000 * fleetTimes.step_seconds;
  return { since, until: stamp(step * (Math.floor(Math.max(+takenAt(answer), Date.parse(since)) / step) + 1)), last: "" };
}

// widerWindows returns ever wider ends for a window in RFC 3339: those that branches still keep when it is older.
export function widerWindows({ since, until }) {
  const round = (text, how, length) => text && stamp(length * how(Date.parse(text) / length));
  const lengths = [1, 24].map((hours) => 1000 * hours * fleetTimes.hour_seconds);
  return lengths.flatMap((length) => [until, round(until, Math.ceil, length)].map((end) => ({ since: round(since, Math.floor, length), until: end })));
}

// wasWidened reports whether an answer's window is not the one that an address has fixed in UTC.
export const wasWidened = (question, answer) => ["since", "until"].some((end) => question[end]?.endsWith("Z") && Date.parse(question[end]) !== Date.parse(answer[end]));

// anchored returns the ends for an address, which may be read on another day or in another zone. A length of time
// means the same there, and stays as it is. So does a mistake, which the question will report.
export function anchored(since, until, now, fleet) {
  const isRelative = (text) => /^(now|[\d.hmsd]+)$/i.test(text);
  try {
    const times = resolve(since, until, now, fleet);
    return { since: isRelative(since) ? since : times.since, until: isRelative(until) ? until : times.until };
  } catch {
    return { since, until };
  }
}

// inLocalTime writes a time in UTC as the reader would type it, and leaves any other text.
export function inLocalTime(text) {
  const time = new Date(text);
  if (time.toJSON()?.replace(".000", "") !== text) return text;
  return new Date(+time - 60_000 * time.getTimezoneOffset()).toISOString().replace("T", " ").replace(/(:00)?\.000Z/, "");
}
