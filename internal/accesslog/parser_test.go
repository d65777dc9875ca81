package accesslog

import (
	"testing"
)

// A tally is what a log adds up to.
type tally struct {
	keys        map[string][6]uint64 // in the order of Measures
	causes      []error
	unreadable  int
	bytesServed bool
}

func newParser(t testing.TB, rules Rules) *Parser {
	t.Helper()
	if rules.Counters == nil {
		rules.Counters = Measures
	}
	p, err := NewParser(rules)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func countAll(t testing.TB, rules Rules, log string) tally {
	t.Helper()
	sum := tally{keys: map[string][6]uint64{}}
	for r := range newParser(t, rules).Records([]byte(log)) {
		if r.Kind == Traffic {
			values := sum.keys[r.Key]
			for i, n := range r.Values {
				values[i] += n
			}
			sum.keys[r.Key] = values
		} else if r.Kind == Unreadable {
			sum.unreadable++
		}
		if r.Cause != nil {
			sum.causes = append(sum.causes, r.Cause)
		}
		sum.bytesServed = sum.bytesServed || r.BytesServed
	}
	return sum
}

func (t tally) total() (sum [6]uint64) {
	for _, values := range t.keys {
		for i, n := range values {
			sum[i] += n
		}
	}
	return sum
}

func (t tally) requests() map[string]uint64 {
	all := map[string]uint64{}
	for key, values := range t.keys {
		if values[requests] > 0 {
			all[key] = values[requests]
		}
	}
	return all
}
