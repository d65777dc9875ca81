//go:build e2e

package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/sys/uptime"
)

func TestABranchIsBoundedInAWindowInWhichItWasHeard(t *testing.T) { boundsOutlastABranch(t, 0) }

func TestABranchIsBoundedInAWindowInWhichAWrongClockHeardIt(t *testing.T) {
	t.Run("behind", func(t *testing.T) { boundsOutlastABranch(t, -600) })
	t.Run("ahead", func(t *testing.T) { boundsOutlastABranch(t, 600) })
}

// boundsOutlastABranch has a branch counted in a new hour, while the coordinator's clock is off by so many seconds.
func boundsOutlastABranch(t *testing.T, off int64) {
	r := newRig(t, 1, "a", "b")
	r.setHour(0)
	wall := r.wallClock(0)
	c, _, b := r.coordinator(0, func(config *coordinator.Config) { config.Now = wall.now }), r.branch("a"), r.branch("b")
	b.send("p", 1, "/a", 1)
	c.awaitTop(window(0, 100), "exact /a=1")
	wall.off.Store(off)
	r.setHour(1)
	b.send("p", 2, "/a", 2)
	c.awaitTop("", "exact /a=3")
	b.stop()
	c.awaitTop("", "incomplete b:unreachable")
	wall.off.Store(0)
	for _, query := range []string{window(1, 100), window(0, 1)} {
		if answer := c.want(query, "incomplete b:unreachable"); answer.UnlistedUpper == nil {
			t.Errorf("b has no bounds in %s, though it was counted after that began: %+v", query, answer.Missing)
		}
	}
}

func TestABranchThatBootedWithAWrongClockIsBoundedInAWindow(t *testing.T) {
	if knownbug.Open(t, 1806, "b has no bounds") {
		return
	}
	r := newRig(t, 1, "b")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b", r.wallClock(-3*time.Hour).boot("only"))
	for hour := range 3 {
		r.setHour(hour)
		b.send("p", hour+1, "/a", 1)
	}
	c.awaitTop("", "exact /a=3")
	if c.want(window(1, 100), "incomplete b:behind").UnlistedUpper == nil {
		t.Error("b has no bounds")
	}
}

// Both of the branch's clocks stand still for an hour. Nobody can correct the only branch, so it is lost with the wrong time.
func TestAPausedMachineIsNotNamedByItsSlowClock(t *testing.T) {
	r := newRig(t, 1, "b")
	r.setHour(0)
	wall := r.wallClock(0)
	c, b := r.coordinator(0), r.branch("b", func(c *branch.Config) {
		c.Now = wall.now
		c.Uptime = func() uptime.Reading { return uptime.Reading{Boot: "only", Elapsed: wall.now().Sub(noon)} }
	})
	b.send("p", 1, "/a", 1)
	c.awaitTop(window(0, 100), "exact /a=1")
	wall.off.Store(-3600)
	for hour := 1; hour <= 2; hour++ {
		r.setHour(hour)
		b.send("p", hour+1, "/a", 1)
	}
	c.awaitTop("", "exact /a=3")
	b.stop()
	c.awaitTop("", "incomplete b:unreachable")
	// Hour n has the batch n+1.
	for _, hours := range [][2]int{{1, 3}, {0, 1}, {-1, 2}, {0, 3}} {
		got, named := c.top(window(hours[0], hours[1]) + "&by=requests").Snapshots["b"]
		if named && (int(*got.SinceSeq) != max(hours[0], 0) || int(got.Seq) > hours[1]) {
			t.Errorf("the hours %v have the batches after %d, to %d", hours, *got.SinceSeq, got.Seq)
		} else if named && got.TakenAt.After(wall.now()) {
			t.Errorf("its snapshot is dated %v, which its clock never showed", got.TakenAt)
		} else if !named && hours == [2]int{0, 3} {
			t.Error("an open window that began before the pause has no bounds")
		}
	}
}

// The branch is lost in hour 1, which the coordinator takes for hour 3.
func TestTheOnlyBranchOfAFastCoordinatorIsBoundedInAClosedWindow(t *testing.T) {
	lose := func(t *testing.T, fastSeconds int64) {
		r := newRig(t, 1, "b")
		r.setHour(0)
		wall := r.wallClock(0)
		c, b := r.coordinator(0, func(config *coordinator.Config) { config.Now = wall.now }), r.branch("b")
		b.send("p", 1, "/a", 1)
		c.awaitTop(window(0, 100), "exact /a=1")
		wall.off.Store(fastSeconds)
		r.setHour(1)
		b.send("p", 2, "/a", 2)
		c.awaitTop("", "exact /a=3")
		b.stop()
		c.awaitTop("", "incomplete b:unreachable")
		wall.off.Store(0)
		r.setHour(3)
		if c.want(window(0, 2), "incomplete b:unreachable").UnlistedUpper == nil {
			t.Error("b has no bounds")
		}
	}
	t.Run("right", func(t *testing.T) { lose(t, 0) })
	t.Run("fast", func(t *testing.T) {
		if knownbug.Open(t, 2060, "b has no bounds") {
			return
		}
		lose(t, 2*3600)
	})
}

func TestABranchIsBoundedInAWindowOfDaysOrMonthsInAnyZone(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"UTC", "Europe/Berlin", "Asia/Kolkata"} {
		t.Run(zone, func(t *testing.T) {
			y := newYearOfShops(t, time.Hour, 1, zone, "a", "b")
			start, place := y.today(), must(time.LoadLocation(zone))(t)
			for _, day := range []int{0, 25, 55, 85, 96, 97, 98, 99, 100} {
				y.trade(start.AddDate(0, 0, day))
				y.eventually(func() error {
					if answer := y.hq.top(""); answer.Status != client.Exact {
						return errors.New(summary(answer))
					}
					return nil
				})
			}
			y.stop("b")
			y.hq.await("b", client.StateDown)
			midnight := func(daysAgo int) time.Time {
				year, month, day := y.today().In(place).Date()
				return time.Date(year, month, day-daysAgo, 0, 0, 0, 0, place)
			}
			month := time.Date(start.Year(), start.Month()+1, 1, 0, 0, 0, 0, place)
			// The coordinator restarts between the questions, each of which is new to it.
			for _, w := range [][2]time.Time{{midnight(3), midnight(-1)}, {month, month.AddDate(0, 1, 0)}, {midnight(20), midnight(2)}, {midnight(0), midnight(-1)}} {
				answer := y.hq.top("since=" + w[0].UTC().Format(time.RFC3339) + "&until=" + w[1].UTC().Format(time.RFC3339))
				if answer.UnlistedUpper == nil {
					t.Fatalf("b has no bounds in %v: %+v", w, answer.Missing)
				}
				truth, _ := y.truth(w[0], w[1], "")
				for _, row := range answer.Items {
					if row.Lower > truth[row.Key] || *row.Upper < truth[row.Key] {
						t.Errorf("in %v %s has %d to %d, want %d", w, row.Key, row.Lower, *row.Upper, truth[row.Key])
					}
				}
				y.hq.stop()
				y.hq = y.startHQ(0)
				y.hq.await("a", client.StateUp)
			}
		})
	}
}
