package ship

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/accesslog"
	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/window"
)

// A cache with a spool writes each request there, and to its own log too. Only the branch sees the shippers
// of both, so each batch tells it which kind of log it is from (store/sources.go). If the branch refuses one
// for a rival, a follower stops and keeps the batch. The spool's shipper puts a gap in its place, and goes on.

// source returns nil if the shipper adds only to counters of the fleet's own, which no spool has.
func (r *replay) source(number uint64) *client.LogSource {
	if !slices.ContainsFunc(r.Rules.Counters, accesslog.IsMeasure) {
		return nil
	}
	return &client.LogSource{Name: r.Name, Spool: r.isOfSpool(number), Live: !r.Once, ApartFrom: r.ApartFrom, SkipsImport: &r.state.Position.SkipsImport}
}

func (r *replay) isOfSpool(number uint64) bool {
	return spool.Is(r.Log) && r.state.Position.Followed == nil && r.state.Base+number > r.state.LastFollowed
}

// yield returns the gap that takes the place of a batch which a rival may have counted, or why the shipper must stop.
func (r *replay) yield(number uint64, refused label, rival string) (*client.Batch, error) {
	reason := "the same requests may have been counted from the followed log " + rival
	if rival == window.ImportRival {
		reason = repeatsImport
	} else if !r.isOfSpool(number) {
		advice := "ship it no more"
		if !r.Once {
			advice += fmt.Sprintf(", and run 'treetop retire-feed %s'", r.Name)
		}
		return nil, refusal{fmt.Errorf("the spool of %q may have this log's requests, which would count twice. If it has none of them, give --apart-from %s. Otherwise %s",
			rival, rival, advice)}
	}
	r.gapsFound.Inc()
	r.warn("lines may be missing, so the answers that they could change are incomplete", "why", reason)
	gap := client.NewLogBatch(0, r.branch.Counters[0])
	gap.AddGap(timeOf(refused.Earliest), timeOf(refused.Latest), reason)
	return gap, nil
}
