package manifest

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestMidnightsArePackedWithoutLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all []Baseline
		for range rapid.IntRange(0, 5).Draw(t, "days") {
			b := rapid.Make[Baseline]().Draw(t, "baseline")
			day := &Day{Sums: rapid.Make[Day]().Draw(t, "day").Sums}
			all = append(all, Baseline{Seq: b.Seq, After: b.After, Through: b.Through, AfterLate: b.AfterLate, ThroughLate: b.ThroughLate, Day: day})
		}
		l := &Manifest{midnights: midnights{PackedMidnights: packMidnights(all)}}
		if got := l.Midnights(); !reflect.DeepEqual(got, all) {
			t.Fatalf("got %+v, want %+v", got, all)
		}
	})
}

func TestAClockThatIsPutRightMovesTheMidnightsToo(t *testing.T) {
	old := &Manifest{Timeline: Timeline{Boot: "b"}}
	old.PackedMidnights = packMidnights([]Baseline{{Seq: 1, After: Moment{900, true}, Through: Moment{1000, true}, Day: new(Day)}})
	l := old.Copy()
	l.AddEvent(&Event{At: 9000, Clock: &ClockChange{OffsetMicros: 5000 * MicrosPerSecond, Agreed: 9000, Hour: 3600}})
	if is, was := l.Midnights()[0], old.Midnights()[0]; is.After != (Moment{Unix: 5900}) || is.Through != (Moment{Unix: 6000}) || was.After.Unix != 900 {
		t.Errorf("it is %+v, and was %+v", is, was)
	}
}
