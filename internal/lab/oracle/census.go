package oracle

import (
	"math"
	"sync"

	"github.com/fernway/treetop/internal/lab/workload"
)

// A Census asks for the sums of all of a selection's keys, by group and by branch.
type Census struct {
	Counter   int
	Selection Selection
	// Each row of Spans has an entry for each branch.
	Spans [][]Span
}

// A Count answers one row of a Census.
type Count struct {
	// Groups leaves out the keys that are ranked by themselves.
	Groups map[string]uint64
	// Traffic has an entry for each branch.
	Traffic []uint64
}

// A census is all those that one sweep takes. It is safe for concurrent use.
type census struct {
	Oracle
	asked []Census
	// groups numbers those of each Census. The keys that are in no group are summed under "". It belongs to the sorter.
	groups []map[string]int

	mu sync.Mutex
	// These are by Census and row, and then by group or by branch.
	totals, traffic [][][]uint64
}

// A sum is one group of one Census.
type sum struct{ census, group int32 }

func (o Oracle) newCensus(asked []Census) *census {
	c := &census{Oracle: o, asked: asked, traffic: make([][][]uint64, len(asked))}
	for n, a := range asked {
		c.groups, c.totals = append(c.groups, map[string]int{}), append(c.totals, make([][]uint64, len(a.Spans)))
		for range a.Spans {
			c.traffic[n] = append(c.traffic[n], make([]uint64, len(o.Workload.Branches)))
		}
	}
	return c
}

func (c *census) sumsOf(key string) (sums []sum) {
	for n, a := range c.asked {
		if !a.Selection.Keeps(key) {
			continue
		}
		group := a.Selection.Group(key)
		if _, known := c.groups[n][group]; !known {
			c.groups[n][group] = len(c.groups[n])
		}
		sums = append(sums, sum{int32(n), int32(c.groups[n][group])})
	}
	return sums
}

// counts returns the results, once the sweep has ended.
func (c *census) counts() [][]Count {
	counts := make([][]Count, len(c.asked))
	for n := range counts {
		for row, totals := range c.totals[n] {
			count := Count{map[string]uint64{}, c.traffic[n][row]}
			for group, i := range c.groups[n] {
				if group != "" && i < len(totals) {
					count.Groups[group] = totals[i]
				}
			}
			counts[n] = append(counts[n], count)
		}
	}
	return counts
}

// A counting keeps running sums of one branch's batches, from the last backwards. It
// stops at the ends of every span: to subtract the sums at its end and to add those at its start.
type counting struct {
	*census
	stops []stop
	// sums is by Census and group.
	sums [][]uint64
	// Rows are first summed by their kinds, of which there are far fewer. met has those since the last stop.
	byKind []workload.Values
	met    []*kind
}

func (c *census) begin(branch int) *counting {
	return &counting{census: c, sums: make([][]uint64, len(c.asked)), stops: c.stopsAt(branch, len(c.asked), func(n int) [][]Span { return c.asked[n].Spans })}
}

// The stops that are left are from first to last.
func (c *counting) first() uint64 {
	if len(c.stops) == 0 {
		return math.MaxUint64
	}
	return c.stops[0].seq
}

func (c *counting) last() uint64 {
	if len(c.stops) == 0 {
		return 0
	}
	return c.stops[len(c.stops)-1].seq
}

func (c *counting) add(rows []workload.Update, kinds []*kind) {
	for i := 0; i < len(rows) && len(c.stops) > 0; i++ {
		k := kinds[i]
		if k.number >= len(c.byKind) || c.byKind[k.number] == (workload.Values{}) {
			c.byKind, c.met = reaching(c.byKind, k.number), append(c.met, k)
		}
		c.byKind[k.number].Add(rows[i].Values, 1)
	}
}

// reach makes the stops from seq on. All batches after it have been added.
func (c *counting) reach(seq uint64) {
	for len(c.stops) > 0 && c.last() >= seq {
		for _, k := range c.met {
			for _, s := range k.sums {
				if int(s.group) >= len(c.sums[s.census]) {
					c.sums[s.census] = reaching(c.sums[s.census], int(s.group))
				}
				c.sums[s.census][s.group] += c.byKind[k.number][c.asked[s.census].Counter]
			}
			c.byKind[k.number] = workload.Values{}
		}
		s := c.stops[len(c.stops)-1]
		c.met, c.stops = c.met[:0], c.stops[:len(c.stops)-1]

		c.mu.Lock()
		totals, traffic := reaching(c.totals[s.request][s.row], len(c.sums[s.request])), uint64(0)
		for group, sum := range c.sums[s.request] {
			totals[group], traffic = totals[group]-s.factor()*sum, traffic+sum
		}
		c.totals[s.request][s.row] = totals
		for _, b := range s.branches {
			c.traffic[s.request][s.row][b] -= s.sign * traffic
		}
		c.mu.Unlock()
	}
}
