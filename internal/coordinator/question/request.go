package question

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A Kind is a kind of question, named as its route is.
type Kind string

// The kinds that clients can ask.
const (
	Top     Kind = "top"
	Item    Kind = "item"
	Traffic Kind = "traffic"
	History Kind = "history"
	Report  Kind = "report"
)

// A kind has what sets one Kind apart.
type kind struct {
	// read fills in a request from its parameters.
	read func(*Service, *httpapi.Query, *Request)
	// parts returns how many questions the request puts to the engine at once. Nil means one.
	parts func(*Request) int
	// bytes returns the memory that the request takes for so many branches. A ranking has none, since the
	// scheduler counts its work, and the size of its answer depends on the keys that are found.
	bytes func(svc *Service, q *Request, branches int) int
	// answer asks the branches, through Service.top and Service.lookUp alone.
	answer func(*Service, context.Context, *Request) (*Reply, error)
}

// kindOf returns the zero value for a Kind that does not exist.
func kindOf(k Kind) kind {
	switch k {
	case Top:
		return kind{(*Service).readTop, nil, nil, (*Service).answerTop}
	case Item:
		return kind{(*Service).readItem, nil, lookupBytes, (*Service).answerItem}
	case Traffic:
		return kind{(*Service).readTraffic, eachWindow, lookupBytes, (*Service).answerTraffic}
	case History:
		return kind{(*Service).readHistory, eachWindow, lookupBytes, (*Service).answerHistory}
	case Report:
		return kind{(*Service).readReport, reportParts, (*Service).reportBytes, (*Service).answerReport}
	case periodTotals:
		return kind{nil, nil, lookupBytes, (*Service).answerTotals}
	}
	return kind{}
}

func eachWindow(q *Request) int { return len(q.Windows) }

// lookupBytes is for a reply, a snapshot and a holder of each branch in each window, as values and then as JSON.
func lookupBytes(_ *Service, q *Request, branches int) int { return 1000 * branches * len(q.Windows) }

// A Request is a question that has been read. Its exported fields are all that another coordinator needs to answer it.
type Request struct {
	Kind Kind
	// Question has its branches, keys, wait and asker.
	schedule.Question
	// Windows has every window that it is about. Read is the one instant from which they were worked out.
	Windows []item.Window
	Read    time.Time
	// FromNow means that a window's start was counted back from that instant.
	FromNow bool

	// Plan is a ranking's, or "" for the coordinator's own. Sources has the labels by which to break down its traffic.
	Plan    string
	Sources []string
	// Label groups the branches of traffic or a report, and Order sorts the groups.
	Label, Order string
	// Needed is a counter that the answer must have, though no branch uses it.
	Needed string
	// A history asks for so many Points of one Period, with Only one counter unless that is "".
	Period        client.Period
	Points        int
	Only          string
	WithSnapshots bool

	// A report's Month and Earlier are first days. Earlier is 0 unless there is a month to compare with.
	Month, Earlier window.Date

	// asCSV is for the coordinator that was asked, which alone writes the reply.
	asCSV bool
	// period is that of a request of the totals' keeper.
	period totals.Period
	// lookups counts how often the engine was asked for this part.
	lookups int
	// scopeHasChanged reports whether other branches would now be left out as closed. verifiedAmongOpen sets it.
	scopeHasChanged func() bool
	// course is set by Ask, and shared by the copies that ask the request's parts.
	*course
}

// Parse reads a question of some kind from the query of a URL.
func (svc *Service) Parse(k Kind, text, asker string) (*Request, error) {
	query, q := httpapi.ParseQuery(&http.Request{URL: &url.URL{RawQuery: text}}), &Request{Kind: k, Read: svc.Now()}
	q.Asker = asker
	kindOf(k).read(svc, query, q)
	return q, query.Err()
}

// rights returns those that the asker needs.
func (q *Request) rights() []httpapi.Right {
	rights := []httpapi.Right{httpapi.Ask}
	if q.Selection.Space.Personal() {
		rights = append(rights, httpapi.Personal)
	}
	// These can fill every link for minutes.
	if q.Plan != "" || q.Alpha != 0 || q.Cold {
		rights = append(rights, httpapi.Admin)
	}
	return rights
}

// in returns the part of a request that is about one window.
func (q *Request) in(w item.Window) *Request {
	part := *q
	part.Selection = q.Selection.In(w)
	return &part
}

const (
	// DefaultCounter ranks a question that names no other.
	DefaultCounter = "bytes_saved"
	// longestWait is below the longest lease that a branch gives a pin.
	longestWait = time.Hour
)

// readScope reads the branches and the window of a question.
func (svc *Service) readScope(query *httpapi.Query, q *Request) {
	readBranches(query, q)
	svc.readWindow(query, q)
}

// readBranches reads which branches to ask about which key space, and how long to wait for them.
func readBranches(query *httpapi.Query, q *Request) {
	readWhereAndWait(query, q)
	space, err := item.ParseSpace(query.Text("of"))
	if err != nil {
		query.Failf("%v", err)
	}
	q.Selection.Space = space
}

// readWhereAndWait is readBranches for a route that is only about objects.
func readWhereAndWait(query *httpapi.Query, q *Request) {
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

// readCounter reads the counter to rank by. The default is bytes_saved, or the first counter in a fleet without
// it.
func (svc *Service) readCounter(query *httpapi.Query) int {
	name := query.Text("by")
	if !query.Has("by") {
		return max(slices.Index(svc.Counters, DefaultCounter), 0)
	}
	return svc.findCounter(query, "by", name)
}

// findCounter returns the position of the counter that a parameter names.
func (svc *Service) findCounter(query *httpapi.Query, parameter, name string) int {
	counter := slices.Index(svc.Counters, name)
	if counter < 0 && parameter == "also" && strings.Contains(name, ",") {
		query.Failf("also takes one counter: repeat it for more, as in also=requests&also=misses")
	} else if counter < 0 {
		query.Failf("%s must be one of %s, not %q", parameter, strings.Join(svc.Counters, ", "), name)
	}
	return max(counter, 0)
}
