package sim

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAQuestionThatCannotEndInTimeIsSoonToldItsWait(t *testing.T) {
	t.Parallel()
	// With two branches the long reply is that of the second round.
	for branches, soon := range map[int]time.Duration{1: 5 * time.Second, 2: 30 * time.Second} {
		f := newFleet(t, branches, 30_000, Config{Cores: 8, Sites: newSites(t, branches, "64kbps/600ms")})
		f.RunUntil(f.Now().Add(2 * time.Minute))
		ask := func(q client.Question) (got *client.Answer, took time.Duration) {
			sent := f.Now()
			q.By, q.K = "requests", 10_000
			f.Ask(0, "", q, time.Hour, func(a *client.Answer, err error) {
				if err != nil {
					t.Fatal(err)
				}
				got, took = a, f.Now().Sub(sent)
			})
			f.RunWhile(func() bool { return got == nil })
			return got, took
		}
		if few, _ := ask(client.Question{Contains: []string{"no such text"}}); few.Status != client.Exact {
			t.Errorf("%d branches: a question that matches nothing is %s", branches, few.Status)
		}
		told, took := ask(client.Question{})
		if took > soon || told.WaitNeededSeconds == 0 || len(told.Missing) == 0 || told.Missing[0].Reason != client.OverBudget {
			t.Fatalf("%d branches: after %v it is %s, lacks %v and names %v s", branches, took, told.Status, told.Missing, told.WaitNeededSeconds)
		}
		if again, _ := ask(client.Question{Wait: time.Duration(told.WaitNeededSeconds) * time.Second}); again.Status != client.Exact {
			t.Errorf("%d branches: with the %v s that were named it is %s", branches, told.WaitNeededSeconds, again.Status)
		}
	}
}
