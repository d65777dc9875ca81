package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// A view names a newcomer that branches have seen rise by one part in risenParts of its τ.
	// One that was rising in the last few watches needs only one part in risingParts:
	// most branches have not been heard since, and it will have gone on.
	risenParts, risingParts, fewWatches = 4, 32, 4
	// A key is fetched at one part in keyedParts of the τ of all keys, which is early enough for narrow prefixes.
	keyedParts = 4096
	// keysPerWatch and mostNewcomers bound what noisy counters can cost.
	keysPerWatch, mostNewcomers = 64, 1 << 13
	// Of the newcomers that only one branch has seen, its newest ownNewcomers are kept.
	ownNewcomers = 2 * report.MostRising
)

// Newcomers are the items that branches have seen rising out of step, by one
// counter. It is a cache, and it never changes once made. Nil is empty.
type Newcomers struct {
	// version counts the watches.
	version uint64
	// list is in order of version.
	list []newcomer
}

// A newcomer is offered to the views again each time that it has risen by another level.
type newcomer struct {
	id   item.ID
	key  string
	rise uint64
	// seen counts the times that a branch has volunteered it. Once may be chance: a single request for a large object.
	seen    int
	version uint64
	// first is the number of the first such branch, and shared means that there has been another.
	first  int
	shared bool
}

func (n *Newcomers) latest() uint64 {
	if n == nil {
		return 0
	}
	return n.version
}

// since returns a selection's newcomers that might reach tau and have risen after a version: the largest, and no more than most.
func (n *Newcomers) since(version uint64, selection item.Selection, tau uint64, most int) map[item.ID]string {
	var found []newcomer
	mayHave := selection.Sieve()
	for _, c := range slices.Backward(n.list) {
		if c.version <= version || selection.Depth != 0 {
			break
		}
		large := c.rise >= tau/risenParts || c.rise >= tau/risingParts && c.version+fewWatches > n.version
		if large && mayHave(c.key) {
			found = append(found, c)
		}
	}
	slices.SortStableFunc(found, func(a, b newcomer) int { return cmp.Compare(b.rise, a.rise) })
	keys := map[item.ID]string{}
	for _, c := range found[:min(len(found), most)] {
		keys[c.id] = c.key
	}
	return keys
}

// A Watcher adds up what its watches hear about one counter. Only one of its watches may run at a time.
type Watcher struct {
	rises     map[item.Fingerprint]*newcomer
	newcomers *Newcomers
	// own has the newest that each branch was the first to see, by its number.
	own [][]item.Fingerprint
}

// Bytes is roughly the memory that the watcher holds. No watch may be running.
func (w *Watcher) Bytes() int { return 256 * len(w.rises) }

// A Watch asks some branches what is rising, and fetches the keys of what is new.
type Watch struct {
	rounds
	*Watcher
	tag   uint32
	tau   uint64
	heard [][]proof.Ceiling
	// changed has the newcomers that are to be offered to the views.
	changed map[item.Fingerprint]bool
}

// NewWatch returns a job for the branches. Tag, which must be no view's, tells them
// since when to look, and tau is about the hundredth largest total of all keys.
func (w *Watcher) NewWatch(fleet Fleet, branches []Branch, tag uint32, tau uint64) *Watch {
	if w.rises == nil {
		w.rises, w.newcomers = map[item.Fingerprint]*newcomer{}, &Newcomers{}
	}
	return &Watch{newRounds(fleet, branches), w, tag, tau, make([][]proof.Ceiling, len(branches)), map[item.Fingerprint]bool{}}
}

// Next implements Job.
func (w *Watch) Next() *Round {
	round := w.follow(w.askWhatIsRising, w.askForKeys)
	if round == nil {
		w.publish()
	}
	return round
}

func (w *Watch) askWhatIsRising() *Round {
	return w.askAll("rising", func(int, *member) *Read { return newRead(&wire.Ask{Rising: w.tag}, 0, 0) })
}

// Accept implements Job.
func (w *Watch) Accept(b int, reply *report.Reply) error {
	w.heard[b] = append(w.heard[b], reply.Rising...)
	for _, id := range slices.SortedFunc(maps.Keys(reply.Keys), item.ID.Compare) {
		if c := w.rises[id.Fingerprint(w.bits())]; c != nil && c.key == "" {
			c.id, c.key = id, reply.Keys[id]
		}
	}
	return w.rounds.Accept(b, reply)
}

func (w *Watch) askForKeys() *Round {
	type holder struct {
		b     int
		level item.Level
	}
	holders := map[item.Fingerprint]holder{}
	for _, b := range w.byRate() {
		for _, risen := range w.heard[b] {
			fp, number := risen.Fingerprint(), w.members[b].Number
			if w.rises[fp] == nil {
				w.own = grown(w.own, number)
				w.rises[fp], w.own[number] = &newcomer{first: number}, append(w.own[number], fp)
			}
			// No one branch can push a newcomer past all others.
			c := w.rises[fp]
			before := c.rise
			c.shared = c.shared || c.first != number
			c.rise, c.seen = min(c.rise+min(risen.Level().Ceiling(), w.tau), item.MaxValue), c.seen+1
			if c.seen > 1 && c.rise >= w.tau/keyedParts && (item.LevelOf(c.rise) > item.LevelOf(before) || c.key == "") || c.rise >= w.tau/risenParts && c.key == "" {
				w.changed[fp] = true
			}
			if _, found := holders[fp]; !found {
				holders[fp] = holder{b, risen.Level()}
			}
		}
	}
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(w.changed)), func(fp item.Fingerprint) bool { return w.rises[fp].key != "" })
	slices.SortStableFunc(unknown, func(a, b item.Fingerprint) int { return cmp.Compare(w.rises[b].rise, w.rises[a].rise) })
	orders := make([]keyOrder, len(w.members))
	for _, fp := range unknown[:min(len(unknown), keysPerWatch)] {
		h := holders[fp]
		orders[h.b].add(fp, (h.level - 1).Ceiling())
	}
	return w.attach(w.keysRound(), orders)
}

func (w *Watch) publish() {
	next := &Newcomers{version: w.newcomers.version + 1}
	var offered []newcomer
	for _, fp := range slices.Sorted(maps.Keys(w.changed)) {
		if c := w.rises[fp]; c.key != "" {
			c.version = next.version
			offered = append(offered, *c)
		}
	}
	for number, own := range w.own {
		old := max(0, len(own)-ownNewcomers)
		for _, fp := range own[:old] {
			if c := w.rises[fp]; c != nil && c.first == number && !c.shared {
				delete(w.rises, fp)
			}
		}
		w.own[number] = own[old:]
	}
	if len(w.rises) > 2*mostNewcomers {
		// The larger half stays. What it has gathered fades, so that later newcomers can take its place.
		var rises []uint64
		for _, c := range w.rises {
			rises = append(rises, c.rise)
		}
		cut := kth(rises, mostNewcomers)
		maps.DeleteFunc(w.rises, func(_ item.Fingerprint, c *newcomer) bool {
			small := c.rise <= cut
			c.rise -= c.rise / 8
			return small
		})
	}
	next.list = w.newcomers.list
	if len(offered) > 0 {
		next.list = append(slices.DeleteFunc(slices.Clone(next.list), func(c newcomer) bool {
			now := w.rises[c.id.Fingerprint(w.bits())]
			return now == nil || now.version != c.version
		}), offered...)
	}
	w.newcomers = next
}

// Newcomers returns all that the watcher knows of, once Next has returned nil.
func (w *Watch) Newcomers() *Newcomers { return w.newcomers }
