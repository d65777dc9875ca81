package question

import (
	"testing"

	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
)

func TestObjectsAreAskedForAtOnceIfTheStoreHasTrafficThatTheyLack(t *testing.T) {
	with := func(value uint64) *totals.Record {
		return &totals.Record{Entries: []totals.Entry{{Values: [item.MaxCounters]uint64{1: value}}}}
	}
	for name, c := range map[string]struct {
		top          *totals.Top
		month, aDay  uint64
		wantMayCover bool
	}{
		"none are stored":                    {nil, 10, 5, false},
		"they have all":                      {&totals.Top{Traffic: 10}, 10, 5, true},
		"a branch has answered since":        {&totals.Top{Traffic: 10}, 11, 5, false},
		"only days have a branch, long away": {&totals.Top{Traffic: 10}, 10, 6, false},
	} {
		days := func() (_, _ []*totals.Record) { return []*totals.Record{with(5), with(c.aDay)}, nil }
		if s := (storedTops{month: c.top, records: storedMonth{with(c.month), days}, counter: 1}); s.mayCover() != c.wantMayCover {
			t.Errorf("%s: want %v", name, c.wantMayCover)
		}
	}
}
