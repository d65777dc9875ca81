// The cards beside the ranking: the question's rounds on one time axis, and who is missing.
import { byId, el, fill, paged, percent, set, styled } from "./dom.js";
import { amount, counted, grouped, safe, sentence, size } from "./format.js";
import { covers } from "./lead.js";
import { absence, longestSilentFirst } from "./verdict.js";

const missingPerPage = 200;

export function showRounds({ by, explain }) {
  byId("rounds").hidden = !explain;
  if (!explain) return;
  const span = Math.max(explain.seconds, ...explain.rounds.map((r) => r.start_seconds + r.seconds));
  const fact = (name, value) => (value ? [el("dt", name), el("dd", value)] : []);
  const rounds = explain.rounds.map((r, i) => el("li",
    el("h3", el("span", `${i + 1}. ${sentence(r.purpose)}`), el("span.number", `${r.seconds.toFixed(2)} s`)),
    el("div.track", styled(el("div"), { "margin-left": percent(r.start_seconds, span), width: percent(r.seconds, span) })),
    el("dl.facts",
      fact("Replies", `${grouped(r.answered)} of ${grouped(r.asked)}`),
      fact("Traffic", `${size(r.bytes_sent)} out · ${size(r.bytes_received)} in`),
      fact("Cut-off τ", amount(by, r.tau)),
      fact("Thresholds", r.alpha && `α = ${r.alpha.toFixed(2)}`),
      fact("Candidates", r.candidates && grouped(r.candidates)),
      fact("Survivors", r.survivors && grouped(r.survivors)),
      fact("Waited for", r.waited_for))));
  fill(byId("rounds"),
    el("summary", el("h2", "Explain"), el("span.note", `${counted(rounds.length, "round", "rounds")} in ${explain.seconds.toFixed(2)} s`)),
    el("p.note", `${explain.familiar ? "Familiar" : "First-time"} question, ${explain.plan} plan`),
    el("ol.rounds", rounds));
}

export function showMissing({ missing }) {
  byId("missing").hidden = missing.length === 0;
  const row = (m) => set(el("tr",
    el("td", m.branch), el("td.soft", absence(m)),
    el("td.number", covers(m)),
  ), { title: safe(m.detail ?? "") });
  const more = el("footer", el("button.quiet"));
  const rows = paged(el("tbody"), more, longestSilentFirst(missing), row, missingPerPage);
  fill(byId("missing"),
    el("header", el("h2", counted(missing.length, "missing branch", "missing branches"))),
    el("div.scroll", el("table", el("thead", el("tr", el("th", "Branch"), el("th", "Why"), el("th.number", "The bounds cover"))), rows), more));
}
