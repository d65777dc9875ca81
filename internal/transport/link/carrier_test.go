package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

func TestAnOldHalfIsNotJoinedToANewOneWithItsNumber(t *testing.T) {
	for name, between := range map[string]uint16{"idle": 0, "busy": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := new(carrier)
				join := func(number uint16, pause time.Duration) string {
					c.join(halfID{udp.Route{}, number, typeFirstHalf}, []byte("ab"))
					time.Sleep(pause)
					return string(c.join(halfID{udp.Route{}, number, typeSecondHalf}, []byte("cd")))
				}
				c.join(halfID{udp.Route{}, 1000, typeSecondHalf}, []byte("xx"))
				for number := range between {
					if got := join(number, time.Second); got != "abcd" {
						t.Fatalf("halves that came a second apart gave %q", got)
					}
				}
				time.Sleep(10 * time.Second * time.Duration(1-min(between, 1)))
				if got := join(1000, 0); got != "abcd" {
					t.Errorf("the new halves gave %q", got)
				}
			})
		})
	}
}
