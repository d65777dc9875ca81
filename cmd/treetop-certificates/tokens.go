package main

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// holders is how many tokens a cell has. Keys of the last lag seconds have not been registered.
	holders, lag = 12, 5
	// The table takes at most a quarter of a coordinator's memory, at four bits a cell.
	mostCellBits = 31
)

// A table counts the tokens that each cell has given out. No count ever falls.
type table struct {
	shift  int
	counts []uint8
}

// grant registers a branch's keys, and returns the cells that it may keep quiet about, and the bytes of its claims.
func (t *table) grant(entries []entry) (granted []uint32, bytes int) {
	cells := make([]uint32, len(entries))
	for i, e := range entries {
		cells[i] = uint32(e.id >> t.shift)
	}
	slices.Sort(cells)
	cells = slices.Compact(cells)
	bytes = len(wire.PackFunc(len(cells), func(i int) wire.Pair { return wire.Pair{At: cells[i]} })) - len(cells)/8
	return slices.DeleteFunc(cells, func(cell uint32) bool {
		full := t.counts[cell] == holders
		if !full {
			t.counts[cell]++
		}
		return full
	}), bytes
}

func (f *fleet) tokens() {
	n, keys := len(f.Branches), 0
	for _, h := range f.histograms {
		keys += h.Above(0)
	}
	// The table is sized for the keys that the fleet has when it is made.
	width := min(bits.Len(uint(keys)), mostCellBits)
	t := table{64 - width, make([]uint8, 1<<width)}
	for b := range n {
		for _, e := range f.novelties(b, 2, worn.Seconds()) {
			t.counts[e.id>>t.shift] = min(holders, t.counts[e.id>>t.shift]+1)
		}
	}
	rare, common := make([]item.Histogram, n), make([]item.Histogram, n)
	var registering, stream []int
	refused := 0
	for b := range n {
		entries := f.novelties(b, 1, f.Spec.Age.Seconds())
		for _, u := range f.AppendLoad(nil, b) {
			entries = append(entries, entry{mix(uint64(u.Item)), u.Values[*counter]})
		}
		granted, bytes := t.grant(entries)
		old := len(entries)
		entries = append(entries, f.novelties(b, 3, lag)...)
		for i := range uint64(lag) {
			for _, u := range f.AppendBatch(nil, b, f.Branches[b].LoadBatches+1+i) {
				entries = append(entries, entry{mix(uint64(u.Item)), u.Values[*counter]})
			}
		}
		fresh := 0
		for i, e := range entries {
			if _, has := slices.BinarySearch(granted, uint32(e.id>>t.shift)); has {
				rare[b][item.LevelOf(e.value)]++
				continue
			}
			common[b][item.LevelOf(e.value)]++
			if i < old {
				refused++
			} else {
				fresh++
			}
		}
		if f.rates[b] <= 17500 {
			registering, stream = append(registering, bytes), append(stream, fresh*(width+2-bits.Len(uint(fresh)))/8/lag)
		}
	}
	// The room is divided between the tokens' lift and ordinary thresholds in whichever way is quickest.
	best, fleetBytes, bestLift := 1e9, 0.0, uint64(0)
	for _, part := range []float64{0, 0.1, 0.25, 0.5, 0.75, 1} {
		room := *alpha * float64(f.tau)
		lift, options := uint64(part*room/holders), make([][]option, n)
		for b := range n {
			for l := range item.Level(item.Levels - 32) {
				count := float64(common[b].Above(l) + rare[b].Above(item.LevelOf(l.Ceiling()+lift+1)-1))
				options[b] = append(options[b], option{ceilingBytes(count), float64(l.Ceiling()), count})
			}
		}
		if seconds, chosen := f.shortest(options, room-float64(holders*lift)); seconds < best {
			best, fleetBytes, bestLift = seconds, 0, lift
			for b, i := range chosen {
				fleetBytes += options[b][i].bytes
			}
		}
	}
	p90 := func(all []int) int { return slices.Sorted(slices.Values(all))[len(all)*9/10] }
	fmt.Printf("  tokens: %.1f KB, fleet %.0f MB, lift %d; refused %.1f%%; registering %d KB and %d B/s (p90); table %d MB\n",
		16*best, fleetBytes/1e6, bestLift, 100*float64(refused)/float64(keys), p90(registering)/1000, p90(stream), len(t.counts)>>21)
}
