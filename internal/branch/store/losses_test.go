package store

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

func shipAs(t *testing.T, s *Store, producer string, number uint64, of window.Lines, lines ...line) {
	t.Helper()
	b := s.NewBatch(producer, number)
	for _, l := range lines {
		wantError(t, b.Add([]byte(l.key), l.values[:]), nil)
	}
	b.OfLog(&of)
	_, err := s.Apply(context.Background(), b)
	wantError(t, err, nil)
}

// wantWrittenOff checks that a window is answered, and whether it tells of a loss.
func wantWrittenOff(t *testing.T, s *Store, since, until int64, want bool) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	_, _, lost, err := p.window(item.Selection{Since: since, Until: until})
	if err != nil || lost.Any() != want || want && until != 0 && lost.Since >= until {
		t.Fatalf("the window has the loss %+v (%v); want one: %v", lost, err, want)
	}
}

func TestALossAfterBlankBatchesSpoilsItsWindows(t *testing.T) {
	for _, foundLate := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		shipAs(t, s, "p", 1, window.Lines{})
		old := copyOf(t, s)
		c.Store(at(1) + 10)
		mustSend(t, s, "p", 2, one("/a", 5))
		c.Store(at(3) + 10)
		if foundLate {
			mustSend(t, old, "q", 1, one("/b", 1))
		}
		wantError(t, old.Owe(map[string]uint64{"p": 2}, tipOf(s)), nil)
		mustSend(t, old, "p", 2, one("/a", 5))
		wantRefusal(t, reopen(t, old), at(1), at(2), ErrWindowLost)
	}
}

func TestAWrittenOffLogLosesItsWindowsFromItsLastLine(t *testing.T) {
	for _, known := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		next := uint64(1)
		for h := range int64(4) {
			c.Store(at(h) + 10)
			shipAs(t, s, "prompt", uint64(h+1), endedAt(at(h)+10), one("/a", 1))
			if known && h == 1 {
				shipAs(t, s, "late", next, endedAt(at(h)+10), one("/b", 1))
				next++
			}
		}
		old := copyOf(t, s)
		shipAs(t, s, "late", next, endedAt(at(1)+20), one("/b", 1000))
		wantError(t, old.Owe(map[string]uint64{"late": next}, tipOf(s)), nil)
		wantError(t, old.AcceptLoss(), nil)
		old = reopen(t, old)
		wantWrittenOff(t, old, at(1), at(2), true)
		wantWrittenOff(t, old, at(0), at(1), !known)
	}
}

func TestAReplayNeverCountsInALaterWindowOfAnAcceptedLoss(t *testing.T) {
	for _, order := range []string{"owe replay accept", "owe accept replay", "replay owe accept"} {
		t.Run(order, func(t *testing.T) {
			c := newClock()
			s := mustOpen(t, testOptions(vfs.NewMem(), c))
			c.Store(at(1) + 10)
			mustSend(t, s, "p", 1, one("/a", 1))
			old := copyOf(t, s)
			mustSend(t, s, "p", 2, one("/a", 999))
			mustSend(t, s, "p", 3, one("/a", 7))
			c.Store(at(4) + 10)
			for step := range strings.FieldsSeq(order) {
				switch step {
				case "owe":
					wantError(t, old.Owe(map[string]uint64{"p": 3}, tipOf(s)), nil)
				case "replay":
					mustSend(t, old, "p", 2, one("/a", 999))
				default:
					wantError(t, old.AcceptLoss(), nil)
				}
			}
			old = reopen(t, old)
			wantRefusal(t, old, at(3), 0, ErrWindowLost)
			wantWrittenOff(t, old, at(2), at(3), true)
			wantWrittenOff(t, old, at(1), 0, true)
		})
	}
}

func TestARestoreBesideItsNoteSpoilsOnlyWhatItLost(t *testing.T) {
	for _, loses := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		var note manifest.Note
		save := func(n manifest.Note) error { note = n; return nil }
		wantError(t, s.KeepNote(Finding{}, save), nil)
		c.Store(at(1) + 10)
		mustSend(t, s, "p", 1, one("/a", 1000))
		var backup bytes.Buffer
		wantError(t, s.Backup(context.Background(), &backup), nil)
		if loses {
			mustSend(t, s, "p", 2, one("/a", 1))
		}
		opts := testOptions(vfs.NewMem(), c)
		must(RestoreUnconfirmed(opts.FS, opts.Dir, &backup))
		s = mustOpen(t, opts)
		wantError(t, s.KeepNote(Finding{Note: note, Original: true}, save), nil)
		wantError(t, s.AcceptLoss(), nil)
		wantWrittenOff(t, reopen(t, s), at(1), 0, loses)
	}
}

func TestABackupFromBeforeTheFirstBatchNeedsOnlyTheReplay(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	var note manifest.Note
	save := func(n manifest.Note) error { note = n; return nil }
	wantError(t, s.KeepNote(Finding{}, save), nil)
	backup := backupOf(t, s)
	mustSend(t, s, "p", 1, one("/a", 1))
	opts := testOptions(vfs.NewMem(), c)
	must(RestoreUnconfirmed(opts.FS, opts.Dir, bytes.NewReader(backup)))
	s = mustOpen(t, opts)
	wantError(t, s.KeepNote(Finding{Note: note, Original: true}, save), nil)
	mustSend(t, s, "p", 1, one("/a", 1))
	wantBehind(t, s, false)
}

func TestAnAcceptanceCoversTheBacklogOfALogThatWasNeverHeard(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	for h, producer := range []string{"retired.a", "late.a", "prompt.a", "prompt.b"} {
		c.Store(at(int64(h)) + 10)
		shipAs(t, s, producer, 1, endedAt(c.Load()), one("/a", 1))
	}
	wantError(t, markCopied(s), nil)
	wantError(t, s.AcceptLoss("late", "prompt"), nil)
	wantWrittenOff(t, s, at(0), at(1), false)
	wantWrittenOff(t, s, at(1), at(2), true)
}

// A lossStory sends batches that each have one key of their own, and remembers when each request truly was.
type lossStory struct {
	*testing.T
	rng   *rand.Rand
	clock *clock
	s     *Store
	// sent has each producer's batches. A batch's time is 0 if it is blank.
	sent map[string][]int64
}

func (st *lossStory) deliver(producer string, number uint64) {
	when := st.sent[producer][number-1]
	switch key := fmt.Sprint(producer, "/", number); {
	case when == 0:
		shipAs(st.T, st.s, producer, number, window.Lines{})
	case strings.HasPrefix(producer, "log"):
		shipAs(st.T, st.s, producer, number, endedAt(when), one(key, 1))
	default:
		mustSend(st.T, st.s, producer, number, one(key, 1))
	}
}

// live lets some hours pass, in which plain producers send at once, and logs in order but at times late.
func (st *lossStory) live(producers []string) {
	for range st.rng.IntN(5) {
		st.clock.Add(st.rng.Int64N(2) * hour)
		producer, when := producers[st.rng.IntN(len(producers))], st.clock.Load()
		if strings.HasPrefix(producer, "log") {
			when = max(when-st.rng.Int64N(2)*st.rng.Int64N(4)*hour, slices.Max(append([]int64{at(0) + 100}, st.sent[producer]...)))
			when *= min(st.rng.Int64N(3), 1)
		}
		st.sent[producer] = append(st.sent[producer], when)
		st.deliver(producer, uint64(len(st.sent[producer])))
	}
}

// check returns how many windows are exact.
func (st *lossStory) check() (exact int) {
	p := st.s.Pin()
	defer p.Close()
	for since := at(0); since <= st.clock.Load(); since += hour {
		for _, until := range []int64{since + hour, since + 3*hour, 0} {
			sel := item.Selection{Since: since, Until: until}
			table, err := p.Select(sel)
			if err != nil {
				continue
			}
			whole := !table.Lost().Any() && must(p.Unnamed(sel)).Level(0) == 0
			for producer, times := range st.sent {
				for i, when := range times {
					has := table.Value(testSecret.ID(fmt.Append(nil, producer, "/", i+1))) > 0
					if belongs := since <= when && (until == 0 || when < until); has && !belongs || whole && belongs && !has {
						st.Fatalf("the window from %d to %d has batch %d of %s: %v; all were %v, and the losses %+v", since, until, i+1, producer, has, st.sent, p.manifest.Losses)
					}
				}
			}
			if whole {
				exact++
			}
			table.Close()
		}
	}
	return exact
}

//test:heavy
func TestWindowsHoldTheirOwnRequestsThroughAnyLoss(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			st := &lossStory{T: t, rng: rand.New(rand.NewPCG(seed, 0)), clock: newClock(), sent: map[string][]int64{}}
			st.clock.Store(at(0) + 100)
			st.s = mustOpen(t, testOptions(vfs.NewMem(), st.clock))
			cast := func(round int) []string {
				return []string{fmt.Sprint("job", round), fmt.Sprint("logA", round), fmt.Sprint("logB", round)}
			}
			for round := range 2 {
				if round == 0 && seed%4 == 0 { // the backup has only a producer's announcement
					st.sent["job0"] = []int64{0}
					st.deliver("job0", 1)
				} else {
					st.live(cast(round))
				}
				old := copyOf(t, st.s)
				st.live(cast(round))
				seen := tipOf(st.s)
				st.s = old
				replay := func() {
					st.clock.Add(st.rng.Int64N(3) * hour)
					for _, producer := range cast(round) {
						for n := st.s.NextBatch(producer); n <= uint64(len(st.sent[producer])) && st.rng.IntN(2) == 0; n++ {
							st.deliver(producer, n)
						}
					}
					st.s = reopen(t, st.s)
				}
				replay()
				st.live(cast(round + 1))
				if seen.Seq > 0 {
					wantError(t, st.s.Owe(nil, seen), nil)
				}
				replay()
				wantError(t, st.s.AcceptLoss(), nil)
				st.check()
				replay()
				st.clock.Add(2 * hour)
				if st.check() == 0 {
					t.Error("not even a window after the repair is exact")
				}
			}
		})
	}
}

// showProgress has each producer that the store waits for send a new, empty batch.
func showProgress(t *testing.T, s *Store) {
	for _, producer := range s.Health().Unheard {
		b := s.NewBatch(producer, s.NextBatch(producer))
		b.Numbered(repair.Newest, true)
		if strings.HasPrefix(producer, "log") {
			b.OfLog(new(window.Lines))
		}
		must(s.Apply(t.Context(), b))
	}
}

// Whenever the loss is found, a window is right or refused. If it is found before the replay, one that holds both is exact.
func TestWindowsHoldTheirOwnRequestsAfterAWholeReplay(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			st := &lossStory{T: t, rng: rand.New(rand.NewPCG(seed, 1)), clock: newClock(), sent: map[string][]int64{}}
			st.clock.Store(at(0) + 100)
			st.s = mustOpen(t, testOptions(vfs.NewMem(), st.clock))
			cast := [][]string{{"job"}, {"log"}, {"job", "log", "logB"}}[seed%3]
			st.sent["first"] = []int64{st.clock.Load()}
			st.deliver("first", 1)
			st.live(cast)
			old := copyOf(t, st.s)
			st.live(cast)
			seen, foundLate := tipOf(st.s), seed%2 == 0
			st.s = old
			if !foundLate {
				wantError(t, st.s.Owe(nil, seen), nil)
			}
			for _, producer := range cast {
				for n := st.s.NextBatch(producer); n <= uint64(len(st.sent[producer])); n++ {
					st.clock.Add(st.rng.Int64N(2) * hour)
					st.deliver(producer, n)
				}
			}
			wantError(t, st.s.Owe(nil, seen), nil)
			showProgress(t, st.s)
			st.clock.Add(hour)
			st.s = reopen(t, st.s)
			st.check()
			if !foundLate && len(st.s.published().Losses) > 0 {
				wantWrittenOff(t, st.s, at(0), 0, false)
				wantError(t, st.s.OweAfterAcceptance(nil, seen), nil)
				wantRefusal(t, reopen(t, st.s), at(0), 0, ErrWindowLost)
			}
		})
	}
}

func TestALogsReplayIsExactOnlyInAWindowThatHoldsAllOfIt(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	empty := copyOf(t, s)
	ship := func(s *Store, h int64) { shipAs(t, s, "log", uint64(h+1), endedAt(at(h)+10), one("/a", 1<<h)) }
	for h := range int64(3) {
		c.Store(at(h) + 10)
		ship(s, h)
	}
	c.Store(at(4))
	wantError(t, empty.Owe(nil, tipOf(s)), nil)
	for h := range int64(3) {
		wantRefusal(t, empty, at(0), 0, ErrWindowLost)
		ship(empty, h)
	}
	showProgress(t, empty)
	// Nothing shows that the log's clock was right, and so that its lines have gone where they went at first.
	for h := range int64(3) {
		wantRefusal(t, empty, at(h), at(h+1), ErrWindowLost)
	}
	wantValue(t, empty, "/a", 0, 0, 7)
}

func TestAReplayFromAnEarlierLossCountsInNoWindowOfALaterOne(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	wantError(t, s.Owe(map[string]uint64{"p": 1}), nil)
	wantError(t, s.AcceptLoss(), nil)
	c.Store(at(2) + 10)
	mustSend(t, s, "q", 1, one("/b", 1))
	wantError(t, s.Owe(map[string]uint64{"q": 2}), nil)
	mustSend(t, s, "p", 1, one("/a", 999))
	wantError(t, s.AcceptLoss(), nil)
	wantRefusal(t, reopen(t, s), at(2), 0, ErrWindowLost)
}

func TestAProducerOfFormat8MayHaveLostABacklog(t *testing.T) {
	const state = `{"seq":3,"producers":{"p":{"batch":1,"seq":1},"nginx.a":{"batch":2,"seq":3}},"sources":[{"name":"nginx","last_line":77}]}`
	for producer, want := range map[string]int64{"p": 1, "nginx.a": 77} {
		l := new(manifest.Manifest)
		wantError(t, json.Unmarshal([]byte(state), l), nil)
		l = l.Copy()
		l.AddEvent(&manifest.Event{Change: repair.Change{Owe: map[string]uint64{producer: 9}}})
		if got := l.LastLoss().LinesFrom; got != want {
			t.Errorf("the lost lines of %s are taken to be from %d on, want %d", producer, got, want)
		}
	}
}

func TestALogThatWasReplayedLosesNoLinesWithAnothersWriteOff(t *testing.T) {
	for _, faithful := range []bool{true, false} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		for h := range int64(3) {
			c.Store(at(h) + 10)
			mustSend(t, s, "p", uint64(h+1), one("/a", 1))
		}
		old := copyOf(t, s)
		mustSend(t, s, "p", 4, one("/a", 1))
		shipAs(t, s, "log", 1, endedAt(c.Load()), one("/b", 1))
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		old = reopen(t, old)
		shipAs(t, old, "log", 1, endedAt(c.Load()), one(map[bool]string{true: "/b", false: "/c"}[faithful], 1))
		wantError(t, old.AcceptLoss(), nil)
		wantWrittenOff(t, old, at(0), at(1), !faithful)
	}
}
