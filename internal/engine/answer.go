package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/topk"
	"github.com/fernway/treetop/internal/wire"
)

// answer words a finished inquiry for one of the questions that it serves,
// which may have a smaller k.
func (in *inquiry) answer(q Question, counter string, arrived time.Time) *client.Answer {
	result := in.result.Top(q.K)
	a := &client.Answer{
		Status: client.Incomplete, By: counter, K: q.K, Rounds: len(in.explain.Rounds),
		Items: make([]client.Item, len(result.Rows)), Snapshots: make(map[string]client.Snapshot, len(result.Reports)),
		Since: moment(in.selection.Since), Until: moment(in.selection.Until),
		Branches: len(in.roster.Members), RosterVersion: in.roster.Version, AgeSeconds: max(0, arrived.Sub(in.start).Seconds()),
	}
	upper := func(bound uint64) *client.Count {
		if result.Unbounded {
			return nil
		}
		return new(client.Count(bound))
	}
	a.UnlistedUpper = upper(result.Rest)
	if result.Exact {
		a.Status = client.Exact
	}
	for i, row := range result.Rows {
		a.Items[i] = client.Item{Rank: i + 1, Key: row.Key, Lower: client.Count(row.Lower), Upper: upper(row.Upper), Certain: result.Certain(row)}
		if result.Exact {
			a.Items[i].Total = new(client.Count(row.Lower))
		}
	}
	for b, report := range result.Reports {
		if report != nil {
			a.Snapshots[in.roster.Members[b].Name] = in.name(report.Snapshot)
			a.AllTraffic += report.Total
		}
	}
	a.Missing = in.missing(a.Snapshots)
	a.UncountedEstimate, a.WaitNeededSeconds = in.uncounted(a.AllTraffic), math.Ceil(in.waitNeeded)
	if q.Explain {
		a.Explain = new(in.explain)
	}
	return a
}

// uncounted guesses what share of all traffic the missing branches have had
// since their snapshots, supposing that each has grown like the others. One
// without a snapshot or a total is taken to be of the mean size.
func (in *inquiry) uncounted(counted float64) *float64 {
	var unseen, unknown float64
	for b, report := range in.result.Reports {
		if report == nil {
			unknown++
		} else if in.absences[b] != nil {
			size := cmp.Or(report.Total, counted/float64(len(in.result.Reports)))
			unseen += size * in.growth * max(0, in.start.Sub(time.UnixMilli(report.Snapshot.TakenAtMillis)).Seconds())
		}
	}
	if in.result.Exact || counted == 0 {
		return nil
	}
	unseen += counted * unknown / (float64(len(in.result.Reports)) - unknown)
	return new(unseen / (counted + unseen))
}

// name returns a snapshot as answers name it.
func (in *inquiry) name(s topk.Snapshot) client.Snapshot {
	named := client.Snapshot{Epoch: wire.FormatEpoch(s.Epoch), Seq: s.Seq, TakenAt: time.UnixMilli(s.TakenAtMillis).UTC()}
	if in.selection.Windowed() || s.SinceSeq > 0 {
		named.SinceSeq = &s.SinceSeq
	}
	return named
}

// missing lists the absent branches, given the snapshots that the answer names.
func (in *inquiry) missing(snapshots map[string]client.Snapshot) []client.Missing {
	missing := []client.Missing{}
	for b, absence := range in.absences {
		if absence == nil {
			continue
		}
		member := in.roster.Members[b]
		m := client.Missing{Branch: member.Name, Reason: absence.Reason, Violation: absence.Violation, Detail: absence.Detail}
		if !member.LastContact.IsZero() {
			m.LastContact = new(member.LastContact.UTC())
		}
		if s, named := snapshots[member.Name]; named {
			m.SnapshotAgeSeconds = new(max(0, time.Since(s.TakenAt).Seconds()))
		}
		missing = append(missing, m)
	}
	return missing
}

// moment returns the end of a window, or nil for an open end.
func moment(unix int64) *time.Time {
	if unix == 0 {
		return nil
	}
	return new(time.Unix(unix, 0).UTC())
}
