package link

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are a node's, over all of its connections.
type metrics struct {
	connections                       prometheus.Gauge
	transports                        *prometheus.GaugeVec
	sent, received, repairs, failures prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	bytes := with.NewCounterVec(prometheus.CounterOpts{
		Name: "treetop_link_wire_bytes_total", Help: "Bytes on links, with the headers of IP and of UDP or TCP.",
	}, []string{"direction"})
	return &metrics{
		sent: bytes.WithLabelValues("sent"), received: bytes.WithLabelValues("received"),
		connections: with.NewGauge(prometheus.GaugeOpts{
			Name: "treetop_link_connections", Help: "Admitted connections between branches and coordinators.",
		}),
		transports: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "treetop_link_transport_connections", Help: "Those connections, by transport: udp, udp-split or tcp.",
		}, []string{"transport"}),
		repairs: with.NewCounter(prometheus.CounterOpts{
			Name: "treetop_link_repairs_total", Help: "Packets sent again because copies and parity were not enough.",
		}),
		failures: with.NewCounter(prometheus.CounterOpts{
			Name: "treetop_link_connect_failures_total", Help: "At a branch, dials that failed or were refused; at a coordinator, branches refused.",
		}),
	}
}

// registerMetrics adds those that only a coordinator has.
func (l *Listener) registerMetrics() {
	with := promauto.With(l.config.Registerer)
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("treetop_link_troubled", "Links that are overdue, delayed or losing packets.", func() float64 { return float64(l.fleet.Troubled()) })
	gauge("treetop_link_port_packets_per_second", "What the coordinator's own port is taken to carry each way.", func() float64 {
		packets, _ := l.Port()
		return packets
	})
	gauge("treetop_link_port_bytes_per_second", "What the coordinator's own port is taken to carry each way.", func() float64 {
		_, bytes := l.Port()
		return bytes
	})
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "treetop_link_port_drops_total", Help: "Packets for which the coordinator's host had no room.",
	}, func() float64 { return float64(l.mux.socket.Dropped()) })
}
