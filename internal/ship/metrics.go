package ship

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	lines, ignoredLines, badLines, gapsFound, refused, replayed, lost, failures prometheus.Counter
	repeatedLines                                                               prometheus.Counter
	acknowledged                                                                prometheus.Gauge
}

func newMetrics(r prometheus.Registerer) metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(r).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		lines:        counter("treetop_ship_lines_total", "Log lines counted."),
		ignoredLines: counter("treetop_ship_ignored_lines_total", "Log lines that add nothing, such as a server's own messages."),
		badLines:     counter("treetop_ship_bad_lines_total", "Log lines skipped because they could not be understood."),
		gapsFound:    counter("treetop_ship_gaps_total", "Times that the shipper could not prove that it has every line."),
		refused:      counter("treetop_ship_refusals_total", "Times that the branch refused a key or a batch for good, and it was left out."),
		replayed:     counter("treetop_ship_replayed_batches_total", "Batches sent again to a branch that had lost them."),
		lost:         counter("treetop_ship_lost_batches_total", "Batches that the branch lacked, and that the outbox no longer had."),
		failures:     counter("treetop_ship_failures_total", "Failed attempts to read the log, to write the outbox or to reach the branch."),

		repeatedLines: counter("treetop_ship_repeated_lines_total", "Lines that came over HTTP again, and did not count again."),
		acknowledged: promauto.With(r).NewGauge(prometheus.GaugeOpts{
			Name: "treetop_ship_acknowledged_timestamp_seconds",
			Help: "When the branch last confirmed that it holds every batch. An idle shipper asks too.",
		}),
	}
}

func registerOutbox(r prometheus.Registerer, o *outbox) {
	promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_ship_outbox_bytes", Help: "The size of the stored batches."},
		func() float64 { return float64(o.size()) })
	promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_ship_unsent_batches", Help: "Stored batches that wait for the branch."},
		func() float64 { st := o.current(); return float64(st.Last - st.Offered) })
}
