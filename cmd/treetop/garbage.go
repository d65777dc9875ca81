package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Most of a coordinator's heap is numbers, which cost nothing to scan, so it collects sooner than usual.
const coordinatorGCPercent = 50

// collectSooner lets garbage reach a percentage of the live heap, unless GOGC says otherwise.
// It looks at the heap again after each collection.
func collectSooner(percent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percentFor(live[0].Value.Uint64(), percent))
	runtime.AddCleanup(new(*byte), collectSooner, percent) // a tiny object without pointers may never be freed
}

// percentFor raises a percentage for a small heap, as far as Go's usual 100. With a quarter
// of a few megabytes, one poll of a dashboard would wait for several collections.
func percentFor(live uint64, percent int) int {
	const leastGarbage = 5 << 20
	return max(percent, int(100*leastGarbage/max(live, leastGarbage)))
}

// collectEarly does the same for a process whose garbage comes in bursts, until ctx ends.
//
// The runtime starts a collection as late as the recent rate of allocation allows. A burst then overruns it,
// and every goroutine that allocates is made to wait until the collection is over. So the runtime
// is given a distant goal, and each collection is started from here with all that room to spare.
func collectEarly(ctx context.Context, percent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// A collection visits every connection and every key, however little garbage there is. So a small heap may grow by ampleGarbage.
	const distantPercent, leastGarbage, ampleGarbage = 400, 16 << 20, 512 << 20
	debug.SetGCPercent(distantPercent)
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(heap)
		used, live, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		// The limit on memory may have brought the goal near.
		if used > live+max(leastGarbage, min(max(live*uint64(percent)/100, ampleGarbage), (max(goal, live)-live)*2/3)) {
			runtime.GC()
		}
	}
}
