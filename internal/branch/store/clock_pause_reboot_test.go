package store

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The machine is paused for three hours, which stops both of its clocks. It takes a batch, and boots before anything corrects them.
func TestAPauseThatStopsBothClocksMovesNoBatchAtTheNextBoot(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	m.add(0, 1)
	m.pause(3 * hour)
	m.add(4, 10)
	m.wallError.Store(0) // the next boot reads the host's clock
	m.reboot(hour)
	m.meet(0)
	for since, want := range map[int64]uint64{1: 0, 4: 10} {
		if got, err := m.value(at(since), at(since+1)); err == nil && got != want {
			t.Errorf("hour %d has %d, want %d or a refusal", since, got, want)
		}
	}
}

// wantRightOrRefused checks each hour up to the last against the values that were added in them.
func (m *machine) wantRightOrRefused(last int64, added map[int64]uint64) {
	m.Helper()
	for h := range last + 1 {
		if got, err := m.value(at(h), at(h+1)); err == nil && got != added[h] {
			m.Errorf("hour %d has %d, want %d or a refusal", h, got, added[h])
		}
	}
}

func TestAPauseBeforeABootsFirstContactMovesNoBatch(t *testing.T) {
	for _, wallIsSet := range []bool{false, true} {
		m := startMachine(t, 0)
		m.add(0, 1)
		m.pause(3 * hour)
		if wallIsSet {
			m.wallError.Store(0)
		}
		m.add(4, 10)
		m.meet(0)
		m.add(6, 100)
		m.wantRightOrRefused(6, map[int64]uint64{0: 1, 4: 10, 6: 100})
		m.want(5, 0, 100)
	}
}

// The whole fleet is three hours fast. It is put right while the machine is paused for two, so the step back is of only one.
func TestAPauseHidesNoPartOfAStepBack(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	m.wallError.Store(3 * hour)
	m.Add(100)
	m.meet(3 * hour)
	added := map[int64]uint64{}
	for h := range int64(6) {
		added[h] = 1 << h
		m.add(h, 1<<h)
		m.Add(100)
		m.meet(3 * hour)
	}
	m.pause(2 * hour)
	m.wallError.Store(0)
	m.meet(0)
	m.wantRightOrRefused(9, added)
}

// The machine is switched off for the night, moments after a batch.
func TestOnePollAfterTheLastBatchSavesTheEdgesOfTheNight(t *testing.T) {
	tier.Slow(t)
	m := startMachine(t, 0)
	m.Store(at(20) + 595)
	m.meet(0)
	m.add(20, 1)
	if !m.s.AwaitsAgreement() {
		t.Error("it does not wait for a coordinator")
	}
	m.Add(5)
	m.hear(m.trueTime())
	for m.s.AwaitsAgreement() {
		time.Sleep(time.Millisecond)
	}
	m.reboot(10 * hour)
	m.meet(0)
	m.add(31, 2)
	m.want(24, 0, 2)
}

func TestAPowerCutCostsHardwareNoEdge(t *testing.T) {
	m := startHardware(t, 0)
	m.meet(0)
	m.add(20, 1)
	if m.s.AwaitsAgreement() {
		t.Error("it waits for a coordinator")
	}
	m.reboot(10 * hour)
	m.meet(0)
	m.add(31, 2)
	m.want(24, 0, 2)
}

// On hardware, TestABootWithAWrongClockIsDatedAfterwards demands more. Here the step may have been a pause.
func TestAVirtualMachineThatBootsWithAWrongClockLosesOnlyTheEdgesUpToItsLastEarlyBatch(t *testing.T) {
	for _, wrong := range []int64{-27*year - 1234, -5 * hour, 1234, year + 1234} {
		m := startMachine(t, 0)
		m.add(0, 1)
		m.Add(5)
		m.meet(0)
		m.wallError.Store(wrong)
		m.reboot(5 * hour)
		m.add(5, 2)
		m.add(32, 4)
		m.meet(0)
		m.add(34, 8)
		m.wantRightOrRefused(34, map[int64]uint64{0: 1, 5: 2, 32: 4, 34: 8})
		m.want(0, 0, 15)
		m.want(0, 33, 7)
		m.want(33, 0, 8)
	}
}
