package branch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The model has the names that have reported and are not retired, each with two senders, and each producer's
// last acknowledged batch. Whatever becomes of the folder beside its note, the branch must wait for just those.
func TestFeedsAndNotesAgainstTheModel(t *testing.T) {
	for seed := range uint64(tier.Size(4, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, rng := newMachine(t), rand.New(rand.NewPCG(seed, 0))
			feeds, acked, restore := map[string]bool{}, map[string]uint64{"p": 3, "q": 1}, m.backUp()
			either := func(a, b string) string { return []string{a, b}[rng.IntN(2)] }
			events := map[string]func(){
				"a feed reports": func() {
					name := either("nginx", "squid")
					if !feeds[name] {
						m.callFeeds(http.MethodPut, name+"?log=true&caught_up=true&sender=a")
						m.callFeeds(http.MethodPut, name+"?log=true&caught_up=true&sender=b")
					}
					feeds[name] = true
					m.callFeeds(http.MethodPut, name+"?log=true&caught_up="+either("true", "false")+"&sender="+either("a", "b"))
				},
				"a feed is retired": func() {
					if name := either("nginx", "squid"); feeds[name] {
						m.callFeeds(http.MethodDelete, name)
						delete(feeds, name)
					}
				},
				"a batch is sent or replayed": func() {
					producer := either("p", "q")
					b := m.send(producer)
					acked[producer] = max(acked[producer], b.store.NextBatch(producer)-1)
					b.stop()
				},
				"a backup":        func() { restore = m.backUp() },
				"a restore":       func() { restore(); restore = m.backUp() },
				"a snapshot":      func() { m.copy(m.old, m.Dir) },
				"an old folder":   func() { m.copy(m.Dir, m.old) },
				"an empty folder": func() { check(m, os.RemoveAll(m.Dir)) },
				"a lost file":     func() { check(m, os.RemoveAll(filepath.Join(m.Dir, either(feedsFile, heardFile)))) },
			}
			names, story := slices.Sorted(maps.Keys(events)), ""
			for range 20 {
				event := names[rng.IntN(len(names))]
				story += event + "; "
				events[event]()

				b := m.send()
				got, health := b.feeds.logs(), b.store.Health()
				if want := slices.Repeat(slices.Collect(maps.Keys(feeds)), 2); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
					t.Fatalf("%sit waits for the logs %q, want %q", story, got, want)
				}
				for producer, last := range acked {
					if has := b.store.NextBatch(producer) - 1; max(has, health.Owed[producer]) != last {
						t.Fatalf("%sit has %d of %s's %d batches, and is %+v", story, has, producer, last, health)
					}
				}
				b.stop()
			}
		})
	}
}
