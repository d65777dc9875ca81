package roster

// When branches are closed. That is one column of the roster, so it is versioned, stored and
// recovered with the rest.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

const (
	// closedColumn has a branch's closures as SINCE/UNTIL in RFC 3339, with spaces between.
	closedColumn = "closed_periods"
	// openEnd stands for either time, as in ISO 8601.
	openEnd = ".."
	// maxClosures fit in a cell.
	maxClosures = 48
	// A closure from "now" by its sender's clock begins at most so much later by the coordinator's.
	clocksDiffer = time.Minute
)

// ErrClosure is wrapped by the error of a change of closures that its sender must mend.
var ErrClosure = errors.New("the roster is unchanged")

// never is later than any time of a closure. The zero time is earlier than any.
var never = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)

func endOf(c client.Closure) time.Time {
	if c.Until.IsZero() {
		return never
	}
	return c.Until
}

// ClosedThroughout returns the branches with a closure that spans a time, both ends included.
func (r *Roster) ClosedThroughout(first, last time.Time) map[string]client.Closure {
	closed := map[string]client.Closure{}
	for name, closures := range r.closures {
		for _, c := range closures {
			if !c.Since.After(first) && endOf(c).After(last) {
				closed[name] = c
			}
		}
	}
	return closed
}

// ClosedAfter returns the branches with a closure that ends after a time.
func (r *Roster) ClosedAfter(t time.Time) (names []string) {
	for name, closures := range r.closures {
		if slices.ContainsFunc(closures, func(c client.Closure) bool { return endOf(c).After(t) }) {
			names = append(names, name)
		}
	}
	return names
}

func (r *Roster) isClosed(branch string, at time.Time) bool {
	return slices.ContainsFunc(r.closures[branch], func(c client.Closure) bool { return !c.Since.After(at) && endOf(c).After(at) })
}

func isClosedColumn(label string) bool { return strings.EqualFold(label, closedColumn) }

// takeClosures turns the label closedColumn into closures. If a cell is faulty, it changes nothing.
func (r *Roster) takeClosures() error {
	i := slices.IndexFunc(r.Labels, isClosedColumn)
	if i < 0 {
		return nil
	}
	column := r.Labels[i]
	all := map[string][]client.Closure{}
	for _, entry := range r.Entries {
		closures, err := parseClosures(entry.Labels[column])
		if err != nil {
			return fmt.Errorf("the %s of %s: %w", closedColumn, entry.Name, err)
		}
		if len(closures) > 0 {
			all[entry.Name] = closures
		}
	}
	for _, entry := range r.Entries {
		delete(entry.Labels, column)
	}
	r.closures, r.Labels = all, slices.Delete(r.Labels, i, i+1)
	return nil
}

func parseClosures(cell string) (closures []client.Closure, _ error) {
	for period := range strings.FieldsSeq(cell) {
		since, until, _ := strings.Cut(period, "/")
		var c client.Closure
		if !parseEnd(since, &c.Since) || !parseEnd(until, &c.Until) || !c.Since.Before(endOf(c)) {
			return nil, fmt.Errorf("%.60q is not SINCE/UNTIL, as in 2027-01-04T18:00:00Z/2027-02-01T08:00:00Z, with %s for an open end", period, openEnd)
		}
		closures = withClosure(closures, c)
	}
	if len(closures) > maxClosures {
		return nil, fmt.Errorf("a branch may have %d closures", maxClosures)
	}
	return closures, nil
}

func parseEnd(text string, into *time.Time) bool {
	if text == openEnd {
		return true
	}
	t, err := time.Parse(time.RFC3339, text)
	*into = t.Truncate(time.Second).UTC()
	return err == nil && isWritable(*into)
}

// isWritable reports whether a time's year in UTC has the four digits of RFC 3339.
func isWritable(t time.Time) bool {
	return !t.Before(time.Time{}) && t.Before(never)
}

func formatClosures(closures []client.Closure) string {
	end := func(t time.Time) string {
		if t.IsZero() {
			return openEnd
		}
		return t.UTC().Format(time.RFC3339)
	}
	periods := make([]string, len(closures))
	for i, c := range closures {
		periods[i] = end(c.Since) + "/" + end(c.Until)
	}
	return strings.Join(periods, " ")
}

// withClosure returns closures in order, with another that joins those which it touches.
func withClosure(closures []client.Closure, added client.Closure) (all []client.Closure) {
	for _, c := range closures {
		if c.Since.After(endOf(added)) || added.Since.After(endOf(c)) {
			all = append(all, c)
			continue
		}
		if c.Since.Before(added.Since) {
			added.Since = c.Since
		}
		if endOf(c).After(endOf(added)) {
			added.Until = c.Until
		}
	}
	all = append(all, added)
	slices.SortFunc(all, func(a, b client.Closure) int { return a.Since.Compare(b.Since) })
	return all
}

// withoutClosure returns the parts of closures that are before or after a time in which the branch is open.
func withoutClosure(closures []client.Closure, open client.Closure) (left []client.Closure) {
	for _, c := range closures {
		before, after := c, c
		if endOf(c).After(open.Since) {
			before.Until = open.Since
		}
		if c.Since.Before(open.Until) {
			after.Since = open.Until
		}
		if c.Since.Before(open.Since) {
			left = append(left, before)
		}
		if endOf(c).After(endOf(open)) {
			left = append(left, after)
		}
	}
	return left
}

// withPresentEnded returns closures in which the one that has begun lasts no longer than a new one, if that spans the present too.
func withPresentEnded(closures []client.Closure, added client.Closure, now time.Time) []client.Closure {
	closures = slices.Clone(closures)
	for i, c := range closures {
		spans := added.Since.Before(now.Add(clocksDiffer)) && added.Until.After(now)
		if spans && !c.Since.After(now) && endOf(c).After(added.Until) {
			closures[i].Until = added.Until
		}
	}
	return closures
}

// changeClosures returns the roster after a change. A branch with too many closures forgets the
// oldest that have ended, and is then asked about those times like any other.
func (r *Roster) changeClosures(change client.ClosureChange, now time.Time) (*Roster, error) {
	period := client.Closure{Since: change.Since.Truncate(time.Second).UTC(), Until: change.Until.Truncate(time.Second).UTC()}
	if len(change.Branches) == 0 || !period.Since.Before(endOf(period)) || !isWritable(period.Since) || !isWritable(period.Until) {
		return nil, fmt.Errorf("%w: name some branches, and a time that ends after it begins", ErrClosure)
	}
	if slices.ContainsFunc(r.Labels, isClosedColumn) {
		return nil, fmt.Errorf("%w: rename its label %s first", ErrClosure, closedColumn)
	}
	next := &Roster{Labels: r.Labels, Entries: r.Entries, closures: map[string][]client.Closure{}}
	maps.Copy(next.closures, r.closures)
	for _, name := range change.Branches {
		if _, ok := r.Find(name); !ok {
			return nil, fmt.Errorf("%w: it has no branch %.80q", ErrClosure, name)
		}
		closures := r.closures[name]
		if change.Reopen {
			closures = withoutClosure(closures, period)
		} else {
			closures = withClosure(withPresentEnded(closures, period, now), period)
		}
		for len(closures) > maxClosures && endOf(closures[0]).Before(now) {
			closures = closures[1:]
		}
		if len(closures) > maxClosures {
			return nil, fmt.Errorf("%w: %s may have %d closures that have not ended", ErrClosure, name, maxClosures)
		}
		next.closures[name] = closures
		if len(closures) == 0 {
			delete(next.closures, name)
		}
	}
	return next, nil
}

// forgetOldest has each branch forget its oldest closure, if that has ended. It reports whether any had.
func (r *Roster) forgetOldest(now time.Time) (forgot bool) {
	for name, closures := range r.closures {
		if endOf(closures[0]).After(now) {
			continue
		}
		r.closures[name], forgot = closures[1:], true
		if len(closures) == 1 {
			delete(r.closures, name)
		}
	}
	return forgot
}

// ChangeClosures edits the roster that is stored, in one atomic step. Closures that have ended make room in a full one.
func (l *Ledger) ChangeClosures(ctx context.Context, to client.ClosureChange, now time.Time) (change client.RosterChange, err error) {
	err = l.change(ctx, func(v *view) (next *fleetstate.State, _ error) {
		edited, err := v.roster.changeClosures(to, now)
		for again := err == nil; again; again = errors.Is(err, ErrTooLarge) && edited.forgetOldest(now) {
			next, change, err = v.replaceRoster(edited, client.RosterEdit{Overwrite: true})
		}
		return next, err
	})
	return change, err
}
