package check

import "testing"

func TestForwardingExcusesNoLostBound(t *testing.T) {
	for promise, lie := range map[Promise]func(story){
		NewestReport:  func(s story) { s.Exchanges[2].Question.K = s.Exchanges[3].Question.K },
		StaysBounded:  func(s story) { s.Exchanges[0].Question.K = 100; delete(s.Exchanges[3].Answer.Snapshots, "b0") },
		WindowBounded: func(s story) { since(s.Exchanges[3], at(10)); delete(s.Exchanges[3].Answer.Snapshots, "b0") },
	} {
		for _, forwarded := range []bool{true, false} {
			s := newStory()
			lie(s)
			// Another coordinator gives the incomplete answers. It has never counted the missing branch.
			s.Coordinators = 2
			for _, x := range s.Exchanges[3:] {
				x.Coordinator = 1
				if forwarded {
					x.Via = new(0)
				}
			}
			if broken := Judge(s.Record).Broken()[promise] > 0; broken != forwarded {
				t.Errorf("%s: forwarded=%t, broken=%t", promise, forwarded, broken)
			}
		}
	}
}
