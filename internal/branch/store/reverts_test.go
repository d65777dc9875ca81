package store

import (
	"errors"
	"fmt"
	"testing"
)

// To its memory, a machine that is reverted has only been paused. Here p has sent batches 2 and 3 in hour 1, to the lineage that is lost.
func revertedMachine(t *testing.T) *machine {
	m := startMachine(t, 0)
	m.meet(0)
	m.Store(at(0) + 600)
	mustSend(t, m.s, "p", 1, one("/a", 1))
	m.Add(40)
	m.meet(0)
	m.pause(4 * hour)
	return m
}

func (m *machine) wantGap(number uint64) {
	m.Helper()
	if _, err := send(m.s, "p", number); !errors.As(err, new(*SkipError)) {
		m.Fatalf("batch %d gave %v", number, err)
	}
}

// The fleet corrects the machine's time before the skip, or after so many batches of the replay.
func TestAPlainProducersReplayAfterARevertCountsInNoWrongWindow(t *testing.T) {
	for _, corrected := range []uint64{0, 1, 2, 3} {
		m := revertedMachine(t)
		step := func(n uint64) {
			m.Add(1)
			if n == corrected {
				m.meet(0)
				m.Add(hour)
				m.meet(0)
			}
		}
		step(0)
		m.wantGap(4)
		for n := uint64(1); n <= 2; n++ {
			step(n)
			wantBehind(t, m.s, corrected <= n)
			mustSend(t, m.s, "p", 1+n, one("/a", 10))
		}
		step(3)
		wantBehind(t, m.s, false)
		m.add(7, 100)
		m.meet(0)
		m.wantRightOrRefused(7, map[int64]uint64{0: 1, 1: 20, 7: 100})
		m.want(7, 0, 100)
	}
}

func TestAPauseMakesNoLossOfOtherMistakes(t *testing.T) {
	// The producer has gone on since the pause.
	m := revertedMachine(t)
	m.meet(0)
	mustSend(t, m.s, "p", 2)
	m.wantGap(9)
	wantBehind(t, m.s, false)

	// The time was confirmed between the mistake and the next pause.
	m.Add(40)
	m.meet(0)
	m.pause(hour)
	m.meet(0)
	wantBehind(t, m.s, false)

	// Hardware cannot be reverted, so a step of its time is only a clock's error.
	m = startHardware(t, 0)
	m.meet(0)
	mustSend(t, m.s, "p", 1)
	m.meet(hour)
	m.wantGap(9)
	wantBehind(t, m.s, false)
}

func TestARestartBeforeTheStepForgetsNoExcusedGap(t *testing.T) {
	m := revertedMachine(t)
	m.wantGap(4)
	m.restart()
	m.meet(0)
	m.restart()
	mustSend(t, m.s, "p", 2, one("/a", 10))
	wantBehind(t, m.s, true)
	mustSend(t, m.s, "p", 3, one("/a", 10))
	wantBehind(t, m.s, false)
}

func TestARestartRevivesNoMistake(t *testing.T) {
	for name, between := range map[string]func(*machine){
		"the time was confirmed": func(m *machine) { m.Add(40); m.meet(0); m.restart() },
		"the machine was booted": func(m *machine) { m.reboot(hour); m.meet(0); m.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			m := revertedMachine(t)
			m.meet(0)
			mustSend(t, m.s, "p", 2)
			m.wantGap(9)
			between(m)
			m.pause(hour)
			m.meet(0)
			wantBehind(t, m.s, false)
		})
	}
}

// Both errors are within the tolerance, and the step from one to the other is not.
func TestAWallClockThatStepsAcrossTheTrueTimeContradictsNothing(t *testing.T) {
	for _, wrong := range []int64{-20, 20} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			m := startMachine(t, wrong)
			m.Store(at(1) - 60)
			m.meet(0)
			m.Store(at(1) - wrong/2)
			first := mustSend(t, m.s, "p", 1, one("/a", 1))
			m.wantGap(3)
			m.Add(60)
			m.wallError.Store(-wrong)
			for range 3 {
				m.meet(0)
				wantBehind(t, m.s, false)
				m.Add(40)
			}
			if next := mustSend(t, m.s, "p", 2); next.Epoch != first.Epoch || !m.heard.WallAgrees {
				t.Errorf("epoch %d is now %d, and the wall clock agrees: %t", first.Epoch, next.Epoch, m.heard.WallAgrees)
			}
			if _, err := m.value(at(1), 0); err != nil {
				t.Error(err)
			}
		})
	}
}
