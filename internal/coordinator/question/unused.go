package question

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
func (svc *Service) readNeeded(query *httpapi.Query) string {
	name := query.Text("also")
	if query.Has("also") {
		svc.findCounter(query, "also", name)
	}
	return name
}

// A use says of one counter whether some branch has left it out, and whether some branch has counted it.
type use struct{ leftOut, used bool }

// usesOf returns what a lookup shows of each of item.ErrorCounters.
func usesOf(found answer.Lookup) map[string]use {
	uses, busy := map[string]use{}, 0
	for _, s := range found.Named {
		if s.SinceSeq < s.Seq {
			busy++
		}
	}
	for _, counter := range item.ErrorCounters() {
		never := found.PartlyCounted[counter].Never
		uses[counter] = use{never > 0, never < busy || found.Lower[counter] > 0}
	}
	return uses
}

// unusedCounters returns those to leave out of an answer that is made of some lookups.
func unusedCounters(named string, lookups ...map[string]use) (unused []string) {
	for _, counter := range item.ErrorCounters() {
		leftOut, used := false, counter == named
		for _, uses := range lookups {
			leftOut, used = leftOut || uses[counter].leftOut, used || uses[counter].used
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
