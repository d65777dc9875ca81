package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAnEndedHourChangesOnlyUnderALaterRevision(t *testing.T) {
	m, rng := newShop(t), rand.New(rand.NewPCG(tier.Seed(t), 1))
	type reading struct{ value, revision uint64 }
	copies, now, changes := map[int64]reading{}, int64(0), 0
	for range 150 {
		now += rng.Int64N(30)
		m.wait(now)
		past := minutes(now - rng.Int64N(240))
		switch rng.IntN(8) {
		case 0:
			m.ship(window.Lines{Gaps: []window.Gap{{Since: past, Until: past + 30, Reason: "cut"}}})
		case 1:
			m.restart()
		case 2:
			m.ship(endedAt(minutes(now)), one("/a", 1))
		case 3, 4:
			m.ship(endedAt(past), one("/a", 1))
		}
		m.meet(0)
		p := m.s.PinFor(m.heard)
		for since := minutes(now/60*60 - 6*60); since+hour+window.SettleSeconds(hour) <= minutes(now); since += hour {
			unnamed, _ := p.Unnamed(item.Selection{Since: since, Until: since + hour})
			value, err := valueAt(p, "/a", since, since+hour)
			whole := err == nil && unnamed[0] == 0
			if had, found := copies[since]; found && (!whole || value != had.value) {
				changes++
				if !p.RevisionsAfter(had.revision).Touch(since, since+hour) {
					t.Fatalf("the hour from %d had %v, and has %d (%v, %v) with the revisions %v", since, had, value, unnamed[0], err, p.RevisionsAfter(0))
				}
			}
			delete(copies, since)
			if whole {
				copies[since] = reading{value, p.Revision()}
			}
		}
		p.Close()
	}
	if changes == 0 {
		t.Error("no hour has changed")
	}
}

func TestWhatTouchesNoEndedHourMakesNoRevision(t *testing.T) {
	m := newShop(t)
	for n := range int64(13 * 60) {
		m.wait(n)
		m.Add(20)
		m.ship(endedAt(minutes(n)-10), one("/a", 1))
		if n%60 == 30 {
			m.ship(endedAt(minutes(n-20)), one("/a", 1))
		}
	}
	m.restart()
	for n := int64(13 * 60); n < 15*60; n++ {
		m.wait(n)
		m.ship(window.Lines{Gaps: []window.Gap{{Since: minutes(13 * 60), Reason: "unreadable"}}})
	}
	if got := m.s.Pin().RevisionsAfter(window.FirstRevision); len(got) > 0 {
		t.Errorf("lines that were a little late, and a gap that was told as it grew, have made the revisions %v", got)
	}
}

func TestAGapBeforeTheFirstLineIsARevisionAtOnce(t *testing.T) {
	m := newShop(t)
	m.wait(30)
	m.ship(window.Lines{Gaps: []window.Gap{{Since: minutes(20), Reason: "unreadable"}}})
	if got := m.s.Pin().RevisionsAfter(window.FirstRevision); !got.Touch(minutes(0), minutes(60)) {
		t.Errorf("got %v", got)
	}
}

func TestAGapWithNoStartRevisesNothingThatALostDiskCounted(t *testing.T) {
	for name, replaced := range map[string]bool{"first disk": false, "second disk": true} {
		t.Run(name, func(t *testing.T) {
			m := newShop(t)
			if replaced {
				wantError(t, m.s.Owe(map[string]uint64{"p": 1}), nil)
				wantError(t, m.s.AcceptLoss(), nil)
			}
			m.wait(150)
			m.ship(window.Lines{Gaps: []window.Gap{{Until: minutes(140), Reason: "unreadable"}}})
			got := m.s.Pin().RevisionsAfter(0)
			if got.Touch(minutes(-120), minutes(-60)) == replaced || !got.Touch(minutes(60), minutes(120)) {
				t.Errorf("the revisions are %v", got)
			}
		})
	}
}

func TestARevisionIsNumberedAboveOneThatACoordinatorKnows(t *testing.T) {
	m, nextYear := newShop(t), uint64(1000*minutes(365*24*60))
	m.s.HearRevision(nextYear)
	m.ship(endedAt(minutes(-200)), one("/a", 1))
	m.restart()
	if !m.s.Pin().RevisionsAfter(nextYear).Touch(minutes(-240), minutes(-180)) {
		t.Errorf("got %v", m.s.Pin().RevisionsAfter(0))
	}
}

func TestAClockThatIsSetBackRevisesTheTimeThatWillComeAgain(t *testing.T) {
	m := newShop(t)
	m.wallError.Store(5 * hour)
	m.reboot(0)
	m.meet(5 * hour)
	mustSend(t, m.s, "", 0, one("/a", 1))
	before := m.s.Pin().Revision()
	m.wallError.Store(0)
	m.reboot(0)
	m.meet(0)
	mustSend(t, m.s, "", 0, one("/a", 1))
	if got := m.s.Pin().RevisionsAfter(before); !got.Touch(minutes(120), minutes(180)) {
		t.Errorf("got %v", got)
	}
}

// b2086de3 wrote this folder. It has a line from each of the five hours before the noon, a gap in the second, and a late line of the fourth.
func TestAFolderOfFormat10OpensAndTellsOfItsFlawsAsARevision(t *testing.T) {
	c := newClock()
	c.Store(minutes(10))
	s := mustOpen(t, testOptions(newDisk(readImage("testdata/format10")), c))
	for range 2 {
		wantValue(t, s, "/a", 0, 0, 6)
		var touched []bool
		for h := int64(-5); h < 0; h++ {
			touched = append(touched, s.Pin().RevisionsAfter(0).Touch(minutes(60*h), minutes(60*h+60)))
		}
		if !slices.Equal(touched, []bool{false, true, false, true, false}) || s.Pin().Revision() != window.FirstRevision {
			t.Errorf("its revisions are %v", s.Pin().RevisionsAfter(0))
		}
		mustSend(t, s, "", 0, one("/b", 1))
		settle(s)
		s = reopen(t, s)
	}
}
