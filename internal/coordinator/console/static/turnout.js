// The details of an incomplete answer, as in turnout.go of the Go package display.
import { amount, counted, grouped, hasAnswered, isUnproven, someNames } from "./format.js";
import { roughly } from "./lead.js";

const named = 3;
const headRows = 10;

export function turnout(answer) {
  const { answered, missing, items, k } = answer;
  if (!answered || isUnproven(answer)) return "";
  const away = missing.filter((m) => !hasAnswered(m));
  const partial = missing.length > away.length ? `, ${grouped(missing.length - away.length)} of them with only part of the traffic` : "";
  const who = `${grouped(answered.branches)} of ${counted(answer.branches, "branch", "branches")} answered${partial}${away.length > 0 ? ` (not ${someNames(away, named, ", ")})` : ""}.`;
  if (answered.branches === 0 || items.length === 0) return who;
  const certain = items.filter((item) => item.certain_among_answered).length;
  const proof = answered.proven ? ` The rows have their top ${grouped(k)}, with their totals.`
    : ` Their own top ${grouped(k)} is not proven in full, with ${grouped(certain)} of ${counted(items.length, "row", "rows")} certain to be in it.`;
  return who + proof + (away.length > 0 ? whatItWouldTake(answer) + whatTheyCarry(answer) : "");
}

function whatItWouldTake({ by, items, answered }) {
  const least = BigInt(answered.needed_to_change);
  const text = least > 0n ? ` To change the list, the others would need at least ${amount(by, least, "down")} more of some unlisted key than of a listed one.`
    : " Any traffic at the others could change the list.";
  if (items.length <= headRows) return text;
  const needed = items.slice(0, headRows).map((item) => BigInt(item.needed_to_displace)).reduce((a, b) => (b < a ? b : a));
  return needed > least ? `${text} To displace one of the first ${headRows}, they would need at least ${amount(by, needed, "down")}.` : text;
}

function whatTheyCarry({ by, items, answered: { others_share_estimate: part } }) {
  const last = Number(items.at(-1).among_answered.lower);
  const each = last > 0 && part < 1 ? `, or about ${amount(by, BigInt(Math.min(Math.round((last * part) / (1 - part)), 2 ** 63)))} of a key like the last row` : "";
  return ` They usually carry ${roughly(part)} of the traffic${each}.`;
}

// outsiders names the keys that the missing branches' old snapshots would bring into the list. It is empty if there are none.
export function outsiders({ by, outsiders: all = [] }) {
  if (all.length === 0) return "";
  const keys = all.slice(0, named).map(({ key, lower }) => `${key} (at least ${amount(by, lower, "down")})`);
  return `By the missing branches' last reports, the list would also have ${keys.join(", ")}${all.length > named ? ` and ${grouped(all.length - named)} more` : ""}.`;
}
