package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// The rogue gives signs of life, and sends each reply just before it would be given up.
func TestARogueThatDawdlesGetsNoQuestionOnOtherBranchesRefused(t *testing.T) {
	t.Parallel()
	const delay = 19 * time.Second
	w := newWorld(Config{NoUpkeep: true})
	for i := range 20 {
		w.add(200*time.Millisecond, 128, map[bool]string{true: "small", false: "large"}[i < 2], 300)
	}
	w.sites[0].queued, w.sites[0].delay = true, delay
	all := w.record()
	for i := range 90 {
		w.put(Question{K: 20, Cold: true, Asker: "everywhere"})
		for j := 0; i%10 == 9 && j < 10; j++ {
			w.put(Question{Selection: under("/", j, "/"), K: 20, Cold: true, Where: in("region", "large"), Asker: "elsewhere"})
		}
		w.run(time.Second)
	}
	w.run(70 * time.Second)
	failed := map[string]int{}
	for q, g := range all {
		if g.err != nil || g.Answer == nil || g.Status != client.Exact && (len(g.Missing) > 1 || g.Missing[0].Branch != w.sites[0].Name) {
			failed[q.Asker]++
		}
	}
	// To a question that includes it, it looks just like a slow link that has too much to do.
	if failed["elsewhere"] > 0 || failed["everywhere"] > 45 {
		t.Errorf("with replies after %v, so many of 90 questions each were refused or lacked an honest branch: %v", delay, failed)
	}
}
