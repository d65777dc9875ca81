package mirror

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

// standingBy returns a standby that has just heard the active coordinator.
func standingBy() (g *Group, active *peer) {
	active = &peer{id: "a", beat: fit("a", activeIn(1)), heard: time.Now(), tried: true}
	g = &Group{
		config: Config{Logger: slog.New(slog.DiscardHandler)}, id: "b", role: role{self: *fit("b")},
		peers: map[string]*peer{"a": active}, changed: make(chan struct{}), listed: true, ticked: time.Now(),
	}
	g.metrics = newMetrics(g)
	return g, active
}

// askFor runs a coordinator that is asked at each tick, until it answers a question by itself. It returns how long that took, or false.
func (g *Group) askFor(limit time.Duration) (took time.Duration, tookOver bool) {
	for began := time.Now(); time.Since(began) <= limit; time.Sleep(beatEvery) {
		if g.Route().IsLocal() {
			return time.Since(began), true
		}
		g.ticked = time.Now()
	}
	return 0, false
}

func TestAShortStallOfTheActiveHostChangesNoRoleAndRestartsNoQuestion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g, _ := standingBy()
		underWay := g.Route()
		// The stall begins just before a beat is due.
		if took, tookOver := g.askFor(beatEvery + 600*time.Millisecond); tookOver || underWay.Lease.Err() != nil {
			t.Errorf("it took over after %v, or gave up a question: %v", took, underWay.Lease.Err())
		}
	})
}

func TestAFreezeIsNoticedSoonAndAClosedConnectionAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g, _ := standingBy()
		underWay := g.Route()
		if _, tookOver := g.askFor(750 * time.Millisecond); !tookOver || underWay.Lease.Err() == nil {
			t.Error("it still waits for the frozen one")
		}
		g, active := standingBy()
		underWay, active.beat = g.Route(), nil
		if _, tookOver := g.askFor(0); !tookOver || underWay.Lease.Err() == nil {
			t.Error("it still waits for the dead one")
		}
	})
}

func TestAStandbyThatHasStoodStillReadsItsBeatsBeforeItTakesOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g, _ := standingBy()
		g.Route()
		time.Sleep(5 * time.Second)
		if took, tookOver := g.askFor(time.Second); !tookOver || took != catchUp {
			t.Errorf("it took over after %v: %v", took, tookOver)
		}
	})
}
