package check

import (
	"cmp"
	"slices"
)

// A coordinatorOf says which of a question's two coordinators a promise is held against.
type coordinatorOf func(*Exchange) int

// asked returns the coordinator that the client chose, and answerer the one that made the answer.
func (x *Exchange) asked() int    { return *cmp.Or(x.Via, &x.Coordinator) }
func (x *Exchange) answerer() int { return x.Coordinator }

// sides returns both, if they ever differ. A client knows only whom it asked, so forwarding excuses nothing.
func (j *judge) sides() []coordinatorOf {
	if slices.ContainsFunc(j.Exchanges, func(x *Exchange) bool { return x.Via != nil }) {
		return []coordinatorOf{(*Exchange).answerer, (*Exchange).asked}
	}
	return []coordinatorOf{(*Exchange).answerer}
}
