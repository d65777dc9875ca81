package lineage

import (
	"reflect"
	"slices"
	"testing"
)

func tip(run, seq uint64, past ...Point) Tip { return Tip{Point: Point{run, seq}, Past: past} }

func TestJoinDropsOnlyTheTipsThatAnotherIncludes(t *testing.T) {
	reverted := tip(2, 5)
	reverted.Digest = 7
	for name, c := range map[string]struct {
		a, b Tip
		want []Point
	}{
		"one run":                       {tip(2, 5), tip(2, 9), []Point{{2, 9}}},
		"a restart":                     {tip(2, 5), tip(3, 6, Point{2, 5}), []Point{{3, 6}}},
		"an old disk that has gone on":  {tip(2, 5), tip(3, 9, Point{2, 4}), []Point{{3, 9}, {2, 5}}},
		"one that has been replayed":    {tip(2, 5), tip(3, 9, Point{2, 4}).Holding(Point{2, 5}), []Point{{3, 9}}},
		"a replay of less":              {tip(2, 6), tip(3, 9).Holding(Point{2, 5}), []Point{{3, 9}, {2, 6}}},
		"two that hold each other":      {tip(2, 5).Holding(Point{3, 5}), tip(3, 5).Holding(Point{2, 5}), []Point{{2, 5}}},
		"one that holds its descendant": {tip(2, 5).Holding(Point{3, 5}), tip(3, 5, Point{2, 5}), []Point{{3, 5}}},
		"two states of one point":       {tip(2, 5), reverted, []Point{{2, 5}, {2, 5}}},
	} {
		joined, whole := Join([]Tip{c.a}, []Tip{c.b})
		if !whole || !slices.EqualFunc(joined, c.want, func(t Tip, p Point) bool { return t.Point == p }) {
			t.Errorf("%s: got %+v, want %v", name, joined, c.want)
		}
		other, _ := Join([]Tip{c.b}, []Tip{c.a})
		again, _ := Join(joined, []Tip{c.a})
		if !reflect.DeepEqual(joined, other) || !reflect.DeepEqual(joined, again) {
			t.Errorf("%s: got %+v, but %+v the other way round, and %+v when joined again", name, joined, other, again)
		}
	}
}

// An old copy of a mark may bring the tip back after the snapshot that held it has been replaced.
func TestALaterTipOfARunHoldsWhatAnEarlierOneDid(t *testing.T) {
	tips := []Tip{tip(3, 9).Holding(Point{2, 5})}
	for _, next := range []Tip{tip(3, 10), tip(2, 5)} {
		tips, _ = Join(tips, []Tip{next})
	}
	if len(tips) != 1 || tips[0].Seq != 10 {
		t.Errorf("got %+v", tips)
	}
}

func seenIn(stretch uint32, t Tip) Tip {
	t.Stretch = stretch
	return t
}

func TestOnlyTheBranchCanJoinTwoStretches(t *testing.T) {
	lost := seenIn(1, tip(2, 7))
	for name, later := range map[string]Tip{
		"the same run":        tip(2, 9),
		"after a restart":     tip(3, 10, Point{2, 9}),
		"on yet another disk": tip(3, 10).Holding(Point{2, 9}),
	} {
		for want, branchSaid := range map[int]Tip{1: lost, 2: seenIn(1, tip(2, 6))} {
			later := seenIn(5, later).Following(branchSaid)
			joined, _ := Join([]Tip{lost}, []Tip{later})
			if other, _ := Join([]Tip{later}, []Tip{lost}); len(joined) != want || !reflect.DeepEqual(joined, other) {
				t.Errorf("%s: got %+v, and %+v the other way round, want %d", name, joined, other, want)
			}
		}
	}
}

// A coordinator that cannot reach the branch hears only of every fifth stretch.
func TestUnconfirmedTipsCannotFillAMark(t *testing.T) {
	var near, far []Tip
	for i := range uint32(100) {
		next := seenIn(1+i, tip(2, uint64(i)))
		for _, asked := range near {
			next = next.Following(asked)
		}
		near, _ = Join(near, []Tip{next})
		if len(near) != 1 || len(near[0].Follows) > keptFollows {
			t.Fatalf("the coordinator that asks has %+v", near)
		}
		whole := true
		if i%5 == 0 {
			far, whole = Join(far, near)
		}
		if !whole || len(far) > MaxTips {
			t.Fatalf("the other has %+v, and whole is %t", far, whole)
		}
	}
	next := seenIn(1000, tip(2, 100))
	for _, asked := range far {
		next = next.Following(asked)
	}
	far, _ = Join(far, []Tip{next})
	if len(far) != 1 {
		t.Errorf("once the branch has confirmed them it has %+v", far)
	}
}

func TestJoinSaysWhenItHasNoRoom(t *testing.T) {
	var tips []Tip
	for run := range uint64(2 * MaxTips) {
		var whole bool
		tips, whole = Join(tips, []Tip{tip(2+run, 1)})
		if len(tips) > MaxTips || whole != (run < MaxTips) {
			t.Fatalf("after %d runs it has %d tips, and whole is %t", run+1, len(tips), whole)
		}
	}
}

// A coordinator cannot reach the branch, and etcd only now and then. The branch restarts several times in between.
func TestCutsAndRestartsCannotFillAMark(t *testing.T) {
	var near, far []Tip
	var past []Point
	for i := range uint32(200) {
		next := seenIn(1+i, tip(uint64(2+i), uint64(1+i), past...))
		past = append([]Point{next.Point}, past[:min(len(past), 1)]...)
		for _, asked := range near {
			next = next.Holding(asked.Point).Following(asked)
		}
		near, _ = Join(near, []Tip{next})
		if i%5 == 0 {
			merged, whole := Join(far, near)
			if !whole {
				t.Fatalf("after %d restarts only a person can mend the mark", i)
			}
			near, far = merged, merged
		}
	}
}
