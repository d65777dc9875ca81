//go:build linux

package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A squid is a shop whose cache counts its requests, with a SquidWitness.
type squid struct {
	*shop
	witness  SquidWitness
	requests uint32
	started  time.Time
	ids      int
}

func newSquid(t testing.TB) *squid {
	s := &squid{shop: newShop(t, t.TempDir()), started: time.Now().Add(-time.Hour)}
	s.witness.Path = s.path
	s.check(s.witness.Open())
	t.Cleanup(s.witness.Close)
	s.ask()
	return s
}

func (s *squid) serve(n int) string {
	var text strings.Builder
	for range n {
		s.requests, s.ids = s.requests+1, s.ids+1
		fmt.Fprintf(&text, "%ssquid2 %.3f GET 200 - TCP_MEM_HIT 779 267 - - id=1/%d url=http://shop/%[3]d .\n", LineStart, float64(time.Now().UnixMilli())/1000, s.ids)
	}
	return s.write(text.String())
}

func (s *squid) answer() SquidAnswer {
	return SquidAnswer{State: Answered, Requests: s.requests, Started: s.started, Up: time.Since(s.started), NamedNow: true}
}

func (s *squid) tell(ask func() SquidAnswer) Comparison {
	s.Helper()
	c, err := s.witness.Compare(ask)
	s.check(err)
	return c
}

func (s *squid) ask() Comparison { return s.tell(s.answer) }

func (s *squid) restart() {
	time.Sleep(20 * time.Millisecond) // the last run's lines are then older
	s.requests, s.started = 0, time.Now()
}

const tooFew, unasked = "more requests than", "no keeper was comparing"

func TestSquidsCountFindsEachLossAndNoOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(tier.Size(10, 100)) {
		s, random := newSquid(t), rand.New(rand.NewPCG(seed, 0))
		for range 8 {
			lost, text := random.IntN(2), ""
			s.requests += uint32(lost)
			for range random.IntN(4) { // it serves on both sides of its answer, and the reader frees lines
				text += s.serve(random.IntN(200))
				s.drain()
				s.tell(func() SquidAnswer {
					text += s.serve(random.IntN(3))
					defer func() { text += s.serve(random.IntN(3)) }()
					return s.answer()
				})
			}
			s.ask()
			s.expect(text, []string{tooFew}[:lost]...)
		}
	}
}

func TestSquidsCountMayWrap(t *testing.T) {
	t.Parallel()
	s := newSquid(t)
	s.check(SetOff(s.path, true))
	s.check(SetOff(s.path, false))
	s.expect("", "taken out")
	s.requests = 1<<32 - 5
	s.ask()
	text := s.serve(10)
	s.ask()
	s.expect(text)
	s.requests++
	s.ask()
	s.expect("", tooFew)
}

func TestTheLinesOfOneRunOfSquidMakeUpForNoneOfTheNext(t *testing.T) {
	t.Parallel()
	s := newSquid(t)
	text := s.serve(5)
	s.restart()
	s.requests++
	s.ask()
	s.expect(text, tooFew)
}

// Only the killed process knew of its last request.
func TestALossAfterTheLastQuestionToAKilledSquidIsTheTwinOfNoRequest(t *testing.T) {
	t.Parallel()
	var left [2]string
	for lost := range left {
		synctest.Test(t, func(t *testing.T) {
			s := newSquid(t)
			text := s.serve(5)
			s.ask()
			s.requests += uint32(lost)
			s.restart()
			s.ask()
			s.expect(text)
			left[lost] = fmt.Sprint(text, s.answer())
		})
	}
	if left[0] != left[1] {
		t.Errorf("the two leave %q", left)
	}
}

func TestALossThatIsFoundLateIsDatedFromTheLastProof(t *testing.T) {
	t.Parallel()
	s := newSquid(t)
	s.check(change(s.path, func(f *file) error { f.header.Checks.Squid.Proven -= 100; return f.save() }))
	s.requests++
	s.tell(func() SquidAnswer { defer s.serve(1); return s.answer() })
	s.check(s.witness.Vouch(time.Now()))
	s.drain()
	s.ask()
	s.drain()
	if len(s.breaks) != 1 || time.Since(s.breaks[0].Since) < 100*time.Second {
		t.Errorf("the breaks are %v", s.breaks)
	}
}

func TestSquidsSpoolIsCaughtUpOnlyAsFarAsAWitnessVouches(t *testing.T) {
	t.Parallel()
	s := &squid{shop: newShop(t, t.TempDir()), started: time.Now()}
	s.witness.Path = s.path
	s.expect(s.serve(1))
	if !s.isStalled() {
		t.Error("it is caught up with no Witness")
	}
	s.check(s.witness.Open())
	for state, vouches := range map[SquidState]bool{Busy: false, Refusing: false, Down: true} {
		if c := s.tell(func() SquidAnswer { return SquidAnswer{State: state} }); c.Vouched != vouches {
			t.Errorf("the state %d gives %+v", state, c)
		}
	}
	at := time.Now().Add(-time.Second).Truncate(time.Millisecond)
	s.check(s.witness.Vouch(at))
	if c, err := s.spool.Read(s.at, 1); err != nil || c.Stalled != "" || !c.Copied.Equal(at) {
		t.Errorf("read %+v (%v)", c, err)
	}
	s.witness.Close()
	if !s.isStalled() {
		t.Error("it is caught up after its Witness has ended")
	}
}

func TestARunOfSquidThatEndsUnaskedIsABreak(t *testing.T) {
	real := sinceBoot
	defer func() { sinceBoot = real }()
	wait := func(d time.Duration) { before := sinceBoot; sinceBoot = func() time.Duration { return before() + d } }
	say := func(s *squid, state SquidState) { s.tell(func() SquidAnswer { return SquidAnswer{State: state} }) }
	boot := func(s *squid) {
		s.check(change(s.path, func(f *file) error { f.header.Checks.Boot = "earlier"; return f.save() }))
		s.drain()
		s.restart()
	}
	for name, c := range map[string]struct {
		history func(*squid)
		isBreak bool
	}{
		"a long absence within one run": {func(*squid) { wait(time.Hour) }, false},
		"a short absence":               {func(s *squid) { wait(10 * time.Second); s.restart() }, false},
		"a long absence":                {func(s *squid) { wait(time.Minute); s.restart() }, true},
		"a long absence, and a stop":    {func(s *squid) { wait(time.Minute); say(s, Down); s.restart() }, true},
		"a long absence, and a start":   {func(s *squid) { wait(time.Minute); say(s, Busy); s.restart() }, true},
		"a long refusal":                {func(s *squid) { wait(15 * time.Second); say(s, Refusing); wait(15 * time.Second); s.restart() }, true},
		"a slow stop":                   {func(s *squid) { wait(15 * time.Second); say(s, Busy); wait(15 * time.Second); s.restart() }, false},
		"a boot":                        {boot, false},
		"a long absence, and a boot":    {func(s *squid) { wait(time.Minute); s.drain(); boot(s) }, true},
		"a long absence, with a last question": {func(s *squid) {
			wait(time.Minute)
			s.tell(func() SquidAnswer { a := s.answer(); a.Last = true; return a })
			wait(time.Minute)
			s.restart()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSquid(t)
			c.history(s)
			s.ask()
			s.expect("", map[bool][]string{true: {unasked}}[c.isBreak]...)
		})
	}
}

func TestTwoWitnessesAtOnceFindNoFalseLoss(t *testing.T) {
	t.Parallel()
	s, text := newSquid(t), ""
	slow := SquidWitness{Path: s.path}
	s.check(slow.Open())
	defer slow.Close()
	_, err := slow.Compare(func() SquidAnswer {
		defer func() { text = s.serve(5); s.ask() }()
		return s.answer()
	})
	s.ask()
	s.expect(text)
	if !errors.Is(err, ErrOvertaken) {
		t.Errorf("the slower ended with %v", err)
	}
}

// It compares a second's lines at 3,000 requests a second.
func BenchmarkCompare(b *testing.B) {
	s := newSquid(b)
	for b.Loop() {
		b.StopTimer()
		s.serve(3000)
		b.StartTimer()
		s.ask()
	}
}

func TestASquidThatWritesLinesIsNotTakenToBeDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSquid(t)
		down := func() SquidAnswer { return SquidAnswer{State: Down} }
		s.tell(func() SquidAnswer { s.serve(1); return down() }) // its last request
		first := s.tell(down)
		time.Sleep(2 * time.Second)
		s.serve(1)
		if !first.Vouched || s.tell(down).Vouched || s.tell(down).Vouched {
			t.Errorf("at first it vouches: %t. It must not after a later line", first.Vouched)
		}
	})
}
