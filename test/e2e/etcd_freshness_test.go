//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
)

// A stallingLine passes on nothing while stalled is set, and closes nothing, so neither end notices.
type stallingLine struct {
	io.Reader
	ctx     context.Context
	stalled *atomic.Bool
}

func (l stallingLine) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	for l.stalled.Load() && l.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

// stallableEtcd returns a URL that leads to etcd, unless stalled is set.
func (r *rig) stallableEtcd(stalled *atomic.Bool) string {
	etcd, listener := strings.TrimPrefix(r.useEtcd().URL, "http://"), must(net.Listen("tcp", "127.0.0.1:0"))(r)
	r.Cleanup(func() { listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", etcd)
			if err != nil {
				in.Close()
				continue
			}
			for _, ends := range [][2]net.Conn{{in, out}, {out, in}} {
				go func() {
					_, _ = io.Copy(ends[0], stallingLine{ends[1], r.Context(), stalled})
					ends[0].Close()
				}()
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

// cuttableLink returns an address that leads one branch to a coordinator, unless cut is set.
func (r *rig) cuttableLink(coordinator int, cut *atomic.Bool) string {
	socket, to := must(net.ListenPacket("udp", "127.0.0.1:0"))(r), must(net.ResolveUDPAddr("udp", r.addrs[coordinator]))(r)
	r.Cleanup(func() { socket.Close() })
	go func() {
		var branch net.Addr
		for packet := make([]byte, 1<<16); ; {
			n, from, err := socket.ReadFrom(packet)
			switch {
			case err != nil:
				return
			case cut.Load():
			case from.String() != to.String():
				branch = from
				_, _ = socket.WriteTo(packet[:n], to)
			case branch != nil:
				_, _ = socket.WriteTo(packet[:n], branch)
			}
		}
	}()
	return socket.LocalAddr().String()
}

// twoWithOneFarFromEtcd starts two coordinators with b1 on their roster, and b2, which has /b=1000.
func (r *rig) twoWithOneFarFromEtcd(stalled *atomic.Bool) (near, far node) {
	r.writeRoster("b1")
	etcd := r.stallableEtcd(stalled)
	near, far = r.coordinator(0), r.coordinator(1, func(c *coordinator.Config) { c.Etcd = []string{etcd} })
	r.branch("b2").send("p", 1, "/b", 1000)
	return near, far
}

// askMeanwhile returns once the question is under way. The channel gets its summary, or its error.
func (n node) askMeanwhile(wait time.Duration) <-chan string {
	got := make(chan string, 1)
	go func() {
		if answer, err := n.api.Top(n.Context(), client.Question{Wait: wait}); err != nil {
			got <- err.Error()
		} else {
			got <- summary(answer)
		}
	}()
	n.eventually(func() error {
		if _, text := n.do("GET", "/v1/questions", ""); len(got) == 0 && !strings.Contains(text, "seconds") {
			return errors.New("no question is under way")
		}
		return nil
	})
	return got
}

func TestAQuestionThatOutlastsACutGoesByTheRosterThatWasConfirmedBeforeIt(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled, cut atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.addrs[0], r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	stalled.Store(true)
	cut.Store(true)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	got := far.askMeanwhile(2 * time.Minute)
	time.Sleep(7 * time.Second)
	stalled.Store(false)
	far.awaitRoster("b1", "b2")
	cut.Store(false)
	if got := <-got; got == "exact /a=1" {
		t.Errorf("b2 was confirmed before the question, but the answer is %q", got)
	}
}

// The roster ends as it began, but under a later version.
func TestAQuestionNamesNoOldVersionOfARosterThatWasChangedBack(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled, cut atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.addrs[0], r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	stalled.Store(true)
	cut.Store(true)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	confirmed := must(near.api.SetRoster(t.Context(), rosterOf("b1"), client.RosterEdit{Remove: true}))(t).Version
	var asking sync.WaitGroup
	var ended atomic.Bool
	asking.Go(func() {
		defer ended.Store(true)
		status, reply := far.do("GET", "/v1/top?wait=1m", "")
		var answer client.Answer
		if status != 503 && (json.Unmarshal([]byte(reply), &answer) != nil || answer.RosterVersion != confirmed && answer.Unverified == nil) {
			t.Errorf("version %d was confirmed before the question, but it got %d %s", confirmed, status, reply)
		}
	})
	defer asking.Wait()
	defer stalled.Store(false)
	far.eventually(func() error {
		if _, text := far.do("GET", "/v1/questions", ""); !ended.Load() && !strings.Contains(text, "seconds") {
			return errors.New("no question is under way")
		}
		return nil
	})
	cut.Store(false)
	stalled.Store(false)
	far.eventually(func() error {
		if _, text := far.do("GET", "/metrics", ""); !strings.Contains(text, fmt.Sprintf("treetop_roster_version %d\n", confirmed)) {
			return errors.New("far has not heard of the version")
		}
		return nil
	})
}

func TestAQuestionThatStartsAgainDoesNotWaitAnew(t *testing.T) {
	const wait, editAfter = 10 * time.Second, 5 * time.Second
	r := newRig(t, 2, "b1")
	r.useEtcd()
	near, far := r.coordinator(0), r.coordinator(1)
	var cut atomic.Bool
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(1, &cut)} })
	near.awaitLoaded()
	far.awaitTop("", "exact")
	cut.Store(true)
	asked := time.Now()
	got := far.askMeanwhile(wait)
	time.Sleep(editAfter)
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t)
	if got, took := <-got, time.Since(asked); !strings.HasPrefix(got, "incomplete b1:") || took >= wait+editAfter {
		t.Errorf("a question that was to wait for %v gave %q after %v", wait, got, took)
	}
}

// Nothing that far can reach has heard of the change, so all is as it would be if etcd were down.
func TestACoordinatorThatIsCutOffWithItsBranchesGivesNoExactAnswerOnTheOldRoster(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = r.addrs[1:] }).send("p", 1, "/a", 1)
	near.awaitLoaded()
	far.awaitTop("", "exact /a=1")
	stalled.Store(true)
	status, reply := near.do("PUT", "/v1/roster", string(rosterOf("b1", "b2")))
	if got := far.exactWhileCutOff(); got != "" && (status != 503 || !strings.Contains(reply, "not confirmed")) {
		t.Errorf("adding b2 gave %d %s before the question, but the answer is %q", status, reply, got)
	}
	near.awaitRoster("b1", "b2")
	stalled.Store(false)
	r.eventually(func() error {
		_, err := near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{})
		return err
	})
	stalled.Store(true)
	// It has read the change by now, so b2 may have dialled it.
	if got := far.exactWhileCutOff(); got != "" && got != "exact /b=1000 /a=1" {
		t.Errorf("b2 was confirmed before the question, but the answer is %q", got)
	}
}

func TestAKeptAnswerDoesNotCountABranchThatHasSinceBeenRevoked(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	near, far := r.coordinator(0), r.coordinator(1)
	r.branch("b1").send("p", 1, "/forged", 1000)
	near.awaitTop("", "exact /forged=1000")
	far.awaitTop("", "exact /forged=1000")
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: near.await("b1", client.StateUp).Serial}))(t)
	far.await("b1", client.StateDown, "certificate_refused")
	for _, c := range []node{near, far} {
		if got := c.top("max_age=1h"); got.Status == client.Exact {
			t.Errorf("b1 is revoked, but the answer is %q", summary(got))
		}
	}
}

func TestAnOutdatedCoordinatorExportsNoStandingAnswer(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.check(os.WriteFile(r.path("standing"), []byte("hot k=1\n"), 0o600))
	r.writeRoster("b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	r.branch("b1").send("p", 1, "/a", 1)
	near := r.coordinator(0)
	far := r.coordinator(1, func(c *coordinator.Config) {
		c.Etcd, c.StandingFile, c.StandingEvery = []string{etcd}, r.path("standing"), time.Second
	})
	awaitExact := func(want bool) {
		r.eventually(func() error {
			if _, text := far.do("GET", "/metrics/standing", ""); strings.Contains(text, `treetop_standing_exact{question="hot"} 1`) != want {
				return errors.New(text)
			}
			return nil
		})
	}
	near.await("b1", client.StateUp)
	awaitExact(true)
	stalled.Store(true)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	awaitExact(false)
}
