//go:build e2e

package e2e

import (
	"fmt"
	"testing"
)

// nginx writes a dash for any variable that has no value. A log that ends in such a field, and has
// never shown a cache status, says nothing of misses. All the requests of this story were hits.
func TestALogThatEndsInAnotherEmptyFieldGivesNoHitRatio(t *testing.T) {
	t.Parallel()
	for name, ending := range map[string]string{
		"$http_x_forwarded_for, without quotes": `"-" "curl" -`,
		"$request_time $upstream_response_time": `"-" "curl" 0.001 -`,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			c := r.coordinator(0)
			r.branch("b1").post(allCounters + "/a\t10\t100\t0\t0\n")
			log := r.shipTo(r.branch("b2").url)
			var text string
			for i := range 90 {
				text += fmt.Sprintf("::1 - - [%d] \"GET /a HTTP/1.1\" 200 10 %s\n", i, ending)
			}
			must(log.WriteString(text))(t)
			answer := c.awaitSummary("by=requests&also=misses", "exact /a=100")
			if it := answer.Items[0]; it.HitRatio != nil && *it.HitRatio != 1 {
				t.Errorf("no line of b2's log has a cache status, yet there are %d misses and a hit ratio of %.2f; partly_counted is %v",
					it.Also["misses"].Lower, *it.HitRatio, answer.PartlyCounted)
			}
		})
	}
}
