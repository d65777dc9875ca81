package plan

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// OutlineAsks has an ask of each size for the outlines of closed windows. Its directories cost about half as much on
// the way down as one outline does on the way up. So branches keep them, and they are seldom chosen anew. It is safe for concurrent use.
type OutlineAsks struct {
	chosen time.Time
	keys   int
	ofSize func(bytes int) *report.OutlineAsk
}

// For returns the asks to use at some time: the same, unless they have had their life or the catalogue has twice the keys.
func (a OutlineAsks) For(c *Catalogue, now time.Time, life time.Duration) OutlineAsks {
	if a.ofSize != nil && now.Sub(a.chosen).Abs() < life && c.Len() <= 2*a.keys {
		return a
	}
	var mu sync.Mutex
	var widest []directory
	asks := map[int]*report.OutlineAsk{}
	return OutlineAsks{now, c.Len(), func(bytes int) *report.OutlineAsk {
		mu.Lock()
		defer mu.Unlock()
		if c != nil {
			widest, c = c.directories(), nil
		}
		if asks[bytes] == nil {
			asks[bytes] = newOutlineAsk(widest, bytes)
		}
		return asks[bytes]
	}}
}

// An Outlining fetches an outline of one window from each of some branches, in one round.
type Outlining struct {
	rounds
	asks  OutlineAsks
	sizes []int
	kept  []uint64
}

// NewOutlining returns a job that asks each branch for so many bytes. Kept has the number of the directories that each is thought to have, or 0.
func NewOutlining(fleet Fleet, branches []Branch, asks OutlineAsks, sizes []int, kept []uint64) *Outlining {
	return &Outlining{newRounds(fleet, branches), asks, sizes, kept}
}

// Next implements Job.
func (o *Outlining) Next() *Round {
	return o.follow(func() *Round {
		return o.askAll("outlines", func(b int, _ *member) *Read {
			ask := o.asks.ofSize(o.sizes[b])
			read := newRead(&wire.Ask{}, 0, float64(ask.Up))
			read.AskForKeptOutline(ask, o.kept[b])
			read.Down += float64(len(read.Ask.Outline.Directories))
			return read
		})
	})
}

// Outline returns the reply that has a branch's outline and the number of its directories, or nil.
func (o *Outlining) Outline(b int) (_ *report.Reply, directories uint64) {
	if said := o.members[b].said; said != nil && said.Outline != nil {
		return said, o.asks.ofSize(o.sizes[b]).Number
	}
	return nil, 0
}
