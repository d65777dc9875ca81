package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/sys/machine"
	"github.com/fernway/treetop/internal/sys/offheap"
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
	// A collection visits every connection and report, however little garbage there is. So while there is
	// room, the next waits rest times as long as the last took of the processors.
	const distantPercent, leastGarbage, rest = 400, 16 << 20, 50
	debug.SetGCPercent(distantPercent)
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	var rested time.Time
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		used, live, goal, spent := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Float64()
		// The limit on memory may have brought the goal near.
		room := (max(goal, live) - live) * 4 / 5
		if time.Now().After(rested) {
			room = min(room, live*uint64(percent)/100)
		}
		if used > live+max(leastGarbage, room) {
			cores.Collect()
			metrics.Read(samples)
			rested = time.Now().Add(time.Duration(rest * (samples[3].Value.Float64() - spent) * float64(time.Second)))
		}
	}
}

// useHugePages spares the coordinator of a large fleet most of its misses in the TLB. The kernel may fill up a huge page of which
// the runtime has given some back. So the last quarter of the limit stays in small pages, and so does all of a small fleet's heap.
//
// A new dashboard makes the heap grow by a megabyte for each branch within seconds, so that much is kept ready, if it is a small part of the limit and the host.
func useHugePages(ctx context.Context, branches, limit int) {
	// The runtime's own tables grow with the most.
	const leastBranches, mostBytes int64 = 500, 16 << 30
	if int64(branches) >= leastBranches {
		room := offheap.GrowHeapInHugePages(int(min(int64(limit)/4*3, mostBytes)))
		go room.TouchAhead(ctx, min(branches<<20, limit/4, machine.Memory()/5))
	}
}
