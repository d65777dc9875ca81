package shops

// What a run does at one shop.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
)

// A shop is one branch with its producers.
type shop struct {
	*run
	*launch.Branch
	rng *rand.Rand

	// sending guards numbered, which has every batch of each producer.
	sending  sync.Mutex
	numbered map[string][]*Batch
	// logs are the files that it has written.
	logs   []string
	backup string
}

// traffic makes up some hits: on an object of the whole fleet, and on one of the shop's own.
func (s *shop) traffic(at time.Time) *Batch {
	b := &Batch{At: at, Objects: map[string]Counts{}}
	for _, key := range []string{fmt.Sprint("/shared/", s.rng.IntN(4)), fmt.Sprint("/own/", s.Index)} {
		requests := 1 + s.rng.Uint64N(4)
		b.Objects[key] = Counts{requests, requests * (100 + s.rng.Uint64N(10_000))}
	}
	return b
}

// send records a batch as a producer's next, and returns once it is acknowledged.
func (s *shop) send(producer string, b *Batch) {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.numbered[producer] = append(s.numbered[producer], b)
	b.Shop, b.Producer, b.Number, b.Sent = s.Name, producer, len(s.numbered[producer]), now()
	s.write(func(record *Record) { record.Batches = append(record.Batches, b) })
	seq := s.deliver(b)
	if s.ctx.Err() == nil {
		b.Acked, b.Seq = now(), seq
	}
}

func (s *shop) deliver(b *Batch) (seq uint64) {
	var body strings.Builder
	body.WriteString("of\tkey\t" + strings.Join(counters[:], "\t") + "\n")
	for _, key := range slices.Sorted(maps.Keys(b.Objects)) {
		c := b.Objects[key]
		fmt.Fprintf(&body, "\t%s\t%d\t%d\t%d\n", key, c[0], c[1], c[2])
	}
	if b.Client != "" {
		fmt.Fprintf(&body, "client\t%s\t1\t0\t0\n", clientKey(b.Client))
	}
	headers := []string{"Content-Type", "text/tab-separated-values"}
	if b.Number == len(s.numbered[b.Producer]) {
		headers = append(headers, client.NumberingHeader, client.NumberRemembered)
	}
	if at := b.At.Unix(); b.Gap {
		headers = append(headers, client.LinesHeader, fmt.Sprintf(`{"ended":[%d,%[1]d],"gaps":[{"since":%d,"until":%[1]d,"reason":"the check"}]}`, at, at-1))
	} else if !b.At.IsZero() {
		headers = append(headers, client.LinesHeader, fmt.Sprintf(`{"ended":[%d,%[1]d]}`, at))
	}
	var receipt struct{ Seq uint64 }
	s.await(s.Name+" to take a batch", func() error {
		status, reply := s.call(http.MethodPost, s.URL, fmt.Sprintf("/v1/updates?producer=%s&batch=%d", b.Producer, b.Number), body.String(), headers...)
		_ = json.Unmarshal([]byte(reply), &receipt) // without a seq, the judge cannot agree with any answer
		return failure(status, reply)
	})
	return receipt.Seq
}

// days makes up traffic for each noon of a period that has passed.
func (s *shop) days(p period) (batches []*Batch) {
	for noon := p.since.Add(s.day() / 2); noon.Before(p.until) && time.Since(noon) > 0; noon = noon.Add(s.day()) {
		batches = append(batches, s.traffic(noon))
	}
	return batches
}

// ship sends a period's traffic as a shipper does its backlog.
func (s *shop) ship(producer string, p period) {
	for _, b := range s.days(p) {
		s.send(producer, b)
	}
}

// importLog imports a period's traffic, together with the shop's earlier logs.
func (s *shop) importLog(p period) {
	s.load(imported, p, func() []string { return append([]string{"import", "--server", s.URL}, s.logs...) })
}

// shipLog has a real shipper send a period's traffic.
func (s *shop) shipLog(p period) {
	s.load(shipped, p, func() []string {
		return []string{"ship", "--once", "--data", s.Dir + "+outbox", "--server", s.URL, s.logs[len(s.logs)-1]}
	})
}

// load writes a period's traffic as an access log, and runs a command until that has succeeded.
func (s *shop) load(action Action, p period, args func() []string) {
	batches, sent := s.days(p), now()
	var log []byte
	for _, b := range batches {
		b.Shop, b.Sent = s.Name, sent
		for key, c := range b.Objects {
			for i := range c[0] {
				log = fmt.Appendf(log, "192.0.2.%d - - [%s] \"GET %s HTTP/1.1\" 200 %d \"-\" \"-\" cache=HIT\n", i, b.At.UTC().Format("02/Jan/2006:15:04:05 -0700"), key, c[1]/c[0])
			}
		}
	}
	s.write(func(record *Record) { record.Batches = append(record.Batches, batches...) })
	// The first is a rotation of the second. Only so can a shipper tell that no line lies between an import's and its own.
	s.logs = append(s.logs, filepath.Join(s.fleet.Dir, "logs", s.Name+"-access.log"+[]string{".1", ""}[len(s.logs)]))
	s.must(os.WriteFile(s.logs[len(s.logs)-1], log, 0o600))
	s.act(&Act{Action: action, Shop: s.Name}, func() { s.command(args()...) })
	for _, b := range batches {
		if s.ctx.Err() == nil {
			b.Acked = now()
		}
	}
}

// command runs one until it succeeds.
func (s *shop) command(args ...string) {
	s.await(fmt.Sprintf("'treetop %s' at %s", args[0], s.Name), func() error {
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		if out, err := exec.CommandContext(ctx, s.fleet.Binary, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

// markDelay is how long a coordinator may take to save what it has learnt from a shop.
const markDelay = 5 * time.Second

// beHeard returns once headquarters knows how far the shop has got. What it has counted since it was last heard may be lost with it, unnoticed.
func (s *shop) beHeard() {
	s.act(&Act{Action: heard, Shop: s.Name}, func() {
		s.await(s.Name+" to answer", func() error {
			var answer client.Answer
			if err := s.askFor(&answer, s.anyCoordinator(s.rng), "/v1/top?by=requests&where=name="+s.Name); err != nil {
				return err
			} else if answer.Unverified != nil || slices.ContainsFunc(answer.Missing, func(m client.Missing) bool { return !m.Answered() }) {
				return fmt.Errorf("it is %s, without %+v", answer.Status, answer.Missing)
			}
			return nil
		})
		s.sleep(markDelay)
	})
}

func (s *shop) measure() {
	if peak := s.Usage().PeakRSS; peak > 0 {
		s.write(func(record *Record) { record.Peaks = append(record.Peaks, Peak{Node: s.Name, Bytes: peak}) })
	}
}

// stopGently sends a process SIGTERM, and records how it ended.
func (r *run) stopGently(a *Act, p *launch.Process) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	a.Action = stop
	r.act(a, func() {
		if err := p.Terminate(ctx); err != nil {
			a.Failure = err.Error()
		}
	})
}

// switchOff stops the shop gently, or pulls its plug.
func (s *shop) switchOff() {
	s.measure()
	if s.rng.IntN(2) == 0 {
		s.stopGently(&Act{Shop: s.Name}, s.Process)
	} else {
		s.act(&Act{Action: switchOff, Shop: s.Name}, s.Kill)
	}
}

func (r *run) startAgain(p *launch.Process) {
	if r.ctx.Err() == nil {
		r.must(p.Start())
	}
	r.await("a node to start", func() error { return p.WaitReady(r.ctx) })
}

// loseDisk starts the shop again on a new disk, with a backup if it has made one.
func (s *shop) loseDisk() {
	s.beHeard()
	s.act(&Act{Action: loseDisk, Shop: s.Name}, func() {
		s.Kill()
		s.must(s.Wipe())
		if s.backup != "" {
			s.act(&Act{Action: restore, Shop: s.Name}, func() { s.command("restore", "--no-new-producers", "--data", s.Dir, s.backup) })
		}
		s.startAgain(s.Process)
	})
}

func (s *shop) backUp() {
	s.backup = s.Dir + "+backup"
	s.command("backup", "--server", s.URL, s.backup)
}

// replay sends a producer's batches again.
func (s *shop) replay(producer string) {
	for _, b := range s.numbered[producer] {
		s.deliver(b)
	}
}

func (s *shop) acceptLoss(onlyGaps bool) {
	s.act(&Act{Action: acceptLoss, Shop: s.Name}, func() {
		s.await("the loss of "+s.Name+" to be accepted", func() error {
			return s.administer(http.MethodPost, "/v1/branches/"+s.Name+"/accept-loss", "application/json", fmt.Sprintf(`{"reason":"the check","only_gaps":%t}`, onlyGaps))
		})
	})
}

// awaitListing waits until a coordinator says something of the shop.
func (s *shop) awaitListing(coordinator int, what string, holds func(client.Branch) bool) {
	s.await(s.Name+" to be "+what, func() error {
		var list client.Branches
		if err := s.read(&list, coordinator, "/v1/branches"); err != nil {
			return err
		} else if !slices.ContainsFunc(list.Branches, func(b client.Branch) bool { return b.Name == s.Name && holds(b) }) {
			return fmt.Errorf("coordinator %d does not list it so", coordinator)
		}
		return nil
	})
}
