package shops

// In a run of Closures, a shop that is closed stays on, and reaches only the standby. It then takes a batch.

import (
	"time"

	"github.com/fernway/treetop/client"
)

func (r *run) closures() {
	rng, step := r.random("closures"), r.record.Hour/12
	atOnce(r.shops, func(s *shop) { s.send("live", s.traffic(time.Time{})) })
	closed, active := oneOf(rng, r.shops...), r.active()
	asked := (active + 1) % len(r.fleet.Coordinators)
	closed.close(now().Truncate(step))
	if asked != active {
		closed.Link.CutTarget(active, true)
		// A branch stays connected through 20 s of silence.
		r.sleep(22 * time.Second)
	}
	for range 3 {
		since := now().Truncate(step).Add(step)
		r.sleep(time.Until(since.Add(2 * edgeDoubt)))
		r.act(&Act{Action: inTouch, Shop: closed.Name, Coordinator: asked}, func() {
			closed.awaitListing(asked, "up", func(b client.Branch) bool { return b.State == client.StateUp })
		})
		for _, s := range []*shop{oneOf(rng, r.shops...), closed} {
			s.send("live", s.traffic(time.Time{}))
		}
		r.ask(asked, "/v1/top?by=requests&since="+inQuery(since))
	}
	closed.beHeard()
	r.askAll("/v1/top?by=requests&since=" + inQuery(now().Truncate(step).Add(-4*step)))
	r.askAll("/v1/top?by=requests&where=" + client.OpenNow)
}
