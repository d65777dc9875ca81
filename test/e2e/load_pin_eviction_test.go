//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

// Many operators wait for one slow branch, and meanwhile some short questions come and go.
// Nothing is done to the other branch, so no answer may lack it, least of all as "restarted".
func TestShortQuestionsCostNoWaitingOneItsSnapshot(t *testing.T) {
	const operators, lookups = wire.MaxPins - 24, 30
	r := newRig(t, 1, "b1", "b2")
	c, tokens := r.withAdmins(operators)
	body := "key\tbytes_saved\n"
	for i := range 500 {
		body += fmt.Sprintf("/v/%d\t%d\n", i, 100_000/(i+1))
	}
	r.branch("b1").wantReply("POST", "/v1/updates", body, 200, "seq")
	var waiting atomic.Int64
	resume := make(chan struct{})
	r.relayed("b2", func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
		if request.GetReads() != nil && prefixedTell(request, reply) != nil {
			waiting.Add(int64(len(reply.Parts)))
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	})
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	c.awaitReady()

	var asking sync.WaitGroup
	var lacking, refused atomic.Int64
	var example atomic.Pointer[client.Missing]
	for i := range operators {
		// Each operator has an address of their own.
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i))}}
		operator := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
		asking.Go(func() {
			request := must(http.NewRequest("GET", c.url+"/v1/top?k=3&prefix=/v/&cold=true&wait=20s", nil))(t)
			request.Header.Set("Authorization", "Bearer "+tokens[i])
			reply, err := operator.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			var answer client.Answer
			if reply.StatusCode != 200 || json.NewDecoder(reply.Body).Decode(&answer) != nil {
				refused.Add(1)
			} else if len(answer.Missing) > 0 && answer.Missing[0].Branch == "b1" {
				lacking.Add(1)
				example.Store(&answer.Missing[0])
			}
		})
	}
	for patience := time.Now().Add(10 * time.Second); waiting.Load()+refused.Load() < operators && time.Now().Before(patience); {
		time.Sleep(10 * time.Millisecond)
	}
	for range lookups {
		c.do("GET", "/v1/item?key=/v/1&where=name=b1", "")
	}
	close(resume)
	asking.Wait()
	if lacking.Load() > 0 {
		t.Errorf("%d answers lack the branch that was left alone: %s (%s)", lacking.Load(), example.Load().Reason, example.Load().Detail)
	}
}
