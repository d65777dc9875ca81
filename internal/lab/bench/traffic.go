package bench

import (
	"context"
	"errors"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
)

var errNotSimulated = errors.New("a simulation has no questions about traffic, which the HTTP interface puts together")

// askTraffic asks for each region's traffic in each of the phase's scopes, one question at a time.
func (s *session) askTraffic() {
	for range s.times {
		for _, scope := range s.scopes {
			q := s.inWindow(s.bench.team.View(s.by[0], scope))
			q.Wait = s.wait
			e := &exchange{class: "traffic, " + scope, question: q, due: s.bench.now(), sent: s.bench.now(), err: errNotSimulated}
			var traffic *client.Traffic
			if live, ok := s.bench.testbed.(*liveFleet); ok {
				ctx, cancel := context.WithTimeout(s.ctx, s.limit)
				traffic, e.err = live.clients[operators.Staff][0].Traffic(ctx, client.TrafficQuestion{Question: q, Group: "region"})
				cancel()
			}
			e.done = s.bench.now()
			if e.err == nil {
				e.cases = []oracle.Case{s.bench.oracle.TrafficCase(s.caseOf(e), regionsOf(s.bench.selection.sites), traffic)}
				e.answer = &client.Answer{Status: traffic.Status, Rounds: traffic.Rounds, Missing: traffic.Missing}
			}
			e.question.By = "traffic" // so that no list counts as familiar for it
			s.record(e)
			if !s.bench.sleepUntil(s.ctx, e.done.Add(s.gap)) {
				return
			}
		}
	}
}
