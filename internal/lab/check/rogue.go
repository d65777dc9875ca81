package check

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/rogue"
)

// lieChance is the part of the rogue's replies that are changed. With many more it would seldom reach a later round.
const lieChance = 0.15

// takeOver puts a relay between the branch and its coordinators that changes its
// replies at random, until over is closed. The caller holds busy.
func (s *site) takeOver(ctx context.Context, over <-chan struct{}) {
	var coordinators []string
	for _, c := range s.fleet.Coordinators {
		coordinators = append(coordinators, c.Addr)
	}
	link, err := s.fleet.Emulator.Add(s.Link.Shape(), coordinators)
	s.must(err)
	if err != nil {
		return
	}
	mutator := rogue.NewMutator(s.Fleet.Seed, lieChance)
	relay, err := rogue.Start(rogue.Config{
		BranchIdentity: s.Identity, CoordinatorIdentity: filepath.Join(filepath.Dir(s.Identity), "coordinator.pem"),
		Coordinators: link.Addrs(), Tamper: mutator.Tamper,
	})
	s.must(err)
	if err != nil {
		return
	}
	defer relay.Close()

	// The branch goes on dialling its own link too, in vain.
	s.kill(ctx)
	s.Link.Cut(true, true)
	s.start(ctx, s.ownDisk(), "--coordinator="+strings.Join(relay.Addrs(), ","))
	for rng := s.random("rogue", 0); ; {
		select {
		case <-over:
			s.Logger.Info("the rogue has stopped", "fields_changed", len(mutator.Changed()))
			return
		case <-time.After(time.Second):
		}
		// A rogue that has put itself in debt, or given a bad hello, is no longer asked anything.
		limited, cancel := context.WithTimeout(ctx, time.Second)
		s.call(limited, http.MethodPost, oneOf(rng, s.fleet.CoordinatorURLs...)+"/v1/branches/"+s.Name+"/accept-loss", "application/json", "")
		cancel()
		if rng.IntN(5) == 0 {
			relay.Reconnect()
		}
	}
}

// refusedByRogue reports whether a question was about the rogue alone, and was refused. It may say that it keeps no such window.
func (j *judge) refusedByRogue(x *Exchange) bool {
	return strings.HasSuffix(x.Failure, "(HTTP 400)") && j.aboutRogueAlone(x)
}

func (j *judge) aboutRogueAlone(x *Exchange) bool {
	alone := func(shift int) bool {
		return slices.Equal(selected(j.Branches, x.Question.Where, shift), []string{j.Rogue})
	}
	return alone(0) || alone(1)
}

// taintedFigures judges a list that counts the rogue. It may add any amount to any
// item, but may take nothing away: every upper bound, and so every exact total,
// must be at least what the honest branches have.
func (j *judge) taintedFigures(x *Exchange, spans []span, unbounded bool) []finding {
	totals := j.items(x.Question, spans, slices.Index(counters[:], x.Question.By))
	uppers := map[string]*client.Count{}
	for _, it := range x.Answer.Items {
		uppers[it.Key] = it.Upper
		if x.Answer.Status == client.Exact && (it.Total == nil || it.Upper == nil || *it.Total != *it.Upper) {
			return []finding{{Exact, fmt.Sprintf("%.60q has the total %s, and the upper bound %s", it.Key, show(it.Total), show(it.Upper))}}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(totals)) {
		upper, listed := uppers[key]
		if !listed {
			upper = x.Answer.UnlistedUpper
		}
		if upper != nil && (unbounded || uint64(*upper) < totals[key]) {
			return []finding{{Bounds, fmt.Sprintf("%.60q is given as at most %d, and the honest branches have %d (some branch has no snapshot: %t)", key, *upper, totals[key], unbounded)}}
		}
	}
	return []finding{{promise: Bounds}}
}
