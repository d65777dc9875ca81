//go:build e2e

package e2e

// Every kind of question keeps the same rules, whether the coordinator that is asked answers it or forwards it.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// kindsOfQuestion has each kind, about a window that is under way. A %s stands for this month.
var kindsOfQuestion = []string{
	"/v1/top?last=10m", "/v1/top?last=10m&compare=1h", "/v1/item?key=/a&last=10m", "/v1/traffic?last=10m", "/v1/traffic?last=10m&compare=1h",
	"/v1/history?points=3", "/v1/report?month=%s", "/v1/report?month=%s&format=csv",
}

// standingKinds are read with no parameters.
const standingKinds = "top last=10m&wait=1m\ntraffic traffic?last=10m&wait=1m"

// A got is one reply.
type got struct {
	status   int
	body, by string
}

func (g got) has(parts ...string) bool {
	for _, part := range parts {
		if !strings.Contains(g.body, part) {
			return false
		}
	}
	return true
}

// isExact reads JSON and CSV alike.
func (g got) isExact() bool {
	return g.status == 200 && (strings.HasPrefix(g.body, `{"status":"exact"`) || g.has(",total,,,exact,"))
}

// get makes one request. A connection that is closed with no reply has the status 0.
func (n node) get(ctx context.Context, path string) got {
	path, query, _ := strings.Cut(strings.Replace(path, "%s", time.Now().UTC().Format("2006-01"), 1), "?")
	request := must(http.NewRequestWithContext(ctx, "GET", n.url+path, nil))(n)
	request.URL.RawQuery, request.Close = query, true
	request.Header.Set("Authorization", "Bearer "+n.token)
	reply, err := localAdmin.Do(request)
	if err != nil {
		return got{body: err.Error()}
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body) // one that is cut short fails the check of its text
	return got{reply.StatusCode, string(body), reply.Header.Get(client.AnsweredByHeader)}
}

// A questioned fleet has two coordinators, the branch "open", which has counted, and "shop", which each condition sets up.
type questioned struct {
	*rig
	active, standby node
	etcdStalled     atomic.Bool
}

func newQuestioned(t *testing.T, changes ...func(*coordinator.Config)) *questioned {
	f := &questioned{rig: newRig(t, 2, "open", "shop")}
	f.etcd = []string{f.stallableEtcd(&f.etcdStalled)}
	t.Cleanup(func() { f.etcdStalled.Store(false) })
	changes = append(changes, f.standing(standingKinds))
	f.active, f.standby = f.coordinator(0, changes...), f.coordinator(1, changes...)
	f.branch("open").send("p", 1, "/a", 1)
	return f
}

// wantOfEach asks every kind, with more parameters, until each coordinator has given a reply that holds, and one has forwarded it
// if forwards is set. The roles may change on a busy machine, and a standing answer may be from before the condition.
func (f *questioned) wantOfEach(more string, forwards bool, holds func(path string, g got) bool) {
	f.Helper()
	paths := []string{"/v1/standing/top", "/v1/standing/traffic"}
	if more != "" {
		paths = nil
	}
	for _, path := range kindsOfQuestion {
		paths = append(paths, path+"&wait=1m"+more)
	}
	for _, path := range paths {
		f.eventually(func() error {
			var by string
			for _, c := range []node{f.active, f.standby} {
				g := c.get(f.Context(), path)
				by += g.by
				if !holds(path, g) {
					return fmt.Errorf("%s at %s: %+v", path, c.url, g)
				}
			}
			if forwards && by == "" {
				return fmt.Errorf("%s is not forwarded", path)
			}
			return nil
		})
	}
}

// holdingShop starts the shop, which keeps back its replies to questions from when hold is called until release is.
func (f *questioned) holdingShop() (hold, release func()) {
	var holding atomic.Bool
	released := make(chan struct{})
	f.relayed("shop", func(ctx context.Context, request *wire.Request, _ *wire.Reply) {
		if holding.Load() && request.GetReads() != nil {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
	})
	f.active.awaitTop("", "exact /rogue=1000 /a=1")
	f.standby.awaitTop("", "exact /rogue=1000 /a=1")
	release = sync.OnceFunc(func() { close(released) })
	f.Cleanup(release)
	return func() { holding.Store(true) }, release
}

// awaitQuestions waits until the engine has so many. A standby lists those of the active coordinator too.
func (f *questioned) awaitQuestions(n int) {
	f.eventually(func() error {
		if has := max(len(must(f.active.api.Underway(f.Context()))(f)), len(must(f.standby.api.Underway(f.Context()))(f))); has < n {
			return fmt.Errorf("%d of %d questions are under way", has, n)
		}
		return nil
	})
}

func TestEveryKindOfQuestionKeepsEveryRule(t *testing.T) {
	t.Parallel()
	longAgo := time.Now().AddDate(0, -2, 0)
	isReport := func(path string) bool { return strings.Contains(path, "report") }
	for name, condition := range map[string]func(*testing.T){
		"no right": func(t *testing.T) {
			tokens := t.TempDir() + "/tokens"
			token := must(httpapi.AddToken(tokens, httpapi.Token{Name: "reader", Rights: []httpapi.Right{httpapi.Ask}}))(t)
			f := newQuestioned(t, func(c *coordinator.Config) { c.HTTP.Tokens = tokens })
			f.branch("shop")
			f.wantOfEach("", false, func(_ string, g got) bool { return g.status == 401 })
			f.active.token, f.standby.token = token, token
			f.wantOfEach("", true, func(_ string, g got) bool { return g.isExact() })
			f.wantOfEach("&of=client", false, func(path string, g got) bool { return g.status == 403 || isReport(path) && g.status == 400 })
			f.wantOfEach("&of=client#", false, func(_ string, g got) bool { return g.status == 400 })
			f.wantOfEach("&cold=true", false, func(path string, g got) bool {
				return g.status == 403 || !strings.Contains(path, "top") && g.status == 400
			})
		},
		"closed": func(t *testing.T) {
			f := newQuestioned(t)
			f.active.awaitReady()
			f.active.closeBranch("shop", longAgo, time.Time{})
			f.wantOfEach("", true, func(_ string, g got) bool {
				return g.isExact() && (g.has(`"closed":[{"branch":"shop"`) || g.has(",closed,shop,"))
			})
		},
		"closed, and heard by the asked coordinator": func(t *testing.T) {
			f := newQuestioned(t)
			f.active.awaitReady()
			f.active.closeBranch("shop", longAgo, time.Time{})
			numbers := map[string]int{f.active.url: 0, f.standby.url: 1}
			f.active, f.standby = awaitStandby(f.active, f.standby, "last=10m")
			f.branch("shop", f.dialling(numbers[f.standby.url]))
			f.standby.await("shop", client.StateUp)
			for _, path := range kindsOfQuestion {
				if g := f.standby.get(t.Context(), path+"&wait=1m"); g.status != 200 || g.has(`"closed":[`) || g.has(",closed,") {
					t.Errorf("%s: %+v", path, g)
				}
			}
		},
		"written off, and then removed": func(t *testing.T) {
			f := newQuestioned(t)
			shop := f.branch("shop")
			shop.send("p", 1, "/a", 1000)
			f.active.awaitTop("", "exact /a=1001")
			shop.stop()
			f.wipe("shop")
			f.branch("shop")
			f.active.await("shop", client.StateBehind, "behind")
			must(f.active.api.AcceptLoss(t.Context(), "shop", "the disk died"))(t)
			f.wantOfEach("", true, func(_ string, g got) bool {
				return g.has(`"written_off":[{"branch":"shop"`) || g.has(",branch,shop,s,incomplete,")
			})
			must(f.active.api.SetRoster(t.Context(), rosterOf("open"), client.RosterEdit{Remove: true}))(t)
			f.wantOfEach("", true, func(path string, g got) bool {
				if isReport(path) {
					return g.status == 200 && !g.isExact() && g.has("shop")
				}
				return g.isExact() && g.has(`"removed":[{"branch":"shop"`)
			})
		},
		"unverified": func(t *testing.T) {
			f := newQuestioned(t)
			f.branch("shop")
			f.wantOfEach("", true, func(_ string, g got) bool { return g.isExact() })
			f.etcdStalled.Store(true)
			f.wantOfEach("", false, func(path string, g got) bool {
				return g.status == 200 && !g.isExact() && !g.has(`"certain":true`) && !g.has(`"totals"`) && (g.has(`"unverified"`) || strings.Contains(path, "csv"))
			})
		},
		"busy": func(t *testing.T) {
			f := newQuestioned(t)
			hold, _ := f.holdingShop()
			hold()
			// One asker takes all the pins that it may have, at both coordinators if the roles change.
			ctx, cancel := context.WithCancel(t.Context())
			var asking sync.WaitGroup
			defer asking.Wait()
			defer cancel()
			for i := range 400 {
				asking.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Second) {
						[]node{f.active, f.standby}[i%2].get(ctx, fmt.Sprintf("/v1/item?key=/%d&wait=10m", i))
					}
				})
			}
			for _, path := range kindsOfQuestion {
				for _, c := range []node{f.active, f.standby} {
					f.eventually(func() error {
						soon, cancel := context.WithTimeout(ctx, 5*time.Second)
						defer cancel()
						if g := c.get(soon, path+"&wait=10m"); g.status != 429 {
							return fmt.Errorf("%s: %+v", path, g)
						}
						return nil
					})
				}
			}
		},
		"little memory": func(t *testing.T) {
			f := newQuestioned(t, func(c *coordinator.Config) { c.Memory = schedule.LeastMemory })
			hold, release := f.holdingShop()
			names := []string{"open", "shop"}
			for i := range 300 {
				names = append(names, fmt.Sprint("away", i))
			}
			must(f.active.api.SetRoster(t.Context(), rosterOf(names...), client.RosterEdit{}))(t)
			f.wantOfEach("&where=name!=away0", true, func(_ string, g got) bool { return g.status == 200 })
			hold()
			// This takes all the room for work. A ranking needs none of that.
			var asking sync.WaitGroup
			for _, c := range []node{f.active, f.standby} {
				asking.Go(func() {
					for c.get(t.Context(), "/v1/history?points=48&wait=10m").status != 200 && t.Context().Err() == nil {
						time.Sleep(time.Second)
					}
				})
			}
			f.awaitQuestions(48)
			f.wantOfEach("&where=name!=shop", false, func(path string, g got) bool {
				return g.status == map[bool]int{true: 200, false: 429}[strings.Contains(path, "top")]
			})
			release()
			asking.Wait()
			f.wantOfEach("&where=name!=shop", true, func(_ string, g got) bool { return g.status == 200 })
		},
		"stopping": func(t *testing.T) {
			f := newQuestioned(t)
			hold, release := f.holdingShop()
			f.active, f.standby = awaitStandby(f.active, f.standby, "")
			hold()
			var asking sync.WaitGroup
			for _, path := range kindsOfQuestion {
				for _, c := range []node{f.active, f.standby} {
					asking.Go(func() {
						if g := c.get(t.Context(), path+"&wait=2m"); !g.isExact() {
							t.Errorf("%s at %s: %+v", path, c.url, g)
						}
					})
				}
			}
			const parts, standing = 13, 2
			f.awaitQuestions(2 * (parts + standing))
			asking.Go(f.active.stop)
			time.Sleep(12 * time.Second) // longer than a stop waits for any other request
			release()
			asking.Wait()
		},
	} {
		t.Run(name, condition)
	}
}

// The coordinator cannot hold the branch against the marks that another has stored meanwhile.
func TestAnAnswerFromWhileEtcdWasAwayServesNoVerifiedQuestion(t *testing.T) {
	r := newRig(t, 1, "b1")
	var stalled atomic.Bool
	c, b := r.farFromEtcd(0, r.stallableEtcd(&stalled)), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	stalled.Store(true)
	if c.top("").Unverified == nil {
		t.Fatal("the answer is verified")
	}
	b.send("p", 2, "/a", 1)
	stalled.Store(false)
	r.eventually(func() error {
		answer := c.top("max_age=1h")
		if answer.Unverified != nil {
			return errors.New(answer.Unverified.Reason)
		} else if got := summary(answer); got != "exact /a=2" {
			t.Errorf("the first verified answer is %s", got)
		}
		return nil
	})
}

func TestACoordinatorRestoredFromABackupLeavesOutNoBranchThatItMayHaveHeard(t *testing.T) {
	r := newRig(t, 1, "open", "shop")
	c := r.coordinator(0)
	r.branch("open").send("p", 1, "/a", 1)
	c.awaitReady()
	c.closeBranch("shop", time.Now().AddDate(0, -2, 0), time.Time{})
	c.wantClosed("last=10m", "exact /a=1", "shop", "")
	c.stop()
	r.copyDir("backup", "coordinator0")
	c = r.coordinator(0)
	c.await("open", client.StateUp)
	c.wantClosed("last=10m", "exact /a=1", "shop", "")
	c.stop()
	r.copyDir("coordinator0", "backup")
	c = r.coordinator(0)
	c.await("open", client.StateUp)
	c.wantClosed("last=10m", "incomplete shop:unreachable", "", "")
}

func TestAQuestionMayNameEveryBranchOfALargeFleet(t *testing.T) {
	r := newRig(t, 1, strings.Repeat("b", 60))
	c, where := r.coordinator(0), "&where=name="+strings.Repeat("b", 60)
	r.branch(strings.Repeat("b", 60))
	c.awaitTop(strings.Repeat(where, 9990), "exact")
	c.wantReply("GET", "/v1/top?k=1"+strings.Repeat(where, 20_000), "", 414, "name fewer in where")
}

// The standby asks again, since the active coordinator's answer lacks a branch that only the standby reaches.
func TestRoundsCountEveryAskingOfAQuestion(t *testing.T) {
	names := []string{"far"}
	for i := range 10 {
		names = append(names, fmt.Sprint("b", i))
	}
	r := newRig(t, 2, names...)
	r.useEtcd()
	first := r.coordinator(0)
	r.branch("far", r.dialling(1)).send("p", 1, "/a", 1)
	for _, name := range names[1:] {
		r.branch(name)
	}
	first.awaitTop("", "incomplete far:unreachable")
	second := r.coordinator(1)
	second.awaitReady()
	r.eventually(func() error {
		// A busy machine can make the second the active one, which it then stays.
		if must(second.api.Coordinators(t.Context()))(t).Coordinators[0].Role == client.RoleActive {
			second.stop()
			second = r.coordinator(1)
			second.awaitReady()
		}
		first.top("")
		answer := second.top("explain=true")
		traffic := must(second.api.Traffic(t.Context(), client.TrafficQuestion{}))(t)
		if summary(answer) != "exact /a=1" || answer.EarlierRounds == 0 || answer.Rounds != answer.EarlierRounds+len(answer.Explain.Rounds) || traffic.Rounds != 2 {
			return fmt.Errorf("%s in %d rounds, %d of them earlier, and traffic in %d", summary(answer), answer.Rounds, answer.EarlierRounds, traffic.Rounds)
		}
		return nil
	})
}

// Askers that do not read fill the memory, so the replies of the next would wait on the disk. Those about objects show that.
func TestAReplyAboutPersonalDataIsNeverParked(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0, func(c *coordinator.Config) { c.Memory = 256 << 20 }), r.branch("b1")
	c.await("b1", client.StateUp)
	r.changeSettings(c, func(s *client.Settings) { s.PersonalSeconds = 3600 })
	var rows strings.Builder
	for i := range 6000 {
		fmt.Fprintf(&rows, "\t/%01000d\t1\t1\nclient\t%01000d\t1\t1\n", i, i)
	}
	r.eventually(func() error {
		if _, text := b.do("POST", "/v1/updates", withSpaces+rows.String()); strings.Contains(text, "withheld") {
			return errors.New(text)
		}
		return nil
	})
	var crowds byte
	isParked := func(of string) (parked bool) {
		crowds++
		path := "/v1/top?k=6000&max_age=1h" + of
		c.wantReply("GET", path+"&wait=1m", "", 200, `"rank":6000`)
		var conns []net.Conn
		for i := range 12 {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, crowds, byte(1+i))}, Control: func(_, _ string, c syscall.RawConn) error {
				return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
			}}
			conn := must(dialer.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
			defer conn.Close()
			must(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path))(t)
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			_, _ = conn.Read(make([]byte, 1)) // it has its reply, or has been hung up on
			for _, fd := range must(filepath.Glob("/proc/self/fd/*"))(t) {
				name, _ := os.Readlink(fd) // it may have been closed
				parked = parked || strings.HasPrefix(name, r.dir) && strings.Contains(name, "/.reply")
			}
		}
		return parked
	}
	if isParked("&of=client") {
		t.Error("a reply about clients is on the disk")
	}
	r.eventually(func() error {
		if !isParked("") { // a slow disk is passed over
			return errors.New("no reply about objects is parked either")
		}
		return nil
	})
}

// No branch tells the second coordinator of the first one's changes, so each reaches it only by the question's own read of the store.
func TestAQuestionGoesByTheSettingsAndLabelsThatWereJustConfirmed(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	first, second := r.coordinator(0), r.coordinator(1)
	r.branch("b1", r.dialling(0)).send("p", 1, "/a", 1)
	r.awaitForwarded(first, second, "exact /a=1")
	for i := range 5 {
		r.changeSettings(first, func(s *client.Settings) { s.PersonalSeconds = 3600 })
		second.wantReply("GET", "/v1/top?of=client", "", 200, "")
		r.changeSettings(first, func(s *client.Settings) { s.PersonalSeconds = 0 })
		second.wantReply("GET", "/v1/top?of=client", "", 400, "does not count")

		label := fmt.Sprint("label", i)
		must(first.api.SetRoster(t.Context(), []byte("name,kbps,"+label+"\nb1,100000,x\n"), client.RosterEdit{Remove: true, Overwrite: true}))(t)
		if i%2 == 0 {
			second.wantReply("GET", "/v1/traffic?group="+label, "", 200, `"name":"x"`)
		} else if status, text := second.do("GET", fmt.Sprint("/v1/traffic?group=label", i-1), ""); status == 200 {
			t.Errorf("a label that has gone still groups branches: %s", text)
		}
	}
}

// No branch is asked about a month from before the retention.
func TestAReportFromStoredTotalsAloneNeedsTheFleetsStoreToo(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 48 * time.Hour
	var stalled atomic.Bool
	c := r.farFromEtcd(0, r.stallableEtcd(&stalled))
	r.branch("b1")
	c.awaitTop("", "exact")
	stalled.Store(true)
	defer stalled.Store(false)
	c.wantReply("GET", "/v1/report?month=2020-01", "", 200, `"unverified"`)
}
