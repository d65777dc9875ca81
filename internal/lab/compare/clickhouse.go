package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Contest is one question, put to both systems.
type Contest struct {
	Fleet launch.Spec
	// Traffic takes its Seed and Branches from Fleet. Only its load is sent, so
	// that both systems hold the same counts throughout.
	Traffic workload.Spec
	By      string
	K       int
	// Ways names how ClickHouse is asked: see [Ways].
	Ways []string
	// Times is how often Treetop and each way are asked, in turn.
	Times int
	// Load, if it has a Duration, is then put to ClickHouse in the last of the Ways. It must have no windows or analysts.
	// A question that has not had its turn within Patience is given up.
	Load     operators.Mix
	Patience time.Duration
}

// An entry is a line of a top list.
type entry struct {
	key   string
	total uint64
}

// A contestant is one way to get the list.
type contestant struct {
	name  string
	exact bool
	ask   func(context.Context, client.Question) ([]entry, error)
	// bytes is what a branch's link has carried so far, up and down.
	bytes func(branch int) [2]int64
}

// lastAcks is how long after an answer the links still carry its acknowledgements.
const lastAcks = 700 * time.Millisecond

// ClickHouse loads a fleet and a ClickHouse cluster with the same counts, asks
// each in turn, and prints their waits and bytes. It fails unless all answers agree.
func ClickHouse(ctx context.Context, contest Contest, out io.Writer) error {
	if !slices.Contains(workload.CounterNames[:], contest.By) {
		return fmt.Errorf("the counters are %s, not %q", strings.Join(workload.CounterNames[:], ", "), contest.By)
	}
	ways, err := findWays(contest.Ways)
	if err != nil {
		return err
	}
	program, err := findClickHouse()
	if err != nil {
		return err
	}
	contest.Traffic.Seed, contest.Traffic.Branches = contest.Fleet.Seed, contest.Fleet.Branches
	w, err := workload.New(contest.Traffic)
	if err != nil {
		return err
	}
	contest.Fleet.Names = w.Names()
	fleet, err := launch.Start(ctx, contest.Fleet)
	if err != nil {
		return err
	}
	defer fleet.Stop()
	var targets []workload.Target
	for _, b := range fleet.Branches {
		targets = append(targets, workload.Target{Branch: b.Index, URL: b.URL})
	}
	feed := workload.NewFeed(w, targets)
	defer feed.Close()
	c := cluster{sites: fleet.Sites}
	defer c.close()
	var asks []operators.Ask
	if contest.Load.Duration > 0 {
		var regions []string
		for _, site := range fleet.Sites {
			regions = append(regions, site.Region)
		}
		asks = operators.NewTeam(contest.Fleet.Seed, w.Prefixes(), regions).Schedule(contest.Load)
	}
	if err := c.start(ctx, program, fleet, asks, contest.Fleet.Unshaped); err != nil {
		return err
	}
	if err := errors.Join(feed.Load(ctx), c.load(ctx, w)); err != nil {
		return err
	}
	if err := fleet.WaitConnected(ctx); err != nil {
		return err
	}
	version, err := c.centre.query(ctx, "SELECT version()", nil)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d branches × %d counters; the top %d by %s; ClickHouse %s.\n",
		len(targets), feed.Counts().Loaded/int64(len(targets)), contest.K, contest.By, strings.Join(version, ""))
	treetop, err := fleet.Client()
	if err != nil {
		return err
	}
	defer treetop.Close()

	lateness := fleet.Emulator.Lateness()
	contestants := []contestant{coldTreetop(treetop, fleet)}
	for _, w := range ways {
		contestants = append(contestants, contestant{
			"ClickHouse, " + w.name, w.exact,
			func(ctx context.Context, q client.Question) ([]entry, error) { return w.ask(ctx, c.tableFor(q), q) },
			func(branch int) [2]int64 { return c.relays[branch].bytes() },
		})
	}
	r := race{question: client.Question{By: contest.By, K: contest.K}, sites: fleet.Sites, out: out}
	fmt.Fprintf(out, raceRow, "", "wait s", "floor s", "link KB", "missed", "short")
	for _, next := range slices.Repeat(contestants, contest.Times) {
		if err := r.run(ctx, next); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "The exact answers agree.\nTreetop's emulator: %v.\n", fleet.Emulator.Lateness().Since(lateness))
	if len(asks) > 0 && len(ways) > 0 {
		if err := (crowd{&c, asks, contest.Patience, contestants[0].ask}).run(ctx, ways[len(ways)-1], out); err != nil {
			return err
		}
	}
	return fleet.Err()
}

// coldTreetop asks first-time questions. With no updates, a familiar one would be unfairly cheap.
func coldTreetop(c *client.Client, fleet *launch.Fleet) contestant {
	return contestant{"Treetop, first-time", true, func(ctx context.Context, q client.Question) (list []entry, err error) {
		// Like ClickHouse, it is to wait for every branch.
		q.Cold, q.Wait = true, time.Hour
		answer, err := c.Top(ctx, q)
		if err != nil {
			return nil, err
		}
		if answer.Status != client.Exact {
			return nil, fmt.Errorf("the answer is %s, with %d branches missing", answer.Status, len(answer.Missing))
		}
		for _, item := range answer.Items {
			list = append(list, entry{item.Key, uint64(*item.Total)})
		}
		return list, nil
	}, func(branch int) [2]int64 {
		counts := fleet.Branches[branch].Link.Counts()
		return [2]int64{counts.Up.Bytes, counts.Down.Bytes}
	}}
}

// A race times contestants one after another, and holds each answer against the first.
type race struct {
	question client.Question
	sites    []launch.Site
	out      io.Writer
	first    []entry
}

const raceRow = "%-19s %8s %8s %9s %6v %5v\n"

func (r *race) run(ctx context.Context, c contestant) error {
	before := make([][2]int64, len(r.sites))
	for i := range before {
		before[i] = c.bytes(i)
	}
	began := time.Now()
	list, err := c.ask(ctx, r.question)
	wait := time.Since(began)
	if err == nil && r.first != nil && c.exact {
		err = agree(r.first, list)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	if r.first == nil {
		r.first = list
	}
	time.Sleep(lastAcks)
	var all int64
	var floor time.Duration
	for i, site := range r.sites {
		for way, bytes := range c.bytes(i) {
			bytes -= before[i][way]
			all, floor = all+bytes, max(floor, timeToSend(bytes, site.Shape.Kbps))
		}
	}
	figure := func(x float64) string { return strconv.FormatFloat(x, 'f', 2, 64) }
	m := countMistakes(r.first, list)
	fmt.Fprintf(r.out, raceRow, c.name, figure(wait.Seconds()), figure(floor.Seconds()), figure(float64(all)/1e3/float64(len(r.sites))), m.missed, m.short)
	return nil
}

// mistakes counts the true winners that a list has missed, and those whose totals it has too short.
type mistakes struct{ missed, short int }

// countMistakes forgives the absence of a key that may have lost a tie at the cut.
func countMistakes(truth, list []entry) (m mistakes) {
	totals := map[string]uint64{}
	for _, e := range list {
		totals[e.key] = e.total
	}
	for _, e := range truth {
		switch total, listed := totals[e.key]; {
		case listed && total != e.total:
			m.short++
		case !listed && e.total > truth[len(truth)-1].total:
			m.missed++
		}
	}
	return m
}

// agree says how two top lists differ, other than in how they break ties.
func agree(a, b []entry) error {
	if len(a) != len(b) {
		return fmt.Errorf("one list has %d items and the other %d", len(a), len(b))
	}
	for i, e := range a {
		if e.total != b[i].total {
			return fmt.Errorf("rank %d is %v in one list and %v in the other", i+1, e, b[i])
		}
		if tiedWithLast := e.total == a[len(a)-1].total; !tiedWithLast && !slices.Contains(b, e) {
			return fmt.Errorf("only one list has %v", e)
		}
	}
	return nil
}
