// What a comparison says of the traffic, as in earlier.go of the Go package client.

export const lacksBefore = ({ by, late_start, missing, before: { partly_counted = {}, late_start: late, written_off = [] } }) =>
  Object.hasOwn(partly_counted, by) || written_off.length > 0 || late?.branches > (late_start?.never ?? 0) || Boolean(late?.nothing_counted)
  || missing.some((m) => m.not_counted && !m.silent);

export const isComparable = (answer) => Boolean(answer.sort) || !Object.hasOwn(answer.partly_counted ?? {}, answer.by) && !answer.written_off?.length && !lacksBefore(answer);
