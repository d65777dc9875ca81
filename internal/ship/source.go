package ship

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// A cache can write each request to several logs. Only the branch sees the shippers of them all, so
// each batch tells it which kind of log it is from (store/sources.go). If the branch refuses one for a
// rival, a follower keeps it and waits for --apart-from. A spool's shipper puts a gap in its place.

// source returns nil if the shipper adds only to counters of the fleet's own, which no spool has.
func (r *replay) source(number uint64) *client.LogSource {
	if !slices.ContainsFunc(r.Rules.Counters, accesslog.IsMeasure) {
		return nil
	}
	return &client.LogSource{
		Name: r.Name, Spool: r.isOfSpool(number), Live: !r.Once, SkipsImport: &r.state.Position.SkipsImport,
		ImportBytes: r.state.Position.ImportBytes, ApartFrom: r.ApartFrom, NeedsApart: r.state.NeedsApart,
	}
}

func (r *replay) isOfSpool(number uint64) bool {
	return spool.Is(r.Log) && r.state.Position.Followed == nil && r.state.Base+number > r.state.LastFollowed
}

// yield returns the gap that takes the place of a batch which a rival may have counted, or why the shipper cannot go on.
func (r *replay) yield(number uint64, refused label, rival string) (*client.Batch, error) {
	reason := "the same requests may have been counted from the followed log " + rival
	if rival == window.ImportRival {
		reason = repeatsImport
	} else if !r.isOfSpool(number) {
		advice := ""
		if !r.Once {
			advice = fmt.Sprintf(": then stop this shipper, and run 'treetop retire-feed %s'", r.Name)
		}
		return nil, needsFlag{fmt.Errorf("give --apart-from %s if that shipper's log has none of this one's requests. "+
			"If it has, they would count twice%s", rival, advice)}
	}
	r.gapsFound.Inc()
	r.warn("lines may be missing, so the answers that they could change are incomplete", "why", reason)
	gap := client.NewLogBatch(0, r.branch.Counters[0])
	gap.AddGap(timeOf(refused.Earliest), timeOf(refused.Latest), reason)
	return gap, nil
}
