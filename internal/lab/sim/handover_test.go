package sim

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestNoQuestionWaitsForACoordinatorThatIsFrozenOrUpgraded(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Fleet){
		"freeze":  func(f *Fleet) { f.Freeze(0, 10*time.Second) },
		"upgrade": func(f *Fleet) { f.Upgrade(0) },
	} {
		f := newFleet(t, 8, 100, Config{Coordinators: 2, Cores: 1})
		f.RunUntil(f.Now().Add(time.Minute))
		first, open := f.coordinators[0].process, 0
		for i := range 80 {
			open++
			f.Ask(i, "", client.Question{By: "requests", K: 1}, 4*time.Second, func(a *client.Answer, err error) {
				if open--; err != nil || a.Status != client.Exact {
					t.Errorf("%s: question %d got %+v and %v", name, i, a, err)
				}
			})
			if i == 10 {
				fault(f)
			}
			f.RunUntil(f.Now().Add(250 * time.Millisecond))
		}
		f.RunWhile(func() bool { return open > 0 })
		if f.active == first {
			t.Errorf("%s: the first process is still the active one", name)
		}
	}
}
