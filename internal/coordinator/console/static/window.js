// The twin of the Go package window. Days and months are the fleet's, and other times are in the browser's zone.
import { moment, takenAt } from "./format.js";

const stepHours = 2;
const keptHours = 48;

// fleetTimes has the fleet's hour, step and zones, once the page has asked for them.
export const fleetTimes = { hour_seconds: 3600, step_seconds: 300 };

const stamp = (time) => (time === undefined ? "" : new Date(time).toISOString().replace(".000", ""));

const dayMillis = 86_400_000;

// offsetAt returns by how many milliseconds a zone's clocks are ahead of UTC at some time.
function offsetAt(time, timeZone) {
  const name = new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" }).format(time);
  const [, sign, hours, minutes] = /([+-])(\d\d):(\d\d)/.exec(name) ?? ["", "+", "0", "0"];
  return Number(`${sign}60000`) * (60 * Number(hours) + Number(minutes));
}

// dayStart returns when one of the fleet's days starts. It is given as a number of days since 1970.
function dayStart(day, { hour_seconds, step_seconds, zone = "UTC", earlier_zones = [] }) {
  const [wall, step] = [day * dayMillis, 1000 * step_seconds];
  const midnight = (name) => {
    const candidates = [-dayMillis, dayMillis].map((side) => wall - offsetAt(wall + side, name));
    const start = candidates.find((time) => time + offsetAt(time, name) === wall) ?? candidates[0];
    return step * Math.floor((start / 1000) * hour_seconds / 3.6 / step + 1e-6);
  };
  // A day keeps its zone if it had begun in either when that was changed.
  return earlier_zones.reduceRight((start, old) => (Math.min(start, midnight(old.zone)) <= 1000 * old.until ? midnight(old.zone) : start), midnight(zone));
}

// dayAt returns the fleet's day that has some time.
function dayAt(time, fleet) {
  let day = Math.floor(time / (24_000 * fleet.hour_seconds)) + 1;
  while (dayStart(day, fleet) > time) day--;
  return day;
}

// zoneNote says when the days between some edges start. The fleet may have had another zone at some of them.
export function zoneNote(zone, edges) {
  const fleet = { ...fleetTimes, zone, earlier_zones: [] };
  const last = edges.findLastIndex((edge) => dayStart(dayAt(Date.parse(edge), fleet), fleet) !== Date.parse(edge));
  if (last < 0) return `Days start at midnight ${zone}.`;
  if (last < edges.length - 1) return `Days start at midnight ${zone} only from ${moment(edges[last + 1])}, since the fleet had another zone before.`;
  return `This is from ${moment(edges[0])} to ${moment(edges[last])}, since the fleet's zone was changed.`;
}

// parseDay returns the start of today, yesterday, a day or a month, or else undefined.
function parseDay(text, now, fleet) {
  const ago = ["today", "yesterday"].indexOf(text.toLowerCase());
  if (ago >= 0) return new Date(dayStart(dayAt(+now, fleet) - ago, fleet));
  const day = new Date(text);
  // Date would take the 30th of February for a day in March.
  if (/^\d{4}-\d\d(-\d\d)?$/.test(text) && day.toJSON()?.startsWith(text)) return new Date(dayStart(+day / dayMillis, fleet));
}

function parse(text, now, fleet) {
  const named = text.toLowerCase() === "now" ? now : parseDay(text, now, fleet);
  if (named) return named;
  let m;
  if ((m = /^(\d{1,4})d$/.exec(text))) return new Date(new Date(now).setDate(now.getDate() - Number(m[1])));
  if ((m = /^(?:([\d.]+)h)?(?:([\d.]+)m)?(?:([\d.]+)s)?$/.exec(text))) {
    const seconds = 3600 * Number(m[1] ?? 0) + 60 * Number(m[2] ?? 0) + Number(m[3] ?? 0);
    if (seconds > 0) return new Date(now - 1000 * seconds);
  }
  if ((m = /^([01]?\d|2[0-3]):([0-5]\d)$/.exec(text))) return new Date(new Date(now).setHours(Number(m[1]), Number(m[2]), 0, 0));
  if ((m = /^(\d{4}-\d\d-(\d\d))(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?(?:Z|[+-]\d\d:\d\d)?)?))?$/.exec(text))) {
    const time = new Date(`${m[1]}T${m[3] ?? "00:00"}`);
    if (!isNaN(+time) && new Date(m[1]).getUTCDate() === Number(m[2])) return time;
  }
  throw new Error(`"${text}" is not a time: write today, yesterday, 3h, 7d, 09:00, 2027-01-04 or 2027-01-04 09:00`);
}

// resolve returns since and until in RFC 3339, or "" for an open end. It widens recent times to those that a fleet keeps. The coordinator widens others.
export function resolve(sinceText, untilText, now, fleet) {
  const [hour, recentStep] = [1000 * fleet.hour_seconds, 1000 * fleet.step_seconds];
  const round = (time, widen) => {
    if (+time === dayStart(dayAt(+time, fleet), fleet) || time < (Math.floor(now / hour) - keptHours) * hour) return 1000 * Math.floor(time / 1000);
    const step = time >= Math.ceil((now - stepHours * hour) / recentStep) * recentStep ? recentStep : hour;
    return widen(time / step) * step;
  };
  let since, until;
  if (sinceText) {
    const time = parse(sinceText, now, fleet);
    if (time > now) throw new Error(`the window starts in the future, at ${sinceText}`);
    since = round(time, Math.floor);
  }
  if (untilText) {
    const time = parse(untilText, now, fleet);
    until = round(time, Math.ceil);
    if (until <= since || sinceText && time < parse(sinceText, now, fleet)) throw new Error("the window must end after it starts: all of yesterday is since yesterday, until today");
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
  const hour = 1000 * fleetTimes.hour_seconds;
  const scales = [[(time) => Math.floor(time / hour), (n) => n * hour], [(time) => dayAt(time, fleetTimes), (n) => dayStart(n, fleetTimes)]];
  return scales.flatMap(([numberAt, startOf]) => [until, until && stamp(startOf(numberAt(Date.parse(until) - 1) + 1))]
    .map((end) => ({ since: stamp(startOf(numberAt(Date.parse(since)))), until: end })));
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
