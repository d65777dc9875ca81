package ship

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/accesslog"
	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/window"
)

// A cache can write each request to several logs. Only the branch sees the shippers of them all, so
// each batch tells it which kind of log it is from (store/sources.go). The branch may refuse it:
//
//	this log  the rival  the shipper
//	followed  followed   keeps the batch, and waits for --apart-from (needsFlag)
//	followed  a spool    keeps the batch, and stops: the spool has its cache's requests
//	a spool   followed   puts a gap in the batch's place, and goes on

// source returns nil if the shipper adds only to counters of the fleet's own, which no spool has.
func (r *replay) source(number uint64) *client.LogSource {
	if !slices.ContainsFunc(r.Rules.Counters, accesslog.IsMeasure) {
		return nil
	}
	return &client.LogSource{
		Name: r.Name, Spool: r.isOfSpool(number), Live: !r.Once, SkipsImport: &r.state.Position.SkipsImport,
		ApartFrom: r.ApartFrom, NeedsApart: r.state.NeedsApart,
	}
}

func (r *replay) isOfSpool(number uint64) bool {
	return spool.Is(r.Log) && r.state.Position.Followed == nil && r.state.Base+number > r.state.LastFollowed
}

// yield returns the gap that takes the place of a batch which a rival may have counted, or why the shipper cannot go on.
func (r *replay) yield(number uint64, refused label, why *client.Problem) (*client.Batch, error) {
	rival := why.Rival
	if why.BothFollowed {
		advice := ""
		if !r.Once {
			advice = fmt.Sprintf(": then stop this shipper, and run 'treetop retire-feed %s'", r.Name)
		}
		return nil, needsFlag{fmt.Errorf("give --apart-from %s if that shipper's log has none of this one's requests. "+
			"If it has, they would count twice%s", rival, advice)}
	}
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
