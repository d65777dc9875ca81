// The history of a key, a prefix or all traffic, as a column for each period.
import { keepFresh, watched } from "./api.js";
import { arrowKeys, banner, el, fill, percent, set, styled } from "./dom.js";
import { bounded, exact, figure, ofItem } from "./figure.js";
import { asOf, counted, grouped, hasLoss, lateStarters, moment, safe, words } from "./format.js";
import { allClosures, allLosses, coverageNotes } from "./verdict.js";
import { zoneNote } from "./window.js";

const periods = { "5m": "5 minutes", hour: "By hour", day: "By day", month: "By month" };
const points = { "5m": "24", hour: "24", day: "14", month: "13" };
// A history asks every branch about each of its points, and no other console shares the answer.
const renewMillis = 60_000;

// historySection returns a section that fetches the history of a key or a prefix, for whichever period the reader picks.
// Without a first one it asks the branches nothing until then.
export function historySection(subject, { of = "", by, where = [], wait = "" }, signal, { first = "", renews = false } = {}) {
  const body = el("div.history", el("p.note", "Pick a period to see how this has changed."));
  const late = (error) => fill(body, banner("problem", "No answer yet", error.message));
  const buttons = Object.entries(periods).map(([period, text]) => set(el("button.quiet", text), { value: period, onclick: () => show(period) }));
  let leave = new AbortController();
  function show(period) {
    leave.abort();
    leave = new AbortController();
    const asking = AbortSignal.any([signal, leave.signal]);
    for (const button of buttons) button.ariaPressed = String(button.value === period);
    fill(body, el("p.note", "Waiting for the branches…"));
    if (renews) keepFresh(asking, renewMillis, () => ask(period, asking));
    else ask(period, asking);
  }
  async function ask(period, asking) {
    try {
      const history = await watched("history", { ...subject, of, by, where, wait, period, points: points[period], snapshots: "false" }, asking, late);
      const focused = [...body.querySelectorAll(".column")].indexOf(document.activeElement);
      fill(body, chart(history, by)).querySelectorAll(".column")[focused]?.focus({ preventScroll: true });
    } catch (error) {
      if (!asking.aborted) fill(body, banner("problem", "No answer", error.message));
    }
  }
  if (first) show(first);
  return el("section", el("header.tabs", el("h3", `History of ${words(by)}`), buttons), body);
}

// The middle of a month is in that month in any zone.
const monthOf = ({ since, until }) => new Date((Date.parse(since) + Date.parse(until)) / 2).toISOString().slice(0, 7);

function chart({ points, period, branches, not_kept = 0, zone = "UTC" }, by) {
  const largest = points.reduce((most, p) => (BigInt(p.lower[by]) > most ? BigInt(p.lower[by]) : most), 0n);
  const before = (p) => p.status === "exact" && p.late_start?.nothing_counted && !hasLoss(p);
  const whole = (p) => ofItem.count(p, by).kind === exact || before(p);
  // Hatching needs room above the tallest column.
  const scale = Number(largest) * (points.every(whole) ? 1 : 1.15);
  const describe = (p) => {
    const value = figure(by, ofItem.count(p, by));
    const missing = p.missing.length > 0 ? `; ${counted(p.missing.length, "branch", "branches")} missing` : "";
    const late = lateStarters(p) > 0 && !before(p) ? `; ${counted(lateStarters(p), "branch", "branches")} began counting late` : "";
    const doubts = `${hasLoss(p) ? "; some counts were written off" : ""}${p.unverified ? "; unverified" : ""}${p.bytes_served && by.includes("bytes") ? "; bytes as served" : ""}`;
    return `${period === "month" ? monthOf(p) : `From ${moment(p.since)}`}: ${value}${p === points.at(-1) ? " so far" : ""}${missing}${p.closed ? `; ${grouped(p.closed.length)} closed` : ""}${late}${doubts}`;
  };
  const reading = el("p.reading", describe(points.at(-1)));
  const column = (p) => {
    const point = () => fill(reading, describe(p));
    const known = p.lower[by] !== "0" && styled(el("div.known"), { height: percent(p.lower[by], scale) });
    return set(el(before(p) ? "div.column.before" : whole(p) ? "div.column" : "div.column.unsure", known), {
      role: "img", ariaLabel: safe(describe(p)), tabIndex: p === points.at(-1) ? 0 : -1, onpointerenter: point, onfocus: point,
    });
  };
  const columns = el("div.chart", points.map(column));
  arrowKeys(columns, ".column");
  const notes = [
    largest > 0n ? `The tallest is ${figure(by, { kind: points.every(whole) ? exact : bounded, value: largest })}.` : points.every(whole) ? "Nothing was counted." : "Nothing is known to have been counted.",
    ["day", "month"].includes(period) && zoneNote(zone, [...points.map((p) => p.since), points.at(-1).until]),
    not_kept > 0 && `This leaves out ${counted(not_kept, "period", "periods")} that the fleet does not keep.`,
    points.some(before) && "Grey marks the time before any branch was counting.",
    !points.every(whole) && "Hatching marks where branches are missing or do not have it all, or the answer is unverified, so there may be more.",
    ...coverageNotes({ ...allClosures(points), written_off: allLosses(points), removed: points[0].removed }, branches),
  ];
  return [reading, columns, el("p.note.axis", el("span", moment(points[0].since)), el("span", asOf(new Date()))), el("p.note", notes.filter(Boolean).join(" "))];
}
