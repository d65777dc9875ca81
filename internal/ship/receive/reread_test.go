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
		requests: ring{kept: 1000, spare: 1}, records: ring{kept: 2000, spare: 5000}, samples: ring{kept: samples, spare: 100},
		write: func(string, []byte, int64) error { return nil },
	}
	for _, r := range []*ring{&m.requests, &m.records, &m.samples} {
		if _, err := r.load(0, 0); err != nil {
			t.Fatal(err)
		}
	}
	return &smallReceiver{Memory: m, counts: map[string]int{}}
}

func (r *smallReceiver) take(requests [][]Record) {
	for _, records := range requests {
		r.requests++
		s, _ := r.Sort([]*Request{{Records: records, Sum: xxh3.Uint128{Hi: r.requests}}}, r.at, r.past, timeOfTestLine)
		r.Keep(s, &r.at)
		r.past = s.Past
		r.past.Runs, _ = s.Past.Runs.With(s, timeOfTestLine, time.Now())
		_, isDoubled := r.past.Runs.CountedTwice(s)
		r.hasGap = r.hasGap || s.HasForgotten || isDoubled
		for line := range bytes.Lines(s.New) {
			r.counts[string(line)]++
		}
	}
}

// A collector sends a file, perhaps without its last lines, and then the next. Later it reads the first again.
func TestAFileThatIsReadAgainCountsOnceOrIsAGap(t *testing.T) {
	for seed := range uint64(tier.Size(16, 96)) {
		random, at := rand.New(rand.NewPCG(seed, 0)), int64(100_000)
		newFile := func(lines int) (records []Record) {
			offset := int64(0)
			for range lines {
				at += random.Int64N(3)
				line := fmt.Appendf(nil, "%d %d %s", at, offset, strings.Repeat("x", 60+random.IntN(100)))
				records = append(records, Record{Line: line, Sum: xxh3.Hash128(line), Extent: extentOf(1, offset, line)})
				offset += int64(len(line)) + 1
			}
			return records
		}
		inRequests := func(records []Record, size int) [][]Record { return slices.Collect(slices.Chunk(records, size)) }
		isShuffled, isUpgraded, isSmall := seed&1 != 0, seed&2 != 0, seed&4 != 0
		first, second := newFile(5000+random.IntN(3000)), newFile(1+random.IntN(4000))
		samples := uint64(1000)
		if !isUpgraded && seed&8 != 0 {
			samples = 3 // so the first file's are gone too
		}
		r, sent := newSmallReceiver(t, samples), slices.Concat(first, second)
		upgradedAt := 4000 + random.IntN(len(sent)-4000)
		if !isUpgraded || upgradedAt < len(first)-100 {
			sent = slices.Delete(sent, len(first)-random.IntN(100), len(first))
			upgradedAt = min(upgradedAt, len(sent))
		}
		r.take(inRequests(sent[:upgradedAt], 700))
		if isUpgraded {
			r.past = Past{UnknownUntil: timeOfTestLine(sent[upgradedAt-1].Line).Unix()}
		}
		r.take(inRequests(sent[upgradedAt:], 700))

		again := inRequests(first, 4000)
		if isSmall {
			again = inRequests(first, 50+random.IntN(400))
		}
		if isShuffled {
			random.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
		}
		r.take(again)
		if r.hasGap || r.past.Runs.HasHole() {
			// The forgotten lines of a request may have none that shows their file.
			if !(isSmall && (isShuffled || isUpgraded) || isShuffled && isUpgraded) {
				t.Errorf("seed %d: it has a gap", seed)
			}
			continue
		}
		for _, record := range slices.Concat(first, second) {
			if n := r.counts[string(record.Line)+"\n"]; n != 1 {
				t.Fatalf("seed %d: with no gap, %.20s counts %d times", seed, record.Line, n)
			}
		}
	}
}
