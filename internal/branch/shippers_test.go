package branch

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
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

// A shipper that is told of a namesake goes on after a gap, and stops if that sends again.
func TestAProducerWithANameLikeAShippersIsNoNamesake(t *testing.T) {
	m := newMachine(t)
	m.send("nginx.requests", "nginx.requests", "nginx").stop()
	b := m.send()
	c, err := client.New(client.Config{Servers: []string{b.URL()}})
	check(t, err)
	defer c.Close()
	found, err := c.Namesakes(t.Context(), "nginx")
	if err != nil || len(found.Producers) > 0 {
		t.Errorf("the namesakes are %v (%v)", found.Producers, err)
	}
	p := c.NewProducer("nginx.frontend", 0, "requests")
	for range 2 {
		check(t, p.Add("/a", 1))
		_, err = p.Flush(t.Context())
		check(t, err)
	}
	_, err = c.Deliver(t.Context(), client.Delivery{
		Producer: "nginx.k3v7x2ab", Number: 1, Batch: client.NewLogBatch(0, "requests"),
		Seen: func() string { return found.Seen("") }, Retrying: func(err error) { t.Fatal(err) },
	})
	check(t, err)
}

func TestABranchTellsAShipperItsNameAndFleet(t *testing.T) {
	b := newMachine(t).send()
	c, err := client.New(client.Config{Servers: []string{b.URL()}})
	check(t, err)
	defer c.Close()
	found, err := c.Namesakes(t.Context(), "nginx")
	check(t, err)
	if id := b.config.Identity; found.Branch != id.Name() || found.Fleet != pki.FleetDigest(id.Secret()) {
		t.Errorf("it is %q, of the fleet %q", found.Branch, found.Fleet)
	}
}
