package coordinator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	defaultK       = 100
	defaultCounter = "bytes_saved"
	// longestWait is below the longest lease that a branch gives a pin.
	longestWait   = time.Hour
	longestMaxAge = 366 * 24 * time.Hour
	maxTagBytes   = 128
)

// A question is what the scheduler is asked, and what the coordinator needs beside that to word the answer.
type question struct {
	schedule.Question
	// plan is "" for the coordinator's own.
	plan string
	// read is the one instant from which both of its windows are worked out.
	read time.Time
	// fromNow means that the window's start was worked out from the coordinator's clock.
	fromNow bool
	// sources has the labels by which to break down the traffic.
	sources []string
}

// attended wraps a route whose requests and answers count against the coordinator's memory, until they have been read.
func (n *Node) attended(handler httpapi.Handler) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		hangUp := func() {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // if it fails, the connection has gone already
			cancel()
		}
		ctx, done, err := n.engine.Attend(ctx, n.http.Asker(r), len(r.RequestURI), hangUp)
		if err != nil {
			n.engine.CountFailure(err)
			return explain(err)
		}
		defer done()
		park := func(body []byte) io.Reader { return n.engine.Park(ctx, body) }
		return explain(httpapi.Parking(w, park, func() error { return handler(w, r.WithContext(ctx)) }))
	}
}

func (n *Node) serveTop(w http.ResponseWriter, r *http.Request) error {
	q, err := n.readTop(httpapi.ParseQuery(r))
	if err != nil {
		return err
	}
	// These can fill every link for minutes.
	if q.plan != "" || q.Alpha != 0 || q.Cold {
		if err := n.http.Authorize(r, httpapi.Admin); err != nil {
			return err
		}
	}
	q.Asker = n.http.Asker(r)
	answer, err := n.top(r.Context(), q)
	if err != nil {
		return err
	}
	return httpapi.AppendJSON(w, answer.Encoder(r.Context()))
}

func (n *Node) readTop(query *httpapi.Query) (*question, error) {
	counter, k, prefix := n.readCounter(query), query.Uint("k", defaultK, 1, plan.MaxK), readPrefix(query)
	q := n.readScope(query)
	q.K, q.Selection.Counter, q.Selection.Prefix = int(k), counter, prefix
	// client.Question says why max_age, explain and cold are off unless asked for, and when to ask.
	q.MaxAge, q.Explain, q.Tag = query.Duration("max_age", longestMaxAge), query.Bool("explain"), query.Text("tag")
	for _, name := range query.All("also") {
		q.Also = q.Also.With(n.findCounter(query, "also", name))
	}
	q.Selection.Filter, q.Selection.Depth = readFilter(query), int(query.Uint("depth", 0, 1, item.MaxDepth))
	if readByPath(query) {
		q.Selection.Depth += item.ByPath
	}
	q.sources = n.readSources(query)
	n.readComparison(query, q)
	q.plan, q.Alpha, q.Cold = query.Text("plan"), query.Fraction("alpha"), query.Bool("cold")
	switch {
	case q.Tag != "" && (len(q.Tag) > maxTagBytes || item.CheckKey([]byte(q.Tag)) != nil):
		query.Failf("tag must be at most %d bytes of UTF-8 with no control characters", maxTagBytes)
	case query.Has("plan") && q.plan != engine.Adaptive && q.plan != engine.TPUT:
		query.Failf("plan must be %s or %s, not %q", engine.Adaptive, engine.TPUT, q.plan)
	}
	return q, query.Err()
}

// readPrefix returns a copy, as readFilter does. A view keeps both, and must not keep the whole request alive.
func readPrefix(query *httpapi.Query) string {
	prefix := query.Text("prefix")
	if len(prefix) > item.MaxKeyBytes {
		query.Failf("prefix must be at most %d bytes, as keys are", item.MaxKeyBytes)
	}
	return strings.Clone(prefix)
}

func readFilter(query *httpapi.Query) item.Filter {
	filter, err := item.NewFilter(query.All("contains"), query.All("exclude"), query.All("suffix"))
	if err != nil {
		query.Failf("%v", err)
	}
	clone := func(t item.Texts) item.Texts { return item.Texts(strings.Clone(string(t))) }
	return item.Filter{Contains: clone(filter.Contains), Exclude: clone(filter.Exclude), Suffix: clone(filter.Suffix)}
}

// top has the engine answer a question, and adds what the answer's batches have really counted.
func (n *Node) top(ctx context.Context, q *question) (*engine.Answer, error) {
	asked := n.config.Now()
	if err := n.holdUntilReady(ctx, &q.Question); err != nil {
		n.engine.CountFailure(err)
		return nil, explain(err)
	}
	n.suspensions.look(n.config.Uptime, n.engine.Outdate)
	if q.Rises > 0 {
		n.keepPace(q)
	}
	answer, closed, doubt, err := verifiedAmongOpen(ctx, n, q, func(ctx context.Context, sent *schedule.Question) (*engine.Answer, error) {
		return n.engine.Top(ctx, sent, q.plan)
	}, func(a *engine.Answer) []proof.Part { return a.Parts })
	if err != nil {
		return nil, explain(err)
	}
	covered := partsOf(answer.Snapshots(), absent(answer.Missing))
	asked = asked.Add(-seconds(answer.AgeSeconds))
	if q.fromNow {
		if err := n.checkClock(asked, covered); err != nil {
			return nil, err
		}
	}
	answer.Since, answer.Until = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until)
	answer.Missing = n.withFeedProblems(answer.Missing)
	addWindowShares(answer.Missing, q.Selection, covered, asked)
	answer.Coverage = n.answerCoverage(q.Selection, q.Also.Counters().With(q.Selection.Counter), covered, answer.Missing)
	answer.Seconds = lengthSoFar(q.Selection, covered, asked)
	if q.Also.Has(item.Before) {
		answer.Before = n.comparison(q, answer.Snapshots(), answer.Missing, answer.Seconds)
		answer.WrittenOff = oneForEachBranch(slices.Concat(answer.WrittenOff, answer.Before.WrittenOff))
	}
	answer.Removed, answer.Closed = n.removedFrom(q, answer.Roster), closed
	answer.ClosedButCounting = n.noteClosures(q, asked, answer.Missing, func(branch string) bool {
		p := partOf(covered, branch)
		return p != nil && p.traffic > 0
	})
	addRatios(answer.Answer)
	if answer.Unsaved != nil && doubt == nil {
		doubt = &client.Unverified{Since: asked.UTC(), Reason: "this coordinator cannot save what it has counted"}
	}
	markUnverified(answer.Answer, doubt)
	answer.Sources = map[string][]client.Source{}
	for _, label := range q.sources {
		answer.Sources[label] = sources(answer.Roster, label, covered, absent(answer.Missing))
	}
	return answer, nil
}

func (n *Node) serveItem(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	q := n.readScope(query)
	q.Asker = n.http.Asker(r)
	q.readKey(query)
	needed := n.readNeeded(query)
	if err := query.Err(); err != nil {
		return err
	}
	found, err := n.lookUpOne(r.Context(), q)
	if err != nil {
		return explain(err)
	}
	for _, counter := range unusedCounters(needed, found) {
		leaveOut(counter, &found.Coverage, found.Lower, found.Totals)
		for _, holder := range found.Holders {
			delete(holder.Values, counter)
		}
	}
	return httpapi.WriteJSON(w, found.ItemAnswer)
}

// lookUpOne is lookUp for a question that needs no other, and counts its outcome.
func (n *Node) lookUpOne(ctx context.Context, q *question) (answer.Lookup, error) {
	found, err := n.lookUp(ctx, q)
	if err != nil {
		n.engine.CountFailure(err)
	} else {
		n.engine.CountAnswer(found.Status)
	}
	return found, err
}

// lookUp has the engine answer a question with a Key. Unlike top, it returns the engine's errors as they are.
func (n *Node) lookUp(ctx context.Context, q *question) (none answer.Lookup, _ error) {
	asked := n.config.Now()
	if err := n.holdUntilReady(ctx, &q.Question); err != nil {
		return none, err
	}
	found, closed, doubt, err := verifiedAmongOpen(ctx, n, q, n.engine.Item, func(l answer.Lookup) []proof.Part { return l.Parts })
	if err != nil {
		return none, err
	}
	answer, covered := found.ItemAnswer, partsOf(found.Named, absent(found.Missing))
	if q.fromNow {
		if err := n.checkClock(asked, covered); err != nil {
			return none, err
		}
	}
	answer.Since, answer.Until = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until)
	answer.Missing = n.withFeedProblems(answer.Missing)
	addWindowShares(answer.Missing, q.Selection, covered, asked)
	answer.ByPath, answer.Coverage = q.Selection.Paths(), n.answerCoverage(q.Selection, everyCounter, covered, answer.Missing)
	answer.HitRatio, answer.ByteHitRatio = ratios(answer.Lower, answer.Coverage)
	answer.Removed, answer.Closed = n.removedFrom(q, found.Roster), closed
	answer.ClosedButCounting = n.noteClosures(q, asked, answer.Missing, func(branch string) bool {
		_, holds := slices.BinarySearchFunc(answer.Holders, branch, func(h client.Holder, name string) int { return strings.Compare(h.Branch, name) })
		return holds
	})
	if doubt != nil {
		answer.Status, answer.Unverified, answer.Totals = client.Incomplete, doubt, nil
	}
	return found, nil
}

// explain turns an engine error that the asker can act on into an HTTP problem.
func explain(err error) error {
	switch {
	case errors.Is(err, answer.ErrWhere), errors.Is(err, schedule.ErrWindow), errors.Is(err, engine.ErrAlsoByTPUT):
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, schedule.ErrBusy):
		return httpapi.Laterf(http.StatusTooManyRequests, "%v", err)
	case errors.Is(err, engine.ErrStopping), errors.Is(err, replybudget.ErrUnread), errors.Is(err, engine.ErrDisk):
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v: ask another, or this one in a moment", err)
	}
	return err
}

// readCounter reads the counter to rank by. The default is bytes_saved, or the first counter in a fleet without
// it.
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
	if counter < 0 && parameter == "also" && strings.Contains(name, ",") {
		query.Failf("also takes one counter: repeat it for more, as in also=requests&also=misses")
	} else if counter < 0 {
		query.Failf("%s must be one of %s, not %q", parameter, strings.Join(n.config.Counters, ", "), name)
	}
	return max(counter, 0)
}

// readScope reads the branches and the window of a question.
func (n *Node) readScope(query *httpapi.Query) *question {
	q := n.readBranches(query)
	n.readWindow(query, q)
	return q
}

// readBranches reads which branches to ask about which key space, and how long to wait for them.
func (n *Node) readBranches(query *httpapi.Query) *question {
	q := readWhereAndWait(query)
	q.Selection.Space = readSpace(query)
	return q
}

// readWhereAndWait is readBranches for a route that is only about objects.
func readWhereAndWait(query *httpapi.Query) *question {
	q := &question{}
	for _, text := range query.All("where") {
		label, value, ok := strings.Cut(text, "=")
		if !ok {
			query.Failf("where must be LABEL=VALUE or LABEL!=VALUE, such as region=north, not %q", text)
		}
		if q.Where == nil {
			q.Where = map[string][]string{}
		}
		q.Where[label] = append(q.Where[label], value)
	}
	q.Wait = query.Duration("wait", longestWait)
	return q
}
