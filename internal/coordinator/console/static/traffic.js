// The figures of /v1/traffic, by which the fleet can be coloured and sorted.
import { estimated, exact, figure, ofTraffic, shortPercentage, unknown } from "./figure.js";
import { amount, sentence, words } from "./format.js";

const percent = (value) => shortPercentage({ kind: exact, value });
const quarters = [0, 0.25, 0.5, 0.75, 1];

// withSamples adds what a branch is fetching now, which a log has only when the download ends.
const withSamples = (scale, groupOf) => ({
  ...scale,
  of: (b) => (groupOf(b)?.fetching_now ? Math.max(scale.of(b) ?? 0, groupOf(b).fetching_now.link_share) : scale.of(b)),
  cell: (g) => scale.cell(g) + (g.fetching_now ? `, now ${shortPercentage({ kind: estimated, value: g.fetching_now.link_share })} by a sample` : ""),
});

// trafficScales returns a scale for each ratio that the counters give, and for each counter. groupOf finds a branch's traffic.
// A scale's of is undefined where the figure is not known, and its by is the counter whose top keys explain it.
export function trafficScales(counters, traffic, groupOf) {
  const ratio = (title, field, by, shade, stops) => ({
    title, by, shade, stops, text: percent, of: (b) => groupOf(b)?.[field],
    cell: (g) => shortPercentage(ofTraffic.ratio(traffic, g, g[field])),
  });
  const has = (...names) => names.every((name) => counters.includes(name));
  const scales = {};
  if (has("bytes_missed")) scales.link_share = ratio("Share of link", "link_share", "bytes_missed", (v) => v, quarters);
  if (scales.link_share) scales.link_share = withSamples(scales.link_share, groupOf);
  if (has("requests", "misses")) scales.hit_ratio = ratio("Hit ratio", "hit_ratio", "misses", (v) => 1 - v, quarters.toReversed());
  if (has("bytes_saved", "bytes_missed")) scales.byte_hit_ratio = ratio("Byte hit ratio", "byte_hit_ratio", "bytes_missed", (v) => 1 - v, quarters.toReversed());
  for (const counter of counters) {
    const most = Math.max(1, ...(traffic?.groups ?? []).map((g) => Number(g.counters[counter]?.lower ?? 0)));
    const cell = (g) => figure(counter, ofTraffic.count(traffic, g, counter));
    scales[`counter:${counter}`] = {
      title: sentence(words(counter)), by: counter, cell, shade: (v) => v / most, stops: [0, most / 2, most], text: (v) => amount(counter, Math.round(v)),
      of: (b) => (groupOf(b) && ofTraffic.count(traffic, groupOf(b), counter).kind !== unknown ? Number(groupOf(b).counters[counter].lower) : undefined),
    };
  }
  return scales;
}
