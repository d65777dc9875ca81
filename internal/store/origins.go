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
	p := l.Producers[producer]
	most := max(fewestOrigins, originsShared/(1+len(l.Producers)))
	p.Origins = append(slices.Clip(p.Origins[max(len(p.Origins)+1-most, 0):]), origin{Run: l.originRun(), From: p.Batch})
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

// withOrigin adds the producer's newest origin to a claim's Later, which has each counter of p.Later.
func (p progress) withOrigin(later []byte) []byte {
	o := p.Origins[len(p.Origins)-1]
	later = append(later, make([]byte, laterCounters-len(p.Later))...)
	later = binary.LittleEndian.AppendUint32(later, o.Run)
	return binary.AppendUvarint(binary.AppendUvarint(later, o.From), p.Batch-p.endOf(o))
}

// retakes reports whether another run than a claim's has taken one of its new numbers as new.
func (p progress) retakes(c lineage.Claim) bool {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
	d := coding.Decoder{Rest: raw}
	for range laterCounters {
		if d.Uvarint() > 0 {
			d.Take(4)
		}
	}
	run, from, to := d.Take(4), d.Uvarint(), c.Batch-d.Uvarint()
	return !d.Bad && slices.ContainsFunc(p.Origins, func(o origin) bool {
		return o.Run != binary.LittleEndian.Uint32(run) && o.From <= to && from <= p.endOf(o)
	})
}
