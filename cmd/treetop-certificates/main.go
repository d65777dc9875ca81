// Command treetop-certificates compares what filters and rarity tokens cost a slow link,
// for the top k of all keys. It is an experiment, and no part of the product.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

var (
	shape    = flag.String("shape", "scattered", "the traffic")
	data     = flag.String("data", "", "a folder of real counts")
	counters = flag.Int("counters", 101000, "a branch's keys")
	rate     = flag.Float64("rate", 100, "its updates a second")
	counter  = flag.Int("by", 0, "0 for requests, 1 for bytes")
	k        = flag.Int("k", 100, "how many winners")
	novel    = flag.Float64("novel", 0, "further updates, as a share of the rate, whose keys are never seen again")
	worn     = flag.Duration("worn", 0, "for how long such keys were registered before the window began")
	design   = flag.String("design", "filter", "filter or tokens")
	alpha    = flag.Float64("alpha", 0.5, "the part of tau that small items may take")
	every    = flag.Int("every", 1, "filter: draw one branch in so many, and let it stand for the others")
)

type entry struct{ id, value uint64 }

type fleet struct {
	*workload.Workload
	// rates are in bytes a second, and none is above the median.
	rates      []float64
	histograms []*item.Histogram
	tau        uint64
}

func mix(x uint64) uint64 {
	x += 0x1234567
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func parallel(n int, do func(int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range 3 {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	wg.Wait()
}

// novelties returns the keys that a branch sees only once, in some seconds.
func (f *fleet) novelties(b int, period uint64, seconds float64) (entries []entry) {
	for i := range uint64(*novel * *rate * f.Branches[b].Weight * seconds) {
		e := entry{mix(period<<56 | uint64(b)<<40 | i), 1}
		if *counter == 1 {
			e.value = f.Saved(workload.NewItem(99, 1<<20+int(i)))
		}
		entries = append(entries, e)
	}
	return entries
}

func newFleet() *fleet {
	w, err := workload.New(workload.Spec{Shape: *shape, Data: *data, Seed: 661, Branches: 2400, Counters: *counters, Rate: *rate, Interval: time.Second})
	if err != nil {
		log.Fatal(err)
	}
	n := len(w.Branches)
	f := &fleet{Workload: w, histograms: make([]*item.Histogram, n)}
	sites, _ := launch.Spec{Branches: n, Seed: 661}.Sites()
	for _, s := range sites {
		f.rates = append(f.rates, 125*float64(s.Shape.UpRate()))
	}
	median := slices.Sorted(slices.Values(f.rates))[n/2]
	for b := range f.rates {
		f.rates[b] = min(f.rates[b], median)
	}
	var mu sync.Mutex
	shared, totals := map[workload.Item]uint64{}, []uint64{}
	parallel(n / *every, func(i int) {
		b, h := i**every, new(item.Histogram)
		rows := w.AppendLoad(nil, b)
		for _, u := range rows {
			h[item.LevelOf(u.Values[*counter])]++
		}
		for _, e := range f.novelties(b, 1, w.Spec.Age.Seconds()) {
			h[item.LevelOf(e.value)]++
		}
		large := h.Leaving(4**k, 0).Ceiling()
		mu.Lock()
		defer mu.Unlock()
		for j := range *every {
			f.histograms[b+j] = h
		}
		for _, u := range rows {
			if v := u.Values[*counter]; u.Item.Pool() < 2+workload.Regions {
				shared[u.Item] += v * uint64(*every)
			} else if v > large {
				totals = append(totals, slices.Repeat([]uint64{v}, *every)...)
			}
		}
	})
	for _, v := range shared {
		totals = append(totals, v)
	}
	slices.Sort(totals)
	f.tau = totals[len(totals)-*k]
	return f
}

// An option is one way for a branch to bound its small items. Mean is what it adds to the bound of a random id.
type option struct{ bytes, mean, numbers float64 }

// shortest gives all links the same time, and returns the least in which the means fit the room.
func (f *fleet) shortest(options [][]option, room float64) (seconds float64, chosen []int) {
	lo, hi := 1e-4, 1e4
	for range 24 {
		mid, sum, picks := math.Sqrt(lo*hi), 0.0, make([]int, len(options))
		for b, all := range options {
			best := math.Inf(1)
			for i, o := range all {
				if o.bytes <= mid*f.rates[b] && o.mean < best {
					best, picks[b] = o.mean, i
				}
			}
			sum += best
		}
		if sum <= room {
			hi, chosen = mid, picks
		} else {
			lo = mid
		}
	}
	return hi, chosen
}

func ceilingBytes(n float64) float64 { return n * (max(0, 24-math.Log2(max(n, 1))) + 4) / 8 }

func main() {
	flag.Parse()
	f := newFleet()
	fmt.Printf("%s%s, %d counters, by %d, k %d, novel %g, worn %v: tau %d\n", f.Spec.Shape, *data, *counters, *counter, *k, *novel, *worn, f.tau)
	if *design == "filter" {
		f.filters()
	} else {
		f.tokens()
	}
}
