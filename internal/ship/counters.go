package ship

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/fernway/treetop/client"
)

var errFewerCounters = errors.New("the branch no longer has some of the counters")

// use sets the parser for new batches. Its rules are saved in the outbox with the first such batch.
func (s *shipper) use(p *parser) {
	l := s.outbox
	if !slices.ContainsFunc(l.Rules, p.equal) {
		l.Rules = append(l.Rules, p.Rules)
	}
	s.parser, s.rules = p, uint32(slices.IndexFunc(l.Rules, p.equal))
}

// fitCounters asks which of the Optional counters the branch has now, and makes new batches name those. A branch
// changes its counters only when it starts.
func (s *shipper) fitCounters(ctx context.Context) (changed bool, _ error) {
	if !s.Optional {
		return false, nil
	}
	p, err := s.parserWithout(ctx, s.Rules, nil)
	if err != nil {
		return false, err
	}
	if p == nil || p.equal(s.parser.Rules) {
		return false, nil
	}
	s.Logger.Info("adding to the counters that the branch has", "counters", p.Counters)
	s.use(p)
	return true, nil
}

// parserFor compiles earlier rules, less the counters that the fleet has dropped since.
func (s *shipper) parserFor(ctx context.Context, rules Rules) (*parser, error) {
	return s.parserWithout(ctx, rules, s.parser.Counters)
}

// parserWithout compiles rules without the counters that the branch lacks, or returns nil if that leaves none.
// It does not ask about those that are known.
func (s *shipper) parserWithout(ctx context.Context, rules Rules, known []string) (*parser, error) {
	var kept []string
	var branch *client.Namesakes
	for _, counter := range rules.Counters {
		if !slices.Contains(known, counter) && branch == nil {
			found, err := s.Client.Namesakes(ctx, s.Name)
			if err != nil {
				return nil, err
			}
			branch = &found
		}
		switch {
		case slices.Contains(known, counter), slices.Contains(branch.Counters, counter):
		case branch.Counters != nil:
			continue
		default:
			// A branch of an earlier build does not list them. The empty batch under the bare name changes nothing, but has its counters checked.
			_, err := s.Client.Deliver(ctx, client.Delivery{Producer: s.Name, Number: 1, Batch: client.NewBatch(counter), Retrying: s.failed})
			if p, ok := errors.AsType[*client.Problem](err); ok && p.Status == http.StatusBadRequest {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		kept = append(kept, counter)
	}
	if kept == nil {
		return nil, nil
	}
	rules.Counters = kept
	return rules.compile()
}
