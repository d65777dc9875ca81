package report

import (
	"slices"
	"sync"
)

const (
	// basesBytes bounds the reports that a branch keeps.
	basesBytes = 16 << 20
	// olderBases are kept before the one that the coordinator last chose. An earlier request
	// may arrive late, and a standby's mirror of a busy view is a few jobs behind.
	olderBases = 4
	// basesPerView leaves room for ten more questions on one view to overlap. A rush puts more than
	// that on the busiest, whose reports are small. So up to mostBases stay if they fit smallView.
	basesPerView         = olderBases + 11
	mostBases, smallView = 4 * basesPerView, basesBytes / 16
)

// A baseKeeper has a branch's bases.
type baseKeeper interface {
	find(tag uint32, digest uint64) *Report
	keep(tag uint32, r *Report)
}

// bases are the reports that a branch remembers having sent. They are a cache:
// losing any of them costs a question some rounds, and nothing else.
type bases struct {
	mu sync.Mutex
	// views is in order of use, the most recent last. Their bytes add up to total.
	views []*viewBases
	total int
}

type viewBases struct {
	tag uint32
	// reports has the oldest first.
	reports []base
	bytes   int
}

// A base is a report, with the memory that it takes and that its names take.
type base struct {
	*Report
	namesDigest       uint64
	bytes, namesBytes int
}

func newBase(r *Report) base {
	return base{r, r.names.digest, r.Bytes(), 8 * (len(r.names.short) + len(r.encoding.units) + len(r.encoding.priorities))}
}

// find returns the report with that digest, or nil. A coordinator never goes
// back to an older base of a view, so those are forgotten. A view may start from
// the report of another, which counts as a use of that one.
func (c *bases) find(tag uint32, digest uint64) (found *Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lender := -1
	for at, v := range slices.Backward(c.views) {
		if i := slices.IndexFunc(v.reports, func(r base) bool { return r.digest == digest }); i >= 0 {
			found, lender = v.reports[i].Report, at
			if v.tag == tag {
				v.reports = slices.Delete(v.reports, 0, max(0, i-olderBases))
				return found
			}
		}
	}
	if lender >= 0 {
		v := c.views[lender]
		c.views = append(slices.Delete(c.views, lender, lender+1), v)
	}
	return found
}

func (c *bases) keep(tag uint32, r *Report) { c.add(tag, newBase(r)) }

func (c *bases) add(tag uint32, r base) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := &viewBases{tag: tag}
	if i := slices.IndexFunc(c.views, func(v *viewBases) bool { return v.tag == tag }); i >= 0 {
		v = c.views[i]
		c.views = slices.Delete(c.views, i, i+1)
	}
	c.views = append(c.views, v)
	if last := len(v.reports) - 1; last < 0 || v.reports[last].digest != r.digest {
		v.reports = append(v.reports, r)
	}
	if n := len(v.reports); n > mostBases || n > basesPerView && v.bytes > smallView {
		v.reports = slices.Delete(v.reports, olderBases+1, olderBases+2)
	}
	c.total -= v.bytes
	v.bytes = 0
	for i, r := range v.reports {
		v.bytes += r.bytes
		if i == 0 || r.namesDigest != v.reports[i-1].namesDigest {
			v.bytes += r.namesBytes
		}
	}
	for c.total += v.bytes; c.total > basesBytes && len(c.views) > 1; c.views = slices.Delete(c.views, 0, 1) {
		c.total -= c.views[0].bytes
	}
}
