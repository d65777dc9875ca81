package ship

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	lines, ignoredLines, badLines, refused, replayed, lost, vanished, failures prometheus.Counter
	doubtful, acknowledged                                                     prometheus.Gauge
}

func newMetrics(r prometheus.Registerer) metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(r).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		lines:        counter("treetop_ship_lines_total", "Log lines counted."),
		ignoredLines: counter("treetop_ship_ignored_lines_total", "Log lines that are not about an object: errors, tunnels and invalid requests."),
		refused:      counter("treetop_ship_refusals_total", "Times that the branch refused a key or a batch for good, and it was left out."),
		badLines:     counter("treetop_ship_bad_lines_total", "Log lines skipped because they could not be understood."),
		replayed:     counter("treetop_ship_replayed_batches_total", "Batches sent again to a branch that had lost them."),
		lost:         counter("treetop_ship_lost_batches_total", "Batches that the branch had lost, and whose logs are gone."),
		vanished:     counter("treetop_ship_vanished_logs_total", "Log files that disappeared before they could be read to their end."),
		failures:     counter("treetop_ship_failures_total", "Failed attempts to read the log or to reach the branch."),
		doubtful: promauto.With(r).NewGauge(prometheus.GaugeOpts{
			Name: "treetop_ship_doubtful_files",
			Help: "Files that are not being read, because the shipper cannot tell which of their lines it has counted.",
		}),
		acknowledged: promauto.With(r).NewGauge(prometheus.GaugeOpts{
			Name: "treetop_ship_acknowledged_timestamp_seconds",
			Help: "When the branch last confirmed that it holds every batch. An idle shipper asks too.",
		}),
	}
}
