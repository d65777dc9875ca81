package link

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are a node's, over all of its connections.
type metrics struct {
	connections                       prometheus.Gauge
	sent, received, repairs, failures prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	bytes := with.NewCounterVec(prometheus.CounterOpts{
		Name: "treetop_link_wire_bytes_total", Help: "Bytes on links, with IP and UDP headers.",
	}, []string{"direction"})
	return &metrics{
		sent: bytes.WithLabelValues("sent"), received: bytes.WithLabelValues("received"),
		connections: with.NewGauge(prometheus.GaugeOpts{
			Name: "treetop_link_connections", Help: "Admitted connections between branches and coordinators.",
		}),
		repairs: with.NewCounter(prometheus.CounterOpts{
			Name: "treetop_link_repairs_total", Help: "Messages sent again, whole or in part, because copies and parity were not enough.",
		}),
		failures: with.NewCounter(prometheus.CounterOpts{
			Name: "treetop_link_connect_failures_total", Help: "At a branch, dials that failed or were refused; at a coordinator, branches refused.",
		}),
	}
}
