//go:build e2e

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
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

// dialling has a branch dial only one coordinator.
func (r *rig) dialling(i int) func(*branch.Config) {
	return func(c *branch.Config) { c.Coordinators = r.addrs[i : i+1] }
}

// farFromEtcd starts coordinator i with a URL of its own for etcd.
func (r *rig) farFromEtcd(i int, etcd string) node {
	return r.coordinator(i, func(c *coordinator.Config) { c.Etcd = []string{etcd} })
}

// splitFleet has a1 at far, and b1 and b2 at near.
func splitFleet(t *testing.T, stalled *atomic.Bool) (near, far node) {
	r := newRig(t, 2, "a1", "b1", "b2")
	etcd := r.stallableEtcd(stalled)
	near, far = r.coordinator(0, answeringAlone), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	r.branch("b1", r.dialling(0))
	r.branch("b2", r.dialling(0))
	near.awaitTop("where=region=b", "exact")
	far.awaitTop("where=region=a", "exact /a=1")
	return near, far
}

func (n node) awaitReply(path, part string) {
	n.Helper()
	n.eventually(func() error {
		if _, text := n.do("GET", path, ""); !strings.Contains(text, part) {
			return errors.New(text)
		}
		return nil
	})
}

// The other coordinator looks just the same if it is cut off from etcd with b1.
func TestAChangeIsConfirmedBesideADeadCoordinatorWhileTheBranchesAreOff(t *testing.T) {
	t.Parallel()
	r := newSerialRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near := r.coordinator(0)
	r.farFromEtcd(1, etcd).awaitLoaded()
	near.awaitLoaded()
	stalled.Store(true)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
}

// The read that finds etcd back has begun before the second question, and so says nothing for it.
func TestAQuestionThatArrivesJustBeforeEtcdIsBackNeedsNoBranches(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	r.coordinator(0).awaitLoaded()
	far := r.farFromEtcd(1, etcd)
	far.awaitTop("", "incomplete b1:unreachable")
	stalled.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { far.do("GET", "/v1/top", "") })
	time.Sleep(3300 * time.Millisecond)
	asking.Go(func() { far.wantReply("GET", "/v1/top", "", 200, "incomplete") })
	time.Sleep(300 * time.Millisecond)
	stalled.Store(false)
}

// editBesideACrowd returns the replies to five questions that waited for a slow read of etcd, and then met another
// coordinator's edit. They hear of it from etcd, or else from the branch while the read is still under way.
func editBesideACrowd(t *testing.T, fromEtcd bool) []string {
	r := newSerialRig(t, 2, "b1")
	var stalled, cut atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.coordinator(1, func(c *coordinator.Config) { c.Etcd = []string{etcd} })
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.addrs[0], r.cuttableLink(1, &cut)} }).send("p", 1, "/a", 1)
	near.awaitTop("", "exact /a=1")
	far.awaitTop("", "exact /a=1")

	stalled.Store(true)
	defer stalled.Store(false)
	cut.Store(true)
	replies := make([]string, 5)
	var asking sync.WaitGroup
	defer asking.Wait()
	var ended atomic.Int64
	for i := range replies {
		asking.Go(func() {
			defer ended.Add(1)
			status, text := far.do("GET", fmt.Sprintf("/v1/top?wait=1m&prefix=/%d/", i), "")
			replies[i] = fmt.Sprint(status, " ", text)
		})
	}
	r.eventually(func() error {
		if _, text := far.do("GET", "/v1/questions", ""); strings.Count(text, `"seconds"`)+int(ended.Load()) < len(replies) {
			return errors.New(text)
		}
		return nil
	})
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	if fromEtcd {
		stalled.Store(false)
		far.awaitRoster("b1", "b2")
	}
	cut.Store(false)
	asking.Wait()
	return replies
}

func TestAnEditFailsNoQuestionOfACrowdWhileEtcdIsSlow(t *testing.T) {
	t.Parallel()
	for _, fromEtcd := range []bool{false, true} {
		t.Run(fmt.Sprint("heard from etcd: ", fromEtcd), func(t *testing.T) {
			t.Parallel()
			for _, reply := range editBesideACrowd(t, fromEtcd) {
				if !strings.HasPrefix(reply, "200 ") || strings.Contains(reply, "accept-roster") {
					t.Errorf("a question got %s", reply)
				}
			}
		})
	}
}

// wantUnverified asks each kind of question.
func (n node) wantUnverified(where string) {
	n.Helper()
	for _, path := range []string{"/v1/top?", "/v1/top?max_age=1h&", "/v1/item?key=/a&", "/v1/history?key=/a&points=2&"} {
		status, text := n.do("GET", path+"wait=1m&"+where, "")
		if status != 200 || !strings.Contains(text, `"unverified":{"since":"2`) || regexp.MustCompile(`"exact"|"totals?"|"certain":true`).MatchString(text) {
			n.Fatalf("%s got %d %s", path, status, text)
		}
	}
	n.wantReply("GET", "/readyz", "", 200, `"status":"unverified"`)
	n.wantReply("GET", "/metrics", "", 200, "treetop_ledger_up 0")
}

// Every branch is at far, and none shows the change: the witnesses have put their old stamps back.
func TestNoNumberOfBranchesMakesAnAnswerExactWithoutEtcd(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "b2")
	var stalled atomic.Bool
	far := r.farFromEtcd(1, r.stallableEtcd(&stalled))
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	far.awaitTop("where=region=a", "exact /a=1")
	stalled.Store(true)
	near := r.coordinator(0) // which far has never heard of
	witnesses, stamps := map[string]node{}, map[string][]byte{}
	for _, name := range []string{"b1", "b2"} {
		witnesses[name], stamps[name] = r.branch(name, r.dialling(0)), r.awaitStamp(name)
	}
	near.wantReply("POST", "/v1/revocations", revoking(r.serialOf("a1")), 200, "")
	for name, b := range witnesses {
		b.stop()
		r.check(os.WriteFile(r.path(name+"/stamp"), stamps[name], 0o600))
		r.branch(name, r.dialling(1))
		far.await(name, client.StateUp)
	}
	far.wantUnverified("")
	if got := far.want("", "incomplete"); got.Items[0].Lower != 1 || *got.Items[0].Upper != 1 {
		t.Errorf("the bounds are %+v", got.Items)
	}
	far.wantReply("GET", "/v1/revocations", "", 503, "etcd")
	stalled.Store(false)
	far.await("a1", client.StateDown, "certificate_refused")
	far.awaitReply("/readyz", `"ready"`)
	if got := far.want("", "incomplete a1:unreachable"); got.Unverified != nil || len(got.Items) > 0 {
		t.Errorf("with etcd again, it has %+v and %+v", got.Unverified, got.Items)
	}
}

func TestACoordinatorAnswersWithoutEtcdAndWithoutMostBranches(t *testing.T) {
	var stalled atomic.Bool
	near, far := splitFleet(t, &stalled)
	stalled.Store(true)
	far.want("", "incomplete b1:unreachable b2:unreachable")
	far.wantUnverified("where=region=a")
	near.want("where=region=b", "exact")
	stalled.Store(false)
	far.awaitTop("where=region=a", "exact /a=1")
}

func TestAStandingAnswerIsUnverifiedWhileEtcdIsDown(t *testing.T) {
	r := newRig(t, 1, "b1")
	etcd := r.useEtcd()
	r.check(os.WriteFile(r.path("standing"), []byte("hot k=1&wait=1m\n"), 0o600))
	r.branch("b1").send("p", 1, "/a", 1)
	c := r.coordinator(0, func(c *coordinator.Config) { c.StandingFile, c.StandingEvery = r.path("standing"), 20*time.Second })
	c.awaitReply("/v1/standing/hot", `"total":"1"`)
	etcd.Kill()
	c.wantReply("GET", "/v1/standing/hot", "", 200, `"unverified"`)
	etcd.Restart()
	c.awaitReply("/v1/standing/hot", `"total":"1"`)
}

// Only a coordinator that has put its marks in etcd answers exactly, and every other reads them before it asks.
func TestABranchIsNotCountedWithoutBatchesThatAnotherCoordinatorHasCounted(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := r.useEtcd()
	asked, saw := r.coordinator(0), r.coordinator(1)
	b := r.branch("b1")
	b.send("p", 1, "/a", 1)
	asked.awaitTop("", "exact /a=1")
	b.stop()
	r.copyDir("snapshot", "b1")
	b = r.branch("b1", r.dialling(1))
	saw.awaitTop("", "exact /a=1")
	etcd.Kill()
	b.send("p", 2, "/a", 10)
	saw.wantUnverified("")
	etcd.Restart()
	saw.awaitTop("", "exact /a=11")
	saw.stop()
	b.stop()
	r.copyDir("b1", "snapshot")
	r.branch("b1", r.dialling(0))
	r.eventually(func() error {
		got := summary(asked.top(""))
		if strings.HasPrefix(got, "exact") {
			t.Fatalf("a coordinator had counted /a=11, but the answer is %q", got)
		} else if got != "incomplete b1:behind" {
			return errors.New(got)
		}
		return nil
	})
}

// Some of the questions are alike, one could have a kept answer, and one names the new branch.
func TestAnEditBeforeASlowReadLeavesNoQuestionUnverified(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	near, far := r.twoWithOneFarFromEtcd(&stalled)
	r.branch("b1", r.dialling(1)).send("p", 1, "/a", 1)
	near.awaitReady()
	far.awaitTop("", "exact /a=1")
	stalled.Store(true)
	must(near.api.SetRoster(t.Context(), []byte("name,kbps,region\nb1,100000,new\n"), client.RosterEdit{Overwrite: true}))(t)
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, path := range []string{"top?k=1", "top?k=1", "top?k=1", "top?prefix=/", "top?max_age=1h", "top?where=region=new", "item?key=/a&where=region=new"} {
		asking.Go(func() {
			status, text := far.do("GET", "/v1/"+path, "")
			current := strings.Contains(text, `"roster_version":2`) || strings.HasPrefix(path, "item") && !strings.Contains(text, "roster_version")
			if status != 200 || strings.Contains(text, "unverified") || !strings.Contains(text, `"status":"exact"`) || !current {
				t.Errorf("%s got %d %s", path, status, text)
			}
		})
	}
	time.Sleep(time.Second)
	stalled.Store(false)
}
