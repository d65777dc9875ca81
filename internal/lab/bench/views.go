package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
)

// The reference load's familiar views, and the k that operators ask for.
const (
	familiarViews = 20
	largestK      = 100
)

var usualK = []int{10, 20, 50, largestK, largestK}

var counters = []string{"bytes_saved", "requests"}

// A repertoire is the questions that operators can ask of a fleet.
type repertoire struct {
	random   *rand.Rand
	prefixes []string
	regions  []string
	// familiar is in falling order of popularity.
	familiar []client.Question
	// asked holds every view that has been handed out.
	asked map[string]bool
}

// newRepertoire draws the familiar views from seed, and all else from draws.
func newRepertoire(seed, draws uint64, prefixes []string, sites []launch.Site) *repertoire {
	r := &repertoire{random: rand.New(rand.NewPCG(seed, 0xfa)), prefixes: prefixes, asked: map[string]bool{}}
	for _, s := range sites {
		r.regions = append(r.regions, s.Region)
	}
	slices.Sort(r.regions)
	r.regions = slices.Compact(r.regions)
	// The two most popular views are unfiltered. Of the others, half have a
	// prefix, a third a where and a sixth both, so that 11 of 20 reach every branch.
	for i := range familiarViews {
		scope := "all"
		if i >= len(counters) {
			scope = []string{"prefix", "where", "prefix", "both", "where", "prefix"}[(i-len(counters))%6]
		}
		q, _ := r.unasked(func() client.Question { return r.view(counters[i%len(counters)], scope, 8) })
		r.familiar = append(r.familiar, q)
	}
	r.random = rand.New(rand.NewPCG(draws, 0xd0))
	return r
}

// view draws a view of the given scope, with one of so many of the widest prefixes.
func (r *repertoire) view(by, scope string, prefixes int) client.Question {
	q := client.Question{By: by, K: largestK}
	if scope == "prefix" || scope == "both" {
		q.Prefix = r.prefixes[r.random.IntN(min(prefixes, len(r.prefixes)))]
	}
	if scope == "where" || scope == "both" {
		// One region, an eighth of them, a quarter or a half.
		count := max(1, len(r.regions)/[]int{launch.Regions, 8, 4, 2}[r.random.IntN(4)])
		for _, i := range r.random.Perm(len(r.regions))[:count] {
			q.Where = append(q.Where, "region="+r.regions[i])
		}
		slices.Sort(q.Where)
	}
	return q
}

// unasked draws until it has a new view, and reports false if it finds none.
func (r *repertoire) unasked(draw func() client.Question) (q client.Question, found bool) {
	for range 100 {
		if q = draw(); !r.asked[viewName(q)] {
			r.asked[viewName(q)] = true
			return q, true
		}
	}
	return q, false
}

// nextFamiliar draws a view with Zipf popularity, exponent 1.
func (r *repertoire) nextFamiliar() client.Question {
	for {
		if i := r.random.IntN(len(r.familiar)); r.random.IntN(i+1) == 0 {
			q := r.familiar[i]
			q.K = usualK[r.random.IntN(len(usualK))]
			return q
		}
	}
}

// nextFirstTime draws a view that has not been asked about, half the time of the
// whole fleet. When such views run out, it has the coordinator forget instead.
func (r *repertoire) nextFirstTime() client.Question {
	scope := []string{"prefix", "prefix", "where", "both"}[r.random.IntN(4)]
	q, found := r.unasked(func() client.Question {
		// Wide prefixes are the likelier, while they last.
		return r.view(counters[r.random.IntN(len(counters))], scope, 1+r.random.IntN(len(r.prefixes)))
	})
	q.K, q.Cold = usualK[r.random.IntN(len(usualK))], !found
	return q
}

// viewName tells views apart, and is short enough for a report.
func viewName(q client.Question) string {
	name := q.By
	if q.Prefix != "" {
		name += " under " + q.Prefix
	}
	if len(q.Where) > 0 {
		name += " in " + strings.ReplaceAll(strings.Join(q.Where, ","), "region=", "")
	}
	if !q.Since.IsZero() {
		name += fmt.Sprintf(" since %s", q.Since.UTC().Format("15:04:05"))
	}
	return name
}

// selected returns the places of the branches that a question is about.
func selected(sites []launch.Site, q client.Question) []int {
	regions := map[string]bool{}
	for _, where := range q.Where {
		regions[strings.TrimPrefix(where, "region=")] = true
	}
	var branches []int
	for _, s := range sites {
		if len(regions) == 0 || regions[s.Region] {
			branches = append(branches, s.Index)
		}
	}
	return branches
}
