package store

// A loss can be noticed only if something that survives remembers more. Each test here has two
// histories, one of which loses a batch or its time and one of which is harmless. It shows that the
// folder, the note and the marks end up the same in both, so that no rule could tell them apart.

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// wantTwins plays both histories. Each returns the store that survives, and the tips that coordinators
// have. The survivor must have the same random ids in both, so a history calls reseed after its fork.
func wantTwins(t *testing.T, play func(t *testing.T, harmful bool) (*Store, []lineage.Tip)) {
	t.Helper()
	type survivors struct {
		Manifest string
		Note     manifest.Note
		Marks    []lineage.Tip
	}
	var got [2]survivors
	for i := range got {
		reseed(t, 1)
		s, marks := play(t, i == 1)
		settle(s)
		got[i] = survivors{Manifest: string(must(json.Marshal(s.published()))), Marks: marks}
		keeper := noting{save: func(note manifest.Note) error { got[i].Note = note; return nil }}
		wantError(t, keeper.saveNote(s.published()), nil)
		wantBehind(t, s, false)
	}
	if !reflect.DeepEqual(got[0], got[1]) {
		t.Errorf("the histories can be told apart, so the loss must be noticed:\n%+v\n%+v", got[0], got[1])
	}
}

func reseed(t *testing.T, seed uint64) { cryptotest.SetGlobalRandom(t, seed) }

func TestAMachineThatGoesBackUnseenIsTheTwinOfOneThatRestarts(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1, one("/a", 1))
		seen, snapshot := tipOf(s), copyOf(t, s)
		if harmful {
			mustSend(t, s, "p", 2, one("/lost", 1))
			s = snapshot
		}
		reseed(t, 2)
		return reopen(t, s), []lineage.Tip{seen}
	})
}

// Both machines go back, and are mended by p. Only one has had a batch of a producer that nobody else knows.
func TestAnUnknownProducerIsTheTwinOfNone(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		lost, s := forkedJob(t)
		seen := tipOf(lost)
		if harmful {
			mustSend(t, lost, "late", 1, one("/lost", 1))
		}
		wantError(t, s.Owe(nil, seen), nil)
		wantGap(t, s, "job", 5, 3)
		replayJob(t, s, 3, 5)
		return s, []lineage.Tip{seen}
	})
}

// The same holds for the windows before a backup, once the loss is accepted. The unknown producer had a backlog from then.
func TestAnUnknownProducersBacklogIsTheTwinOfNone(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		n := newNotedStore(t)
		n.clock.Store(at(4))
		mustSend(t, n.s, "p", 1, one("/a", 1))
		seen, restore := tipOf(n.s), n.backUp()
		if harmful {
			shipAs(t, n.s, "late", 1, endedAt(at(1)), one("/lost", 1))
		}
		reseed(t, 2)
		n.note = manifest.Note{}
		restore()
		wantError(t, n.s.Vouch(nil, seen), nil)
		wantError(t, n.s.AcceptLoss(), nil)
		return n.s, []lineage.Tip{seen}
	})
}

// The machine is reverted with its memory, and loses batches 2 and 3. Or it is only paused, and p
// skips those numbers by mistake. In these cases no step of its time shows that it stood still.
func TestAPlainGapAfterAnUnseenRevertIsTheTwinOfAMistake(t *testing.T) {
	meet := func(m *machine) { m.meet(0) }
	for name, test := range map[string]struct {
		start func(*testing.T, int64) *machine
		age   int64
		then  func(*machine)
	}{
		"the correction has yet to come": {startMachine, 4 * hour, func(m *machine) { m.hear(m.trueTime()) }},
		"the snapshot is young":          {startMachine, 10, meet},
		"the machine boots":              {startMachine, 4 * hour, func(m *machine) { m.reboot(60); m.meet(0) }},
		"the hypervisor hides":           {startHardware, 4 * hour, meet},
	} {
		t.Run(name, func(t *testing.T) {
			wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
				image := func() *machine {
					reseed(t, 1)
					m := test.start(t, 0)
					m.meet(0)
					mustSend(t, m.s, "p", 1)
					return m
				}
				m := image()
				seen := tipOf(m.s)
				if harmful {
					mustSend(t, m.s, "p", 2, one("/lost", 1))
					mustSend(t, m.s, "p", 3, one("/lost", 1))
					m = image()
				}
				m.pause(test.age)
				m.wantGap(4)
				test.then(m)
				return m.s, []lineage.Tip{seen}
			})
		})
	}
}

// The machine is paused for three hours, takes a batch, and is off for one. Or it is hardware that
// takes the batch at once, and is off for four.
func TestAHiddenPauseBeforeABootIsTheTwinOfALongerNight(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		m := startHardware(t, 0)
		m.meet(0)
		m.add(0, 1)
		seen, off := tipOf(m.s), int64(4*hour)
		settle(m.s)
		if harmful {
			m.pause(3 * hour)
			off = hour
		}
		m.Add(1)
		mustSend(t, m.s, "", 0, one("/a", 10))
		settle(m.s)
		wantError(t, m.s.Close(), nil)
		m.wallError.Store(0)
		m.reboot(off)
		m.meet(0)
		return m.s, []lineage.Tip{seen}
	})
}

// Before format 5 a store kept no digests. The lost batch 2 was another than its replay, or the same.
func TestAnotherBatchThanOneWithNoDigestIsTheTwinOfItsReplay(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		seen := tipOf(undigested(t, tell(t, nil, map[bool]string{true: "11 22", false: "11 99"}[harmful])))
		s := tell(t, nil, "11")
		wantError(t, s.Owe(map[string]uint64{"p": 2}, seen), nil)
		return tell(t, s, "99 33"), []lineage.Tip{seen}
	})
}

// The same holds for the counters after the second, in a mark that has digests of only the first two.
func TestAnotherValueOfACounterWithNoDigestIsTheTwinOfItsReplay(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		seen := tipOf(tell(t, nil, map[bool]string{true: "1111 1111", false: "1111 1112"}[harmful]))
		claim := seen.Claims["p"]
		claim.Later = ""
		seen.Claims["p"] = claim
		s := tell(t, nil, "1111 1112")
		wantError(t, s.Owe(nil, seen), nil)
		return s, []lineage.Tip{seen}
	})
}

// The job gives its batches no ids. The lost disk took batch 6 in a retry, and the old one has an equal batch 6 as new.
// Either the job and the clock went back with the disk, and those are two batches. Or the old disk took it first, and lost the reply.
func TestANewBatchInTheSecondOfALostRetryIsTheTwinOfItsFirstAttempt(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		lost, _ := forkedJob(t)
		lost = reopen(t, lost)
		s := copyOf(t, lost)
		if harmful {
			runJob(t, lost, false, 6, 6)
			runJob(t, s, true, 6, 6)
		} else {
			runJob(t, s, true, 6, 6)
			runJob(t, lost, false, 6, 6)
		}
		seen := tipOf(lost)
		s = reopen(t, s)
		wantError(t, s.Owe(nil, seen), nil)
		runJob(t, s, true, 7, 7)
		return s, []lineage.Tip{seen}
	})
}

// Every clock is set two hours fast, and is put right while the machine and the coordinator are off for eight hours.
// Or both are paused for two hours, and then off for six.
func TestAStepThatIsUndoneWhileAllIsOffIsTheTwinOfAPause(t *testing.T) {
	wantTwins(t, func(t *testing.T, harmful bool) (*Store, []lineage.Tip) {
		m := startMachine(t, 0)
		m.coordinator = 1
		m.meet(0)
		m.add(0, 1)
		wrong, off := int64(2*hour), int64(8*hour)
		if !harmful {
			m.pause(2 * hour)
			wrong, off = 0, 6*hour
		}
		m.wallError.Store(wrong)
		for range 3 {
			m.Add(hour)
			// In both histories the coordinator's wall clock has gained two hours on its uptime.
			now, sender := time.Unix(m.Load()+wrong, 0), manifest.CoordinatorClock{ID: 1, Steps: 2 * hour}
			m.s.HearRequest(now, sender, math.MaxUint64, &Correction{m.opts.Uptime().Elapsed, now})
			mustSend(t, m.s, "", 0, one("/a", 1))
			settle(m.s)
		}
		seen := tipOf(m.s)
		wantError(t, m.s.Close(), nil)
		m.wallError.Store(0)
		m.reboot(off)
		m.s.HearRequest(m.trueTime(), manifest.CoordinatorClock{ID: 1, Steps: 2 * hour}, math.MaxUint64, nil)
		return m.s, []lineage.Tip{seen}
	})
}
