package plan

import (
	"cmp"
	"math"
	"math/bits"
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
	// the others listSeconds. Each may spend keySeconds times as long on keys that are new.
	deepSeconds, listSeconds, keySeconds = 4, 0.25, 4
	// Every branch lists ownItems if its link allows, and the fleet fleetItems.
	// Those get keys whoever else holds them. Deeper items get one only if several branches list them.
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
	Full    []bool
	counter int
	// catalogues has one for each counter. Keys are taken from any of them.
	catalogues []*Catalogue
	old        *Catalogue
	newcomers  uint64
	// own is how many items every branch lists, and allowed has the seconds that each may spend on its list.
	own     int
	allowed []float64
	made    *Catalogue
}

// NewSurvey returns a job that surveys the branches that are not Absent. They are all that the fleet has.
func NewSurvey(fleet Fleet, branches []Branch, counter int, catalogues []*Catalogue, n *Newcomers) *Survey {
	return &Survey{
		rounds: newRounds(fleet, branches), counter: counter, catalogues: catalogues, old: catalogues[counter], newcomers: n.latest(),
		own: min(ownItems, fleetItems/len(branches)), allowed: make([]float64, len(branches)),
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
	order := make([]int, len(s.members))
	for b := range order {
		order[b] = b
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(s.members[b].Link.Up, s.members[a].Link.Up) })
	// Each counter has its longest lists on other links. Any number of the first counters are spread about evenly.
	deep := order[:len(order)/10]
	from := int(bits.Reverse8(uint8(s.counter))) * len(deep) / 256
	if !off("rotate") {
		copy(deep, slices.Concat(deep[from:], deep[:from]))
	}
	depths, depth := make([]int, len(order)), surveyDepth*math.Sqrt(float64(len(order)))
	for i, b := range order {
		s.allowed[b] = listSeconds
		if i < len(deep) {
			s.allowed[b] = deepSeconds
		}
		depths[b] = min(max(listDepth(depth, i), s.own), 1+int(s.allowed[b]*s.members[b].Link.Up/report.EntryBytes), report.MaxLeaders)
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
	s.askForOutlines(round)
	return round
}

func (s *Survey) askForKeys() *Round {
	items, states, lists := s.groupLeaders()
	round := &Round{Purpose: "keys", Reads: make([]*Read, len(s.members))}
	for _, b := range s.byRate() {
		room, order := s.keyRoom(b), keyOrder{floor: math.MaxUint64}
		slices.SortFunc(lists[b], func(a, b listed) int { return cmp.Compare(b.value, a.value) })
		for rank, l := range lists[b] {
			switch state, e := &states[l.item], &items[l.item]; {
			case state.taken:
			case state.known:
				s.keys[e.id], state.taken = e.key, true
			case len(order.fps) < room && (rank < s.own || state.holders > 1 && len(s.keys) < mostKeys-fleetItems):
				order.addHeld(e.id, l.value-1, s.bits())
				state.taken = true
			}
		}
		s.orderKeys(round, b, order)
	}
	return round
}

// keyRoom returns how many keys a branch may be asked for in one round.
func (s *Survey) keyRoom(b int) int {
	return int(min(keySeconds*s.allowed[b], deepSeconds) * s.members[b].Link.Up / keyBytes)
}

// askForLostKeys orders again the keys that lost branches owed. Every survey asks the fastest
// holder first, so one that always fails would keep the most popular keys out for good.
func (s *Survey) askForLostKeys() *Round {
	lost := map[item.ID]bool{}
	for _, m := range s.members {
		for _, id := range m.owes {
			if s.keys[id] == "" {
				lost[id] = true
			}
		}
	}
	round := &Round{Purpose: "keys", Reads: make([]*Read, len(s.members))}
	for _, b := range s.byRate() {
		m, room, order := &s.members[b], s.keyRoom(b), keyOrder{floor: math.MaxUint64}
		for i := 0; len(lost) > 0 && len(order.fps) < room && i < len(m.leaders().Entries); i++ {
			if e := m.leaders().Entries[i]; lost[e.ID] {
				delete(lost, e.ID)
				order.addHeld(e.ID, e.Value-1, s.bits())
			}
		}
		s.orderKeys(round, b, order)
	}
	return round
}

// An entry is an item with its key.
type entry struct {
	key string
	id  item.ID
}

// An itemState is kept apart from its entry, so that those of millions of items fit a cache.
type itemState struct {
	// holders counts up to 2. Known means that a catalogue has its key, and taken that it is among the survey's keys.
	holders      uint8
	known, taken bool
}

// groupLeaders returns each item on the lists once, with its key if a catalogue has it, and each member's list of those.
func (s *Survey) groupLeaders() (items []entry, states []itemState, lists [][]listed) {
	entries, total := make([][]proof.Entry, len(s.members)), 0
	lists = make([][]listed, len(s.members))
	for b := range s.members {
		if leaders := s.members[b].leaders(); leaders != nil {
			entries[b], lists[b], total = leaders.Entries, make([]listed, 0, len(leaders.Entries)), total+len(leaders.Entries)
		}
	}
	items, states = make([]entry, 0, total), make([]itemState, 0, total)
	for g := range groups(entries) {
		first := int32(len(items))
		for _, id := range g.ids {
			key := s.knownKey(id)
			items, states = append(items, entry{key, id}), append(states, itemState{known: key != ""})
		}
		for _, l := range g.listed {
			l.item += first
			lists[l.list], states[l.item].holders = append(lists[l.list], l), min(states[l.item].holders+1, 2)
		}
	}
	return items, states, lists
}

func (s *Survey) knownKey(id item.ID) (key string) {
	for i := 0; key == "" && i < len(s.catalogues); i++ {
		key = s.catalogues[i].key(id)
	}
	return key
}

// build makes the catalogue from the new lists and the old ones that stand.
func (s *Survey) build() {
	var keys []string
	for _, key := range s.keys {
		if key != "" {
			keys = append(keys, key)
		}
	}
	if s.old != nil {
		keys = append(keys, s.standingKeys()...)
	}
	c := &Catalogue{Dictionary: report.NewDictionary(s.Secret, keys)}
	for _, m := range s.members {
		c.listings = grown(c.listings, m.Number)
		if m.leaders() != nil {
			c.listings[m.Number] = report.NewListing(m.said, c.Dictionary)
		} else if old := s.old.listing(m.Number); old != nil {
			c.listings[m.Number] = old.In(c.Dictionary)
		}
	}
	// Newcomers from before a survey of the whole fleet are on its lists.
	c.newcomers = s.newcomers
	if s.old != nil && len(s.present()) <= len(s.members)/2 {
		c.newcomers = s.old.newcomers
	}
	c.sumUp()
	s.made = c
}

// standingKeys returns the keys of the old listings that stand.
func (s *Survey) standingKeys() (keys []string) {
	taken := make([]bool, len(s.old.Keys()))
	for _, m := range s.members {
		if l := s.old.listing(m.Number); l != nil && m.leaders() == nil {
			items, _ := l.Within(s.old.Under(""))
			for _, at := range items {
				if !taken[at] {
					taken[at], keys = true, append(keys, s.old.Keys()[at])
				}
			}
		}
	}
	return keys
}

// Catalogue returns the new catalogue, once Next has returned nil.
func (s *Survey) Catalogue() *Catalogue { return s.made }
