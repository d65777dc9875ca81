package branch

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// tellUptimeEvery keeps drift and short pauses from adding up between two readings.
const tellUptimeEvery = 10 * time.Minute

// An uptimeTeller tells one coordinator the machine's uptime. By the uptimes of the branches that
// stayed up, a coordinator learns how far the fleet's time was set while it was off.
type uptimeTeller struct {
	next atomic.Int64 // an uptime
}

func (t *uptimeTeller) tell(standing *wire.Standing, up uptime.Reading) {
	if int64(up.Elapsed) >= t.next.Load() {
		t.next.Store(int64(up.Elapsed + tellUptimeEvery))
		standing.Boot, standing.UptimeSeconds = xxh3.HashString(up.Boot)|1, int64(up.Elapsed/time.Second)
	}
}
