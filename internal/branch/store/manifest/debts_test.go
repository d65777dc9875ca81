package manifest

import (
	"fmt"
	"maps"
	"testing"
)

func TestADebtCopiesTheLossOnceHoweverManyProducersItNames(t *testing.T) {
	const producers = 1000
	debt := func(batch uint64, name string) *Event {
		e := &Event{}
		e.Owe = map[string]uint64{}
		for i := range producers {
			e.Owe[fmt.Sprint(name, i)] = batch
		}
		return e
	}
	var l *Manifest
	first := debt(1, "a")
	// A copy of the loss takes several allocations.
	if n := testing.AllocsPerRun(1, func() { l = new(Manifest).Copy(); l.addRepair(first) }); n > producers {
		t.Errorf("a debt of %d producers took %v allocations", producers, n)
	}
	published := l.LastLoss().LinesOf
	before := maps.Clone(published)
	l = l.Copy()
	l.addRepair(debt(1, "b"))
	if got := len(l.LastLoss().LinesOf); got != 2*producers+1 || !maps.Equal(published, before) {
		t.Errorf("the loss has %d entries, and the published one went from %d to %d", got, len(before), len(published))
	}
}
