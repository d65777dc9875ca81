package receive

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A collector that has lost its place in a file reads it again, and the sums of its older lines may be gone.
// A known line suggests which run its neighbours are from, and those are passed over. That is only a guess, since
// files share names and offsets. It is proved once the sums of the lines that came again add up to the run's Check.
// Lines that were passed over with no such proof are a gap.

// mostRereadParts bounds the parts of a Reread.
const mostRereadParts = 256

// A Past says which lines of the senders' logs have come.
type Past struct {
	Runs    Runs
	Rereads Rereads
	// HasUnnoted means that an earlier release had lines, and noted no runs of them.
	HasUnnoted bool
}

// A Reread is a run whose lines seem to be coming again.
type Reread struct {
	// Of is that run, as it was when they began to.
	Of Run `json:"of"`
	// Parts has the offsets that have come again, and Check adds up those lines' sums.
	Parts Runs   `json:"parts"`
	Check uint64 `json:"check"`
	// Grew is the Unix time at which the last of them came.
	Grew int64 `json:"grew"`
	// Guessed, if not zero, spans the times of the lines that were passed over though their sums were unknown.
	Guessed Hole `json:"guessed,omitzero"`
}

// Rereads are those that are not yet proved. The methods change no list in place.
type Rereads []Reread

// HasGuess reports whether some lines that were passed over await their proof.
func (rereads Rereads) HasGuess() bool {
	return slices.ContainsFunc(rereads, func(r Reread) bool { return r.Guessed != Hole{} })
}

// GiveUp removes those that have not grown for some time, and returns the times of the lines that were passed over for them.
func (rereads Rereads) GiveUp(after time.Duration, now time.Time) (rest Rereads, unproved []Hole) {
	for _, r := range rereads {
		if now.Sub(time.Unix(r.Grew, 0)).Abs() < after {
			rest = append(rest, r)
		} else if r.Guessed != (Hole{}) {
			unproved = append(unproved, r.Guessed)
		}
	}
	return rest, unproved
}

// A rereader finds the lines that seem to have come before, and are no longer among the remembered records.
type rereader struct {
	*Memory
	Past
	timeOf TimeOf
	at     Position
	// ends has the run of each first and last line, by its sum.
	ends map[uint64]Run
	// pieces has the new records of this commit, which are in no run yet.
	pieces *pieces
}

func (m *Memory) newRereader(at Position, past Past, timeOf TimeOf, pieces *pieces) *rereader {
	rr := &rereader{Memory: m, Past: past, timeOf: timeOf, ends: map[uint64]Run{}, at: at, pieces: pieces}
	rr.Rereads = slices.Clone(past.Rereads)
	for _, r := range past.Runs {
		rr.ends[r.Head], rr.ends[r.Tail] = r, r
	}
	return rr
}

func isSample(sum xxh3.Uint128) bool { return sum.Lo%sampleEvery == 0 }

func (rr *rereader) unixOf(r Record) int64 { return max(rr.timeOf(r.Line).Unix(), 0) }

// A stretch is some records of a request that follow one another in a file.
type stretch []*candidate

// A candidate is a record that may be part of a Reread. A known one is a repeat whatever becomes of that.
type candidate struct {
	*Record
	isKnown, isTaken bool
}

// find reports for each of a request's records whether to pass over it. The request may have come before.
func (rr *rereader) find(records []Record, hasCome bool) (isOld []bool) {
	isOld = make([]bool, len(records))
	if rr.at.Records <= rr.records.kept { // none is forgotten
		return isOld
	}
	all, logs := make([]candidate, len(records)), map[uint64]stretch{}
	for i := range records {
		if r := &records[i]; r.Extent != (Extent{}) {
			all[i] = candidate{Record: r, isKnown: hasCome}
			logs[r.Extent.Log] = append(logs[r.Extent.Log], &all[i])
		}
	}
	for _, rest := range logs {
		for len(rest) > 0 {
			n := 1
			for n < len(rest) && runOf(*rest[n-1].Record).precedes(runOf(*rest[n].Record)) {
				n++
			}
			rr.findIn(rest[:n])
			rest = rest[n:]
		}
	}
	for i, c := range all {
		isOld[i] = c.isTaken && !c.isKnown
	}
	return isOld
}

// findIn adds the records of a stretch to the Rereads of their runs, by the surer signs first.
func (rr *rereader) findIn(s stretch) {
	for _, c := range s {
		if run, isEnd := rr.ends[c.Sum.Lo]; isEnd && !c.isTaken {
			rr.takeIfOne(s, Runs{run}, c)
		}
	}
	rr.takeIfUnopposed(s, rr.Rereads.touching(*s[0].Record), s[0])
	rr.takeIfUnopposed(s, rr.Rereads.touching(*s[len(s)-1].Record), s[len(s)-1])
	around := func(c *candidate) Runs { return rr.Runs.around(*c.Record, rr.unixOf(*c.Record)) }
	for _, c := range s {
		if !c.isTaken && isSample(c.Sum) && rr.samples.has[c.Sum] && !rr.knows(c) {
			rr.takeIfOne(s, around(c), c)
		}
	}
	if rr.isTooOldToShow(*s[0].Record) {
		rr.takeIfUnopposed(s, around(s[0]), s[0])
	}
	rr.takeIfUnopposed(s, rr.rereadAround(s), s[0])
	// A remembered line may be a plain retry. It adds to a proof, but says nothing of its neighbours.
	if c := s[0]; !c.isTaken && rr.knows(c) && !slices.ContainsFunc(rr.fresh(), func(r Run) bool { return r.has(*c.Record) }) {
		rr.takeIfOne(slices.DeleteFunc(slices.Clone(s), func(c *candidate) bool { return !rr.knows(c) }), around(c), c)
	}
}

func (rr *rereader) knows(c *candidate) bool { return c.isKnown || rr.records.has[c.Sum] }

// fresh returns the last runs of this commit's new records.
func (rr *rereader) fresh() (runs Runs) {
	for _, p := range rr.pieces.all[max(len(rr.pieces.all)-mostRuns, 0):] {
		runs = append(runs, p.Run)
	}
	return runs
}

// takeIfUnopposed is takeIfOne for runs that only offsets and times suggest. It leaves a stretch whose
// unknown lines continue a file, or that has a sample which never came: those are signs of new lines.
func (rr *rereader) takeIfUnopposed(s stretch, runs Runs, c *candidate) {
	if len(runs) == 0 || c.isTaken {
		return
	}
	if i := slices.IndexFunc(s, func(c *candidate) bool { return !rr.knows(c) }); i >= 0 {
		unknown := runOf(*s[i].Record).join(runOf(*s[len(s)-1].Record))
		if rr.Runs.touch(unknown) || rr.fresh().touch(unknown) {
			return
		}
	}
	rr.takeIfOne(s, slices.DeleteFunc(runs, func(run Run) bool {
		neverCame := func(c *candidate) bool {
			return isSample(c.Sum) && run.has(*c.Record) && !rr.samples.has[c.Sum] && !rr.knows(c)
		}
		return !rr.hasLostSamples(run) && slices.ContainsFunc(s, neverCame)
	}), c)
}

// rereadAround returns the runs that are being read again, and have the offset and times of a stretch that shows no file.
// Such a stretch is too short to have a sample, and does not start a file.
func (rr *rereader) rereadAround(s stretch) (runs Runs) {
	first, showsFile := *s[0].Record, func(c *candidate) bool { return c.isTaken || isSample(c.Sum) }
	if !rr.Rereads.HasGuess() || first.Extent.Offset == 0 || slices.ContainsFunc(s, showsFile) {
		return nil
	}
	from, to := rr.unixOf(first), rr.unixOf(*s[len(s)-1].Record)
	for _, r := range rr.Rereads {
		if r.Guessed != (Hole{}) && r.Of.has(first) && r.Of.First <= min(from, to) && max(from, to) <= r.Of.Last {
			runs = append(runs, r.Of)
		}
	}
	return runs
}

// touching returns the runs that have a record's offset, just before or after a part that has come again.
func (rereads Rereads) touching(r Record) (runs Runs) {
	for _, reread := range rereads {
		if reread.Of.has(r) && reread.Parts.touch(runOf(r)) {
			runs = append(runs, reread.Of)
		}
	}
	return runs
}

// touch reports whether a run lies just before or after one of its own log.
func (runs Runs) touch(other Run) bool {
	return slices.ContainsFunc(runs, func(r Run) bool { return r.Log == other.Log && (r.precedes(other) || other.precedes(r)) })
}

// has reports whether a run has a record's log and offset.
func (r Run) has(record Record) bool {
	return r.Log == record.Extent.Log && r.From <= record.Extent.Offset && record.Extent.Offset < r.To
}

// around returns the runs that have a record's offset, and roughly its Unix time.
func (runs Runs) around(r Record, at int64) Runs {
	return slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return !run.has(r) || at < run.First-disorder || at > run.Last+disorder })
}

// hasLostSamples reports whether a run may have lines whose samples are gone too.
func (rr *rereader) hasLostSamples(run Run) bool { return rr.at.Samples > run.Samples+rr.samples.kept }

// isTooOldToShow reports whether a record lies well within a run that has lost samples, and does not start a file.
func (rr *rereader) isTooOldToShow(r Record) bool {
	if r.Extent.Offset == 0 || !slices.ContainsFunc(rr.Runs, rr.hasLostSamples) {
		return false
	}
	at := rr.unixOf(r)
	return slices.ContainsFunc(rr.Runs.around(r, at), func(run Run) bool { return rr.hasLostSamples(run) && at < run.Last-disorder })
}

// takeIfOne calls take if just one of some runs fits a record's time. A line with no time may be in any file.
func (rr *rereader) takeIfOne(s stretch, runs Runs, c *candidate) {
	if len(runs) == 0 {
		return
	}
	at := rr.unixOf(*c.Record)
	if len(runs) > 1 {
		runs = slices.DeleteFunc(runs, func(run Run) bool { return at < run.First || at > run.Last })
	}
	if len(runs) == 1 && at != 0 {
		rr.take(s, runs[0])
	}
}

// take adds to a run's Reread the records of a stretch that have its offsets, and removes the Reread if that proves it.
func (rr *rereader) take(s stretch, run Run) {
	reread := Reread{Of: run}
	if i := slices.IndexFunc(rr.Rereads, func(r Reread) bool { return r.Of.Head == run.Head && r.Of.First == run.First }); i >= 0 {
		reread = rr.Rereads[i]
		rr.Rereads = slices.Delete(rr.Rereads, i, i+1)
	}
	reread.Parts = slices.Clone(reread.Parts)
	for _, c := range s {
		if c.isTaken || !reread.Of.has(*c.Record) {
			continue
		}
		c.isTaken, c.isKnown = true, rr.knows(c)
		isInParts := slices.ContainsFunc(reread.Parts, func(part Run) bool { return part.has(*c.Record) })
		if c.isKnown && isInParts {
			continue // it is a retry
		}
		reread.Check, reread.Grew = reread.Check+c.Sum.Lo, time.Now().Unix()
		if !c.isKnown {
			reread.guess(rr.unixOf(*c.Record))
		}
		if !isInParts {
			reread.addPart(runOf(*c.Record))
		}
	}
	if reread.Check != reread.Of.Check {
		rr.Rereads = append(rr.Rereads, reread)
	}
}

// guess notes a line that is passed over, by its Unix time or 0. The run's own time is in doubt too,
// since any of its lines that came again before their neighbours may have counted twice.
func (r *Reread) guess(at int64) {
	g := cmp.Or(r.Guessed, Hole{r.Of.First, max(r.Of.Last, 1)})
	r.Guessed = Hole{min(g.After, cmp.Or(at, g.After)), max(g.Before, at)}
}

func (r *Reread) addPart(part Run) {
	if before, found := r.Parts.take(part.Log, func(p Run) bool { return p.precedes(part) }); found {
		part = before.join(part)
	}
	if after, found := r.Parts.take(part.Log, part.precedes); found {
		part = part.join(after)
	}
	r.Parts = append(r.Parts[max(len(r.Parts)+1-mostRereadParts, 0):], part)
}
