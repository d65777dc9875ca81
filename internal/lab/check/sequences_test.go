package check

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// quietDisk returns a folder in memory, if there is a fit one. An answer waits for two syncs, and on a disk that
// other tests keep busy those can take as long as a round trip, which the judge must take for a hidden one.
// No fault of the check loses what was written but not synced, so the disk has no other part in it.
func quietDisk() string {
	if dir := launchtest.QuietDisk(); hasTimeOfBirth(dir) {
		return dir
	}
	return os.TempDir()
}

// Each fleet has a process of its own to carry its links, since one's judge would make the other's late.
func TestFleetKeepsItsPromisesInEachSequence(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		t.Run(fmt.Sprint(coordinators), func(t *testing.T) {
			if tier.Alone(t) {
				return
			}
			if coordinators > 1 {
				launchtest.Need(t, "etcd")
			}
			parent := quietDisk()
			all := sequencesFor(coordinators, hasTimeOfBirth(parent))
			config := Config{Fleet: QuickFleet(*seed), Kinds: sequences, Faults: len(all), Answers: 50}
			config.Fleet.Binary, config.Fleet.Branches, config.Fleet.Coordinators = launchtest.Binary(t), 4, coordinators
			record, _, _ := mustKeepPromises(t, config, parent)
			for _, kind := range all {
				if !slices.Contains(record.Sequences, kind) {
					t.Errorf("%s was not played", kind)
				}
			}
		})
	}
}

// A troublemaker's random numbers follow from its place in the list.
func TestSequencesAreDrawnOnlyOnRequestAndMoveNoOtherFault(t *testing.T) {
	decks := func(config Config, coordinators int) (all [][]Kind) {
		r := &checkRun{Config: config, fleet: new(launch.Fleet), sites: make([]*site, 12), coordinators: make([]*server, coordinators)}
		for _, worker := range r.troublemakers() {
			all = append(all, worker.deck)
		}
		return all
	}
	for coordinators := 1; coordinators <= 2; coordinators++ {
		plain, with := decks(Config{}, coordinators), decks(Config{Sequences: true}, coordinators)
		if want := append(plain, sequencesFor(coordinators, false)); !slices.EqualFunc(with, want, slices.Equal) {
			t.Errorf("%d coordinators: the decks are %v, want %v", coordinators, with, want)
		}
		if slices.ContainsFunc(slices.Concat(plain...), func(k Kind) bool { return slices.Contains(sequences, k) }) {
			t.Errorf("a plain run draws %v", plain)
		}
	}
	if got := decks(Config{Kinds: []Kind{lostMark}}, 1); len(got) != 1 || !slices.Equal(got[0], []Kind{lostMark}) {
		t.Errorf("a run of one sequence draws %v", got)
	}
	if lone := sequencesFor(1, false); slices.Contains(lone, missedChange) || slices.Contains(lone, copyBack) || !slices.Equal(sequencesFor(2, true), sequences) {
		t.Errorf("a lone coordinator on a disk without times of birth gets %v, and two on another get %v", lone, sequencesFor(2, true))
	}
}

func TestTheJudgeOfRostersAndMarks(t *testing.T) {
	t.Parallel()
	none, first := Progress{}, Progress{1, 1}
	strike := func(s story, part Part, index int, kind Kind) {
		s.Faults = append(s.Faults, &Fault{Part: part, Index: index, Kind: kind, Began: at(5), Ended: at(6)})
	}
	// stale has coordinator 0 confirm version 2 at 4. The answer at 7 goes by version 1.
	stale := func(s story, coordinators, asked int) *Exchange {
		s.Coordinators, s.Trials = coordinators, nil
		s.Edits = []*Edit{{Shift: 1, Sent: at(4), Received: at(4.1), Version: 2, Witnessed: coordinators == 1}}
		s.Exchanges = []*Exchange{answered(7, "a", none, first, "b", none, first)}
		s.Exchanges[0].Coordinator = asked
		return s.Exchanges[0]
	}
	wiped := func(s story) *Exchange {
		strike(s, coordinatorPart, 0, wipe)
		return stale(s, 1, 0)
	}
	unverified := func(x *Exchange) *Exchange {
		x.Answer.Status, x.Answer.Unverified = client.Incomplete, &client.Unverified{}
		for i := range x.Answer.Items {
			x.Answer.Items[i].Total, x.Answer.Items[i].Certain = nil, false
		}
		return x
	}
	cutOff := func(s story) *Exchange {
		strike(s, etcdPart, 0, kill)
		return unverified(stale(s, 2, 1))
	}
	refuse := func(x *Exchange, why string) { x.Answer, x.Failure = nil, why }
	// setBack has b0 counted at 12 with a batch that its disk lacks at 25. The coordinator restarts in between.
	setBack := func(s story, how Kind) {
		s.Lives[2] = &Life{Origin: fromCopy, CopiedAt: at(5), Epoch: "c", Started: at(20), Ended: at(40), Base: first, BaseSeq: 2}
		s.Exchanges, s.Trials = []*Exchange{s.Exchanges[1], answered(25, "c", none, first, "b", none, first)}, nil
		s.Faults = append(s.Faults, &Fault{Part: coordinatorPart, Kind: how, Began: at(12.6), Ended: at(20)})
	}
	for _, test := range []struct {
		lie    string
		breaks Promise // "" if the promises allow it
		tell   func(story)
	}{
		{"none", "", func(story) {}},
		{"a wiped coordinator counts the witnesses of a change that it lacks", Rosters, func(s story) { wiped(s) }},
		{"the change had no witness", "", func(s story) { wiped(s); s.Edits[0].Witnessed = false }},
		{"a witness is away", "", func(s story) { without("b1", client.Unreachable, wiped(s)) }},
		{"a witness may have lost its stamp", "", func(s story) { wiped(s); strike(s, branchPart, 1, rollBack) }},
		{"a witness may lie", "", func(s story) { wiped(s); s.Rogue = "b1" }},
		{"a coordinator misses another's change", Rosters, func(s story) { stale(s, 2, 1) }},
		{"the change was confirmed during the question", "", func(s story) { stale(s, 2, 1); s.Edits[0].Received = at(7.1) }},
		{"a coordinator forgets its own change with etcd's disk", Rosters, func(s story) {
			stale(s, 2, 0)
			strike(s, etcdPart, 0, wipe)
			strike(s, coordinatorPart, 0, kill)
		}},
		{"etcd lost the change before another had read it", "", func(s story) { stale(s, 2, 1); strike(s, etcdPart, 0, wipe) }},
		{"both disks lost the change", "", func(s story) {
			stale(s, 2, 0)
			strike(s, etcdPart, 0, wipe)
			strike(s, coordinatorPart, 0, rollBack)
		}},
		{"without etcd it says that it is unverified", "", func(s story) { cutOff(s) }},
		{"it says so for no reason", Unverified, func(s story) { unverified(stale(s, 2, 1)) }},
		{"it says so, and is exact", MissingListed, func(s story) { cutOff(s).Answer.Status = client.Exact }},
		{"it says so, and has a certain row", Unverified, func(s story) { cutOff(s).Answer.Items[0].Certain = true }},
		{"it says so, and has a wrong bound", Bounds, func(s story) { cutOff(s).Answer.Items[0].Lower++ }},
		{"it says so, and forgets its own change", Rosters, func(s story) { cutOff(s).Coordinator = 0 }},
		{"without etcd it refuses", Available, func(s story) { refuse(cutOff(s), "neither etcd nor most of the branches") }},
		{"a lost store refuses", "", func(s story) { refuse(stale(s, 2, 1), outdatedText); strike(s, etcdPart, 0, wipe) }},
		{"a sound store refuses", Available, func(s story) { refuse(stale(s, 2, 1), outdatedText); strike(s, branchPart, 0, twin) }},
		{"a kill loses the mark of an answer", Behind, func(s story) { setBack(s, kill) }},
		{"a wipe loses it", "", func(s story) { setBack(s, wipe) }},
	} {
		s := newStory()
		test.tell(s)
		if v := Judge(s.Record); test.breaks == "" && len(v.Violations) > 0 || test.breaks != "" && v.Broken()[test.breaks] == 0 {
			t.Errorf("%s: want %q broken, got\n%s", test.lie, test.breaks, report(v))
		}
	}
}

// No answer has shown the lost batch, and no producer has shown a gap.
func TestACopiedFolderIsCountedOnlyAfterItsReplay(t *testing.T) {
	t.Parallel()
	none, first := Progress{}, Progress{1, 1}
	for _, test := range []struct {
		origin  Origin
		counted Progress
		broken  int
	}{{fromCopiedFolder, first, 1}, {fromCopiedFolder, Progress{2, 1}, 0}, {fromCopy, first, 0}} {
		s := newStory()
		s.Lives[2] = &Life{Origin: test.origin, CopiedAt: at(5), Epoch: "c", Started: at(20), Ended: at(40), Base: first, BaseSeq: 2}
		if test.counted != first {
			s.Lives[2].Posts = []Post{{Number: 2, Status: http.StatusOK, Epoch: "c", Seq: 3, Sent: at(21), Received: at(21.1)}}
		}
		s.Exchanges, s.Trials = []*Exchange{answered(25, "c", none, test.counted, "b", none, first)}, nil
		if v := Judge(s.Record); len(v.Violations) != test.broken || v.Broken()[Behind] != test.broken {
			t.Errorf("want %+v, got\n%s", test, report(v))
		}
	}
}

func TestOtherContentsUnderAnOldNumberMustBeRefused(t *testing.T) {
	t.Parallel()
	for status, broken := range map[int]int{http.StatusPreconditionFailed: 0, 0: 0, http.StatusOK: 1, http.StatusConflict: 1} {
		s := newStory()
		s.Lives[1].Posts = append(s.Lives[1].Posts, Post{
			Number: 1, Changed: true, Status: status, Epoch: "b", Seq: 2, Duplicate: true, Sent: at(4), Received: at(4.1),
		})
		if v := Judge(s.Record); len(v.Violations) != broken {
			t.Errorf("status %d: got\n%s", status, report(v))
		}
	}
}
