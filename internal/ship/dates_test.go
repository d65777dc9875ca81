package ship

import (
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestABookmarkAllowsForEveryLineOfEachOutbox(t *testing.T) {
	const start = 1_800_000_000
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var times []int64
		var others dates
		now := int64(start)
		for range 3 {
			var own dates
			for range 1 + random.IntN(8) {
				now += random.Int64N(10)
				at := now - 5 + random.Int64N(2<<random.IntN(8))
				own.add(at, now)
				times = append(times, at)
			}
			st := state{Position: position{Skipped: own.skipped}, sending: sending{OthersLatest: others.latest, OthersSkipped: others.skipped}}
			others, _ = datesOf(client.Namesakes{Bookmark: st.bookmark(label{Latest: own.latest, Tag: 1})})
			for _, at := range times {
				if !others.meets(dates{latest: at}, at) {
					t.Fatalf("seed %d: %v lacks %d of %v", seed, others, at, times)
				}
			}
		}
	}
}
