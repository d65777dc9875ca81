package httpapi

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// ExpiryNotice is how long before a certificate expires that warnings begin.
const ExpiryNotice = 21 * 24 * time.Hour

// ExportExpiry adds a metric of when the certificate for some use expires.
func ExportExpiry(registry prometheus.Registerer, use string, notAfter func() time.Time) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "treetop_certificate_expiry_timestamp_seconds",
		Help:        "When the node's certificate for each use expires.",
		ConstLabels: prometheus.Labels{"use": use},
	}, func() float64 { return float64(notAfter().Unix()) }))
}

// WarnOfExpiry logs hourly, until ctx ends, while a certificate is near its end.
func WarnOfExpiry(ctx context.Context, log *slog.Logger, use string, notAfter func() time.Time) {
	for {
		if end := notAfter(); time.Until(end) < ExpiryNotice {
			log.Warn("a certificate is near or past its end: unless it is a branch's, which renews itself, replace its file; no restart is needed", "use", use, "expires", end)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Hour):
		}
	}
}
