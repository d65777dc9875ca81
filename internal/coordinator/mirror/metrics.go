package mirror

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	takeovers, forwarded, adopted, unreadable, sentBytes prometheus.Counter
}

// RegisterAlone gives a coordinator that can have no standby the same series, so that one dashboard fits every fleet.
func RegisterAlone(registerer prometheus.Registerer) {
	newMetrics(&Group{config: Config{Registerer: registerer}, role: role{self: beat{Active: true}}})
}

func newMetrics(g *Group) metrics {
	factory := promauto.With(g.config.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, read func(now time.Time) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (value float64) {
			g.locked(func(now time.Time) { value = read(now) })
			return value
		})
	}
	gauge("treetop_coordinator_active", "1 if this coordinator is the one that asks the branches for all.", func(time.Time) float64 {
		if g.role.self.Active {
			return 1
		}
		return 0
	})
	gauge("treetop_coordinators_heard", "Other coordinators that this one hears, and that have its settings.", func(time.Time) float64 {
		return float64(len(g.role.heard))
	})
	gauge("treetop_mirror_age_seconds", "How long ago this coordinator had all the views of the active one. It is 0 unless another is active.", func(now time.Time) float64 {
		active := g.role.activeOther()
		if active == nil || g.role.self.Active {
			return 0
		} else if current := g.peers[active.ID].current; !current.IsZero() {
			return now.Sub(current).Seconds()
		}
		return now.Sub(g.began).Seconds()
	})
	return metrics{
		takeovers:  counter("treetop_coordinator_takeovers_total", "Times that this coordinator has become the active one."),
		forwarded:  counter("treetop_questions_forwarded_total", "Questions that this coordinator has passed to another."),
		adopted:    counter("treetop_mirror_views_received_total", "Views and catalogues that other coordinators have sent."),
		unreadable: counter("treetop_mirror_unreadable_total", "Streams of views that this coordinator could not read."),
		sentBytes:  counter("treetop_mirror_sent_bytes_total", "Bytes of views sent to other coordinators."),
	}
}
