package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/report/reporttest"
	"github.com/fernway/treetop/internal/wire"
)

// A world is a scheduler and a few branches on a virtual clock. A link is a
// round trip and a rate, with no loss, and computing takes the time that planning says.
type world struct {
	*Scheduler
	origin, now time.Time
	sites       []*site
	published   *answer.Roster
	port        Port
	planning    time.Duration
	events      []event
	// open has the calls that have been sent and have not ended.
	open map[*Call]bool
	// nextPage sends more of a paged call.
	nextPage map[*Call]func()
	// sent, cancelled and answered are told of what the scheduler does.
	sent, cancelled func([]*Call)
	answered        func(Answer)
}

type event struct {
	at time.Time
	do func()
}

// A site is a branch and what is wrong with it.
type site struct {
	Branch
	counts   map[string]uint64
	reporter *report.Reporter
	// A silent site loses what is sent to it. Any other works on each read for delay, and says so if working.
	silent, working bool
	delay           time.Duration
	// A site that repeats sends each reply again at once, and a round trip later.
	repeats bool
	// extraRTT is part of the round trip that the coordinator has not learned.
	extraRTT time.Duration
	// Its first sign comes signsAfter a round trip, or by default a tenth of a second.
	signsAfter time.Duration
	// If it trickles, each sign is one more byte of its reply.
	trickles bool
	// If it is queued, its signs say that the link holds its reply up.
	queued bool
	// A working site announces a reply of so many bytes. With anyPrefix it ignores the question's.
	announces int
	anyPrefix bool
	// lie, if set, changes each page that it sends, and says how much later the page comes.
	lie func(*wire.Ask, *wire.Tell) time.Duration
}

const testPageBytes = 1 << 10

func newWorld(config Config) *world {
	origin := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	config.Secret, config.Counters = reporttest.Secret, 1
	return &world{
		Scheduler: New(config), origin: origin, now: origin, published: &answer.Roster{}, open: map[*Call]bool{}, nextPage: map[*Call]func(){},
		sent: func([]*Call) {}, cancelled: func([]*Call) {}, answered: func(Answer) {},
	}
}

// add gives the fleet a branch. It has keys under /0/ to /9/ that every branch has, and some of its own.
func (w *world) add(rtt time.Duration, kbps int, region string, keys int) {
	rate, name := float64(kbps)*125, fmt.Sprintf("b%02d", len(w.sites))
	s := &site{counts: map[string]uint64{}, reporter: report.NewReporter(reporttest.Secret, testPageBytes), Branch: Branch{
		Name: name, Epoch: 1, Nominal: rate, Miss: 2e-6,
		Link: plan.Link{RTT: rtt.Seconds(), Up: rate, Down: rate, UpCredit: 8 * rate, DownCredit: 8 * rate, Share: 0.4},
	}}
	for i := range keys {
		s.counts[fmt.Sprintf("/%d/%d", i%10, i)] = uint64(1_000_000 / (i + 1))
		s.counts[fmt.Sprintf("/%d/%s/%d", i%10, name, i)] = uint64(100_000 / (i + 1))
	}
	w.sites = append(w.sites, s)
	entries := append(slices.Clone(w.published.Entries), answer.Entry{Name: name, Labels: map[string]string{"region": region}})
	w.published = &answer.Roster{Version: int64(len(w.sites)), Labels: []string{"region"}, Entries: entries}
	w.observe()
}

func (w *world) observe() {
	f := Fleet{Roster: w.published, Port: w.port}
	for _, s := range w.sites {
		f.Branches = append(f.Branches, s.Branch)
	}
	w.Observe(f)
}

func (w *world) after(d time.Duration, do func()) {
	w.events = append(w.events, event{w.now.Add(d), do})
	slices.SortStableFunc(w.events, func(a, b event) int { return a.at.Compare(b.at) })
}

// run lets some time pass.
func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); ; {
		next := w.step()
		if len(w.events) > 0 {
			next = earlier(next, w.events[0].at)
		}
		if next.After(end) {
			w.now = end
			return
		}
		for w.now = later(w.now, next); len(w.events) > 0 && !w.events[0].at.After(w.now); {
			e := w.events[0]
			w.events = w.events[1:]
			e.do()
		}
	}
}

// step carries out the scheduler's actions, and returns when it wants to run again.
func (w *world) step() time.Time {
	actions := w.Advance(w.now)
	if len(actions.Send) > 0 {
		w.sent(actions.Send)
	}
	for _, c := range actions.Send {
		w.send(c)
	}
	for _, c := range actions.Resume {
		w.nextPage[c]()
	}
	if len(actions.Cancel) > 0 {
		w.cancelled(actions.Cancel)
	}
	for _, c := range actions.Cancel {
		delete(w.open, c)
	}
	for _, task := range actions.Compute {
		task.Run()
		w.after(w.planning, func() { w.Computed(w.now, task) })
	}
	for _, answer := range actions.Answers {
		w.answered(answer)
	}
	return actions.Wake
}

// send serves a call.
func (w *world) send(c *Call) {
	s := w.sites[c.Place]
	if w.open[c] = true; s.silent {
		return
	}
	var parts []Part
	var delays []time.Duration
	bytes := 0
	for i, read := range c.Reads.Reads {
		counts := map[string]uint64{}
		for key, n := range s.counts {
			if s.anyPrefix || strings.HasPrefix(key, string(read.Selection.Prefix)) {
				counts[key] = n
			}
		}
		err := s.reporter.Answer(reporttest.NewTable(counts), read.Ask, func(tell *wire.Tell) error {
			if delays = append(delays, 0); s.lie != nil {
				delays[len(delays)-1] = s.lie(read.Ask, tell)
			}
			size := proto.Size(tell)
			page := report.Page{Branch: s.Name, Read: read, Snapshot: report.Snapshot{Epoch: s.Epoch, Seq: 1}, Asked: w.now, Number: len(parts) - i, Tell: tell}
			parts, bytes = append(parts, c.Read(i, page, size)), bytes+size
			return nil
		})
		if err != nil {
			panic(err)
		}
	}
	trip := seconds(s.Link.RTT+float64(proto.Size(c.Reads))/s.Link.Down) + s.extraRTT
	for sign := cmp.Or(s.signsAfter, 100*time.Millisecond); s.working && sign < min(s.delay, time.Minute); sign += 300 * time.Millisecond {
		w.after(trip+sign, func() {
			if w.open[c] && s.trickles {
				w.Progressed(w.now, w.now, c, c.received+1, s.announces)
			} else if w.open[c] && s.queued {
				w.Progressed(w.now, time.Time{}, c, 0, s.announces)
			} else if w.open[c] {
				w.Progressed(w.now, w.now, c, 0, s.announces)
			}
		})
	}
	if c.Paged {
		w.nextPage[c] = func() {
			page, delay := parts[:1], delays[0]
			parts, delays = parts[1:], delays[1:]
			w.after(trip+s.delay+delay+seconds(float64(page[0].Bytes)/s.Link.Up), func() { w.Replied(w.now, c, page) })
			trip = 0
		}
		w.nextPage[c]()
		return
	}
	w.after(trip+s.delay+seconds(float64(bytes)/s.Link.Up), func() {
		if w.open[c] {
			delete(w.open, c)
			w.Replied(w.now, c, parts)
		}
		if s.repeats {
			w.Replied(w.now, c, parts)
			w.after(trip, func() { w.Replied(w.now, c, parts) })
		}
	})
}

// word returns an answer as its asker would get it.
func word(a Answer) *client.Answer {
	worded, err := a.Outcome.Top(a.Question.Terms(a.Question.arrived), []string{"requests"})
	if err != nil {
		panic(err)
	}
	return worded
}

// names describes some branches briefly.
func (w *world) names(places []int) string {
	slices.Sort(places)
	places = slices.Compact(places)
	var spans []string
	for i := 0; i < len(places); i++ {
		first := places[i]
		for i+1 < len(places) && places[i+1] == places[i]+1 {
			i++
		}
		spans = append(spans, w.sites[first].Name)
		if places[i] > first {
			spans[len(spans)-1] += "-" + w.sites[places[i]].Name
		}
	}
	return strings.Join(spans, ",")
}
