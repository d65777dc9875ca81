package coordinator

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/engine"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/schedule"
)

const (
	defaultK       = 100
	defaultCounter = "bytes_saved"
	// longestWait is below the longest lease that a branch gives a pin.
	longestWait   = time.Hour
	longestMaxAge = 366 * 24 * time.Hour
	maxTagBytes   = 128
)

func (n *Node) serveTop(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	counter, k, prefix := n.readCounter(query), query.Uint("k", defaultK, 1, plan.MaxK), query.Text("prefix")
	q := n.readScope(r, query)
	q.K, q.Selection.Counter, q.Selection.Prefix = int(k), counter, prefix
	q.MaxAge, q.Explain, q.Tag = query.Duration("max_age", longestMaxAge), query.Bool("explain"), query.Text("tag")
	for _, name := range query.All("also") {
		q.Also = q.Also.With(n.findCounter(query, "also", name))
	}
	chosen := query.Text("plan")
	q.Alpha, q.Cold = query.Fraction("alpha"), query.Bool("cold")
	switch {
	case len(prefix) > item.MaxKeyBytes:
		query.Failf("prefix must be at most %d bytes, as keys are", item.MaxKeyBytes)
	case q.Tag != "" && (len(q.Tag) > maxTagBytes || item.CheckKey([]byte(q.Tag)) != nil):
		query.Failf("tag must be at most %d bytes of UTF-8 with no control characters", maxTagBytes)
	case query.Has("plan") && chosen != engine.Adaptive && chosen != engine.TPUT:
		query.Failf("plan must be %s or %s, not %q", engine.Adaptive, engine.TPUT, chosen)
	}
	if err := query.Err(); err != nil {
		return err
	}
	// These can fill every link for minutes.
	if chosen != "" || q.Alpha != 0 || q.Cold {
		if err := n.http.Authorize(r, httpapi.Admin); err != nil {
			return err
		}
	}
	if err := n.holdUntilReady(r.Context(), q); err != nil {
		return err
	}
	answer, err := n.engine.Top(r.Context(), q, chosen)
	if err != nil {
		return explain(err)
	}
	answer.Since, answer.Until, answer.KeptSince = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until), n.keptSince(q.Selection)
	return httpapi.AppendJSON(w, answer.AppendJSON)
}

func (n *Node) serveItem(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	key, q := query.Text("key"), n.readScope(r, query)
	if err := item.CheckKey([]byte(key)); err != nil {
		query.Failf("key: %v", err)
	}
	if err := query.Err(); err != nil {
		return err
	}
	if err := n.holdUntilReady(r.Context(), q); err != nil {
		return err
	}
	q.Key = key
	answer, err := n.engine.Item(r.Context(), q)
	if err != nil {
		return explain(err)
	}
	answer.Since, answer.Until, answer.KeptSince = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until), n.keptSince(q.Selection)
	return httpapi.WriteJSON(w, answer)
}

// explain turns the engine's errors that are the asker's business into problems.
func explain(err error) error {
	switch {
	case errors.Is(err, answer.ErrWhere), errors.Is(err, schedule.ErrWindow), errors.Is(err, engine.ErrAlsoByTPUT):
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, schedule.ErrBusy):
		return httpapi.Laterf(http.StatusTooManyRequests, "%v", err)
	case errors.Is(err, engine.ErrStopping):
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v: ask another, or this one in a moment", err)
	}
	return err
}

// readCounter falls back on the first counter in a fleet that has no bytes_saved.
func (n *Node) readCounter(query *httpapi.Query) int {
	name := query.Text("by")
	if !query.Has("by") {
		return max(slices.Index(n.config.Counters, defaultCounter), 0)
	}
	return n.findCounter(query, "by", name)
}

// findCounter returns the position of the counter that a parameter names.
func (n *Node) findCounter(query *httpapi.Query, parameter, name string) int {
	counter := slices.Index(n.config.Counters, name)
	if counter < 0 {
		query.Failf("%s must be one of %s, not %q", parameter, strings.Join(n.config.Counters, ", "), name)
	}
	return max(counter, 0)
}

// readScope reads the parameters that every kind of question takes.
func (n *Node) readScope(r *http.Request, query *httpapi.Query) *schedule.Question {
	q := &schedule.Question{Asker: n.http.Asker(r)}
	for _, text := range query.All("where") {
		label, value, ok := strings.Cut(text, "=")
		if !ok {
			query.Failf("where must be LABEL=VALUE, such as region=north, not %q", text)
		}
		if q.Where == nil {
			q.Where = map[string][]string{}
		}
		q.Where[label] = append(q.Where[label], value)
	}
	q.Wait = query.Duration("wait", longestWait)
	q.Selection.Since, q.Selection.Until = n.readWindow(query)
	return q
}
