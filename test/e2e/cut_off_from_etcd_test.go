//go:build e2e

package e2e

import (
	"encoding/json"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// twoWithOneLineToEtcd starts two coordinators, and returns the means to cut the second off from etcd, and from nothing else.
func (r *rig) twoWithOneLineToEtcd() (near, far node, cut func()) {
	etcd := strings.TrimPrefix(r.useEtcd().URL, "http://")
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(r)
	done := make(chan struct{})
	cut = sync.OnceFunc(func() { close(done) })
	r.Cleanup(func() { cut(); listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			select {
			case <-done:
				in.Close()
				continue
			default:
			}
			out, err := net.Dial("tcp", etcd)
			if err != nil {
				in.Close()
				continue
			}
			go func() { _, _ = io.Copy(in, out) }()
			go func() { _, _ = io.Copy(out, in) }()
			go func() { <-done; in.Close(); out.Close() }()
		}
	}()
	near = r.coordinator(0)
	far = r.coordinator(1, func(c *coordinator.Config) { c.Etcd = []string{"http://" + listener.Addr().String()} })
	return near, far, cut
}

// exactWhileCutOff returns the answer if it is exact, and "" if it is incomplete or refused.
func (n node) exactWhileCutOff() string {
	var answer client.Answer
	if status, text := n.do("GET", "/v1/top?wait=1m", ""); status == 200 && json.Unmarshal([]byte(text), &answer) == nil && answer.Status == client.Exact {
		return summary(&answer)
	}
	return ""
}

// The pause leaves time for any news that travels through the branches, which both coordinators poll.
const cutOffGrace = 12 * time.Second

func TestACoordinatorCutOffFromEtcdGivesNoExactAnswerWithoutAConfirmedBranch(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	near, far, cut := r.twoWithOneLineToEtcd()
	r.branch("b1").send("p", 1, "/a", 1)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	cut()
	r.eventually(func() error {
		_, err := near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{})
		return err
	})
	r.branch("b2").send("p", 1, "/b", 1000)
	near.awaitTop("", "exact /b=1000 /a=1")
	time.Sleep(cutOffGrace)
	if got := far.exactWhileCutOff(); got != "" && got != "exact /b=1000 /a=1" {
		t.Errorf("b2 was confirmed %v ago, and has /b=1000, but the answer is %q", cutOffGrace, got)
	}
}

func TestACoordinatorCutOffFromEtcdDoesNotCountARevokedBranch(t *testing.T) {
	r := newRig(t, 2, "b1", "stolen")
	near, far, cut := r.twoWithOneLineToEtcd()
	r.branch("b1").send("p", 1, "/a", 1)
	thief := r.branch("stolen")
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	cut()
	serial := near.await("stolen", client.StateUp).Serial
	r.eventually(func() error {
		_, err := near.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Reason: "stolen"})
		return err
	})
	near.want("", "incomplete stolen:unreachable")
	time.Sleep(cutOffGrace)
	thief.send("p", 1, "/of-the-thief", 1000)
	if got := far.exactWhileCutOff(); got != "" {
		t.Errorf("the revocation was confirmed %v ago, but the answer is %q", cutOffGrace, got)
	}
}

// A pause of the coordinator, or a watch that is being made again, has the same effect as this cut.
func TestNoCoordinatorAnswersExactlyOnTheOldRosterOnceAChangeIsConfirmed(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	near, far, cut := r.twoWithOneLineToEtcd()
	r.branch("b1").send("p", 1, "/a", 1)
	r.branch("b2").send("p", 1, "/b", 1000)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	cut()
	r.eventually(func() error {
		_, err := near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{})
		return err
	})
	if got := far.exactWhileCutOff(); got != "" && got != "exact /b=1000 /a=1" {
		t.Errorf("b2 was confirmed before the question, and has /b=1000, but the answer is %q", got)
	}
}
