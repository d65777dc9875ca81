package schedule

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// A world is a scheduler and a few branches on a virtual clock. A link is a
// round trip and a rate, with no loss, and computing takes the time that planning says.
type world struct {
	*Scheduler
	origin, now time.Time
	sites       []*site
	published   *answer.Roster
	port        Port
	revoked     proof.Senders
	// So many links are in trouble. They lose packets too, unless the coordinator only stalls.
	troubled int
	stalls   bool
	planning time.Duration
	events   []event
	// open has the calls that have been sent and have not ended, each with when it or its last page was asked for.
	open map[*Call]time.Time
	// flowing has those whose reply is on its way in.
	flowing map[*Call]bool
	// nextPage sends more of a paged call.
	nextPage map[*Call]func()
	// sent, cancelled and answered are told of what the scheduler does.
	sent, cancelled func([]*Call)
	answered        func(Answer)
	// planned, if set, may change each round before the scheduler sees it.
	planned func(*plan.Round)
}

type event struct {
	at time.Time
	do func()
}

// A site is a branch and what is wrong with it.
type site struct {
	// batches counts the changes to its counts that a test has cared to number.
	batches uint64
	// clockMillis is when it says that its snapshots were taken.
	clockMillis int64
	Branch
	sender   proof.Sender
	region   string
	counts   map[string]uint64
	reporter *report.Reporter
	// recaps is that of the process with recapped for its epoch.
	recaps   *outline.Teller
	recapped uint64
	// A silent site loses what is sent to it, which the link sends again every repairEvery.
	// Any other takes delay over each read. Meanwhile it may say that it is working, or that the reply is queued on the link.
	// A lagging one gives signs of life, though its link has nothing to do.
	silent, working, queued, lagging bool
	delay                            time.Duration
	// A site that repeats sends each reply again at once, and a round trip later.
	repeats bool
	// extraRTT is part of the round trip that the coordinator has not learned.
	extraRTT time.Duration
	// A site that has ticked since some time, in Unix seconds, has had an empty batch in each second.
	ticked int64
	// unnamed is a key that is in its recaps alone.
	unnamed string
	// With anyPrefix it ignores the question's.
	anyPrefix bool
	// forged has items that it claims beside its counts. They have no keys.
	forged []proof.Entry
	// lie, if set, changes each page that it sends, and says how much later the page comes.
	lie func(*wire.Ask, *wire.Tell) time.Duration
}

const testPageBytes, repairEvery = 1 << 10, 700 * time.Millisecond

func newWorld(config Config) *world {
	origin := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	config.Secret, config.Counters = reporttest.Secret, max(config.Counters, 1)
	w := &world{
		origin: origin, now: origin, published: &answer.Roster{}, open: map[*Call]time.Time{}, flowing: map[*Call]bool{}, nextPage: map[*Call]func(){},
		sent: func([]*Call) {}, cancelled: func([]*Call) {}, answered: func(Answer) {},
	}
	config.Progress = w.progress
	w.Scheduler = New(config)
	return w
}

func (w *world) progress(c *Call) Progress {
	s, waited := w.sites[c.Place], w.now.Sub(w.open[c])
	lag := max(0, waited-seconds(s.Link.RTT))
	switch {
	case s.lagging:
		return Progress{Lag: lag}
	case s.queued || w.flowing[c]:
		return Progress{}
	case s.working:
		return Progress{Work: lag}
	default:
		return Progress{Silence: waited, Lag: lag}
	}
}

// add gives the fleet a branch. It has keys under /0/ to /9/ that every branch has, and some of its own.
func (w *world) add(rtt time.Duration, kbps int, region string, keys int) {
	rate, name := float64(kbps)*125, fmt.Sprintf("b%02d", len(w.sites))
	s := &site{region: region, counts: map[string]uint64{}, reporter: report.NewReporter(reporttest.Secret, testPageBytes), Branch: Branch{
		Name: name, Epoch: 1, Nominal: rate,
		Link: plan.Link{RTT: rtt.Seconds(), Up: rate, Down: rate, UpCredit: 8 * rate, DownCredit: 8 * rate, Share: 0.4},
	}}
	for i := range keys {
		s.counts[fmt.Sprintf("/%d/%d", i%10, i)] = uint64(1_000_000 / (i + 1))
		s.counts[fmt.Sprintf("/%d/%s/%d", i%10, name, i)] = uint64(100_000 / (i + 1))
	}
	w.sites = append(w.sites, s)
	w.observe()
}

func (w *world) observe() {
	f, entries := Fleet{Port: w.port, Revoked: w.revoked, Troubled: w.troubled}, []answer.Entry{}
	for _, s := range w.sites {
		f.Branches, entries = append(f.Branches, s.Branch), append(entries, answer.Entry{Name: s.Name, Labels: map[string]string{"region": s.region}})
	}
	for i := range min(w.troubled, len(f.Branches)) {
		f.Branches[len(f.Branches)-1-i].Harmed = !w.stalls
	}
	// The number of branches stands for the roster's version.
	if !slices.EqualFunc(entries, w.published.Entries, func(a, b answer.Entry) bool { return a.Name == b.Name }) {
		w.published = &answer.Roster{Version: int64(len(entries)), Labels: []string{"region"}, Entries: entries}
	}
	f.Roster = w.published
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
			w.events[0], w.events = event{}, w.events[1:]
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
		w.open[c] = w.now
		w.send(c, w.sites[c.Place])
	}
	for _, c := range actions.Resume {
		w.open[c] = w.now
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
		for _, round := range task.rounds {
			if round != nil && w.planned != nil {
				w.planned(round)
			}
		}
		w.after(w.planning, func() { w.Computed(w.now, task) })
	}
	for _, answer := range actions.Answers {
		w.answered(answer)
	}
	return actions.Wake
}

// send serves a call.
func (w *world) send(c *Call, s *site) {
	if _, open := w.open[c]; open && s.silent {
		w.after(repairEvery, func() { w.send(c, s) })
		return
	}
	var parts []Part
	var delays []time.Duration
	bytes := 0
	for i, read := range c.Reads.Reads {
		counts := map[string]uint64{}
		for key, n := range s.counts {
			if key != s.unnamed && (s.anyPrefix || strings.HasPrefix(key, string(read.Selection.Prefix))) {
				counts[key] = n
			}
		}
		table := append(reporttest.NewTable(counts), s.forged...)
		slices.SortFunc(table, func(a, b proof.Entry) int { return a.ID.Compare(b.ID) })
		err := s.reporter.Answer(table, read.Ask, func(tell *wire.Tell) error {
			delays = append(delays, 0)
			if s.lie != nil {
				_ = tell.Unsqueeze(1 << 30) // so that the lie can get at the keys
				delays[len(delays)-1] = s.lie(read.Ask, tell)
			}
			// A recap is so rare that the world does not charge for it, though every transcript starts with one.
			size := proto.Size(tell)
			if len(parts) == i && c.Reads.Take {
				tell.Recap = s.teller().Tell(&timeless{s, w.now, w.hour()}, read.Ask.Recap, w.hour())
			}
			page := report.Page{Branch: s.Name, Sender: s.sender, Read: read, Snapshot: report.Snapshot{Epoch: s.Epoch, Seq: 1 + s.batches, TakenAtMillis: s.clockMillis}, Asked: w.now, Number: len(parts) - i, Tell: tell}
			s.date(&page, w.now)
			parts, bytes = append(parts, c.Read(i, page, size)), bytes+size
			return nil
		})
		if err != nil {
			panic(err)
		}
	}
	trip := seconds(s.Link.RTT+float64(proto.Size(c.Reads))/s.Link.Down) + s.extraRTT
	if c.Paged {
		w.nextPage[c] = func() {
			page, delay := parts[:1], delays[0]
			parts, delays = parts[1:], delays[1:]
			w.flow(c, trip+s.delay+delay, float64(page[0].Bytes)/s.Link.Up, func() { w.Replied(w.now, c, page) })
			trip = 0
		}
		w.nextPage[c]()
		return
	}
	w.flow(c, trip+s.delay, float64(bytes)/s.Link.Up, func() {
		if _, open := w.open[c]; open {
			delete(w.open, c)
			w.Replied(w.now, c, parts)
		}
		if s.repeats {
			w.Replied(w.now, c, parts)
			w.after(trip, func() { w.Replied(w.now, c, parts) })
		}
	})
}

// flow has a reply begin after some time, and be whole so many seconds later.
func (w *world) flow(c *Call, begins time.Duration, takes float64, whole func()) {
	w.after(begins, func() { w.flowing[c] = true })
	w.after(begins+seconds(takes), func() {
		delete(w.flowing, c)
		whole()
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
