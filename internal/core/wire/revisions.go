package wire

import "github.com/fernway/treetop/internal/core/window"

// SetRevisions gives the coverage the number of a branch's last revision, and those that the coordinator lacks.
func (c *Coverage) SetRevisions(last uint64, news window.Revisions) {
	if last > window.FirstRevision { // the usual number costs no bytes
		c.Revision = last
	}
	for _, r := range news {
		c.Revisions = append(c.Revisions, &Revision{Number: r.Number, Since: r.Touched[0], Until: r.Touched[1], AfterLoss: r.AfterLoss})
	}
}

// NewRevisions returns the revisions that the coverage, which may be nil, tells of. They change no
// count, so impossible ones are put in range and too many are cut short, and neither is a violation.
func (c *Coverage) NewRevisions() window.Revisions {
	var told window.Revisions
	for _, r := range c.GetRevisions()[:min(len(c.GetRevisions()), window.MaxRevisions)] {
		since := min(max(r.Since, 0), year10000)
		told = append(told, window.Revision{Number: min(r.Number, maxRevision), Touched: window.Period{since, min(max(r.Until, since), year10000)}, AfterLoss: r.AfterLoss})
	}
	return window.Revisions(nil).With(told, 0)
}

const maxRevision = 1000 * year10000
