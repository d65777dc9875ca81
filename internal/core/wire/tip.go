package wire

import (
	"encoding/base64"

	"github.com/fernway/treetop/internal/core/lineage"
)

// NewTip returns the message for a tip. It leaves out Held, which only coordinators keep.
func NewTip(t lineage.Tip) *Tip {
	m := &Tip{Run: t.Run, Seq: t.Seq, Digest: t.Digest, Claims: make(map[string]*Claim, len(t.Claims))}
	for _, p := range t.Past {
		m.Past = append(m.Past, &Point{Run: p.Run, Seq: p.Seq})
	}
	for _, l := range t.Losses {
		m.Losses = append(m.Losses, &Loss{From: l.From, Found: l.Found})
	}
	for producer, c := range t.Claims {
		later, _ := base64.RawStdEncoding.DecodeString(c.Later) // what is malformed claims nothing
		m.Claims[producer] = &Claim{Batch: c.Batch, After: c.After, Sum: c.Sum, Later: later}
	}
	return m
}

// Lineage returns the tip that m stands for.
func (m *Tip) Lineage() lineage.Tip {
	t := lineage.Tip{Point: lineage.Point{Run: m.GetRun(), Seq: m.GetSeq()}, Digest: m.GetDigest()}
	for _, p := range m.GetPast() {
		t.Past = append(t.Past, lineage.Point{Run: p.GetRun(), Seq: p.GetSeq()})
	}
	for _, l := range m.GetLosses() {
		t.Losses = append(t.Losses, lineage.Loss{From: l.GetFrom(), Found: l.GetFound()})
	}
	if len(m.GetClaims()) > 0 {
		t.Claims = make(map[string]lineage.Claim, len(m.Claims))
	}
	for producer, c := range m.GetClaims() {
		later := c.GetLater()[:min(len(c.GetLater()), lineage.MaxLaterBytes)]
		t.Claims[producer] = lineage.Claim{
			Batch: c.GetBatch(), After: c.GetAfter(), Sum: c.GetSum(), Later: base64.RawStdEncoding.EncodeToString(later),
		}
	}
	return t
}
