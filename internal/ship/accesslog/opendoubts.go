package accesslog

import (
	"cmp"
	"maps"
	"slices"
)

// A sender that keeps its order sends nothing after lines that are turned away, so no later line
// could show that they were a visitor's. In a log that has settled, lines that later ones could
// clear count at once instead. Their doubts stay open, and are judged as if the lines had waited.

// OpenDoubts are the doubts about lines that have counted. They have none of the lines' text.
type OpenDoubts struct {
	// Flags is a hash of the rules that declare a layout, and Shape the usual shape, when the lines were read.
	Flags    uint32        `json:"flags"`
	Shape    uint32        `json:"shape"`
	Backlogs []openBacklog `json:"backlogs"`
}

// An openBacklog is what is saved of a backlog.
type openBacklog struct {
	Outline     uint32    `json:"outline"`
	Lines       int       `json:"lines"`
	Unusual     int       `json:"unusual,omitzero"`
	Shape       uint32    `json:"shape"`
	Contested   bool      `json:"contested,omitzero"`
	Doubted     headerSet `json:"doubted,omitzero"`
	HasOwnDoubt bool      `json:"has_own_doubt,omitzero"`
}

// Reopen has the next records judged together with some open doubts. It reports false if no line
// can clear those any more, since the layout has changed or has been declared.
func (p *Parser) Reopen(open *OpenDoubts) bool {
	p.unsettled = unsettled{}
	if open.Flags != p.layoutFlags() || open.Shape != uint32(p.Layout>>usualShape) {
		return false
	}
	p.unsettled.backlogs = map[uint32]*backlog{}
	for _, b := range open.Backlogs {
		p.unsettled.backlogs[b.Outline] = &backlog{lines: b.Lines, unusual: b.Unusual, shape: b.Shape, usualShape: open.Shape,
			contested: b.Contested, doubted: b.Doubted, hasOwnDoubt: b.HasOwnDoubt, followsClear: true}
	}
	return true
}

// SettleOrLeaveOpen is like Settle, but may let doubted records stand. It then returns their doubts,
// and the error names the flag. That is nil if only the reopened lines are doubted.
func (p *Parser) SettleOrLeaveOpen() (*OpenDoubts, error) {
	u := &p.unsettled
	if u.first() == nil || p.unseenNamed() != 0 {
		return nil, p.Settle()
	}
	open, sample := &OpenDoubts{Flags: p.layoutFlags()}, ""
	for _, outline := range slices.Sorted(maps.Keys(u.backlogs)) {
		b, most := u.backlogs[outline], mostStrays
		if outline == noOutline {
			most = mostMessages
		}
		switch {
		case !u.waitsFor(b):
		case !b.followsClear || min(b.unusual, b.lines) > most:
			u.backlogs = map[uint32]*backlog{outline: b} // a reopened one may have no sample
			return nil, p.Settle()
		default:
			open.Backlogs = append(open.Backlogs, openBacklog{outline, b.lines, b.unusual, b.shape, b.contested, b.doubted, b.hasOwnDoubt})
			open.Shape, sample = b.usualShape, cmp.Or(sample, b.sample)
		}
	}
	// A visitor can change the usual shape, as with whole URLs. Any line of the outline can still clear doubts about its headers.
	if u.hasNewShape && !slices.ContainsFunc(open.Backlogs, func(b openBacklog) bool { return b.HasOwnDoubt || b.Outline != u.newOutline }) {
		open.Shape = uint32(p.Layout >> usualShape)
	}
	p.Accept()
	if sample == "" {
		return open, nil
	}
	return open, p.reread(sample).advice()
}

func (p *Parser) layoutFlags() uint32 {
	sum := hashText(0, p.rules.Pattern)
	for _, flag := range slices.Concat(p.rules.LogFormats, p.rules.Fields) {
		sum = hashText(sum, flag)
	}
	return sum
}
