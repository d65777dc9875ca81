package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// HearFromKnown polls the members that any coordinator has ever heard from, and reports whether all have answered before ctx ends.
func (f *Fleet) HearFromKnown(ctx context.Context) bool {
	asked := time.Now()
	awaited := slices.DeleteFunc(slices.Clone(f.Members().All), func(m Member) bool { return len(m.branch.account.Mark().Epochs) == 0 })
	for len(awaited) > 0 {
		for _, m := range awaited {
			m.branch.pollUnlessPolledSince(asked)
		}
		if !uptime.Sleep(ctx, rollEvery) {
			return false
		}
		awaited = slices.DeleteFunc(awaited, func(m Member) bool { return m.branch.answeredSince(asked) })
	}
	return true
}
