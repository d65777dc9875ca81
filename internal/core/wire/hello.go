package wire

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// NewHello describes a new process of this build with the given settings.
func NewHello(build string, secret item.Secret, counters []string, hour, retention time.Duration) *Hello {
	return &Hello{
		Build:            build,
		Counters:         counters,
		HourSeconds:      int64(hour / time.Second),
		RetentionSeconds: int64(retention / time.Second),
		SecretCheck:      secret.ID([]byte("\x00hello")).Hi,
		Process:          rand.Uint64(),
	}
}

// Foreign says why a coordinator cannot even tell how far a branch has got, or returns nil.
func Foreign(coordinator, branch *Hello) error {
	if branch.GetSecretCheck() != coordinator.GetSecretCheck() {
		return errors.New("the branch and the coordinator hold different fleet secrets: issue both identities from one folder")
	}
	return nil
}

// Disagreement says why a coordinator and a branch cannot work together, or returns nil.
func Disagreement(coordinator, branch *Hello) error {
	c, b := coordinator, branch
	switch err := Foreign(c, b); {
	case err != nil:
		return err
	case !item.Extends(b.GetCounters(), c.GetCounters()) && !item.Extends(c.GetCounters(), b.GetCounters()):
		return fmt.Errorf("the branch counts %.40q and the coordinator %.40q: give both the same --counters, with new ones at the end", b.GetCounters(), c.GetCounters())
	case b.GetHourSeconds() != c.GetHourSeconds():
		return fmt.Errorf("the branch's hour is %d s and the coordinator's %d s: give both the same --hour", b.GetHourSeconds(), c.GetHourSeconds())
	case b.GetRetentionSeconds() != c.GetRetentionSeconds():
		return fmt.Errorf("the branch's retention is %d s and the coordinator's %d s: give both the same --retention",
			b.GetRetentionSeconds(), c.GetRetentionSeconds())
	}
	return nil
}

// FormatEpoch returns an epoch as the HTTP interface shows it.
func FormatEpoch(epoch uint64) string { return fmt.Sprintf("%016x", epoch) }
