//go:build e2e

package e2e

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	corewindow "github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A yearOfShops is a fleet whose clock is moved on by the test, with a record of all that its branches were sent.
type yearOfShops struct {
	*rig
	// speed is how many times as fast as the real calendar the fleet's runs.
	speed    int64
	hq       node
	branches map[string]node
	batches  map[string]int
	random   *rand.Rand
	sent     []sentUpdate
}

type sentUpdate struct {
	at          time.Time
	branch, key string
	bytes       client.Count
}

func newYearOfShops(t *testing.T, hour time.Duration, coordinators int, zone string, names ...string) *yearOfShops {
	r := newRig(t, coordinators, names...)
	if coordinators > 1 {
		r.useEtcd()
	}
	r.setHour(0)
	return startYearOfShops(r, hour, zone, names...)
}

func startYearOfShops(r *rig, hour time.Duration, zone string, names ...string) *yearOfShops {
	y := &yearOfShops{rig: r, speed: int64(time.Hour / hour), branches: map[string]node{}, batches: map[string]int{}, random: rand.New(rand.NewPCG(76, 1))}
	y.hq = y.startHQ(0)
	y.hq.awaitReadyOrWaiting()
	y.changeSettings(y.hq, func(s *client.Settings) { s.Zone = zone })
	for _, name := range names {
		y.start(name)
	}
	return y
}

// awaitReadyOrWaiting waits until the coordinator has read its roster.
func (n node) awaitReadyOrWaiting() {
	n.eventually(func() error {
		_, err := n.api.Settings(n.Context())
		return err
	})
}

func (y *yearOfShops) hour() time.Duration { return time.Hour / time.Duration(y.speed) }

func (y *yearOfShops) startHQ(i int) node {
	return y.coordinator(i, func(c *coordinator.Config) {
		c.Hour, c.Uptime, c.TotalsEvery = y.hour(), y.uptime, 100*time.Millisecond
		c.TotalsShare = 1 // a link whose test was spoilt counts as 128 Kb/s, at which 2% is a period in 1.25 s
	})
}

// start starts a branch, and waits until it has the fleet's settings.
func (y *yearOfShops) start(name string) {
	y.branches[name] = y.branch(name, func(c *branch.Config) { c.Hour, c.ProgressFile = y.hour(), y.path(name+".progress") })
	y.awaitSettings(name)
}

func (y *yearOfShops) awaitSettings(name string) {
	want := must(y.hq.api.Settings(y.Context()))(y).Version
	y.eventually(func() error {
		if has, err := y.branches[name].api.Namesakes(y.Context(), "p"); err != nil || has.SettingsVersion != want {
			return fmt.Errorf("%s lacks the settings: %v", name, err)
		}
		_, backup := y.branches[name].do("GET", "/v1/backup", "")
		if !strings.Contains(backup, fmt.Sprint(want)) {
			return fmt.Errorf("%s has not saved the settings", name)
		}
		return nil
	})
}

// today returns the time on the fleet's calendar, and onClock turns such a time into that of the nodes' clocks.
func (y *yearOfShops) today() time.Time { return time.Unix(y.clock.Load()*y.speed, 0).UTC() }
func (y *yearOfShops) onClock(t time.Time) time.Time {
	return time.Unix(t.Unix()/y.speed, 0).UTC()
}

// trade sets the clocks, and sends each branch that is on a batch.
func (y *yearOfShops) trade(at time.Time) {
	y.clock.Store(y.onClock(at).Unix())
	for _, name := range slices.Sorted(maps.Keys(y.branches)) {
		body := allCounters
		for range 3 {
			u := sentUpdate{at, name, fmt.Sprintf("/%d.%s", y.random.IntN(6), []string{"jpg", "mp4"}[y.random.IntN(2)]), client.Count(1 + y.random.IntN(1000))}
			body, y.sent = body+fmt.Sprintf("%s\t1\t%d\t0\t0\n", u.key, u.bytes), append(y.sent, u)
		}
		y.batches[name]++
		y.branches[name].wantReply("POST", fmt.Sprintf("/v1/updates?producer=p&batch=%d", y.batches[name]), body, 200, "", client.NumberingHeader, client.NumberRemembered)
	}
}

func (y *yearOfShops) stop(name string) {
	y.branches[name].stop()
	delete(y.branches, name)
}

// truth adds up what was sent from since to until, by key and by branch.
func (y *yearOfShops) truth(since, until time.Time, suffix string) (byKey, byBranch map[string]client.Count) {
	byKey, byBranch = map[string]client.Count{}, map[string]client.Count{}
	for _, u := range y.sent {
		if !u.at.Before(since) && u.at.Before(until) && strings.HasSuffix(u.key, suffix) {
			byKey[u.key] += u.bytes
			byBranch[u.branch] += u.bytes
		}
	}
	return byKey, byBranch
}

func ranking(byKey map[string]client.Count) (text string) {
	for _, key := range slices.SortedFunc(maps.Keys(byKey), func(a, b string) int { return cmp.Or(cmp.Compare(byKey[b], byKey[a]), cmp.Compare(a, b)) }) {
		text += fmt.Sprintf(" %s=%d", key, byKey[key])
	}
	return text
}

func (y *yearOfShops) wantTraffic(t *client.Traffic, since, until time.Time, suffix string) {
	y.Helper()
	_, want := y.truth(since, until, suffix)
	for _, g := range t.Groups {
		if got := g.Counters["bytes_saved"].Lower; t.Status != client.Exact || got != want[g.Name] || !t.Since.Equal(y.onClock(since)) {
			y.Fatalf("from %v to %v %s has %d (%s from %v, without %+v), want %d", since, until, g.Name, got, t.Status, t.Since, t.Missing, want[g.Name])
		}
	}
}

// report checks that a month's report claims no more than the truth, and has all of it wherever it says so.
// It returns the statuses of the totals and the objects, and of each branch that is not exact.
func (y *yearOfShops) report(since, until time.Time) string {
	y.Helper()
	y.hq.awaitReady()
	r := must(y.hq.api.Report(y.Context(), client.ReportQuestion{Month: since.Format("2006-01"), Wait: time.Minute}))(y)
	byKey, byBranch := y.truth(since, until, "")
	text, objects := fmt.Sprint(r.Status, " ", r.Top.Status), map[string]client.Count{}
	for _, row := range slices.SortedFunc(slices.Values(r.Branches), func(a, b client.ReportRow) int { return cmp.Compare(a.Name, b.Name) }) {
		if got, want := row.Counts["bytes_saved"], byBranch[row.Name]; got > want || got < want && row.Missing == 0 {
			y.Fatalf("%s: %+v, want %d", r.Month, row, want)
		}
		if row.Status() != client.Exact {
			text += fmt.Sprint(" ", row.Name, ":", row.Status())
		}
	}
	for _, object := range r.Top.Objects {
		objects[object.Key] = object.Value
		if object.Value > byKey[object.Key] {
			y.Fatalf("%s: %+v, want at most %d", r.Month, object, byKey[object.Key])
		}
	}
	if r.Top.Status != client.Incomplete && ranking(objects) != ranking(byKey) {
		y.Fatalf("%s has the %s objects%s, want%s", r.Month, r.Top.Status, ranking(objects), ranking(byKey))
	}
	return text
}

func (y *yearOfShops) awaitReport(since, until time.Time, want string) {
	y.Helper()
	y.eventually(func() error {
		if got := y.report(since, until); got != want {
			return fmt.Errorf("the report from %v is %q, want %q", since, got, want)
		}
		return nil
	})
}

// awaitStored waits until a coordinator has stored every branch's totals of the period of a kind that has some time, and the objects of a month.
func (y *yearOfShops) awaitStored(c node, kind totals.Kind, at time.Time) {
	y.Helper()
	y.awaitRecord(c, kind, at, func(r *totals.Record) bool {
		lacks := slices.ContainsFunc(slices.Collect(maps.Keys(y.branches)), func(name string) bool { return r.Of(name) == nil })
		return !lacks && (kind != totals.Month || r.Top != nil && r.Top.Traffic == r.Traffic(1))
	})
}

func (y *yearOfShops) awaitRecord(c node, kind totals.Kind, at time.Time, holds func(*totals.Record) bool) {
	y.Helper()
	fleet := must(c.api.Fleet(y.Context()))(y)
	p := totals.PeriodOf(fleet.Calendar(fleet.HourSeconds), kind, y.onClock(at).Unix())
	c.awaitTotals(func(store *totals.Store) error {
		r, err := store.Get(p, nil)
		if err == nil && !holds(r) {
			err = fmt.Errorf("the store has %+v", r)
		}
		return err
	})
}

// awaitTotals waits until a copy of a coordinator's stored totals passes a check.
func (n node) awaitTotals(check func(*totals.Store) error) {
	n.Helper()
	dir := n.TempDir()
	store := totals.New(totals.Config{
		Dir: dir, Fleet: pki.FleetDigest(n.branchConfig("a1").Identity.Secret()), Counters: item.DefaultCounters(), Hour: 1,
		Revisions: func(string) corewindow.Revisions { return nil }, Log: slog.New(slog.DiscardHandler),
	})
	n.eventually(func() error {
		_, backup := n.do("GET", "/v1/totals/backup", "")
		n.check(os.WriteFile(filepath.Join(dir, totals.FileName), []byte(backup), 0o600))
		// It is left in place if it is empty.
		_ = store.Absorb(n.Context(), func() {})
		return check(store)
	})
}

//test:heavy
func TestFourteenMonthsThroughRestartsARestoreAndAChangeOfZone(t *testing.T) {
	y := newYearOfShops(t, time.Minute, 1, "Europe/Berlin", "a1", "b1")
	zone := must(time.LoadLocation("Europe/Berlin"))(t)
	year, month, _ := y.today().Date()
	var starts, midnights []time.Time
	for i := range 16 {
		start := time.Date(year, month+1+time.Month(i), 1, 0, 0, 0, 0, zone)
		starts, midnights = append(starts, start), append(midnights, start.AddDate(0, 0, 9))
		// Each edge has traffic just before it and just after it.
		for _, edge := range []time.Time{start, midnights[i]} {
			y.trade(edge.Add(-10 * time.Minute))
			y.trade(edge.Add(10 * time.Minute))
		}
		switch i {
		case 3:
			y.stop("a1")
			y.start("a1")
		case 6:
			_, backup := y.branches["b1"].do("GET", "/v1/backup", "")
			y.stop("b1")
			y.restore("b1", backup)
			y.start("b1")
			y.hq.await("b1", client.StateUp)
		case 9:
			y.changeSettings(y.hq, func(s *client.Settings) { s.Zone = "Asia/Kolkata" })
			zone = must(time.LoadLocation("Asia/Kolkata"))(t)
			y.awaitSettings("a1")
			y.awaitSettings("b1")
		case 11:
			y.hq.stop()
			y.hq = y.startHQ(0)
			y.hq.awaitReady()
		}
	}
	// Enough days and hours follow to push out all the baselines that no month needs.
	for range 51 {
		y.trade(y.today().Add(8 * time.Hour))
	}

	history := must(y.hq.api.History(t.Context(), client.HistoryQuestion{Period: client.Month, Points: 14, Wait: time.Minute}))(t)
	for i := 2; i < 15; i++ {
		since, until := starts[i], starts[i+1]
		byKey, byBranch := y.truth(since, until, "")
		y.hq.want("since="+since.Format("2006-01")+"&until="+until.Format("2006-01"), "exact"+ranking(byKey))
		if p := history.Points[i-2]; p.Totals["bytes_saved"] != byBranch["a1"]+byBranch["b1"] || !p.Until.Equal(y.onClock(until)) {
			t.Errorf("the month from %v has %+v, want %v", since, p, byBranch)
		}
		q := client.TrafficQuestion{Question: client.Question{Since: y.onClock(midnights[i]), Until: y.onClock(until), Wait: time.Minute}}
		y.wantTraffic(must(y.hq.api.Traffic(t.Context(), q))(t), midnights[i], until, "")
		y.awaitReport(since, until, "exact stored")
	}
	q := client.TrafficQuestion{Question: client.Question{
		Since: y.onClock(starts[14]), Until: y.onClock(starts[15]), Suffix: []string{".mp4"}, CompareMonths: 12, Wait: time.Minute,
	}}
	compared := must(y.hq.api.Traffic(t.Context(), q))(t)
	y.wantTraffic(compared, starts[14], starts[15], ".mp4")
	y.wantTraffic(compared.Before, starts[2], starts[3], ".mp4")

	// Only totals are kept of an old day. The refusal names the window to which it can be widened.
	stamp := func(t time.Time) string { return y.onClock(t).Format(time.RFC3339) }
	old := "since=" + stamp(midnights[3]) + "&until=" + stamp(midnights[4])
	y.hq.wantReply("GET", "/v1/top?wait=1m&"+old, "", 400, "since "+stamp(starts[3])+" until "+stamp(starts[5]))
	byKey, _ := y.truth(starts[3], starts[5], "")
	y.hq.want(old+"&widen=true", "exact"+ranking(byKey))
}

func TestMonthsOutliveADiskThePlaceOnTheRosterAndACoordinator(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 2, "", "a1", "a2", "b1")
	standby := y.startHQ(1)
	day := func(month time.Month, day int) time.Time { return time.Date(2027, month, day, 0, 0, 0, 0, time.UTC) }
	for _, at := range []time.Time{day(1, 20), day(2, 3), day(2, 20), day(3, 1), day(3, 2)} {
		y.trade(at.Add(9 * time.Hour))
	}
	y.clock.Add(2 * 3600)
	for _, c := range []node{y.hq, standby} {
		y.awaitStored(c, totals.Month, day(2, 1))
		y.awaitStored(c, totals.Day, day(3, 1))
		y.awaitStored(c, totals.Hour, day(3, 2).Add(9*time.Hour))
	}
	y.awaitReport(day(2, 1), day(3, 1), "exact stored")

	y.stop("a2")
	y.hq.await("a2", client.StateDown)
	y.awaitReport(day(2, 1), day(3, 1), "stored stored a2:stored")
	// Its last trade is in no stored day, only in an hour.
	wantAllOfMarch := func(writtenOff int) {
		t.Helper()
		march := must(y.hq.api.Report(t.Context(), client.ReportQuestion{Month: "2027-03", Where: []string{"name=a2"}}))(t)
		if _, want := y.truth(day(3, 1), day(4, 1), ""); march.Total.Counts["bytes_saved"] != want["a2"] || march.Total.Stored != 1 || len(march.WrittenOff) != writtenOff {
			t.Errorf("March has %+v of a2, want %d", march.Total, want["a2"])
		}
	}
	wantAllOfMarch(0)

	// The first coordinator comes back on an empty disk, gets the totals from the other, and is then left alone.
	y.hq.stop()
	y.wipe("coordinator0")
	y.hq = y.startHQ(0)
	y.hq.awaitReady()
	for kind, at := range map[totals.Kind]time.Time{totals.Month: day(2, 1), totals.Day: day(3, 1), totals.Hour: day(3, 2).Add(9 * time.Hour)} {
		y.awaitStored(y.hq, kind, at)
		y.awaitRecord(y.hq, kind, at, func(r *totals.Record) bool { return r.Of("a2") != nil }) // the others' may come from the branches first
	}
	standby.stop()

	y.wipe("a2")
	y.wipe("a2.progress")
	y.start("a2")
	y.hq.await("a2", client.StateBehind, "behind")
	must(y.hq.api.AcceptLoss(t.Context(), "a2", "the disk died"))(t)
	y.awaitReport(day(2, 1), day(3, 1), "stored stored a2:stored")
	// Of the month of the loss, the stored day and hours have all that was sent, but cannot prove that.
	y.awaitReport(day(3, 1), day(4, 1), "incomplete incomplete a2:incomplete")
	wantAllOfMarch(1)

	y.stop("b1")
	y.hq.wantReply("PUT", "/v1/roster?remove=true", string(rosterOf("a1", "a2")), 200, "", "Content-Type", "text/csv")
	y.awaitReport(day(2, 1), day(3, 1), "stored stored a2:stored b1:stored")
	_, want := y.truth(day(2, 1), day(3, 1), "")
	y.hq.wantReply("GET", "/v1/report?month=2027-02&where=region=b&format=csv", "", 200, fmt.Sprintf("2027-02,branch,b1,b,stored,6,%d,", want["b1"]))
	for query, want := range map[string]string{"month=2027-04": "has begun", "month=2027-02-01": "such as 2027-02", "compare=7d": "1mo or 1y", "where=region=x": "region", "k=101": "1 to 100"} {
		y.hq.wantReply("GET", "/v1/report?"+query, "", 400, want)
	}
}

func TestAnImportIsCutOnlyAtTheFleetsMidnightsUntilItsLastHours(t *testing.T) {
	r := newRig(t, 1, "a1")
	r.setMinute(1)
	y := startYearOfShops(r, time.Hour, "Asia/Kolkata", "a1")
	y.hq.await("a1", client.StateUp)
	progress := must(y.branches["a1"].importLogs(map[string][]byte{"a.log": oldLog("/a", daysAgo(10), pastNoon(-10))}))(t)
	if most := 10 + 48 + 24; progress.Sent > most {
		t.Errorf("it took %d batches, want at most %d", progress.Sent, most)
	}
	day := func(ago int) string { return daysAgo(ago).Format(time.DateOnly) }
	for _, ago := range []int{7, 1} {
		answer := y.hq.want("since="+day(ago)+"&until="+day(ago-1), "exact /a=1440")
		if want := daysAgo(ago).Add(-330 * time.Minute); !answer.Since.Equal(want) {
			t.Errorf("the day starts at %v, want %v", answer.Since, want)
		}
	}
}

func TestAStoredMonthIsFetchedAgainWhenAGapComesToLight(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1", "b1")
	february, march := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC), time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	for _, at := range []time.Time{february.Add(-time.Hour), february.Add(time.Hour), march.Add(time.Hour)} {
		y.trade(at)
	}
	y.awaitStored(y.hq, totals.Month, february)
	gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, february.Unix()+100, february.Unix()+200)
	y.branches["b1"].wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
	y.hq.top("") // its reply tells of the gap
	y.awaitRecord(y.hq, totals.Month, february, func(r *totals.Record) bool { return r.Of("b1").Flaws == totals.Gap })
	must(y.hq.api.AcceptGaps(t.Context(), "b1", "the log was cut"))(t)
	y.awaitReport(february, march, "incomplete incomplete b1:incomplete")
	y.stop("b1")
	y.hq.awaitSummary("", "incomplete b1:unreachable")
	y.awaitReport(february, march, "incomplete incomplete b1:incomplete")
}
