package coordinator

// An empty store looks the same whether the fleet is new, or has its state on another machine.
// Where neither the note nor a branch shows a stamp, only the fleet's age can tell.

import "time"

const (
	// setUpWithin is how long after 'treetop pki init' a roster file may begin an empty etcd.
	setUpWithin = 24 * time.Hour
	// unwitnessedWithin is how long after it a new folder waits for no witness.
	unwitnessedWithin = time.Hour
)

func (n *Node) fleetIsOlderThan(age time.Duration) bool {
	return time.Since(n.config.Identity.Founded()) > age
}
