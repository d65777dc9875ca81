// What a comparison says of the traffic, as in earlier.go of the Go package client.

const lacksBefore = ({ by, late_start, before: { partly_counted = {}, late_start: late } }) =>
  Object.hasOwn(partly_counted, by) || late?.branches > (late_start?.never ?? 0) || Boolean(late?.nothing_counted);

export const isComparable = (answer) => !Object.hasOwn(answer.partly_counted ?? {}, answer.by) && !lacksBefore(answer);

export const risesUnknown = (answer) => Boolean(answer.sort) && !isComparable(answer);

// compared returns an answer with only those bounds on the earlier window and on rises that hold for the traffic.
export function compared(answer) {
  if (!answer.before || isComparable(answer)) return answer;
  const noRise = { total: null, lower: "0", upper: null, among_answered: null, certain: false, certain_among_answered: false, needed_to_displace: null };
  const items = answer.items.map((item) => ({
    ...item,
    ...(lacksBefore(answer) && { before: { lower: item.before.lower, upper: null } }),
    ...(risesUnknown(answer) && { ...noRise, now: item.now ?? item }),
  }));
  return { ...answer, items, ...(risesUnknown(answer) && { unlisted_upper: null }) };
}
