package check

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestJudgeOfComparisons(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, test := range []struct {
		lie    string
		breaks Promise // "" if the promises allow it
		tell   func(*client.Answer)
	}{
		{"none", "", func(*client.Answer) {}},
		{"an earlier count is too high", Compared, func(a *client.Answer) { *a.Items[0].Before = client.Bounds{Lower: 1, Upper: new(client.Count(1))} }},
		{"an earlier count is open in an exact answer", Compared, func(a *client.Answer) { a.Items[0].Before.Upper = nil }},
		{"an earlier count is left out", Compared, func(a *client.Answer) { a.Items[0].Before = nil }},
		{"the earlier window has an older batch", Windows, func(a *client.Answer) { a.Snapshots["b0"].Before.SinceSeq = 1 }},
		{"it starts late", Windows, func(a *client.Answer) { a.Before.Since = at(5) }},
		{"it ends early", Windows, func(a *client.Answer) { a.Before.Until = at(5) }},
		{"it starts too early", Last, func(a *client.Answer) { a.Before.Since = at(3) }},
		{"it ends too late", Last, func(a *client.Answer) { a.Before.Until = at(10) }},
	} {
		// The window since 10 is compared with that from 4 to 8, in which no batch came.
		s := newStory()
		x := s.Exchanges[1]
		x.Question.Compare, x.Answer.Branches, x.Answer.Before = 6*time.Second, 2, &client.Earlier{Since: at(4), Until: at(8)}
		for name, snapshot := range x.Answer.Snapshots {
			snapshot.Before = &client.Batches{SinceSeq: 2, Seq: 2}
			x.Answer.Snapshots[name] = snapshot
		}
		for i := range x.Answer.Items {
			x.Answer.Items[i].Before = &client.Bounds{Upper: new(client.Count)}
		}
		test.tell(x.Answer)
		if v := Judge(s.Record); test.breaks == "" && len(v.Violations) > 0 || test.breaks != "" && v.Broken()[test.breaks] == 0 {
			t.Errorf("%s: want %q broken, got\n%s", test.lie, test.breaks, report(v))
		}
	}
}
