package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

var (
	aSpool    = window.Source{Name: "spool", Spool: true, Live: true}
	aFollower = window.Source{Name: "own", Live: true}
)

// offer sends a source's next batch, and reports whether it was taken. The branch expects aFollower.
func (m *machine) offer(from window.Source, of window.Lines, lines ...line) bool {
	m.Helper()
	b := m.s.NewBatch(from.Name, m.s.NextBatch(from.Name))
	for _, l := range lines {
		wantError(m.T, b.Add([]byte(l.key), l.values[:]), nil)
	}
	b.OfLog(&of)
	b.From(from, []string{aFollower.Name})
	_, err := m.s.Apply(m.Context(), b)
	if err != nil && !errors.As(err, new(*RivalError)) {
		m.Fatal(err)
	}
	return err == nil
}

// Both logs get a request every 20 s, and their shippers take turns at random. The followed log's clock may be wrong.
func TestNoRequestCountsFromBothOfACachesLogs(t *testing.T) {
	m := newShop(t)
	random := rand.New(rand.NewPCG(1, 2))
	for round := range int64(24) {
		m.opts.FS = vfs.NewMem()
		m.restart()
		start, sources, wrongBy := minutes(10*round), []window.Source{aSpool, aFollower}, []int64{0, -30, 30}[round%3]
		sources[1].Live = round%2 == 0
		var next [2]int64
		counted := map[int64]bool{}
		for served := range int64(20) {
			m.Store(start + 20*served)
			m.meet(0)
			for side := random.IntN(2); next[side] <= served && random.IntN(4) > 0; next[side]++ {
				request := next[side]
				if !m.offer(sources[side], endedAt(start+20*request+int64(side)*wrongBy), one("/a", 1)) {
					continue
				} else if counted[request] {
					t.Fatalf("round %d: request %d has counted twice", round, request)
				}
				counted[request] = true
			}
		}
		if len(counted) == 0 {
			t.Fatalf("round %d: nothing has counted", round)
		}
	}
}

func TestASpoolStopsAFollowerWithOneGapEvenAfterARestore(t *testing.T) {
	m := newShop(t)
	m.wait(6)
	m.offer(aFollower, endedAt(minutes(6)), one("/a", 1))
	m.wait(11)
	m.offer(aSpool, window.Lines{})
	m.wantLines(minutes(0), minutes(5), 0, 0)
	m.wantLines(0, 0, 1, item.LinesLost)
	wantError(t, m.s.AcceptGaps(), nil)

	var archive bytes.Buffer
	wantError(t, m.s.Backup(t.Context(), &archive), nil)
	m.opts.FS = vfs.NewMem()
	_, err := Restore(m.opts.FS, m.opts.Dir, &archive)
	wantError(t, err, nil)
	m.restart()
	m.wait(12)
	if m.offer(aFollower, endedAt(minutes(7)), one("/a", 1)) || m.offer(aSpool, endedAt(minutes(6)), one("/a", 1)) {
		t.Error("a rival's time was counted again")
	}
	m.offer(aSpool, endedAt(minutes(12)), one("/a", 1))
	m.wantLines(0, 0, 2, 0)
}

func TestWhoIsNoRivalOfASpool(t *testing.T) {
	for name, pair := range map[string][2]window.Source{
		"its own name, before a move": {{Name: "spool", Live: true}, aSpool},
		"another spool":               {{Name: "other", Spool: true, Live: true}, aSpool},
		"one that names it":           {{Name: "own", Live: true, ApartFrom: []string{"spool"}}, aSpool},
		"one that it names":           {aFollower, {Name: "spool", Spool: true, Live: true, ApartFrom: []string{"own"}}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newShop(t)
			for i := range 4 {
				m.offer(pair[i%2], endedAt(minutes(0)), one("/a", 1))
			}
			m.wantLines(0, 0, 4, 0)
		})
	}
}

func TestAShipperOfAnEarlierBuildMayHaveCountedAnyTime(t *testing.T) {
	m := newShop(t)
	mustSend(t, m.s, aSpool.Name, 1, one("/a", 1))
	m.offer(aSpool, window.Lines{})
	if m.offer(window.Source{Name: "rotated"}, endedAt(minutes(-600)), one("/a", 1)) {
		t.Error("an old file was counted")
	}
}

func TestWhichFollowedLogsAreRivals(t *testing.T) {
	old := window.Source{Name: "second", Live: true}
	second := window.Source{Name: "second", Live: true, NeedsApart: true}
	first := window.Source{Name: aFollower.Name, Live: true, NeedsApart: true}
	apart := window.Source{Name: "second", Live: true, NeedsApart: true, ApartFrom: []string{first.Name}}
	retired := window.Source{Name: "retired", Live: true, NeedsApart: true}
	for name, c := range map[string]struct {
		// These offer a line each, in turn and five minutes apart. Only the last may be refused.
		sources []window.Source
		taken   bool
	}{
		"two new ones":                      {[]window.Source{first, second}, false},
		"a new one beside an old one":       {[]window.Source{aFollower, second}, false},
		"an old one beside a new one":       {[]window.Source{first, old}, false},
		"two old ones":                      {[]window.Source{aFollower, old, aFollower}, true},
		"two old ones, with new outboxes":   {[]window.Source{aFollower, old, first, second}, true},
		"one names the other":               {[]window.Source{first, apart, first}, true},
		"one follows another that has gone": {[]window.Source{retired, second}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newShop(t)
			for i, source := range c.sources {
				now := 5 * int64(i+1)
				m.wait(now)
				m.restart()
				want := c.taken || i < len(c.sources)-1
				if got := m.offer(source, endedAt(minutes(now)), one("/a", 1)); got != want {
					t.Fatalf("batch %d was taken: %t", i, got)
				}
			}
		})
	}
}
