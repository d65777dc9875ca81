package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// Every branch has the same producers.
const (
	// Producers below named send numbered batches, all at once.
	named = 3
	// The greeter has one batch, which counts nothing unless the fleet is full. It is sent to every new
	// process, whose reply gives away its epoch and its seq.
	greeter = named
	// The anonymous producer sends one batch again and again, with no number.
	anonymous = named + 1
	producers = named + 2
)

// Progress is how many batches of each producer a branch has applied. It fixes
// every count at that branch, and its entries sum to the branch's seq.
type Progress [producers]uint64

func (p Progress) seq() (sum uint64) {
	for _, n := range p {
		sum += n
	}
	return sum
}

func (p Progress) covers(other Progress) bool { return p.atLeast(other) == p }

func (p Progress) atLeast(other Progress) Progress {
	for i := range p {
		p[i] = max(p[i], other[i])
	}
	return p
}

func (p Progress) atMost(other Progress) Progress {
	for i := range p {
		p[i] = min(p[i], other[i])
	}
	return p
}

// Only some branches get anonymous batches, since losing one takes an
// administrator to mend. Only some others get wrong clocks, since a clock that
// was once ahead blurs a branch's windows until the true time has caught up.
func takesAnonymous(branch int) bool  { return branch%4 == 1 }
func takesWrongClock(branch int) bool { return branch%4 == 2 }

// An update adds to the counters of the key with that index.
type update struct {
	key    int
	values values
}

// A family is a run of keys with one prefix and one way of being hard to rank.
type family struct{ first, size int }

func (f family) at(i int) int { return f.first + i%f.size }

func (f family) has(key int) bool { return f.first <= key && key < f.first+f.size }

// skewed picks a key with Zipf's law.
func (f family) skewed(rng *rand.Rand) int {
	return f.at(int(math.Pow(float64(f.size+1), rng.Float64())) - 1)
}

// traffic makes the batches of a run. A batch depends only on the seed, the
// branch, the producer, its number and added, so it can be replayed and recounted.
type traffic struct {
	seed uint64
	keys []string
	// added is as in Record.
	added []Progress
	// full and spaces are as in Config.
	full, spaces bool

	shared family   // one catalogue, popular everywhere
	own    []family // seen at one branch only
	buried family   // far down every branch's list, yet high in the sum
	flat   family   // no skew at all
	wide   family   // many keys, all alike: only a list of them all proves anything
	tied   family   // equal totals, so that only key bytes decide
	zero   family   // mentioned, but one counter or both stay 0
	huge   family   // near a branch's limit, so that totals pass 2^53
	rising family   // each is unknown until it suddenly leads
	odd    family   // awkward text
	tree   family   // deep directories, some of which are keys too, and keys with queries
}

var prefixes = []string{"/shared/", "/shared/1", "/own/", "/own/1", "/flat/", "/wide/", "/wide/", "/tied/", "/zero/", "/huge/", "/rising/", "/odd/", "/odd/é", "/none/", "/"}

func newTraffic(seed uint64, branches int) *traffic {
	t := &traffic{seed: seed, added: make([]Progress, branches)}
	add := func(prefix string, size int) family {
		f := family{len(t.keys), size}
		for i := range size {
			t.keys = append(t.keys, fmt.Sprint(prefix, i))
		}
		return f
	}
	t.shared, t.flat, t.tied = add("/shared/", 1500), add("/flat/", 400), add("/tied/", 120)
	t.zero, t.huge, t.rising = add("/zero/", 20), add("/huge/", 4), add("/rising/", 500)
	t.buried, t.wide = add("/own/buried/", 12), add("/wide/", 3000)
	for branch := range branches {
		t.own = append(t.own, add(fmt.Sprintf("/own/%d/", branch), 150))
	}
	odd := []string{"", " ", "a", "a ", "A", "é", "éé", "e\u0301", "\uff5e", "\U0001f333", `"\`, "%00&k=1", "<b>", strings.Repeat("x", 2048-len("/odd/"))}
	t.odd = family{len(t.keys), len(odd)}
	for _, name := range odd {
		t.keys = append(t.keys, "/odd/"+name)
	}
	t.tree.first = len(t.keys)
	t.addTree("/tree/", 3)
	t.tree.size = len(t.keys) - t.tree.first
	return t
}

func (t *traffic) addTree(dir string, depth int) {
	t.keys = append(t.keys, dir, dir+"a", dir+"1.mp4", dir+"2.js")
	t.keys = append(t.keys, dir+"?a", dir+"1.mp4?s=1", dir+"1.mp4?s=/2.js", dir+"3.mp4?s=1", dir+"3.mp4?s=?")
	if depth > 0 {
		for _, name := range []string{"a/", "ab/", "b/", "é/", "/"} {
			t.addTree(dir+name, depth-1)
		}
	}
}

func (t *traffic) someKey(rng *rand.Rand) string {
	if t.full && rng.IntN(4) == 0 {
		return otherKey
	}
	return t.keys[oneOf(rng, t.shared.skewed(rng), t.huge.first, t.odd.at(rng.IntN(100)), rng.IntN(len(t.keys)))]
}

func (t *traffic) batch(branch, producer int, number uint64) []update {
	switch producer {
	case greeter:
		if t.full {
			return t.filling(branch)
		}
		return []update{{key: t.zero.at(0)}}
	case anonymous:
		return []update{{t.shared.at(branch), values{1, 1000}}}
	}
	rng := rand.New(rand.NewPCG(t.seed, uint64(branch)<<40|uint64(producer)<<32|number))
	weight := uint64(1) << (branch * 7 % 10) // branches differ in size by 500 times
	var batch []update
	hit := func(key int, requests uint64) {
		size := uint64(100) << (uint64(key) * 2654435761 >> 7 % 12)
		batch = append(batch, update{key, values{requests, requests * size}})
	}

	draws := 1 + rng.IntN(4)
	if number == 1 {
		draws = 200
	}
	for range draws {
		hit(t.shared.skewed(rng), 1+rng.Uint64N(weight))
		hit(t.own[branch].skewed(rng), 1+rng.Uint64N(8))
		batch = append(batch, update{t.flat.at(rng.IntN(t.flat.size)), values{1, 1000 + rng.Uint64N(3)}})
	}
	if number == 1 && producer == 0 {
		for i := range t.tied.size {
			// Each branch holds a different third of them.
			if (i+branch)%3 == 0 {
				batch = append(batch, update{t.tied.at(i), values{7, 7}})
			}
		}
		for i := range t.huge.size {
			batch = append(batch, update{t.huge.at(i), values{1, 1<<50 - 1<<30}})
		}
		for i := range t.odd.size {
			batch = append(batch, update{t.odd.at(i), values{3, 3}})
		}
	}
	if number == 1 && producer == 1 {
		for i := range t.wide.size {
			if (i+branch)%2 == 0 {
				batch = append(batch, update{t.wide.at(i), values{1, 100 + rng.Uint64N(2)}})
			}
		}
	}
	switch rng.IntN(8) {
	case 0:
		batch = append(batch, update{t.tied.at(rng.IntN(t.tied.size)), values{1, 0}})
	case 1:
		i := rng.IntN(t.zero.size)
		batch = append(batch, update{t.zero.at(i), values{uint64(i % 2), 0}})
	case 2:
		batch = append(batch, update{t.huge.at(rng.IntN(t.huge.size)), values{0, 1}})
	case 3:
		batch = append(batch, update{t.odd.at(rng.IntN(t.odd.size)), values{1, 0}})
	case 4, 5:
		hit(t.buried.at(rng.IntN(t.buried.size)), 4)
	case 6:
		// A crowd that grows everywhere at about the same time.
		hit(t.rising.at(int(number/40)), number)
	case 7:
		// A leader that appears at one branch, in one batch.
		if rng.IntN(30) == 0 {
			hit(t.rising.at(rng.IntN(t.rising.size)), 500*number)
		}
	}
	for range (draws + 1) / 2 {
		hit(t.tree.at(rng.IntN(t.tree.size)), 1+rng.Uint64N(4))
	}
	return withAddedCounters(batch, t.names(branch, producer, number))
}
