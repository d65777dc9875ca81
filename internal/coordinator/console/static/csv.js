// The files that the page exports. They are those that the command line gives.
import { ofReport, ofTop, unknown } from "./figure.js";
import { hasLoss, measure, ratios, safe, someNames } from "./format.js";

// What is unknown is empty.
const countCell = ({ kind, value }) => (kind === unknown ? "" : value);
const boundCells = (f) => [countCell(f), f.upper];

// csv gives the same file as `treetop top --output csv`.
export function csv(answer, also, askedAt) {
  const stamp = (time) => (time ? new Date(time).toISOString().replace(/\.\d+/, "") : "");
  const about = [answer.status, measure(answer), stamp(answer.since ?? answer.kept_since), stamp(answer.until), stamp(askedAt - 1000 * answer.age_seconds), Object.keys(answer.partly_counted ?? {}).sort().join(" "), answer.not_fed?.length ?? 0];
  const fields = also.length > 0 ? ratios.map((ratio) => ratio.field) : [];
  const more = [...also.flatMap((counter) => [`${counter}_lower`, `${counter}_upper`]), ...fields];
  const rows = answer.items.map((item) => [item.rank, item.key, item.total, item.lower, item.upper, item.certain, ...about,
    ...also.flatMap((counter) => boundCells(ofTop.count(answer, counter, item.also[counter]))), ...fields.map((field) => item[field])]);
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
    rows[0].push("now_lower", "now_upper", "before_lower", "before_upper", "before_since", "before_until", "before_partly_counted", "before_late_start", "before_bytes_served");
    const { since, until, partly_counted: partly = {}, late_start: late, bytes_served: served } = answer.before;
    rows.slice(1).forEach((row, i, _, item = answer.items[i]) => row.push(...(item ? [ofTop.count(answer, answer.by, item.now ?? item), ofTop.earlier(answer, item)].flatMap(boundCells) : Array(4).fill("")),
      stamp(since), stamp(until), Object.keys(partly).sort().join(" "), late?.branches ?? 0, served?.branches ?? 0));
  }
  rows.forEach((row, i) => row.push(...(i === 0 ? ["late_start", "written_off", "removed"] : [answer.late_start?.branches ?? 0, losses(answer), someNames(answer.removed ?? [], 20, " ")])));
  if (answer.before) rows.forEach((row, i) => row.push(i === 0 ? "before_written_off" : losses(answer.before)));
  rows.forEach((row, i, _, item = answer.items[i - 1]) => row.push(i === 0 ? "counted" : (item?.among_answered ?? item)?.lower));
  const closures = [answer.closed ?? [], (answer.closed_but_counting ?? []).map((branch) => ({ branch }))].map((list) => someNames(list, 20, " "));
  rows.forEach((row, i) => row.push(...(i === 0 ? ["closed", "closed_but_counting"] : closures)));
  return csvText(rows);
}

// csvText writes rows so that no spreadsheet takes a cell for a formula.
function csvText(rows) {
  const cell = (value) => {
    const text = safe(value ?? "").replace(/(^|;)([ "]*[=+\-@＝＋－＠])/g, "$1'$2");
    return /^ |[",]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
  };
  return rows.map((row) => row.map(cell).join(",") + "\n").join("");
}

const tallies = ["branches", "stored", "missing", "late_start", "removed"];

// reportCSV gives the same file as `treetop report --output csv`.
export const reportCSV = (report) =>
  csvText([["month", "row", "name", "group", "status", ...report.counters, "hit_ratio", "byte_hit_ratio", ...tallies, "partly_counted"], ...rowsOf(report)]);

function rowsOf(report) {
  const { month, counters, total, top } = report;
  const totals = (kind) => (row) => [
    month, kind, row.name, row.labels?.[report.group], row.missing || report.unverified ? "incomplete" : row.stored ? "stored" : "exact",
    ...counters.map((counter) => countCell(ofReport.count(report, row, counter))), row.hit_ratio?.toFixed(6), row.byte_hit_ratio?.toFixed(6),
    ...tallies.map((name) => row[name] ?? 0), row.partly_counted?.join(" "),
  ];
  const object = (o) => [
    month, "object", o.key, "", top.status, ...counters.map((counter) => (counter === top.by ? o.value : "")), "", "",
    ...tallies.map((name) => (name === "late_start" ? total.late_start ?? 0 : "")), total.partly_counted?.includes(top.by) ? top.by : "",
  ];
  const leftOut = (why) => ({ branch }) => [month, why, branch, ...Array(counters.length + tallies.length + 5).fill("")];
  return [
    totals("total")(total), ...(report.groups ?? []).map(totals("group")), ...report.branches.map(totals("branch")), ...(report.days ?? []).map(totals("day")), ...(top.objects ?? []).map(object),
    ...(report.closed ?? []).map(leftOut("closed")), ...(report.removed ?? []).map(leftOut("removed")), ...(report.before ? rowsOf(report.before) : []),
  ];
}
