package store

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// A request is on its way when the machine is paused. It is served after a batch, when both clocks are still those of
// before the pause, so they agree with it.
func TestARequestThatAPauseHeldUpDatesNoLaterBatch(t *testing.T) {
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

// The batch comes in the instant after the pause, before a request that is no later than any other.
func TestARequestThatWasInFlightAtAPauseDatesNoLaterBatch(t *testing.T) {
	if knownbug.Open(t, 29) {
		return
	}
	m := startMachine(t, 0)
	m.add(0, 1)
	for range 4 { // each request takes two seconds
		m.Add(40)
		m.meet(-2)
	}
	m.Add(40)
	sent := m.trueTime()
	m.pause(3 * hour)
	mustSend(t, m.s, "", 0, one("/a", 10))
	m.Add(2)
	m.hear(sent)
	settle(m.s)
	m.wallError.Store(0)
	m.meet(0)
	m.add(6, 100)
	m.wantRightOrRefused(6, map[int64]uint64{0: 1, 3: 10, 6: 100})
}

func TestAPauseByAHypervisorThatHidesMovesNoBatch(t *testing.T) {
	if knownbug.Open(t, 29) {
		return
	}
	m := startHardware(t, 0)
	m.meet(0)
	m.add(0, 1)
	m.pause(3 * hour)
	m.add(3, 10)
	m.wallError.Store(0)
	m.reboot(hour)
	m.meet(0)
	m.add(6, 100)
	m.wantRightOrRefused(6, map[int64]uint64{0: 1, 3: 10, 6: 100})
}
