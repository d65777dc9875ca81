package question

// A standby sends the active coordinator the very request whose rights it has checked, and never its text.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// ForwardPath is the route of ServeForwarded, which only other coordinators can reach.
	ForwardPath = "/v1/question"
	// A reply comes with its status, and a ranking with the length of its window.
	statusHeader, secondsHeader = "Treetop-Status", "Treetop-Window-Seconds"
	// mostForwardedBytes is far more than the longest question that is taken.
	mostForwardedBytes = 8 << 20
	// Two coordinators hear a branch for the last time within contactsApart of each other, if it dies.
	contactsApart = 6 * time.Second
)

// A forwarded request is sent in gob, since a prefix need not be UTF-8.
type forwarded struct {
	Request Request
	// It was sent at Sent by the standby's clock, and Spent after it came.
	Sent  time.Time
	Spent time.Duration
	// The rest are as in a course.
	Admitted bool
	Rounds   int
	Heard    map[string]time.Time
}

// Format identifies the fields of a forwarded request. Coordinators that differ in it
// must each answer alone, since one would pass over a field that it does not know.
func Format() string { return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%#v", forwarded{}))) }

// refusedBy is the 429 of the coordinator with some URL.
type refusedBy struct {
	error
	url string
}

func (r refusedBy) Unwrap() error { return r.error }

// forward returns another coordinator's reply. The error is errNoReply if there is none, or this coordinator may do better.
func (svc *Service) forward(ctx context.Context, q *Request, route mirror.Route) (*Reply, error) {
	isCurrent := svc.confirmMeanwhile(ctx)
	// Only a ranking bounds a missing branch.
	ranks := q.Kind == Top
	if ranks && route.GiveHeads(ctx) != nil {
		return nil, errNoReply
	}
	var message bytes.Buffer
	if err := gob.NewEncoder(&message).Encode(forwarded{*q, svc.Now(), time.Since(q.arrived), q.admitted, q.rounds, svc.heardClosed(q)}); err != nil {
		return nil, err
	}
	reply := new(Reply)
	got, err := route.Forward(ctx, ForwardPath, message.Bytes())
	if err != nil {
		return nil, errNoReply
	}
	defer got.Body.Close()
	reply.AnsweredBy = got.Header.Get(client.AnsweredByHeader)
	if got.StatusCode == http.StatusTooManyRequests && !q.admitted {
		return nil, refusedBy{schedule.ErrBusy, reply.AnsweredBy}
	}
	// Any other refusal may be the other's own trouble.
	if got.StatusCode != http.StatusOK || got.ContentLength < 0 {
		return nil, errNoReply
	}
	incomplete, room := got.Header.Get(statusHeader) == string(client.Incomplete), int(got.ContentLength)
	if !q.relays {
		room *= 3 // for its values, and their new text
	}
	if err := replybudget.Reserve(ctx, room); ctx.Err() != nil {
		return nil, errNoReply
	} else if err != nil {
		return nil, err
	}
	body := make([]byte, got.ContentLength)
	if _, err := io.ReadFull(got.Body, body); err != nil {
		return nil, errNoReply
	}
	if incomplete && svc.mayDoBetter(body) || !isCurrent() || ranks && route.TakeHeads(ctx) != nil {
		var dropped struct{ Rounds int }
		_ = json.Unmarshal(body, &dropped) // only some kinds have them
		q.rounds = max(q.rounds, dropped.Rounds)
		return nil, errNoReply
	}
	if q.relays {
		reply.relayed = body
	} else if reply.decode(q.Kind, body) != nil {
		return nil, errNoReply
	} else if ranks {
		reply.Top.Seconds, _ = strconv.ParseFloat(got.Header.Get(secondsHeader), 64) // describeForwarded has written it
	}
	return reply, nil
}

// ServeForwarded answers a request that another coordinator has let in.
func (svc *Service) ServeForwarded(w http.ResponseWriter, r *http.Request) error {
	var f forwarded
	message, err := io.ReadAll(io.LimitReader(r.Body, mostForwardedBytes))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(message)).Decode(&f)
	}
	if err != nil || kindOf(f.Request.Kind).read == nil {
		return httpapi.Problemf(http.StatusBadRequest, "this is no forwarded question: %v", err)
	}
	// One of two clocks that differ is wrong, and must not cost the other coordinator its windows.
	ahead := f.Sent.Sub(svc.Now())
	if ahead.Abs() > window.ClockTolerance(svc.Hour) {
		return httpapi.Problemf(http.StatusServiceUnavailable, "the clocks of the two coordinators differ by %v", ahead)
	}
	svc.Peers.Route() // this one may become active by it
	text := len(f.Request.Key) + len(f.Request.Selection.Prefix) + len(fmt.Sprint(f.Request.Where, f.Request.Selection.Filter))
	return svc.respond(w, r, &f.Request, text, EveryRight,
		course{arrived: time.Now().Add(-f.Spent), admitted: f.Admitted, rounds: f.Rounds, stays: true, heard: f.Heard, ahead: ahead})
}

// describeForwarded tells the standby what it needs of a reply that it may not decode.
func describeForwarded(h http.Header, reply *Reply) {
	h.Set(statusHeader, string(reply.Status()))
	if reply.Top != nil {
		h.Set(secondsHeader, strconv.FormatFloat(reply.Top.Seconds, 'g', -1, 64))
	}
}

// confirmMeanwhile has the store read while another coordinator answers. Only that shows that a rotation has not shut the other out.
func (svc *Service) confirmMeanwhile(ctx context.Context) (isCurrent func() bool) {
	current := make(chan bool, 1)
	go func() {
		var doubt *client.Unverified
		footing, err := svc.begin(ctx)
		if err == nil {
			doubt, err = footing.Confirm(ctx)
		}
		current <- doubt == nil && err == nil
	}()
	return func() bool { return <-current }
}

// mayDoBetter reports whether another coordinator's incomplete answer is unverified, or lacks more branches than this one's would.
// One that is unverified is never passed on, since it may count a branch that this coordinator knows to be revoked.
func (svc *Service) mayDoBetter(body []byte) bool {
	var answer turnout
	return json.Unmarshal(body, &answer) != nil || svc.mayOutdo(answer) || slices.ContainsFunc(answer.Points, svc.mayOutdo) ||
		answer.Before != nil && svc.mayOutdo(*answer.Before)
}

// A turnout is what any kind of answer says of its branches. A history has one for each point, and a comparison one for the earlier window.
type turnout struct {
	Unverified *client.Unverified
	Missing    []client.Missing
	Snapshots  map[string]struct{}
	Points     []turnout
	Before     *turnout
}

func (svc *Service) mayOutdo(answer turnout) bool {
	own := svc.Health()
	if answer.Unverified != nil || !own.Ready || !own.Verified {
		return answer.Unverified != nil
	}
	lastContacts := map[string]time.Time{}
	for _, m := range answer.Missing {
		delete(answer.Snapshots, m.Branch)
		if m.Reason == client.Unreachable || m.Reason == client.Late {
			lastContacts[m.Branch] = *cmp.Or(m.LastContact, new(time.Time))
		}
	}
	if len(lastContacts) == 0 {
		return false
	}
	// To lose most branches at once is more likely the other's trouble than theirs.
	cutOff, gained := 2*len(lastContacts) > own.Branches, 0
	for _, b := range svc.Fleet.Branches().Branches {
		theirs, unreached := lastContacts[b.Name]
		if _, answered := answer.Snapshots[b.Name]; answered && b.State == client.StateDown {
			gained--
		} else if unreached && b.State == client.StateUp && (cutOff || b.LastContact != nil && b.LastContact.Sub(theirs) > contactsApart) {
			gained++
		}
	}
	return gained > 0
}
