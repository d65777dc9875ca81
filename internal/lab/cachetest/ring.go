package cachetest

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// AwaitEnds waits until Varnish's ring has the end of each request and fetch that it has begun.
// Varnish replies and hangs up first, so a later request can otherwise be logged before them.
func (c *Cache) AwaitEnds() {
	c.t.Helper()
	Eventually(c.t, func() error {
		ring, ended := c.ring("Link,End"), map[string]bool{}
		for _, m := range regexp.MustCompile(`(?m)^ *(\d+) End `).FindAllStringSubmatch(ring, -1) {
			ended[m[1]] = true
		}
		for _, m := range regexp.MustCompile(` Link +. (?:be)?req (\d+) .*`).FindAllStringSubmatch(ring, -1) {
			if !ended[m[1]] {
				return fmt.Errorf("there is no end to %s", m[0])
			}
		}
		return nil
	})
}

// AwaitPing waits until Varnish's ring has a ping of a later second than this one.
func (c *Cache) AwaitPing() {
	c.t.Helper()
	now := time.Now().Unix()
	Eventually(c.t, func() error {
		for _, m := range regexp.MustCompile(` PONG (\d+)`).FindAllStringSubmatch(c.ring("CLI"), -1) {
			if at, _ := strconv.ParseInt(m[1], 10, 64); at > now {
				return nil
			}
		}
		return errors.New("the manager has not pinged its worker")
	})
}

// ring returns the records in Varnish's ring that have some tags.
func (c *Cache) ring(tags string) string {
	text, err := exec.Command(launchtest.Need(c.t, "varnishlog"), "-n", c.Dir+"/n", "-t", "60", "-d", "-g", "raw", "-i", tags).Output()
	c.must(err)
	return string(text)
}
