package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
)

func TestARevocationVoidsReportsOnlyIfItsMachineWasHeardAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		serial   string
		age      time.Duration
		accepted bool
		since    uint64
	}{
		"heard before":               {serial: "5", age: -time.Hour},
		"it was told at once":        {serial: "5", age: time.Millisecond},
		"another machine was heard":  {serial: "6", age: time.Hour},
		"heard after":                {serial: "5", age: time.Hour, since: 1},
		"its loss has been accepted": {serial: "5", age: time.Hour, accepted: true, since: 2},
	} {
		story := func(t *testing.T) {
			shared := newMemoryStore()
			near, far := withCopy(shared), withCopy(shared)
			seen := Mark{}.Observe(1, Mark{Progress: Progress{"p": 7}})
			far.RaiseBy("b1", c.serial, seen)
			_, err := near.Revoke(t.Context(), client.Revocation{Serial: "5", Branch: "b1", At: time.Now().Add(-c.age)})
			check(t, err)
			if c.accepted {
				near.Raise("b1", seen.Observe(2, seen.Accept([]uint64{1, 2})))
				near.flush(t.Context())
			}
			check(t, far.Reread(t.Context()))
			check(t, far.Load(t.Context()))
			if got := far.Mark("b1"); got.Since != c.since || got.Generation != c.since || (got.Progress["p"] == 0) != c.accepted {
				t.Errorf("the mark is %+v", got)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, story) })
	}
}
