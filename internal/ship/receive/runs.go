package receive

import (
	"cmp"
	"slices"
	"time"
)

// A line's offset and length give the next line's offset. So the records that have come make up
// runs, one for each file, and a run that starts neither at 0 nor at the end of another follows a
// hole. Rotation reuses a log's name and offsets, so a log may have many runs from 0.

const (
	// mostRuns bounds the runs that are remembered. Those that have not grown for longest go first.
	mostRuns = 256
	// blankBytes is how much may part two lines: a newline, and blanks that the collector has trimmed. No request's line is so short.
	blankBytes = 16
	// disorder is how many seconds a line may be older than one before it in its file.
	disorder = 60
)

// A Run is some lines that follow one another in a file.
type Run struct {
	Log uint64 `json:"log"`
	// From is the offset of the first line. The line after the last starts at To, or up to Slack bytes later.
	From  int64 `json:"from"`
	To    int64 `json:"to"`
	Slack int64 `json:"slack"`
	// First and Last are the Unix times of those two lines, or 0.
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	// Head and Tail are parts of their sums, or 0.
	Head uint64 `json:"head,omitzero"`
	Tail uint64 `json:"tail,omitzero"`
	// Check adds up that part of all its lines' sums.
	Check uint64 `json:"check,omitzero"`
	// Samples is how many the outbox had stored before any of its lines.
	Samples uint64 `json:"samples,omitzero"`
	// InBytes means that two of the log's lines have fitted exactly, so its offsets count the bytes of the text that is sent.
	InBytes bool `json:"in_bytes,omitzero"`
	// HoleSince is the Unix time since which the lines before From have been awaited, or 0.
	HoleSince int64 `json:"hole_since,omitzero"`
	// IsFirst means that it starts in mid-file, and awaits nothing only because no earlier line of its log has come.
	IsFirst bool `json:"is_first,omitzero"`
}

// runOf returns that of one record, with no times.
func runOf(r Record) Run {
	e := r.Extent
	return Run{
		Log: e.Log, From: e.Offset, To: e.Offset + int64(e.Length-e.Doubtful), Slack: int64(e.Doubtful) + blankBytes,
		Head: r.Sum.Lo, Tail: r.Sum.Lo, Check: r.Sum.Lo,
	}
}

// latest returns the later of a run's two times. Either line may be much older than its neighbours, as that of a long download.
func (r Run) latest() int64 { return max(r.First, r.Last) }

// leadsTo is precedes for runs with times. One that is much older than all of this, and fits only loosely, is another file's.
func (r Run) leadsTo(next Run) bool {
	return r.precedes(next) && (r.fits(next) || next.First == 0 || next.latest() >= r.First-disorder)
}

func (r Run) precedes(next Run) bool { return r.To <= next.From && next.From <= r.To+r.Slack }

// isEarlierThan reports whether a run is before another in their file, or is of an earlier file.
func (r Run) isEarlierThan(other Run) bool {
	return r.First != 0 && (r.To <= other.From && r.First <= other.First && r.Last <= other.latest() || r.latest() < other.First-disorder)
}

// join returns a run together with the next.
func (r Run) join(next Run) Run {
	next.InBytes = r.InBytes || next.InBytes
	next.From, next.First, next.Head = r.From, cmp.Or(r.First, next.First), r.Head
	next.Last, next.Samples = cmp.Or(next.Last, r.Last), min(r.Samples, next.Samples)
	next.HoleSince, next.IsFirst, next.Check = r.HoleSince, r.IsFirst, r.Check+next.Check
	return next
}

// fits reports whether the next run follows with only a newline between.
func (r Run) fits(next Run) bool {
	between := next.From - (r.To + r.Slack - blankBytes)
	return between == 1 || between == 2
}

// Runs are in the order in which they last grew. The methods change no list in place.
type Runs []Run

// A Hole is lines that never came. They are from between the Unix times of their neighbours, which are 0 if unknown.
type Hole struct{ After, Before int64 }

// A piece is a run of new records, whose times have yet to be read.
type piece struct {
	Run
	first, last []byte
}

// pieces gathers the new records of one commit.
type pieces struct {
	all []piece
	// latest has the index of each log's last piece.
	latest map[uint64]int
}

func (p *pieces) add(r Record) {
	e := r.Extent
	if e == (Extent{}) {
		return
	}
	next := runOf(r)
	if i, known := p.latest[e.Log]; known && p.all[i].precedes(next) {
		last := &p.all[i]
		next.InBytes = last.fits(next)
		last.Run, last.last = last.join(next), r.Line
		return
	}
	if p.latest == nil {
		p.latest = map[uint64]int{}
	}
	p.latest[e.Log], p.all = len(p.all), append(p.all, piece{next, r.Line, r.Line})
}

// With returns the runs with the new records of some requests, and any holes that there is no room to await.
func (runs Runs) With(s Sorted, timeOf TimeOf, now time.Time) (_ Runs, lost []Hole) {
	runs = slices.Clone(runs)
	inBytes := map[uint64]bool{}
	for _, r := range runs {
		inBytes[r.Log] = inBytes[r.Log] || r.InBytes
	}
	for _, p := range s.pieces.all {
		inBytes[p.Log] = inBytes[p.Log] || p.InBytes
	}
	for i, p := range s.pieces.all {
		if !inBytes[p.Log] && i != s.pieces.latest[p.Log] {
			continue // such offsets may be line numbers, or the text only a part of the line
		}
		next := p.Run
		next.Samples = s.samplesBefore
		next.First, next.Last, next.InBytes = max(timeOf(p.first).Unix(), 0), max(timeOf(p.last).Unix(), 0), inBytes[p.Log]
		isOfLog := func(r Run) bool { return r.Log == next.Log }
		// A collector may have been told to start at the end of its log. Earlier lines show that it started before those.
		isFirst := !slices.ContainsFunc(runs, isOfLog)
		first := slices.IndexFunc(runs, func(r Run) bool { return r.IsFirst && isOfLog(r) })
		if first >= 0 && next.isEarlierThan(runs[first]) && !slices.ContainsFunc(runs, func(r Run) bool { return r.leadsTo(next) }) {
			runs[first].IsFirst, runs[first].HoleSince, isFirst = false, now.Unix(), next.precedes(runs[first])
		}
		if next.From > 0 && isFirst {
			next.IsFirst = !s.Past.HasUnnoted
		} else if next.From > 0 {
			next.HoleSince = now.Unix()
		}
		if before, found := runs.take(next.Log, func(r Run) bool { return r.leadsTo(next) }); found {
			next.InBytes = next.InBytes || before.fits(next)
			next = before.join(next)
		} else if !next.InBytes {
			runs, next.HoleSince = slices.DeleteFunc(runs, isOfLog), 0
			next.IsFirst = next.From > 0 && !s.Past.HasUnnoted
		}
		// A run that awaits nothing may be an earlier file's, so it is never joined. The lines just before it await nothing either.
		if after, found := runs.take(next.Log, func(r Run) bool { return r.HoleSince != 0 && next.leadsTo(r) }); found {
			next = next.join(after)
		}
		if slices.ContainsFunc(runs, func(r Run) bool { return r.HoleSince == 0 && next.precedes(r) && next.Last <= r.Last }) {
			next.HoleSince = 0
		}
		runs = append(runs, next)
		if len(runs) > mostRuns {
			if runs[0].HoleSince != 0 {
				lost = append(lost, runs.holeBefore(runs[0]))
			}
			runs = runs[1:]
		}
	}
	return runs, lost
}

// take removes the latest run that passes a test. That is another log's only if a log's own has
// none: a collector may give a file's new name after a rotation.
func (runs *Runs) take(log uint64, test func(Run) bool) (_ Run, found bool) {
	for _, anyLog := range []bool{false, true} {
		for i, r := range slices.Backward(*runs) {
			if (anyLog || r.Log == log) && test(r) {
				*runs = slices.Delete(*runs, i, i+1)
				return r, true
			}
		}
	}
	return Run{}, false
}

func (runs Runs) holeBefore(run Run) Hole {
	hole := Hole{Before: run.First}
	for _, r := range runs {
		if r != run && r.Log == run.Log && r.First <= run.First && (r.To <= run.From || r.Last <= run.First) {
			hole.After = max(hole.After, min(r.Last, run.First))
		}
	}
	return hole
}

// HasHole reports whether some lines are awaited.
func (runs Runs) HasHole() bool {
	return slices.ContainsFunc(runs, func(r Run) bool { return r.HoleSince != 0 })
}

// GiveUp returns the holes that have been awaited for some time, and the runs that no longer await them.
func (runs Runs) GiveUp(after time.Duration, now time.Time) (_ Runs, lost []Hole) {
	rest := slices.Clone(runs)
	for i, r := range runs {
		if r.HoleSince != 0 && now.Sub(time.Unix(r.HoleSince, 0)).Abs() >= after {
			rest[i].HoleSince, lost = 0, append(lost, runs.holeBefore(r))
		}
	}
	return rest, lost
}
