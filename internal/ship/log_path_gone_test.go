package ship

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// The cache now logs to another path, or somebody has deleted the log to make room, and the cache writes on into the deleted file.
// Only rotated files are left. A shop that is merely closed still has its log, so the shipper can tell, and must not say for ever that all is well.
func TestAShipperWhoseLogHasBeenGoneForADayDoesNotReportThatAllIsWell(t *testing.T) {
	if knownbug.Open(t, 86) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.put(".1", []byte("::1 - - [0] \"GET /yesterday HTTP/1.1\" 200 10 HIT\n"))
		w.writeLines("/a", 1)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- Run(ctx, w.config) }()
		time.Sleep(time.Minute)
		w.must(os.Remove(w.config.Log))
		time.Sleep(24 * time.Hour)
		synctest.Wait()
		w.takeReports()
		time.Sleep(time.Minute)
		synctest.Wait()
		for _, r := range w.takeReports() {
			if r.Get("caught_up") == "true" {
				t.Errorf("a day after its log went, the shipper reports %v", r)
				break
			}
		}
		stop()
		w.must(<-ended)
	})
}
