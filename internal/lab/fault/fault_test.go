package fault

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// changes returns a schedule up to a time, for a fleet in ten regions.
func changes(s Scenario, seed uint64, branches int, until time.Duration) (list []Change) {
	var regions []string
	for b := range branches {
		regions = append(regions, fmt.Sprint("r", b%10))
	}
	schedule := s.Schedule(seed, regions)
	for c, ok := schedule.Next(); ok && c.At < until; c, ok = schedule.Next() {
		list = append(list, c)
	}
	return list
}

func TestTheShareFailsAtAllTimesAndInEveryWay(t *testing.T) {
	s := Scenario{Faults: .01}
	list := changes(s, 1, 2400, 3*time.Hour)
	failing, atFirst := map[int]bool{}, map[Kind]bool{}
	for i, c := range list[:len(list)-1] {
		delete(failing, c.Branch)
		if len(c.Faults) > 0 {
			failing[c.Branch] = true
		}
		if c.At == 0 {
			atFirst[c.Faults[0]] = true
		}
		if next := list[i+1].At; next < c.At || len(failing) > 24 || next > c.At && len(failing) != 24 {
			t.Fatalf("from %v to %v, %d branches are failing", c.At, next, len(failing))
		}
	}
	if len(atFirst) != len(Kinds()) {
		t.Errorf("the first 24 faults are only of the kinds %v", atFirst)
	}
	if !reflect.DeepEqual(list, changes(s, 1, 2400, 3*time.Hour)) || reflect.DeepEqual(list, changes(s, 2, 2400, 3*time.Hour)) {
		t.Error("the seed alone does not decide the schedule")
	}
}

func TestRegionsFailInStepAndReturnAtOnce(t *testing.T) {
	byBranch := map[int][]string{}
	for _, c := range changes(Scenario{Flap: "r1", Slow: "r1/r2", Kill: "r3", Return: time.Minute}, 1, 20, never) {
		byBranch[c.Branch] = append(byBranch[c.Branch], fmt.Sprint(c.At, c.Faults))
	}
	if len(byBranch) != 6 || !slices.Equal(byBranch[1], byBranch[11]) {
		t.Fatalf("the three regions changed so: %v", byBranch)
	}
	for b, want := range map[int][]string{2: {"0s [slow]", "1m0s []"}, 13: {"0s [kill]", "1m0s []"}} {
		if !slices.Equal(byBranch[b], want) {
			t.Errorf("branch %d: %v, want %v", b, byBranch[b], want)
		}
	}
	if flaps := byBranch[1]; len(flaps) < 8 || flaps[1] != "0s [slow flap cut]" || flaps[len(flaps)-1] != "1m0s []" {
		t.Errorf("a branch that is slow and flaps: %v", flaps)
	}
}

func TestOneFaultsEndLeavesTheOthers(t *testing.T) {
	for _, c := range changes(Scenario{Faults: 1, Only: "cut/flap", Outage: time.Minute, Cut: "r0"}, 1, 10, time.Hour) {
		if c.Branch == 0 && !slices.Contains(c.Faults, Cut) {
			t.Fatalf("at %v a branch of the region that is cut off is under %v", c.At, c.Faults)
		}
	}
}

func TestEachKindHasAStateOfItsOwn(t *testing.T) {
	healthy := netmodel.Shape{Kbps: 128, UpKbps: 32, RTT: time.Second, Loss: .001}
	seen := map[State]Kind{}
	for _, kind := range Kinds() {
		s := StateOf(healthy, kind)
		if other, same := seen[s]; same || (s == StateOf(healthy)) != (kind == Flap) || s.Shape.Validate() != nil {
			t.Errorf("%s gives %+v, as does %q", kind, s, other)
		}
		seen[s] = kind
	}
	if s := StateOf(healthy, Throttle).Shape; s.Kbps != 8 || s.UpKbps != 2 || s.RTT != healthy.RTT {
		t.Errorf("a throttled link is %+v", s)
	}
}

func TestImpossibleScenarios(t *testing.T) {
	for _, s := range []Scenario{{Faults: 2}, {Outage: -1}, {Outage: 1}, {Return: -1}, {Only: "kill/eat"}} {
		if s.Validate() == nil {
			t.Errorf("%+v passed", s)
		}
	}
}

func TestTheDeadDieOneByOneAndStayDead(t *testing.T) {
	schedule := Scenario{Dead: 0.01, Dying: time.Hour}.Schedule(1, make([]string, 400))
	dead := map[int]bool{}
	for c, more := schedule.Next(); more; c, more = schedule.Next() {
		if want := time.Duration(len(dead)) * 15 * time.Minute; c.At != want || !slices.Equal(c.Faults, []Kind{Kill}) || dead[c.Branch] {
			t.Fatalf("%+v is not the killing of another branch at %v", c, want)
		}
		dead[c.Branch] = true
	}
	if len(dead) != 4 {
		t.Errorf("%d of 400 died", len(dead))
	}
}
