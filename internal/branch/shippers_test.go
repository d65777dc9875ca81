package branch

import (
	"testing"

	"github.com/fernway/treetop/client"
)

func TestOnlyAShippersBatchEndsTheWaitForIt(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	want(t, call(t, b.Node, "PUT", "/v1/feeds/nginx?log=true", "", nil), "200", "")
	b.stop()

	b = m.send("nginx.purges", "nginx.requests")
	if len(b.shippers.awaited) == 0 {
		t.Fatal("another producer has ended the wait")
	}
	c, err := client.New(client.Config{Servers: []string{b.URL()}})
	check(t, err)
	defer c.Close()
	_, err = c.Deliver(t.Context(), client.Delivery{Producer: "nginx.k3v7x2ab", Number: 1, Batch: client.NewLogBatch(0, "requests")})
	check(t, err)
	if len(b.shippers.awaited) > 0 {
		t.Error("the shipper has not ended the wait")
	}
}
