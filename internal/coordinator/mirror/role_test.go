package mirror

import (
	"slices"
	"testing"
	"time"
)

func fit(id string, changes ...func(*beat)) *beat {
	b := &beat{ID: id, Health: Health{Verified: true, Ready: true, Reached: 100, Branches: 100}}
	for _, change := range changes {
		change(b)
	}
	return b
}

func activeIn(term uint64) func(*beat) { return func(b *beat) { b.Active, b.Term = true, term } }
func reaching(n int) func(*beat)       { return func(b *beat) { b.Reached = n } }
func starting(b *beat)                 { b.Ready = false }
func stopping(b *beat)                 { b.Stopping = true }
func unverified(b *beat)               { b.Verified = false }

func TestWhoAnswers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		self  *beat
		heard []*beat
		after time.Duration
		// want is "" for itself. Term is its own if it is active afterwards, and else 0.
		want string
		term uint64
	}{
		"alone":                              {self: fit("a"), term: 1},
		"the first to be asked":              {self: fit("a"), heard: []*beat{fit("b", func(b *beat) { b.Term = 4 })}, term: 5},
		"a standby":                          {self: fit("a"), heard: []*beat{fit("b", activeIn(1))}, want: "b"},
		"of two active ones, the later":      {self: fit("c"), heard: []*beat{fit("a", activeIn(2)), fit("b", activeIn(1))}, want: "a"},
		"one that wakes and has a successor": {self: fit("b", activeIn(1)), heard: []*beat{fit("a", activeIn(2))}, want: "a"},
		"that successor":                     {self: fit("a", activeIn(2)), heard: []*beat{fit("b", activeIn(1))}, term: 2},
		"a tie, at the loser":                {self: fit("a", activeIn(1)), heard: []*beat{fit("b", activeIn(1))}, want: "b"},
		"a tie, at the winner":               {self: fit("b", activeIn(1)), heard: []*beat{fit("a", activeIn(1))}, term: 1},
		"one that stops":                     {self: fit("a", activeIn(1), stopping), heard: []*beat{fit("b", starting), fit("c")}, want: "c"},
		"the last one that stops":            {self: fit("a", activeIn(1), stopping), heard: []*beat{fit("b", stopping)}},
		"one that starts":                    {self: fit("a", starting), heard: []*beat{fit("b")}, want: "b"},
		"one that doubts its store":          {self: fit("a", unverified), heard: []*beat{fit("b", activeIn(1))}},
		"an active one that comes to":        {self: fit("a", activeIn(1), unverified), heard: []*beat{fit("b")}},
		"far ahead of the active one":        {self: fit("a"), heard: []*beat{fit("b", activeIn(1), reaching(89))}, term: 2},
		"a little ahead, for a moment":       {self: fit("a"), heard: []*beat{fit("b", activeIn(1), reaching(99))}, after: lagLasts / 2, want: "b"},
		"a little ahead, for long":           {self: fit("a"), heard: []*beat{fit("b", activeIn(1), reaching(99))}, after: lagLasts, term: 2},
		"active, and cut off":                {self: fit("a", activeIn(1), reaching(49)), heard: []*beat{fit("b")}, want: "b"},
		"active, and all are cut off":        {self: fit("a", activeIn(1), reaching(0)), heard: []*beat{fit("b", reaching(0))}, term: 1},
	} {
		r, now := role{self: *test.self, heard: test.heard}, time.Unix(1e9, 0)
		r.review(now)
		var got string
		if to := r.route(now.Add(test.after)); to != nil {
			got = to.ID
		}
		if got != test.want || r.self.Active != (test.term > 0) || r.self.Active && r.self.Term != test.term {
			t.Errorf("%s: %q answers, and it is now %+v", name, got, r.self)
		}
	}
}

func TestOneCoordinatorHasTheUpkeepAndIsNotActiveByIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		all  []*beat
		want string
	}{
		"alone":              {[]*beat{fit("a")}, "a"},
		"nobody has asked":   {[]*beat{fit("a"), fit("c"), fit("b")}, "c"},
		"one reaches more":   {[]*beat{fit("a"), fit("b", reaching(99))}, "a"},
		"one is active":      {[]*beat{fit("a", activeIn(1)), fit("b")}, "a"},
		"one is starting":    {[]*beat{fit("a"), fit("b", starting)}, "a"},
		"the active stopped": {[]*beat{fit("a"), fit("b", stopping)}, "a"},
	} {
		for i, self := range test.all {
			r, now := role{self: *self, heard: slices.Delete(slices.Clone(test.all), i, i+1)}, time.Unix(1e9, 0)
			r.review(now)
			if has := r.hasUpkeep(now); has != (self.ID == test.want) || r.self.Active != self.Active {
				t.Errorf("%s: %s has the upkeep: %v, and is now %+v", name, self.ID, has, r.self)
			}
		}
	}
}
