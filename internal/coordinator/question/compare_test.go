package question

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

func TestARiseWaitsOutTheEndOfAStep(t *testing.T) {
	// All are in seconds from the window's start.
	for _, c := range []struct{ asked, until, sent, length int64 }{{298, 0, 298, 300}, {299, 0, 300, 600}, {299, 300, 299, 300}, {299, 900, 300, 600}} {
		synctest.Test(t, func(t *testing.T) {
			svc, q, since := &Service{Config: Config{Now: time.Now, Hour: time.Hour}}, &Request{}, time.Now().Unix()
			q.Selection.Since, q.Before = since, item.Window{Since: since - 3600, Until: since - 3300}
			if c.until != 0 {
				q.Selection.Until = since + c.until
			}
			time.Sleep(time.Duration(c.asked) * time.Second)
			svc.keepPace(q)
			if sent, length := time.Now().Unix()-since, q.Before.Until-q.Before.Since; sent != c.sent || length != c.length {
				t.Errorf("%+v is sent at %d, with an earlier window of %d", c, sent, length)
			}
		})
	}
}
