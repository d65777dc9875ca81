package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func ownNice(t *testing.T) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	nice, err := thisThread().nice()
	if err != nil {
		t.Error(err)
	}
	return nice
}

func TestOnlyTheWorkThatYieldsHasALowerPriority(t *testing.T) {
	defer count.Store(0)
	usual := ownNice(t)
	synctest.Test(t, func(t *testing.T) {
		for cores, want := range []int{usual, min(usual+2, 19)} {
			count.Store(int32(cores))
			var all sync.WaitGroup
			for range 50 {
				all.Go(func() {
					Yielding(2, func() {
						early := ownNice(t)
						time.Sleep(2 * grace)
						if late := ownNice(t); early != usual || late != want {
							t.Errorf("its nice value went from %d to %d, and not from %d to %d", early, late, usual, want)
						}
					})
					if got := ownNice(t); got != usual {
						t.Errorf("other work has gone from the nice value %d to %d", usual, got)
					}
				})
			}
			all.Wait()
		}
	})
}

func TestYieldingReturnsItsProcessorTime(t *testing.T) {
	const work = 5 * time.Millisecond
	began := time.Now()
	took := Yielding(1, func() {
		own := thisThread()
		for before := own.cpuTime(); own.cpuTime()-before < work && time.Since(began) < time.Minute; {
			runtime.Gosched()
		}
	})
	if took < work || took > time.Since(began) || took > time.Second {
		t.Errorf("%v of work took %v", work, took)
	}
}

func TestSpareProcessorsNeverAddCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer count.Store(0)
	ended, end := context.WithCancel(t.Context())
	end()
	for _, given := range []int{max(Allowed()-1, 1), Allowed()} {
		runtime.GOMAXPROCS(given)
		Oversubscribe(ended)
		if procs := runtime.GOMAXPROCS(0); Count() != given || procs > given != (given == Allowed()) {
			t.Errorf("given %d of %d cores, it counts on %d and has %d processors", given, Allowed(), Count(), procs)
		}
	}
}

func TestACollectionGivesTheSpareProcessorsBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1 + spare))
	defer count.Store(0)
	count.Store(1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	Collect()
	runtime.ReadMemStats(&after)
	if after.NumForcedGC == before.NumForcedGC || runtime.GOMAXPROCS(0) != 1+spare {
		t.Errorf("after %d collections there are %d processors", after.NumForcedGC-before.NumForcedGC, runtime.GOMAXPROCS(0))
	}
}
