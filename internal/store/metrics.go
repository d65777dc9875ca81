package store

import "github.com/prometheus/client_golang/prometheus"

// metrics is one collector, so that a store registers and unregisters as a whole.
type metrics struct {
	all                                      []prometheus.Collector
	syncSeconds, checkpointSeconds           prometheus.Histogram
	updates, forgotten, scans, snapshotsShed prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	const prefix = "treetop_store_"
	m := new(metrics)
	histogram := func(name, help string, first float64) prometheus.Histogram {
		h := prometheus.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(first, 4, 8)})
		m.all = append(m.all, h)
		return h
	}
	counter := func(name, help string) prometheus.Counter {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		m.all = append(m.all, c)
		return c
	}
	gauge := func(name, help string, read func() int) {
		m.all = append(m.all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			s.mu.RLock()
			defer s.mu.RUnlock()
			return float64(read())
		}))
	}
	flag := func(name, help string, read func() bool) {
		gauge(name, help, func() int {
			if read() {
				return 1
			}
			return 0
		})
	}
	m.syncSeconds = histogram("sync_seconds", "Time to write and sync a group of batches.", 0.00025)
	m.checkpointSeconds = histogram("checkpoint_seconds", "Time to write a checkpoint.", 0.01)
	m.updates = counter("updates_total", "Updates applied.")
	m.forgotten = counter("forgotten_keys_total", "Keys forgotten because they had not changed within the retention.")
	m.scans = counter("scans_total", "Questions that had to read every selected row to find the largest.")
	m.snapshotsShed = counter("snapshots_shed_total", "Snapshots dropped because too many rows had changed since.")
	gauge("keys", "Keys held.", func() int { return s.rows.keys })
	gauge("key_limit", "Keys at which the branch is full, and takes no new ones.", func() int { return s.opts.KeyLimit })
	gauge("seq", "Batches applied.", func() int { return int(s.manifest.Seq) })
	gauge("baselines", "Records of the counters at the edges of windows.", func() int { return len(s.manifest.Baselines) })
	gauge("snapshots", "Snapshots pinned.", func() int { return len(s.undo.pins) })
	gauge("cache_bytes", "Memory kept for recent selections and windows.", s.tallies.bytes)
	flag("behind", "1 while acknowledged batches are missing.", func() bool { return s.doubted || s.manifest.behind() })
	flag("disk_failing", "1 while the disk refuses writes.", func() bool { return s.logErr != nil || s.checkpointErr != nil })
	flag("damaged", "1 once damage has been found in the data folder.", func() bool { return s.damage != nil })
	return m
}

func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, c := range m.all {
		c.Describe(descriptions)
	}
}

func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, c := range m.all {
		c.Collect(samples)
	}
}
