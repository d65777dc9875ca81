package setup

import (
	"context"
	"log/slog"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
	"github.com/fernway/treetop/internal/ship/cache/squid"
	"github.com/fernway/treetop/internal/ship/cache/varnish"
)

// caches are those that the package has settings for. Each name is that of a service of systemd's.
var caches = []struct {
	name string
	// open is given the log that the cache's shipper follows, or "".
	open func(m cache.Machine, followed string) cache.Cache
}{
	{"nginx", nginx.New},
	{"varnish", varnish.New},
	{"squid", squid.New},
}

// Caches has their names.
var Caches = func() (names []string) {
	for _, c := range caches {
		names = append(names, c.name)
	}
	return names
}()

// StartWitnesses runs each cache's own check that its requests reach a spool, until ctx ends.
// They run beside the keeper, so that a slow cache never delays the reserve.
func StartWitnesses(ctx context.Context, path string, every time.Duration, logger *slog.Logger) {
	for _, c := range caches {
		go c.open(cache.Machine{}, "").Witness(ctx, path, every, logger)
	}
}

// Probes returns those of every cache, since nothing says which of them writes a log.
func Probes(log string, logger *slog.Logger) (p cache.Probes) {
	for _, c := range caches {
		c.open(cache.Machine{}, "").AddProbes(&p, log, logger)
	}
	return p
}
