package link

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"time"

	"github.com/fernway/treetop/internal/link/protocol"
)

// A busy link's traffic is noted so often, and a dial's at once. The file is never synced, since it matters for only 20 s.
const noteTrafficEvery = 500 * time.Millisecond

// A trafficNote is the content of DialConfig.TrafficFile. Whatever it says, it costs at most a window's wait.
type trafficNote struct {
	// At is in Unix nanoseconds.
	At int64
	protocol.Legacy
}

// recallTraffic reads the file, and has it kept up until ctx ends. A failing disk must not keep the branch from its coordinators.
func (d *dialer) recallTraffic(ctx context.Context) {
	file, err := os.OpenFile(d.config.TrafficFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		d.config.Logger.Warn("cannot note the link's traffic, so quick restarts may go beyond its share", "error", err)
		return
	}
	var note trafficNote
	if binary.Read(file, binary.BigEndian, &note) == nil {
		if wait := d.site.Recall(time.Since(d.origin), time.Since(time.Unix(0, note.At)), note.Legacy, len(d.config.Coordinators)); wait > 0 {
			d.config.Logger.Info("waiting to dial, since the link's share was used up before the restart", "wait", wait)
		}
	}
	d.running.Go(func() {
		defer file.Close()
		d.keepTraffic(ctx, file)
	})
}

func (d *dialer) keepTraffic(ctx context.Context, file io.WriterAt) {
	for {
		dialled := false
		select {
		case <-d.dialsChanged:
			dialled = true
		case <-time.After(noteTrafficEvery):
		case <-ctx.Done():
			return
		}
		d.siteMu.Lock()
		note := trafficNote{time.Now().UnixNano(), d.site.Legacy(time.Since(d.origin))}
		d.siteMu.Unlock()
		if dialled || note.Busy() {
			_ = binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, note) // the next process then waits too little
		}
	}
}
