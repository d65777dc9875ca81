package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Query reads a request's parameters strictly: a misspelt one that was ignored
// would give a plausible answer to the wrong question. It keeps the first
// mistake, which Err returns, and meanwhile gives defaults.
type Query struct {
	values url.Values
	known  []string
	err    error
}

// ParseQuery starts reading r's parameters.
func ParseQuery(r *http.Request) *Query {
	values, err := url.ParseQuery(r.URL.RawQuery)
	q := &Query{values: values}
	if err != nil {
		q.Failf("the query string is malformed (%v): percent-encode its values", err)
	}
	return q
}

// Failf notes a mistake.
func (q *Query) Failf(format string, args ...any) {
	if q.err == nil {
		q.err = Problemf(http.StatusBadRequest, format, args...)
	}
}

// Err returns the first mistake, counting any parameter that nothing has read.
func (q *Query) Err() error {
	for name := range q.values {
		if len(q.known) == 0 {
			q.Failf("unknown parameter %.100q: this route takes none", name)
		} else if !slices.Contains(q.known, name) {
			// The misspelling may be the cause of another mistake, so it goes first.
			return Problemf(http.StatusBadRequest, "unknown parameter %.100q: this route takes %s", name, strings.Join(q.known, ", "))
		}
	}
	return q.err
}

// Has reports whether the parameter was given.
func (q *Query) Has(name string) bool { return q.values.Has(name) }

// All returns the values of a parameter that may be repeated.
func (q *Query) All(name string) []string {
	if !slices.Contains(q.known, name) {
		q.known = append(q.known, name)
	}
	return q.values[name]
}

// Text returns a parameter that may be given once, or "".
func (q *Query) Text(name string) string {
	values := q.All(name)
	if len(values) > 1 {
		q.Failf("give %s only once", name)
	}
	return q.values.Get(name)
}

// parse returns a parameter's value, or otherwise if it is absent or wrong.
func parse[T any](q *Query, name string, otherwise T, want func() string, read func(string) (T, bool)) T {
	text := q.Text(name)
	if !q.Has(name) {
		return otherwise
	}
	value, ok := read(text)
	if !ok {
		q.Failf("%s must be %s, not %q", name, want(), text)
		return otherwise
	}
	return value
}

// Uint returns a whole number from least to most.
func (q *Query) Uint(name string, otherwise, least, most uint64) uint64 {
	want := func() string {
		return "a whole number from " + strconv.FormatUint(least, 10) + " to " + strconv.FormatUint(most, 10)
	}
	return parse(q, name, otherwise, want, func(text string) (uint64, bool) {
		n, err := strconv.ParseUint(text, 10, 64)
		return n, err == nil && least <= n && n <= most
	})
}

// Fraction returns a number between 0 and 1, or 0 if it is absent.
func (q *Query) Fraction(name string) float64 {
	return parse(q, name, 0, func() string { return "a number above 0 and at most 1" }, func(text string) (float64, bool) {
		x, err := strconv.ParseFloat(text, 64)
		return x, err == nil && 0 < x && x <= 1
	})
}

// Bool returns false for a parameter that is absent.
func (q *Query) Bool(name string) bool {
	return parse(q, name, false, func() string { return "true or false" }, func(text string) (bool, bool) {
		b, err := strconv.ParseBool(text)
		return b, err == nil
	})
}

// Duration returns a duration from 0 to most, or 0 if it is absent.
func (q *Query) Duration(name string, most time.Duration) time.Duration {
	want := func() string { return "a duration such as 30s, from 0 to " + most.String() }
	return parse(q, name, 0, want, func(text string) (time.Duration, bool) {
		d, err := time.ParseDuration(text)
		return d, err == nil && 0 <= d && d <= most
	})
}

// Time returns the zero time for a parameter that is absent.
func (q *Query) Time(name string) time.Time {
	want := func() string { return "a time after 1970 in RFC 3339, such as 2027-01-04T09:00:00Z" }
	return parse(q, name, time.Time{}, want, func(text string) (time.Time, bool) {
		// The + of a time zone arrives as a space unless it was percent-encoded.
		t, err := time.Parse(time.RFC3339, strings.ReplaceAll(text, " ", "+"))
		return t, err == nil && t.Unix() > 0
	})
}

// NoParameters wraps a route that takes none.
func NoParameters(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := ParseQuery(r).Err(); err != nil {
			return err
		}
		return handler(w, r)
	}
}
