package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// The lists' depth is this many times the root of the fleet's size: see listDepth.
	surveyDepth = 6000
	// The fastest tenth of the links may spend deepSeconds on their lists, and
	// the others listSeconds. Each may spend as long again on keys that are new.
	// A listing with a full outline is made in the background and kept for long, so it may take lastingSeconds instead.
	deepSeconds, lastingSeconds, listSeconds = 1, 4, 0.25
	// Every branch lists ownItems if its link allows, and the fleet fleetItems.
	// Those items always get their keys. Deeper items get one only if several branches list them.
	ownItems, fleetItems = 300, 600_000
	// mostKeys bounds a catalogue.
	mostKeys = 1_000_000
)

// A Survey makes a new catalogue. Its first round fetches leaders and outlines,
// and its second the keys that the old catalogue lacks. If some do not come, a third
// asks other holders. A branch that takes no part keeps its old listing.
type Survey struct {
	rounds
	// Full, if not nil, says which members are to send a full outline.
	Full []bool
	// Former has the numbers of some branches that have left the roster. They keep their listings too.
	Former  []int
	counter int
	// catalogues has one for each counter. Keys are taken from any of them.
	catalogues []*Catalogue
	old        *Catalogue
	newcomers  uint64
	// own is how many items every branch lists, and seconds has how long each may take over its list.
	own     int
	seconds []float64
	made    *Catalogue
	// Each listed item has a number. numbers has those of each member's entries, and items is by number.
	numbers [][]int32
	items   []surveyed
	// borrowed has the listed items' keys that only another counter's catalogue has.
	borrowed []string
}

// A surveyed item is on some branch's list.
type surveyed struct {
	id item.ID
	// old is its place in the old catalogue, or -1.
	old int32
	// shared means that several branches list it, known that some catalogue has its key, and ordered that a branch has been asked for that.
	shared, known, ordered bool
}

// NewSurvey returns a job that surveys the branches that are not Absent. They are all that the fleet has.
func NewSurvey(fleet Fleet, branches []Branch, counter int, catalogues []*Catalogue, n *Newcomers) *Survey {
	return &Survey{
		rounds: newRounds(fleet, branches), counter: counter, catalogues: catalogues, old: catalogues[counter], newcomers: n.latest(),
		own: min(ownItems, fleetItems/len(branches)), seconds: make([]float64, len(branches)),
	}
}

// Next implements Job.
func (s *Survey) Next() *Round {
	round := s.follow(s.askForLists, s.askForKeys, s.askForLostKeys)
	if round == nil {
		s.build()
	}
	return round
}

func (s *Survey) askForLists() *Round {
	// A branch has its place among the whole fleet, however few are surveyed.
	order, depths := s.deepestFirst(), make([]int, len(s.members))
	for i, b := range order {
		switch {
		case i >= len(order)/10:
			s.seconds[b] = listSeconds
		case s.isFull(b):
			s.seconds[b] = lastingSeconds
		default:
			s.seconds[b] = deepSeconds
		}
		wanted := max(listDepth(surveyDepth*math.Sqrt(float64(len(order))), i), s.own)
		depths[b] = min(wanted, 1+int(s.seconds[b]*s.members[b].Link.Up/report.EntryBytes), report.MaxLeaders)
	}
	// Fast links could bring more than there is memory for. Half is left for the keys.
	listed := 0.0
	for _, b := range s.present() {
		listed += float64(depths[b] * report.EntryBytes)
	}
	for b := 0; s.Replies > 0 && listed > s.Replies/2 && b < len(depths); b++ {
		depths[b] = 1 + int(float64(depths[b])*s.Replies/2/listed)
	}
	round := s.askAll("leaders", func(b int, _ *member) *Read {
		return newRead(&wire.Ask{Leaders: uint32(depths[b])}, 0, histogramBytes+float64(depths[b]*report.EntryBytes))
	})
	// The first survey finds the directories.
	if s.old != nil {
		s.askForOutlines(round)
	}
	return round
}

// deepestFirst returns all branches by the depth of their lists. The fastest tenth come first. Those
// take turns by counter, since two counters may be surveyed at once, and the longest lists fill a link.
func (s *Survey) deepestFirst() []int {
	order := s.allByRate()
	deep := len(order) / 10
	turn := s.counter % 2 * deep / 4
	return slices.Concat(order[turn:deep], order[:turn], order[deep:])
}

func (s *Survey) isFull(b int) bool { return s.Full != nil && s.Full[b] }

// numberItems gives each listed item a number, and looks for its key in the catalogues.
func (s *Survey) numberItems() {
	present, count := s.present(), 0
	s.numbers = make([][]int32, len(s.members))
	rest := make([][]proof.Entry, len(s.members))
	for _, b := range present {
		rest[b] = s.members[b].leaders().Entries
		s.numbers[b], count = make([]int32, 0, len(rest[b])), count+len(rest[b])
	}
	// The lists are in order of id, and are taken one range at a time.
	var seen numbering
	rangeBits := rangeBitsFor(count / 2)
	for part := range uint64(1) << rangeBits {
		seen.reset()
		first := len(s.items)
		for _, b := range present {
			entries, numbers := rest[b], s.numbers[b]
			for ; len(entries) > 0 && entries[0].ID.Hi>>(64-rangeBits) == part; entries = entries[1:] {
				number, isNew := seen.number(entries[0].ID)
				if isNew {
					s.items = append(s.items, surveyed{id: entries[0].ID, old: -1})
				}
				numbers, s.items[first+number].shared = append(numbers, int32(first+number)), !isNew
			}
			rest[b], s.numbers[b] = entries, numbers
		}
		s.findKeys(s.items[first:])
		if part == 0 {
			s.items = slices.Grow(s.items, min(count, len(s.items)<<rangeBits*9/8)-len(s.items))
		}
	}
}

func (s *Survey) findKeys(items []surveyed) {
	for i := 0; s.old != nil && i < len(items); i++ {
		items[i].old, items[i].known = s.old.Find(items[i].id)
	}
	for _, c := range s.catalogues {
		for i := 0; c != nil && c != s.old && i < len(items); i++ {
			if it := &items[i]; !it.known {
				if at, found := c.Find(it.id); found {
					it.known, s.borrowed = true, append(s.borrowed, c.Key(at))
				}
			}
		}
	}
}

func (s *Survey) askForKeys() *Round {
	s.numberItems()
	known := 0
	for i := range s.items {
		if s.items[i].known {
			known++
		}
	}
	s.keys = make(map[item.ID]string, min((len(s.items)-known)/2, max(fleetItems-known, 0)))
	return s.askHolders(func(it *surveyed, isOwn bool) bool {
		return isOwn || it.shared && known+len(s.keys) < mostKeys-fleetItems
	})
}

func largestFirst(a, b proof.Entry) int {
	if a.Value != b.Value {
		return cmp.Compare(b.Value, a.Value)
	}
	return a.ID.Compare(b.ID)
}

// amongLargest returns a test for the n largest of some entries. It sorts only the level in which those end.
func amongLargest(entries []proof.Entry, n int) func(proof.Entry) bool {
	if len(entries) <= n {
		return func(proof.Entry) bool { return true }
	}
	var h item.Histogram
	for i := range entries {
		h[item.LevelOf(entries[i].Value)]++
	}
	level := h.Leaving(n, 0)
	last := make([]proof.Entry, 0, h[level])
	for _, e := range entries {
		if item.LevelOf(e.Value) == level {
			last = append(last, e)
		}
	}
	slices.SortFunc(last, largestFirst)
	leftOut := last[n-h.Above(level)]
	return func(e proof.Entry) bool { return largestFirst(e, leftOut) < 0 }
}

// askForLostKeys orders again the keys that lost branches owed. Every survey asks the same
// holder first, so one that always fails would keep the most popular keys out for good.
func (s *Survey) askForLostKeys() *Round {
	lost := map[item.ID]bool{}
	for b := range s.members {
		for _, id := range s.members[b].owes {
			lost[id] = s.keys[id] == ""
		}
	}
	if len(lost) == 0 {
		return nil
	}
	return s.askHolders(func(it *surveyed, _ bool) bool { return lost[it.id] })
}

// askHolders orders each key that is wanted from a fast branch that has listed its item, and has time for it.
// IsOwn means that the item is among that branch's own largest.
func (s *Survey) askHolders(wanted func(it *surveyed, isOwn bool) bool) *Round {
	// Most entries need no key, and this is small enough to stay in the processor's cache.
	round, settled := s.keysRound(), make([]bool, len(s.items))
	for number := range s.items {
		settled[number] = s.items[number].known
	}
	var chosen []int
	// Of the deep lists the shortest come first, which leaves the longest their time for what only they have.
	order := s.deepestFirst()
	slices.Reverse(order[:len(order)/10])
	for _, b := range slices.DeleteFunc(order, func(b int) bool { return s.members[b].Absent }) {
		entries, numbers := s.members[b].leaders().Entries, s.numbers[b]
		isOwn := amongLargest(entries, s.own)
		chosen = chosen[:0]
		for i, number := range numbers {
			if !settled[number] && wanted(&s.items[number], isOwn(entries[i])) {
				chosen = append(chosen, i)
			}
		}
		if most := int(math.Ceil(s.seconds[b] * s.members[b].Link.Up / keyBytes)); len(chosen) > most {
			selectNth(chosen, most, func(i, j int) int { return largestFirst(entries[i], entries[j]) })
			chosen = chosen[:most]
		}
		order := keyOrder{fps: make([]item.Fingerprint, 0, len(chosen)), held: make([]item.ID, 0, len(chosen))}
		for _, i := range chosen {
			order.addHeld(entries[i].ID, entries[i].Value-1, s.bits())
			settled[numbers[i]], s.items[numbers[i]].ordered = true, true
		}
		s.orderKeys(round, b, order)
	}
	return round
}

// build makes the catalogue from the new lists and the old ones that it has not replaced.
func (s *Survey) build() {
	dictionary := s.newDictionary()
	placeOf := make([]int32, len(s.items))
	for number := range s.items {
		placeOf[number] = -1
		if it := &s.items[number]; it.known || it.ordered {
			placeOf[number], _ = dictionary.Find(it.id)
		}
	}
	lister := report.NewLister(dictionary)
	var listings []*report.Listing
	var places []int32
	for b := range s.members {
		m := &s.members[b]
		listings = grown(listings, m.Number)
		if m.leaders() == nil {
			continue
		}
		places = places[:0]
		for _, number := range s.numbers[b] {
			places = append(places, placeOf[number])
		}
		// The entries of a branch that was lost just after it had sent them have no numbers.
		for _, e := range m.leaders().Entries[len(places):] {
			at, _ := dictionary.Find(e.ID)
			places = append(places, at)
		}
		listings[m.Number] = lister.List(m.said, places)
	}
	for _, number := range s.kept() {
		listings = grown(listings, number)
		listings[number] = s.old.listing(number).In(dictionary)
	}
	s.made = newCatalogue(dictionary, listings)
	// Newcomers from before a survey of the whole fleet are on its lists.
	s.made.newcomers = s.newcomers
	if s.old != nil && len(s.present()) <= len(s.members)/2 {
		s.made.newcomers = s.old.newcomers
	}
}

// newDictionary returns one with the keys of the new lists, and of the listings that are kept.
func (s *Survey) newDictionary() *report.Dictionary {
	more := slices.Grow(s.borrowed, len(s.keys))
	for _, key := range s.keys {
		if key != "" {
			more = append(more, key)
		}
	}
	if s.old == nil {
		return report.NewDictionary(s.Secret, more)
	}
	kept := make([]bool, s.old.Len())
	for i := range s.items {
		if at := s.items[i].old; at >= 0 {
			kept[at] = true
		}
	}
	for _, number := range s.kept() {
		items, _ := s.old.listing(number).Entries()
		for _, at := range items {
			kept[at] = true
		}
	}
	return s.old.With(s.Secret, kept, more)
}

// kept returns the numbers of the branches whose old listings this survey has not replaced.
func (s *Survey) kept() []int {
	numbers := slices.Clone(s.Former)
	for _, m := range s.members {
		if m.leaders() == nil {
			numbers = append(numbers, m.Number)
		}
	}
	return slices.DeleteFunc(numbers, func(number int) bool { return s.old.listing(number) == nil })
}

// Catalogue returns the new catalogue, once Next has returned nil.
func (s *Survey) Catalogue() *Catalogue { return s.made }
