//go:build e2e

package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A shopsLog is all that the logs of the shop a1 have told its branch.
type shopsLog struct {
	*yearOfShops
	// disk names the producer, which has sent so many batches, and none of a later time than last.
	disk, batch int
	last        time.Time
	gaps        [][2]time.Time
}

func newShopsLog(t *testing.T, coordinators int, now time.Time) *shopsLog {
	y := newYearOfShops(t, time.Hour, coordinators, "", "a1")
	y.clock.Store(now.Unix())
	return &shopsLog{yearOfShops: y}
}

func (l *shopsLog) post(lines, updates string) {
	l.Helper()
	l.batch++
	l.branches["a1"].wantReply("POST", fmt.Sprintf("/v1/updates?producer=log%d&batch=%d", l.disk, l.batch), allCounters+updates, 200, "",
		"Treetop-Lines", lines, client.NumberingHeader, client.NumberRemembered)
}

func (l *shopsLog) line(at time.Time, bytes client.Count) {
	l.Helper()
	l.post(fmt.Sprintf(`{"ended":[%d,%[1]d]}`, at.Unix()), fmt.Sprintf("/a\t1\t%d\t0\t0\n", bytes))
	l.sent = append(l.sent, sentUpdate{at, "a1", "/a", bytes})
	if at.After(l.last) {
		l.last = at
	}
}

func (l *shopsLog) gap(since time.Time) {
	l.Helper()
	until := since.Add(time.Minute)
	l.post(fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"cut"}]}`, since.Unix(), until.Unix()), "")
	l.gaps = append(l.gaps, [2]time.Time{since, until})
}

// beHeard waits until the coordinator has had a reply with all that the branch has.
func (l *shopsLog) beHeard() {
	l.hq.awaitReady()
	l.eventually(func() error {
		if traffic, err := l.hq.api.Traffic(l.Context(), client.TrafficQuestion{}); err != nil || traffic.Total.Answered == 0 {
			return fmt.Errorf("the shop has not answered: %v", err)
		}
		return nil
	})
}

// awaitState is await, whatever the warnings.
func (l *shopsLog) awaitState(want client.State) {
	l.eventually(func() error {
		if all, err := l.hq.api.Branches(l.Context()); err != nil || all.Branches[0].State != want {
			return fmt.Errorf("the shop is not %s: %+v, %v", want, all, err)
		}
		return nil
	})
}

func (l *shopsLog) switchOff() {
	l.beHeard()
	l.stop("a1")
	l.awaitState(client.StateDown)
}

func (l *shopsLog) loseDisk() {
	l.switchOff()
	l.wipe("a1")
	l.wipe("a1.progress")
	l.start("a1")
	l.awaitState(client.StateBehind)
	must(l.hq.api.AcceptLoss(l.Context(), "a1", "the disk died"))(l)
	l.disk, l.batch, l.last = l.disk+1, 0, time.Time{}
}

// awaitFetched lets two hours pass, and waits until the keeper has been through all periods.
func (l *shopsLog) awaitFetched() {
	l.beHeard()
	l.clock.Add(3600)
	l.awaitStored(l.hq, totals.Hour, l.today().Add(-time.Hour))
	l.clock.Add(3600)
	l.awaitStored(l.hq, totals.Hour, l.today().Add(-time.Hour)) // so the pass before has ended
}

// checkMonth holds each row that is not missing to the log, and returns how many of those are stored and have counts.
func (l *shopsLog) checkMonth(month time.Time) (whole int) {
	l.Helper()
	r := must(l.hq.api.Report(l.Context(), client.ReportQuestion{Month: month.Format("2006-01"), Wait: time.Minute}))(l)
	check := func(row client.ReportRow, since, until time.Time) {
		l.Helper()
		_, want := l.truth(since, until, "")
		hasGap := slices.ContainsFunc(l.gaps, func(gap [2]time.Time) bool { return gap[0].Before(until) && !gap[1].Before(since) })
		if row.Missing == 0 && (hasGap || row.Counts["bytes_saved"] != want["a1"]) {
			l.Fatalf("from %v to %v the report has %+v, and the log %d (with a gap: %v)", since, until, row, want["a1"], hasGap)
		} else if row.Missing == 0 && row.Stored > 0 && want["a1"] > 0 {
			whole++
		}
	}
	check(r.Total, r.Since, r.Until)
	for _, row := range r.Days {
		day := must(time.Parse(time.DateOnly, row.Name))(l)
		check(row, day, day.AddDate(0, 0, 1))
	}
	return whole
}

//test:heavy
func TestEveryStoredRowIsWhatTheShopHadReported(t *testing.T) {
	for run := range uint64(tier.Size(1, 4)) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			random, first := rand.New(rand.NewPCG(tier.Seed(t), run)), in2027(2, 1)
			l := newShopsLog(t, 1, in2027(4, 3).Add(30*time.Minute))
			between := func(since, until time.Time) time.Time {
				return since.Add(time.Duration(random.Int64N(int64(until.Sub(since).Seconds())+1)) * time.Second)
			}
			importSome := func() {
				for range 3 {
					since := slices.MaxFunc([]time.Time{l.last, first}, time.Time.Compare)
					l.line(between(since, slices.MinFunc([]time.Time{since.AddDate(0, 0, 7), l.today()}, time.Time.Compare)), client.Count(1+random.IntN(1e9)))
				}
			}
			importSome()
			l.awaitFetched()
			whole := 0
			for step := range 14 {
				switch action := random.IntN(10); {
				case step == 0 || action < 4:
					importSome()
				case action == 4 && l.batch > 0:
					l.line(between(first, l.today().Add(-time.Hour)), client.Count(1+random.IntN(1e9)))
				case action == 5:
					l.gap(between(first, l.today().Add(-time.Hour)))
				case action == 6 && l.batch > 0 && l.disk == 0:
					l.loseDisk()
				case action == 7:
					l.beHeard()
					l.hq.stop()
					l.hq = l.startHQ(0)
				}
				if random.IntN(2) == 0 {
					l.awaitFetched()
				}
				l.switchOff()
				for month := range 4 {
					whole += l.checkMonth(first.AddDate(0, month-1, 0))
				}
				l.start("a1")
			}
			if whole == 0 {
				t.Error("no stored row was whole")
			}
		})
	}
}

func TestAMonthStaysStoredThroughOrdinaryLifeAndIsMendedAfterAnImport(t *testing.T) {
	l := newShopsLog(t, 2, in2027(3, 1).Add(20*time.Second))
	standby := l.startHQ(1)
	l.line(in2027(1, 31), 1)
	l.line(in2027(2, 10), 10)
	l.clock.Add(600)
	l.awaitFetched()
	l.line(in2027(2, 20), 100) // a second import
	l.awaitFetched()
	l.awaitRecord(standby, totals.Month, in2027(2, 1), func(r *totals.Record) bool { return r.Traffic(1) == 110 })
	// Each morning the shipper sends the lines from just before the shop was switched off.
	for day := range 3 {
		l.clock.Store(in2027(3, 2+day).Add(8 * time.Hour).Unix())
		l.line(l.today().Add(-10*time.Hour), 1000)
		l.switchOff()
		l.start("a1")
	}
	l.switchOff()
	l.hq.stop()
	l.hq = standby
	l.awaitReport(in2027(2, 1), in2027(3, 1), "stored stored a1:stored")
	if whole := l.checkMonth(in2027(2, 1)); whole != 3 {
		t.Errorf("%d rows with counts are whole, want the month and its two days", whole)
	}
}

func TestAStoredMonthStaysWholeThroughARestoreAndThroughTheSameImportOnANewDisk(t *testing.T) {
	l := newShopsLog(t, 1, in2027(3, 5).Add(30*time.Minute))
	l.line(in2027(1, 31), 1)
	_, backup := l.branches["a1"].do("GET", "/v1/backup", "")
	sendFebruary := func() {
		l.line(in2027(2, 10), 10)
		l.line(in2027(3, 2), 100)
	}
	wantStored := func() {
		t.Helper()
		l.switchOff()
		l.awaitReport(in2027(2, 1), in2027(3, 1), "stored stored a1:stored")
		l.start("a1")
	}
	sendFebruary()
	l.awaitFetched()
	l.awaitStored(l.hq, totals.Month, in2027(2, 1))
	sent := l.sent

	l.switchOff()
	l.restore("a1", backup)
	l.start("a1")
	l.batch = 1
	sendFebruary()
	l.hq.await("a1", client.StateUp)
	l.sent = sent
	wantStored()

	l.loseDisk()
	sendFebruary()
	l.sent = sent
	l.awaitFetched()
	wantStored()
}

func TestARevisionThatNoCoordinatorHasHeardOutlivesTheDisk(t *testing.T) {
	l := newShopsLog(t, 1, in2027(3, 5).Add(30*time.Minute))
	l.line(in2027(1, 31), 1)
	l.awaitFetched()
	l.awaitStored(l.hq, totals.Day, in2027(2, 10))
	_, backup := l.branches["a1"].do("GET", "/v1/backup", "")
	l.hq.stop()
	l.line(in2027(2, 10), 10)
	l.stop("a1")
	l.restore("a1", backup)
	l.hq = l.startHQ(0)
	l.hq.awaitReadyOrWaiting()
	l.start("a1")
	l.batch, l.sent = 1, l.sent[:1]
	l.line(in2027(2, 10), 10)
	l.switchOff()
	l.checkMonth(in2027(2, 1))
}

func TestAZoneHoldsForThePastOnlyIfEveryKnownShopSaysThatItHasCountedNothing(t *testing.T) {
	for name, before := range map[string]func(*shopsLog){
		"nothing": func(*shopsLog) {},
		"away":    (*shopsLog).switchOff,
		"unheard": func(l *shopsLog) { l.line(in2027(2, 10), 1) },
		"lost": func(l *shopsLog) {
			l.line(in2027(2, 10), 1)
			l.loseDisk()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newShopsLog(t, 1, in2027(3, 5))
			l.beHeard()
			before(l)
			l.changeSettings(l.hq, func(s *client.Settings) { s.Zone = "Europe/Berlin" })
			if got := must(l.hq.api.Settings(t.Context()))(t).Zones; (len(got.EarlierZones) == 0) != (name == "nothing") {
				t.Errorf("got %+v", got)
			}
		})
	}
}
