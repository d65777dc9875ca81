package wire

import "github.com/fernway/treetop/internal/lineage"

// NewTip returns the message for a tip. It leaves out Held, which only coordinators keep.
func NewTip(t lineage.Tip) *Tip {
	m := &Tip{Run: t.Run, Seq: t.Seq, Digest: t.Digest, Claims: make(map[string]*Claim, len(t.Claims))}
	for _, p := range t.Past {
		m.Past = append(m.Past, &Point{Run: p.Run, Seq: p.Seq})
	}
	for producer, c := range t.Claims {
		m.Claims[producer] = &Claim{Batch: c.Batch, After: c.After, Sum: c.Sum}
	}
	return m
}

// Lineage returns the tip that m stands for.
func (m *Tip) Lineage() lineage.Tip {
	t := lineage.Tip{Point: lineage.Point{Run: m.GetRun(), Seq: m.GetSeq()}, Digest: m.GetDigest()}
	for _, p := range m.GetPast() {
		t.Past = append(t.Past, lineage.Point{Run: p.GetRun(), Seq: p.GetSeq()})
	}
	if len(m.GetClaims()) > 0 {
		t.Claims = make(map[string]lineage.Claim, len(m.Claims))
	}
	for producer, c := range m.GetClaims() {
		t.Claims[producer] = lineage.Claim{Batch: c.GetBatch(), After: c.GetAfter(), Sum: c.GetSum()}
	}
	return t
}
