package receive

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// A collector that has lost its place in a file reads it again, and the sums of its older lines may be gone.
// A few are kept for longer: the samples, and the first and last of each run. One such line shows which
// file its neighbours are from, and that file's run says which of them have come. Those are passed over,
// and so show the file of the lines next to them in turn.

// mostReread bounds the stretches of lines that are remembered as passed over.
const mostReread = 64

// A Past says which lines of the senders' logs have come.
type Past struct {
	Runs Runs
	// Reread has the lines that were lately passed over.
	Reread Runs
	// UnknownUntil, if positive, is the Unix time up to which an earlier release had lines, and noted no runs of them.
	UnknownUntil int64
}

// A rereader finds the lines that have come before, and are no longer among the remembered records.
type rereader struct {
	*Memory
	Past
	timeOf TimeOf
	// ends has the sums of each run's first and last line.
	ends map[uint64]bool
	at   Position
	// passed has what it has added to Reread.
	passed []passedRun
}

// A passedRun is some lines that were passed over. Those that had come of their file are from the Unix time cameSince on.
type passedRun struct {
	Run
	cameSince int64
}

func (m *Memory) newRereader(at Position, past Past, timeOf TimeOf) *rereader {
	rr := &rereader{Memory: m, Past: past, timeOf: timeOf, ends: map[uint64]bool{}, at: at}
	for _, r := range past.Runs {
		rr.ends[r.Head], rr.ends[r.Tail] = true, true
	}
	return rr
}

func isSample(sum xxh3.Uint128) bool { return sum.Lo%sampleEvery == 0 }

func (rr *rereader) unixOf(r Record) int64 { return max(rr.timeOf(r.Line).Unix(), 0) }

// find reports for each of a request's records whether to pass over it.
func (rr *rereader) find(records []Record) (isOld []bool) {
	isOld = make([]bool, len(records))
	if rr.at.Records <= rr.records.kept { // none is forgotten
		return isOld
	}
	logs := map[uint64][]int{}
	for i, r := range records {
		if r.Extent != (Extent{}) {
			logs[r.Extent.Log] = append(logs[r.Extent.Log], i)
		}
	}
	for _, rest := range logs {
		for len(rest) > 0 {
			n := 1
			for n < len(rest) && runOf(records[rest[n-1]]).precedes(runOf(records[rest[n]])) {
				n++
			}
			rr.findIn(records, rest[:n], isOld)
			rest = rest[n:]
		}
	}
	return isOld
}

// findIn is find for the records at some indexes, which follow one another in a file.
func (rr *rereader) findIn(records []Record, stretch []int, isOld []bool) {
	for n, i := range stretch {
		r := records[i]
		showsFile := isSample(r.Sum) && rr.samples.has[r.Sum] || rr.ends[r.Sum.Lo] ||
			(n == 0 || n == len(stretch)-1) && rr.Reread.touch(runOf(r)) || n == 0 && rr.isTooOldToShow(r)
		if showsFile && !rr.findAround(records, stretch, n, isOld) {
			return
		}
	}
}

// hasLostSamples reports whether a run may have lines whose samples are gone too.
func (rr *rereader) hasLostSamples(run Run) bool {
	return run.Log != 0 && rr.at.Samples > run.Samples+rr.samples.kept
}

// isTooOldToShow reports whether a record lies well within a run that has lost samples, and neither starts nor continues a file.
// If it is from another file of that name after all, that file's next lines follow a hole.
func (rr *rereader) isTooOldToShow(r Record) bool {
	if r.Extent.Offset == 0 || !slices.ContainsFunc(rr.Runs, rr.hasLostSamples) || rr.Runs.touch(runOf(r)) {
		return false
	}
	came, found := rr.runWith(r)
	return found && rr.hasLostSamples(came) && rr.unixOf(r) < came.Last-disorder
}

// findAround passes over a record whose file is known, with its neighbours in the same run. It is false if they do not fit that run.
func (rr *rereader) findAround(records []Record, stretch []int, n int, isOld []bool) bool {
	if isOld[stretch[n]] {
		return true
	}
	came, found := rr.runWith(records[stretch[n]])
	if !found || came.Log == 0 && rr.records.has[records[stretch[n]].Sum] {
		return true
	}
	isWithin := func(n int) bool {
		r := records[stretch[n]]
		if came.Log == 0 { // any line after a remembered one would be remembered too, if it had come
			return !isOld[stretch[n]] && !rr.records.has[r.Sum] && !rr.ends[r.Sum.Lo] && rr.unixOf(r) <= came.Last
		}
		return !isOld[stretch[n]] && came.From <= r.Extent.Offset && r.Extent.Offset < came.To
	}
	from, to := n, n+1
	for from > 0 && isWithin(from-1) {
		from--
	}
	for to < len(stretch) && isWithin(to) {
		to++
	}
	// The lines before a run may have come to an earlier release.
	return rr.passOver(records, stretch[from:to], came, isOld) && (from == 0 || rr.findAround(records, stretch, from-1, isOld))
}

// runWith returns the one run that may have a record. That of an earlier release has only a Last.
func (rr *rereader) runWith(r Record) (_ Run, found bool) {
	at, offset := rr.unixOf(r), r.Extent.Offset
	if at == 0 {
		return Run{}, false
	}
	runs := slices.DeleteFunc(slices.Clone(rr.Runs), func(run Run) bool {
		return run.Log != r.Extent.Log || offset < run.From || offset >= run.To || !run.spans(at)
	})
	if len(runs) > 1 {
		runs = slices.DeleteFunc(runs, func(run Run) bool { return at < run.First || at > run.Last })
	} else if len(runs) == 0 && at <= rr.UnknownUntil && !slices.ContainsFunc(rr.Runs, func(run Run) bool { return run.spans(at) && run.fits(runOf(r)) }) {
		return Run{Last: rr.UnknownUntil}, true
	}
	if len(runs) != 1 {
		return Run{}, false
	}
	return runs[0], true
}

// spans reports whether one of a run's lines may be from a Unix time, which is 0 for a line with none.
func (r Run) spans(at int64) bool { return at == 0 || r.First-disorder <= at && at <= r.Last+disorder }

// passOver marks a stretch of records, unless their times or a sample that never came show that they are not all in a run.
func (rr *rereader) passOver(records []Record, stretch []int, came Run, isOld []bool) bool {
	first, last := records[stretch[0]], records[stretch[len(stretch)-1]]
	passed := runOf(first).join(runOf(last))
	passed.First, passed.Last = rr.unixOf(first), rr.unixOf(last)
	neverCame := func(i int) bool { return isSample(records[i].Sum) && !rr.samples.has[records[i].Sum] }
	if !came.spans(passed.First) || !came.spans(passed.Last) || !rr.hasLostSamples(came) && slices.ContainsFunc(stretch, neverCame) {
		return false
	}
	for _, i := range stretch {
		isOld[i] = true
	}
	if !slices.ContainsFunc(stretch, func(i int) bool { return !rr.records.has[records[i].Sum] }) {
		return true // it is a plain retry
	}
	rr.passed = append(rr.passed, passedRun{passed, came.First})
	reread := slices.Clone(rr.Reread)
	if before, found := reread.take(passed.Log, func(r Run) bool { return r.leadsTo(passed) }); found {
		passed = before.join(passed)
	}
	if after, found := reread.take(passed.Log, passed.leadsTo); found {
		passed = passed.join(after)
	}
	rr.Reread = append(reread[max(len(reread)+1-mostReread, 0):], passed)
	return true
}

// touch reports whether a run lies just before or after one of its own log.
func (runs Runs) touch(other Run) bool {
	return slices.ContainsFunc(runs, func(r Run) bool { return r.Log == other.Log && (r.precedes(other) || other.precedes(r)) })
}

// CountedTwice returns the Unix time of the first line that has counted again, since it came before a neighbour had shown its file.
// It looks only beside the lines that some requests have had passed over. A run that awaits the lines before it is a gap anyway.
func (runs Runs) CountedTwice(s Sorted) (since int64, found bool) {
	since = math.MaxInt64
	for _, passed := range s.passed {
		for _, r := range runs {
			isBefore := r.leadsTo(passed.Run) && passed.cameSince-disorder <= r.First && r.Last <= passed.First+disorder
			isAfter := passed.leadsTo(r) && r.Last < s.Past.UnknownUntil-disorder
			if r.Log == passed.Log && (isBefore || isAfter) {
				since, found = min(since, r.First), true
			}
		}
	}
	return since, found
}
