package schedule

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The counts are flat, so a great many fingerprints are near the cut, and the last round lists everything.
// What a job holds is what its withdrawal frees.
func TestAJobHoldsNoMoreMemoryThanItIsCharged(t *testing.T) {
	if knownbug.Open(t, 505) {
		return
	}
	w, dice := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), rand.New(rand.NewPCG(1, 1))
	for b := range 6 {
		w.add(200*time.Millisecond, 1000, "west", 0)
		for i := range 120_000 {
			w.sites[b].counts[fmt.Sprint("/", i)] = 1 + dice.Uint64N(1_000_000)
		}
	}
	q := w.put(Question{K: 1000, Cold: true, Wait: 30 * time.Second})
	for (len(q.job.rounds) < 3 || q.job.rounds[2].Answered == 0) && !q.job.over {
		w.run(20 * time.Microsecond)
	}
	charged, before := q.job.bytes, liveHeap()
	w.Withdraw(w.now, q)
	if held := before - liveHeap(); held > charged {
		t.Errorf("it held %d KB, and was charged %d KB", held>>10, charged>>10)
	}
	runtime.KeepAlive(w)
}

func TestManyCoresPlanFewJobsAtOnceInASmallMemory(t *testing.T) {
	t.Parallel()
	for memory, want := range map[int]int{LeastMemory: 4, 0: 16} {
		w := newWorld(Config{NoUpkeep: true, Memory: memory, Cores: 32})
		w.add(10*time.Millisecond, 100_000, "west", 10)
		w.planning = time.Second
		for range 40 {
			w.put(Question{K: 3, Cold: true})
		}
		w.run(time.Second / 2)
		if got := w.computing[Ordinary]; got != want {
			t.Errorf("with a limit of %d MiB, %d plans run at once, and not %d", memory>>20, got, want)
		}
	}
}
