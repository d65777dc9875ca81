// What a comparison says of the traffic, as in earlier.go of the Go package client.

const lacksBefore = ({ by, late_start, before: { partly_counted = {}, late_start: late, written_off = [] } }) =>
  Object.hasOwn(partly_counted, by) || written_off.length > 0 || late?.branches > (late_start?.never ?? 0) || Boolean(late?.nothing_counted);

export const isComparable = (answer) => Boolean(answer.sort) || !Object.hasOwn(answer.partly_counted ?? {}, answer.by) && !answer.written_off?.length && !lacksBefore(answer);

// compared returns an answer with only those bounds on the earlier window that hold for the traffic.
export function compared(answer) {
  if (!answer.before || !lacksBefore(answer)) return answer;
  return { ...answer, items: answer.items.map((item) => ({ ...item, before: { lower: item.before.lower, upper: null } })) };
}
