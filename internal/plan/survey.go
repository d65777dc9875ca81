package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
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
	// known has the listed items' keys that some catalogue has. keyless has each member's other entries.
	known   []string
	keyless [][]keylessEntry
	// items counts those that are listed.
	items int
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
	order, depths := make([]int, len(s.members)), make([]int, len(s.members))
	for b := range order {
		order[b] = b
	}
	for i, b := range sortedBy(order, func(b int) float64 { return -s.members[b].Link.Up }) {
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

func (s *Survey) isFull(b int) bool { return s.Full != nil && s.Full[b] }

// A keylessEntry is a listed item whose key is worth fetching.
type keylessEntry struct {
	id    item.ID
	value uint64
	// number is the item's in the survey. own means that it is among the branch's own largest.
	number int32
	own    bool
}

// numberItems gives each listed item a number, and returns those of each member's entries, and each item's id and whether several list it.
func (s *Survey) numberItems() (numbers [][]int32, ids []item.ID, shared []bool) {
	numbers, present, count := make([][]int32, len(s.members)), s.present(), 0
	for _, b := range present {
		n := len(s.members[b].leaders().Entries)
		numbers[b], count = make([]int32, 0, n), count+n
	}
	// The lists are in order of id, and are taken one range at a time.
	rangeBits, seen := rangeBitsFor(count), map[item.ID]int32{}
	for part := range uint64(1) << rangeBits {
		clear(seen)
		for _, b := range present {
			for _, e := range s.members[b].leaders().Entries[len(numbers[b]):] {
				if e.ID.Hi>>(64-rangeBits) != part {
					break
				}
				number, listed := seen[e.ID]
				if !listed {
					number, seen[e.ID] = int32(len(ids)), int32(len(ids))
					ids, shared = append(ids, e.ID), append(shared, false)
				}
				numbers[b], shared[number] = append(numbers[b], number), listed
			}
		}
	}
	return numbers, ids, shared
}

func (s *Survey) askForKeys() *Round {
	numbers, ids, shared := s.numberItems()
	known := make([]bool, len(ids))
	for _, c := range append([]*Catalogue{s.old}, s.catalogues...) {
		for number := 0; c != nil && number < len(ids); number++ {
			if !known[number] {
				if at, found := c.Find(ids[number]); found {
					known[number], s.known = true, append(s.known, c.Keys()[at])
				}
			}
		}
	}
	s.keyless, s.items = make([][]keylessEntry, len(s.members)), len(ids)
	for _, b := range s.present() {
		entries := s.members[b].leaders().Entries
		isOwn := amongLargest(entries, s.own)
		for i, e := range entries {
			if number := numbers[b][i]; !known[number] && (shared[number] || isOwn(e)) {
				s.keyless[b] = append(s.keyless[b], keylessEntry{e.ID, e.Value, number, isOwn(e)})
			}
		}
	}
	return s.askHolders(func(e keylessEntry) bool { return e.own || len(s.known)+len(s.keys) < mostKeys-fleetItems })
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

// askForLostKeys orders again the keys that lost branches owed. Every survey asks the fastest
// holder first, so one that always fails would keep the most popular keys out for good.
func (s *Survey) askForLostKeys() *Round {
	if !slices.Contains(slices.Collect(maps.Values(s.keys)), "") {
		return nil
	}
	return s.askHolders(func(e keylessEntry) bool {
		key, asked := s.keys[e.id]
		return asked && key == ""
	})
}

// askHolders orders each key that is wanted from the fastest branch that has listed its item, and has time for it.
func (s *Survey) askHolders(wanted func(keylessEntry) bool) *Round {
	round, ordered := s.keysRound(), make([]bool, s.items)
	var entries []keylessEntry
	for _, b := range s.byRate() {
		m, order := &s.members[b], keyOrder{}
		entries = slices.DeleteFunc(append(entries[:0], s.keyless[b]...), func(e keylessEntry) bool { return ordered[e.number] || !wanted(e) })
		slices.SortFunc(entries, func(a, b keylessEntry) int {
			return largestFirst(proof.Entry{ID: a.id, Value: a.value}, proof.Entry{ID: b.id, Value: b.value})
		})
		for _, e := range entries {
			if float64(len(order.fps)*keyBytes) < s.seconds[b]*m.Link.Up {
				order.addHeld(e.id, e.value-1, s.bits())
				ordered[e.number] = true
			}
		}
		s.orderKeys(round, b, order)
	}
	return round
}

// build makes the catalogue from the new lists and the old ones that it has not replaced.
func (s *Survey) build() {
	keys := s.known
	for _, key := range s.keys {
		if key != "" {
			keys = append(keys, key)
		}
	}
	if s.old != nil {
		keys = append(keys, s.keptKeys()...)
	}
	c := &Catalogue{Dictionary: report.NewDictionary(s.Secret, keys)}
	lister := report.NewLister(c.Dictionary)
	for _, m := range s.members {
		c.listings = grown(c.listings, m.Number)
		if m.leaders() != nil {
			c.listings[m.Number] = lister.List(m.said)
		}
	}
	for _, number := range s.kept() {
		c.listings = grown(c.listings, number)
		c.listings[number] = s.old.listing(number).In(c.Dictionary)
	}
	// Newcomers from before a survey of the whole fleet are on its lists.
	c.newcomers = s.newcomers
	if s.old != nil && len(s.present()) <= len(s.members)/2 {
		c.newcomers = s.old.newcomers
	}
	s.made = c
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

// keptKeys returns the keys of those listings.
func (s *Survey) keptKeys() (keys []string) {
	taken := make([]bool, len(s.old.Keys()))
	for _, number := range s.kept() {
		items, _ := s.old.listing(number).Within(s.old.Under(""))
		for _, at := range items {
			if !taken[at] {
				taken[at], keys = true, append(keys, s.old.Keys()[at])
			}
		}
	}
	return keys
}

// Catalogue returns the new catalogue, once Next has returned nil.
func (s *Survey) Catalogue() *Catalogue { return s.made }
