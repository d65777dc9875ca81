package coordinator

// Every fleet has the counters of errors, but producers from before those do not name them. An answer
// with every counter would then always warn that two were never counted. Without the warning their zeros
// would mislead, so it leaves them out, unless the asker has named one or some branch counts it.

import (
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// readNeeded reads the counter that an answer with every counter must have, though it be unused.
func (n *Node) readNeeded(query *httpapi.Query) string {
	name := query.Text("also")
	if query.Has("also") {
		n.findCounter(query, "also", name)
	}
	return name
}

// unusedCounters returns those to leave out of an answer that is made of some lookups.
func unusedCounters(named string, lookups ...answer.Lookup) (unused []string) {
	for _, counter := range item.ErrorCounters() {
		leftOut, used := false, counter == named
		for _, found := range lookups {
			if found.ItemAnswer == nil {
				continue
			}
			never, busy := found.PartlyCounted[counter].Never, 0
			for _, s := range found.Named {
				if s.SinceSeq < s.Seq {
					busy++
				}
			}
			leftOut, used = leftOut || never > 0, used || never < busy || found.Lower[counter] > 0
		}
		if leftOut && !used {
			unused = append(unused, counter)
		}
	}
	return unused
}

// leaveOut takes a counter out of a coverage and of some counts.
func leaveOut(counter string, coverage *client.Coverage, counts ...map[string]client.Count) {
	delete(coverage.PartlyCounted, counter)
	for _, count := range counts {
		delete(count, counter)
	}
}

func leaveOutOfGroup(counter string, g *client.Group) {
	delete(g.Counters, counter)
	g.PartlyCounted = slices.DeleteFunc(g.PartlyCounted, func(name string) bool { return name == counter })
}
