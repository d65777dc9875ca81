package schedule

import (
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// Upkeep surveys, watches and outlines only objects, so the other key spaces cost no link anything until they
// are asked about. Their views stay in memory: they are cheap to make again, and some have personal data.

func isOfObjects(s item.Selection) bool { return s.Space == item.Objects }

// unsurveyed stands for a counter of another space. Nothing changes it.
var unsurveyed counter

// counterOf returns what upkeep knows of all the keys of a selection's space and counter. It is only to be read.
func (s *Scheduler) counterOf(selection item.Selection) *counter {
	if !isOfObjects(selection) {
		return &unsurveyed
	}
	return &s.counters[selection.Counter]
}

// expirePersonal forgets what a branch said of its clients or agents over viewLife ago. A view lasts while anyone
// asks for it, and would otherwise show those of a branch that is away, or an old answer, long after their retention.
func (s *Scheduler) expirePersonal(now time.Time) {
	for _, v := range s.all {
		if !v.selection.Space.Personal() {
			continue
		}
		if v.recent != nil && now.Sub(v.recent.Start) > viewLife {
			v.recent, v.recentKeyBytes = nil, 0
		}
		for number, r := range v.reports {
			if r.Report != nil && now.Sub(r.Asked) > viewLife {
				s.letGo(number, r.Report)
				v.reports[number] = kept{}
			}
		}
	}
}
