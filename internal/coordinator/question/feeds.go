package question

import (
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
)

// withFeedProblems returns a copy of an answer's missing branches, in which those that await lines
// also say what their shippers have complained of.
func (svc *Service) withFeedProblems(missing []client.Missing) []client.Missing {
	missing = slices.Clone(missing) // answers can share it
	for i, m := range missing {
		if m.Detail != answer.DetailAwaited {
			continue
		}
		if problems := svc.Fleet.FeedProblems(m.Branch); problems != "" {
			missing[i].Detail += ". " + problems
		}
	}
	return missing
}
