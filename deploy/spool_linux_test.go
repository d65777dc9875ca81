//go:build e2e

package deploy

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

var (
	faultsFor = flag.Duration("faults-for", 15*time.Second, "how long each cache is put through faults")
	faultSeed = flag.Uint64("fault-seed", rand.Uint64(), "the seed of the faults")
)

// Every answer must be exact, so none of these faults may be a gap.
func TestFaultsLoseAndDoubleNoSyncedLine(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		if withOwnMounts(t) {
			return
		}
		s := newShop(t, cache)
		s.addDisk("1G")
		s.open()
		seed := *faultSeed
		t.Log("seed", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		while := func() time.Duration { return time.Duration(random.IntN(700)) * time.Millisecond }
		crash := func(unit string) func() { return func() { s.kill(unit); s.start(unit) } }
		type fault struct {
			name string
			do   func()
		}
		faults := []fault{
			{"kill the shipper", crash(s.shipper)}, {"kill the shipper", crash(s.shipper)},
			{"kill the branch", crash(branch)}, {"kill the keeper", crash("treetop-spool@" + cache)},
			{"pause the shipper", func() { s.pause(s.shipper, while()) }},
		}
		if cache == "varnish" {
			reload := func() {
				name := fmt.Sprint("v", random.Uint32())
				_, loaded := s.run(t.Context(), "varnishadm", "vcl.load", name, s.root+"/etc/varnish/default.vcl")
				_, used := s.run(t.Context(), "varnishadm", "vcl.use", name)
				s.must(errors.Join(loaded, used))
			}
			faults = append(faults, fault{"kill the logger", crash(logger)}, fault{"kill the logger", crash(logger)},
				fault{"restart the logger", func() { s.start(logger) }}, fault{"reload", reload})
		} else {
			faults = append(faults, fault{"reload", func() { s.signal(cache, syscall.SIGHUP) }},
				fault{"rotate", func() { s.signal(cache, syscall.SIGUSR1) }})
		}

		var visits []*visit
		done := map[string]int{}
		for end := time.Now().Add(*faultsFor); time.Now().Before(end); done["cut the power"]++ {
			v := s.visitEachOnce(fmt.Sprint(len(visits)))
			for range 12 {
				time.Sleep(while())
				f := faults[random.IntN(len(faults))]
				f.do()
				done[f.name]++
			}
			time.Sleep(2 * while())
			s.awaitLoggersReturn()
			s.kill("treetop-spool@"+cache, s.shipper, logger, cache, branch)
			v.end()
			s.cutPower()
			v.excuseUnsynced(read(t, s.spool))
			visits = append(visits, v)
			s.start(cache) // before its logger, which is the harder order
			s.startTreetop()
		}
		t.Log(done)
		if sure, unsure := s.expectCounted(append(visits, s.serve("last", 500))...); sure < unsure {
			t.Errorf("only %d requests had to be counted, and %d were excused", sure, unsure)
		}
		eventually(t, func() error {
			if held := s.look().Held; held > 2<<20 {
				return fmt.Errorf("the spool still holds %d bytes", held)
			}
			return nil
		})
	})
}

// awaitLoggersReturn waits while the spool says that Varnish is serving with no logger. A power cut
// then is rightly a gap: see "stopped before a reboot".
func (s *shop) awaitLoggersReturn() {
	file, err := os.Open(s.spool)
	s.must(err)
	defer file.Close()
	eventually(s.T, func() error {
		header := make([]byte, 512)
		if _, err := file.ReadAt(header, 0); err != nil || strings.Contains(string(header), `"absent":true`) {
			return errors.Join(err, errors.New("the logger has not come back"))
		}
		return nil
	})
}

func (s *shop) startTreetop() {
	s.start(branch, s.shipper)
	if s.cache == "varnish" {
		s.start(logger)
		s.awaitLogger()
	}
	s.start("treetop-spool@" + s.cache)
}

// excuseUnsynced takes the text of a spool that a power cut has left. All that was answered well
// before its newest request was sent has been synced. Of the rest, only its lines need count.
func (v *visit) excuseUnsynced(text string) {
	path := regexp.MustCompile(strings.TrimPrefix(v.prefix, "shop.example") + `\d+`)
	survivors := map[string]uint64{}
	var synced time.Time
	for line := range strings.SplitSeq(text, spool.LineStart) {
		key := "shop.example" + path.FindString(line[max(len(line)-1000, 0):])
		if t := v.keys[key]; t != nil && line[0] != '#' && strings.HasSuffix(line, " .\n") && !varnishFetch.MatchString(line) {
			survivors[key]++
			synced = slices.MaxFunc([]time.Time{synced, t.first}, time.Time.Compare)
		}
	}
	for key, t := range v.keys {
		// A cache writes a line just after it has answered.
		if t.last.After(synced.Add(-200 * time.Millisecond)) {
			t.least = min(t.least, survivors[key])
		}
	}
}

func TestARebootIsNoGap(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		s := newShop(t, cache)
		s.open()
		s.stop(s.shipper)
		before := s.serve("before", 500)
		for _, unit := range []string{"treetop-spool@" + cache, branch, cache, logger} {
			s.stop(unit)
		}
		s.start(cache)
		early := s.serve("early", 500)
		s.startTreetop()
		s.expectCounted(before, early)

		t.Log("Nor is setting the spool up again, which restarts its units as an upgrade does.")
		during := s.visit("during", 1000)
		s.must(s.machine().Setup(t.Context(), cache))
		during.end()
		s.expectCounted(before, early, during)
	})
}

func TestAFullDiskStopsNoCache(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		if withOwnMounts(t) {
			return
		}
		s := newShop(t, cache)
		s.addDisk("12M")
		s.must(s.shell("mkdir outbox branch"))
		s.must(s.shell("ln -s " + s.root + "/outbox " + s.root + "/branch var/spool/treetop"))
		s.open()

		t.Log("The reserve takes the lines.")
		s.stop(s.shipper)
		makeRoom := s.fillDisk()
		within := s.serve("within", 3000)
		makeRoom()
		s.start(s.shipper)
		s.expectCounted(within)

		t.Log("The reserve runs out, and answers say so.")
		s.stop(s.shipper)
		makeRoom = s.fillDisk()
		long := strings.Repeat("x", 1500)
		s.serve(long, 8000)
		s.start(cache)
		s.serve(long, 100)
		makeRoom()
		s.start(s.shipper)
		time.Sleep(2 * time.Second) // nginx does not log for a second after a failure
		later := s.serve("later", 500)
		eventually(t, func() error { return s.compare(later, client.Incomplete) })
	})
}

func TestAStoppedShipperDoesNotFillTheDisk(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		return
	}
	s := newShop(t, "nginx")
	s.addDisk("40M")
	const reserve = 1 << 20
	r := s.read()
	r.Reserve = reserve
	r.drain()
	s.write("/etc/nginx/conf.d/spool.conf", read(t, "caches/nginx.conf"))
	s.start("nginx")
	var dropped int64
	for range 60 {
		s.serve(strings.Repeat("x", 7000), 100)
		n, err := spool.Keep(s.spool, reserve)
		dropped += n
		var disk syscall.Statfs_t
		s.must(errors.Join(err, syscall.Statfs(s.spool, &disk)))
		if disk.Bavail < disk.Blocks/100 {
			t.Fatalf("%d of %d blocks are free", disk.Bavail, disk.Blocks)
		}
	}
	r.drain()
	if dropped == 0 || len(r.breaks) != 1 || !strings.Contains(r.breaks[0].Reason, "dropped") || r.requests < 3000 {
		t.Errorf("it dropped %d bytes and kept %d requests, with the breaks %v", dropped, r.requests, r.breaks)
	}
}

// A reader reads a shop's spool in place of its shipper.
type reader struct {
	*spool.Spool
	shop     *shop
	at       spool.Position
	requests int
	breaks   []spool.Break
}

func (s *shop) read() *reader {
	opened, err := spool.Open(s.spool)
	s.must(err)
	s.Cleanup(func() { opened.Close() })
	return &reader{Spool: opened, shop: s}
}

var varnishFetch = regexp.MustCompile(`id=\d+ "bereq `)

func (r *reader) drain() {
	for {
		c, err := r.Read(r.at, 1<<20)
		r.shop.must(err)
		if c.Next == r.at {
			return
		}
		r.at, r.breaks = c.Next, append(r.breaks, c.Breaks...)
		r.requests += strings.Count(string(c.Lines), "\n") - len(varnishFetch.FindAll(c.Lines, -1))
	}
}
