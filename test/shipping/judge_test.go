//go:build e2e

package shipping

import (
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	// grace is how long after its time a line may count, unmarked.
	grace = time.Minute
	// edgeSlack allows for logs and branches that keep whole seconds.
	edgeSlack = time.Second
	// fedWithin is a minute, the ten seconds between a shipper's reports, and ten for a busy machine.
	fedWithin = 80 * time.Second
)

// A truth is all that was written to one log. Lines are numbered from 1, and a run (from, to] of them
// is lines[from:to].
type truth struct {
	name, branch string
	lines        []*event // the write of each
	byKey        [keysPerLog]struct{ lines, bytesSoFar []int }
	losses       []loss
	sightings    []sighting
}

type loss struct {
	*event
	after int // lines
}

// A sighting is an answer that has shown how many of a log's lines a snapshot holds.
type sighting struct {
	ask *event
	snapshot
	lines int
}

type judge struct {
	logs     map[string]*truth
	accepted map[string]time.Time
	counts   map[string]int
	breaches []string
}

func judgeRecord(events []event) *judge {
	j := &judge{logs: map[string]*truth{}, accepted: map[string]time.Time{}, counts: map[string]int{}}
	var asks []*event
	for i := range events {
		switch e := &events[i]; {
		case e.Kind == "write":
			j.addLines(e)
		case e.Answer != nil:
			asks = append(asks, e)
		case e.Kind == "ask":
			j.counts[fmt.Sprint("questions with status ", e.Status)]++
			if e.Status == http.StatusInternalServerError {
				j.breach(e, "the question failed: %s", e.Error)
			}
		case e.Kind == "accept":
			j.accepted[e.Branch] = e.Began
		case e.Kind == "lose":
			l := j.logs[e.Subject]
			l.losses = append(l.losses, loss{e, len(l.lines)})
			fallthrough
		default:
			j.counts[e.Kind]++
		}
	}
	for _, e := range asks {
		j.judgeShape(e)
		for _, l := range j.logs {
			j.judgeRun(e, l)
		}
	}
	for _, e := range asks {
		for _, l := range j.logs {
			j.judgeBounds(e, l)
		}
	}
	return j
}

func (j *judge) breach(e *event, format string, args ...any) {
	j.breaches = append(j.breaches, fmt.Sprintf("event %d (%s): ", e.Number, e.Subject)+fmt.Sprintf(format, args...))
}

func (j *judge) addLines(e *event) {
	if j.logs[e.Subject] == nil {
		j.logs[e.Subject] = &truth{name: e.Subject, branch: e.Branch}
	}
	l := j.logs[e.Subject]
	for _, key := range e.Keys {
		_, bytes := l.count(key, 0, len(l.lines))
		l.lines = append(l.lines, e)
		k := &l.byKey[key]
		k.lines, k.bytesSoFar = append(k.lines, len(l.lines)), append(k.bytesSoFar, bytes+len(l.lines))
	}
	j.counts["lines"] += len(e.Keys)
}

// count gives a key's totals in a run of lines.
func (l *truth) count(key, from, to int) (requests, bytes int) {
	k := &l.byKey[key]
	first, end := sort.SearchInts(k.lines, from+1), sort.SearchInts(k.lines, to+1)
	if end <= first {
		return 0, 0
	}
	return end - first, k.bytesSoFar[end-1] - k.bytesSoFar[first] + k.lines[first]
}

func (l *truth) datedBefore(t time.Time) int {
	return sort.Search(len(l.lines), func(i int) bool { return !l.lines[i].Dated.Before(t) })
}

func (l *truth) writtenBefore(t time.Time) int {
	return sort.Search(len(l.lines), func(i int) bool { return !l.lines[i].Began.Before(t) })
}

// sum adds up the lower bounds of one log's keys.
func (a *answer) sum(log string) (requests, bytes int) {
	prefix := strings.TrimSuffix(keyOf(log, 0), "00")
	for _, row := range a.Items {
		if strings.HasPrefix(row.Key, prefix) {
			requests, bytes = requests+row.Lower, bytes+row.Also.Bytes.Lower
		}
	}
	return requests, bytes
}

func (a *answer) windowed() bool { return !a.Since.IsZero() || !a.Until.IsZero() }

// counts reports whether the answer claims to have all of a branch's lines.
func (a *answer) counts(branch string) bool {
	_, named := a.Snapshots[branch]
	return named && !slices.ContainsFunc(a.Missing, func(m missing) bool { return m.Branch == branch })
}

func (a *answer) hasGap(branch string) bool {
	return slices.ContainsFunc(a.Missing, func(m missing) bool { return m.Branch == branch && m.Gap })
}

func (b bounds) tight() bool { return b.Upper != nil && *b.Upper == b.Lower }

func exceeds(n int, upper *int) bool { return upper != nil && n > *upper }

func (j *judge) judgeShape(e *event) {
	a := e.Answer
	j.counts[a.Status+map[bool]string{false: " answers", true: " answers with a window"}[a.windowed()]]++
	exact := a.Status == "exact"
	// The coordinator's disk never fails here, so no answer may be unverified.
	if exact != (len(a.Missing) == 0) || a.Unverified != nil || a.Rounds > 3 || len(a.Items) > a.K {
		j.breach(e, "the answer is %s after %d rounds, with %d rows, missing %v %s", a.Status, a.Rounds, len(a.Items), a.Missing, a.Unverified)
	}
	unbounded := slices.ContainsFunc(a.Missing, func(m missing) bool { return m.Gap || a.Snapshots[m.Branch].Epoch == "" })
	if unbounded && a.UnlistedUpper != nil || exact && a.UnlistedUpper == nil {
		j.breach(e, "unlisted_upper does not fit the missing branches %v", a.Missing)
	}
	known := 0
	for _, l := range j.logs {
		requests, _ := a.sum(l.name)
		known += requests
	}
	for i, row := range a.Items {
		known -= row.Lower
		before := a.Items[max(i-1, 0)]
		if exact != (row.Total != nil) || unbounded && row.Upper != nil || row.Lower > before.Lower ||
			exact && (*row.Total != row.Lower || !row.tight() || !row.Also.Bytes.tight() || row.Lower == before.Lower && row.Key < before.Key) {
			j.breach(e, "row %d is out of order, or its bounds do not fit the status", i+1)
		}
		if exact && !row.Certain || unbounded && row.Certain {
			j.breach(e, "row %d is certain: %t, which does not fit the missing branches %v", i+1, row.Certain, a.Missing)
		}
	}
	if known != 0 {
		j.breach(e, "%d requests are of keys that no log has", -known)
	}
}

// limits says where the run of lines that an answer has of a log may begin and end.
func (j *judge) limits(e *event, l *truth) (from, to [2]int) {
	a := e.Answer
	snap, named := a.Snapshots[l.branch]
	if !named {
		return from, to
	}
	to[1] = l.writtenBefore(e.Ended)
	if !a.Until.IsZero() {
		to[1] = min(to[1], l.datedBefore(a.Until.Add(edgeSlack)))
	}
	if !a.Since.IsZero() {
		from[1] = l.datedBefore(a.Since.Add(edgeSlack))
		// A window with a gap may have late lines in its lower bounds.
		if !a.hasGap(l.branch) {
			from[0] = l.datedBefore(a.Since.Add(-grace - edgeSlack))
		}
	}
	counted := a.counts(l.branch)
	switch {
	case counted && a.windowed():
		end := e.Began
		if !a.Until.IsZero() && a.Until.Before(end) {
			end = a.Until
		} else if slices.Contains(a.NotFed, l.branch) {
			break // an open window may be true but old
		} else {
			end = end.Add(grace - fedWithin)
		}
		// Lines from before the window are not its concern, however late they are.
		if due := l.datedBefore(end.Add(-grace - edgeSlack)); due > l.datedBefore(a.Since) {
			to[0] = due
		}
	case counted && !slices.Contains(a.NotFed, l.branch):
		to[0] = l.writtenBefore(e.Began.Add(-fedWithin))
	}
	for _, seen := range l.sightings {
		sameRun := seen.Epoch == snap.Epoch
		if sameRun && seen.Seq <= snap.Seq || counted && a.Until.IsZero() && seen.ask.Ended.Before(e.Began) {
			to[0] = max(to[0], seen.lines)
		}
		if sameRun && seen.Seq >= snap.Seq {
			to[1] = min(to[1], seen.lines)
		}
	}
	return from, to
}

// judgeRun works out which lines an exact answer with every key has counted. They must be one
// unbroken run with each line once, that fits the window and has all that earlier answers had.
func (j *judge) judgeRun(e *event, l *truth) {
	a := e.Answer
	n, bytes := a.sum(l.name)
	if a.Status != "exact" || len(a.Items) == a.K || n == 0 {
		return
	}
	j.counts["runs of lines recounted"]++
	first := (bytes - n*(n+1)/2) / n
	last, rows := first+n, a.rows()
	for key := range keysPerLog {
		row := rows[keyOf(l.name, key)]
		if requests, bytes := l.count(key, first, last); row.Lower != requests || row.Also.Bytes.Lower != bytes {
			j.breach(e, "the %d lines of %s are no unbroken run: some are lost or doubled", n, l.name)
			return
		}
	}
	if from, to := j.limits(e, l); first < from[0] || first > from[1] || last < to[0] || last > to[1] {
		j.breach(e, "it has lines (%d, %d] of %s, which should begin in %v and end in %v", first, last, l.name, from, to)
		return
	}
	l.sightings = append(l.sightings, sighting{e, a.Snapshots[l.branch], last})
}

func (a *answer) rows() map[string]item {
	rows := map[string]item{}
	for _, row := range a.Items {
		rows[row.Key] = row
	}
	return rows
}

// judgeBounds holds any answer against the shortest run of lines that its limits and lower bounds allow.
func (j *judge) judgeBounds(e *event, l *truth) {
	a, rows := e.Answer, e.Answer.rows()
	from, to := j.limits(e, l)
	last := max(to[0], sort.Search(to[1]+1, func(last int) bool {
		for key := range keysPerLog {
			row := rows[keyOf(l.name, key)]
			if requests, bytes := l.count(key, from[0], last); requests < row.Lower || bytes < row.Also.Bytes.Lower {
				return false
			}
		}
		return true
	}))
	if last > to[1] {
		j.breach(e, "no run of %s that begins in %v and ends in %v reaches the lower bounds", l.name, from, to)
		return
	}
	for key := range keysPerLog {
		name := keyOf(l.name, key)
		requests, bytes := l.count(key, from[1], last)
		row, listed := rows[name]
		if !listed {
			row.Upper = a.UnlistedUpper
		}
		if exceeds(requests, row.Upper) || exceeds(bytes, row.Also.Bytes.Upper) || !listed && a.Status == "exact" && a.wouldList(name, requests) {
			j.breach(e, "%s has at least %d requests and %d bytes, which is more than the answer allows", name, requests, bytes)
			return
		}
	}
	accepted, isAccepted := j.accepted[l.branch]
	if !a.counts(l.branch) || !a.windowed() && isAccepted && accepted.Before(e.Ended) {
		return
	}
	for _, lost := range l.losses {
		if last > lost.after && !lost.Dated.Before(a.Since) && (a.Until.IsZero() || lost.Dated.Before(a.Until)) {
			j.breach(e, "%s is counted without the lines that event %d lost", l.branch, lost.Number)
			return
		}
	}
}

// wouldList reports whether a total belongs in an exact answer.
func (a *answer) wouldList(key string, total int) bool {
	if len(a.Items) < a.K {
		return total > 0
	}
	least := a.Items[a.K-1]
	return total > least.Lower || total == least.Lower && key < least.Key
}
