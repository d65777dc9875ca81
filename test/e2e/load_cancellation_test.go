//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// An impatient asker hangs up on each of its questions after a moment. The coordinator
// takes them out of its queue. The branch must drop them too, or everyone else waits for work that nobody wants.
func TestQuestionsThatWereHungUpOnHoldUpNobody(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	const abandoned = 700
	r := newSerialRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a")
	for batch := range 8 {
		var body strings.Builder
		body.WriteString("key\tbytes_saved\n")
		for i := batch * 100_000; i < (batch+1)*100_000; i++ {
			fmt.Fprintf(&body, "/%d/x\t%d\n", i, 1+1_000_000_000/(i+1))
		}
		a.wantReply("POST", "/v1/updates", body.String(), 200, "")
	}
	c.await("a", client.StateUp)
	query := func(i int) string { return fmt.Sprint("k=3&depth=2&exclude=none", i) }
	alone := time.Hour
	for i := range 4 {
		start := time.Now()
		c.top(query(-2 - i))
		alone = min(alone, time.Since(start))
	}

	heldPins := func() string {
		_, text := a.do("GET", "/metrics", "")
		return regexp.MustCompile(`(?m)^treetop_branch_pins .*`).FindString(text)
	}
	for i := range abandoned {
		ctx, hangUp := context.WithTimeout(t.Context(), 15*time.Millisecond)
		if reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", c.url+"/v1/top?"+query(i), nil))(t)); err == nil {
			reply.Body.Close()
		}
		hangUp()
	}
	time.Sleep(time.Second)

	pins, start := heldPins(), time.Now()
	var answer client.Answer
	_, text := c.do("GET", "/v1/top?"+query(-1), "")
	r.check(json.Unmarshal([]byte(text), &answer))
	if took := time.Since(start); answer.Status != client.Exact || took > 3*time.Second+20*alone {
		t.Errorf("with no other question under way, the branch had %s. A question that takes %v alone took %v, and is %q",
			pins, alone.Round(time.Millisecond), took.Round(time.Millisecond), summary(&answer))
	}
}
