package schedule

import "github.com/fernway/treetop/internal/core/item"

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
