// Lists as people type them into one field.

// splitTexts parts a filter's texts at spaces and commas. Quotes keep together a text that has those.
export const splitTexts = (typed) => [...typed.matchAll(/"([^"]+)"(?=[\s,]|$)|[^\s,]+/g)].map(([bare, quoted]) => quoted ?? bare);

export const joinTexts = (texts) => texts.map((text) => (/[\s,]/.test(text) ? `"${text}"` : text)).join(" ");

// splitWhere reads "region=north, south, size=big" as three terms. A value may hold commas, so a list is
// parted only if it is no value of its label and some of its parts are. The coordinator refuses any other.
export function splitWhere(typed, labels) {
  const same = (a, b) => a.toLowerCase() === b.toLowerCase();
  return typed.replace(/^[\s,]+|[\s,]+$/g, "").split(/\s*,\s*(?=[^,]*=)/).filter(Boolean).flatMap((term) => {
    const [, label, sign, value] = /^(.*?)\s*(!?=)\s*(.*)$/.exec(term) ?? [];
    if (label === undefined) return term;
    const values = Object.entries(labels).flatMap(([name, all]) => (same(name, label) ? all : []));
    const known = (text) => values.some((other) => same(other, text));
    const parts = value.split(/\s*,\s*/).filter(Boolean);
    const isList = parts.length > 1 && (same(label, "name") || !known(value) && parts.some(known));
    return (isList ? parts : [value]).map((part) => `${label}${sign}${part}`);
  });
}
