package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// A request is on its way when the machine is paused. It is served after a batch, when both clocks are still those of
// before the pause, so they agree with it.
func TestARequestThatAPauseHeldUpDatesNoLaterBatch(t *testing.T) {
	t.Parallel()
	for _, skew := range []int64{-20, 0, 20} { // of the coordinator's clock
		for _, wait := range []int64{1, 2, 8} {
			for _, boots := range []bool{false, true} {
				m := startMachine(t, 0)
				m.add(0, 1)
				m.Add(5)
				m.meet(skew)
				m.Add(40)
				sent := time.Unix(m.Load()+skew, 0)
				m.pause(3 * hour)
				mustSend(t, m.s, "", 0, one("/a", 10))
				m.Add(wait)
				m.hear(sent)
				m.hear(sent)
				settle(m.s)
				m.wallError.Store(0)
				if boots {
					m.reboot(hour)
				}
				m.meet(0)
				m.add(6, 100)
				m.wantRightOrRefused(6, map[int64]uint64{0: 1, 3: 10, 6: 100})
				m.want(5, 0, 100)
			}
		}
	}
}

// A clock that is steadily off, within the tolerance, makes no request look held up.
func TestACoordinatorThatIsALittleSlowStillDatesTheLastBatch(t *testing.T) {
	for _, skew := range []int64{-20, 20} {
		m := startMachine(t, 0)
		m.Store(at(20))
		for m.Load() < at(20)+595 {
			m.meet(skew)
			m.Add(5)
		}
		m.add(20, 1)
		m.Add(2)
		m.meet(skew)
		if m.s.AwaitsAgreement() {
			t.Errorf("with a coordinator that is %d s off, it still waits", skew)
		}
	}
}

// request is one from a coordinator that had seen a seq when it sent it.
func (m *machine) request(sent time.Time, seen uint64) {
	m.heard = m.s.HearRequest(sent, manifest.CoordinatorClock{}, seen, nil)
	settle(m.s)
}

// The batch comes in the instant after the pause, before a request that is no later than any other.
func TestARequestThatWasInFlightAtAPauseDatesNoLaterBatch(t *testing.T) {
	for _, kind := range []string{"a poll", "a hello", "the first of a process", "the first of a boot"} {
		for _, boots := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", ", boots), func(t *testing.T) {
				m := startMachine(t, 0)
				m.add(0, 1)
				for range 4 { // each request takes two seconds
					m.Add(40)
					m.meet(-2)
				}
				var seen uint64
				switch kind {
				case "a poll":
					seen = 1
				case "the first of a process":
					m.s = reopen(t, m.s)
				case "the first of a boot":
					m.reboot(60)
				}
				m.Add(40)
				sent := m.trueTime()
				if strings.HasPrefix(kind, "the first") {
					sent = sent.Add(2 * time.Second) // its clock is fast, or it would look held up
				}
				m.pause(3 * hour)
				mustSend(t, m.s, "", 0, one("/a", 10))
				m.Add(2)
				m.request(sent, seen)
				m.wallError.Store(0)
				if boots {
					m.reboot(hour)
				}
				m.meet(0)
				m.add(6, 100)
				m.wantRightOrRefused(6, map[int64]uint64{0: 1, 3: 10, 6: 100})
				m.want(5, 0, 100)
			})
		}
	}
}

// No request has seen the newest batch, but each dates those that it has seen.
func TestRequestsDateTheBatchesOfABusyBranch(t *testing.T) {
	m := startMachine(t, 0)
	m.reboot(60)
	m.Store(at(1) - 100)
	var seen, seq uint64
	for m.Load() < at(1)+100 {
		for range 5 {
			seq = mustSend(t, m.s, "", 0, one("/a", 1)).Seq
			m.Add(1)
		}
		m.request(m.trueTime(), seen)
		seen = seq
	}
	m.reboot(3 * hour)
	m.meet(0)
	m.want(0, 1, 100)
}

// Drift is measured from a boot's first agreement, so a hello that could date only the boot's beginning makes none.
func TestTheRequestAfterAHelloDatesTheBatchesOfALongCut(t *testing.T) {
	m := startMachine(t, 0)
	m.reboot(60)
	m.add(0, 1)
	m.add(2, 10)
	m.Add(hour)
	m.request(m.trueTime(), 0)
	if line := m.s.published().Timeline; line.Known {
		t.Fatalf("the hello made the timeline %+v", line)
	}
	m.request(m.trueTime(), 2)
	if m.s.AwaitsAgreement() {
		t.Error("it still waits")
	}
	m.want(0, 1, 1)
	m.want(2, 3, 10)
}

// The slow one's requests all look held up, but only until the fast one's have been forgotten.
func TestCoordinatorsWhoseClocksDifferStillDateTheLastBatch(t *testing.T) {
	m := startMachine(t, 0)
	for _, skews := range [][]int64{{20, -20}, {-20}} {
		for i := range 40 {
			if i == 39 {
				mustSend(t, m.s, "", 0, one("/a", 1))
			}
			m.Add(5)
			for _, skew := range skews {
				m.meet(skew)
			}
		}
		if m.s.AwaitsAgreement() {
			t.Errorf("with coordinators that are %v s off, it still waits", skews)
		}
	}
}

// The wall clock gains too little on the timeline for that to be logged. An agreement by the one must not pass for later than a batch by the other.
func TestAWallClockThatHasGainedALittleDatesNoBatchAfterAPause(t *testing.T) {
	for _, inFlight := range []bool{false, true} {
		m := startMachine(t, 0)
		m.add(0, 1)
		m.Add(40)
		m.meet(0)
		m.wallError.Store(10)
		m.Add(5)
		if !inFlight {
			m.meet(10)
		}
		sent := m.trueTime()
		m.pause(3 * hour)
		mustSend(t, m.s, "", 0, one("/a", 10))
		settle(m.s)
		for i := 0; inFlight && i < 2; i++ {
			m.request(sent.Add(10*time.Second), 1)
		}
		m.wallError.Store(0)
		m.meet(0)
		m.add(6, 100)
		m.wantRightOrRefused(6, map[int64]uint64{0: 1, 3: 10, 6: 100})
		m.want(5, 0, 100)
	}
}
