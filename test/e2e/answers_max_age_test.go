//go:build e2e

package e2e

import (
	"encoding/json"
	"errors"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// suspendable gives a coordinator an uptime that gains what slept holds, while Go's monotonic clock does not.
func suspendable(slept *atomic.Int64) func(*coordinator.Config) {
	return func(c *coordinator.Config) {
		c.Uptime = func() uptime.Reading {
			now := uptime.Now()
			now.Elapsed += time.Duration(slept.Load())
			return now
		}
	}
}

func TestMaxAgeCountsTheTimeThatTheHostWasSuspended(t *testing.T) {
	var slept atomic.Int64
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0, suspendable(&slept)), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.send("p", 2, "/a", 1)
	c.want("max_age=1h", "exact /a=1")

	slept.Store(int64(2 * time.Hour))
	c.want("max_age=1h", "exact /a=2")
	b.send("p", 3, "/a", 1)
	c.want("max_age=1h", "exact /a=2")
}

func TestAStandingAnswerAgesWhileTheHostIsSuspended(t *testing.T) {
	var slept atomic.Int64
	r := newRig(t, 1, "b1")
	c := r.coordinator(0, r.standing("all k=1"), suspendable(&slept), func(c *coordinator.Config) { c.StandingEvery = time.Hour })
	r.eventually(func() error {
		if status, text := c.do("GET", "/v1/standing/all", ""); status != 200 {
			return errors.New(text)
		}
		return nil
	})

	slept.Store(int64(2 * time.Hour))
	var answer client.Answer
	_, text := c.do("GET", "/v1/standing/all", "")
	r.check(json.Unmarshal([]byte(text), &answer))
	if answer.AgeSeconds < 7200 {
		t.Errorf("after two hours age_seconds is %v", answer.AgeSeconds)
	}
	for _, path := range []string{"/v1/standing", "/metrics/standing"} {
		if _, text := c.do("GET", path, ""); !regexp.MustCompile(`age_seconds("|\{.*\} ):?7[2-9]\d\d`).MatchString(text) {
			t.Errorf("after two hours %s has %s", path, text)
		}
	}
}

func TestASlowReadingOfTheUptimeIsNoSuspension(t *testing.T) {
	var slow atomic.Bool
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0, func(c *coordinator.Config) {
		c.Uptime = func() uptime.Reading {
			now := uptime.Now()
			if !slow.Swap(true) {
				time.Sleep(300 * time.Millisecond)
			}
			return now
		}
	}), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.send("p", 2, "/a", 1)
	c.want("max_age=1h", "exact /a=1")
}
