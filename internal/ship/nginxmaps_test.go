package ship

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestOnlyLinesThatNginxsMapsWriteAfterTheUpgradeArePartlyCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(1_800_000_000, 0))) // a Unix time of the year 2000 is too short to be read
		w := newWorld(t)
		w.useSpool()
		for _, want := range []string{"", "requests,bytes_saved"} { // a backlog, and then a line from while the shipper was down
			w.write(fmt.Sprintf(`%snginx1 %d.000 1 "GET" "shop" "/a" 200 512 "HIT" "-" "-" "" "" .`+"\n", spool.LineStart, time.Now().Unix()))
			time.Sleep(time.Minute)
			w.must(w.poll())
			if batch := w.applied[len(w.applied)-1]; batch.partial != want || fmt.Sprint(batch.rows()[1:]) != "[[shop/a 1 512]]" {
				t.Errorf("the batch %q has %q partly counted, want %q", batch.body, batch.partial, want)
			}
			w.kill()
			time.Sleep(time.Minute)
		}
	})
}
