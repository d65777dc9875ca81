package receive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A smallReceiver does what the shipper does with each request, and soon forgets sums.
type smallReceiver struct {
	*Memory
	at       Position
	past     Past
	requests uint64
	counts   map[string]int
	hasGap   bool
}

func newSmallReceiver(t *testing.T, samples uint64) *smallReceiver {
	m := &Memory{
		requests: ring{kept: 1000, spare: 10}, records: ring{kept: 2000, spare: 5000}, samples: ring{kept: samples, spare: 100},
		write: func(string, []byte, int64) error { return nil },
	}
	for _, r := range []*ring{&m.requests, &m.records, &m.samples} {
		if _, err := r.load(0, 0); err != nil {
			t.Fatal(err)
		}
	}
	return &smallReceiver{Memory: m, counts: map[string]int{}}
}

func (r *smallReceiver) take(requests [][]Record) { r.takeInCommits(requests, 1) }

// takeInCommits takes so many requests at a time. No two have the same body.
func (r *smallReceiver) takeInCommits(requests [][]Record, size int) {
	for some := range slices.Chunk(requests, size) {
		var commit []*Request
		for _, records := range some {
			r.requests++
			commit = append(commit, &Request{Records: records, Sum: xxh3.Uint128{Hi: r.requests}})
		}
		s, _ := r.Sort(commit, r.at, r.past, timeOfTestLine)
		r.Keep(s, &r.at)
		r.past = s.Past
		r.past.Runs, _ = s.Past.Runs.With(s, timeOfTestLine, time.Now())
		r.hasGap = r.hasGap || s.HasForgotten
		for line := range bytes.Lines(s.New) {
			r.counts[string(line)]++
		}
	}
}

// check requires each line to count once, unless there is a gap and one is allowed.
func (r *smallReceiver) check(t *testing.T, seed uint64, mayHaveGap bool, files ...[]Record) {
	t.Helper()
	if r.hasGap || r.past.Runs.HasHole() || r.past.Rereads.HasGuess() {
		if !mayHaveGap {
			t.Errorf("seed %d: it has a gap", seed)
		}
		return
	}
	for _, record := range slices.Concat(files...) {
		if n := r.counts[string(record.Line)+"\n"]; n != 1 {
			t.Errorf("seed %d: with no gap, %.20s counts %d times", seed, record.Line, n)
			return
		}
	}
}

// A fileMaker makes files that all have one name. Some lines are ten minutes late, as those of long downloads.
type fileMaker struct {
	*rand.Rand
	at int64
	// isEven gives all lines one length, and so all files the same offsets.
	isEven, hasLateLines bool
}

// file makes lines over some seconds.
func (m *fileMaker) file(lines int, seconds int64) (records []Record) {
	offset, name := int64(0), m.Uint32()
	for n := range int64(lines) {
		at, length := m.at+n*seconds/int64(lines), 100
		if m.hasLateLines && m.IntN(10) == 0 {
			at -= 600
		}
		if !m.isEven {
			length += m.IntN(100)
		}
		line := fmt.Appendf(nil, "%d %d %d %s", at, offset, name, strings.Repeat("x", length))[:length]
		records = append(records, Record{Line: line, Sum: xxh3.Hash128(line), Extent: extentOf(1, offset, line)})
		offset += int64(len(line)) + 1
	}
	m.at += seconds
	return records
}

func inRequests(records []Record, size int) [][]Record {
	return slices.Collect(slices.Chunk(records, size))
}

// A collector sends a file, perhaps without its last lines, and then the next. Later it reads the first again.
func TestAFileThatIsReadAgainCountsOnceOrIsAGap(t *testing.T) {
	for seed := range uint64(tier.Size(48, 240)) {
		isShuffled, isUpgraded, isSmall := seed&1 != 0, seed&2 != 0, seed&4 != 0
		m := &fileMaker{Rand: rand.New(rand.NewPCG(seed, 0)), at: 100_000, hasLateLines: seed&16 != 0}
		first, second := m.file(5000+m.IntN(3000), 6000), m.file(1+m.IntN(9000), 6000)
		samples := uint64(1000)
		if !isUpgraded && seed&8 != 0 {
			samples = 3 // so the first file's are gone too
		}
		r, came := newSmallReceiver(t, samples), len(first)-[]int{0, 1, m.IntN(100)}[m.IntN(3)]
		r.take(inRequests(first[:4000], 700))
		if isUpgraded {
			r.past = Past{HasUnnoted: true}
		}
		r.take(slices.Concat(inRequests(first[4000:came], 700), inRequests(second, 700)))

		size := 4000
		if isSmall {
			size = 50 + m.IntN(400)
		}
		again := inRequests(first, size)
		if m.IntN(2) == 0 && !isShuffled {
			again = slices.Concat(inRequests(first[:came], size), inRequests(first[came:], size))
		}
		if isShuffled {
			m.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
		}
		if seed&32 == 0 { // the file's start comes first
			i := slices.IndexFunc(again, func(request []Record) bool { return request[0].Extent.Offset == 0 })
			again[0], again[i] = again[i], again[0]
		}
		r.take(again)
		// An earlier release noted no runs, and a small first request may not show its file.
		r.check(t, seed, isUpgraded || isShuffled && isSmall && seed&32 != 0, first, second)
	}
}

// A quiet log and a busy one have one name. The quiet one is read again, and both go on.
func TestNewLinesArePassedOverOnlyWithAGap(t *testing.T) {
	for seed := range uint64(tier.Size(32, 400)) {
		m := &fileMaker{Rand: rand.New(rand.NewPCG(seed, 0)), at: 100_000, isEven: seed&1 != 0, hasLateLines: seed&2 != 0}
		quiet := m.file(60+m.IntN(600), 600)
		m.at -= m.Int64N(600)
		busy, r := m.file(5000, 600), newSmallReceiver(t, 1000)
		// If the logs take turns, a run may get lines of both.
		came, size, takeTurns := len(quiet)-30, 2+m.IntN(20), seed&4 != 0
		turns := 0
		for ; takeTurns && turns+size < came; turns += size {
			r.take([][]Record{quiet[turns : turns+size], busy[turns : turns+size]})
		}
		r.take(slices.Concat(inRequests(quiet[turns:came], size), inRequests(busy[turns:4900], 700)))
		r.take(slices.Concat(inRequests(quiet[:came], 2+m.IntN(700)), inRequests(quiet[came:], 3), inRequests(busy[4900:], 5)))
		r.check(t, seed, takeTurns, quiet, busy)
	}
}

// Just after a rotation a sender repeats requests of either file, perhaps with more lines, and perhaps within one commit.
func TestARetryCostsNoNewLines(t *testing.T) {
	for seed := range uint64(tier.Size(48, 400)) {
		m := &fileMaker{Rand: rand.New(rand.NewPCG(seed, 0)), at: 100_000, isEven: seed&1 != 0}
		old, next, r := m.file(3000, 10), m.file(1500, 10), newSmallReceiver(t, 1000)
		r.take([][]Record{old})
		var requests [][]Record
		for from, size := 0, 1+m.IntN(100); from < len(next); from += size {
			to := min(from+size, len(next))
			requests = append(requests, next[from:to])
			switch m.IntN(5) {
			case 0:
				requests = append(requests, next[from:to])
			case 1:
				requests = append(requests, next[from:min(to+size, len(next))])
			case 2:
				requests = append(requests, old[len(old)-size:])
			}
		}
		r.takeInCommits(requests, 1+m.IntN(5))
		r.check(t, seed, false, old, next)
	}
}

// A file is read again only in part. The next has the same offsets and times, and sends lines that may be taken for that one's.
func TestAGuessThatIsNotProvedBecomesAGap(t *testing.T) {
	m := &fileMaker{Rand: rand.New(rand.NewPCG(1, 0)), at: 100_000, isEven: true}
	first, next, r := m.file(3000, 10), m.file(20, 10), newSmallReceiver(t, 1000)
	r.take([][]Record{first, next[:5], first[:10], next[10:]})
	if rest, unproved := r.past.Rereads.GiveUp(time.Minute, time.Now()); len(unproved) > 0 || !rest.HasGuess() {
		t.Errorf("it does not wait for the rest of the file: %v", unproved)
	}
	rest, unproved := r.past.Rereads.GiveUp(time.Minute, time.Now().Add(time.Hour))
	if want := []Hole{{100_000, 100_019}}; len(rest) > 0 || !slices.Equal(unproved, want) {
		t.Errorf("it has the gaps %v, not %v", unproved, want)
	}
}
