package proof

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/item"
)

// Nothing sets memory aside for a verdict, and in an outage many are made at once.
func TestAnOutageTakesNoMemoryForEachCeiling(t *testing.T) {
	const branches, each = 100, 10_000
	q, all := &Question{Bits: item.FingerprintBits, Start: time.Unix(1, 0)}, []*Bounds{}
	for b := range branches {
		ceilings := make([]Ceiling, each)
		for i := range ceilings {
			ceilings[i] = NewCeiling(item.Fingerprint(i*branches+b), 1)
		}
		ceilings[0] += 100
		q.Branches = append(q.Branches, fmt.Sprint(b))
		all = append(all, &Bounds{Source: Source{Branch: q.Branches[b]}, Names: NoNames, Cover: Cover{Ceilings: PackCeilings(ceilings)}, Singles: PackCeilings(ceilings), Bits: q.Bits})
	}
	sum := Add(q, NewNames([]item.ID{{Lo: 1}, {Lo: 2}}), all)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sum.Judge(1, Evidence{Key: func(item.ID) string { return "" }})
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 4*branches*each {
		t.Errorf("the verdict took %d bytes, which is more than the ceilings do", bytes)
	}
}
