package ship

import (
	"math"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestTheTimeBetweenAnImportAndASpoolIsOneGap(t *testing.T) {
	for name, lines := range map[string]int{"an idle cache": 0, "a busy cache": 5} {
		t.Run(name, inBubble(func(t *testing.T) {
			w := newWorld(t)
			end, start := w.clock.Unix()-3600, time.Now().Unix()
			if lines > 0 {
				start = w.clock.Unix() + 1
			}
			w.fleet.Imported = []client.ImportedFile{{Ended: window.Period{end - 100, end}}}
			w.useSpool()
			for range 2 {
				w.serve("/a", lines)
				w.expectGap("end of the import")
				w.kill()
			}
			w.expectCounted()
			if gaps := w.gaps(); len(gaps) != 1 || gaps[0].Since != end || gaps[0].Until != start {
				t.Errorf("the gaps are %v, want one from %d to %d", gaps, end, start)
			}
		}))
	}
}

func TestAnImportsGapHasTheTimeOfLinesThatWereStillInABuffer(t *testing.T) {
	for delay, want := range map[time.Duration]int64{59500 * time.Millisecond: 60, math.MaxInt64: 100} {
		t.Run(delay.String(), inBubble(func(t *testing.T) {
			w := newWorld(t)
			end := w.clock.Unix() - 3600
			w.fleet.Imported = []client.ImportedFile{{Ended: window.Period{end - 100, end}}}
			w.config.LongestDelay = func(string) time.Duration { return delay }
			w.useSpool()
			w.serve("/a", 5)
			w.expectGap("end of the import")
			if gaps := w.gaps(); len(gaps) != 1 || gaps[0].Since != end-want {
				t.Errorf("the gaps are %v, want one from %d", gaps, end-want)
			}
		}))
	}
}

func TestAFileIsKnownAsImportedUnderOtherCounters(t *testing.T) {
	w := newWorld(t)
	first, second := w.lines("/uncounted", 1), w.lines("/imported", 1)
	w.write(first + second)
	clear(w.want)
	w.fleet.Imported = []client.ImportedFile{{
		ID: 1, Head: xxh3.HashString(second[:len(second)-1]), Offset: int64(len(first + second)),
		Tail: xxh3.HashString(second), TailBytes: int64(len(second)), Ended: window.Period{w.clock.Unix(), w.clock.Unix()},
	}}
	w.serve("/new", 3)
	w.ship, _ = newShipper(w.config)
	w.must(w.ship.greet(t.Context()))
	w.expectExact()
}

func TestTheLastSecondOfAnImportIsAGapIfALogIsSkippedInIt(t *testing.T) {
	inBubble(func(t *testing.T) {
		w, now := newWorld(t), time.Now().Unix()
		w.fleet.Imported, w.config.FromEnd = []client.ImportedFile{{Ended: window.Period{now - 100, now}}}, true
		w.clock, w.tick = time.Now(), 0
		w.serve("/skipped", 1)
		w.expectGap("end of the import")
	})(t)
}

func TestAnImportsGapLastsUntilVarnishsLoggerFirstStarts(t *testing.T) {
	inBubble(func(t *testing.T) {
		w, start := newWorld(t), time.Now().Unix()
		w.fleet.Imported = []client.ImportedFile{{Ended: window.Period{start - 100, start - 50}}}
		w.useSpool()
		w.expectGap("end of the import")
		time.Sleep(25 * time.Second)
		logger, err := spool.OpenLogger(w.config.Log)
		w.must(err)
		defer logger.Close()
		w.must(logger.Save(spool.LoggerNote{Source: "ring"}))
		for range 2 {
			w.must(w.poll())
			w.kill()
			time.Sleep(time.Second)
		}
		if gaps := w.gaps(); len(gaps) != 2 || gaps[1].Since != start || gaps[1].Until != start+25 {
			t.Errorf("the gaps are %v, want a second of 25 s from %d", gaps, start)
		}
	})(t)
}

// The branch takes a lost import again beside any batch that says it has left that import's lines out.
func TestAFirstRunThatOutlastsTheImportClaimsNoSkip(t *testing.T) {
	for name, filesLeft := range map[string]int{"an empty disk": 0, "a backup that lacks the last run": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for i, key := range []string{"/old", "/live"} {
				line := w.lines(key, 1)
				w.write(line)
				w.fleet.Imported = append(w.fleet.Imported, client.ImportedFile{
					ID: uint64(i + 1), Head: xxh3.HashString(line[:len(line)-1]), Offset: int64(len(line)),
					Tail: xxh3.HashString(line), TailBytes: int64(len(line)), Ended: window.Period{w.clock.Unix(), w.clock.Unix()},
				})
				if i == 0 {
					w.write(w.lines("/not-imported", 1))
					w.rotate(".1")
				}
			}
			w.ship, _ = newShipper(w.config)
			w.must(w.ship.greet(t.Context()))
			for w.ship.outbox.current().Position.SkipsImport == 0 {
				_, err := w.ship.reader.step()
				w.must(err)
			}

			w.fleet.Imported = w.fleet.Imported[:filesLeft]
			w.must(w.ship.greet(t.Context()))
			w.must(w.poll())
			if skips := w.ship.outbox.current().Position.SkipsImport; w.counted()["/live"] != 1 || skips != 0 {
				t.Errorf("it has counted %v, and claims to have left out the import up to %d", w.counted(), skips)
			}
		})
	}
}

func TestTheTimeBetweenAnImportAndALogThatLacksItsFileIsAGap(t *testing.T) {
	w := newWorld(t)
	end := w.clock.Unix() - 3600
	w.fleet.Imported = []client.ImportedFile{{Ended: window.Period{end - 100, end}}}
	w.serve("/a", 5)
	w.expectGap("end of the import")
	w.expectCounted()
	if gaps := w.gaps(); len(gaps) != 1 || gaps[0].Since != end || gaps[0].Until != end+3601 {
		t.Errorf("the gaps are %v, want one of the hour from %d", gaps, end)
	}
}

func TestLinesThatFromEndPassesOverAreAGapIfTheyFollowTheBranchsCounts(t *testing.T) {
	for _, later := range []int{0, 5} {
		w := newWorld(t)
		w.serve("/counted-from-a-spool", 5)
		w.fleet.CountedUntil, w.config.FromEnd = w.clock.Unix(), true
		w.serve("/passed-over", later)
		clear(w.want)
		w.must(w.poll())
		w.serve("/a", 1)
		if later == 0 {
			w.expectExact()
		} else {
			w.expectGapOver("--from-end", time.Unix(w.fleet.CountedUntil+1, 0))
		}
	}
}
