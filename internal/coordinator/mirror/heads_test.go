package mirror

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const tradeTime = 100 * time.Millisecond

// A tradePartner is the active coordinator and the standby's own views. Its heads are only a number.
type tradePartner struct {
	Views
	newest, adopted, trades, failures atomic.Int64
}

func (p *tradePartner) RoundTrip(*http.Request) (*http.Response, error) {
	p.trades.Add(1)
	newest := p.newest.Load()
	time.Sleep(tradeTime)
	if p.failures.Add(-1) >= 0 {
		return nil, errors.New("the connection broke")
	}
	heads := packTrade(0, func(w io.Writer) error {
		_, err := w.Write([]byte{byte(newest)})
		return err
	})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(heads)}, nil
}

func (*tradePartner) HeadsFor(string, uint64) (func(io.Writer) error, uint64) { return nil, 0 }
func (*tradePartner) SaveHeads(context.Context) error                         { return nil }

func (p *tradePartner) AdoptHeads(_ string, heads []byte) error {
	p.adopted.Store(int64(heads[0]))
	return nil
}

func TestAnswersThatWaitTogetherShareATradeThatBeganAfterThem(t *testing.T) {
	t.Parallel()
	for failures := range int64(3) {
		synctest.Test(t, func(t *testing.T) {
			partner := new(tradePartner)
			partner.failures.Store(failures)
			g, active := standingBy()
			g.config.Views, g.http, active.trades.turn = partner, &http.Client{Transport: partner}, make(chan struct{}, 1)
			route := g.Route()
			var answers sync.WaitGroup
			var failed atomic.Int64
			for range 100 {
				time.Sleep(tradeTime / 33)
				answered := partner.newest.Add(1)
				answers.Go(func() {
					if route.TakeHeads(t.Context()) != nil {
						failed.Add(1)
					} else if adopted := partner.adopted.Load(); adopted < answered {
						t.Errorf("answer %d was passed on with the heads of %d", answered, adopted)
					}
				})
			}
			answers.Wait()
			if trades := partner.trades.Load(); trades > 5 || failed.Load() != failures {
				t.Errorf("with %d failures there were %d trades, and %d answers failed", failures, trades, failed.Load())
			}
		})
	}
}
