package report

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// newRoughShop returns a shop that has reported once and then grown by 1%. Every tenth name has the priority 2, and the others 1.
func newRoughShop(t *testing.T, objects int) *shop {
	s := newShop(objects)
	for place := range objects {
		s.units.Priorities = append(s.units.Priorities, uint64(2-min(place%10, 1)))
	}
	s.exactFrom = 1
	s.ask(t, s.units)
	for key, value := range s.counts {
		s.counts[key] += value / 100 / s.sizes[key] * s.sizes[key]
	}
	return s
}

func TestAQuestionPaysOnlyForItsExactValues(t *testing.T) {
	t.Parallel()
	s := newRoughShop(t, 500)
	s.exactFrom = 2
	down, few := s.ask(t, s.units)
	rough := s.base.Rough
	s.exactFrom = 1
	downAgain, rest := s.ask(t, s.units)
	if down+downAgain > 0 || 3*few > rest || rough == nil || rough.Has(0) || !rough.Has(1) || s.base.Rough != nil {
		t.Errorf("a tenth of the names took %d bytes, and the rest %d, with %d down", few, rest, down+downAgain)
	}
}

func TestAReportWithFewChangesStaysExact(t *testing.T) {
	t.Parallel()
	s := newRoughShop(t, leastWithheld/2-1)
	s.exactFrom = 2
	s.ask(t, s.units)
	if s.base.Rough != nil {
		t.Error("it is rough")
	}
}

func TestAnArchiveKeepsValuesRough(t *testing.T) {
	t.Parallel()
	s := newRoughShop(t, 100)
	exact := s.base
	s.exactFrom = 2
	s.ask(t, s.units)
	var file bytes.Buffer
	if err := WriteReports(gob.NewEncoder(&file), []*Report{exact, s.base, s.base}); err != nil {
		t.Fatal(err)
	}
	read, err := ReadReports(gob.NewDecoder(&file))
	if err != nil || read[0].Rough != nil || read[1].Rough == nil || read[1].Rough != read[2].Rough {
		t.Fatalf("got %v: %v", read, err)
	}
	wantTrue(t, "the report", read[1].Bounds, s.counts)
}

func TestRoughValuesThatWereNotAskedForAreRefused(t *testing.T) {
	t.Parallel()
	r := reportOn(nil)
	page := tell(t, NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 100_000)), r.Ask)[0]
	page.Report.Rough = true
	if _, err := read(r, Snapshot{}, page); err != errMalformed {
		t.Errorf("got %v", err)
	}
}

// A second round on the same snapshot must have values within the first's rough ones.
func TestLaterValuesMustBeWithinRoughOnes(t *testing.T) {
	t.Parallel()
	for percent, want := range map[uint64]error{100: nil, 98: errContradiction, 107: errContradiction} {
		s := newRoughShop(t, 100)
		s.exactFrom = 2
		s.ask(t, s.units)
		for key := range s.counts {
			if place, _ := s.names.Index(idOf(key)); s.base.Rough.Has(place) {
				s.counts[key] = s.counts[key] * percent / 100
			}
		}
		report, list := &Request{Ask: &wire.Ask{}}, &Request{Ask: &wire.Ask{}}
		report.AskForReport(&wire.ReportAsk{}, nil, NewRenamer(s.names).Whole(long))
		list.AskForList(NewListAsk(proof.NewOpening(fingerprintsOf(s.names))))
		for _, r := range []*Request{report, list} {
			r.Earlier = &Reply{Source: s.base.Source, Report: s.base, Reported: true}
			if _, err := read(r, s.base.Snapshot, tell(t, s.branch, reporttest.NewTable(s.counts), r.Ask)[0]); err != want {
				t.Errorf("%d%% of the true values give %v, want %v", percent, err, want)
			}
		}
	}
}

func fingerprintsOf(names *proof.Names) (fps []item.Fingerprint) {
	for _, id := range names.IDs() {
		fps = append(fps, id.Fingerprint(item.FingerprintBits))
	}
	return fps
}

// With so short a form, all the ids have one slot.
func TestASlotHasTheHighestPriorityOfItsIDs(t *testing.T) {
	t.Parallel()
	names := proof.NewNames([]item.ID{{Hi: 1}, {Hi: 2}, {Hi: 3}})
	e := &Encoding{Names: names, Priorities: []uint64{1, 3, 2}}
	if got := e.bySlot(Shorten(names, Form{Prefix: 1})).priorities; len(got) != 1 || got[0] != 3 {
		t.Errorf("got %v", got)
	}
}
