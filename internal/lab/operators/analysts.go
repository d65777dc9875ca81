package operators

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// Analysts ask as often as operators do, but ask the questions that are more than a plain list: filters, groups,
// a window between any two instants, and one key's history. All are small and cover the whole fleet.

// HistoryPoints is how many hours an analyst's history has.
const HistoryPoints = 24

const (
	// One question in historyOdds is a history, of one of the popularKeys.
	historyOdds, popularKeys = 20, 1000
	// deepest is the largest depth that analysts ask for.
	deepest = 4
)

// These texts suit the synthetic keys, and a few of them the logs of real sites.
var (
	containsMenu = [][]string{{"sale"}, {"summer"}, {"gift", "kids"}, {"/0/"}, {"ic"}, {"no such text"}}
	excludeMenu  = [][]string{{"/img/"}, {"/api/", "/static/"}, {"promo"}, {"images"}}
	suffixMenu   = [][]string{{".mp4"}, {".webp", ".gif"}, {".js", ".json", ".html"}, {".txt"}}
)

// analysts draw from their own stream, so the operators ask the same with them or without.
type analysts struct {
	random   *rand.Rand
	prefixes []string
	// recent holds their questions within recall.
	recent []Ask
}

// schedule returns the questions that are due before end, in a schedule that starts after elapsed.
func (a *analysts) schedule(m Mix, elapsed, end time.Duration) (schedule []Ask) {
	for analyst := range m.Analysts {
		for _, at := range turns(a.random, m, end) {
			schedule = append(schedule, Ask{At: at, Operator: analyst})
		}
	}
	sortByTime(schedule)
	for i := range schedule {
		ask := &schedule[i]
		if a.random.IntN(historyOdds) == 0 {
			ask.HistoryOf = int(math.Pow(popularKeys, a.random.Float64()))
		} else {
			ask.Question = a.question(m, elapsed+ask.At)
		}
	}
	return schedule
}

// question repeats a recent question or opens a view, as an operator does.
func (a *analysts) question(m Mix, now time.Duration) (q client.Question) {
	a.recent = recalled(a.recent, now)
	if len(a.recent) > 0 && a.random.Float64() >= m.First {
		q = pick(a.random, a.recent).Question
	} else {
		q = a.open(m)
	}
	a.recent = append(a.recent, Ask{At: now, Question: q})
	return q
}

// open draws a view. Two in five are filtered, two grouped and one widened, and half have a prefix.
func (a *analysts) open(m Mix) client.Question {
	r := a.random
	q := client.Question{By: pick(r, counters), K: pick(r, smallK)}
	if r.IntN(2) == 0 && len(a.prefixes) > 0 {
		q.Prefix = pick(r, a.prefixes[:min(widest, len(a.prefixes))])
	}
	switch r.IntN(5) {
	case 0, 1:
		a.filter(&q)
	case 2, 3:
		q.Depth = 1 + r.IntN(deepest)
		if r.IntN(4) == 0 {
			a.filter(&q)
		}
	default:
		q.Widen = true
	}
	if q.Widen || r.IntN(4) == 0 {
		q.Last = pick(r, m.ranges())
	}
	if r.IntN(4) == 0 {
		q.Also = others(pick(r, alsoSets), q.By)
	}
	if r.IntN(4) == 0 {
		q.Sources = []string{"region"}
	}
	return q
}

// filter sets one, two or all three of contains, exclude and suffix.
func (a *analysts) filter(q *client.Question) {
	chosen := pick(a.random, []int{1, 1, 2, 2, 4, 4, 3, 5, 6, 7})
	if chosen&1 != 0 {
		q.Contains = pick(a.random, containsMenu)
	}
	if chosen&2 != 0 {
		q.Exclude = pick(a.random, excludeMenu)
	}
	if chosen&4 != 0 {
		q.Suffix = pick(a.random, suffixMenu)
	}
}

func others(counters []string, by string) []string {
	return slices.DeleteFunc(slices.Clone(counters), func(counter string) bool { return counter == by })
}
