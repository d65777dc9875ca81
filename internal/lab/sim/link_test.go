package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// From half way one branch is dead, since an answer that is incomplete anyway waits less for the others.
//
//test:heavy
func TestNoHealthyBranchIsLeftOutOnLinksThatReorder(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const branches, questions = 60, 100
	for links, jitter := range map[string]time.Duration{launch.ReferenceLinks: 30 * time.Millisecond, "20000kbps/40ms": 5 * time.Millisecond} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			t.Parallel()
			sites := newSites(t, branches, links)
			for i := range sites {
				sites[i].Shape.Jitter = jitter
			}
			f, answered := newFleet(t, branches, 500, Config{Cores: 8, Sites: sites}), 0
			f.RunUntil(f.Now().Add(time.Minute))
			for i := range questions {
				dead := 2 * i / questions
				if i == questions/2 {
					f.SetState(0, fault.StateOf(sites[0].Shape, fault.Kill))
				}
				f.Ask(0, "", client.Question{By: "requests", K: 100, Cold: i%10 == 0}, time.Hour, func(a *client.Answer, err error) {
					answered++
					if err != nil {
						t.Errorf("question %d: %v", i, err)
					} else if len(a.Missing) != dead {
						t.Errorf("answer %d lacks %+v", i, a.Missing)
					}
				})
				f.RunWhile(func() bool { return answered <= i })
			}
		})
	}
}
