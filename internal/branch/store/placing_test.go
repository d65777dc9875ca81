package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

const minute = 60

// newShop starts a machine that knows the time, which is minutes(0).
func newShop(t *testing.T) *machine {
	t.Parallel()
	m := newMachine(t)
	m.steady = true
	m.Store(minutes(0))
	m.reboot(0)
	m.meet(0)
	return m
}

// minutes returns the time so many minutes after a noon.
func minutes(n int64) int64 { return midnight + 12*hour + n*minute }

// wait lets time pass until so many minutes after that noon.
func (m *machine) wait(n int64) {
	m.Store(minutes(n))
	m.meet(0)
}

// ship sends a batch of a log.
func (m *machine) ship(of window.Lines, lines ...line) {
	m.Helper()
	b := m.s.NewBatch("", 0)
	for _, l := range lines {
		wantError(m.T, b.Add([]byte(l.key), l.values[:]), nil)
	}
	b.OfLog(&of)
	_, err := m.s.Apply(context.Background(), b)
	wantError(m.T, err, nil)
}

func endedAt(t int64) window.Lines { return window.Lines{Ended: window.Period{t, t}} }

// wantLines checks what a window has of "/a", and why that may not be what the log had.
func (m *machine) wantLines(since, until int64, value uint64, fault item.Reason) {
	m.Helper()
	p := m.s.PinFor(m.heard)
	unnamed, _ := p.Unnamed(item.Selection{Since: since, Until: until})
	if got, err := valueAt(p, "/a", since, until); got != value || err != nil || unnamed.Reason(0) != fault || unnamed.Amount(0) != 0 {
		m.Fatalf("the window has %d with the fault %d (%v), want %d with %d", got, unnamed.Reason(0), err, value, fault)
	}
}

// wantNoCounts checks that a window is refused because it may have lines of another time.
func (m *machine) wantNoCounts(since, until int64) {
	m.Helper()
	_, err := m.value(since, until)
	wantError(m.T, err, ErrWindowMisplaced)
}

func TestABacklogFillsTheStepsThatItMissed(t *testing.T) {
	for name, outage := range map[string]func(*machine){
		"of the shipper": func(m *machine) { m.wait(21) },
		"of the branch":  func(m *machine) { m.Store(minutes(21)); m.restart() },
		"until a boot":   func(m *machine) { m.meet(0); m.reboot(20 * minute) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newShop(t)
			m.wait(1)
			m.ship(endedAt(minutes(1)), one("/a", 76))
			m.s.PassLogs(new(minutes(1)))
			outage(m)
			m.ship(window.Lines{})
			m.ship(window.Lines{Ended: window.Period{minutes(1), minutes(5) - 1}}, one("/a", 2689))
			m.ship(window.Lines{Ended: window.Period{minutes(5) - 2, minutes(9)}}, one("/a", 264))
			m.ship(window.Lines{})
			m.ship(endedAt(minutes(17)), one("/a", 9))
			m.s.PassLogs(new(minutes(21)))
			for range 2 {
				m.meet(0)
				for i, want := range []uint64{2765, 264, 0, 9, 0} {
					m.wantLines(minutes(5*int64(i)), minutes(5*int64(i)+5), want, 0)
				}
				m.restart()
			}
		})
	}
}

func TestAFirstRunPlacesAMonthOfLines(t *testing.T) {
	m := newShop(t)
	m.ship(window.Lines{})
	for hours := int64(30 * 24); hours > 0; hours -= 6 {
		m.ship(endedAt(minutes(0)-hours*hour), one("/a", 1))
	}
	m.ship(endedAt(minutes(0)), one("/a", 1000))
	m.wantLines(minutes(-5), 0, 1000, 0)
	m.wantLines(minutes(-6*60), minutes(-5*60), 1, 0)
	m.wantLines(midnight-14*24*hour, midnight-7*24*hour, 28, 0)
	m.wantLines(0, 0, 1120, 0)
	// The hours of old days are not kept, and none may be given the lines of another.
	_, err := m.value(midnight-7*24*hour+3*hour, 0)
	wantError(t, err, ErrWindowNotKept)
	p := m.s.Pin()
	defer p.Close()
	if since := must(p.seqAt(midnight - 32*24*hour)); since != 0 {
		t.Errorf("a window from before the first line starts after batch %d", since)
	}
}

func TestLinesThatCannotBePlacedMarkJustTheWindowsThatTheyChange(t *testing.T) {
	m := newShop(t)
	m.wait(16)
	mustSend(t, m.s, "", 0, one("/a", 1))
	m.wait(21)
	m.ship(endedAt(minutes(2)), one("/a", 500))
	m.ship(endedAt(minutes(21)), one("/a", 20))
	wantError(t, m.s.AcceptGaps(), nil)
	m.restart()
	m.wait(30)
	m.wantLines(minutes(0), minutes(5), 0, item.LinesMisplaced)
	m.wantLines(minutes(5), minutes(15), 0, 0)
	m.wantNoCounts(minutes(15), minutes(20))
	m.wantNoCounts(minutes(5), 0)
	m.wantLines(minutes(20), 0, 20, 0)
	m.wantLines(minutes(0), minutes(20), 501, 0)
	m.wantLines(0, 0, 521, 0)
}

func TestAWindowAwaitsItsShippers(t *testing.T) {
	m := newShop(t)
	m.s.PassLogs(new(int64(0)))
	m.wantLines(minutes(-5), 0, 0, item.LinesAwaited)
	m.wait(6)
	m.s.PassLogs(new(minutes(6)))
	m.wait(12)
	mustSend(t, m.s, "", 0, one("/a", 3))
	m.wantLines(minutes(0), minutes(5), 0, 0)
	m.wantLines(minutes(5), minutes(10), 0, item.LinesAwaited)
	m.wantLines(minutes(10), 0, 3, item.LinesAwaited)
	m.wantLines(minutes(5), 0, 3, 0)
	m.wantLines(0, 0, 3, 0)
	m.s.PassLogs(nil)
	m.wantLines(minutes(5), minutes(10), 0, 0)
}

func TestAPromptLineLeavesAnAnsweredWindowAsItWas(t *testing.T) {
	m := newShop(t)
	m.Store(minutes(5) + 1)
	m.ship(endedAt(minutes(5)-1), one("/a", 1))
	m.wantLines(minutes(0), minutes(5), 1, 0)
	m.ship(endedAt(minutes(5)-1), one("/a", 10))
	m.wantLines(minutes(0), minutes(5), 1, 0)
	m.wantLines(minutes(5), 0, 10, 0)
}

func TestAWrongTimeInALogMovesNoClockAndForgetsNothing(t *testing.T) {
	for name, wrong := range map[string]int64{"1970": 1, "five hours slow": minutes(-300), "next year": minutes(365 * 24 * 60), "never": 1 << 62} {
		t.Run(name, func(t *testing.T) {
			m := newShop(t)
			m.opts.Retention = 3 * time.Hour
			m.restart()
			m.wait(1)
			m.s.PassLogs(new(minutes(1)))
			m.ship(endedAt(wrong), one("/a", 1))
			m.s.PassLogs(nil)
			m.wait(7)
			m.ship(endedAt(minutes(7)), one("/a", 20))
			m.wait(70)
			if now := m.s.Now().Unix(); now != minutes(70) {
				t.Errorf("the clock is %d s off", now-minutes(70))
			}
			m.wantLines(0, 0, 21, 0)
			m.wantLines(minutes(5), 0, 20, 0)
			if wrong < minutes(0) {
				m.wantNoCounts(minutes(0), minutes(5))
			} else {
				m.wantLines(minutes(0), minutes(5), 1, 0)
			}
		})
	}
}

func TestLinesThatShareTheMachinesWrongClockGetTheirTrueTimes(t *testing.T) {
	for _, wrong := range []int64{-8 * hour, 3 * hour} {
		for _, boots := range []bool{false, true} {
			t.Run(fmt.Sprint(wrong, boots), func(t *testing.T) {
				m := newShop(t)
				m.ship(endedAt(minutes(0)), one("/a", 1))
				m.wait(1)
				m.wallError.Store(wrong)
				if boots {
					m.reboot(0)
				}
				m.Store(minutes(62))
				m.ship(window.Lines{})
				m.ship(endedAt(minutes(62)+wrong-1), one("/a", 10))
				m.wait(63)
				m.wantLines(minutes(0), minutes(60), 1, 0)
				m.wantLines(minutes(60), 0, 10, 0)
			})
		}
	}
}

func TestBlankBatchesKeepNoKeyFromAgeing(t *testing.T) {
	m := newShop(t)
	m.opts.Retention = 2 * time.Hour
	m.restart()
	m.ship(endedAt(minutes(0)), one("/a", 1))
	for n := range int64(10) {
		m.wait(30 * n)
		m.ship(window.Lines{})
	}
	m.wait(300)
	m.wantLines(0, 0, 0, 0)
	if used := m.s.Health().Used; used != 0 {
		t.Errorf("%d keys are kept", used)
	}
}

// Shippers stall, lose lines and share a branch with another producer, while the machine restarts, boots and pauses.
// Every window that is given as whole must have just its own requests, but for those that came in under a minute.
//
//test:heavy
func TestWholeWindowsHaveTheirOwnRequests(t *testing.T) {
	type request struct {
		key            string
		ended, arrived int64
	}
	for seed := range uint64(tier.Size(12, 96)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, rng := newShop(t), rand.New(rand.NewPCG(seed, 1))
			// With one shipper and no fault but outages, every window must end whole.
			ordinary := seed%4 == 0
			m.steady = seed%2 == 0
			type shipper struct {
				unsent         []*request
				passed, stalls int64
			}
			shippers := []*shipper{{passed: m.Load()}, {passed: m.Load()}}[:1+seed%4/2]
			var all []*request
			serve := func() *request {
				all = append(all, &request{key: fmt.Sprint("/", len(all)), ended: m.Load()})
				return all[len(all)-1]
			}
			check := func(since, until int64) (whole bool) {
				p, sel := m.s.PinFor(m.heard), item.Selection{Since: since, Until: until}
				defer p.Close()
				unnamed, err := p.Unnamed(sel)
				if errors.Is(err, ErrTimeUnknown) || errors.Is(err, ErrWindowMisplaced) || unnamed.Level(0) != 0 {
					return false
				}
				table := must(p.Select(sel))
				in := func(t int64) bool { return since <= t && t < until }
				for _, r := range all {
					has, arrived := table.Value(testSecret.ID([]byte(r.key))) == 1, r.arrived
					if arrived == 0 && m.Load()-r.ended < window.Grace {
						continue
					}
					if has != in(r.ended) && (arrived <= 0 || arrived-r.ended >= window.Grace || has != in(arrived)) {
						t.Fatalf("the window from %d to %d has %+v: %v", since, until, *r, has)
					}
				}
				return true
			}
			const turns = 120
			for turn := range turns {
				m.Add(1 + rng.Int64N(55))
				switch fault := rng.IntN(30); {
				case fault == 0:
					m.restart()
				case fault == 1:
					m.reboot(rng.Int64N(400))
				case fault == 2 && !m.steady:
					m.pause(100 + rng.Int64N(400))
					m.wallError.Store(0)
				case fault == 3 && !ordinary:
					r := serve()
					r.arrived = r.ended
					mustSend(t, m.s, "", 0, one(r.key, 1))
				}
				passed := m.Load()
				for _, s := range shippers {
					s.unsent = append(s.unsent, serve())
					if rng.IntN(15) == 0 {
						s.stalls = rng.Int64N(30)
					}
					s.stalls--
					if s.stalls < 0 || turn == turns-1 {
						m.ship(window.Lines{})
						for _, r := range s.unsent {
							r.arrived = m.Load()
							if ordinary || rng.IntN(100) > 0 {
								m.ship(endedAt(r.ended), one(r.key, 1))
							} else {
								r.arrived = -1
								m.ship(window.Lines{Gaps: []window.Gap{{Since: r.ended, Until: r.ended}}})
							}
						}
						s.unsent, s.passed = nil, m.Load()
					}
					passed = min(passed, s.passed)
				}
				m.meet(0)
				m.s.PassLogs(&passed)
				until := (m.Load()/step - rng.Int64N(8)) * step
				check(until-(1+rng.Int64N(4))*step, until)
			}
			for until := m.Load() / step * step; until > m.Load()-hour; until -= step {
				if !check(until-step, until) && ordinary {
					t.Errorf("the step before %d is not whole", until)
				}
			}
		})
	}
}

func TestLateLinesMarkTheOldHoursThatAQuietBranchKeeps(t *testing.T) {
	m, day := newShop(t), int64(midnight-4*24*hour)
	m.ship(endedAt(day+15*hour), one("/a", 1))
	m.ship(endedAt(day+3*hour), one("/a", 20))
	m.wantLines(day+3*hour, day+4*hour, 0, item.LinesMisplaced)
	m.wantNoCounts(day+15*hour, day+16*hour)
	m.wantLines(day, day+24*hour, 21, 0)
}

func TestAnEmptyBatchThatStandsForLinesMarksTheirWindow(t *testing.T) {
	m := newShop(t)
	m.ship(endedAt(minutes(0)), one("/a", 1))
	m.wait(6)
	b := m.s.NewBatch("", 0)
	b.OfLog(new(endedAt(minutes(6))))
	b.LacksKeys()
	must(m.s.Apply(context.Background(), b))
	m.wait(11)
	m.ship(endedAt(minutes(11)), one("/a", 1))
	m.wantLines(minutes(0), minutes(5), 1, 0)
	m.wantLines(minutes(5), minutes(10), 0, item.CountersFull)
}

func TestABatchThatOnlyMarksASpaceIsPlacedAtTheTimeOfItsLines(t *testing.T) {
	m := newShop(t)
	m.ship(endedAt(minutes(0)), one("/a", 1))
	m.wait(21)
	b := m.s.NewBatch("", 0)
	b.OfLog(new(endedAt(minutes(6))))
	b.NamesOf(item.Origins, 1, 1)
	must(m.s.Apply(context.Background(), b))
	if got := m.s.LastPlaced(); got != minutes(6) {
		t.Errorf("it is placed at %d, want %d", got, minutes(6))
	}
}

func TestOldLinesOfAClockThatWasAlwaysFastFillNoLaterHour(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.steady = true
	m.Store(minutes(0))
	m.wallError.Store(5 * hour)
	m.reboot(0)
	for n := int64(-120); n < 280; n += 20 {
		m.ship(endedAt(minutes(n)), one("/a", 1))
	}
	m.wallError.Store(0)
	m.meet(0)
	if placed := m.s.LastPlaced(); placed > minutes(2) {
		t.Errorf("a line is placed %d s in the future", placed-minutes(0))
	}
	m.wait(70)
	m.ship(endedAt(minutes(70)), one("/a", 1000))
	m.wait(130)
	m.ship(endedAt(minutes(130)), one("/a", 1))
	m.meet(0)
	m.wantLines(minutes(60), minutes(120), 1000, 0)
}

func TestABacklogWithSlowTimesMarksAllOfItsOutage(t *testing.T) {
	m := newShop(t)
	m.wait(1)
	m.s.PassLogs(new(minutes(1)))
	m.wait(21)
	m.ship(endedAt(minutes(12-60)), one("/a", 7))
	m.wait(31)
	m.s.PassLogs(new(minutes(31)))
	m.wantLines(minutes(10), minutes(15), 0, item.LinesMisplaced)
	m.wantLines(minutes(25), minutes(30), 0, 0)
}

func TestLinesFromBeforeABootDoNotMoveUnmarkedWithItsClock(t *testing.T) {
	for _, meetsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(meetsFirst), func(t *testing.T) {
			m := newShop(t)
			m.ship(endedAt(minutes(0)), one("/a", 1))
			m.wait(6)
			m.wallError.Store(-hour)
			m.reboot(hour)
			m.Add(10)
			if meetsFirst {
				m.meet(0)
			}
			m.ship(endedAt(minutes(6)-1), one("/a", 7))
			m.wait(80)
			for since, want := range map[int64]uint64{minutes(5): 7, minutes(65): 0} {
				p := m.s.PinFor(m.heard)
				faults, _ := p.Unnamed(item.Selection{Since: since, Until: since + 5*minute})
				if got, err := valueAt(p, "/a", since, since+5*minute); got != want && err == nil && faults.Level(0) == 0 {
					t.Errorf("a whole window has %d in place of %d", got, want)
				}
			}
		})
	}
}

func TestBlankBatchesAreNotFromBeforeTheFirstOfThem(t *testing.T) {
	m := newShop(t)
	m.wait(11)
	m.ship(window.Lines{})
	m.ship(window.Lines{})
	m.wait(16)
	for edge, want := range map[int64]uint64{5: 0, 10: 0, 15: 2} {
		p := m.s.PinFor(m.heard)
		if got, err := p.seqAt(minutes(edge)); got != want || err != nil {
			t.Errorf("%d batches (%v) came before minute %d, want %d", got, err, edge, want)
		}
		p.Close()
	}
}
