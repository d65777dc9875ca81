package console

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

var hostileKeys = []string{
	`/<img src=x onerror="document.title='owned'">`,
	"/invoices/\u202efdp.exe",
	`=HYPERLINK("http://evil.example")`,
	"/downloads/firmware/tills/2027/01/release-candidate-with-a-name-that-goes-on-and-on/and-on/till-4.2.1-arm64.img?a=1&b=#2",
}

var pretendLoss = []client.WriteOff{{Branch: "b0001", Loss: client.Loss{Until: time.Date(2020, 3, 4, 9, 0, 0, 0, time.UTC)}}}

var pretendRemoved = []client.RemovedBranch{{Branch: "hull"}, {Branch: "york"}}

// A pretend coordinator serves the console with thousands of branches in every state
// at once, which no fleet small enough for a test could show. The prefix of a
// question picks its answer.
type pretend struct {
	url      string
	token    string
	branches []client.Branch
	// release lets the question with the prefix "slow" end.
	release chan struct{}

	// mood, if set, stands in for the prefix of a question that has none.
	mood atomic.Value
	// zone is the fleet's, if it is set.
	zone atomic.Value

	// reports, if set, is a func(*client.Report) that changes each report.
	reports atomic.Value

	mu    sync.Mutex
	asked []*http.Request
}

func startPretend(t *testing.T, token string) *pretend {
	return startPretendOf(t, token, 2400, func(i int) bool { return i%48 == 13 || i%211 == 7 })
}

func startPretendOf(t *testing.T, token string, branches int, down func(i int) bool) *pretend {
	p := &pretend{token: token, release: make(chan struct{})}
	p.mood.Store("")
	random := rand.New(rand.NewPCG(1, 2))
	for i := range branches {
		kbps := 128 * math.Pow(2000/128, random.Float64())
		b := client.Branch{Name: fmt.Sprintf("b%04d", i), State: client.StateUp, Labels: map[string]string{"region": fmt.Sprintf("r%02d", i%48)},
			Kbps: int(kbps), MeasuredKbps: 0.9 * kbps, RTTMillis: 200 + 400*random.Float64(), LastContact: new(time.Now()), Version: "v1.0.0"}
		switch {
		case down(i):
			b.State, b.LastContact = client.StateDown, new(time.Now().Add(-5*time.Minute))
		case i == 1000:
			b.State = client.StateBehind
		case i%601 == 600:
			b.Warnings = []client.Warning{{Code: "clock_skew", Advice: "Its clock is 4 minutes fast: check its time service."}}
		}
		p.branches = append(p.branches, b)
	}

	mux := http.NewServeMux()
	mux.Handle("/", Handler())
	for path, reply := range map[string]func(*http.Request) any{
		"top": p.top, "item": p.item, "history": p.history, "traffic": p.traffic, "report": p.report, "questions": p.underway,
		"standing": func(*http.Request) any {
			return map[string]any{"questions": []client.StandingQuestion{{Name: "hot", Query: "by=requests&last=15m&k=7", Status: client.Exact, AgeSeconds: new(12.0)}}}
		},
		"branches": func(*http.Request) any {
			list := client.Branches{Branches: p.branches}
			if p.mood.Load() == "unverified" {
				list.Unverified = &client.Unverified{Since: time.Now(), Reason: "this coordinator cannot reach etcd"}
			}
			return list
		},
		"fleet": func(*http.Request) any {
			counters := []string{"requests", "bytes_saved", "misses"}
			if p.mood.Load() == "incident" {
				counters = append(counters, "bytes_missed")
			}
			zone, _ := p.zone.Load().(string)
			return client.Fleet{Zones: client.Zones{Zone: zone}, Counters: counters, HourSeconds: 3600, StepSeconds: 300, RetentionSeconds: 3 * 86400, Labels: map[string][]string{"region": {"r00", "r01"}}}
		},
	} {
		mux.HandleFunc("/v1/"+path, func(w http.ResponseWriter, r *http.Request) {
			if p.mood.Load() == "frozen" && path != "fleet" || p.mood.Load() == "frozen from the start" {
				<-r.Context().Done()
				return
			}
			var body any = client.Problem{Status: http.StatusUnauthorized, Detail: "show a token"}
			if p.token == "" || r.Header.Get("Authorization") == "Bearer "+p.token {
				body = reply(r)
			}
			if problem, ok := body.(client.Problem); ok {
				if problem.Temporary() {
					w.Header().Set("Retry-After", "1")
				}
				w.WriteHeader(problem.Status)
			}
			json.NewEncoder(w).Encode(body)
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	p.url = server.URL
	return p
}

func (p *pretend) questions() []*http.Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.asked
}

func (p *pretend) underway(*http.Request) any {
	list := []client.Progress{}
	for _, r := range p.questions() {
		list = append(list, client.Progress{Tag: r.URL.Query().Get("tag"), Seconds: 4, Round: 2, Asked: 2400, Answered: 1800, BytesReceived: 3100000})
	}
	return map[string]any{"questions": list}
}

func (p *pretend) top(r *http.Request) any {
	p.mu.Lock()
	p.asked = append(p.asked, r)
	p.mu.Unlock()
	q := r.URL.Query()
	k, _ := strconv.Atoi(q.Get("k"))
	a := client.Answer{Status: client.Exact, By: q.Get("by"), K: k, Rounds: 2, Branches: len(p.branches), AllTraffic: 6e13, Missing: []client.Missing{},
		Explain: &client.Explanation{Plan: "adaptive", Seconds: 1.62, Rounds: []client.Round{
			{Purpose: "leaders", Tau: 3e10, Candidates: 5210, Asked: 2400, Answered: 2400, BytesSent: 96e3, BytesReceived: 41e5, Seconds: 0.71, WaitedFor: "b0020"},
			{Purpose: "ceilings", Tau: 4e10, Alpha: 0.62, Candidates: 130, Asked: 2400, Answered: 2400, BytesSent: 5e6, BytesReceived: 93e5, StartSeconds: 0.76, Seconds: 0.83, WaitedFor: "b1340"}}}}
	if since, err := time.Parse(time.RFC3339, q.Get("since")); err == nil {
		a.Since = &since
	}
	if until, err := time.Parse(time.RFC3339, q.Get("until")); err == nil {
		a.Until = &until
	}
	if last, err := time.ParseDuration(q.Get("last")); err == nil {
		a.Since = new(time.Now().Add(-last).Truncate(time.Hour))
	}
	// There are a million bytes saved to a request, and ten requests to a miss.
	unit := map[string]float64{"bytes_saved": 1, "requests": 1e6, "misses": 1e7, "bytes_missed": 10}
	a.AllTraffic /= unit[a.By]
	var gap client.Count
	mood := cmp.Or(q.Get("prefix"), p.mood.Load().(string))
	if mood == "slow" && q.Has("max_age") {
		mood, a.AgeSeconds = "", 240
	}
	a.Snapshots = map[string]client.Snapshot{}
	for _, b := range p.branches {
		a.Snapshots[b.Name] = client.Snapshot{Epoch: "first", Seq: 1000, TakenAt: time.Now()}
	}
	switch mood {
	case "dated":
		a.Snapshots = map[string]client.Snapshot{"b0000": {TakenAt: time.Date(2020, 1, 4, 9, 17, 5, 0, time.UTC)}}
	case "unfed":
		a.NotFed = map[string][]string{"misses": {"b0009"}, "requests": {"b0002", "b0009"}}[a.By]
	case "statusless":
		a.PartlyCounted = map[string]client.PartialCount{}
		for _, counter := range append(q["also"], a.By) {
			if counter != "requests" {
				a.PartlyCounted[counter] = client.PartialCount{Branches: 2400, Never: 2400, Examples: []string{"b0000"}}
			}
		}
		if a.By != "requests" {
			k, a.AllTraffic = 0, 0
		}
	case "uncounted":
		never := client.PartialCount{Branches: 3, Never: 3, Examples: []string{"b0001", "b0002", "b0003"}}
		a.PartlyCounted = map[string]client.PartialCount{"misses": never}
		a.NotFed = []string{"b0009"}
		if a.By == "misses" {
			k, a.AllTraffic = 0, 0
		}
	case "unverified":
		a.Status, a.Unverified = client.Incomplete, &client.Unverified{Since: time.Now().Add(-5 * time.Minute), Reason: "this coordinator cannot reach etcd"}
	case "gap":
		a.Status, a.Missing = client.Incomplete, []client.Missing{{Branch: "b0003", Reason: client.Behind, Gap: true, Detail: "its log has a gap"}}
		a.BytesServed = &client.BytesServed{Branches: 1, Examples: []string{"b0004"}}
	case "written off":
		a.WrittenOff = pretendLoss
	case "removed":
		a.Removed = pretendRemoved
	case "refused":
		return client.Problem{Status: http.StatusBadRequest, Detail: "no branch matches <b>that</b>"}
	case "busy":
		if len(p.questions()) == 1 {
			return client.Problem{Status: http.StatusTooManyRequests}
		}
	case "slow":
		select {
		case <-p.release:
		case <-r.Context().Done():
		}
	case "bounded", "unbounded":
		a.Status, gap = client.Incomplete, client.Count(5e10/unit[a.By])
		for _, b := range p.branches {
			if b.State == client.StateDown {
				a.Missing = append(a.Missing, client.Missing{Branch: b.Name, Reason: client.Unreachable, LastContact: b.LastContact, SnapshotAgeSeconds: new(330.0)})
			}
		}
	}
	upper := func(n client.Count) *client.Count {
		if mood == "unbounded" || mood == "gap" {
			return nil
		}
		return new(n + gap)
	}
	value := func(i int) client.Count { return client.Count(2.4e12 / unit[a.By] / math.Pow(float64(i+1), 0.7)) }
	a.UnlistedUpper, a.Items, a.Sources = upper(value(k)), []client.Item{}, p.sources(a.AllTraffic)
	for i := range k {
		item := client.Item{Rank: i + 1, Key: fmt.Sprintf("/video/training/module-%d.mp4", 37*i%1000), Lower: value(i), Upper: upper(value(i))}
		item.Certain = a.UnlistedUpper != nil && item.Lower > *a.UnlistedUpper
		if a.Status == client.Exact {
			item.Total = item.Upper
		}
		if i >= 2 && i-2 < len(hostileKeys) {
			item.Key = hostileKeys[i-2]
		}
		if parent := cmp.Or(q.Get("prefix"), "/"); q.Has("depth") && i == 1 {
			item.Key = parent + "index.html"
		} else if q.Has("depth") {
			item.Key = fmt.Sprintf("%sd%d/", parent, i)
		}
		item.Also = map[string]client.Bounds{}
		for _, counter := range q["also"] {
			n := client.Count(float64(item.Lower) * unit[a.By] / unit[counter])
			if mood == "uncounted" && counter == "misses" {
				n = 0
			}
			item.Also[counter] = client.Bounds{Lower: n, Upper: &n}
		}
		if q.Has("also") && mood == "unbounded" {
			item.Answered = &client.Answered{HitRatio: new(0.8)}
		} else if q.Has("also") && mood != "uncounted" && mood != "statusless" {
			item.HitRatio = new(0.9)
		}
		a.Items = append(a.Items, item)
	}
	// All the traffic is of one host, unless it is scattered over more than the answer lists.
	if q.Get("depth") == "1" && a.By == "requests" {
		n := client.Count(a.AllTraffic)
		if mood == "scattered" {
			n = n / 5 * 4
		}
		a.Items = []client.Item{{Rank: 1, Key: "/", Lower: n, Also: map[string]client.Bounds{"misses": {Lower: n / 10}},
			Answered: &client.Answered{Values: map[string]client.Count{"requests": n, "misses": n / 10}}}}
	}
	for _, m := range slices.DeleteFunc(slices.Clone(a.Missing), func(m client.Missing) bool { return m.Gap }) {
		a.Sources["name"][slices.IndexFunc(a.Sources["name"], func(s client.Source) bool { return s.Value == m.Branch })].Missing = 1
	}
	return a
}

func (p *pretend) item(r *http.Request) any {
	a := client.ItemAnswer{Status: client.Exact, Key: r.FormValue("key"), Lower: map[string]client.Count{"misses": 0}, Snapshots: map[string]client.Snapshot{}, Missing: []client.Missing{}}
	for i, b := range p.branches {
		n := client.Count(90000 / (i + 1))
		a.Snapshots[b.Name] = client.Snapshot{}
		a.Holders = append(a.Holders, client.Holder{Branch: b.Name, Labels: b.Labels, Values: map[string]client.Count{"requests": n, "bytes_saved": 3e6 * n}})
		a.Lower["requests"] += n
		a.Lower["bytes_saved"] += 3e6 * n
	}
	if p.mood.Load() == "unverified" {
		a.Status, a.Unverified = client.Incomplete, &client.Unverified{Since: time.Now(), Reason: "this coordinator cannot reach etcd"}
	}
	if p.mood.Load() == "bounded" {
		a.Status, a.Missing = client.Incomplete, []client.Missing{{Branch: "away", Reason: client.Behind}}
	}
	if p.mood.Load() == "written off" {
		a.WrittenOff = pretendLoss
	}
	if p.mood.Load() == "gap" {
		a.Status, a.Missing = client.Incomplete, []client.Missing{{Branch: "b0003", Reason: client.Behind, Gap: true}}
	}
	return a
}

// traffic has b0042 at 93% of its link, and b0043 with the lowest hit ratio.
func (p *pretend) traffic(r *http.Request) any {
	p.mu.Lock()
	p.asked = append(p.asked, r)
	p.mu.Unlock()
	t := client.Traffic{Status: client.Incomplete, Since: new(time.Now().Add(-10 * time.Minute)), Total: client.Group{Branches: len(p.branches)}}
	for i, b := range p.branches {
		g := client.Group{Name: b.Name, Branches: 1, Counters: map[string]client.Bounds{"requests": {}, "bytes_saved": {}, "misses": {}, "bytes_missed": {}}}
		if b.State == client.StateUp {
			g.Answered, g.LinkShare, g.HitRatio = 1, new(cmp.Or(map[int]float64{42: 0.93}[i], float64(i%37)/100)), new(cmp.Or(map[int]float64{43: 0.12}[i], 0.9))
			for counter := range g.Counters {
				g.Counters[counter] = client.Bounds{Lower: client.Count(1000 + i), Upper: new(client.Count(1000 + i))}
			}
		} else {
			g.Missing, t.Missing = 1, append(t.Missing, client.Missing{Branch: b.Name, Reason: client.Unreachable})
		}
		if i == 1 && p.mood.Load() == "written off" {
			g.WrittenOff, t.WrittenOff = 1, pretendLoss
		}
		if i == 2 && p.mood.Load() == "incident" && r.FormValue("last") == "24h" {
			g.LinkShare = new(4.32)
		}
		t.Groups = append(t.Groups, g)
	}
	return t
}

func (p *pretend) sources(traffic float64) map[string][]client.Source {
	sources := map[string][]client.Source{}
	for label, n := range map[string]int{"region": 48, "name": len(p.branches)} {
		for i, b := range p.branches[:n] {
			share := 2 * float64(n-i) / float64(n*(n+1))
			sources[label] = append(sources[label], client.Source{Value: cmp.Or(b.Labels[label], b.Name), Branches: len(p.branches) / n, Traffic: share * traffic})
		}
	}
	return sources
}

// history has a point that was partly counted, one from before any counting, and one that lacks a branch.
func (p *pretend) history(r *http.Request) any {
	h := client.History{Status: client.Incomplete, Branches: len(p.branches), Period: client.Period(r.FormValue("period"))}
	length := map[client.Period]time.Duration{client.FiveMinutes: 5 * time.Minute, client.Hour: time.Hour, client.Day: 24 * time.Hour}[h.Period]
	n, _ := strconv.Atoi(r.FormValue("points"))
	for i := range n {
		value := client.Count(1e6 * (1.2 + math.Sin(float64(i)/4)))
		point := client.Point{Status: client.Exact, Since: time.Now().Truncate(length).Add(time.Duration(i+1-n) * length), Missing: []client.Missing{},
			Lower: map[string]client.Count{"requests": value, "bytes_saved": 1e5 * value, "misses": value / 10, "bytes_missed": 1e4 * value}}
		switch i {
		case 0:
			point.Lower["bytes_saved"], point.PartlyCounted = 0, map[string]client.PartialCount{"bytes_saved": {}}
		case 1:
			point.Lower["bytes_saved"], point.LateStart = 0, &client.LateStart{Branches: 2400, Never: 2400, NothingCounted: true}
		case 2:
			if p.mood.Load() == "written off" {
				point.Lower["bytes_saved"], point.WrittenOff = 0, pretendLoss
				point.LateStart = &client.LateStart{Branches: 1, Never: 1, WrittenOff: 1, NothingCounted: true}
			}
		case 9:
			point.Status, point.Missing = client.Incomplete, []client.Missing{{Branch: "b0007", Reason: client.Behind}}
		}
		if i < 5 && p.mood.Load() == "removed" {
			point.Removed = pretendRemoved
		}
		h.Points = append(h.Points, point)
	}
	return h
}
