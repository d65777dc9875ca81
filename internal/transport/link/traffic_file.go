package link

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A busy link's traffic and a new usual rate are noted so often, and a dial at once. The file is never synced, since its loss costs only a test.
const noteTrafficEvery = 500 * time.Millisecond

// A trafficNote is the content of DialConfig.TrafficFile. Whatever it says, it costs at most a window's wait.
type trafficNote struct {
	// At is when the note's present second began, in Unix nanoseconds.
	At int64
	protocol.RecentTraffic
	// Again repeats At. It is part of the layout, but is not read.
	Again int64
}

func readTraffic(file io.Reader) (note trafficNote, err error) {
	err = binary.Read(file, binary.BigEndian, &note)
	return note, err
}

// recallTraffic reads the file, and has it kept up until ctx ends. A failing disk must not keep the branch from its coordinators.
func (d *dialer) recallTraffic(ctx context.Context) {
	file, err := os.OpenFile(d.config.TrafficFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		d.config.Logger.Warn("cannot note the link's traffic, so quick restarts may go beyond its share", "error", err)
		return
	}
	if note, err := readTraffic(file); err == nil {
		now, second := d.second()
		if wait := d.site.Recall(now, second.Sub(time.Unix(0, note.At)).Round(time.Second), note.RecentTraffic, len(d.config.Coordinators)); wait > 0 {
			d.config.Logger.Info("some dials wait, since the link's share was used up before the restart", "wait", wait)
		}
	}
	d.running.Go(func() {
		defer file.Close()
		d.keepTraffic(ctx, file)
	})
}

// second returns the time since the origin, and when the odometers' present second began.
func (d *dialer) second() (now time.Duration, began time.Time) {
	wall := time.Now()
	now = wall.Sub(d.origin)
	return now, wall.Add(-now % time.Second)
}

func (d *dialer) keepTraffic(ctx context.Context, file io.WriterAt) {
	var noted protocol.TestResult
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
		now, second := d.second()
		note := trafficNote{second.UnixNano(), d.site.RecentTraffic(now), second.UnixNano()}
		testing := d.site.TestIsNear(now)
		d.siteMu.Unlock()
		if dialled || testing || note.Busy() || note.Tested != noted {
			noted = note.Tested
			_ = binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, note) // the next process then waits too little
		}
	}
}
