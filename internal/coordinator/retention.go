package coordinator

// A branch forgets only by a retention that it and a coordinator both have, so that one mistyped flag costs nothing.
// A machine that joins takes its flag from the coordinator. So it gets a shorter one only once a branch has that too.

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/durable"
)

// retentionFile has the retention that a machine gets when it joins.
const retentionFile = "retention"

func (n *Node) retentionForJoins() time.Duration {
	agrees := func(b client.Branch) bool { return b.State == client.StateUp }
	return n.keepRetention(len(n.ledger.Marks()) == 0 || slices.ContainsFunc(n.fleet.Branches().Branches, agrees))
}

// keepRetention brings retentionFile up to date, and returns its value.
func (n *Node) keepRetention(mayShorten bool) time.Duration {
	n.retaining.Lock()
	defer n.retaining.Unlock()
	path, own := filepath.Join(n.config.Dir, retentionFile), n.config.Retention
	text, _ := os.ReadFile(path) // without it, the flag is all that is known
	earlier, err := time.ParseDuration(strings.TrimSpace(string(text)))
	shorter := own != 0 && (earlier == 0 || own < earlier)
	if err == nil && (own == earlier || shorter && !mayShorten) {
		return earlier
	}
	if err := durable.Replace(path, []byte(own.String()+"\n")); err != nil {
		n.log.Warn("cannot save the retention for joins", "error", err)
	}
	return own
}
