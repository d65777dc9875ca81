package report

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// someEncoding returns any priorities, and units that divide some of the world's values and increments by chance.
func (w *world) someEncoding() *Encoding {
	e := &Encoding{Names: proof.NewNames(w.someIDs())}
	for range e.Names.Len() {
		e.Units, e.Priorities = append(e.Units, pick[uint64](w.Rand, 0, 1, 2, 2, 3, 7, item.MaxValue)), append(e.Priorities, w.Uint64N(3))
	}
	return pick(w.Rand, e, e, e, &Encoding{Names: e.Names, Units: e.Units}, nil)
}

// A shop is a branch with objects of fixed sizes, all of which are named.
type shop struct {
	*rand.Rand
	branch        *Reporter
	sizes, counts map[string]uint64
	names         *proof.Names
	units         *Encoding
	base          *Report
	// whole means that each ask has all the names.
	whole     bool
	exactFrom int
}

func newShop(objects int) *shop {
	s := &shop{Rand: rand.New(rand.NewPCG(1, 2)), branch: NewReporter(secret, PageBytes), sizes: map[string]uint64{}, counts: map[string]uint64{}}
	var ids []item.ID
	for i := range objects {
		key := fmt.Sprint("/", i)
		s.sizes[key], ids = 100_000+s.Uint64N(900_000), append(ids, idOf(key))
		s.counts[key] = s.sizes[key] * (100 + s.Uint64N(1000))
	}
	s.names = proof.NewNames(ids)
	units := make([]uint64, objects)
	for key, size := range s.sizes {
		place, _ := s.names.Index(idOf(key))
		units[place] = size
	}
	s.units = &Encoding{Names: s.names, Units: units}
	return s
}

// ask fetches a report with a second counter that is twice the first, and returns the bytes of its units and its values.
func (s *shop) ask(t *testing.T, units *Encoding) (down, up int) {
	t.Helper()
	r, renamer := &Request{Ask: &wire.Ask{Also: 1 << 2}}, NewRenamer(s.names)
	if s.base == nil || s.whole {
		r.AskForReport(&wire.ReportAsk{View: 1, Predict: true}, s.base, renamer.Whole(long))
	} else {
		r.AskForReport(&wire.ReportAsk{View: 1, Predict: true}, s.base, renamer.From(s.base))
	}
	down = NewEncodingSender(units, s.names, s.exactFrom).AddTo(r)
	twice := map[string]uint64{}
	for key, value := range s.counts {
		twice[key] = 2 * value
	}
	err := s.branch.Answer(reporttest.NewTable(s.counts), reporttest.Recode(r.Ask), func(page *wire.Tell) error {
		up = valueBytes(page.Report)
		reply, err := read(r, Snapshot{Epoch: 1}, reporttest.Recode(page))
		if err == nil {
			s.base = reply.Report
		}
		return err
	}, reporttest.NewTable(twice))
	if err != nil || s.base == nil {
		t.Fatalf("no report came: %v", err)
	}
	for key, value := range s.counts {
		place, _ := s.names.Index(idOf(key))
		if !mayBeOne(&s.base.Bounds, s.base.Values, place, value, false) || !mayBeOne(&s.base.Bounds, s.base.AlsoOf(2), place, 2*value, false) {
			t.Fatalf("%s has %d and %d, want %d and twice that", key, s.base.Values.At(place), s.base.AlsoOf(2).At(place), value)
		}
	}
	wantTrue(t, "the report", s.base.Bounds, s.counts)
	return down, up
}

func TestMultiplesOfAUnitAreShortAndOthersStayExact(t *testing.T) {
	t.Parallel()
	const objects = 500
	s := newShop(objects)
	if down, up := s.ask(t, s.units); down > 3*objects || up > 4*objects {
		t.Errorf("first values take %d bytes down and %d up", down, up)
	}
	for name, c := range map[string]struct {
		requests int64
		// One object in partial has had a part of itself too.
		partial, most int
	}{"rises": {3, 1e9, 3 * objects / 2}, "falls": {-3, 1e9, 2 * objects}, "some partial replies": {3, 10, 2 * objects}, "only partial replies": {3, 1, 7 * objects}} {
		for key, size := range s.sizes {
			s.counts[key] += uint64(c.requests) * size
			if s.IntN(c.partial) == 0 {
				s.counts[key] += s.Uint64N(size)
			}
		}
		if down, up := s.ask(t, s.units); down > 0 || up > c.most {
			t.Errorf("%s take %d bytes down and %d up, want 0 and at most %d", name, down, up, c.most)
		}
	}
}

// A branch finds a base by its digest, so the same values in other units must have another.
func TestTheDigestCoversTheUnits(t *testing.T) {
	t.Parallel()
	s := newShop(5)
	s.ask(t, s.units)
	with := s.base.digest
	if down, _ := s.ask(t, nil); down == 0 || s.base.digest == with {
		t.Errorf("it took %d bytes to drop the units, and the digest went from %x to %x", down, with, s.base.digest)
	}
}

// An ask with all the names can be answered without the base, so the base's units must not count.
func TestWholeNamesComeWithAllTheirUnits(t *testing.T) {
	t.Parallel()
	s := newShop(5)
	first, _ := s.ask(t, s.units)
	s.whole = true
	if again, _ := s.ask(t, s.units); again != first {
		t.Errorf("the units took %d bytes, and then %d", first, again)
	}
	s.ask(t, nil)
}

func TestUnitsAndMultiplesOfNoNameAreRefused(t *testing.T) {
	t.Parallel()
	s, r := newShop(5), &Request{Ask: &wire.Ask{}}
	table := reporttest.NewTable(s.counts)
	r.AskForReport(&wire.ReportAsk{}, nil, NewRenamer(s.names).Whole(long))
	NewEncodingSender(s.units, s.names, 0).AddTo(r)
	page := tell(t, s.branch, table, r.Ask)[0]
	page.Report.Multiples = pack(5, 1)
	if _, err := read(r, Snapshot{}, page); err != errMalformed {
		t.Errorf("a multiple for a sixth name gives %v", err)
	}
	r.Ask.Report.Units = pack(5, 100)
	if err := s.branch.Answer(table, r.Ask, func(*wire.Tell) error { return nil }); err != errMalformed {
		t.Errorf("a unit for a sixth name gives %v", err)
	}
}
