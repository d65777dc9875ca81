package shops

// In a run of Rises, a dashboard's panels each repeat one question by rise over a sliding window, so that the coordinator
// keeps their views. Then objects that a busy shop serves well start to miss at a quiet one.

import (
	"fmt"
	"slices"
	"time"
)

func (r *run) rises() {
	const lasts, surgeAfter = 38 * time.Second, 24 * time.Second
	busy, quiet := r.shops[0], r.shops[1]
	// A rise is bounded only at shops that have counted all of the earlier window.
	atOnce(r.shops, func(s *shop) { s.send("live", s.traffic(now().Add(-3*r.record.Hour))) })
	atOnce([]string{"/news/", "/shop/", "/maps/", "/help/"}, func(site string) {
		rng := r.random(site)
		keys := func(name string, n int) (keys []string) {
			for i := range n {
				keys = append(keys, fmt.Sprint(site, name, "/", i))
			}
			return keys
		}
		leaders, small, served := keys("leader", 150+rng.IntN(40)), keys("small", 100), keys("served", 60)
		send := func(s *shop, keys []string, requests, misses, spread uint64) {
			b := &Batch{Objects: map[string]Counts{}}
			for i, key := range keys {
				b.Objects[key] = Counts{requests, 0, misses + spread*uint64(i)}
			}
			s.send("live", b)
		}
		r.sleep(time.Duration(rng.IntN(5000)) * time.Millisecond)
		send(busy, small, 90_000, 660, 0)
		send(busy, served, 90_000, 0, 0)
		send(quiet, served, 800, 660, 0)
		for began, turn, failing := time.Now(), uint64(0), served; time.Since(began) < lasts && r.sleep(350*time.Millisecond); turn++ {
			if turn == 2 {
				send(busy, leaders, 90_000, 3000, 30)
			}
			if time.Since(began) > surgeAfter && turn%2 == 1 && len(failing) > 0 {
				send(quiet, failing[:1], 20_000+100*turn, 20_000+100*turn, 0)
				failing = failing[1:]
			}
			r.ask(0, "/v1/top?by=misses&also=requests&k=10&last=40s&compare=40s&sort=rise&prefix="+site)
			send(busy, slices.Concat(leaders[:turn%8], small[:turn%8]), 3, 1, 0)
			send(busy, served, 200, 0, 0)
		}
	})
}
