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
	// Times is how often Treetop is asked. ClickHouse's wait is its bytes over the rate, so once is enough.
	Times int
}

// An entry is a line of a top list.
type entry struct {
	key   string
	total uint64
}

// A contestant is one way to get the list.
type contestant struct {
	name string
	ask  func(context.Context) ([]entry, error)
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
	var c cluster
	defer c.close()
	if err := c.start(ctx, program, fleet, contest.Fleet.Unshaped); err != nil {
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
	r := race{sites: fleet.Sites, out: out}
	fmt.Fprintf(out, raceRow, "", "wait s", "floor s", "mean link KB", "all links MB")
	for range contest.Times {
		if err := r.run(ctx, contest.treetop(treetop, fleet)); err != nil {
			return err
		}
	}
	lateness = fleet.Emulator.Lateness().Since(lateness)
	for _, way := range contest.clickHouse(&c) {
		if err := r.run(ctx, way); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "All answers agree.\nTreetop's emulator: %v.\n", lateness)
	return fleet.Err()
}

// treetop asks a first-time question. With no updates, a familiar one would be unfairly cheap.
func (t Contest) treetop(c *client.Client, fleet *launch.Fleet) contestant {
	return contestant{"Treetop, first-time", func(ctx context.Context) (list []entry, err error) {
		// Like ClickHouse, it is to wait for every branch.
		answer, err := c.Top(ctx, client.Question{By: t.By, K: t.K, Cold: true, Wait: time.Hour})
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

// clickHouse returns the query as one would first write it, and two ways to make it cheaper.
func (t Contest) clickHouse(c *cluster) []contestant {
	const zstd = " SETTINGS network_compression_method = 'zstd'"
	top := func(ctx context.Context, group, settings string) ([]entry, error) {
		return c.centre.entries(ctx, fmt.Sprintf(
			"SELECT %s AS item, sum(%s) AS total FROM everywhere GROUP BY item ORDER BY total DESC LIMIT %d%s", group, t.By, t.K, settings))
	}
	bytes := func(branch int) [2]int64 { return c.relays[branch].bytes() }
	return []contestant{
		{"ClickHouse, LZ4", func(ctx context.Context) ([]entry, error) { return top(ctx, "key", "") }, bytes},
		{"ClickHouse, zstd", func(ctx context.Context) ([]entry, error) { return top(ctx, "key", zstd) }, bytes},
		// Hashes travel in place of keys, and a second query names the winners.
		{"ClickHouse, hashes, zstd", func(ctx context.Context) ([]entry, error) {
			list, err := top(ctx, "cityHash64(key)", zstd)
			if err != nil {
				return nil, err
			}
			var hashes []string
			for _, e := range list {
				hashes = append(hashes, e.key)
			}
			names, err := c.centre.entries(ctx, "SELECT DISTINCT key, cityHash64(key) AS hash FROM everywhere WHERE hash IN ("+strings.Join(hashes, ",")+")"+zstd)
			for _, name := range names {
				list[slices.Index(hashes, strconv.FormatUint(name.total, 10))].key = name.key
			}
			return list, err
		}, bytes},
	}
}

// entries runs a query for two columns, of which the second is a number.
func (s server) entries(ctx context.Context, sql string) ([]entry, error) {
	lines, err := s.query(ctx, sql+" FORMAT TabSeparatedRaw", nil)
	list := make([]entry, len(lines))
	for i, line := range lines {
		key, number, _ := strings.Cut(line, "\t")
		list[i].key = key
		list[i].total, err = strconv.ParseUint(number, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("ClickHouse's reply: %w", err)
		}
	}
	return list, err
}

// A race times contestants one after another, and holds each answer against the first.
type race struct {
	sites []launch.Site
	out   io.Writer
	first []entry
}

const raceRow = "%-26s %9s %9s %13s %13s\n"

func (r *race) run(ctx context.Context, c contestant) error {
	before := make([][2]int64, len(r.sites))
	for i := range before {
		before[i] = c.bytes(i)
	}
	began := time.Now()
	list, err := c.ask(ctx)
	wait := time.Since(began)
	if err == nil && r.first != nil {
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
	figure := func(x float64) string { return strconv.FormatFloat(x, 'f', 1, 64) }
	fmt.Fprintf(r.out, raceRow, c.name, figure(wait.Seconds()), figure(floor.Seconds()),
		figure(float64(all)/1e3/float64(len(r.sites))), figure(float64(all)/1e6))
	return nil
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
