package outline

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// BenchmarkBound composes an hour of one branch from twelve outlines of the full size. A question does so for each branch that is missing.
func BenchmarkBound(b *testing.B) {
	const steps = 12
	dice, dirs := rand.New(rand.NewPCG(1, 1)), item.Directories{""}
	for i := range 2000 {
		dirs = append(dirs, fmt.Sprintf("/%d/", i%5), fmt.Sprintf("/%d/%d/", i%5, i%80), fmt.Sprintf("/%d/%d/w%d/", i%5, i%80, i))
	}
	dirs = slices.Compact(slices.Sorted(slices.Values(dirs)))
	files := map[string][]byte{}
	shelf := NewShelf(func(name string) []byte { return files[name] })
	shelf.SetRoom(1 << 30)
	head := proof.Source{Branch: "b", Snapshot: proof.Snapshot{Epoch: 1, Seq: steps}}
	r := &Record{History: proof.History{Head: head, Edges: item.Edges{{Time: 300}}}}
	for step := range uint64(steps) {
		o := &proof.Outline{Directories: dirs, Bits: item.FingerprintBits}
		for dir := range dirs {
			threshold := item.Level(10 + dice.IntN(20))
			for i := range 2 {
				o.Ceilings = append(o.Ceilings, proof.NewCeiling(item.Fingerprint(dir*8000+i), threshold+item.Level(1+dice.IntN(8))))
			}
			o.Thresholds, o.Small, o.Ends = append(o.Thresholds, threshold), append(o.Small, threshold+12), append(o.Ends, uint16(len(o.Ceilings)))
		}
		reply := &report.Reply{Source: head, Outline: o}
		reply.Snapshot.SinceSeq, reply.Snapshot.Seq = step, step+1
		var file bytes.Buffer
		stored, write := shelf.Put(reply, uint8(step), 1)
		if err := write(&file); err != nil {
			b.Fatal(err)
		}
		r, files[stored.File("b")] = r.With(stored), file.Bytes()
	}
	for name, s := range map[string]item.Selection{"all": {}, "prefix": {Prefix: "/1/"}, "depth=2": {Depth: 2}, "depth=4": {Depth: 4}} {
		s.Since = 300
		q := &proof.Question{Selection: s, Branches: []string{"b"}, Bits: item.FingerprintBits}
		for _, first := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/first=%t", name, first), func(b *testing.B) {
				for b.Loop() {
					if first {
						clear(shelf.recent)
					}
					if r.Bound(q, 0, Known{Shelf: shelf}) == nil {
						b.Fatal("it is unbounded")
					}
				}
			})
		}
	}
}
