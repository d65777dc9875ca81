//go:build e2e

package e2e

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// answeringAlone keeps a coordinator from forwarding its questions, by a setting that the others lack and that only the plan tput uses.
func answeringAlone(c *coordinator.Config) { c.Alpha = 0.51 }

// answeredBy asks a question, and returns the URL of the coordinator that answered it.
func (n node) answeredBy(query string) (url string, answer *client.Answer) {
	n.Helper()
	request := must(http.NewRequest("GET", n.url+"/v1/top?wait=1m&explain=true&"+query, nil))(n)
	request.Header.Set("Authorization", "Bearer "+n.token)
	request.Close = true
	reply := must(localAdmin.Do(request))(n)
	defer reply.Body.Close()
	body := must(io.ReadAll(reply.Body))(n)
	if reply.StatusCode != 200 || json.Unmarshal(body, &answer) != nil {
		n.Fatalf("%s: got %d %s", query, reply.StatusCode, body)
	}
	url = reply.Header.Get(client.AnsweredByHeader)
	if url == "" {
		url = n.url
	}
	return url, answer
}

// awaitStandby has one of two coordinators answer for both. On a busy machine a beat can be late, and the roles then change.
func awaitStandby(a, b node, query string) (active, standby node) {
	a.Helper()
	a.awaitReady()
	b.awaitReady()
	a.eventually(func() error {
		first, _ := a.answeredBy(query)
		if second, _ := b.answeredBy(query); first != second {
			return fmt.Errorf("%s and %s both answer", first, second)
		}
		active, standby = a, b
		if first == b.url {
			active, standby = b, a
		}
		return nil
	})
	return active, standby
}

func (r *rig) mirroredPair(changes ...func(*coordinator.Config)) (a, b, b1 node) {
	r.useEtcd()
	a, b, b1 = r.coordinator(0, changes...), r.coordinator(1, changes...), r.branch("b1")
	var rows strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&rows, "/k/%d\t1\t%d\n", i, 1_000_000/(i+1))
	}
	b1.wantReply("POST", "/v1/updates", "key\trequests\tbytes_saved\n"+rows.String(), 200, "")
	r.branch("b2").wantReply("POST", "/v1/updates", "key\trequests\tbytes_saved\n"+rows.String(), 200, "")
	return a, b, b1
}

func TestAStandbyForwardsAndThenFindsTheQuestionFamiliar(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	a, b, b1 := r.mirroredPair()
	const query = "k=1&contains=/k/"
	for _, c := range []node{a, b} {
		c.await("b1", client.StateUp)
		c.await("b2", client.StateUp)
	}
	active, standby := awaitStandby(a, b, query)
	r.eventually(func() error {
		all := must(standby.api.Coordinators(t.Context()))(t).Coordinators
		if len(all) != 2 || !all[0].Self || all[1].URL != active.url || all[1].Reached != 2 || all[1].MirrorAgeSeconds == nil || all[0].Role == all[1].Role {
			return fmt.Errorf("the standby has %+v", all)
		}
		return nil
	})
	standby.wantReply("GET", "/v1/item?key=/k/0", "", 200, `"bytes_saved":"2000000"`)
	standby.wantReply("GET", "/v1/top?k=0", "", 400, "k must")

	active.stop()
	b1.send("", 0, "/k/0", 5)
	by, answer := standby.answeredBy(query)
	if by != standby.url || summary(answer) != "exact /k/0=2000005" || !answer.Explain.Familiar || answer.Rounds != 1 {
		t.Errorf("%s gave %s in %d rounds: %+v", by, summary(answer), answer.Rounds, answer.Explain)
	}
	standby.wantReply("GET", "/metrics", "", 200, "treetop_coordinator_active 1")
}

// Each coordinator has its own tokens, and the one that is asked decides.
func TestAForwardedQuestionHasItsAskersRights(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	token := func(folder, name string, rights ...httpapi.Right) string {
		return must(httpapi.AddToken(r.path(folder+".tokens"), httpapi.Token{Name: name, Rights: rights}))(t)
	}
	readers, admins := map[string]string{}, map[string]string{}
	for _, folder := range []string{"coordinator0", "coordinator1"} {
		readers[folder], admins[folder] = token(folder, "reader", httpapi.Ask), token(folder, "maria", httpapi.Ask, httpapi.Admin)
	}
	a, b, _ := r.mirroredPair(func(c *coordinator.Config) { c.HTTP.Tokens, c.HTTP.AuditLog = c.Dir+".tokens", c.Dir+".audit" })
	a.token, b.token = readers["coordinator0"], readers["coordinator1"]
	folders := map[string]string{a.url: "coordinator0", b.url: "coordinator1"}
	r.eventually(func() error {
		active, standby := awaitStandby(a, b, "k=1")
		standby.wantReply("GET", "/v1/top?cold=true", "", 403, `\"reader\" lacks the right \"admin\"`)
		standby.wantReply("GET", "/v1/top?cold=true", "", 403, "lacks the right", "Treetop-Admin", "true", "Treetop-Asker", "maria")
		standby.wantReply("GET", "/v1/top", "", 401, "valid token", "Authorization", "Bearer "+active.token)
		standby.token = admins[folders[standby.url]]
		if by, _ := standby.answeredBy("k=1&cold=true"); by != active.url {
			return fmt.Errorf("%s answered the administrator, and not %s", by, active.url)
		}
		if !strings.Contains(string(must(os.ReadFile(r.path(folders[standby.url]+".audit")))(t)), "maria") {
			return fmt.Errorf("the audit log of %s lacks the question", standby.url)
		}
		return nil
	})
}

func TestOnlyACoordinatorOfTheFleetMayFollowOrForward(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.useEtcd()
	r.coordinator(0).awaitReady()
	var listed map[string]struct{ Addresses []string }
	r.eventually(func() error { return json.Unmarshal(r.etcdRecord(mirror.DirectoryKey), &listed) })
	stranger := must(pki.Init(r.path("other")))(t)
	for name, path := range map[string]string{"a coordinator": r.authority.Path(pki.Coordinator), "a branch": r.authority.Path("b1"), "another fleet's": stranger.Path(pki.Coordinator)} {
		config := must(pki.Load(path))(t).PeerTLS()
		config.VerifyConnection = func(tls.ConnectionState) error { return nil }
		for id, entry := range listed {
			request := must(http.NewRequest("GET", "https://"+entry.Addresses[0]+"/v1/questions", nil))(t)
			request.Host, request.Close = id, true
			reply, err := (&http.Transport{TLSClientConfig: config}).RoundTrip(request)
			if err == nil {
				reply.Body.Close()
			}
			if served := err == nil && reply.StatusCode == 200; served != (name == "a coordinator") {
				t.Errorf("%s was served: %v (%v)", name, served, err)
			}
		}
	}
}

func TestAStandbyAnswersForABranchThatOnlyItReaches(t *testing.T) {
	r := newRig(t, 2, "a1", "b1")
	r.useEtcd()
	first, second := r.coordinator(0), r.coordinator(1)
	r.branch("a1", r.dialling(0)).send("p", 1, "/a", 1)
	r.branch("b1", r.dialling(1)).send("p", 1, "/b", 2)
	first.await("a1", client.StateUp)
	second.await("b1", client.StateUp)
	first.want("where=region=a", "exact /a=1")
	second.want("where=region=b", "exact /b=2")
	first.want("where=region=a", "exact /a=1")
}

func TestAStandbyHasTheActiveOneAskItsStandingQuestions(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.check(os.WriteFile(r.path("standing"), []byte("hot k=1&last=15m\nall traffic?group=name\n"), 0o600))
	a, b, _ := r.mirroredPair(func(c *coordinator.Config) { c.StandingFile, c.StandingEvery = r.path("standing"), time.Second })
	r.eventually(func() error {
		active, standby := awaitStandby(a, b, "k=1")
		for name, part := range map[string]string{"hot": `"key":"/k/0","total":"2000000"`, "all": `"name":"b2"`} {
			reply := must(localAdmin.Get(standby.url + "/v1/standing/" + name))(t)
			body := string(must(io.ReadAll(reply.Body))(t))
			reply.Body.Close()
			if by := reply.Header.Get(client.AnsweredByHeader); by != active.url || !strings.Contains(body, part) || !strings.Contains(body, `"epoch"`) {
				return fmt.Errorf("%q gave %s", by, body)
			}
		}
		standby.wantReply("GET", "/metrics/standing", "", 200, `/k/0`)
		standby.wantReply("GET", "/v1/standing-question?query=k%3D1", "", 404, "")
		return nil
	})
}

// The question is put to the active coordinator alone, after its line to the branches is cut and before it can know.
func TestACoordinatorThatIsCutOffPassesItsQuestionsOn(t *testing.T) {
	var names []string
	for i := range 32 {
		names = append(names, fmt.Sprint("b", i))
	}
	r := newRig(t, 2, names...)
	r.useEtcd()
	network := emulator.New(1)
	defer network.Close()
	first, second := r.coordinator(0), r.coordinator(1)
	var lines []*emulator.Link
	for _, name := range names {
		line := must(network.Add(netmodel.Shape{}, r.addrs[:1]))(t)
		lines = append(lines, line)
		r.branch(name, func(c *branch.Config) { c.Coordinators = append(line.Addrs(), r.addrs[1]) }).send("p", 1, "/a", 1)
	}
	for _, name := range names {
		first.await(name, client.StateUp)
		second.await(name, client.StateUp)
	}
	awaitStandby(first, second, "")
	for _, line := range lines {
		line.Cut(true, true)
	}
	began := time.Now()
	if by, answer := first.answeredBy(""); by != second.url || summary(answer) != "exact /a=32" {
		t.Errorf("%s gave %s", by, summary(answer))
	}
	t.Log("it took", time.Since(began))
}

func (r *rig) etcdRecord(key string) []byte {
	for name, value := range r.etcdRecords() {
		if strings.HasSuffix(name, key) {
			return value
		}
	}
	return nil
}
