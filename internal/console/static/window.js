// The twin of the Go package window, in the browser's time zone.

const stepHours = 2;
const keptHours = 48;

const midnight = (time, days) => new Date(time.getFullYear(), time.getMonth(), time.getDate() + days);

function parse(text, now) {
  const named = new Map([["now", now], ["today", midnight(now, 0)], ["yesterday", midnight(now, -1)]]);
  if (named.has(text)) return named.get(text);
  let m;
  if ((m = /^(\d{1,4})d$/.exec(text))) return new Date(new Date(now).setDate(now.getDate() - m[1]));
  if ((m = /^(?:([\d.]+)h)?(?:([\d.]+)m)?(?:([\d.]+)s)?$/.exec(text))) {
    const seconds = 3600 * (m[1] ?? 0) + 60 * (m[2] ?? 0) + 1 * (m[3] ?? 0);
    if (seconds > 0) return new Date(now - 1000 * seconds);
  }
  if ((m = /^([01]?\d|2[0-3]):([0-5]\d)$/.exec(text))) return new Date(new Date(now).setHours(m[1], m[2], 0, 0));
  if ((m = /^(\d{4}-\d\d-(\d\d))(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?(?:Z|[+-]\d\d:\d\d)?)?))?$/.exec(text))) {
    const time = new Date(`${m[1]}T${m[3] ?? "00:00"}`);
    // Date would take the 30th of February for a day in March.
    if (!isNaN(time) && new Date(m[1]).getUTCDate() === Number(m[2])) return time;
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
  const stamp = (time) => (time === undefined ? "" : new Date(time).toISOString().replace(".000", ""));
  return { since: stamp(since), until: stamp(until) };
}

// anchored returns the ends for an address, which may be read on another day or in another zone. A length of time
// means the same there, and stays as it is. So does a mistake, which the question will report.
export function anchored(since, until, now, fleet) {
  const isRelative = (text) => /^(now|[\d.hmsd]+)$/.test(text);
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
  return new Date(time - 60_000 * time.getTimezoneOffset()).toISOString().replace("T", " ").replace(/(:00)?\.000Z/, "");
}
