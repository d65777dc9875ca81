package shops

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// The promises that Judge holds a record against.
const (
	Reports      = "reports"       // a row that is not missing lacks nothing, and no row has too much
	Acknowledged = "acknowledged"  // an exact answer has all that was acknowledged, and no more than was sent
	LeftOut      = "left-out"      // a shop that has counted is in an answer, or is named and fairly left out
	Repeated     = "repeated"      // the exact figures of a rise that is asked again and again are true
	Expires      = "expires"       // clients are in no file or answer once their time is over
	Rights       = "rights"        // and are shown only with the right
	StopsGently  = "stops-gently"  // a node that is stopped ends its questions, and exits with 0
	WithinMemory = "within-memory" // no node passes its limit
	Recovers     = "recovers"      // nothing that the run waits for fails to come
)

// Promises lists those that only this package tests.
func Promises() []string {
	return []string{Reports, Acknowledged, LeftOut, Repeated, Expires, Rights, StopsGently, WithinMemory}
}

// A Violation is evidence that a promise was broken. Where points into the record, and What says how.
type Violation struct {
	Promise     string
	At          time.Time
	Where, What string
}

// A Verdict is what the judge made of a record.
type Verdict struct {
	Violations []Violation
	// Tests counts how often each promise was put to the test.
	Tests map[string]int
}

// These are the most memory that a coordinator is given, and that a branch of any size may take.
const coordinatorBytes, branchBytes = 256 << 20, 600e6

type judge struct {
	*Record
	*Verdict
	calendar
	batches map[string][]*Batch // by shop
}

// Judge holds a record against the promises. It knows nothing but the record.
func Judge(record *Record) *Verdict {
	j := &judge{record, &Verdict{Tests: map[string]int{}}, record.calendar(), map[string][]*Batch{}}
	for _, b := range record.Batches {
		j.batches[b.Shop] = append(j.batches[b.Shop], b)
	}
	for _, x := range record.Replies {
		j.rights(x)
		j.endOfQuestion(x)
		if x.Status != http.StatusOK || x.MayNotSeeClients {
			continue
		}
		switch of := x.query().Get("of"); {
		case x.path() == "/v1/report":
			j.report(x)
		case of == "client":
			j.clients(x)
		case x.Printed:
			j.printed(x)
		case x.path() == "/v1/traffic" && of == "":
			j.traffic(x)
		case x.path() == "/v1/top" && of == "":
			j.top(x)
		}
	}
	for _, search := range record.Searches {
		j.expired(search.Began, "the files", func(b *Batch) string { return search.Found[b.Client] })
	}
	for _, a := range record.Acts {
		if a.Action == stop {
			j.hold(StopsGently, a.Failure == "", a.Began, "a stop", "%s", a.Failure)
		}
	}
	for _, peak := range record.Peaks {
		limit := int64(branchBytes)
		if peak.Coordinator {
			limit = coordinatorBytes + coordinatorBytes/16 // a peak includes the pages of the program's own file
		}
		j.hold(WithinMemory, peak.Bytes <= limit, time.Time{}, peak.Node, "it took %d MiB, and may take %d", peak.Bytes>>20, limit>>20)
	}
	j.hold(Recovers, record.Stuck == "", time.Time{}, "the fleet", "%s", record.Stuck)
	return j.Verdict
}

// hold counts one test of a promise, and keeps the evidence if it failed.
func (j *judge) hold(promise string, kept bool, at time.Time, where, format string, args ...any) bool {
	j.Tests[promise]++
	if !kept {
		j.Violations = append(j.Violations, Violation{promise, at, fmt.Sprintf("%s (%s)", where, j.Kind), fmt.Sprintf(format, args...)})
	}
	return kept
}

func (j *judge) ofReply(x *Reply, promise string, kept bool, format string, args ...any) bool {
	where := ""
	if !kept {
		where = fmt.Sprintf("reply %d, %s", slices.Index(j.Replies, x), x)
	}
	return j.hold(promise, kept, x.Sent, where, format, args...)
}

// did reports whether something had been done to a shop by some time.
func (j *judge) did(action Action, shop string, by time.Time) bool {
	return slices.ContainsFunc(j.Acts, func(a *Act) bool { return a.Action == action && a.Shop == shop && a.Ended.Before(by) })
}

// endOfQuestion checks that a question which was under way when a coordinator was stopped has got its answer.
func (j *judge) endOfQuestion(x *Reply) {
	for _, a := range j.Acts {
		if a.Action == stop && a.Shop == "" && !x.Underway.IsZero() && x.Underway.Before(a.Began) && a.Began.Before(x.Received) {
			j.ofReply(x, StopsGently, x.Status == http.StatusOK, "%v after coordinator %d was told to stop, it got %d %.200s", x.Received.Sub(a.Began), a.Coordinator, x.Status, x.Body)
		}
	}
}

// rights checks that an asker without the right is told nothing of clients or agents.
func (j *judge) rights(x *Reply) {
	if !x.MayNotSeeClients {
		return
	}
	var answer struct{ Of string }
	_ = json.Unmarshal([]byte(x.Body), &answer) // whatever else it is, it is searched
	shown := slices.ContainsFunc(j.Batches, func(b *Batch) bool { return b.Client != "" && strings.Contains(x.Body, b.Client) })
	j.ofReply(x, Rights, !shown && answer.Of != "client" && answer.Of != "agent", "a token without the right got %d %.200s", x.Status, x.Body)
}

// deletionTime is how long a branch may take to delete a client: it keeps them by the hour, and a busy machine needs some seconds.
func deletionTime(hour time.Duration) time.Duration { return 2*hour + 10*time.Second }

// goneBy returns when a batch's client must be gone, or false if no setting so far says.
func (j *judge) goneBy(b *Batch) (earliest time.Time, found bool) {
	var settings []*Act
	for _, a := range j.Acts {
		if a.Action == keepPersonal {
			settings = append(settings, a)
		}
	}
	for i, a := range settings {
		expired := slices.MaxFunc([]time.Time{b.At.Add(a.Personal), b.Acked, a.Ended}, time.Time.Compare)
		gone := expired.Add(deletionTime(j.Hour))
		// A longer setting may come in time to save it.
		saved := slices.ContainsFunc(settings[i+1:], func(next *Act) bool { return next.Personal > a.Personal && next.Began.Before(gone) })
		if !b.Acked.IsZero() && !saved && (!found || gone.Before(earliest)) {
			earliest, found = gone, true
		}
	}
	return earliest, found
}

// reportsLast is how long a coordinator may keep clients in memory. They bound a shop that does not answer.
const reportsLast = 65 * time.Minute

func (j *judge) clients(x *Reply) {
	var answer client.Answer
	_ = json.Unmarshal([]byte(x.Body), &answer) // whatever else it is, it is searched
	j.expired(x.Sent, x.String(), func(b *Batch) string {
		gone, _ := j.goneBy(b)
		away := slices.ContainsFunc(answer.Missing, func(m client.Missing) bool { return m.Branch == b.Shop && !m.Answered() })
		if !strings.Contains(x.Body, b.Client) || away && x.Sent.Sub(gone) < reportsLast {
			return ""
		}
		return "the answer"
	})
}

// expired checks that a reply or a search, which began at some time, has found no client that had to be gone. place says where it has found one.
func (j *judge) expired(at time.Time, where string, place func(*Batch) string) {
	for _, b := range j.Batches {
		if gone, known := j.goneBy(b); b.Client != "" && known && at.After(gone) {
			found := place(b)
			if !j.hold(Expires, found == "", at, where, "%s has a client of %s from %v before, which had to be gone for %v", found, b.Shop, at.Sub(b.At), at.Sub(gone)) {
				return
			}
		}
	}
}
