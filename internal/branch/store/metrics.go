package store

import (
	"github.com/prometheus/client_golang/prometheus"
)

// metrics is one collector, so that a store registers and unregisters as a whole.
type metrics struct {
	all                                             []prometheus.Collector
	syncSeconds, checkpointSeconds                  prometheus.Histogram
	updates, forgotten, moved, scans, snapshotsShed prometheus.Counter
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
	m.forgotten = counter("forgotten_keys_total", "Keys dropped from memory, because they had not changed within the retention or had moved to the disk.")
	m.moved = counter("moved_keys_total", "Keys whose counts have moved from memory to the disk.")
	m.scans = counter("scans_total", "Questions that had to read every selected row to find the largest.")
	m.snapshotsShed = counter("snapshots_shed_total", "Snapshots dropped because too many rows had changed since.")
	gauge("keys", "Keys held. One that has come back from the disk counts twice until it moves again.", s.keys)
	gauge("memory_keys", "Keys held in memory.", func() int { return s.rows.Keys })
	gauge("tail_bytes", "Size of the files that hold the keys which are not in memory.", func() int { return int(s.editions.now.Load().Bytes()) })
	gauge("tail_files", "How many those files are.", func() int { return len(s.editions.now.Load().editionInfo.Runs) })
	gauge("key_limit", "Keys at which the branch is full, and takes no new ones.", func() int { return s.opts.KeyLimit })
	gauge("seq", "Batches applied.", func() int { return int(s.manifest.Seq) })
	gauge("baselines", "Records of the counters at the edges of windows.", func() int { return len(s.manifest.Baselines) })
	gauge("snapshots", "Snapshots pinned.", func() int { return len(s.undo.pins) })
	gauge("cache_bytes", "Memory kept for recent selections and windows.", func() int { return s.tallies.bytes() + s.editions.now.Load().CacheBytes() })
	flag("behind", "1 while acknowledged batches are missing.", func() bool { return s.doubted || s.manifest.Behind() })
	flag("disk_failing", "1 while the disk refuses writes.", func() bool { return s.logErr != nil || s.checkpointErr != nil })
	flag("disk_low", "1 while the disk has little room left.", s.diskLow.Load)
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
