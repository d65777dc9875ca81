package store

// Origins. A producer that goes back with the disk can make new batches that equal the lost ones,
// and digests cannot tell those from a replay. But a batch is new only once. So the store logs
// which run took which numbers as new, and a claim has the newest such record. If two runs have
// each taken a number as new, they have two batches, and one of them is lost.

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/repair"
	"github.com/fernway/treetop/internal/store/coding"
)

const (
	// originsShared is divided among the producers, each of which keeps fewestOrigins at the least.
	originsShared, fewestOrigins = 4096, 16
	// mostClaimedOrigins is how many producers a store may have for its claims to have origins.
	// Those of more could crowd the digests out of a mark.
	mostClaimedOrigins = 512
	// laterCounters is how many counters come before the origin in a claim's Later.
	laterCounters = item.MaxCounters - leadingCounters
)

// An origin is a run that took a producer's batch From as new and not empty. The run's later batches
// of that producer, up to To, are new too or are retries of new ones: a replay follows a skip, which ends the origin.
type origin struct {
	// Run is the upper half of the run's id.
	Run  uint32 `json:"run"`
	From uint64 `json:"from"`
	// To is 0 while it is the producer's last batch.
	To uint64 `json:"to,omitempty"`
}

func (l *manifest) originRun() uint32 { return uint32(l.Runs.last() >> 32) }

// hasOpenOrigin reports whether the producer's last batch has an origin.
func (p progress) hasOpenOrigin() bool {
	return len(p.Origins) > 0 && p.Origins[len(p.Origins)-1].To == 0
}

func (p progress) endOf(o origin) uint64 {
	if o.To == 0 {
		return p.Batch
	}
	return o.To
}

// noteOrigin follows each batch that is planned. It logs at most one event for a producer in a run.
func (g *group) noteOrigin(o repair.Offer) {
	if o.New && !o.Empty && o.Producer != "" && !g.manifest.Producers[o.Producer].hasOpenOrigin() {
		g.addEvent(event{Origin: o.Producer})
	}
}

// openOrigin records that the present run has taken the producer's last batch as new.
func (l *manifest) openOrigin(producer string) {
	l.addOrigin(producer, origin{Run: l.originRun(), From: l.Producers[producer].Batch})
}

func (l *manifest) addOrigin(producer string, o origin) {
	p := l.Producers[producer]
	most := max(fewestOrigins, originsShared/(1+len(l.Producers)))
	p.Origins = append(slices.Clip(p.Origins[max(len(p.Origins)+1-most, 0):]), o)
	l.Producers[producer] = p
}

// closeOrigin is for a skip that starts no run, because it passes for a mistake.
func (l *manifest) closeOrigin(producer string) {
	if p := l.Producers[producer]; p.hasOpenOrigin() {
		p.Origins = p.closedOrigins()
		l.Producers[producer] = p
	}
}

func (p progress) closedOrigins() []origin {
	closed := slices.Clone(p.Origins)
	closed[len(closed)-1].To = p.Batch
	return closed
}

// nextOrigins returns the producer's origins after its next batch, which a run takes.
func (p progress) nextOrigins(run uint32) []origin {
	if p.hasOpenOrigin() && p.Origins[len(p.Origins)-1].Run != run {
		return p.closedOrigins()
	}
	return p.Origins
}

// withExtras adds the producer's newest origin, or a zero one, and then any hindsight to a claim's Later, which has each counter of p.Later.
func (p progress) withExtras(later []byte) []byte {
	var o origin
	if n := len(p.Origins); n > 0 {
		o = p.Origins[n-1]
		o.To = p.endOf(o)
	}
	later = append(later, make([]byte, laterCounters-len(p.Later))...)
	later = binary.LittleEndian.AppendUint32(later, o.Run)
	later = binary.AppendUvarint(binary.AppendUvarint(later, o.From), p.Batch-o.To)
	if p.Hindsight.Batch > 0 {
		later = binary.AppendUvarint(binary.AppendUvarint(later, p.Hindsight.Batch), uint64(p.Hindsight.Back))
	}
	return later
}

// extrasOf returns the origin and the hindsight in a claim. Each is zero if it has none.
func extrasOf(c lineage.Claim) (o origin, r hindsight) {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
	d := coding.Decoder{Rest: raw}
	for range laterCounters {
		if d.Uvarint() > 0 {
			d.Take(4)
		}
	}
	run, from, to := d.Take(4), d.Uvarint(), c.Batch-d.Uvarint()
	if d.Bad {
		return o, r
	} else if len(d.Rest) > 0 {
		r = hindsight{d.Uvarint(), int64(d.Uvarint())}
	}
	return origin{binary.LittleEndian.Uint32(run), from, to}, r
}

// retakes reports whether another run than a claim's has taken one of its new numbers as new.
func (p progress) retakes(c lineage.Claim) bool {
	claimed, _ := extrasOf(c)
	return slices.ContainsFunc(p.Origins, func(o origin) bool {
		return o.Run != claimed.Run && o.From <= claimed.To && claimed.From <= p.endOf(o)
	})
}

// inheritOrigins gives a producer the origins of the claims that its replay has just borne out, so that its own claims pass them on.
func (l *manifest) inheritOrigins(producer string) {
	for _, c := range l.Due[producer] {
		if o, _ := extrasOf(c); o.To > 0 && c.Batch == l.Producers[producer].Batch && l.BearsOut(producer, c) {
			l.closeOrigin(producer)
			l.addOrigin(producer, o)
		}
	}
}
